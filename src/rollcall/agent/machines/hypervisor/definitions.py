"""A domain's XML, even while a hung guest has its job lock.

libvirt 11.3 waits for that lock before it gives the XML, and 9.0 does not. It saves a running domain's XML at each
change, so as to outlive its own restart, and that file stands in meanwhile.
"""

import contextlib
import time
from pathlib import Path
from xml.etree.ElementTree import Element, ParseError, fromstring, tostring

import libvirt

from rollcall.agent.machines.hypervisor import home
from rollcall.agent.machines.hypervisor.jobs import is_locked

_NEVER_WAITS = 9_000_000
_RUNNING, _SAVED = "/run/libvirt/qemu", "/etc/libvirt/qemu"
_BUSY_FOR_S = 0.5


def xml_of(handle: libvirt.virDomain, *, at_next_boot: bool = False) -> str:
    """Returns the file's text in place of libvirt's only while that would wait."""
    with contextlib.suppress(OSError, ParseError, UnicodeError, libvirt.libvirtError):
        would_wait = handle.ID() > 0 and handle.connect().getLibVersion() > _NEVER_WAITS and _stays_locked(handle)
        if would_wait and (text := from_file(handle.name(), handle.UUIDString(), at_next_boot=at_next_boot)):
            return text
    return str(handle.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE if at_next_boot else 0))


def from_file(name: str, uuid: str, *, at_next_boot: bool) -> str:
    """Returns it as libvirt would give it, or nothing if the file is another domain's."""
    root = fromstring(Path(home.path(f"{_SAVED if at_next_boot else _RUNNING}/{name}.xml")).read_text("utf-8"))
    if (domain := root if root.tag == "domain" else root.find("domain")) is None or domain.findtext("uuid") != uuid:
        return ""
    for parent in domain.findall(".//privateData/.."):
        for private in parent.findall("privateData"):
            parent.remove(private)
    for card in domain.iterfind("devices/interface[actual]"):
        _as_plugged(card)
    return tostring(domain, "unicode")


def _as_plugged(card: Element) -> None:
    """Merges into a card on a libvirt network what that network has given it, which the file keeps apart."""
    for actual in card.findall("actual"):
        card.remove(actual)
        card.set("type", actual.get("type", ""))
        for given in (each for each in actual if each.tag != "class"):
            if (own := card.find(given.tag)) is not None:
                card.remove(own)
                given.attrib = own.attrib | given.attrib if given.tag == "source" else given.attrib
            card.append(given)


def _stays_locked(handle: libvirt.virDomain) -> bool:
    """Gives a lock that was taken a moment ago the time to be given back, or to grow old."""
    deadline = time.monotonic() + _BUSY_FOR_S
    while handle.controlInfo()[0] == libvirt.VIR_DOMAIN_CONTROL_OCCUPIED:
        if is_locked(handle) or time.monotonic() > deadline:
            return True
        time.sleep(0.02)
    return False
