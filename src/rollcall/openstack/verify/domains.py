"""What nova would build from its records, or do by itself, set against each VM's domain. No repair is asked."""

import hashlib
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, is_deleted
from rollcall.openstack.ovn.recorded import grouped
from rollcall.openstack.repair.cinder import connections, volume_kinds
from rollcall.openstack.repair.cinder.attachments import image_of, mode_of
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova import instances, local_disks, properties
from rollcall.openstack.repair.nova.placement import Placement
from rollcall.openstack.repair.nova.resizes import Derived, own_flavor
from rollcall.openstack.repair.nova.servers import FINISHED_MIGRATIONS
from rollcall.openstack.repair.understood import NOT_ITS_DISKS
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify.volumes import unlike_their_storage

_POWERED_OFF = ("stopped", "suspended", "shelved", "shelved_offloaded", "soft-delete")
_AT_REST = ("active", "paused", "stopped", "suspended", "rescued", "error")  # In any other, nova has work to do.


class _Card(msgspec.Struct):
    address: str


class Mismatch(NamedTuple):
    what: str
    runs: str
    built: str

    def __str__(self) -> str:
        return f"{self.what}: {self.runs or 'none'} in its domain, and {self.built or 'none'} in nova"

    @property
    def is_leftover(self) -> bool:
        """The record has a port or a volume too many. Only a user's request would act on that."""
        return self.what in ("cards", "volumes") and set(self.runs.split()) < set(self.built.split())


def unlike_their_domains(work: Work, cell: Database) -> Iterator[tuple[schema.Instance, list[str], bool]]:
    """Each with the reasons, and whether those are all leftovers."""
    records = _Records(work, cell)
    for row in cell.current(schema.Instance):
        vm = work.evidence.vms.get(row.uuid, Fact())
        if vm["state"] == "unknown" and row.host:
            yield row, [f"its domain cannot be read ({vm['reason']})"], False
        elif vm.live and (unlike := records.compare(row, vm)):
            yield row, list(map(str, unlike)), all(each.is_leftover for each in unlike)


def beyond_a_lock(work: Work) -> Iterator[str]:
    """What runs, and would be destroyed or given away whether or not its VM is locked."""
    evidence, cells = work.evidence, work.databases.all("nova")
    current, deleted = set[str](), set[str]()
    for cell in cells:
        for row in cell.rows(schema.Instance):
            (deleted if is_deleted(row) else current).add(row.uuid)
    hosts = {node.host for cell in cells for node in cell.current(schema.ComputeNode)}
    for uuid in sorted(evidence.vms.keys() - current):
        vm, again = evidence.vms[uuid], "Write the repair again"
        if vm.reported and uuid in deleted:
            yield f"VM {uuid}: {vm['host']} has it, and nova would destroy it as deleted. {again}"
        elif vm.live and vm["manager"] == "nova" and _host(work, vm) in hosts:
            yield f"VM {uuid}: {vm['host']} has it, and nova does not. {again}"
    for move in (row for cell in cells for row in cell.current(schema.Migration)):
        if move.migration_type == "evacuation" and move.status not in FINISHED_MIGRATIONS:
            yield f"VM {move.instance_uuid}: its evacuation is unfinished in nova, so its source host would destroy it"
    yield from unlike_their_storage(work)


