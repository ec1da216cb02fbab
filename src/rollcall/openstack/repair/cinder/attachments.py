"""Attachments. cinder and nova each keep a record of one, and the two must agree."""

import json
import re
from collections import defaultdict

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database
from rollcall.model.ids import UUID
from rollcall.openstack.repair import understood
from rollcall.openstack.repair.cinder import connections, volume_kinds
from rollcall.openstack.repair.entries import dumped, lost, seen
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.instances import GONE, NEW, disks, root_disk
from rollcall.openstack.repair.sql import NOW, Columns
from rollcall.openstack.repair.work import Doubt, Server, Topic, Work, derived_id

CINDER_GONE: Columns = {"deleted": 1, "deleted_at": NOW}


class Attachments:
    def __init__(self, work: Work, volumes: dict[str, schema.Volume], misplaced: set[str]) -> None:
        self.work, self.volumes, self._misplaced = work, volumes, misplaced
        cinder = work.databases.one("cinder")
        self.sql = work.writer(cinder)
        self._read_only = read_only(cinder)
        self._used_ids = {row.id for row in cinder.rows(schema.Attachment)}
        self._records: dict[tuple[str, str], list[schema.Attachment]] = defaultdict(list)
        for record in cinder.current(schema.Attachment):
            self._records[record.volume_id, record.instance_uuid].append(record)
        devices = (row for cell in work.databases.all("nova") for row in cell.current(schema.BlockDevice))
        self._devices = {(row.volume_id, row.instance_uuid): row for row in devices if row.volume_id}
        self._vms = {row.uuid for cell in work.databases.all("nova") for row in cell.current(schema.Instance)}
        self.attached: set[str] = set()  # The volumes that have an attachment after the repair.
        self.users: dict[str, set[str]] = defaultdict(set)  # By volume, the VMs that have it after the repair.
        self.reserved: set[str] = set()  # Those that are kept for a VM that has not connected them, as a shelved one.
        self.changed: set[str] = set()
        self.held: set[str] = set()  # The volumes whose record may not be true after the repair.

    def repair(self) -> None:
        facts = {(fact["volume"], fact["vm"]): fact for fact in self.work.evidence.attachments if fact.reported}
        for key in sorted(facts.keys() | self._records.keys() | self._devices.keys()):
            volume, vm = key
            if key in facts and vm in self.work.servers:
                if self._can_be_written(facts[key]):
                    self._attach(facts[key], self.work.servers[vm])
                else:
                    self._state_as_dumped(volume, vm)
                self.attached.add(volume)
            elif key not in facts and self._has_ended(volume, vm):
                self._detach(volume, vm)
                continue
            else:
                self._keep(volume, vm, is_seen=key in facts)
            if key in facts or key in self._devices:
                self.users[volume].add(vm)

    def status_of(self, volume: str) -> str:
        """As cinder works it out from the records that stay. It deletes only an `available` one."""
        return "in-use" if volume in self.attached else "reserved" if volume in self.reserved else "available"

    def _state_as_dumped(self, volume: str, vm: str) -> None:
        key, is_dumped = f"{volume}/{vm}", self._records.get((volume, vm)) or (volume, vm) in self._devices
        entry = dumped("attachment", key) if is_dumped else lost("attachment", key, exists=False)
        self.work.state("No domain confirms it, or its VM is locked", entry)

    def _keep(self, volume: str, vm: str, *, is_seen: bool) -> None:
        self._state_as_dumped(volume, vm)
        if any(record.attach_status == "attached" for record in self._records.get((volume, vm), ())):
            self.attached.add(volume)
        elif self._records.get((volume, vm)) and (volume, vm) in self._devices:
            self.reserved.add(volume)
        if is_seen or not self._is_anothers(volume):
            return
        if vm in self._vms or vm in self.work.servers:
            self.work.doubt(vm, Doubt.UNKNOWN, f"its record has volume {volume}, which another VM uses")
            self.held.add(volume)
        elif vm:  # nova cannot start a VM that it lacks.
            self.work.note(Topic.LOST, f"Volume {volume} has a leftover attachment to VM {vm}, which nova lacks.")
        else:
            self.work.note(Topic.LOST, f"Volume {volume} is used by a VM, but has an attachment outside nova too.")
            self.held.add(volume)

    def _is_anothers(self, volume: str) -> bool:
        """A record that stays beside such an attachment makes its VM a second writer when that starts."""
        holders = self.work.evidence.attachments_by_volume.get(volume, ())
        return any(each.live and each["shareable"] != "true" for each in holders)

    def _has_ended(self, volume: str, vm: str) -> bool:
        if vm in self.work.deleted:
            return True
        if not self.work.is_settled(vm, "attachments"):
            return False
        if self._is_anothers(volume):
            return True
        if self.work.gone.is_approved("attachment", volume, vm, about="the VM has this volume no more"):
            return True
        self.work.doubt(vm, Doubt.LEFTOVER, f"volume {volume} seems to have left it")
        self.held.add(volume)
        return False

    def _can_be_written(self, fact: Fact) -> bool:
        volume, row = fact["volume"], self.volumes.get(fact["volume"])
        if fact.disputed:
            why = f"reports of volume {volume} disagree"
        elif roles := understood.NOT_ITS_DISKS.intersection(fact["features"].split()):
            why = f"it has volume {volume} only as a {min(roles)}"
        elif row and image_of(fact) != (row.name_id or volume):
            why = f"volume {volume} has been migrated to image {image_of(fact)}, which its records do not name"
        elif volume in self._misplaced and (volume, fact["vm"]) in self._devices:
            why = f"volume {volume} may have left the backend that its records name"
        else:
            return True
        self.work.doubt(fact["vm"], Doubt.UNKNOWN, why)
        self.held.add(volume)
        return False

    def _is_encrypted(self, volume: str) -> bool:
        return volume in self.volumes and bool(self.volumes[volume].encryption_key_id)

    def _detach(self, volume: str, vm: str) -> None:
        self.work.change(Topic.CORRECTED, f"volume {volume} is no longer attached to VM {vm}")
        self.changed.add(volume)
        for record in self._records.get((volume, vm), ()):
            self._end(record)
        if vm in self.work.servers:  # A deleted VM's mappings have gone with it.
            where = {"instance_uuid": vm, "volume_id": volume, "deleted": 0}
            self.work.writer(self.work.servers[vm].cell).update("block_device_mapping", where, GONE)

    def _end(self, record: schema.Attachment) -> None:
        detached = {"attach_status": "detached", "detach_time": NOW}
        self.sql.update("volume_attachment", {"id": record.id}, {**CINDER_GONE, **detached})

    def _attach(self, fact: Fact, server: Server) -> None:
        key = volume, vm = fact["volume"], fact["vm"]
        device, records = self._devices.get(key), self._records.get(key, [])
        # A dump taken during a migration has a record for each host.
        kept = next((each for each in records if device and each.id == device.attachment_id), None)
        mode = mode_of(fact, server.fact) or (kept.attach_mode.replace("null", "") if kept else "")
        is_anew = device is not None and self._is_attached_anew(fact, mode, device)
        is_whole = kept is not None and kept.attach_status == "attached" and not is_anew
        if kept and device and is_whole:
            self._follow_ceph(fact, server, device, kept)
        if kept and is_whole and len(records) == 1 and kept.attached_host == server.host:
            return
        if device and volume not in self.volumes:
            return
        about = f"volume {volume} on VM {vm} at {server.host}"
        self.work.change(
            Topic.CORRECTED if device else Topic.ADDED, about, seen("attachment", f"{volume}/{vm}", host=server.host)
        )
        self.changed.add(volume)
        strange = understood.of_attachment(fact, has_key=self._is_encrypted(volume))
        if strange and not (is_whole and fact["protocol"] == "rbd"):  # Ceph is reached alike from every host.
            self.work.doubt(vm, Doubt.INEXACT, f"not restored for volume {volume}: {', '.join(strange)}")
        for record in records:
            if not (is_whole and record is kept):
                self._end(record)
        if kept and is_whole:
            self.sql.update("volume_attachment", {"id": kept.id}, _on_host(fact, server))
        else:
            self._add(fact, server, device, mode or "rw")

    def _follow_ceph(self, fact: Fact, server: Server, device: schema.BlockDevice, record: schema.Attachment) -> None:
        """A move gives the domain a new connection. Without one, either may be the newer: operators edit the record."""
        if not (members := connections.unlike(device, fact)):
            return
        about = f"the {' and '.join(members)} by which it reaches volume {fact['volume']}"
        if record.attached_host == server.host:
            mend = "Stop it and run `nova-manage volume_attachment refresh`"
            self.work.doubt(fact["vm"], Doubt.UNKNOWN, f"its domain and record differ in {about}. {mend}")
            return
        self.work.change(Topic.CORRECTED, f"VM {fact['vm']}: {about}")
        nova = self.work.writer(server.cell)
        for name, value in members.items():
            text = json.dumps(value)
            nova.merge_json("block_device_mapping", {"id": int(device.id)}, "connection_info", ("data", name), text)
            self.sql.merge_json("volume_attachment", {"id": record.id}, "connection_info", (name,), text)

    def _is_attached_anew(self, fact: Fact, mode: str, device: schema.BlockDevice) -> bool:
        """Whether the domain has the volume in another way than the dump says. What either leaves open is no change."""
        records = self._records.get((fact["volume"], fact["vm"]), ())
        pairs = [(device.device_name.removeprefix("/dev/"), fact["device"]), (device.disk_bus, fact["bus"])]
        pairs += [(each.attach_mode.replace("null", ""), mode) for each in records if each.id == device.attachment_id]
        pairs.append((connections.recorded_kind(device), volume_kinds.of_disk(fact)))
        return any(old and new and old != new for old, new in pairs)

    def _add(self, fact: Fact, server: Server, device: schema.BlockDevice | None, mode: str) -> None:
        volume, vm = fact["volume"], fact["vm"]
        # The domain does not show encryption that the host undoes itself, with dm-crypt.
        is_encrypted = bool(fact["encryption"]) or self._is_encrypted(volume)
        data = connections.as_seen(fact) | {"access_mode": mode, "encrypted": is_encrypted}
        attachment = derived_id("attachment", volume, vm)
        while attachment in self._used_ids:
            attachment = derived_id(attachment)
        if volume in self.volumes:
            row = {**NEW, "id": attachment, "volume_id": volume, "instance_uuid": vm, **_on_host(fact, server)}
            state = {"attach_status": "attached", "attach_mode": mode, "attach_time": NOW}
            info = {**data, "driver_volume_type": fact["protocol"], "attachment_id": attachment}
            self.sql.insert("volume_attachment", {**row, **state, "connection_info": info})
            if mode == "ro" or device or volume in self._read_only:  # cinder goes by these when the VM moves.
                for key, value in (("readonly", str(mode == "ro")), ("attached_mode", mode)):
                    note = {"volume_id": volume, "key": key, "deleted": 0}
                    self.sql.delete("volume_admin_metadata", note)
                    self.sql.insert("volume_admin_metadata", {**NEW, **note, "value": value})
        else:
            self.work.doubt(vm, Doubt.INEXACT, f"not restored: volume {volume}, which cinder does not know")
        shared = {"multiattach": True} if fact["shareable"] == "true" else {}
        info = {"driver_volume_type": fact["protocol"], "data": data, "serial": volume, "volume_id": volume, **shared}
        link: Columns = {"attachment_id": attachment, "connection_info": info, "device_name": f"/dev/{fact['device']}"}
        drive = {"device_type": "cdrom"} if _is_cdrom(fact, server.fact) else {}
        nova = self.work.writer(server.cell)
        if device:
            changes = {**link, **drive, "disk_bus": fact["bus"] or None}
            is_detachable = not is_root(fact, server.fact)
            if device.delete_on_termination == "1" and is_detachable and self._is_attached_anew(fact, mode, device):
                changes["delete_on_termination"] = 0
                why = "so it loses its delete_on_termination, and is kept when the VM is deleted"
                self.work.note(Topic.LOST, f"Volume {volume} was attached to VM {vm} anew, {why}.")
            nova.update("block_device_mapping", {"id": int(device.id)}, changes)
            return
        size = self.work.evidence.volumes.get(volume, Fact())["size_gb"]
        row = {**NEW, "uuid": derived_id("device", attachment), "instance_uuid": vm, "volume_id": volume, **link}
        kind = {"source_type": "volume", "destination_type": "volume", "device_type": "disk", "disk_bus": fact["bus"]}
        # `delete_on_termination` is lost. Keeping a volume too long is the mistake that can be mended.
        rest = {"boot_index": 0 if is_root(fact, server.fact) else None, "delete_on_termination": 0, "no_device": 0}
        self.work.state("No machine shows it", lost("attachment", f"{volume}/{vm}", delete_on_termination=False))
        row |= {**kind, **drive, **rest, "volume_size": int(size) if size else None}
        nova.insert("block_device_mapping", row)


