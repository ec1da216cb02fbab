"""Whether libvirt's traffic filters keep a card to the addresses that its definition names."""

import re
from collections.abc import Callable, Iterator
from functools import cache
from typing import NamedTuple
from xml.etree.ElementTree import Element, fromstring

_ON_IPV4 = "<rule action='return'><ip srcipaddr='$IP'/></rule><rule action='drop'/>"
# What libvirt's own come to, for where its filter daemon does not run. The first two pass only IPv4, ARP and RARP.
_STOCK = {
    **dict.fromkeys(("clean-traffic", "clean-traffic-gateway"), f"<filter>{_ON_IPV4}</filter>"),
    "no-ip-spoofing": f"<filter chain='ipv4-ip'>{_ON_IPV4}</filter>",
}
_IPV4, _IPV6 = ("ip", "ipv4", "0x800"), ("ipv6", "0x86dd")  # Protocols.
_NEVER_IPV6 = (*_IPV4, "arp", "rarp", "stp", "0x806", "0x835", "0x8035")
# Where the root chain jumps to each kind of chain, unless that has a priority of its own.
_CHAINS = {"mac": -800, "ipv4": -700, "ipv6": -600}
_OF_IPTABLES = re.compile("(tcp|udp|udplite|sctp|esp|ah|all)(-ipv6)?|icmp|icmpv6|igmp")  # These pass nothing here.


class _Rule(NamedTuple):
    priority: int
    chain: str
    action: str  # Or `jump`, to the chain that `match` names.
    match: Element


class Filters:
    """Good for one look at the machine."""

    def __init__(self, xml_of: Callable[[str], str]) -> None:
        """`xml_of` gives a filter's definition, or "" if that cannot be read."""
        self._read = cache(lambda name: fromstring((name and xml_of(name)) or _STOCK.get(name, "<filter/>")))

    def checks_addresses(self, name: str) -> bool:
        """Whether it, or a filter that it includes, drops IPv4 from any source but the card's own."""
        return bool(_drops_others(self._rules(name), "$IP", _IPV4))

    def checks_ipv6(self, name: str) -> bool:
        """Whether it does so for IPv6, or else drops all of that."""
        if _drops_others(rules := self._rules(name), "$IPV6", _IPV6):
            return True
        drops, accepts = False, False
        for _, place, action, match in rules:
            chain, protocol = _kind(place), match.get("protocolid") or match.tag
            if chain in ("root", "mac", "ipv6") and protocol not in _NEVER_IPV6:
                is_for_all = protocol in ("mac", "ipv6") and match.attrib.keys() <= {"protocolid", "comment"}
                drops |= action == "drop" and is_for_all and chain != "mac"  # There, others have returned before.
                accepts |= action == "accept" or (action == "return" and chain != "mac")
        return drops and not accepts

    def _rules(self, name: str) -> list[_Rule]:
        """Those on what the guest sends, in the order in which they apply. Filters that name one chain share it."""
        return sorted(self._included(name, set()), key=lambda rule: (rule.priority, rule.action != "jump"))

    def _included(self, name: str, seen: set[str]) -> Iterator[_Rule]:
        seen.add(name)
        chain = (definition := self._read(name)).get("chain", "root")
        lowest = -1000
        if _kind(chain) in _CHAINS:  # libvirt raises the priority of a rule to that of its chain.
            lowest = int(definition.get("priority") or _CHAINS[_kind(chain)])
            yield _Rule(lowest, "root", "jump", Element(_kind(chain), to=chain))
        for each in definition:
            if each.tag == "filterref" and each.get("filter", "") not in seen:
                yield from self._included(each.get("filter", ""), seen)
            elif each.tag == "rule" and each.get("direction") != "in":
                priority = max(lowest, int(each.get("priority", "500")))
                yield _Rule(priority, chain, each.get("action", ""), next(iter(each), Element("mac")))


def _kind(chain: str) -> str:
    return chain.partition("-")[0]


def _drops_others(rules: list[_Rule], variable: str, protocols: tuple[str, ...], chain: str = "root") -> bool | None:
    """Whether a packet from another address than the variable's meets a drop before any rule that may accept it.

    None if it may leave this chain with neither.
    """
    names_own, may_return = False, False
    for _, _, action, match in (rule for rule in rules if rule.chain == chain):
        protocol = match.get("protocolid") or match.tag
        is_for_all_but = match.get("match") == "no" and "protocolid" in match.attrib
        is_for_another = protocol in _NEVER_IPV6 + _IPV6 and protocol not in protocols and not is_for_all_but
        if _OF_IPTABLES.fullmatch(match.tag) or is_for_another:
            continue
        terms = match.attrib.keys() - {"protocolid", "comment", "match"}
        source, is_negated = match.get("srcipaddr", "").partition("[")[0], match.get("match") == "no"
        if action == "jump" and (verdict := _drops_others(rules, variable, protocols, match.attrib["to"])) is not None:
            return verdict and not may_return
        if action in ("accept", "return"):
            is_single = source in (variable, "0.0.0.0", "::") and "srcipmask" not in terms
            may_pass = is_negated or not (is_single or source == "fe80::")
            if may_pass and action == "accept":
                return False
            names_own, may_return = names_own or source == variable, may_return or may_pass
        elif action in ("drop", "reject") and protocol in ("mac", *protocols):
            is_check = is_negated and source == variable and terms == {"srcipaddr"}
            if is_check or not (terms or is_negated):
                return None if may_return else is_check or names_own
    return None
