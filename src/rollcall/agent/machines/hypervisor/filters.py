"""Whether libvirt's traffic filters keep a card to the addresses that its definition names."""

import re
from collections.abc import Callable
from xml.etree.ElementTree import fromstring

_STOCK = ("clean-traffic", "clean-traffic-gateway", "no-ip-spoofing")  # As libvirt ships them, these check addresses.


class Filters:
    """Good for one look at the machine."""

    def __init__(self, xml_of: Callable[[str], str]) -> None:
        """`xml_of` gives a filter's definition, or "" if that cannot be read."""
        self._xml_of = xml_of
        self._known = {"": False}

    def checks_addresses(self, name: str) -> bool:
        """Whether it, or a filter that it includes, has a rule on the card's own address. If it cannot be read, as
        where libvirt's filter daemon does not run, only libvirt's own are known by their names."""
        if name not in self._known:
            self._known[name] = False
            if xml := self._xml_of(name):
                included = (each.get("filter", "") for each in fromstring(xml).iter("filterref"))
                has_rule = bool(re.search(r"srcipaddr=.\$IP\b", xml))
                self._known[name] = has_rule or any(map(self.checks_addresses, included))
            else:
                self._known[name] = name in _STOCK
        return self._known[name]
