"""What a domain's XML says, with nova's metadata or our own where there is some."""

import json
import platform
import re
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from xml.etree.ElementTree import Element, fromstring

from rollcall.agent.machines.hypervisor import features, options, passthrough, vlans
from rollcall.agent.machines.hypervisor.disks import UNREAD, Disk, located
from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.source import Fields, flag
from rollcall.model.ids import as_uuid
from rollcall.model.made_up import MAX_RAM
from rollcall.model.tables import MAX_FIELD_BYTES

OUR_NAMESPACE = "urn:rollcall:created:1"
UNPLUGGED_NAMESPACE = "urn:rollcall:unplugged:1"
_NOVA_NAMESPACE = "{http://openstack.org/xmlns/libvirt/nova/"  # Then 1.0, or 1.1 since nova 23.
_READ_OR_HARMLESS = re.compile(  # Any other device may be a card or a disk.
    "disk|interface|hostdev|filesystem|memory|emulator|controller|lease|smartcard|serial|parallel|console|channel|input|"
    "tpm|graphics|sound|audio|video|redirdev|redirfilter|hub|watchdog|memballoon|rng|nvram|panic|shmem|iommu|vsock|"
    "crypto|pstore"
)
_UNREAD_HOST_DEVICES = (("hostdev", "net"), ("hostdev", "storage"))  # A container's.
_PCI_ADDRESS = ("domain", "bus", "slot", "function")


@dataclass
class Nic:
    mac: str
    device: str = ""
    bridge: str = ""  # Or the libvirt network.
    leased: bool = False  # It is on a libvirt network, which may know its address.
    tag: str = ""  # Of its VLAN on that bridge, or `trunk`.
    port: str = ""  # Its `interfaceid`, which libvirt makes up if the definition has none.
    site_port: str = ""  # By the site's own metadata.
    mtu: str = ""
    model: str = ""
    pinned: list[str] = field(default_factory=list)  # Addresses that its definition gives the guest.
    filter: str = ""  # Its traffic filter, if that is told the card's addresses,
    is_filtered: bool = False  # and whether it is known to check them,
    is_filtered_v6: bool = False  # and to let the guest use no other of IPv6.
    kind: str = ""
    features: str = ""
    is_down: bool = False  # Its link.
    portgroup: str = ""  # Of its libvirt network.


@dataclass
class Domain:
    uuid: str
    power: str
    fields: Fields = field(default_factory=dict)  # Of its `vms` row.
    nics: list[Nic] = field(default_factory=list)
    disks: list[Disk] = field(default_factory=list)
    further_disks: list[Disk] = field(default_factory=list)  # Each has a role.
    linked_names: set[str] = field(default_factory=set)  # Of the files that its unopened disks are links to.
    next_nics: list[Nic] = field(default_factory=list)  # Of the definition that it will next start with.
    # Port -> fixed addresses, as nova last wrote them. It is a cache: a later change to the port does not show.
    listed: dict[str, list[str]] = field(default_factory=dict)
    # Those of them whose cards Rollcall has asked to go. Each also as `PORT/MAC`, unless an early version asked.
    unplugged: set[str] = field(default_factory=set)
    created: dict[str, list[Fields]] = field(default_factory=dict)  # The rows that Rollcall created it from.
    leases: dict[str, list[str]] = field(default_factory=dict)  # MAC -> addresses.
    # A rescued or suspended VM has another definition, which it will return to. These are its disks, once read.
    dormant: list[Disk] | None = None
    destination: str = ""  # The address that it is migrating to.
    console_log: str = ""  # Nova keeps it in the VM's folder.
    is_steady: bool = True  # Its QEMU is neither starting nor exiting.
    unread_cards: str = ""  # What may be a further card.
    xml: Element | None = field(default=None, compare=False)
    from_site: Fields = field(default_factory=dict)  # What the site's own metadata gives its `vms` row.

    @property
    def vm(self) -> str:
        return self.fields.get("vm", self.uuid)

    @property
    def is_active(self) -> bool:
        return self.power != "stopped" and "leftover" not in self.fields

    @property
    def has_disks_open(self) -> bool:
        return self.is_active and self.is_steady

    @property
    def has_another_definition(self) -> bool:
        return bool(self.fields.get("rescued") or self.fields.get("saved"))

    @property
    def manager(self) -> str:
        return self.fields.get("manager", "none")

    def add_next_boot(self, saved: "Domain") -> None:
        """A running VM's saved definition may have devices that the guest lacks until it restarts."""
        present = {disk.source for disk in self.disks + self.further_disks}
        later = [disk for disk in saved.disks + saved.further_disks if disk.source not in present]
        self.further_disks += [replace(disk, role=disk.role or "next-boot") for disk in later]
        self.next_nics += saved.nics
        self.unread_cards = self.unread_cards or saved.unread_cards
        if saved.fields.get(MAX_RAM) == self.fields.get("ram_mb", ""):  # The guest has yet to obey its balloon.
            self.fields |= {name: saved.fields[name] for name in ("ram_mb", MAX_RAM)}

    def add(self, found: options.Hardware) -> None:
        self.nics += [Nic(mac, tap) for mac, tap in found.cards]
        self.disks += found.disks
        self.unread_cards = self.unread_cards or found.unread_cards


