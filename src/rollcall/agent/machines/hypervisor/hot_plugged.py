"""Devices that only a running guest has. libvirt forgets them when it stops, unless its saved definition gets them."""

from operator import attrgetter
from xml.etree.ElementTree import Element, fromstring, tostring

from rollcall.agent.machines.hypervisor.domain import Nic, parse
from rollcall.model.machine import ActionFailed

LEAVING_NAMESPACE = "urn:rollcall:leaving:1"  # Of a note, in the running definition alone, of what a plan is removing.
_NAMED_BY = {"disk": "target", "interface": "mac", "filesystem": "target", "hostdev": "source"}
_WIRING = attrgetter("mac", "bridge", "portgroup", "tag", "pinned")
# The parts and attributes of a source that do not say where it leads. libvirt adds some to a running guest's.
_ASIDE = {"seclabel", "privateData", "reservations", "auth", "encryption", "reconnect", "timeout", "readahead", "ssl"}
_ASIDE |= {"dataStore", "index", "startupPolicy", "mode", "tls", "tlsFromConfig", "portid"}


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


def added_to(text: str, defined: str, now: str) -> str:
    """The saved definition with them all, given the running one as it would be `defined`, and as it is `now`.
    One that a plan has asked the guest to release stays out."""
    running = fromstring(defined)
    saved = fromstring(text).findall("devices/*")
    known, taken = (
        {name_of(each): each for each in saved},
        [e.attrib for each in saved for e in each.findall("address")],
    )
    live = fromstring(now)
    asked = (each for each in live.iterfind("devices/*") if plugging_of(each) in leaving(live))
    added, left_out = "", {"", *map(name_of, asked)}
    _check_cards(parse(defined, "").nics, parse(text, "").nics)
    disks = [each for each in saved if each.tag == "disk"]
    unused = [each for each in disks if _far_end(each) not in map(_far_end, running.iterfind("devices/disk"))]
    for device in running.iterfind("devices/*"):
        if (name := name_of(device)) in left_out:
            continue
        peers = disks if device.tag == "disk" else [each for each in saved if name_of(each) == name]
        if alike := [each for each in peers if _far_end(each) == _far_end(device)]:
            if not any(_restrictions(device) <= _restrictions(each) for each in alike):
                raise _at_odds(f"{name} with fewer restrictions")
        elif name not in known:
            if any(_image_names(device) & _image_names(each) for each in unused):
                raise _at_odds(f"the image of {name} otherwise")
            device[:] = [each for each in device if not (each.tag == "address" and each.attrib in taken)]
            added += tostring(device, encoding="unicode")
        elif device.tag == "disk" and not device.findall("transient"):
            raise _at_odds(f"another image as {name}")
        elif device.tag in ("interface", "filesystem"):
            raise _at_odds(f"{name} otherwise")
    before, end, after = text.rpartition("</devices>")  # As text, which keeps the prefixes in others' metadata.
    return before + added + end + after


def _check_cards(running: list[Nic], saved: list[Nic]) -> None:
    """Nothing tells which of two forms of one card is meant. One with another MAC may be such a form."""
    macs, by_mac = {nic.mac for nic in running}, {nic.mac for nic in saved}
    for nic in running:
        if nic.mac in by_mac:
            differs = not any(_WIRING(nic) == _WIRING(each) for each in saved)
        else:
            differs = any(each.mac not in macs and not _marks(nic).isdisjoint(_marks(each)) for each in saved)
        if differs:
            raise _at_odds(f"card {nic.mac} otherwise")


def _at_odds(what: str) -> ActionFailed:
    return ActionFailed(f"the VM's saved definition has {what}; correct that, and stop again")


def _marks(nic: Nic) -> set[str]:
    return {nic.bridge, nic.device, nic.port, *nic.pinned} - {""}


def _image_names(device: Element) -> set[str]:
    keys = "name", "volume", "file", "dev"
    return {source.get(key, "") for source in device.iterfind("source") for key in keys} - {""}


def _far_end(device: Element) -> list[str]:
    """All that says which image, folder or wire it has."""
    paths = "source", "vlan/tag", "target[@managed='no']"
    filters = [each.get("filter", "") for each in device.iterfind("filterref")]
    return sorted(filter(None, (_said_by(part) for path in paths for part in device.iterfind(path)))) + filters


def _restrictions(device: Element) -> set[str]:
    paths = "readonly", "link[@state='down']", "port[@isolated='yes']"
    return {_said_by(part) or part.tag for path in paths for part in device.iterfind(path)} | _filter_lists(device)


def _filter_lists(device: Element) -> set[str]:
    """Each as a whole, since a further value may allow more."""
    lists: dict[str, set[str]] = {}
    for each in device.iterfind("filterref/parameter"):
        lists.setdefault(each.get("name", ""), set()).add(each.get("value", ""))
    return {f"{name}={sorted(values)}" for name, values in lists.items()}


def _said_by(part: Element) -> str:
    said = [f"{key}={value}" for key, value in part.items() if key not in _ASIDE]
    said += [_said_by(each) for each in part if each.tag not in _ASIDE]
    return f"{part.tag}{sorted(said)}" if said else ""
