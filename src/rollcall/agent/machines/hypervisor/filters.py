"""Whether libvirt's traffic filters keep a card to the addresses that its definition names."""

from collections.abc import Callable, Iterator
from functools import cache
from xml.etree.ElementTree import Element, fromstring

_ON_IPV4 = "<rule action='return'><ip srcipaddr='$IP'/></rule><rule action='drop'/>"
# What libvirt's own come to, for where its filter daemon does not run. The first two pass only IPv4, ARP and RARP.
_STOCK = {
    **dict.fromkeys(("clean-traffic", "clean-traffic-gateway"), f"<filter>{_ON_IPV4}</filter>"),
    "no-ip-spoofing": f"<filter chain='ipv4-ip'>{_ON_IPV4}</filter>",
}
_IPV4, _IPV6 = ("ip", "ipv4", "0x800"), ("ipv6", "0x86dd")  # Protocols.
_NEVER_IPV6 = (*_IPV4, "arp", "rarp", "stp", "0x806", "0x835", "0x8035")


class Filters:
    """Good for one look at the machine."""

    def __init__(self, xml_of: Callable[[str], str]) -> None:
        """`xml_of` gives a filter's definition, or "" if that cannot be read."""
        self._read = cache(lambda name: fromstring((name and xml_of(name)) or _STOCK.get(name, "<filter/>")))

    def checks_addresses(self, name: str) -> bool:
        """Whether it, or a filter that it includes, drops IPv4 from any source but the card's own."""
        return any(_drops_others(each, "$IP", _IPV4) for each in self._included(name, set()))

    def checks_ipv6(self, name: str) -> bool:
        """Whether it does so for IPv6, or else drops all of that."""
        definitions = list(self._included(name, set()))
        if any(_drops_others(each, "$IPV6", _IPV6) for each in definitions):
            return True
        drops, accepts = False, False
        for chain, action, match in (rule for each in definitions for rule in _rules(each)):
            protocol = match.get("protocolid") or match.tag
            if chain in ("root", "mac", "ipv6") and protocol not in _NEVER_IPV6:
                is_for_all = protocol in ("mac", "ipv6") and match.attrib.keys() <= {"protocolid", "comment"}
                drops |= action == "drop" and is_for_all and chain != "mac"  # There, others have returned before.
                accepts |= action == "accept" or (action == "return" and chain != "mac")
        return drops and not accepts

    def _included(self, name: str, seen: set[str]) -> Iterator[Element]:
        """Its definition, and those of all that it refers to."""
        seen.add(name)
        yield (definition := self._read(name))
        for each in definition.iterfind("filterref"):
            if (included := each.get("filter", "")) not in seen:
                yield from self._included(included, seen)


def _rules(definition: Element) -> Iterator[tuple[str, str, Element]]:
    """Those on what the guest sends, in the order in which they apply: each one's chain, action and match."""
    chain = definition.get("chain", "root").partition("-")[0]
    for rule in sorted(definition.iterfind("rule"), key=lambda rule: int(rule.get("priority", "500"))):
        if rule.get("direction") != "in":
            yield chain, rule.get("action", ""), next(iter(rule), Element("mac"))


def _drops_others(definition: Element, variable: str, protocols: tuple[str, ...]) -> bool:
    """Whether a packet from another address than the variable's meets a drop before any rule that may pass it."""
    names_own = False
    for chain, action, match in _rules(definition):
        protocol = match.get("protocolid") or match.tag
        if chain not in ("root", *protocols) or (protocol in _NEVER_IPV6 + _IPV6 and protocol not in protocols):
            continue
        terms = match.attrib.keys() - {"protocolid", "comment", "match"}
        source, is_negated = match.get("srcipaddr", "").partition("[")[0], match.get("match") == "no"
        if action in ("accept", "return"):
            is_single = source in (variable, "0.0.0.0", "::") and "srcipmask" not in terms
            if is_negated or not (is_single or source == "fe80::"):
                return False
            names_own |= source == variable
        elif action in ("drop", "reject") and protocol in ("mac", *protocols):
            if is_negated and source == variable and terms == {"srcipaddr"}:
                return True
            if not (terms or is_negated):
                return names_own
    return False
