"""The rows that nova needs for a VM that the dump does not have."""

import json
import re
from contextlib import suppress
from datetime import datetime
from functools import lru_cache

import msgspec

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova import fittings, properties, topology
from rollcall.openstack.repair.nova.flavors import Flavor, no_key_pairs, request_spec
from rollcall.openstack.repair.sql import NOW, Columns, Raw, Writer, label
from rollcall.openstack.repair.work import Server, derived_id

NEW: Columns = {"created_at": NOW, "deleted": 0}  # The default of `deleted` is NULL, which nova does not see.
GONE: Columns = {"deleted": Raw("id"), "deleted_at": NOW}
CHILD_TABLES = (
    *("instance_extra", "instance_info_caches", "block_device_mapping", "virtual_interfaces"),
    "instance_metadata",
)
# What nova builds if a VM's system metadata does not say.
USUAL_HARDWARE = {
    "image_hw_disk_bus": "virtio",
    "image_hw_cdrom_bus": "ide",
    "image_hw_machine_type": "pc",
    "image_hw_firmware_type": "bios",
    "image_hw_scsi_model": "lsilogic",
    "image_hw_vif_model": "virtio",
}
_REQUESTED_IMAGE = ("nova_object.data", "image", "nova_object.data")
# The names of the files in which nova keeps a VM's local disks.
_BESIDE_THE_ROOT = re.compile(r"disk\.(?:config|swap|local|eph\d+)$")


class Disk(msgspec.Struct, frozen=True):
    device: str = ""
    bus: str = ""
    kind: str = "disk"
    source: str = ""
    volume: str = ""
    protocol: str = ""
    unit: str = ""
    base: str = ""  # The name of the file that it rests on.


def disks(vm: Fact) -> tuple[Disk, ...]:
    return _disks(vm["disks"])


@lru_cache(maxsize=4)  # A VM's rules ask for them some ten times in a row.
def _disks(text: str) -> tuple[Disk, ...]:
    return msgspec.json.decode(text or "[]", type=tuple[Disk, ...])


def has_local_root(vm: Fact) -> bool:
    """A VM on a volume names an image too, if its owner's request did."""
    found = disks(vm) if vm["image"] else ()
    own = (disk for disk in found if not disk.volume and not _BESIDE_THE_ROOT.search(disk.source))
    return any(own) if any(disk.volume for disk in found) else bool(vm["image"])


def root_disk(vm: Fact) -> Disk | None:
    """The first device of its bus. The domain's order tells nothing: nova lists a config drive before any volume."""
    is_local = has_local_root(vm)
    fitting = (disk for disk in disks(vm) if not (is_local and disk.volume))
    firsts = [disk for disk in fitting if disk.device[2:] == "a" and not _BESIDE_THE_ROOT.search(disk.source)]
    return firsts[0] if len(firsts) == 1 else None


def config_drive(vm: Fact) -> Disk | None:
    return next((disk for disk in disks(vm) if disk.source.endswith("disk.config")), None)


def instance_id(vm: Fact) -> int | None:
    """nova names a domain after its row's id. With another id, it would look for the domain's files in vain."""
    named = re.fullmatch(r"instance-([0-7][0-9a-f]{7})", vm["domain"])
    return int(named[1], 16) if named else None


def size_columns(flavor: Flavor) -> Columns:
    sizes = {name: getattr(flavor, name) for name in ("vcpus", "memory_mb", "root_gb", "ephemeral_gb")}
    return sizes | {"instance_type_id": flavor.id}


def flavor_column(flavor: Flavor) -> Columns:
    return {"flavor": {"cur": flavor.primitive(), "old": None, "new": None}}


def insert_instance(
    sql: Writer, server: Server, flavor: Flavor, number: int | None, state: Columns, ports: list[Fact]
) -> None:
    vm, uuid = server.fact, server.fact["vm"]
    row: dict[str, object] = {**NEW, "id": number, "uuid": uuid, **state, **size_columns(flavor)}
    row |= {"created_at": _created(vm), "launch_index": 0, **launch_columns(server)}
    row |= {"project_id": server.project, "user_id": server.user, "availability_zone": server.zone}
    row |= {"display_name": label(vm["name"]), "hostname": _hostname(vm), "reservation_id": f"r-{uuid[:8]}"}
    row |= {"image_ref": vm["image"], "kernel_id": "", "ramdisk_id": ""}
    row["os_type"] = properties.named(vm).get("image_os_type")
    row |= dict.fromkeys(("locked", "progress", "auto_disk_config", "shutdown_terminate", "disable_terminate"), 0)
    sql.insert("instances", row | {"cleaned": 0, "hidden": 0})
    child = {**NEW, "instance_uuid": uuid}
    sql.insert("instance_extra", {**child, **flavor_column(flavor), "pci_requests": [], "keypairs": no_key_pairs()})
    sql.insert("instance_info_caches", {**child, "network_info": []})
    for key, value in (_system_metadata(vm) | _properties(vm, flavor, ports)).items():
        sql.insert("instance_system_metadata", {**child, "key": key, "value": label(value)})
    insert_root_device(sql, vm)