def parse(xml: str, power: str) -> Domain:
    root = fromstring(xml)
    name = root.findtext("name", "")
    domain = Domain(root.findtext("uuid", ""), power, {"name": name, "manager": "none"}, xml=root)
    domain.nics = [_nic(element) for element in root.iterfind("devices/interface")]
    domain.disks = [disk for element in root.iterfind("devices/disk") if (disk := _disk(element)).source]
    domain.further_disks = [disk for element in root.iterfind("devices/disk") for disk in _images_behind(element)]
    domain.further_disks += map(_host_device, root.iterfind("devices/hostdev[@type='scsi']"))
    for element in root.iterfind("metadata/*"):
        if element.tag.startswith(_NOVA_NAMESPACE):
            _read_nova(domain, element)
        elif element.tag.startswith(f"{{{OUR_NAMESPACE}}}"):
            _read_ours(domain, element)
        elif element.tag.startswith(f"{{{UNPLUGGED_NAMESPACE}}}"):
            domain.unplugged = set((element.text or "").split())
    _add_other_devices(domain, root)
    is_uefi = _attribute(root, "os", "firmware") == "efi" or _attribute(root, "os/loader", "type") == "pflash"
    is_rescued = domain.manager == "nova" and any(disk.name.endswith("disk.rescue") for disk in domain.disks)
    domain.console_log = _attribute(root, "devices/*/log", "file") or _attribute(root, "devices/serial/source", "path")
    domain.fields |= {
        "domain": name,
        "features": features.beyond(features.DOMAIN, root),
        "scsi_model": _attribute(root, "devices/controller[@type='scsi']", "model"),
        **_unusual_shape(root),
        **({"fittings": _fittings(root)} if domain.manager == "nova" else {}),
        "rescued": flag(is_rescued),
        "machine_type": _attribute(root, "os/type", "machine"),
        "firmware": "uefi" if is_uefi else "",
        "vcpus": _attribute(root, "vcpu", "current") or root.findtext("vcpu", ""),
        **_memory(root, is_plain=domain.manager == "none"),
    }
    return domain


