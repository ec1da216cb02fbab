"""The XML of a domain that Rollcall creates, from the site's template or from a plain one.

A template's card, and its disk with no source, are patterns for the VM's own. No caller's text is ever parsed as XML.
"""

import json
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from copy import deepcopy
from dataclasses import dataclass
from pathlib import Path
from string import ascii_lowercase
from xml.etree.ElementTree import Element, ParseError, SubElement, fromstring, tostring

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import boot, options, remote_volumes
from rollcall.agent.machines.hypervisor.domain import OUR_NAMESPACE
from rollcall.agent.machines.hypervisor.formats import format_of
from rollcall.agent.machines.source import Fields, fields_of
from rollcall.model.ids import as_uuid, mac_for
from rollcall.model.machine import ActionFailed
from rollcall.model.tables import Tables

_SYSTEM = "<os><type>hvm</type></os>", "<features><acpi/></features>"
_UNITS_PER_CONTROLLER = 7  # As libvirt places SCSI disks.
# libvirt makes the sockets in its own folders anew for each guest.
_HARMLESS_END = re.compile(r"/dev/null|/(var/lib|(var/)?run)/libvirt/qemu/(channel/|domain-\d+-).+/.+")
_DEVICE_PREFIX = {"scsi": "sd", "sata": "sd", "virtio": "vd"}


@dataclass(frozen=True)
class Wiring:
    """Where a new port goes."""

    kind: str  # openvswitch, bridge or network.
    name: str
    tag: int | None = None


def domain_name(vm: str) -> str:
    return f"rollcall-{as_uuid(vm)}"


def read_template(folder: str | None, name: str) -> Element:
    if folder is None:
        raise ActionFailed("this hypervisor's configuration names no folder of `templates`")
    try:
        root = fromstring((path := Path(folder, f"{name}.xml")).read_bytes())
    except (OSError, ParseError) as error:
        raise ActionFailed(f"cannot read template {name}: {error}") from error
    if root.tag != "domain" or max(len(root.findall("devices/interface")), len(_disk_patterns(root))) > 1:
        raise ActionFailed(f"{path} must be a <domain>, with at most one card and one disk that has no source")
    disks = (each for each in root.iterfind("devices/disk[source]") if each.get("device") != "cdrom")
    nvram = root.findtext("os/nvram", "").strip() or root.findall("os/nvram/source")
    stores = [*disks, *root.iterfind("devices/filesystem"), *root.iterfind("devices/hostdev[@type='scsi']")]
    flash = [each for each in root.iterfind("os/loader[@type='pflash']") if each.get("readonly") != "yes"]
    if nvram or flash or root.findall("devices/memory/source/path") or not all(e.findall("readonly") for e in stores):
        raise ActionFailed(f"{path} names a writable disk, folder or NVRAM, which all its VMs would share")
    if options.may_write(each.get("value", "") for each in root.iterfind("{*}commandline/{*}arg")):
        raise ActionFailed(f"QEMU's arguments in {path} may add a writable disk, which all its VMs would share")
    return root


def check_ends(template: Element, definitions: Iterable[str]) -> None:
    """Refuses a log, socket or shared memory that one of the host's domains has already."""
    ends = {each for each in _host_ends(template) if each and not _HARMLESS_END.fullmatch(each)}
    for other in map(fromstring, definitions) if ends else ():
        if shared := ends.intersection(_host_ends(other)):
            whose = f"domain {other.findtext('name')}"
            raise ActionFailed(f"its template names {min(shared)}, which it would share with {whose}; leave that out")


