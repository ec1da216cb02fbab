"""The order of a VM's cards and SCSI volumes. nova gives them their places in the guest by the ids of their rows."""

import msgspec

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.neutron.ports import Plugged, Ports
from rollcall.openstack.repair.nova.instances import NEW, Disk, disks, root_disk
from rollcall.openstack.repair.work import Topic, Work


class _Card(msgspec.Struct, frozen=True):
    id: str
    address: str | None = None


def in_order(plugged: list[Plugged]) -> list[Plugged]:
    """The order decides which card the guest takes for its first."""
    return sorted(plugged, key=lambda port: int(port.fact["index"] or 0))


def order_cards(work: Work, ports: Ports) -> None:
    """Comes after the rows are written. nova rebuilds its copy of the ports from them, every so often."""
    several = {vm for vm, plugged in ports.plugged.items() if len(plugged) > 1 or work.servers[vm].is_behind}
    caches = (row for cell in work.databases.all("nova") for row in cell.current(schema.InfoCache))
    before = {row.instance_uuid: row.network_info for row in caches if row.instance_uuid in several}
    for vm in sorted(several):
        seen = [_Card(port.row.id, port.row.mac_address) for port in in_order(ports.plugged[vm])]
        dumped = msgspec.json.decode(before.get(vm) or "[]", type=list[_Card])
        server = work.servers[vm]
        if server.is_behind:
            _add_cards(work, vm, [card for card in seen if card not in dumped])
        if len(seen) > 1 and (server.is_half_built or seen != [card for card in dumped if card in seen]):
            _reorder(work, vm, "cards", "virtual_interfaces", "uuid", [card.id for card in seen])


def _add_cards(work: Work, vm: str, cards: list[_Card]) -> None:
    """An earlier repair may have given neutron a port of this VM from OVN, and nova nothing."""
    for card in cards:
        work.script.about(f"Card {card.id} of VM {vm}")
        key = {"address": f"{card.address}/{card.id}", "deleted": 0}
        row = {**NEW, **key, "uuid": card.id, "instance_uuid": vm}
        work.writer(work.servers[vm].cell).insert("virtual_interfaces", row, unless=key)


def order_volumes(work: Work) -> None:
    """Comes after the rows are written. Only on virtio-scsi does nova number the units itself."""
    several: dict[str, list[Disk]] = {}
    for vm, server in work.servers.items():
        if server.fact["scsi_model"] == "virtio-scsi":
            root = root_disk(server.fact)  # It always gets unit 0.
            found = [disk for disk in disks(server.fact) if disk.bus == "scsi" and disk.volume and disk != root]
            if len(found) > 1:
                several[vm] = found
    devices = (row for cell in work.databases.all("nova") for row in cell.current(schema.BlockDevice))
    ids = {(row.instance_uuid, row.volume_id): int(row.id) for row in devices if row.instance_uuid in several}
    for vm, found in sorted(several.items()):
        known = {disk.volume: ids[vm, disk.volume] for disk in found if (vm, disk.volume) in ids}
        dumped = sorted(known, key=known.__getitem__)
        seen = [disk.volume for disk in sorted(found, key=lambda disk: int(disk.unit))]
        if seen != dumped:
            _reorder(work, vm, "SCSI volumes", "block_device_mapping", "volume_id", seen)


def _reorder(work: Work, vm: str, what: str, table: str, column: str, values: list[str]) -> None:
    server, about = work.servers[vm], f"the order of the {what} of VM {vm}"
    if server.is_new:
        work.script.about(about)
    else:
        work.change(Topic.CORRECTED, about)
    work.writer(server.cell).reorder(table, {"instance_uuid": vm, "deleted": 0}, column, values)
