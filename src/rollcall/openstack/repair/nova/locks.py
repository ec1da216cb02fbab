"""Locks on the VMs that the repair has doubts about, and the lifting of those that an earlier one set."""

from dataclasses import dataclass

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, is_deleted
from rollcall.openstack.repair.entries import dumped, made_safe, withheld
from rollcall.openstack.repair.nova.instances import NEW
from rollcall.openstack.repair.sql import Columns, Writer, label
from rollcall.openstack.repair.work import MARK, REASON, Doubt, Topic, Work

INEXACT = "rollcall_inexact"  # A later repair finds the record in the dump, and could not tell that it is a sketch.
# Others, such as a rebuild, resize or hard reboot, remove the domain for a while, and may have been cut short.
HARMLESS_TASKS = ("", "powering-off", "powering-on", "deleting")


@dataclass(frozen=True, slots=True)
class Before:
    """How a VM would stand but for a repair's lock. It is kept in the VM's system metadata."""

    vm_state: str
    locked_by: str


class Locks:
    def __init__(self, work: Work, *, lock_all: bool) -> None:
        self.work = work
        self._locked_by = "owner" if lock_all else ""  # Of a VM that is in no doubt, and that the dump has unlocked.
        cells, keys = work.databases.all("nova"), (MARK, INEXACT, "locked_reason")
        notes = (row for cell in cells for row in cell.with_values(schema.SystemMetadata, "key", keys))
        ours = [row for row in notes if not is_deleted(row)]
        self._locked: set[str] = set()  # By this repair.
        self._noted = {(row.instance_uuid, row.key) for row in ours}
        self._before = {row.instance_uuid: Before(*row.value.partition(" ")[::2]) for row in ours if row.key == MARK}
        self._reasons = {row.instance_uuid: row.value for row in ours if row.key == "locked_reason"}
        self.unproven: dict[str, str] = {}  # By VM, what is right only if the dump is as new as the loss.
        self._inexact = {row.instance_uuid: row.value for row in ours if row.key == INEXACT}
        marked_at = {row.instance_uuid: row.created_at for row in ours if row.key == MARK}
        self._since = _locking_since(work, marked_at)

    def has_locked(self, uuid: str) -> bool:
        return uuid in self._before

    def not_restored(self, uuid: str) -> str:
        """Return what an earlier repair said that the VM's record lacks."""
        return self._inexact.get(uuid, "")

    def state_of(self, row: schema.Instance) -> str:
        """The state that the VM would have but for our lock."""
        is_our_error = row.uuid in self._before and row.vm_state == "error" and row.host
        return self._before[row.uuid].vm_state if is_our_error else row.vm_state

    def _locker_of(self, row: schema.Instance) -> str:
        """Whose lock the VM would have but for ours. Unlocking leaves our mark, but removes the lock's reason."""
        before, reason = self._before.get(row.uuid), self._reasons.get(row.uuid)
        if before and row.locked_by == "admin" and row.uuid not in self._since:
            return before.locked_by if reason == REASON or (reason and before.locked_by) else row.locked_by
        return row.locked_by

    def _is_accepted(self, row: schema.Instance) -> bool:
        """Unlocking it is how an operator accepts an inexact record."""
        return row.locked_by != "admin" or "unlock" in self._since.get(row.uuid, ())

    def _without_our_lock(self, row: schema.Instance | None) -> Before:
        """Locking drops the task, so one that puts the domain in doubt is kept as an error."""
        if row is None or is_deleted(row):
            return Before("active", self._locked_by)
        is_in_doubt = row.host and row.task_state not in HARMLESS_TASKS
        return Before("error" if is_in_doubt else self.state_of(row), self._locker_of(row) or self._locked_by)

    def repair(self, rows: dict[str, tuple[Database, schema.Instance]]) -> None:
        """Comes last, when every doubt is known."""
        work = self.work
        for uuid in sorted(work.doubts.keys() | self._before.keys()):
            if uuid not in rows and uuid not in work.servers:  # Only cinder names it.
                continue
            cell, row = rows.get(uuid) or (work.servers[uuid].cell, None)
            if row and is_deleted(row) and uuid not in work.restored:
                continue
            doubts = work.doubts.get(uuid, {})
            if row and uuid in self._inexact and not self._is_accepted(row) and uuid not in work.deleted:
                doubts = {self._inexact[uuid]: Doubt.INEXACT} | doubts
            if doubts and uuid in self.unproven and uuid not in self._before:  # It must outlast the other doubts.
                doubts = doubts | {self.unproven[uuid]: Doubt.INEXACT}
            if doubts:
                self.lock(cell, uuid, row, doubts)
            else:
                self._lift(cell, uuid, row)
        for uuid in sorted(self.unproven.keys() - self._locked - work.deleted.keys()):
            self._lock_until_vouched_for(*rows[uuid])
        if self._locked_by:
            work.change(Topic.CORRECTED, "every other VM is locked in its owner's name, as you have asked")
            for cell in work.databases.all("nova"):
                sql = work.writer(cell)
                where = "deleted = 0 AND locked_by IS NULL"
                work.script.add(f"UPDATE {sql.table('instances')} SET locked = 1, locked_by = 'owner' WHERE {where}")

    def lock(self, cell: Database, uuid: str, row: schema.Instance | None, doubts: dict[str, Doubt]) -> None:
        """A lock stops users. It does not stop nova's own tasks, which leave a VM alone only in ERROR."""
        sql, child = self.work.writer(cell), {"instance_uuid": uuid}
        is_placed = row is None or bool(row.host) or uuid in self.work.servers
        state: Columns = {"vm_state": "error"} if is_placed and set(doubts.values()) != {Doubt.LEFTOVER} else {}
        unseen = [] if uuid in self.work.servers else dumped("server", uuid)
        about = f"{uuid} ({'; '.join(doubts)})"
        self.work.change(Topic.LOCKED, about, withheld("server", uuid, locked=True, **state), unseen)
        sql.update("instances", {"uuid": uuid}, {**state, "task_state": None, **_lock_of("admin")})
        lasting = "; ".join(why for why, doubt in doubts.items() if doubt is Doubt.INEXACT)
        notes, before = {INEXACT: label(lasting)} if lasting else {}, self._without_our_lock(row)
        notes |= {MARK: f"{before.vm_state} {before.locked_by}", "locked_reason": REASON}
        outdated = {
            MARK: before != self._before.get(uuid) or uuid in self._since,
            INEXACT: row is not None and self._is_accepted(row),
        }
        for key, is_outdated in outdated.items():
            if is_outdated and (uuid, key) in self._noted:
                self._noted.remove((uuid, key))
                sql.delete("instance_system_metadata", {**child, "key": key})
        self._locked.add(uuid)
        for key, value in notes.items():
            if (uuid, key) not in self._noted:
                self._noted.add((uuid, key))
                sql.insert("instance_system_metadata", {**NEW, **child, "key": key, "value": value})

    def _lock_until_vouched_for(self, cell: Database, row: schema.Instance) -> None:
        """A safe value, with no mark: no later repair knows better, and only the operator knows a dump to be fresh."""
        if (locked_by := self._without_our_lock(row).locked_by) == "admin":
            self.work.note(Topic.UNCONFIRMED, f"VM {row.uuid}: {self.unproven[row.uuid]}", dumped("server", row.uuid))
            return
        about = f"VM {row.uuid} is locked: {self.unproven[row.uuid]}"
        self.work.change(Topic.SAFE, about, made_safe("server", row.uuid, locked=True), dumped("server", row.uuid))
        self.work.writer(cell).update("instances", {"uuid": row.uuid}, _lock_of("admin"))
        self.work.undo.about(about)
        where = {"uuid": row.uuid, "locked_by": "admin", "vm_state": row.vm_state}
        Writer(self.work.undo, cell.name).update("instances", where, _lock_of(locked_by))

    def _lift(self, cell: Database, uuid: str, row: schema.Instance | None) -> None:
        self.work.change(Topic.LIFTED, f"VM {uuid}")
        sql = self.work.writer(cell)
        sql.update("instances", {"uuid": uuid}, _lock_of(self._without_our_lock(row).locked_by))
        for ours in ({"key": [MARK, INEXACT]}, {"key": "locked_reason", "value": REASON}):
            sql.delete("instance_system_metadata", {"instance_uuid": uuid, **ours})  # nova ignores `deleted` here.


def _locking_since(work: Work, marked_at: dict[str, str]) -> dict[str, set[str]]:
    """By VM, which of `lock` and `unlock` nova has done since our mark. A lock on top of ours shows nowhere else."""
    done: dict[str, set[str]] = {}
    for cell in work.databases.all("nova") if marked_at else ():
        for row in cell.current(schema.Action):
            since = marked_at.get(row.instance_uuid)
            if since and row.action in ("lock", "unlock") and row.created_at >= since:
                done.setdefault(row.instance_uuid, set()).add(row.action)
    return done


def _lock_of(locked_by: str) -> Columns:
    return {"locked": bool(locked_by), "locked_by": locked_by or None}
