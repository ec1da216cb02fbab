"""The order in which a new VM tries its devices. Each gets its own: to libvirt, `hd` is the first disk only."""

from xml.etree.ElementTree import Element, SubElement

Step = str | Element  # A kind of device, or one of the template's.
_KINDS = {"hd": "disk", "cdrom": "cdrom", "fd": "floppy"}


def take_order(domain: Element, *, has_root_disk: bool) -> list[Step]:
    """Removes it from the template, which has it under <os> or on its devices. A root disk comes before all."""
    kinds: list[Step] = [each.get("dev", "") for each in domain.iterfind("os/boot")]
    if "hd" in kinds and not has_root_disk:
        at = kinds.index("hd")
        kinds[at:at] = [disk for disk in domain.iterfind("devices/disk[source]") if _is_first_disk(disk)]
    places = {
        device: each.get("order", "") for device in domain.iterfind("devices/*") for each in device.iterfind("boot")
    }
    for parent in (*domain.iterfind("os"), *places):
        parent[:] = [each for each in parent if each.tag != "boot"]
    stated = [*sorted(places, key=lambda device: places[device].zfill(10)), *kinds]
    usual: list[Step] = ["hd"] if domain.findall("os") else ["hd", "network"]
    return [*["hd"] * has_root_disk, *(stated or usual)]


def _is_first_disk(disk: Element) -> bool:
    """Of its bus, as `vda` is. That is the one which the template means by `hd`."""
    return disk.get("device", "disk") == "disk" and any(e.get("dev", "").endswith("da") for e in disk.iter("target"))


def set_order(devices: Element, order: list[Step], own_disks: list[Element]) -> None:
    """A pattern's place goes to the first device that was made from it. The first disk of the VM, and then that of
    the template, is always tried."""
    theirs = [each for each in _candidates(devices, "hd", []) if each not in own_disks]
    chosen = [device for step in order for device in _candidates(devices, step, own_disks)[:1]] + own_disks[:1]
    for place, device in enumerate(dict.fromkeys(chosen + theirs[:1]), 1):
        SubElement(device, "boot", order=str(place))


def _candidates(devices: Element, step: Step, own_disks: list[Element]) -> list[Element]:
    if isinstance(step, Element):
        if step in list(devices):
            return [step]
        step = "network" if step.tag == "interface" else "hd"
    if step == "network":
        return devices.findall("interface")
    alike = [each for each in devices.iterfind("disk") if each.get("device", "disk") == _KINDS.get(step)]
    return own_disks + alike if step == "hd" else alike
