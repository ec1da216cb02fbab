"""What nova would build from its records, or do by itself, set against each VM's domain. No repair is asked."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Protocol, TypeVar

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, is_deleted
from rollcall.model.columns import Column
from rollcall.openstack.ovn.recorded import grouped
from rollcall.openstack.repair.cinder import connections, volume_kinds
from rollcall.openstack.repair.cinder.attachments import image_of, mode_of, read_only
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova import instances, local_disks, properties
from rollcall.openstack.repair.nova.placement import Placement
from rollcall.openstack.repair.nova.resizes import Derived, OwnFlavor, VersionedFlavor, own_flavor
from rollcall.openstack.repair.nova.servers import FINISHED_MIGRATIONS
from rollcall.openstack.repair.understood import NOT_ITS_DISKS
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import columns
from rollcall.openstack.verify.hosts import host_of, unlike_their_hosts
from rollcall.openstack.verify.volumes import unlike_their_storage

_POWERED_OFF = ("stopped", "suspended", "shelved", "shelved_offloaded", "soft-delete")
_AT_REST = ("active", "paused", "stopped", "suspended", "rescued", "error")  # In any other, nova has work to do.


class _OfVm(Protocol):
    @property
    def instance_uuid(self) -> str: ...


R = TypeVar("R", bound=_OfVm)


class _Card(msgspec.Struct):
    address: str


class _Connector(msgspec.Struct):
    host: str | None = None


class _Asked(msgspec.Struct):
    flavor: VersionedFlavor | None = None


class _Request(msgspec.Struct, rename={"data": "nova_object.data"}):
    data: _Asked


class Mismatch(msgspec.Struct, frozen=True):
    what: str
    runs: str
    built: str

    def __str__(self) -> str:
        return f"{self.what}: {self.runs or 'none'} in its domain, and {self.built or 'none'} in nova"

    @property
    def is_leftover(self) -> bool:
        """The record has a port or a volume too many. Only a user's request would act on that."""
        return self.what in ("cards", "volumes") and set(self.runs.split()) < set(self.built.split())


