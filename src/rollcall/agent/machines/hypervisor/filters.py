"""Whether libvirt's traffic filters keep a card to the addresses that its definition names."""

from collections.abc import Callable, Iterator
from functools import cache
from xml.etree.ElementTree import Element, fromstring

_ON_IPV4 = "<rule action='return'><ip srcipaddr='$IP'/></rule>"
# What libvirt's own come to, for where its filter daemon does not run. The first two pass only IPv4, ARP and RARP.
_STOCK = {
    **dict.fromkeys(("clean-traffic", "clean-traffic-gateway"), f"<filter>{_ON_IPV4}<rule action='drop'/></filter>"),
    "no-ip-spoofing": f"<filter chain='ipv4-ip'>{_ON_IPV4}</filter>",
}
_NEVER_IPV6 = ("ip", "ipv4", "arp", "rarp", "stp", "0x800", "0x806", "0x835", "0x8035")  # Protocols.


class Filters:
    """Good for one look at the machine."""

    def __init__(self, xml_of: Callable[[str], str]) -> None:
        """`xml_of` gives a filter's definition, or "" if that cannot be read."""
        self._read = cache(lambda name: fromstring((name and xml_of(name)) or _STOCK.get(name, "<filter/>")))

    def checks_addresses(self, name: str) -> bool:
        """Whether it, or a filter that it includes, has a rule on the card's own IPv4 address."""
        return any(match.get("srcipaddr", "").partition("[")[0] == "$IP" for *_, match in self._rules(name, set()))

    def checks_ipv6(self, name: str) -> bool:
        """Whether it has such a rule for IPv6, or else drops all of that."""
        drops, accepts = False, False
        for chain, action, match in self._rules(name, set()):
            if match.get("srcipaddr", "").partition("[")[0] == "$IPV6":
                return True
            protocol = match.get("protocolid") or match.tag
            if chain in ("root", "mac", "ipv6") and protocol not in _NEVER_IPV6:
                is_for_all = protocol in ("mac", "ipv6") and match.attrib.keys() <= {"protocolid", "comment"}
                drops |= action == "drop" and is_for_all and chain != "mac"  # There, others have returned before.
                accepts |= action == "accept" or (action == "return" and chain != "mac")
        return drops and not accepts

    def _rules(self, name: str, seen: set[str]) -> Iterator[tuple[str, str, Element]]:
        """Those on what the guest sends: each one's chain, action and match."""
        seen.add(name)
        definition = self._read(name)
        for each in definition:
            if each.tag == "filterref" and (included := each.get("filter", "")) not in seen:
                yield from self._rules(included, seen)
            elif each.tag == "rule" and each.get("direction") != "in":
                chain = definition.get("chain", "root").partition("-")[0]
                yield chain, each.get("action", ""), next(iter(each), Element("mac"))
