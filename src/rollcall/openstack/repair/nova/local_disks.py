"""The mappings of swap and ephemeral disks.

nova builds a domain from them, and erases from its cache each base whose size none of them has.
"""

import re
from collections.abc import Iterable

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import is_deleted
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova import instances
from rollcall.openstack.repair.nova.flavors import Flavor
from rollcall.openstack.repair.nova.instances import GONE, Disk
from rollcall.openstack.repair.work import Doubt, Server, Topic, Work, derived_id

SWAP = "disk.swap"
_FILE = re.compile(r"disk\.(?:swap|eph(\d+))$")  # nova opens disk.local only if no mapping names an ephemeral disk.
_BASE = re.compile(r"(?:swap|ephemeral)_(\d+)(?:_\w+)?")


def in_domain(vm: Fact) -> dict[str, Disk]:
    """By file, in the order of their mappings."""
    named = ((_FILE.search(disk.source), disk) for disk in instances.disks(vm) if not disk.volume)
    found = sorted(((file, disk) for file, disk in named if file), key=lambda pair: int(pair[0][1] or -1))
    return {file[0]: disk for file, disk in found}


def in_record(devices: Iterable[schema.BlockDevice]) -> dict[str, schema.BlockDevice]:
    """By the file that nova opens for each."""
    blank = sorted(filter(_is_blank, devices), key=lambda row: int(row.id))
    ephemeral = (row for row in blank if row.guest_format != "swap")
    swap = [row for row in blank if row.guest_format == "swap"]
    return ({SWAP: swap[-1]} if swap else {}) | {f"disk.eph{number}": row for number, row in enumerate(ephemeral)}


def are_shown(vm: Fact) -> bool:
    return bool(vm["disks"]) and vm["rescued"] != "true"


def unlike(row: schema.BlockDevice, disk: Disk, size: str = "") -> dict[str, str]:
    """The columns that the mapping must take. `size` counts if the disk shows none."""
    seen = {"device_name": f"/dev/{disk.device}", "volume_size": _size(disk) or size}
    return {column: value for column, value in seen.items() if value and getattr(row, column) not in ("", value)}


def repair(work: Work, server: Server, flavor: Flavor, ever: list[schema.BlockDevice], *, resized: bool) -> None:
    """Comes after the VM's own row is written. `ever` are its mappings in the dump, also the deleted ones."""
    vm, sql = server.fact["vm"], work.writer(server.cell)
    devices = [row for row in ever if not server.is_half_built and (server.is_new or not is_deleted(row))]
    if devices and not are_shown(server.fact):
        return
    seen, rows = in_domain(server.fact), in_record(devices)
    for row in filter(_is_blank, devices):  # A VM that is not deleted after all gets back every one that it ever had.
        if row.guest_format == "swap" and (SWAP not in seen or row is not rows[SWAP]):
            work.change(Topic.CORRECTED, f"VM {vm} has its swap disk of {row.volume_size} MiB no more")
            sql.update("block_device_mapping", {"id": int(row.id)}, GONE)
    for file in sorted(rows.keys() - seen.keys() - {SWAP}):
        work.doubt(vm, Doubt.UNKNOWN, f"its record has {file}, which its domain lacks")
    for file, disk in seen.items():
        limit = str(flavor.swap if file == SWAP else flavor.ephemeral_gb)
        if file not in rows:
            # Without a base, too large a size only grows the disk at a move. Several would outgrow the flavor.
            if not _size(disk) and (disk.base or (file != SWAP and len(seen.keys() - {SWAP}) > 1)):
                work.doubt(vm, Doubt.INEXACT, f"not restored: the size of its {file}. Set its mapping's volume_size")
            work.script.about(f"The mapping of {file} of VM {vm}")
            kind = {"source_type": "blank", "guest_format": "swap" if file == SWAP else None, "boot_index": -1}
            key = derived_id(vm, file, *(row.id for row in ever))  # A deleted mapping keeps its UUID.
            instances.insert_local_device(
                sql, vm, disk, {"uuid": key, **kind, "volume_size": int(_size(disk) or limit)}
            )
        elif changes := unlike(rows[file], disk, limit * (resized and file == SWAP)):
            work.change(Topic.CORRECTED, f"{file} of VM {vm}: {', '.join(changes)}")
            sql.update("block_device_mapping", {"id": int(rows[file].id)}, changes)


def _is_blank(row: schema.BlockDevice) -> bool:
    return (row.source_type, row.destination_type) == ("blank", "local")


def _size(disk: Disk) -> str:
    """In MiB for swap, and else in GiB."""
    named = _BASE.fullmatch(disk.base)
    return named[1] if named else ""