def unlike_their_domains(
    work: Work, cell: Database, share: int = 0, shares: int = 1
) -> Iterator[tuple[schema.Instance, list[str], bool]]:
    """Each with the reasons, and whether those are all leftovers. The shares, one after another, give every VM."""
    rows = list(cell.current(columns.Instance))
    rows = rows[len(rows) * share // shares : len(rows) * (share + 1) // shares]
    if not rows:
        return
    records = _Records(work, cell, {row.uuid for row in rows})
    for row in rows:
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
        elif vm.live and vm["manager"] == "nova" and host_of(work, vm) in hosts:
            yield f"VM {uuid}: {vm['host']} has it, and nova does not. {again}"
    for move in (row for cell in cells for row in cell.current(schema.Migration)):
        if move.migration_type == "evacuation" and move.status not in FINISHED_MIGRATIONS:
            yield f"VM {move.instance_uuid}: its evacuation is unfinished in nova, so its source host would destroy it"
    yield from unlike_their_hosts(work)
    yield from unlike_their_storage(work)


class _Records:
    def __init__(self, work: Work, cell: Database, vms: set[str]) -> None:
        def own(rows: Iterable[R]) -> Iterator[R]:
            return (row for row in rows if row.instance_uuid in vms)

        self.work, self.placement = work, Placement(work)
        api, cinder = work.databases.one("nova_api"), work.databases.one("cinder")
        self.caches = {row.instance_uuid: row.network_info for row in own(cell.current(schema.InfoCache))}
        self.extras = {
            row.instance_uuid: (own_flavor(row), Derived.of(row)) for row in own(cell.current(schema.InstanceExtra))
        }
        self.devices = grouped(own(cell.current(columns.BlockDevice)), lambda row: row.instance_uuid)
        self.nodes = grouped(cell.current(schema.ComputeNode), lambda row: row.host)
        self.hardware: dict[str, dict[str, str]] = defaultdict(dict)
        for note in own(cell.rows(schema.SystemMetadata)):
            if note.key in instances.USUAL_HARDWARE and note.value and not is_deleted(note):
                self.hardware[note.instance_uuid][note.key] = note.value
        self.interfaces = grouped(own(cell.current(columns.Interface)), lambda row: row.instance_uuid)
        self.flavor_names = {row.id: row.name for row in api.rows(schema.Flavor)}
        self.requested = {row.instance_uuid: _requested_flavor(row) for row in own(api.rows(columns.RequestSpec))}
        moves = (row for row in cell.current(schema.Migration) if row.status not in FINISHED_MIGRATIONS)
        self.pending = {row.instance_uuid: row.migration_type for row in moves}
        self.pending |= dict.fromkeys(api.column(schema.BuildRequest, "instance_uuid"), "build")
        mappings = api.rows(schema.InstanceMapping)
        self.mapped = {row.instance_uuid for row in mappings if row.cell_id and row.queued_for_delete != "1"}
        self.has_cinder = bool(cinder.name)
        self.volumes = {row.id: row for row in cinder.current(schema.Volume)}
        self.records = {row.id: row for row in cinder.current(columns.Attachment)}
        self.read_only = read_only(cinder)
        seen = (each for each in work.evidence.attachments if each["vm"] in vms and each.reported)
        self.attached = grouped(
            (it for it in seen if NOT_ITS_DISKS.isdisjoint(it["features"].split())), lambda it: it["vm"]
        )

    def compare(self, row: columns.Instance, vm: Fact) -> list[Mismatch]:
        parts = (self._place, self._state, self._machine, self._cards, self._local_disks, self._volumes)
        return [each for part in parts for each in part(row, vm) if each.runs != each.built]

    def _place(self, row: columns.Instance, vm: Fact) -> Iterator[Mismatch]:
        yield Mismatch("host", host := host_of(self.work, vm), row.host)
        yield Mismatch("cell", "one", "one" * (row.uuid in self.mapped))
        if host == row.host and len(nodes := self.nodes[host]) == 1:
            yield Mismatch("node", nodes[0].hypervisor_hostname, row.node)
            yield Mismatch("room", f"on {host}", f"on {host}" * self.placement.is_on(row.uuid, nodes[0].uuid))

    def _state(self, row: columns.Instance, vm: Fact) -> Iterator[Mismatch]:
        is_off = row.vm_state in _POWERED_OFF or row.power_state == "4"
        yield Mismatch("power", "off" if vm["power"] == "stopped" else "on", "off" if is_off else "on")
        yield Mismatch("launch", "one", "one" * bool(row.launched_at))
        yield Mismatch("pending work", "", row.task_state or row.vm_state * (row.vm_state not in _AT_REST))
        yield Mismatch("unfinished request", "", self.pending.get(row.uuid, ""))

    def _machine(self, row: columns.Instance, vm: Fact) -> Iterator[Mismatch]:
        size = f"{vm['vcpus']} vCPUs and {vm['ram_mb']} MiB"
        yield Mismatch("size", size, f"{row.vcpus} vCPUs and {row.memory_mb} MiB")
        flavor, derived = self.extras.get(row.uuid, (None, Derived()))
        if vm["flavor"]:
            yield Mismatch("flavor", size, f"{flavor.vcpus} vCPUs and {flavor.memory_mb} MiB" if flavor else "")
            yield Mismatch("flavor's name", vm["flavor"], self.flavor_names.get(row.instance_type_id, vm["flavor"]))
            if asked := self.requested.get(row.uuid):
                yield Mismatch("size to schedule", size, f"{asked.vcpus} vCPUs and {asked.memory_mb} MiB")
            yield Mismatch("NUMA nodes", "", "some" * derived.has_lost_numa(vm))
            sizes: dict[Column, object] = {"root_gb": row.root_gb, "ephemeral_gb": row.ephemeral_gb}
            sizes["swap_mb"] = flavor and flavor.swap
            yield from (Mismatch(name, vm[name], str(built or 0)) for name, built in sizes.items() if vm[name])
        if vm["rescued"] == "true":  # Its domain is built for another image.
            return
        yield from self._hardware(row, vm, derived)
        if instances.config_drive(vm):
            yield Mismatch("config drive", "one", "one" * bool(row.config_drive))
        if vm["image"] and hashlib.sha1(vm["image"].encode(), usedforsecurity=False).hexdigest() in vm["disks"]:
            yield Mismatch("image", vm["image"], row.image_ref)

    def _hardware(self, row: columns.Instance, vm: Fact, derived: Derived) -> Iterator[Mismatch]:
        features, recorded = vm["features"].split(), self.hardware.get(row.uuid, {})
        added = {"features/hyperv": row.os_type == "windows", "devices/memory": derived.has_memory}
        added["devices/hostdev"] = derived.has_cards and vm["saved"] != "true"  # nova unplugs them to suspend a VM.
        yield from (Mismatch(it, "", "some") for it, is_added in added.items() if is_added and it not in features)
        buses = {each.device_name: each.disk_bus for each in self.devices[row.uuid] if not each.volume_id}
        ports = self.work.evidence.ports_by_vm.get(row.uuid, [])
        for key, value in instances.changed_hardware(vm, ports, recorded, buses).items():
            if key not in properties.named(vm) or key not in recorded:  # Or nova built this very domain from it.
                yield Mismatch(key.removeprefix("image_"), value, recorded.get(key, ""))

    def _cards(self, row: columns.Instance, vm: Fact) -> Iterator[Mismatch]:
        ports = [port for port in self.work.evidence.ports_by_vm.get(vm["vm"], ()) if not port.is_subport]
        cards = [it.address.lower() for it in msgspec.json.decode(self.caches.get(row.uuid) or "[]", type=list[_Card])]
        if (macs := {port["mac"] for port in ports}) != set(cards):
            yield Mismatch("cards", " ".join(sorted(macs)), " ".join(sorted(set(cards))))
        elif len({port["index"] or "0" for port in ports}) == len(ports) == len(cards):
            ordered = sorted(ports, key=lambda port: int(port["index"] or 0))
            yield Mismatch("order of cards", " ".join(port["mac"] for port in ordered), " ".join(cards))
            if len(ports) > 1:  # nova makes its copy anew in the order of these rows.
                rows = sorted(self.interfaces[row.uuid], key=lambda each: int(each.id))
                own = {port["port"] for port in ports}
                listed = (each.address.partition("/")[0].lower() for each in rows if each.uuid in own)
                yield Mismatch("order of interfaces", " ".join(port["mac"] for port in ordered), " ".join(listed))

    def _local_disks(self, row: columns.Instance, vm: Fact) -> Iterator[Mismatch]:
        if not local_disks.are_shown(vm):
            return
        seen, mapped = local_disks.in_domain(vm), local_disks.in_record(self.devices[row.uuid])
        yield Mismatch("local disks", " ".join(seen), " ".join(mapped))
        for file in sorted(seen.keys() & mapped.keys()):
            for column, value in local_disks.unlike(mapped[file], seen[file]).items():
                yield Mismatch(f"{column} of {file}", value, getattr(mapped[file], column))

    def _volumes(self, row: columns.Instance, vm: Fact) -> Iterator[Mismatch]:
        seen = {each["volume"]: each for each in self.attached[vm["vm"]]}
        mapped = {device.volume_id: device for device in self.devices[row.uuid] if device.volume_id}
        yield Mismatch("volumes", " ".join(sorted(seen)), " ".join(sorted(mapped)))
        for volume in sorted(seen.keys() & mapped.keys()):
            for each in self._attachment(row, seen[volume], mapped[volume]):
                yield Mismatch(f"{each.what} of volume {volume}", each.runs, each.built)

    def _attachment(self, row: columns.Instance, fact: Fact, device: columns.BlockDevice) -> Iterator[Mismatch]:
        place: dict[Column, str] = {"device": device.device_name.removeprefix("/dev/"), "bus": device.disk_bus}
        for what, built in place.items():
            if fact[what] and built:
                yield Mismatch(what, fact[what], built)
        kinds = {disk.device: disk.kind for disk in instances.disks(self.work.evidence.vms[row.uuid])}
        if device.device_type and fact["device"] in kinds:
            yield Mismatch("type", kinds[fact["device"]], device.device_type)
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
            if fact["encryption"] or fact["protocol"] == "rbd":  # A host may decrypt any other itself.
                yield Mismatch("key", "one" * bool(fact["encryption"]), "one" * bool(volume.encryption_key_id))
        if not record or (record.volume_id, record.instance_uuid) != (device.volume_id, row.uuid):
            yield Mismatch("cinder's attachment", "one", "")
            return
        yield Mismatch(
            "cinder's attachment", f"attached at {row.host}", f"{record.attach_status} at {record.attached_host}"
        )
        if connector := msgspec.json.decode(record.connector or "null", type=_Connector | None):
            yield Mismatch("cinder's connector", row.host, connector.host or row.host)
        if fact["protocol"] == "rbd" and '"name"' in record.connection_info:
            yield Mismatch("cinder's image", image := image_of(fact), image * (image in record.connection_info))
        if mode := mode_of(fact, self.work.evidence.vms[row.uuid]):
            yield Mismatch("mode", mode, record.attach_mode if record.attach_mode in ("ro", "rw") else mode)
            yield Mismatch("mode after a move", mode, "ro" if device.volume_id in self.read_only else "rw")


def _requested_flavor(row: columns.RequestSpec) -> OwnFlavor | None:
    asked = msgspec.json.decode(row.spec, type=_Request).data.flavor
    return asked.data if asked else None
