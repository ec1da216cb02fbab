"""Allowed address pairs: with which MAC a port may use each address or range, as OVN and iptables write it."""

import re
from collections import defaultdict
from collections.abc import Iterable

from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.programs import ProgramFailed, run

Pair = tuple[str, str]  # A MAC, and an address or a range.
WORLD = ("0.0.0.0/0", "::/0")
CHAIN_OF_PORT = slice(10)  # Neutron names a port's chain `s` and this much of its id.
_SPOOF_RULE = re.compile(r"^-A \S+-s(\S{10}) (?:-s (\S+) )?-m mac --mac-source (\S+) .*-j RETURN$", re.MULTILINE)


def in_port_security(entries: Iterable[str]) -> set[Pair]:
    """Each entry is a MAC and then its addresses. neutron writes one for VRRP only beside such an entry."""
    split = (entry.replace(",", " ").split() for entry in entries if not entry.startswith("VRRPv3"))
    return {(words[0].lower(), source) for words in split for source in sources_in(words[1:])}


def saved_rules(timeout_s: float) -> list[str]:
    """Iptables' rules for IPv4 and for IPv6. Empty if they cannot be read."""
    try:
        return [run([program], timeout_s).decode(errors="replace") for program in ("iptables-save", "ip6tables-save")]
    except ProgramFailed:
        return []


def in_iptables(timeout_s: float) -> dict[str, set[Pair]]:
    """By `CHAIN_OF_PORT`. Empty if it cannot be read. It may be stale, so check it against the flows."""
    found: dict[str, set[Pair]] = defaultdict(set)
    for rules, world in zip(saved_rules(timeout_s), WORLD, strict=False):
        for port, source, mac in _SPOOF_RULE.findall(rules):
            found[port].update((mac.lower(), each) for each in sources_in([source or world]))
    return dict(found)


def sources_in(words: Iterable[str]) -> list[str]:
    """The addresses and ranges, without link-local ones."""
    return [each for word in words for each in (list(addresses_in([word])) or [word] * _is_range(word))]


def _is_range(word: str) -> bool:
    return "/" in word and not word.startswith(("fe80:", "169.254.169.254/"))


def singles(pairs: Iterable[Pair]) -> set[Pair]:
    return {(mac, source) for mac, source in pairs if "/" not in source}


def ranges(pairs: Iterable[Pair]) -> str:
    return listed(pair for pair in pairs if "/" in pair[1])


def listed(pairs: Iterable[Pair]) -> str:
    return " ".join(sorted(f"{source},{mac}" for mac, source in pairs))