def _host_ends(root: Element) -> Iterator[str]:
    """The files, sockets and memory that its devices write to. A client of a socket has a connection of its own."""
    for device in (each for each in root.iterfind("devices/*") if each.tag not in ("disk", "interface")):
        if device.tag == "shmem":
            yield f"the shared memory {device.get('name')}"
        for part in device.iter():
            is_client = "unix" in (device.get("type"), part.get("type")) and device.tag != "tpm"
            is_own = device.get("type") == "pty" or ((is_client or device.tag == "rng") and part.get("mode") != "bind")
            if part.tag != "binary" and not (part.tag == "source" and is_own):
                yield from (part.get(key, "") for key in ("path", "socket", *["file"] * (part.tag == "log")))
            if part.tag == "path":
                yield (part.text or "").strip()


def _disk_patterns(root: Element) -> list[Element]:
    disks = root.iterfind("devices/disk")
    return [each for each in disks if each.get("device", "disk") == "disk" and each.find("source") is None]


def _child(parent: Element, tag: str) -> Element:
    found = parent.find(tag)
    return SubElement(parent, tag) if found is None else found


def _drop(parent: Element, *tags: str) -> None:
    parent[:] = [each for each in parent if each.tag not in tags]


def _take_pattern(devices: Element, tag: str, found: list[Element]) -> Element:
    devices[:] = [each for each in devices if each not in found]
    return found[0] if found else Element(tag)


def domain_xml(
    rows: Tables,
    engine: str,
    wire: Callable[[str], Wiring],
    volumes: settings.VolumeAccess | None,
    secret: bytes = b"",
    *,
    template: Element | None = None,
    root_disk: Path | None = None,
    shared: Collection[str] = (),
) -> str:
    """`secret` is the value of the one that `volumes` names. It serves only to read a volume's header."""
    created = {table: fields_of(rows, table) for table in ("vms", "ports", "ips", "attachments")}
    (vm,) = created["vms"]
    root = Element("domain") if template is None else template
    root.attrib = {"type": root.get("type", engine)}
    _drop(root, "name", "uuid", "memory", "currentMemory", "vcpu")
    SubElement(root, "name").text = domain_name(vm["vm"])
    SubElement(root, "uuid").text = as_uuid(vm["vm"])
    SubElement(root, "memory", unit="MiB").text = vm["ram_mb"]
    SubElement(root, "vcpu").text = vm["vcpus"]
    order = boot.take_order(root, has_root_disk=bool(root_disk))
    root.extend([part for part in map(fromstring, _SYSTEM) if root.find(part.tag) is None])
    devices = _child(root, "devices")
    card = _take_pattern(devices, "interface", devices.findall("interface"))
    disk = _take_pattern(devices, "disk", _disk_patterns(root))
    templates_own = devices.findall("disk")
    for port in created["ports"]:
        devices.append(interface := deepcopy(card))
        _wire(interface, port, wire(port["network"]))
        _pin(interface, [each["ip"] for each in created["ips"] if each["port"] == port["port"]])
    if root_disk:
        SubElement(_add_disk(devices, disk, "file", "qcow2"), "source", file=str(root_disk))
    for attachment in created["attachments"]:
        _add_volume(devices, disk, attachment["volume"], volumes, secret)
        if attachment["volume"] in shared:  # QEMU must neither lock it, nor cache what another host may write.
            _child(devices[-1], "shareable")
            _child(devices[-1], "driver").set("cache", "none")
    _add_controllers(devices)
    own_disks = [each for each in devices.iterfind("disk") if each not in templates_own]
    boot.set_order(devices, order, own_disks)
    _drop(metadata := _child(root, "metadata"), f"{{{OUR_NAMESPACE}}}rows")
    SubElement(metadata, "rollcall:rows", {"xmlns:rollcall": OUR_NAMESPACE}).text = json.dumps(created)
    return tostring(root, encoding="unicode")


