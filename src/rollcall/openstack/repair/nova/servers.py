"""Decides what becomes of each of nova's VMs: added, corrected, locked, deleted or left alone."""

from collections import Counter, defaultdict

from msgspec import UNSET

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, is_deleted
from rollcall.model.errors import BadInput
from rollcall.model.machine import ANY_VM
from rollcall.openstack.repair import understood
from rollcall.openstack.repair.entries import dumped, lost, made_safe, seen
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova import fittings, images, instances, local_disks, properties
from rollcall.openstack.repair.nova.flavors import Flavor, Flavors
from rollcall.openstack.repair.nova.hosts import Hypervisor, Hypervisors
from rollcall.openstack.repair.nova.instances import GONE
from rollcall.openstack.repair.nova.locks import HARMLESS_TASKS, Locks
from rollcall.openstack.repair.nova.placement import Placement
from rollcall.openstack.repair.nova.resizes import Derived, flavor_name, has_other_specs, own_flavor
from rollcall.openstack.repair.sql import NOW, Columns
from rollcall.openstack.repair.work import Doubt, Server, Topic, Work

# power: (power_state, vm_state)
STATES = {"running": ("1", "active"), "paused": ("3", "paused"), "stopped": ("4", "stopped")}
ERASED_IN_TIME = ("shelved", "soft-delete")  # nova erases such a VM's disks when its time is up.
# In any other state a VM may exist without a domain, so having none does not show that it was deleted.
STATES_WITH_A_DOMAIN = ("active", "paused", "stopped", "suspended", "rescued", "resized", "soft-delete")
FINISHED_MIGRATIONS = ("completed", "confirmed", "reverted", "error", "failed", "cancelled")
# nova destroys the domain of a deleted VM on any host that has it, but only once `deleted_at` has passed.
NEVER = "2200-01-01 00:00:00"
# Until a resize or a cold migration is confirmed, the old host keeps a stopped domain.
MAY_RUN_ELSEWHERE = "it is stopped here, but may run on a host that has not reported"
_SHELVED_AGAIN = (
    "its disk is image {}, unless it was shelved again since. If glance has a newer one of it, set its shelved_image_id"
)
# During these, nova has renamed the VM's folder, and the copy that takes its place may be missing or partial.
_COPYING_TASKS = ("resize_migrating", "resize_migrated", "resize_finish", "resize_reverting")
_CUT_SHORT = "its resize may have been cut short. If a host has a folder {}_resize, put that back before starting it"
_SHELVED_IMAGE = "shelved_image_id"
_UNKNOWN_BASE = "Set image_ref to the image whose id has, as its SHA-1, the name of the file that its disk rests on"