def launch_columns(server: Server) -> Columns:
    """What nova fills in as it builds a VM. It refuses most requests for one that has no `launched_at`."""
    vm = server.fact
    drive = "True" if config_drive(vm) else ""
    launch = {"launched_at": _created(vm), "launched_on": server.host}
    return launch | {"root_device_name": f"/dev/{_root(vm).device}", "config_drive": drive}


def insert_root_device(sql: Writer, vm: Fact) -> None:
    if has_local_root(vm):
        key = derived_id(vm["vm"], f"/dev/{_root(vm).device}")
        kind = {"source_type": "image", "image_id": vm["image"], "boot_index": 0}
        insert_local_device(sql, vm["vm"], _root(vm), {"uuid": key, **kind})


def insert_local_device(sql: Writer, vm: str, disk: Disk, columns: Columns) -> None:
    place = {"device_name": f"/dev/{disk.device}", "disk_bus": disk.bus or None, "device_type": disk.kind}
    usual = {"destination_type": "local", "delete_on_termination": 1, "no_device": 0}
    sql.insert("block_device_mapping", {**NEW, "instance_uuid": vm, **place, **usual, **columns})


def changed_hardware(vm: Fact, ports: list[Fact], recorded: dict[str, str], buses: dict[str, str]) -> dict[str, str]:
    """Where a hard reboot would build another machine than the domain, as after a rebuild from another image.

    `buses` are those that the VM's own mappings name, by device. A rebuild leaves them, and they overrule the image's.
    """
    usual = USUAL_HARDWARE | ({"image_hw_cdrom_bus": "sata"} if "q35" in vm["machine_type"] else {})
    seen, recorded = hardware_of(vm, ports), usual | recorded
    root = _root(vm)
    if not has_local_root(vm) or buses.get(f"/dev/{root.device}") == root.bus:  # A volume's bus is in its mapping.
        seen = {key: value for key, value in seen.items() if not key.endswith("_bus")} | _drive_bus(vm)
    if vm["machine_type"]:
        seen.setdefault("image_hw_firmware_type", "bios")
    if ("q35" in vm["machine_type"]) == ("q35" in recorded["image_hw_machine_type"]):
        seen.pop("image_hw_machine_type", None)  # The domain has a version where the record has its alias.
    return {key: value for key, value in seen.items() if value != recorded.get(key, value)}


def image_metadata(vm: Fact) -> dict[str, str]:
    """nova takes no snapshot of a VM whose image has no format. It tells only `iso` and `ami` from the others."""
    if not vm["image"]:
        return {}
    formats = {"image_disk_format": "iso" if _root(vm).kind == "cdrom" else "raw", "image_container_format": "bare"}
    return {"image_base_image_ref": vm["image"], "image_min_disk": vm["root_gb"] or "0", **formats}


def restore_instance(sql: Writer, instance: schema.Instance) -> None:
    """Undo a deletion that never reached the host. nova would otherwise destroy the domain and erase its disk."""
    back: Columns = {"deleted": 0, "deleted_at": None}
    sql.update("instances", {"uuid": instance.uuid}, {**back, "terminated_at": None, "cleaned": 0})
    for table in ("instance_extra", "instance_info_caches"):
        sql.update(table, {"instance_uuid": instance.uuid}, back)
    # Volumes are left to the evidence: some of the deleted mappings were detached long before.
    sql.update("block_device_mapping", {"instance_uuid": instance.uuid, "destination_type": "local"}, back)


def set_properties(sql: Writer, api: Writer, uuid: str, changes: dict[str, str]) -> None:
    """An empty value removes one. A hard reboot goes by the system metadata, and a resize by the request spec."""
    vm = {"instance_uuid": uuid}
    for key, value in changes.items():
        entry = {**vm, "key": key, "deleted": 0}
        sql.delete("instance_system_metadata", entry)
        path = (*_REQUESTED_IMAGE, "properties", "nova_object.data", key.removeprefix("image_"))
        if not value:
            api.remove_json("request_specs", vm, "spec", path)
            continue
        sql.insert("instance_system_metadata", {**NEW, **entry, "value": label(value)})
        if key.startswith(properties.PREFIXES):
            api.merge_json("request_specs", vm, "spec", path, json.dumps(value))