def _memory(root: Element, is_plain: bool) -> dict[str, str]:
    """Returns its size. nova and Rollcall sell all of `<memory>`. Another cloud may keep that as a ceiling for live
    resizing, and sell what the balloon leaves, so the store gets both. libvirt always prints KiB."""
    most, current = (-(-int(root.findtext(tag, "0")) // 1024) for tag in ("memory", "currentMemory"))
    return {"ram_mb": str(current), MAX_RAM: str(most)} if is_plain and 0 < current < most else {"ram_mb": str(most)}


def _add_other_devices(domain: Domain, root: Element) -> None:
    """Those that may serve as a card or a disk. nova lists all its ports and volumes itself."""
    domain.add(options.hardware(each.get("value", "") for each in root.iterfind("{*}commandline/{*}arg")))
    others = [replace(_disk(each), kind="filesystem") for each in root.iterfind("devices/filesystem")]
    for element in root.iterfind("devices/*") if domain.manager != "nova" else ():
        if not _READ_OR_HARMLESS.fullmatch(element.tag) or (element.tag, element.get("type")) in _UNREAD_HOST_DEVICES:
            domain.unread_cards = f"its device <{element.tag.rpartition('}')[2]}>"
            others.append(Disk(protocol=UNREAD, source=f"behind {domain.unread_cards}"))
        elif element.tag == "memory" and (path := element.findtext("source/path")):
            others.append(Disk(protocol=located(path)[0], source=path))
        elif element.tag == "hostdev" and element.get("type") == "scsi_host":
            others.append(Disk(protocol="vhost", source=_attribute(element, "source", "wwpn")))
        elif element.tag == "hostdev" and element.get("type") == "pci":
            numbers = (int(_attribute(element, "source/address", part) or "0", 0) for part in _PCI_ADDRESS)
            others += passthrough.disks_behind(address := "{:04x}:{:02x}:{:02x}.{:x}".format(*numbers))
            domain.unread_cards = f"PCI device {address}" if passthrough.may_be_card(address) else domain.unread_cards
    domain.further_disks += [replace(disk, role="host-device") for disk in others if disk.source]


def _unusual_shape(root: Element) -> Fields:
    """Unless told otherwise, nova gives the guest a virtio video card and no channel for a guest agent."""
    topology = [_attribute(root, "cpu/topology", part) or "1" for part in ("sockets", "cores", "threads")]
    video = _attribute(root, "devices/video/model", "type")
    shape = {"cpu_topology": " ".join(topology)} if topology != ["1", "1", "1"] else {}
    if root.find("devices/channel/target[@name='org.qemu.guest_agent.0']") is not None:
        shape["guest_agent"] = flag(True)
    return shape | ({"video_model": video} if video not in ("", "virtio") else {})


def _fittings(root: Element) -> str:
    """The parts that `features` takes for plain, though an image's property can change them. Each is NAME=VALUE."""
    keyboards = {each.get("bus", "") for each in root.iterfind("devices/input[@type='keyboard']")} - {"ps2"}
    arch = _attribute(root, "os/type", "arch")
    found = {
        "keyboard": min(keyboards, default=""),
        "hpet": _attribute(root, "clock/timer[@name='hpet']", "present"),
        "serials": len(root.findall("devices/serial[@type='tcp']")),
        "vram": int(_attribute(root, "devices/video/model", "vram") or 0) // 1024,
        "emulates": arch if arch != platform.machine() and root.get("type") != "kvm" else "",
    }
    return " ".join(f"{name}={value}" for name, value in found.items() if value)


def _attribute(parent: Element, path: str, name: str) -> str:
    element = parent.find(path)
    return "" if element is None else element.get(name, "")


def _nic(element: Element) -> Nic:
    socket = _attribute(element, "source", "path").rpartition("/")[2]  # A vhost-user port has no tap.
    return Nic(
        mac=_attribute(element, "mac", "address").lower(),
        device=_attribute(element, "target", "dev") or socket,
        bridge=_attribute(element, "source", "network") or _attribute(element, "source", "bridge"),
        leased=bool(_attribute(element, "source", "network")),
        tag=vlans.tag_of(element),
        portgroup=_attribute(element, "source", "portgroup"),
        port=_attribute(element, "virtualport/parameters", "interfaceid"),
        mtu=_attribute(element, "mtu", "size"),
        model=_attribute(element, "model", "type"),
        pinned=list(dict.fromkeys(addresses_in(_named_addresses(element)))),
        filter=_attribute(element, "filterref/parameter[@name='IP']/..", "filter"),
        kind=element.get("type", ""),
        features=features.beyond(features.INTERFACE, element),
        is_down=_attribute(element, "link", "state") == "down",
    )


def _named_addresses(nic: Element) -> Iterator[str]:
    """In its traffic filter, as the far end of a routed tap, or as the guest's own."""
    yield from (each.get("value", "") for each in nic.iterfind(".//parameter") if each.get("name") in ("IP", "IPV6"))
    yield from (each.get("peer", "") for each in nic.iterfind("source/ip"))
    yield from (each.get("address", "") for each in nic.iterfind("ip"))


def _images_behind(element: Element) -> Iterator[Disk]:
    """The image that a disk is being copied to, and those under its snapshots."""
    top = _disk(element)
    for image in map(_disk, element.iterfind("mirror")):
        if image.source:
            yield replace(image, device=top.device, kind=top.kind, role="copy-target")
    for base in element.iterfind(".//backingStore"):
        if (image := _disk(base)).source:
            image.format, image.is_template = _attribute(base, "format", "type"), image.is_template_of(top)
            yield replace(image, device=top.device, kind=top.kind, role="backing-store", top=top.name)


def _host_device(element: Element) -> Disk:
    """An iSCSI unit is named as a disk is. One on an adapter of the host's could be any volume."""
    disk = _disk(element)
    adapter = _attribute(element, "source/adapter", "name")
    return replace(disk, kind="lun", source=disk.source or adapter, role="host-device")


def _disk(element: Element) -> Disk:
    protocol = _attribute(element, "source", "protocol") or element.get("type", "")
    names = (_attribute(element, "source", key) for key in ("name", "file", "dev", "volume", "dir", "path"))
    servers = [":".join(filter(None, (host.get("name"), host.get("port")))) for host in element.iterfind("source/host")]
    source = next(filter(None, names), "")
    if not source and protocol not in ("file", "block", "volume") and element.find("source") is not None:
        source = " ".join([protocol, *servers])  # Only a drive with no medium has nothing behind it.
    protocol = "file" if protocol == "mount" else protocol
    disk = Disk(
        device=_attribute(element, "target", "dev"),
        bus=_attribute(element, "target", "bus"),
        kind=element.get("device", "disk"),
        protocol=protocol,
        source=source,
        serial=element.findtext("serial", ""),
        format=_attribute(element, "driver", "type"),
        unit=_attribute(element, "address", "unit"),
        pool=_attribute(element, "source", "pool"),
        has_whole_chain=any(not len(base) for base in element.iterfind(".//backingStore")),
        access={
            "servers": " ".join(servers),
            "auth_user": _attribute(element, ".//auth", "username"),
            "secret_uuid": _attribute(element, ".//auth/secret", "uuid"),
            "shareable": flag(element.find("shareable") is not None),
            "readonly": flag(element.find("readonly") is not None),
            "encryption": next((each.get("format", "unknown") for each in element.iter("encryption")), ""),
            "features": features.beyond(features.DISK, element),
        },
    )
    disk.volume = disk.identify()
    return disk


def _read_nova(domain: Domain, nova: Element) -> None:
    is_image = _attribute(nova, "{*}root", "type") == "image"
    domain.fields |= {
        "manager": "nova",
        "name": nova.findtext("{*}name", ""),
        "unseen": "name",  # nova does not rewrite a domain when its VM is renamed.
        "created": nova.findtext("{*}creationTime", ""),
        "project": _attribute(nova, "{*}owner/{*}project", "uuid"),
        "project_name": nova.findtext("{*}owner/{*}project", ""),
        "user": _attribute(nova, "{*}owner/{*}user", "uuid"),
        "user_name": nova.findtext("{*}owner/{*}user", ""),
        "flavor": _attribute(nova, "{*}flavor", "name"),
        "flavor_id": _attribute(nova, "{*}flavor", "id"),
        "root_gb": nova.findtext("{*}flavor/{*}disk", ""),
        "ephemeral_gb": nova.findtext("{*}flavor/{*}ephemeral", ""),
        "swap_mb": nova.findtext("{*}flavor/{*}swap", ""),
        "image": _attribute(nova, "{*}root", "uuid") if is_image else "",
    }
    for name, path in (("extra_specs", "{*}flavor/{*}extraSpecs"), ("image_properties", "{*}image/{*}properties")):
        if (named := nova.find(path)) is not None:  # Since 2025.2.
            text = json.dumps({each.get("name"): each.text or "" for each in named}, separators=(",", ":"))
            domain.fields[name] = text if len(text) <= MAX_FIELD_BYTES else ""
    for port in nova.iterfind("{*}ports/{*}port[@uuid]"):
        listed = (ip.get("address", "") for ip in port.iterfind("{*}ip[@type='fixed']"))
        domain.listed[port.attrib["uuid"]] = list(addresses_in(listed))


def _read_ours(domain: Domain, ours: Element) -> None:
    """Rollcall's ids are any text, and libvirt has room for UUIDs only."""
    created = json.loads(ours.text or "")
    if as_uuid(created["vms"][0]["vm"]) != domain.uuid:
        return  # A copy of a domain of ours, with the metadata of the original.
    domain.created = created
    domain.fields = domain.created["vms"][0] | {"manager": "rollcall"}
    volumes = {as_uuid(attachment["volume"]): attachment["volume"] for attachment in domain.created["attachments"]}
    for disk in domain.disks + domain.further_disks:
        disk.volume = volumes.get(disk.volume, disk.volume)
