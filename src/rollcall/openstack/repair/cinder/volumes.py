"""cinder's volumes."""

import re
from collections import defaultdict
from collections.abc import Iterator

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import storage_host
from rollcall.backup.openstack.dump.databases import is_deleted
from rollcall.model.ids import UUID
from rollcall.model.tables import gathered
from rollcall.openstack.repair.cinder import volume_kinds
from rollcall.openstack.repair.cinder.attachments import CINDER_GONE, Attachments, image_of, is_root
from rollcall.openstack.repair.cinder.backends import Backends
from rollcall.openstack.repair.entries import Entry, dumped, lost, seen, withheld
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.instances import NEW
from rollcall.openstack.repair.sql import NOW, Writer, condition
from rollcall.openstack.repair.work import MARK, Doubt, Server, Topic, Work, is_derived

# Work on a volume that nobody will now finish, and after which its contents are sound.
ABANDONED = ("deleting", "attaching", "detaching", "extending", "retyping", "uploading", "backing-up")
HALF_WRITTEN = ("creating", "downloading", "restoring-backup", "reverting")
FROZEN = "backing-up"  # Snapshots have no `maintenance`. In this state cinder neither deletes nor copies one.
DEFAULT_TYPE = "__DEFAULT__"  # For a volume whose own is lost.
MAX_HEADER_BYTES = 32 << 20  # An encrypted volume's image is larger than the volume by its LUKS header.


