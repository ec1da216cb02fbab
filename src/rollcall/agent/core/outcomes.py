"""What became of an action: done, failed with nothing changed, or uncertain.

The actuator's word counts unless the next scan contradicts it. Where it broke off, the scan must show the whole result
or none of it. Anything between is uncertain.
"""

from dataclasses import dataclass

from rollcall.agent.core.orders import is_creating
from rollcall.agent.core.rows import Rows, identity
from rollcall.model.actions import ON_LINKS, is_link_down
from rollcall.model.machine import UNCERTAIN, Scan, Why
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.tables import COLUMNS, Tables

_POWER = COLUMNS["vms"].index("power")
_FREEING = ("delete", "detach", "unplug")  # A plan's next steps remove what these have freed.


@dataclass(slots=True)
class Attempt:
    order: Order
    rows: Tables  # What the actuator was given.
    error: str = ""
    certain: bool = True  # The actuator returned, or said that it changed nothing.
    left: Why | None = None  # Why the VM that it concerns left this host meanwhile, if it did.
    lost_events: bool = False

    def watch(self, scan: Scan) -> None:
        self.lost_events |= scan.lost_events
        vms = self._vms()
        for change in scan.changes if vms else ():
            gone, back = ({row[0] for row in side.get("vms", ())} for side in (change.removed, change.added))
            if vms & (gone - back) and self.left != "migrated":
                self.left = change.why

    def outcome(self, rows: Rows) -> Outcome:
        id = self.order.id
        if self.certain and self.error:
            return Outcome(id, False, self.error)
        if not self._is_contradicted(rows) if self.certain else self._is_complete(rows):
            return Outcome(id, True)
        if self.certain:
            return Outcome(id, False, f"{UNCERTAIN}it ended well, but the machine does not show its result")
        if self._is_untouched(rows) or self.error.startswith(UNCERTAIN):
            return Outcome(id, False, self.error)
        return Outcome(id, False, f"{UNCERTAIN}it broke off, perhaps half done ({self.error})")

    def may_yet_create(self, outcome: Outcome) -> bool:
        """The machine has taken the order, and its VM has not come and gone."""
        is_taken = (self.certain or self.error.startswith(UNCERTAIN)) and outcome.reason.startswith(UNCERTAIN)
        return self.order.action == "create" and is_taken and self.left is None

    def _vms(self) -> set[str]:
        named = ((table, COLUMNS[table].index("vm")) for table in ("vms", "ports", "attachments"))
        return {row[column] for table, column in named for row in self.rows.get(table, ())} - {""}

    def _standing(self, rows: Rows) -> list[bool]:
        """For each row, whether the thing is on the machine, in whatever state."""
        return [rows.has_identity(identity(table, row)) for table, found in self.rows.items() for row in found]

    def _unchanged(self, rows: Rows) -> list[bool]:
        return [rows.has(table, row) for table, found in self.rows.items() for row in found]

    def _is_contradicted(self, rows: Rows) -> bool:
        if self.order.action in ("start", *ON_LINKS):
            return not self._is_complete(rows)
        if self.order.action != "create":
            return self.order.action in _FREEING and any(self._standing(rows))
        vms = (rows.find("vms", 0, vm) for vm in self._vms())
        ips = ([row for row in rows.find("ips", 1, ip[1]) if row[2] == ip[2]] for ip in self.rows.get("ips", ()))
        return self.left is None and not self.lost_events and not (all(vms) and all(ips))

    def _is_complete(self, rows: Rows) -> bool:
        if is_creating(self.order):
            return all(rows.has_as_ordered(table, row) for table, found in self.rows.items() for row in found)
        here = [row for vm in self._vms() for row in rows.find("vms", 0, vm)]
        if self.order.action in ("stop", "start"):
            return {row[_POWER] == "stopped" for row in here} == {self.order.action == "stop"}
        if self.order.action in ON_LINKS:
            ports = (row for port in self.rows.get("ports", ()) for row in rows.find("ports", 0, port[0]))
            return set(map(is_link_down, ports)) == {self.order.action == "link-down"}
        # Rows that went with a migrating VM were not removed.
        elsewhere = self.left == "migrated" or (self.lost_events and self.left is None)
        took_them = self._vms() and not here and (elsewhere or self.order.action != "delete")
        return bool(self.rows) and not took_them and not any(self._standing(rows))

    def _is_untouched(self, rows: Rows) -> bool:
        if not is_creating(self.order):
            return bool(self.rows) and all(self._unchanged(rows))
        unseen = self.order.action == "create" and (self.lost_events or self.left is not None)
        return not unseen and not any(self._standing(rows))
