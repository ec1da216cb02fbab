"""Reads a port's security rules back from the flows of neutron's Open vSwitch firewall.

A rule is `DIRECTION,VERSION,PROTOCOL,FIRST,LAST,REMOTE`, as in `ingress,4,6,22,22,10.0.0.0/8`. An empty part matches
anything. For ICMP, FIRST and LAST are the type and the code. A REMOTE that is a security group is `@` and its members,
joined by `+`. Among them, `self` says that the port is one. Those after the first 16 are packed into one word. If even
that is too long, `more` stands for them. Under iptables, a last word `stateless` says that no connection is tracked.
A bare `@` is a group with no address of that version. Such a rule passes nothing, and is reported apart.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from ipaddress import ip_network
from itertools import product
from typing import NamedTuple

from rollcall.model.members import MARK, pack

MAX_MEMBERS = 16
MAX_BYTES = 16_384  # For one port, without packed members. With them it may be three times that, which a field holds.
_DIRECTIONS = {"72": "egress", "82": "ingress"}
_RULE_PRIORITIES = range(70, 78)
_PROTOCOLS = {"ip": "", "ipv6": "", "icmp": "1", "icmp6": "58"} | {
    name + suffix: number for name, number in (("tcp", "6"), ("udp", "17"), ("sctp", "132")) for suffix in ("", "6")
}
_REMOTES = ("nw_src", "nw_dst", "ipv6_src", "ipv6_dst")
_UNDERSTOOD = {*_PROTOCOLS, *_REMOTES, "cookie", "table", "priority", "ct_state", "reg5"}
_UNDERSTOOD |= {"nw_proto", "tp_dst", "icmp_type", "icmp_code"}


class _Match(NamedTuple):
    direction: str
    version: str
    protocol: str
    remote: str


def rules_by_port(
    flows: str, own: Mapping[int, set[tuple[str, str]]] | None = None, vlans: Mapping[int, int] | None = None
) -> dict[int, str]:
    """From tables 72 and 82. `own` has each port's (MAC, address) pairs, and `vlans` its VLAN, if it has one.

    A port with no rule reads `none`. One whose rules cannot all be read is left out.
    """
    by_port: dict[int, list[tuple[dict[str, str], list[str]]]] = defaultdict(list)
    # By VLAN, with all under None, and then by table and conjunction. neutron leaves those of a former VLAN behind.
    members: dict[int | None, dict[tuple[str, str], set[str]]] = defaultdict(lambda: defaultdict(set))
    for line in flows.splitlines():
        matches, _, actions = line.partition(" actions=")
        flow = dict(part.partition("=")[::2] for part in matches.replace(",", " ").split())
        if flow.get("table") not in _DIRECTIONS:
            continue
        is_rule = int(flow.get("priority", "0")) in _RULE_PRIORITIES and "+new" in flow.get("ct_state", "")
        conjunctions = re.findall(r"conjunction\((\d+),", actions)
        if "reg5" in flow:
            found = by_port[int(flow["reg5"], 0)]
            if is_rule and "conj_id" not in flow:
                found.append((flow, conjunctions))
        elif is_rule:
            remote = _remote(flow) or ("::/0" if "ipv6" in flow else "0.0.0.0/0")
            for vlan, conjunction in product((None, int(flow.get("reg6", "0"), 0)), conjunctions):
                members[vlan][flow["table"], conjunction].add(remote)
    groups = cache(lambda vlan: {key: (listed(addresses), addresses) for key, addresses in members[vlan].items()})
    read = {}
    for port, found in by_port.items():
        if all(flow.keys() <= _UNDERSTOOD for flow, _ in found):
            addresses = {ip for _, ip in (own or {}).get(port, ())}
            if rules := written(_rules(found, groups((vlans or {}).get(port)), addresses)):
                read[port] = rules
    return read


def written(rules: Iterable[str]) -> str:
    """A port's `firewall`, and then its `memberless` rules. Empty if it has too many rules."""
    whole, memberless = apart(" ".join(sorted(rules)))
    cut = re.sub(rf"{MARK}\S+", "more", whole)
    if len(cut) > MAX_BYTES:
        return ""
    passing = (whole if len(whole) <= 3 * MAX_BYTES else cut) or "none"
    return f"{passing} {memberless}" if 0 < len(memberless) <= MAX_BYTES else passing


def apart(text: str) -> tuple[str, str]:
    """The `firewall` and the `memberless` rules in what is `written`."""
    words = text.split()
    return " ".join(it for it in words if it[-1] != "@"), " ".join(it for it in words if it[-1] == "@")


def _remote(flow: dict[str, str]) -> str:
    return next((flow[name] for name in _REMOTES if name in flow), "")


def listed(addresses: set[str]) -> list[str]:
    """A group's members, as a REMOTE has them."""
    ranges = {address: ip_network(address, strict=False) for address in addresses}
    ordered = sorted(ranges, key=ranges.__getitem__)
    rest = [ranges[address] for address in ordered[MAX_MEMBERS:]]
    return ordered[:MAX_MEMBERS] + ([pack(rest)] if rest else [])


def remote_group(words: list[str], *, is_member: bool) -> str:
    return "@" + "+".join(["self"] * is_member + words)


def _rules(
    flows: list[tuple[dict[str, str], list[str]]],
    groups: Mapping[tuple[str, str], tuple[list[str], set[str]]],
    own: set[str],
) -> Iterator[str]:
    spans: dict[_Match, set[tuple[int, int]]] = defaultdict(set)
    whole: set[tuple[_Match, str, str]] = set()
    for flow, conjunctions in flows:
        name = next((name for name in _PROTOCOLS if name in flow), "ip")
        named = (groups.get((flow["table"], each), ([], set())) for each in conjunctions)
        remotes = [remote_group(words, is_member=not own.isdisjoint(every)) for words, every in named]
        for remote in remotes if conjunctions else [_remote(flow)]:
            version, protocol = "6" if name.endswith("6") else "4", flow.get("nw_proto", _PROTOCOLS[name])
            match = _Match(_DIRECTIONS[flow["table"]], version, protocol, remote)
            if "tp_dst" in flow:
                first, _, mask = flow["tp_dst"].partition("/")
                spans[match].add((int(first, 0), int(first, 0) | (0xFFFF ^ int(mask or "0xffff", 0))))
            else:
                whole.add((match, flow.get("icmp_type", ""), flow.get("icmp_code", "")))
    whole |= {(match, str(low), str(high)) for match, found in spans.items() for low, high in _joined(found)}
    for match, first, last in whole:
        yield ",".join((*match[:3], first, last, match.remote))


def _joined(spans: set[tuple[int, int]]) -> list[tuple[int, int]]:
    """A flow can match only a block of ports whose size is a power of two."""
    joined: list[tuple[int, int]] = []
    for low, high in sorted(spans):
        if joined and low <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(high, joined[-1][1])
        else:
            joined.append((low, high))
    return joined