def request_image(api: Writer, vm: Fact) -> None:
    key = {"instance_uuid": vm["vm"]}
    api.merge_json("request_specs", key, "spec", (*_REQUESTED_IMAGE, "id"), json.dumps(vm["image"]))


def request_own_sizes(api: Writer, cell: Writer) -> None:
    """A resize that did not end leaves the new flavor in its VM's request, by which a later move is scheduled."""
    data = '"nova_object.data"'
    requested, own = f"'$.{data}.flavor", "'$.cur"
    differs = " OR ".join(
        f"JSON_EXTRACT(spec, {requested}.{data}.{size}') + 0 <> JSON_EXTRACT(flavor, {own}.{data}.{size}') + 0"
        for size in ("vcpus", "memory_mb")
    )
    tables = api.table("request_specs"), cell.table("instance_extra")
    api.script.about("Each request to the scheduler has the sizes of its VM's flavor")
    api.script.add(
        f"UPDATE {' JOIN '.join(tables)} USING (instance_uuid) "
        f"SET spec = JSON_SET(spec, {requested}', JSON_EXTRACT(flavor, {own}')) WHERE deleted = 0 AND ({differs})",
        *tables,
    )


def map_instance(api: Writer, server: Server, flavor: Flavor, cell_id: int, ports: list[Fact]) -> None:
    key = {"instance_uuid": server.fact["vm"]}
    api.delete("instance_mappings", key)
    owner = {"project_id": server.project, "user_id": server.user}
    api.insert("instance_mappings", {"created_at": NOW, **key, **owner, "cell_id": cell_id, "queued_for_delete": 0})
    hardware = _properties(server.fact, flavor, ports)
    spec = request_spec(server, flavor, hardware, from_volume=not has_local_root(server.fact))
    api.insert("request_specs", {"created_at": NOW, **key, "spec": spec}, unless=key)


def _created(vm: Fact) -> object:
    with suppress(ValueError):
        return f"{datetime.fromisoformat(vm['created']):%Y-%m-%d %H:%M:%S}"
    return NOW


def _hostname(vm: Fact) -> str:
    return re.sub(r"[^a-z0-9]+", "-", vm["name"].lower())[:63].strip("-") or f"server-{vm['vm']}"


def _root(vm: Fact) -> Disk:
    return root_disk(vm) or Disk(device="vda")


def _properties(vm: Fact, flavor: Flavor, ports: list[Fact]) -> dict[str, str]:
    named = properties.named(vm)
    return {
        key: value for key, value in (hardware_of(vm, ports) | named | shape_of(vm, flavor, named)).items() if value
    }


def _system_metadata(vm: Fact) -> dict[str, str]:
    entries = image_metadata(vm) | {"owner_user_name": vm["user_name"], "owner_project_name": vm["project_name"]}
    return {key: value for key, value in entries.items() if value}


def _drive_bus(vm: Fact) -> dict[str, str]:
    """A config drive has no mapping, so its bus is always that of the image's property."""
    drive = config_drive(vm)
    return {f"image_hw_{drive.kind}_bus": drive.bus} if drive and drive.bus else {}


def hardware_of(vm: Fact, ports: list[Fact]) -> dict[str, str]:
    """nova rebuilds the domain from these at a hard reboot."""
    root = _root(vm)
    entries = _drive_bus(vm) | {f"image_hw_{root.kind}_bus": root.bus}
    entries |= {"image_hw_machine_type": vm["machine_type"], "image_hw_firmware_type": vm["firmware"]}
    models = {port["model"] for port in ports} - {""}
    entries |= {"image_hw_scsi_model": vm["scsi_model"], "image_hw_vif_model": models.pop() if len(models) == 1 else ""}
    return {key: value for key, value in entries.items() if value}


def shape_of(vm: Fact, flavor: Flavor, recorded: dict[str, str]) -> dict[str, str]:
    """The video card, CPU topology and fittings, where the flavor and the recorded properties do not give them."""
    # Agents name no model for the usual one, or for a domain with no card.
    had_another = recorded.get("image_hw_video_model", "none") != "none"
    video = vm["video_model"] or "virtio" * had_another
    shape = {"image_hw_video_model": video} if video else {}
    shape |= topology.properties_for(vm["cpu_topology"], flavor.extra_specs, recorded)
    shape |= fittings.properties_for(vm, flavor.extra_specs, recorded)
    return {key: value for key, value in shape.items() if value != recorded.get(key)}
