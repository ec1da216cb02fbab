"""What became of an action: done, failed with nothing changed, or uncertain.

Whatever the actuator says, an action is done only once the scans have shown its whole result. It has failed if the
actuator says so, or if it broke off and nothing has changed. Anything between is uncertain.
"""

from dataclasses import dataclass, field

from rollcall.agent.core.orders import is_creating
from rollcall.agent.core.rows import Identity, Rows, identity
from rollcall.model.actions import shows_result
from rollcall.model.machine import NO_TRACE, UNCERTAIN, UNSTARTED, Scan, Why
from rollcall.model.made_up import attribute
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.rows import VmRow, VolumeRow, may_hide_clients
from rollcall.model.signed import ON_DAEMONS
from rollcall.model.tables import COLUMNS, Row, Tables


def concerned(order: Order, given: Tables, rows: Rows) -> set[str]:
    """Before an action: the VM that it makes, or those on this machine whose rows it changes."""
    if is_creating(order):
        return {vm[0] for vm in given.get("vms", ())}
    ports = [*given.get("ports", ())]
    if order.action == "unassign":
        ports += (port for ip in given.get("ips", ()) for port in rows.find("ports", 0, ip[2]))
    parts = {"vms": given.get("vms", []), "ports": ports, "attachments": given.get("attachments", [])}
    named = {row[COLUMNS[table].index("vm")] for table, found in parts.items() for row in found}
    return {vm for vm in named if rows.find("vms", 0, vm)}


@dataclass(slots=True)
class Attempt:
    order: Order
    rows: Tables  # What the actuator was given.
    vms: set[str] = field(default_factory=set)  # See `concerned`.
    error: str = ""
    certain: bool = True  # The actuator returned, or said itself how far it got.
    left: Why | None = None  # Why the VM that it concerns left this host meanwhile, if it did.
    lost_events: bool = False
    is_queued: bool = False  # By the last scan, the machine may yet carry it out.
    legacy: list[str] = field(default_factory=list)  # By the last scan.
    passed: dict[Identity, list[Row]] = field(default_factory=dict)  # Of a create: its rows that changes have named.

    def watch(self, scan: Scan) -> None:
        self.lost_events, self.legacy = self.lost_events or scan.lost_events, scan.legacy
        queued = (each.rows for each in scan.queued or () if each.action == self.order.action)
        waiting = {identity(table, row) for tables in queued for table in tables for row in tables[table]}
        self.is_queued = bool(waiting) and any(identity(*each) in waiting for each in self._given())
        made = {identity(*each) for each in self._given()} if self.order.action == "create" else set()
        for change in scan.changes if self.vms else ():
            gone, back = ({row[0] for row in side.get("vms", ())} for side in (change.removed, change.added))
            if self.vms & (gone if change.why == "migrated" else gone - back) and self.left != "migrated":
                self.left = change.why
            for table, rows in (*change.removed.items(), *change.added.items()) if made else ():
                for row in (row for row in rows if identity(table, row) in made):
                    self.passed.setdefault(identity(table, row), []).append(row)

    def outcome(self, rows: Rows) -> Outcome:
        id = self.order.id
        if self.certain and self.error:
            return Outcome(id, False, self.error)
        if self.order.action != "create" and self._has_left(rows):
            return Outcome(id, False, f"{UNCERTAIN}its VM has left this host meanwhile, or is leaving")
        if self._is_complete(rows):
            return Outcome(id, True)
        if self.is_queued:
            return Outcome(id, False, f"{UNCERTAIN}the machine has it in its queue")
        if self.certain:
            return Outcome(id, False, f"{UNCERTAIN}it ended well, but the machine does not show its result")
        if self.error.startswith(UNCERTAIN):
            return Outcome(id, False, self.error)
        if self._is_untouched(rows):
            return Outcome(id, False, NO_TRACE * (self.order.action == "create") + self.error)
        return Outcome(id, False, f"{UNCERTAIN}it broke off, perhaps half done ({self.error})")

    def _given(self) -> list[tuple[str, Row]]:
        return [(table, row) for table, found in self.rows.items() for row in found]

    def _has_left(self, rows: Rows) -> bool:
        """Rows that went with their VM were not removed, and a definition that it left behind was not stopped."""
        if not self.vms or any(attribute(vm, "leftover") for vm in self.rows.get("vms", ())):
            return False
        here = [VmRow._make(row) for vm in self.vms for row in rows.find("vms", 0, vm)]
        if self.left == "migrated" or any(vm.power == "migrating-out" for vm in here):
            return True
        if self.order.action == "delete":
            return not (here or self.certain) and self.lost_events and self.left is None
        return not here

    def _is_complete(self, rows: Rows) -> bool:
        action = self.order.action
        if action in ON_DAEMONS:
            return self.certain and not (self.legacy if action == "hold" else action == "unhold" and rows.says("held"))
        if action == "reboot":  # No row shows it, so only the actuator can tell.
            return self.certain and not self.is_queued
        if action == "export" and _hides_its_clients(self.rows["exports"][0], rows) and self.certain:
            return True
        return all(shows_result(action, table, self._states(table, row, rows)) for table, row in self._given())

    def _states(self, table: str, row: Row, rows: Rows) -> list[Row]:
        found = rows.with_identity(identity(table, row)) + self.passed.get(identity(table, row), []) * self.certain
        if table != "vms" or self.order.action not in ("create", "start"):
            return found
        # A start that broke off may leave its guest paused, before its first instruction.
        begun = (vm for vm in found if not attribute(vm, UNSTARTED))
        return [vm for vm in begun if self.certain or VmRow._make(vm).power != "paused"]

    def _is_untouched(self, rows: Rows) -> bool:
        if not is_creating(self.order):
            return bool(self.rows) and self.order.action != "reboot" and all(rows.has(*each) for each in self._given())
        return self.left is None and not any(rows.has_identity(identity(*each)) for each in self._given())


def _hides_its_clients(export: Row, rows: Rows) -> bool:
    return any(may_hide_clients(VolumeRow._make(volume)) for volume in rows.find("volumes", 0, export[0]))
