"""Devices that only a running guest has. libvirt forgets them when it stops, unless its saved definition gets them."""

from operator import attrgetter
from xml.etree.ElementTree import Element, fromstring, tostring

import libvirt

from rollcall.agent.machines.hypervisor.domain import Nic, parse
from rollcall.model.machine import ActionFailed

LEAVING_NAMESPACE = "urn:rollcall:leaving:1"  # Of a note, in the running definition alone, of what a plan is removing.
# As it would be defined. Without this, a card on a libvirt network shows as one on that network's bridge.
AS_DEFINED = libvirt.VIR_DOMAIN_XML_MIGRATABLE | libvirt.VIR_DOMAIN_XML_SECURE
_NAMED_BY = {"disk": "target", "interface": "mac", "filesystem": "target", "hostdev": "source"}
_WIRING = attrgetter("mac", "bridge", "portgroup", "tag", "pinned")
_IMAGE = ("file", "dev", "name", "volume", "dir", "path")


def name_of(device: Element) -> str:
    """One word, which is the same in both definitions. Empty for a device that holds no data and is on no network."""
    if device.tag == "controller" and device.get("type") == "scsi":
        return f"scsi{device.get('index')}"
    if device.tag not in _NAMED_BY or device.get("device") in ("cdrom", "floppy"):
        return ""
    parts = [each for part in device.iterfind(_NAMED_BY[device.tag]) for each in part.iter()]
    parts = [each for each in parts if each.tag in ("vendor", "product")] or parts  # Its USB address comes and goes.
    keys = ("dev",) if device.tag == "disk" else ("address", "dir", "name", "id", "uuid", "wwpn")
    values = (value for each in parts for key, value in sorted(each.items()) if key in keys or each.tag == "address")
    return "".join(f"{device.tag}:{','.join(values)}".split())


def plugging_of(device: Element) -> str:
    """Of a running device. libvirt numbers an image or a tap anew if it is plugged in again."""
    numbers = (
        each.get(key, "") for tag, key in (("source", "index"), ("target", "dev")) for each in device.iterfind(tag)
    )
    return "/".join([name_of(device), *numbers])


def leaving(running: Element) -> set[str]:
    return {name for note in running.iterfind(f"metadata/{{{LEAVING_NAMESPACE}}}*") for name in str(note.text).split()}


def save(handle: libvirt.virDomain) -> None:
    """Adds them all to its saved definition, or none. One that a plan has asked the guest to release stays out."""
    running = fromstring(defined := handle.XMLDesc(AS_DEFINED))
    text = handle.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE | libvirt.VIR_DOMAIN_XML_SECURE)
    saved = fromstring(text).findall("devices/*")
    known, taken = (
        {name_of(each): each for each in saved},
        [e.attrib for each in saved for e in each.findall("address")],
    )
    live = fromstring(handle.XMLDesc())
    asked = (each for each in live.iterfind("devices/*") if plugging_of(each) in leaving(live))
    added, left_out = "", {"", *map(name_of, asked)}
    _check_cards(parse(defined, "").nics, parse(text, "").nics)
    for device in running.iterfind("devices/*"):
        if (name := name_of(device)) in left_out or (device.tag == "disk" and _image(device) in map(_image, saved)):
            continue
        if name not in known:
            device[:] = [each for each in device if not (each.tag == "address" and each.attrib in taken)]
            added += tostring(device, encoding="unicode")
        elif device.tag == "disk" and not device.findall("transient"):
            raise ActionFailed(f"the VM's saved definition has another image as {name}; correct that, and stop again")
    if added:
        before, end, after = text.rpartition("</devices>")  # As text, which keeps the prefixes in others' metadata.
        handle.connect().defineXML(before + added + end + after)


def _check_cards(running: list[Nic], saved: list[Nic]) -> None:
    """Nothing tells which of two forms of one card is meant. One with another MAC may be such a form."""
    macs, by_mac = {nic.mac for nic in running}, {nic.mac for nic in saved}
    for nic in running:
        if nic.mac in by_mac:
            differs = not any(_WIRING(nic) == _WIRING(each) for each in saved)
        else:
            differs = any(each.mac not in macs and not _marks(nic).isdisjoint(_marks(each)) for each in saved)
        if differs:
            raise ActionFailed(f"the VM's saved definition has card {nic.mac} otherwise; correct that, and stop again")


def _marks(nic: Nic) -> set[str]:
    return {nic.bridge, nic.device, nic.port, *nic.pinned} - {""}


def _image(disk: Element) -> list[str]:
    """One of NBD or NVMe may have no name, but only a server or an address."""
    names = [source.attrib[key] for source in disk.iterfind("source") for key in _IMAGE if key in source.attrib]
    return names or [value for part in disk.iterfind("source/*") for value in part.attrib.values()]
