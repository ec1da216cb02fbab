"""Whether libvirt's traffic filters keep a card to the addresses that its definition names."""

import contextlib
import re
from xml.etree.ElementTree import fromstring

import libvirt


class Filters:
    """Good for one look at the machine."""

    def __init__(self, connection: libvirt.virConnect) -> None:
        self._connection = connection
        self._known: dict[str, bool] = {"": False}

    def checks_addresses(self, name: str) -> bool:
        """Whether it, or a filter that it includes, has a rule on the card's own address. Not if it cannot be read."""
        if name not in self._known:
            self._known[name] = False
            with contextlib.suppress(libvirt.libvirtError):
                xml = self._connection.nwfilterLookupByName(name).XMLDesc()
                included = (each.get("filter", "") for each in fromstring(xml).iter("filterref"))
                self._known[name] = bool(re.search(r"srcipaddr=.\$IP\b", xml)) or any(
                    map(self.checks_addresses, included)
                )
        return self._known[name]