def _add_controllers(devices: Element) -> None:
    """Enough of one model. libvirt would add further ones of its own, for which a guest needs another driver."""
    if not (present := devices.findall("controller[@type='scsi']")):
        present = [SubElement(devices, "controller", type="scsi", model="virtio-scsi")]
    places = (ascii_lowercase.find(each.get("dev", "")[2:]) for each in devices.iterfind("disk/target[@bus='scsi']"))
    for _ in range(len(present), max(places, default=0) // _UNITS_PER_CONTROLLER + 1):
        SubElement(devices, "controller", {name: value for name, value in present[0].items() if name != "index"})


def _pin(interface: Element, ips: list[str]) -> None:
    """Tells the card's filter, if it has one, which addresses are its own."""
    for reference in interface.iterfind("filterref"):
        reference[:] = [each for each in reference if each.get("name") not in ("IP", "IPV6", "MAC")]
        for ip in ips:
            SubElement(reference, "parameter", name="IPV6" if ":" in ip else "IP", value=ip)


def _wire(interface: Element, port: Fields, wiring: Wiring) -> None:
    interface.set("type", kind := "network" if wiring.kind == "network" else "bridge")
    _drop(interface, "mac", "source", "target", "virtualport", "vlan", "ip", "address", "alias", "boot")
    SubElement(interface, "mac", address=port["mac"] or mac_for(port["port"]))
    SubElement(interface, "source", {kind: wiring.name})
    SubElement(interface, "target", dev="tap" + as_uuid(port["port"])[:11])
    _child(interface, "model").attrib.setdefault("type", "virtio")
    if wiring.kind == "openvswitch":
        plug = SubElement(interface, "virtualport", type="openvswitch")
        SubElement(plug, "parameters", interfaceid=as_uuid(port["port"]))
    if wiring.tag is not None:
        SubElement(SubElement(interface, "vlan"), "tag", id=str(wiring.tag))


def _add_disk(devices: Element, pattern: Element, kind: str, format: str) -> Element:
    taken = {target.get("dev") for target in devices.iterfind("disk/target")}
    devices.append(disk := deepcopy(pattern))
    disk.attrib |= {"type": kind, "device": "disk"}
    _drop(disk, "serial", "wwn", "address", "alias", "boot", "backingStore")
    _child(disk, "driver").attrib |= {"name": "qemu", "type": format}
    target = _child(disk, "target")
    # Unlike a virtio disk, a SCSI disk can be detached without the guest's help.
    if not (prefix := _DEVICE_PREFIX.get(target.attrib.setdefault("bus", "scsi"))):
        raise ActionFailed(f"a template's disk must be on one of these buses: {', '.join(_DEVICE_PREFIX)}")
    if not (free := [prefix + letter for letter in ascii_lowercase if prefix + letter not in taken]):
        raise ActionFailed("a VM can have 26 disks on one bus")
    target.set("dev", free[0])
    return disk


def _add_volume(
    devices: Element, pattern: Element, volume: str, access: settings.VolumeAccess | None, secret: bytes
) -> None:
    if access is None:
        raise ActionFailed("this hypervisor's configuration has no `volumes` table to say how to reach a volume")
    if not re.fullmatch(r"\w[\w.+-]*", volume, re.ASCII):
        raise ActionFailed(f"the volume id {volume!r} cannot be part of a path or an image name")
    name = access.source.replace("{volume}", volume)
    is_remote = access.protocol in remote_volumes.PROTOCOLS
    disk = _add_disk(devices, pattern, "network" if is_remote else access.protocol, format_of(name, access, secret))
    SubElement(disk, "serial").text = as_uuid(volume)
    if is_remote:
        _describe_server(SubElement(disk, "source", protocol=access.protocol, name=name), access)
    else:
        SubElement(disk, "source", {"dev" if access.protocol == "block" else "file": name})


def _describe_server(source: Element, access: settings.VolumeAccess) -> None:
    for host, port in remote_volumes.servers_of(access):
        SubElement(source, "host", name=host, port=port)
    if access.initiator:
        SubElement(SubElement(source, "initiator"), "iqn", name=access.initiator)
    if access.user:
        login = SubElement(source, "auth", username=access.user)
        SubElement(login, "secret", type="ceph" if access.protocol == "rbd" else "iscsi", uuid=access.secret)