def read_only(cinder: Database) -> set[str]:
    """Return the volumes that cinder would attach read-only."""
    return {row.volume_id for row in cinder.current(schema.VolumeNote) if (row.key, row.value) == ("readonly", "True")}


def is_root(attachment: Fact, vm: Fact) -> bool:
    root = root_disk(vm)
    return root is not None and root.volume == attachment["volume"]


def _is_cdrom(attachment: Fact, vm: Fact) -> bool:
    return any(disk.device == attachment["device"] and disk.kind == "cdrom" for disk in disks(vm))


def mode_of(attachment: Fact, vm: Fact) -> str:
    """Empty for a CD-ROM, which libvirt marks read-only however it was attached."""
    if _is_cdrom(attachment, vm):
        return ""
    return "ro" if attachment["readonly"] == "true" else "rw"


def image_of(attachment: Fact) -> str:
    """The id under which the backend stores the volume. A migration gives it a new one."""
    named = re.search(f"volume-({UUID})", attachment.location)
    return attachment["backend_id"] or (named[1] if named else attachment["volume"])


def _on_host(fact: Fact, server: Server) -> Columns:
    mountpoint = f"/dev/{fact['device']}"
    connector = {"host": server.host, "mountpoint": mountpoint}
    return {"attached_host": server.host, "mountpoint": mountpoint, "connector": connector}
