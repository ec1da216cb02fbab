"""The XML of a domain that Rollcall creates."""

import json
import re
from collections.abc import Callable
from dataclasses import dataclass
from string import ascii_lowercase
from xml.etree.ElementTree import Element, SubElement, tostring

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import remote_volumes
from rollcall.agent.machines.hypervisor.domain import OUR_NAMESPACE
from rollcall.agent.machines.hypervisor.formats import format_of
from rollcall.agent.machines.source import Fields, fields_of
from rollcall.model.ids import as_uuid, mac_for
from rollcall.model.machine import ActionFailed
from rollcall.model.tables import Tables


@dataclass(frozen=True)
class Wiring:
    """Where a new port goes."""

    kind: str  # openvswitch, bridge or network.
    name: str
    tag: int | None = None


def domain_name(vm: str) -> str:
    return f"rollcall-{as_uuid(vm)}"


def domain_xml(
    rows: Tables, engine: str, wire: Callable[[str], Wiring], volumes: settings.VolumeAccess | None, secret: bytes = b""
) -> str:
    """`secret` is the value of the one that `volumes` names. It serves only to read a volume's header."""
    created = {table: fields_of(rows, table) for table in ("vms", "ports", "ips", "attachments")}
    (vm,) = created["vms"]
    root = Element("domain", type=engine)
    SubElement(root, "name").text = domain_name(vm["vm"])
    SubElement(root, "uuid").text = as_uuid(vm["vm"])
    SubElement(root, "memory", unit="MiB").text = vm["ram_mb"]
    SubElement(root, "vcpu").text = vm["vcpus"]
    system = SubElement(root, "os")
    SubElement(system, "type").text = "hvm"
    SubElement(system, "boot", dev="hd")
    SubElement(system, "boot", dev="network")
    SubElement(SubElement(root, "features"), "acpi")
    devices = SubElement(root, "devices")
    # Unlike a virtio disk, a SCSI disk can be detached without the guest's help.
    SubElement(devices, "controller", type="scsi", model="virtio-scsi")
    for port in created["ports"]:
        _add_interface(devices, port, wire(port["network"]))
    for letter, attachment in zip(ascii_lowercase, created["attachments"], strict=False):
        _add_disk(devices, f"sd{letter}", attachment["volume"], volumes, secret)
    ours = SubElement(SubElement(root, "metadata"), "rollcall:rows", {"xmlns:rollcall": OUR_NAMESPACE})
    ours.text = json.dumps(created)
    return tostring(root, encoding="unicode")


def _add_interface(devices: Element, port: Fields, wiring: Wiring) -> None:
    kind = "network" if wiring.kind == "network" else "bridge"
    interface = SubElement(devices, "interface", type=kind)
    SubElement(interface, "mac", address=port["mac"] or mac_for(port["port"]))
    SubElement(interface, "source", {kind: wiring.name})
    SubElement(interface, "target", dev="tap" + as_uuid(port["port"])[:11])
    SubElement(interface, "model", type="virtio")
    if wiring.kind == "openvswitch":
        plug = SubElement(interface, "virtualport", type="openvswitch")
        SubElement(plug, "parameters", interfaceid=as_uuid(port["port"]))
    if wiring.tag is not None:
        SubElement(SubElement(interface, "vlan"), "tag", id=str(wiring.tag))


def _add_disk(devices: Element, device: str, volume: str, access: settings.VolumeAccess | None, secret: bytes) -> None:
    if access is None:
        raise ActionFailed("this hypervisor's configuration has no `volumes` table to say how to reach a volume")
    if not re.fullmatch(r"\w[\w.+-]*", volume, re.ASCII):
        raise ActionFailed(f"the volume id {volume!r} cannot be part of a path or an image name")
    name = access.source.replace("{volume}", volume)
    is_remote = access.protocol in remote_volumes.PROTOCOLS
    disk = SubElement(devices, "disk", type="network" if is_remote else access.protocol, device="disk")
    SubElement(disk, "driver", name="qemu", type=format_of(name, access, secret))
    SubElement(disk, "target", dev=device, bus="scsi")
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