class Servers:
    def __init__(self, work: Work, hypervisors: Hypervisors, locks: Locks) -> None:
        self.work, self.hypervisors, self.locks = work, hypervisors, locks
        self.api = work.databases.one("nova_api")
        self.cell_ids = _cell_ids(work, self.api)
        self.rows = {row.uuid: (cell, row) for cell in self.cell_ids for row in cell.rows(schema.Instance)}
        zones = Counter((row.host, row.availability_zone) for _, row in self.rows.values() if row.availability_zone)
        self.zones = {host: zone for (host, zone), _ in reversed(zones.most_common())}
        recorded = [row.image_ref for _, row in self.rows.values()]
        self.images = images.Images(recorded + [fact["image"] for fact in work.evidence.vms.values()])
        notes = (
            row for cell in self.cell_ids for row in cell.with_values(schema.SystemMetadata, "key", [_SHELVED_IMAGE])
        )
        self.snapshots = {row.instance_uuid: row.value for row in notes if not is_deleted(row)}  # Of shelved VMs.
        self._is_only_placing = False

    def _read_records(self) -> None:
        work = self.work
        self.flavors, self.placement = Flavors(self.api), Placement(work)
        self.numbers = {(cell, int(row.id)) for cell, row in self.rows.values()}
        mappings = self.api.rows(schema.InstanceMapping)
        self.mapped = {row.instance_uuid for row in mappings if row.cell_id and row.queued_for_delete != "1"}
        self.hardware: dict[str, dict[str, str]] = defaultdict(dict)
        self.properties: dict[str, dict[str, str]] = defaultdict(dict)  # Also those that add nothing.
        self.respecified: set[str] = set()
        self.own_devices: dict[str, list[schema.BlockDevice]] = defaultdict(list)  # The mappings that name no volume.
        self.own_buses: dict[str, dict[str, str]] = defaultdict(dict)  # Theirs, by device.
        self.derived: dict[str, Derived] = {}
        self.deleted_flavors: dict[str, str] = {}  # Their names, by VM.
        self.extra_specs: dict[str, list[str]] = {}  # The names of those in each VM's own copy of its flavor.
        self.left_to_flavor: dict[str, list[str]] = {}  # Image properties, by VM.
        for cell in self.cell_ids:
            for extra in cell.rows(schema.InstanceExtra):
                if (vm := extra.instance_uuid) in self.rows and vm in work.evidence.vms:
                    if any(derived := Derived.of(extra)):
                        self.derived[vm] = derived
                    if overruled := properties.left_to_flavor(extra.flavor):
                        self.left_to_flavor[vm] = overruled
                    if (own := own_flavor(extra)) and own.extra_specs:
                        self.extra_specs[vm] = list(own.extra_specs)
                    if has_other_specs(extra, work.evidence.vms[vm]):
                        self.respecified.add(vm)
                    if self.flavors.lacks(self.rows[vm][1]):
                        self.deleted_flavors[vm] = flavor_name(extra)
            for note in cell.current(schema.SystemMetadata):
                if note.key.startswith(properties.PREFIXES) and note.value:
                    self.properties[note.instance_uuid][note.key] = note.value
                is_hardware = note.key in instances.USUAL_HARDWARE and note.value
                if is_hardware or properties.adds_something(note.key, note.value):
                    self.hardware[note.instance_uuid][note.key] = note.value
            for device in cell.rows(schema.BlockDevice):
                if not device.volume_id:
                    self.own_devices[device.instance_uuid].append(device)
                    if device.disk_bus and not is_deleted(device):
                        self.own_buses[device.instance_uuid][device.device_name] = device.disk_bus

    def place(self) -> None:
        """Only find the VMs that nova is to have, and the doubts about all others. What it writes is not whole."""
        self._is_only_placing = True
        self._decide()

    def repair(self) -> None:
        self._read_records()
        self._decide()
        self._clear_pending_work()
        for cell in self.cell_ids:
            instances.request_own_sizes(self.work.writer(self.api), self.work.writer(cell))

    def _decide(self) -> None:
        evidence = self.work.evidence
        for uuid in sorted(self.rows.keys() | evidence.vms.keys() | evidence.resizing.keys() - {ANY_VM}):
            fact = evidence.vms.get(uuid, Fact())
            if fact.reported:
                self._reported(fact)
            elif uuid in self.rows and not is_deleted(self.rows[uuid][1]):
                self._unreported(*self.rows[uuid], fact)
            if uuid in self.rows and not is_deleted(self.rows[uuid][1]):
                self._check_task(self.rows[uuid][1], fact)
            self._check_folder(uuid, fact)

    def _check_task(self, row: schema.Instance, fact: Fact) -> None:
        """The repair drops the task, by which nova would have put the disk back. A guest that runs has its disk."""
        if row.task_state in _COPYING_TASKS and not _has_a_guest(fact):
            self.work.doubt(row.uuid, Doubt.INEXACT, _CUT_SHORT.format(row.uuid))

    def _check_folder(self, vm: str, fact: Fact) -> None:
        """For a resize or a deletion that began after the dump. The lock lasts while the folder stays so."""
        resizing = self.work.evidence.resizing
        is_recorded = vm in self.work.servers or (vm in self.rows and not is_deleted(self.rows[vm][1]))
        if hosts := resizing.get(vm):
            where = f"{hosts[0]} has a folder {vm}_resize"
            if _has_a_guest(fact):
                self.work.note(Topic.LOST, f"VM {vm} runs, but {where}. That resize can be reverted no more.")
            elif is_recorded:
                why = f"its resize may have been cut short: {where}. Put that back, or remove it if its disk is whole"
                self.work.doubt(vm, Doubt.UNKNOWN, why)
            else:
                self.work.note(Topic.LOST, f"nova lacks VM {vm}, but {where}, which may have its only disk.")
        elif is_recorded and (fact["host"], vm) in self.work.evidence.erased and not _has_a_guest(fact):
            why = f"its deletion may have been cut short: {fact['host']} has its domain, and not its folder"
            self.work.doubt(vm, Doubt.UNKNOWN, why)
        elif is_recorded and fact["host"] in resizing.get(ANY_VM, ()) and not _has_a_guest(fact):
            why = f"{fact['host']} cannot list its folders, so a resize may have set this one's aside as {vm}_resize"
            self.work.doubt(vm, Doubt.UNKNOWN, why)

    def _reported(self, fact: Fact) -> None:
        uuid, hypervisor = fact["vm"], self.hypervisors.of(fact["host"])
        cell, row = self.rows.get(uuid, (hypervisor.cell, None))
        if row is None and fact["manager"] != "nova":
            self.work.note(
                Topic.LOST,
                f"{_describe(fact)} was not made by nova, and is not added to it.",
                lost("server", uuid, exists=False),
            )
            return
        if cell is None or cell not in self.cell_ids or hypervisor.cell not in (None, cell):
            self.work.note(Topic.LOST, f"{_describe(fact)} is not recorded there: the cell is unknown or has changed.")
            self._leave(fact, "its cell has changed")
            return
        if why := self._why_unplaced(fact, hypervisor, row):
            self._leave(fact, why)
            return
        project, user = (row.project_id, row.user_id) if row else (fact["project"], fact["user"])
        zone = self.zones.get(hypervisor.host) or (row.availability_zone if row else "") or "nova"
        is_new, is_half_built = row is None or is_deleted(row), row is not None and not row.launched_at
        fact = self._with_its_image(fact, row)
        is_behind = self.locks.has_locked(uuid) or hypervisor.host in self.hypervisors.still_held
        server = Server(fact, hypervisor.host, cell, project, user, zone, is_new, is_half_built, is_behind)
        self.work.servers[uuid] = server
        if row and is_new:
            self.work.restored.add(uuid)
        if self._is_only_placing:
            return
        if row is None:
            self._add(server, hypervisor)
            if fact["power"] == "stopped" and self.work.evidence.has_blind_spot:
                self.work.doubt(uuid, Doubt.UNKNOWN, MAY_RUN_ELSEWHERE)
        else:
            self._correct(server, hypervisor, row)
        devices, resized = self.own_devices.get(uuid, []), row is not None and self._is_resized(row, fact)
        local_disks.repair(self.work, server, self.flavors.of(fact), devices, resized=resized)
        if not _is_certain(fact):
            self.work.doubt(uuid, Doubt.UNKNOWN, fact["reason"] or "moving")

    def _with_its_image(self, fact: Fact, row: schema.Instance | None) -> Fact:
        """With the image that the VM's record is to name."""
        if image := self.images.under(fact):
            return Fact(fact.items(), image=image)
        if row and fact["image"] in ("", row.image_ref):
            return fact
        if row is None:
            if images.has_base(fact):
                self.work.doubt(fact["vm"], Doubt.INEXACT, f"not restored: its image. {_UNKNOWN_BASE}")
            return fact
        if images.has_base(fact):
            why = f"its image may not be {row.image_ref}, so do not move it. {_UNKNOWN_BASE}"
            self.work.doubt(row.uuid, Doubt.UNKNOWN, why)
        elif images.is_newer_than(fact, row.launched_at) and fact["image"] != self.snapshots.get(row.uuid):
            why = f"If it was rebuilt, set image_ref to {fact['image']}. If it was unshelved, only unlock it"
            self.work.doubt(row.uuid, Doubt.LEFTOVER, f"its image may not be {row.image_ref}. {why}")
        self.work.note(
            Topic.LOST,
            f"{_describe(fact)} keeps image {row.image_ref}. Its domain names {fact['image']}: either it was "
            "rebuilt from that, or that was the snapshot from which it was unshelved.",
            dumped("server", row.uuid, "image"),
        )
        return Fact(fact.items(), image=row.image_ref or fact["image"])

    def _why_unplaced(self, fact: Fact, hypervisor: Hypervisor, row: schema.Instance | None) -> str:
        """Why the host that the export names may not be the one that runs the VM."""
        if fact.disputed:
            return fact["reason"]
        if row and fact["power"] == "stopped" and self.work.evidence.has_blind_spot:
            is_as_dumped = row.host == hypervisor.host and self.locks.state_of(row) in ("stopped", "suspended")
            return "" if is_as_dumped else MAY_RUN_ELSEWHERE
        return ""

    def _leave(self, fact: Fact, why: str) -> None:
        """The record stays as the dump has it, unless that would have nova destroy the domain."""
        if fact["vm"] not in self.rows:
            self.work.note(
                Topic.LOST,
                f"{_describe(fact)} is not added, and its addresses and volumes are held: {why}.",
                lost("server", fact["vm"], exists=False),
            )
            self.work.keep_stopped(f"every host that has VM {fact['vm']}: neutron lacks its ports")
            return
        cell, row = self.rows[fact["vm"]]
        if is_deleted(row):
            self.work.change(Topic.CORRECTED, f"VM {row.uuid}: not deleted")
            self._restore(cell, row)
            self.work.writer(self.api).update(
                "instance_mappings", {"instance_uuid": row.uuid}, {"queued_for_delete": 0}
            )
        if fact.disputed:
            where = f"every host but {row.host} that has VM {row.uuid}"
            self.work.keep_stopped(f"{where}: its ports stay bound as in the dump")
        self.work.doubt(row.uuid, Doubt.UNKNOWN, why)

    def _restore(self, cell: Database, row: schema.Instance) -> None:
        instances.restore_instance(self.work.writer(cell), row)
        self.work.restored.add(row.uuid)

    def _check_features(self, server: Server) -> None:
        """For a VM whose hardware, or whose share of a host, the dump does not describe."""
        fact = server.fact
        if strange := understood.of_vm(fact, self.work.evidence.ports_by_vm.get(fact["vm"], [])):
            self.work.doubt(fact["vm"], Doubt.INEXACT, f"not restored: {', '.join(strange)}")
        self._check_fittings(fact)
        if understood.takes_more_than_its_flavor(fact):
            self.work.crowded[server.host] = f"VM {fact['vm']} has {fact['features']}"

    def _check_fittings(self, fact: Fact) -> None:
        if why := fittings.unwritable(fact, self.flavors.of(fact).extra_specs):
            self.work.doubt(fact["vm"], Doubt.INEXACT, f"not restored: {why}")

    def _check_root(self, fact: Fact) -> None:
        if instances.disks(fact) and not instances.root_disk(fact):
            self.work.doubt(fact["vm"], Doubt.INEXACT, "not restored: which of its disks is the root")

    def _add(self, server: Server, hypervisor: Hypervisor) -> None:
        fact, flavor = server.fact, self.flavors.of(server.fact)
        self.work.change(Topic.ADDED, _describe(fact), seen("server", fact["vm"], exists=True, host=server.host))
        number = instances.instance_id(fact)
        if number is None or (server.cell, number) in self.numbers:
            self.work.note(
                Topic.LOST,
                f"{_describe(fact)} gets a new number, so a hard reboot will rename its domain.",
                lost("server", fact["vm"], instance_name=UNSET),
            )
            number = None
        else:
            self.numbers.add((server.cell, number))
        state = {"host": hypervisor.host, "node": hypervisor.node, **_power(fact)}
        ports = self.work.evidence.ports_by_vm.get(fact["vm"], [])
        instances.insert_instance(self.work.writer(server.cell), server, flavor, number, state, ports)
        self._check_features(server)
        self._check_root(fact)
        instances.map_instance(self.work.writer(self.api), server, flavor, self.cell_ids[server.cell], ports)
        self._place(server, hypervisor, flavor, resized=True)

    def _place(self, server: Server, hypervisor: Hypervisor, flavor: Flavor, *, resized: bool) -> None:
        self.placement.put(server, hypervisor.provider, _resources(server.fact, flavor), resized=resized)
        if resized and not flavor.id:
            self.work.note(
                Topic.LOST,
                f"{_describe(server.fact)} keeps the sizes of flavor {flavor.name}, but no extra specs.",
                lost("server", server.fact["vm"], flavor={"extra_specs": flavor.extra_specs}),
            )
        if resized and (further := " ".join(flavor.further_resources())):
            remedy = f"nova-manage placement heal_allocations --force --instance {server.fact['vm']}"
            self.work.crowded.setdefault(server.host, f"placement lacks a VM's {further}")
            self.work.note(Topic.LOST, f"{_describe(server.fact)} has no allocation for {further}. Run `{remedy}`.")

    def _is_resized(self, row: schema.Instance, fact: Fact) -> bool:
        resized = self.flavors.has_changed(row, fact, self.deleted_flavors.get(row.uuid, ""))
        resized |= bool(fact["flavor"]) and self.derived.get(row.uuid, Derived()).has_lost_numa(fact)
        return resized or row.uuid in self.respecified

    def _correct(self, server: Server, hypervisor: Hypervisor, row: schema.Instance) -> None:
        fact, flavor, sql = server.fact, self.flavors.of(server.fact), self.work.writer(server.cell)
        wanted = {"host": hypervisor.host, "node": hypervisor.node, "task_state": ""}
        if _is_certain(fact):
            wanted |= _power(fact)
            if (state := self.locks.state_of(row)) in ERASED_IN_TIME:
                why = f"the dump has it as {state}, in which state nova would erase its disk"
                self.work.note(Topic.LOST, f"{_describe(fact)} is {wanted['vm_state']}: {why}.")
        changes: dict[str, object] = {
            name: value or None for name, value in wanted.items() if getattr(row, name) != value
        }
        resized = self._is_resized(row, fact)
        if resized:
            changes |= instances.size_columns(flavor)
        if server.is_half_built:
            changes |= {"availability_zone": server.zone, **instances.launch_columns(server)}
        if "host" in changes and row.host:
            changes["availability_zone"] = server.zone
            self.work.note(
                Topic.LOST,
                f"{_describe(fact)} was on {row.host}. If nova did not see that move end, the VM's old folder is still "
                "there: move it aside before migrating the VM back.",
            )
        is_rescued = fact["rescued"] == "true"  # Its domain is then built for the rescue image.
        has_other_image = self.work.evidence.vms[row.uuid]["image"] not in ("", row.image_ref)
        ports = self.work.evidence.ports_by_vm.get(row.uuid, [])
        recorded = self.hardware.get(row.uuid, {})
        buses = self.own_buses.get(row.uuid, {}) if fact["image"] == row.image_ref else {}
        hardware = {} if is_rescued else instances.changed_hardware(fact, ports, recorded, buses)
        is_rebuilt = self.locks.state_of(row) != "rescued" if is_rescued else has_other_image or bool(hardware)
        # A domain of the dump's own launch may name the snapshot from which it was unshelved.
        is_as_launched = not (is_rescued or hardware) and fact["image"] == row.image_ref
        is_as_launched &= images.is_older_than(fact, row.launched_at)
        if resized or "host" in changes or (is_rebuilt and not is_as_launched) or server.is_half_built:
            self._check_features(server)
        if row.image_ref and fact["image"] not in ("", row.image_ref):
            changes |= {"image_ref": fact["image"], "kernel_id": "", "ramdisk_id": ""}
            hardware |= instances.image_metadata(fact)
        is_redefined = images.is_newer_than(fact, row.launched_at) and not is_rescued
        is_described, known = properties.is_described(fact), self.properties.get(row.uuid, {})
        if is_described and (is_redefined or (is_rebuilt and not is_as_launched)):
            hardware |= properties.as_named(fact, known | hardware)
            known = {key: value for key, value in (known | hardware).items() if value}
        elif is_rebuilt and not is_rescued and (hardware or not self._was_only_unshelved(row)):
            hardware |= self._former_properties(fact, row, "image_ref" in changes, hardware)
        # With NUMA nodes, nova chooses the topology by the host's threads, and no property should fix it.
        if ((is_rebuilt or resized) and not is_rescued) or (is_redefined and "cpu/numa" not in fact["features"]):
            hardware |= instances.shape_of(fact, flavor, known)
        elif is_redefined:
            hardware |= instances.shape_of(Fact(fact.items(), cpu_topology=""), flavor, known)
        if is_redefined and not is_rebuilt and not is_described:
            self._check_properties(fact, ports, flavor if resized else None)
            self._check_fittings(fact)
        if "image_os_type" in hardware:
            changes["os_type"] = hardware["image_os_type"] or None
        if instances.config_drive(fact) and not row.config_drive:  # A new image may have demanded one.
            changes["config_drive"] = "True"
        is_miscounted = bool(self.placement.misfits(fact, self.extra_specs.get(row.uuid, ())))
        is_placed = self.placement.is_on(row.uuid, hypervisor.provider) and not is_miscounted
        needs_mapping = server.is_new or row.uuid not in self.mapped
        if not changes and not hardware and is_placed and not needs_mapping:
            return
        shown = {name: changes[name] for name in ("host", "vm_state") if name in changes}
        what = ["not deleted"] * server.is_new + [*changes, *hardware] + ["placement"] * (not is_placed)
        self.work.change(
            Topic.CORRECTED, f"{_describe(fact)}: {', '.join(what) or 'cell'}", seen("server", row.uuid, **shown)
        )
        if server.is_new:
            self._restore(server.cell, row)
        sql.update("instances", {"uuid": row.uuid}, {**changes, "updated_at": NOW})
        instances.set_properties(sql, self.work.writer(self.api), row.uuid, hardware)
        if server.is_half_built:  # Its mappings may lack their devices' names, and the volumes that nova made for it.
            for device in self.own_devices.get(row.uuid, ()):
                sql.update("block_device_mapping", {"id": int(device.id), "deleted": 0}, GONE)
            instances.insert_root_device(sql, fact)
            self._check_root(fact)
        if was_unconfirmed := self.locks.state_of(row) == "resized":
            kept = f"can be reverted no more. Its former disk may be left in a folder {row.uuid}_resize"
            self.work.note(Topic.LOST, f"{_describe(fact)} had an unconfirmed resize in the dump, which {kept}.")
        if resized or row.task_state or was_unconfirmed:
            sql.update("instance_extra", {"instance_uuid": row.uuid}, {"migration_context": None})
        if resized:
            sql.update("instance_extra", {"instance_uuid": row.uuid}, instances.flavor_column(flavor))
            self._resize_request(server)
            self._drop_former_flavor(server)
        if "image_ref" in changes:
            instances.request_image(self.work.writer(self.api), fact)
        if needs_mapping:
            instances.map_instance(self.work.writer(self.api), server, flavor, self.cell_ids[server.cell], ports)
        if is_miscounted and not resized:
            self.placement.put(server, hypervisor.provider, _resources(fact, flavor), resized=True)
        elif resized or not is_placed:
            self._place(server, hypervisor, flavor, resized=resized)

    def _check_properties(self, fact: Fact, ports: list[Fact], new_flavor: Flavor | None) -> None:
        """A VM on a volume names no image, and an image's properties can change. So a rebuild may show only here."""
        vm = fact["vm"]
        of_flavor = properties.left_to_flavor(" ".join(new_flavor.extra_specs)) if new_flavor else []
        of_flavor += self.left_to_flavor.get(vm, [])
        recorded = self.hardware.get(vm, {})
        if differing := properties.differing(fact, ports, recorded, of_flavor, self.locks.not_restored(vm)):
            self.work.doubt(vm, Doubt.INEXACT, f"not restored: its domain and record differ in {', '.join(differing)}")

    def _was_only_unshelved(self, row: schema.Instance) -> bool:
        """Whether the other image that its domain names is a snapshot, so that it has no former image."""
        fact = self.work.evidence.vms[row.uuid]
        if self.images.under(fact) == row.image_ref or fact["image"] == self.snapshots.get(row.uuid):
            return True
        # The record names the new image as soon as a rebuild is asked for.
        return images.is_older_than(fact, row.launched_at) and not row.task_state.startswith("rebuild")

    def _former_properties(
        self, fact: Fact, row: schema.Instance, has_new_image: bool, hardware: dict[str, str]
    ) -> dict[str, str]:
        """Those to remove, with empty values. `hardware` is what the domain is seen to have gained."""
        recorded, ports = self.hardware.get(row.uuid, {}), self.work.evidence.ports_by_vm.get(row.uuid, [])
        lacking = properties.disproved(fact, ports, recorded, instances.hardware_of(fact, ports))
        if has_new_image or "image_hw_machine_type" in hardware:
            doubts = [f"whether its new image has {each}" for each in properties.unproven(recorded)]
            doubts += properties.added_to_cards(ports, recorded)
            if doubts:
                self.work.doubt(row.uuid, Doubt.INEXACT, f"not restored: {', '.join(doubts)}")
        elif lacking and not (
            hardware or row.task_state.startswith("rebuild") or properties.prove_a_rebuild(lacking, recorded)
        ):
            why = f"if it was rebuilt and not unshelved, remove its {', '.join(lacking)} before a hard reboot"
            self.work.doubt(row.uuid, Doubt.INEXACT, why)
            return {}
        return dict.fromkeys(lacking, "")

    def _resize_request(self, server: Server) -> None:
        """Keeps the rest of the request, which has the owner's zone and server group."""
        api, key = self.work.writer(self.api), {"instance_uuid": server.fact["vm"]}
        flavor = self.flavors.of(server.fact)
        api.merge_json("request_specs", key, "spec", ("nova_object.data", "flavor"), flavor.primitive())

    def _drop_former_flavor(self, server: Server) -> None:
        fact, key = server.fact, {"instance_uuid": server.fact["vm"]}
        derived = self.derived.get(fact["vm"], Derived())
        if derived.has_lost_numa(fact):
            self.work.writer(server.cell).update("instance_extra", key, {"numa_topology": None})
            path = ("nova_object.data", "numa_topology")
            self.work.writer(self.api).merge_json("request_specs", key, "spec", path, "null")
        if kept := derived.unrestored(fact):
            self.work.doubt(fact["vm"], Doubt.INEXACT, f"its record keeps its former flavor's {' and '.join(kept)}")

    def _unreported(self, cell: Database, row: schema.Instance, fact: Fact) -> None:
        if not row.host and (snapshot := self.snapshots.get(row.uuid)):
            self.locks.unproven[row.uuid] = _SHELVED_AGAIN.format(snapshot)
        is_in_sight = not row.host or self.hypervisors.is_in_sight(row.host)
        # The store proves absence without the hosts that were left out.
        is_absent = fact.absent and not self.work.evidence.left_out and row.uuid not in self.work.evidence.resizing
        if fact["state"] == "unknown" or (not is_absent and is_in_sight and self.work.evidence.has_blind_spot):
            self.work.doubt(row.uuid, Doubt.UNKNOWN, fact["reason"] or "it may be on a host that has not reported")
            return
        vm_state = self.locks.state_of(row)
        was_at_rest = vm_state in STATES_WITH_A_DOMAIN and row.task_state in HARMLESS_TASKS
        # What was on a retired host is absent too, but nobody deleted it.
        last = self.hypervisors.of(fact["host"]).host if fact["source"].startswith("agent") else row.host
        if is_absent and self.hypervisors.state(last) == "live" and (was_at_rest or row.task_state == "deleting"):
            about = f"{row.display_name}, last on {last}"
            if self.hypervisors.retired and not fact["source"].startswith("agent"):
                about += f"; it may since have moved to a retired host, such as {self.hypervisors.retired[0]}"
            if self.work.gone.is_approved("vm", row.uuid, about=about):
                self._delete(cell, row)
            else:
                self.work.doubt(row.uuid, Doubt.UNKNOWN, "it seems gone")
            return
        if row.host and vm_state in ERASED_IN_TIME and not is_in_sight:
            self.work.doubt(row.uuid, Doubt.UNKNOWN, f"it may be {vm_state} no more, and nova would erase its disk")
            return
        if row.host and is_in_sight:  # If it runs on a host that nobody listed, a hard reboot would start a twin.
            self.work.doubt(row.uuid, Doubt.UNKNOWN, "it has no domain, but may not have been deleted")
            return
        if vm_state == "building":
            vm_state = "error"
            self.work.note(
                Topic.LOST,
                f"VM {row.uuid} has no domain, but may not have been deleted: it is in ERROR.",
                made_safe("server", row.uuid, vm_state=vm_state),
            )
        if vm_state != row.vm_state or row.task_state:
            self.work.change(Topic.CORRECTED, f"VM {row.uuid} is {vm_state}, with no task pending")
            self.work.writer(cell).update("instances", {"uuid": row.uuid}, {"vm_state": vm_state, "task_state": None})

    def _delete(self, cell: Database, row: schema.Instance) -> None:
        sql = self.work.writer(cell)
        self.work.change(Topic.DELETED, f"VM {row.uuid} ({row.display_name})", seen("server", row.uuid, exists=False))
        self.work.deleted[row.uuid] = cell
        # `cleaned` keeps nova from erasing any files that are left: we have only seen that no domain is.
        end: Columns = {"vm_state": "deleted", "power_state": 0, "task_state": None, "terminated_at": NOW, "cleaned": 1}
        sql.update("instances", {"uuid": row.uuid}, {**GONE, **end, "deleted_at": NEVER})
        for table in instances.CHILD_TABLES:
            sql.update(table, {"instance_uuid": row.uuid, "deleted": 0}, GONE)
        self.work.writer(self.api).update("instance_mappings", {"instance_uuid": row.uuid}, {"queued_for_delete": 1})
        if not self._is_only_placing:
            self.placement.free(row.uuid)

    def _clear_pending_work(self) -> None:
        """An evacuation on record, even a `done` one, makes its source host destroy the domain when it starts."""
        for cell in self.cell_ids:
            for migration in cell.current(schema.Migration):
                awaits_its_owner = migration.status == "finished" and migration.instance_uuid not in self.work.servers
                if awaits_its_owner and migration.instance_uuid in self.work.doubts:
                    continue  # A resize that may still be reverted. Its old host must keep room for it.
                if migration.status not in FINISHED_MIGRATIONS:
                    what = f"{migration.migration_type} of VM {migration.instance_uuid}"
                    self.work.change(Topic.CORRECTED, f"the unfinished {what} is cancelled")
                    self.work.writer(cell).update("migrations", {"id": int(migration.id)}, {"status": "cancelled"})
                    self.placement.free(migration.uuid)
        for request in self.api.rows(schema.BuildRequest):
            self.work.change(Topic.CORRECTED, f"the request to build VM {request.instance_uuid} is dropped")
            self.work.writer(self.api).delete("build_requests", {"instance_uuid": request.instance_uuid})
            if request.instance_uuid not in self.rows and request.instance_uuid not in self.work.servers:
                self.work.writer(self.api).delete("instance_mappings", {"instance_uuid": request.instance_uuid})
                self.placement.free(request.instance_uuid)