class _Records:
    def __init__(self, work: Work, cell: Database) -> None:
        self.work, self.placement = work, Placement(work)
        api, cinder = work.databases.one("nova_api"), work.databases.one("cinder")
        self.caches = {row.instance_uuid: row.network_info for row in cell.current(schema.InfoCache)}
        self.extras = {
            row.instance_uuid: (own_flavor(row), Derived.of(row)) for row in cell.current(schema.InstanceExtra)
        }
        self.devices = grouped(cell.current(schema.BlockDevice), lambda row: row.instance_uuid)
        self.nodes = grouped(cell.current(schema.ComputeNode), lambda row: row.host)
        notes = (row for row in cell.current(schema.SystemMetadata) if row.key == "image_hw_firmware_type")
        self.firmware = {row.instance_uuid: row.value for row in notes}
        mappings = api.rows(schema.InstanceMapping)
        self.mapped = {row.instance_uuid for row in mappings if row.cell_id and row.queued_for_delete != "1"}
        self.has_cinder = bool(cinder.name)
        self.volumes = {row.id: row for row in cinder.current(schema.Volume)}
        self.records = {row.id: row for row in cinder.current(schema.Attachment)}
        seen = (each for each in work.evidence.attachments if each.reported)
        self.attached = grouped(
            (it for it in seen if NOT_ITS_DISKS.isdisjoint(it["features"].split())), lambda it: it["vm"]
        )

    def compare(self, row: schema.Instance, vm: Fact) -> list[Mismatch]:
        parts = (self._place, self._state, self._machine, self._cards, self._local_disks, self._volumes)
        return [each for part in parts for each in part(row, vm) if each.runs != each.built]

    def _place(self, row: schema.Instance, vm: Fact) -> Iterator[Mismatch]:
        yield Mismatch("host", host := _host(self.work, vm), row.host)
        yield Mismatch("cell", "one", "one" * (row.uuid in self.mapped))
        if host == row.host and len(nodes := self.nodes[host]) == 1:
            yield Mismatch("node", nodes[0].hypervisor_hostname, row.node)
            yield Mismatch("room", f"on {host}", f"on {host}" * self.placement.is_on(row.uuid, nodes[0].uuid))

    def _state(self, row: schema.Instance, vm: Fact) -> Iterator[Mismatch]:
        is_off = row.vm_state in _POWERED_OFF or row.power_state == "4"
        yield Mismatch("power", "off" if vm["power"] == "stopped" else "on", "off" if is_off else "on")
        yield Mismatch("launch", "one", "one" * bool(row.launched_at))
        yield Mismatch("pending work", "", row.task_state or row.vm_state * (row.vm_state not in _AT_REST))

    def _machine(self, row: schema.Instance, vm: Fact) -> Iterator[Mismatch]:
        size = f"{vm['vcpus']} vCPUs and {vm['ram_mb']} MiB"
        yield Mismatch("size", size, f"{row.vcpus} vCPUs and {row.memory_mb} MiB")
        flavor, derived = self.extras.get(row.uuid, (None, Derived()))
        if vm["flavor"]:
            yield Mismatch("flavor", size, f"{flavor.vcpus} vCPUs and {flavor.memory_mb} MiB" if flavor else "")
            yield Mismatch("NUMA nodes", "", "some" * derived.has_lost_numa(vm))
            sizes = {"root_gb": row.root_gb, "ephemeral_gb": row.ephemeral_gb, "swap_mb": flavor and flavor.swap}
            yield from (Mismatch(name, vm[name], str(built or 0)) for name, built in sizes.items() if vm[name])
        if vm["rescued"] == "true":  # Its domain is built for another image.
            return
        if vm["firmware"] == "uefi" and not properties.is_described(vm):
            yield Mismatch("firmware", "uefi", self.firmware.get(row.uuid, ""))
        if instances.config_drive(vm):
            yield Mismatch("config drive", "one", "one" * bool(row.config_drive))
        if vm["image"] and hashlib.sha1(vm["image"].encode(), usedforsecurity=False).hexdigest() in vm["disks"]:
            yield Mismatch("image", vm["image"], row.image_ref)

    def _cards(self, row: schema.Instance, vm: Fact) -> Iterator[Mismatch]:
        ports = [port for port in self.work.evidence.ports_by_vm.get(vm["vm"], ()) if not port.is_subport]
        cards = [it.address.lower() for it in msgspec.json.decode(self.caches.get(row.uuid) or "[]", type=list[_Card])]
        if (macs := {port["mac"] for port in ports}) != set(cards):
            yield Mismatch("cards", " ".join(sorted(macs)), " ".join(sorted(set(cards))))
        elif len({port["index"] or "0" for port in ports}) == len(ports) == len(cards):
            ordered = sorted(ports, key=lambda port: int(port["index"] or 0))
            yield Mismatch("order of cards", " ".join(port["mac"] for port in ordered), " ".join(cards))

    def _local_disks(self, row: schema.Instance, vm: Fact) -> Iterator[Mismatch]:
        if not local_disks.are_shown(vm):
            return
        seen, mapped = local_disks.in_domain(vm), local_disks.in_record(self.devices[row.uuid])
        yield Mismatch("local disks", " ".join(seen), " ".join(mapped))
        for file in sorted(seen.keys() & mapped.keys()):
            for column, value in local_disks.unlike(mapped[file], seen[file]).items():
                yield Mismatch(f"{column} of {file}", value, getattr(mapped[file], column))

    def _volumes(self, row: schema.Instance, vm: Fact) -> Iterator[Mismatch]:
        seen = {each["volume"]: each for each in self.attached[vm["vm"]]}
        mapped = {device.volume_id: device for device in self.devices[row.uuid] if device.volume_id}
        yield Mismatch("volumes", " ".join(sorted(seen)), " ".join(sorted(mapped)))
        for volume in sorted(seen.keys() & mapped.keys()):
            for what, runs, built in self._attachment(row, seen[volume], mapped[volume]):
                yield Mismatch(f"{what} of volume {volume}", runs, built)

    def _attachment(self, row: schema.Instance, fact: Fact, device: schema.BlockDevice) -> Iterator[Mismatch]:
        for what, built in (("device", device.device_name.removeprefix("/dev/")), ("bus", device.disk_bus)):
            if fact[what] and built:
                yield Mismatch(what, fact[what], built)
        if members := connections.unlike(device, fact):  # Their values are kept from every output.
            yield Mismatch(" and ".join(members), "one value", "another")
        if kind := connections.recorded_kind(device):
            yield Mismatch("kind", volume_kinds.of_disk(fact), kind)
        if not self.has_cinder:
            return
        volume, record = self.volumes.get(device.volume_id), self.records.get(device.attachment_id)
        yield Mismatch("cinder's status", "attached", volume.attach_status if volume else "")
        if volume:
            yield Mismatch("image", image_of(fact), volume.name_id or volume.id)
            yield Mismatch("cinder's kind", volume_kinds.of_disk(fact), volume_kinds.of_row(volume))
        if not record or (record.volume_id, record.instance_uuid) != (device.volume_id, row.uuid):
            yield Mismatch("cinder's attachment", "one", "")
            return
        yield Mismatch(
            "cinder's attachment", f"attached at {row.host}", f"{record.attach_status} at {record.attached_host}"
        )
        if (mode := mode_of(fact, self.work.evidence.vms[row.uuid])) and record.attach_mode in ("ro", "rw"):
            yield Mismatch("mode", mode, record.attach_mode)


def _host(work: Work, vm: Fact) -> str:
    return work.evidence.hosts.get(vm["host"], Fact())["openstack_host"] or vm["host"]
