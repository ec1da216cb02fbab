"""Reads a port's security rules back from neutron's chains in iptables, in the form that `firewall` gives."""

import re
import socket
from collections import defaultdict
from collections.abc import Mapping

from rollcall.agent.machines.network import firewall, pairs
from rollcall.agent.machines.programs import ProgramFailed, run

_RULE = re.compile(r"^-A \S+-([io])([0-9a-f]{8}-[0-9a-f]) (.*)$", re.MULTILINE)
_UNFILTERED = re.compile(r"^-A \S+-FORWARD -m physdev --physdev-out tap(\S{10})\S .*-j ACCEPT$", re.MULTILINE)
_UNTRACKED = re.compile(r"^-A \S+-PREROUTING .*--physdev-in tap(\S{10})\S .*-j CT --notrack$", re.MULTILINE)
_NOISE = re.compile(r'--comment (?:"[^"]*"|\S+)|-m \S+')
_OPTION = re.compile(r"(!|-\S+) (\S+)(?: (?:src|dst)\b)?")
_PORTS = ("--dport", "--dports", "--icmp-type", "--icmpv6-type")
_ADVERTISEMENTS = "ingress,6,58,134,,"  # Neutron adds this to every port with an IPv6 address.
# Iptables knows these names even where /etc/protocols is missing.
_PROTOCOLS = {"icmp": "1", "tcp": "6", "udp": "17", "esp": "50", "ah": "51", "ipv6-icmp": "58", "sctp": "132"}

Groups = Mapping[str, tuple[list[str], set[str]]]


def read(own: Mapping[str, set[str]], timeout_s: float) -> dict[str, str]:
    """`own` has each port's addresses, by `CHAIN_OF_PORT`. A port whose rules cannot all be read is left out."""
    tables = pairs.saved_rules(timeout_s)
    try:
        sets = run(["ipset", "save"], timeout_s).decode(errors="replace") if "--match-set" in "".join(tables) else ""
    except ProgramFailed:
        sets = ""
    return rules_by_port(tables, sets, own)


def rules_by_port(tables: list[str], sets: str, own: Mapping[str, set[str]]) -> dict[str, str]:
    """`tables` are those of IPv4 and IPv6."""
    chains: dict[tuple[str, str, str], list[str]] = defaultdict(list)
    for version, table in zip("46", tables, strict=False):
        for side, port, rule in _RULE.findall(table):
            chains[port, "ingress" if side == "i" else "egress", version].append(rule)
    groups = _groups(sets)
    found = dict.fromkeys(_UNFILTERED.findall("".join(tables[:1])), "off")
    untracked = set(_UNTRACKED.findall("".join(tables[:1])))
    for port, addresses in own.items():
        try:
            rules = {
                rule
                for direction in ("ingress", "egress")
                for version in "46"
                for line in _of_groups(chains[port, direction, version])
                if (rule := _rule(direction, version, line, groups, addresses))
            }
        except (ValueError, LookupError, OSError):
            continue
        if text := firewall.written(rules - {_ADVERTISEMENTS}):
            found[port] = f"{text} stateless" if port in untracked else text
    return found


def _groups(sets: str) -> Groups:
    members: dict[str, set[str]] = {name: set() for name in re.findall(r"(?m)^create (NIPv[46]\S+) ", sets)}
    for name, address in re.findall(r"(?m)^add (NIPv[46]\S+) (\S+)$", sets):
        members.setdefault(name, set()).add(address)
    return {name: (firewall.listed(addresses), addresses) for name, addresses in members.items()}


def _of_groups(chain: list[str]) -> list[str]:
    """Neutron's fixed rules come before and after them. Raises ValueError for a chain that is not whole."""
    states = [next(iter(re.findall(r"--state (\S+)", rule)), "") for rule in chain]
    return chain[states.index("RELATED,ESTABLISHED") + 1 : states.index("INVALID")]


def _rule(direction: str, version: str, line: str, groups: Groups, own: set[str]) -> str:
    """Empty if it is neutron's own rule for DHCP."""
    options = dict(_OPTION.findall(_NOISE.sub("", line)))
    if "--sport" in options:
        return ""
    remote = options.pop("-s" if direction == "ingress" else "-d", "")
    if name := options.pop("--match-set", ""):
        words, members = groups[name]
        remote = firewall.remote_group(words, is_member=not own.isdisjoint(members))
    protocol = options.pop("-p", "")
    if protocol and not protocol.isdigit():
        protocol = _PROTOCOLS.get(protocol) or str(socket.getprotobyname(protocol))
    ports = "".join(options.pop(option, "") for option in _PORTS).replace("any", "")
    if options != {"-j": "RETURN"} or "!" in line or not re.fullmatch(r"(\d+([:/]\d+)?)?", ports):
        raise ValueError(line)
    first, _, last = ports.replace("/", ":").partition(":")
    return ",".join((direction, version, protocol, first, last if protocol in ("1", "58") else last or first, remote))