def _resources(fact: Fact, flavor: Flavor) -> dict[str, int]:
    return flavor.resources(from_volume=not instances.has_local_root(fact))


def _has_a_guest(fact: Fact) -> bool:
    return fact.live and fact["power"] in ("running", "paused")


def _is_certain(fact: Fact) -> bool:
    return fact.live and fact["power"] in STATES


def _power(fact: Fact) -> dict[str, str]:
    """None is left shelved: such a domain looks just like one that was unshelved and stopped since."""
    power_state, vm_state = STATES.get(fact["power"], STATES["running"])
    if fact["saved"] == "true":  # To start a stopped VM, nova discards its saved memory.
        vm_state = "suspended"
    elif fact["rescued"] == "true" and fact["power"] == "running":
        vm_state = "rescued"
    return {"power_state": power_state, "vm_state": vm_state}


def _describe(fact: Fact) -> str:
    return f"VM {fact['vm']} ({fact['name']}) on {fact['host']}"


def _cell_ids(work: Work, api: Database) -> dict[Database, int]:
    """The cells that run VMs."""
    by_name = {cell.name: cell for cell in work.databases.all("nova")}
    cells = {}
    for mapping in api.rows(schema.CellMapping):
        if mapping.uuid == schema.CELL0:
            continue
        # With a template such as {path} in the URL, the cell is the one database that has hypervisors.
        used = [cell for cell in by_name.values() if any(cell.rows(schema.ComputeNode))]
        cell = by_name.get(mapping.database) if mapping.database else used[0] if len(used) == 1 else None
        if cell is None or cell in cells:
            raise BadInput(f"the dumps lack the database of cell {mapping.uuid}", next_step="Give a dump of each cell.")
        cells[cell] = int(mapping.id)
    return cells