class Volumes:
    def __init__(self, work: Work) -> None:
        self.work = work
        self.cinder = work.databases.one("cinder")
        self.sql = work.writer(self.cinder)
        every = list(self.cinder.rows(schema.Volume))
        self.rows = {row.id: row for row in every if not is_deleted(row)}
        self._deleted = {row.id: row for row in every if is_deleted(row)}
        self._aliases = {row.name_id for row in self.rows.values()}
        self._aliases |= {image_of(each) for each in work.evidence.attachments if image_of(each) != each["volume"]}
        self._uses_encryption = any(row.encryption_key_id for row in every)
        self._withheld = {row.volume_id: row for row in self.cinder.current(schema.VolumeNote) if row.key == MARK}
        self._has_held = False
        self._services = {row.host: row for row in self.cinder.current(schema.Service) if row.binary == "cinder-volume"}
        records = list(self.cinder.current(schema.Attachment))
        self._attached = {(each.volume_id, each.instance_uuid): each.id for each in records}
        self._snapshots: dict[str, list[str]] = defaultdict(list)  # By volume.
        for snapshot in self.cinder.current(schema.Snapshot):
            self._snapshots[snapshot.volume_id].append(snapshot.id)
        self._dumped_snapshots = set(self.cinder.column(schema.Snapshot, "id"))
        self._backends = Backends(((row, self._fact(row)) for row in self.rows.values()), records)
        self._misplaced = {row.id for row in self.rows.values() if self._backends.is_misplaced(row, self._fact(row))}

    def repair(self) -> None:
        if self.cinder.name:
            for volume, fact in sorted(self.work.evidence.volumes.items()):
                if fact.reported and volume not in self.rows and volume not in self._aliases:
                    self._add(fact)
        for row in self.rows.values():
            if not row.project_id and (owner := self._owner(row.id)):  # An earlier repair could not see its VM.
                self._complete(row.id, owner)
        known = set(self._dumped_snapshots)
        for row in self.rows.values():
            self._add_snapshots(row, known)
        attachments = Attachments(self.work, self.rows, self._misplaced)
        attachments.repair()
        unread = self._backends.unread
        for row in self.rows.values():
            is_attached, is_held = row.id in attachments.attached, row.id in attachments.held
            is_missing = self._fact(row).absent and not is_attached
            if self._fact(row).absent and is_attached:
                self.work.note(Topic.UNCONFIRMED, f"volume {row.id}, which a VM's record has, and no storage")
            if not self._fact(row).live:
                self.work.state("No storage shows it", dumped("volume", row.id))
            if is_missing and (not row.host or row.host in unread):
                # An agent that was never pointed at this backend would also report none of its volumes.
                self.work.note(Topic.LOST, f"Volume {row.id} is kept: no agent is known to read {row.host}.")
            elif is_missing and unread:
                self.work.note(Topic.LOST, f"Volume {row.id} is gone, or was moved to {unread[0]}, which is not read.")
                is_held = True
            elif is_missing:
                if self.work.gone.is_approved("volume", row.id, about=f"last on {row.host}"):
                    self._delete(row)
                    continue
                is_held = True
            elif why := self._why_unfit(row):
                self.work.note(Topic.LOST, f"Volume {row.id} {why}.")
                is_held = True
            is_held = is_held or self._may_be_held_unseen(row, self._fact(row)) or self._may_lack_its_key(row)
            volume_kinds.repair(self.work, self.sql, row, is_used=attachments.status_of(row.id) != "available")
            self._settle(row, attachments, is_held)
            # For a resize, nova stops the guest, and only then finds that cinder refuses it a new attachment.
            for vm in attachments.users.get(row.id, ()) if is_held else ():
                self.work.doubt(vm, Doubt.LEFTOVER, f"volume {row.id} is in maintenance, so do not resize or move it")
        if self._has_held:
            self.work.script.about("Date the marks after the last change to a volume, so that a later one is another's")
            marks = f"{self.sql.table('volume_admin_metadata')} SET updated_at = {NOW.sql}"
            self.work.script.add(f"UPDATE {marks} WHERE {condition({'key': MARK, 'deleted': 0})}")
        if self.cinder.name:
            self.work.script.about("Drop cinder's unfinished work, and have it count each project's usage again")
            self.work.script.add(f"DELETE FROM {self.sql.table('workers')} WHERE resource_type <> 'SENTINEL'")
            self.sql.update("quota_usages", {"deleted": 0}, {"until_refresh": 1})

    def _why_unfit(self, row: schema.Volume) -> str:
        if row.id in self._misplaced:
            place = f"{self._fact(row).location} on {self._fact(row)['host']}"
            return f"is {place}, which may not be its backend {row.host}: correct its `host` and its type"
        if project := self._newer_project(row):
            self.work.state("It may have been transferred", seen("volume", row.id, attached_by_project=project))
            owners = f"`project_id` and `user_id` of volume {self._with_snapshots(row.id)}"
            mend = f"If it was transferred, set {owners}. If not, reset its state. Repair again"
            return f"belongs to project {row.project_id} in the dump, but a VM of project {project} has it. {mend}"
        opened_by = self.work.evidence.opened_by
        client = opened_by.get(row.id) or opened_by.get(row.name_id)
        return f"is open on {client}, or exported to it, though no VM there has it" if client else ""

    def _newer_project(self, row: schema.Volume) -> str:
        """It was transferred, or an administrator attached it. One project could clone the other's data."""
        is_held = row.id in self._withheld and row.status == "maintenance"  # Whoever put it there last.
        for each in self.work.evidence.attachments_by_volume.get(row.id, ()) if row.project_id else ():
            server = self.work.servers.get(each["vm"]) if each.reported else None
            record = self._attached.get((row.id, each["vm"]))
            is_newer = record is None or (is_held and is_derived(record))
            if server and is_newer and server.project not in ("", row.project_id):
                return server.project
        return ""

    def _fact(self, row: schema.Volume) -> Fact:
        volumes = self.work.evidence.volumes
        return volumes.get(row.name_id) or volumes.get(row.id, Fact())

    def _add(self, fact: Fact) -> None:
        volume, about = fact["volume"], f"volume {fact['volume']} on {fact['host']}"
        holders = [each for each in self.work.evidence.attachments_by_volume.get(volume, ()) if each.reported]
        if old := self._deleted.get(volume):
            if holders:
                self.work.change(Topic.CORRECTED, f"{about}: not deleted")
                self.sql.update("volumes", {"id": volume}, {"deleted": 0, "deleted_at": None})
                self.rows[volume] = old
            else:
                self.work.note(Topic.LOST, f"The {about} is deleted in the dump, but still takes up room.")
            return
        backend, volume_type = self._backend(fact)
        if not backend or not volume_type or not re.fullmatch(UUID, volume):
            self.work.note(
                Topic.LOST,
                f"The {about} is not added: use `cinder manage` if it is cinder's.",
                lost("volume", volume, exists=False),
            )
            return
        owner = self._owner(volume)
        project, user = (owner.project, owner.user) if owner else ("", "")
        self.work.change(Topic.ADDED, about, seen("volume", volume, exists=True))
        said = f"Volume {volume} has lost its name and type{'' if owner else ', and its owner'}."
        self.work.note(
            Topic.LOST,
            said,
            lost("volume", volume, volume_type=DEFAULT_TYPE, **({} if owner else {"project_id": None})),
        )
        service = self._services.get(backend.partition("#")[0])
        shared = volume_kinds.shown(self.work, volume) == volume_kinds.MULTI
        boots = self._boots(volume)
        size = size_of(fact) or 1
        row: dict[str, object] = {**NEW, "id": volume, "host": backend, "size": size}
        row |= {"project_id": project or None, "user_id": user or None, "volume_type_id": volume_type}
        row |= {"service_uuid": service and service.uuid, "availability_zone": service and service.availability_zone}
        if service and service.cluster_name:  # Any of the cluster's hosts can then serve it.
            row["cluster_name"] = f"{service.cluster_name}#{backend.partition('#')[2]}"
        row |= {"status": "available", "attach_status": "detached", "display_name": f"recovered-{volume[:8]}"}
        row |= {"multiattach": shared, "bootable": boots, "shared_targets": 0, "use_quota": 1, "launched_at": NOW}
        self.sql.insert("volumes", row)
        self.rows[volume] = schema.Volume(
            "0", volume, backend, str(size), "detached", "available", project, "1" * shared
        )
        if self._backends.has_another_pool(backend, fact):  # Its own may be newer than the dump.
            self._misplaced.add(volume)

    def _complete(self, volume: str, owner: Server) -> None:
        """With what `_add` learns only from a VM. Its kind is compared in every repair."""
        self.work.change(Topic.CORRECTED, f"volume {self._with_snapshots(volume)} belongs to project {owner.project}")
        owners = {"project_id": owner.project, "user_id": owner.user}
        self.sql.update("volumes", {"id": volume}, {**owners, "bootable": True} if self._boots(volume) else owners)
        if volume in self._snapshots:
            self.sql.update("snapshots", {"volume_id": volume, "deleted": 0}, owners)

    def _boots(self, volume: str) -> bool:
        holders = (each for each in self.work.evidence.attachments_by_volume.get(volume, ()) if each.reported)
        return any(is_root(each, self.work.evidence.vms.get(each["vm"], Fact())) for each in holders)

    def _is_still_held(self, row: schema.Volume) -> bool:
        """By an earlier repair. A reset of its state, even to `maintenance`, leaves the mark but dates the volume."""
        mark = self._withheld.get(row.id)
        if mark is None or row.status != "maintenance":
            return False
        return row.updated_at <= (mark.updated_at or mark.created_at or row.updated_at)

    def _add_snapshots(self, row: schema.Volume, known: set[str]) -> None:
        """cinder refuses to delete a volume only for the snapshots that it knows."""
        for snapshot, _, size in (word.partition(",") for word in gathered(self._fact(row), "snapshots")):
            if snapshot in known or not self._fact(row).live:
                continue
            known.add(snapshot)
            self._snapshots[row.id].append(snapshot)
            guessed = lost("snapshot", snapshot, project_id=row.project_id or None)
            if not row.project_id:
                self.work.note(Topic.LOST, f"Snapshot {snapshot} has lost its owner, as its volume has.", guessed)
            elif not self._owner(row.id) or self._newer_project(row):
                guess = "gets that of its volume in the dump, which may have been transferred since"
                self.work.note(Topic.LOST, f"Snapshot {snapshot} has lost its owner, and {guess}.", guessed)
            self.work.change(
                Topic.ADDED, f"snapshot {snapshot} of volume {row.id}", seen("snapshot", snapshot, exists=True)
            )
            of_volume = ("project_id", "user_id", "volume_type_id")
            columns: dict[str, object] = {name: self.sql.select("volumes", name, {"id": row.id}) for name in of_volume}
            columns |= {"id": snapshot, "volume_id": row.id, "volume_size": max(int(size) >> 30, 1), "use_quota": 1}
            # An encrypted one has a key of its own, which is lost. In `error`, no volume is made from it.
            columns |= {"status": "error" if row.encryption_key_id else "available", "progress": "100%"}
            self.sql.insert("snapshots", {**NEW, **columns, "display_name": f"recovered-{snapshot[:8]}"})

    def _owner(self, volume: str) -> Server | None:
        holders = self.work.evidence.attachments_by_volume.get(volume, ())
        return next(filter(None, (self.work.servers.get(each["vm"]) for each in holders if each.reported)), None)

    def _backend(self, fact: Fact) -> tuple[str, str]:
        """The one that cinder has for its pool, or else the only one that its host has. Its type is lost.

        Where several hosts serve one backend, as in a cluster, any will do. One that is enabled comes first.
        """
        host = self.work.evidence.hosts.get(fact["host"], Fact())["openstack_host"] or fact["host"]
        own = {f"{service}#{service.partition('@')[2]}" for service in self._services if storage_host(service) == host}
        backends = self._backends.of(fact) or own
        default = next((row.id for row in self.cinder.current(schema.VolumeType) if row.name == DEFAULT_TYPE), "")
        is_one = len({backend.partition("@")[2] for backend in backends}) == 1
        return min(backends, key=lambda each: (not self._is_served(each), each)) if is_one else "", default

    def _is_served(self, backend: str) -> bool:
        service = self._services.get(backend.partition("#")[0])
        return service is not None and service.disabled != "1"

    def _delete(self, row: schema.Volume) -> None:
        self.work.change(Topic.DELETED, f"volume {row.id}", seen("volume", row.id, exists=False))
        self.sql.update("volumes", {"id": row.id}, {**CINDER_GONE, "status": "deleted", "attach_status": "detached"})

    def _settle(self, row: schema.Volume, attachments: Attachments, is_held: bool) -> None:
        fact, status = self._fact(row), self._withheld[row.id].value if self._is_still_held(row) else row.status
        is_attached, has_changed = row.id in attachments.attached, row.id in attachments.changed
        if status == "maintenance" and row.id in self._withheld:
            why = "an operator may have put it there, before or after the last repair. Reset its state to free it"
            self.work.note(
                Topic.LOST, f"Volume {row.id} stays in maintenance: {why}.", withheld("volume", row.id, status=status)
            )
        elif status in HALF_WRITTEN and not is_attached:
            status = "error"
        elif has_changed or status in (*ABANDONED, *HALF_WRITTEN, "available", "in-use", "deleted"):
            status = attachments.status_of(row.id)
        wanted = {"status": status, "attach_status": "attached" if is_attached else "detached"}
        if fact.live and fact["size_gb"]:
            wanted["size"] = str(max(size_of(fact), int(row.size or 0)))  # Volumes only grow.
        if is_held or self._may_be_anothers(row, status):
            about = self._with_snapshots(row.id)
            if is_held and self._may_be_anothers(row, status) and not fact.absent:
                self.work.note(Topic.LOST, f"No machine shows the owner of volume {about}. It may be another by now.")
            self.work.change(Topic.HELD_VOLUMES if is_held else Topic.DETACHED, about, *self._as_held(row))
            wanted["status"] = "maintenance"
            self._hold(row.id, status)
            if not is_held:
                self.work.release.about(f"To project {row.project_id}: {self._with_snapshots(row.id)}")
                release = Writer(self.work.release, self.cinder.name)
                release.update("volumes", {"id": row.id, "status": "maintenance"}, {"status": status})
                self._lift(release, row.id)
        elif row.id in self._withheld and status == "maintenance" and not self._owner(row.id):
            self._hold(row.id, status)  # `maintenance` alone does not protect its snapshots.
            if row.id in self._snapshots:
                about = f"No machine shows the owner of volume {self._with_snapshots(row.id)}"
                self.work.note(
                    Topic.LOST, f"{about}. Check that, and then reset the state of each.", *self._as_held(row)
                )
        elif row.id in self._withheld:
            if status != "maintenance":
                self.work.change(Topic.LIFTED, f"volume {row.id}")
            self._lift(self.sql, row.id)
        elif any(getattr(row, name) != value for name, value in wanted.items()):
            self.work.change(Topic.CORRECTED, f"volume {row.id} is {status}")
        if changes := {name: value for name, value in wanted.items() if getattr(row, name) != value}:
            self.sql.update("volumes", {"id": row.id}, {**changes, "updated_at": NOW})

    def _as_held(self, row: schema.Volume) -> Iterator[list[Entry]]:
        """Yield what report.json says of a volume in maintenance, and of its snapshots."""
        is_owner_unseen = row.project_id and (not self._owner(row.id) or self._newer_project(row))
        yield withheld("volume", row.id, status="maintenance")
        if is_owner_unseen:
            yield dumped("volume", row.id, "project_id")
        for snapshot in self._snapshots.get(row.id, ()):
            yield withheld("snapshot", snapshot, status=FROZEN)
            if is_owner_unseen and snapshot in self._dumped_snapshots:
                yield dumped("snapshot", snapshot, "project_id")

    def _with_snapshots(self, volume: str) -> str:
        return " with snapshot ".join([volume, *self._snapshots.get(volume, ())])

    def _hold(self, volume: str, status: str) -> None:
        note = {"volume_id": volume, "key": MARK, "deleted": 0}
        self._has_held = True
        self.sql.delete("volume_admin_metadata", note)
        self.sql.insert("volume_admin_metadata", {**NEW, **note, "value": status})
        if volume in self._snapshots:
            self.sql.update("snapshots", {"volume_id": volume, "status": "available"}, {"status": FROZEN})

    def _lift(self, sql: Writer, volume: str) -> None:
        sql.delete("volume_admin_metadata", {"volume_id": volume, "key": MARK, "deleted": 0})
        if volume in self._snapshots:
            sql.update("snapshots", {"volume_id": volume, "status": FROZEN}, {"status": "available"})

    def _may_be_anothers(self, row: schema.Volume, status: str) -> bool:
        """A transfer changes nothing but cinder's rows, so only a VM that has a volume shows whose it is."""
        return bool(row.project_id) and not self._owner(row.id) and status != "maintenance"

    def _may_be_held_unseen(self, row: schema.Volume, fact: Fact) -> bool:
        """Storage shows only who has a volume open. A stopped VM on a silent host may have it all the same."""
        holders = [each for each in self.work.evidence.attachments_by_volume.get(row.id, ()) if not each.absent]
        is_doubtful = fact["state"] == "unknown" or any(not each.live for each in holders)
        is_outside_nova = any(each["vm"] not in self.work.servers for each in holders)
        return is_doubtful or is_outside_nova or (self.work.evidence.may_hide_volumes and not holders)

    def _may_lack_its_key(self, row: schema.Volume) -> bool:
        """A VM would be given the ciphertext, and its first write would ruin it. Only a domain shows encryption."""
        holders = [each for each in self.work.evidence.attachments_by_volume.get(row.id, ()) if each.reported]
        is_unexplored = self._uses_encryption and not holders and not row.project_id
        return not row.encryption_key_id and (is_unexplored or any(each["encryption"] for each in holders))


def size_of(fact: Fact) -> int:
    """Agents round up, and give the exact size of an image that is not whole GiB."""
    has_header = 0 < int(fact["size_bytes"] or 0) % (1 << 30) <= MAX_HEADER_BYTES
    return int(fact["size_gb"] or 0) - has_header
