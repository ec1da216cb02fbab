"""Actions that have begun, and may yet take effect. An agent and the store end one by the same rule."""

from collections.abc import Collection, Iterable
from typing import NamedTuple, get_args

from rollcall.model.actions import RESULTS, shows_result
from rollcall.model.machine import Queued
from rollcall.model.made_up import as_reported, attribute
from rollcall.model.protocol.agent import Order
from rollcall.model.rows import VolumeRow, may_hide_clients
from rollcall.model.signed import ON_DAEMONS, Approval, Creating, contents
from rollcall.model.tables import COLUMNS, Row, Tables, pack_attributes, row_key, unpack_attributes

# Every action that has a result in rows, with the tables of those. Each scan tells anew which daemons run.
CHANGED = {action: tuple(tables) for action, tables in RESULTS.items()}
# These change a registrar's or a storage node's record. No plan may be there to repeat one, so it can be abandoned.
ON_RECORDS = ("bind", "unbind", "export", "unexport")
_OWNER, _BROKEN, _REPEAT = "pending_for", "pending_broken", "pending_repeat"  # Attributes of a note's row.


class Pending(NamedTuple):
    action: str
    table: str
    row: Row  # Under its agent's ids, which no restore or backup changes.

    @property
    def vm(self) -> str:
        """Only a create names the VM of an address."""
        columns = COLUMNS[self.table]
        return self.row[columns.index("vm")] if "vm" in columns else attribute(self.row, "vm")

    @property
    def resource(self) -> str:
        return self.row[1 if self.table == "ips" else 0]

    @property
    def name(self) -> str:
        """For `abandon`. Two subnets may have one address."""
        return "/".join(self.row[:2]) if self.table == "ips" else self.resource

    @property
    def owner(self) -> str:
        """A create's first port, which no other request has. For a repeat, or on a record, its order's id."""
        return attribute(self.row, _OWNER)

    @property
    def can_be_abandoned(self) -> bool:
        """A create is abandoned with its request."""
        return bool(self.owner) and self.action != "create"

    def as_repeat(self, order: str, earlier: Iterable["Pending"]) -> "Pending":
        """Marked if a step like it is pending. Both may be queued, so one result ends only the earlier."""
        if self.action in get_args(Creating):
            return self
        is_second = any(map(self.is_like, earlier))
        return self._replace(row=_with(self.row, {_OWNER: order, _REPEAT: "true"})) if is_second else self

    @property
    def is_repeat(self) -> bool:
        return bool(attribute(self.row, _REPEAT))

    @property
    def broken(self) -> int:
        """Not 0 if its create is over, and was never seen to finish. It then holds nothing. Later ones are higher."""
        number = attribute(self.row, _BROKEN)[:12]
        return int(number) if number.isdecimal() else 0

    def as_broken(self, number: int) -> "Pending":
        return self._replace(row=_with(self.row, {_BROKEN: str(number)}))

    def is_about(self, table: str, row: Row) -> bool:
        """In whatever state. One host may have an address on two ports, or export a volume to two clients."""
        is_same = table == self.table and row_key(table, row) == row_key(table, self.row)
        return is_same and (table not in ("ips", "exports") or row[2] == self.row[2])

    def is_like(self, other: "Pending") -> bool:
        """Tells whether both do the same to the same thing."""
        return other.action == self.action and other.is_about(self.table, self.row)

    def stands(self, rows: Iterable[Row], unsure: Collection[str], volumes: Iterable[Row] = ()) -> bool:
        """Until its result shows among its host's `rows`, or the thing has gone. Time proves nothing.

        `volumes` are that host's rows of an export's volume. Where exports need not show, nothing rests on their lack.
        """
        if self.is_repeat:
            return True
        if here := [row for row in rows if self.is_about(self.table, row)]:
            return not shows_result(self.action, self.table, here)
        if self.action == "export":
            return not any(may_hide_clients(VolumeRow._make(row)) for row in volumes)
        return self.action in ("create", "bind") or self.table in unsure


def of_order(order: Order) -> list[Pending]:
    """Of any order that is known to be sound."""
    if order.action in ON_DAEMONS:
        return []
    if order.action == "create":
        return of_create(order.rows)
    return of_step(contents(order.approval, Approval)) if order.approval else _of(order.id, order.action, order.rows)


def of_create(rows: Tables) -> list[Pending]:
    """Each row names its VM, an address too."""
    vm, about = rows["vms"][0][0], {_OWNER: next((port[0] for port in rows.get("ports", ())), "")}
    found = ((table, row) for table in CHANGED["create"] for row in rows.get(table, ()))
    return [Pending("create", table, _with(row, about | {"vm": vm * (table == "ips")})) for table, row in found]


def of_queued(order: Queued, owner: str) -> list[Pending]:
    """Returns what an order in a machine's own queue may change. `owner` stands in for its id."""
    return of_create(order.rows) if order.action == "create" else _of(owner, order.action, order.rows)


def of_step(step: Approval) -> list[Pending]:
    return _of(f"{step.plan}.{step.step}", step.action, step.rows)


def _of(order: str, action: str, rows: Tables) -> list[Pending]:
    tables, about = CHANGED.get(action, ()), {_OWNER: order * (action in ON_RECORDS)}
    found = ((table, row) for table in tables for row in rows.get(table, ()) if len(row) == len(COLUMNS[table]) + 1)
    return [Pending(action, table, _with(as_reported(table, row), about)) for table, row in found]


def _with(row: Row, attributes: dict[str, str]) -> Row:
    """An empty value adds nothing."""
    return (*row[:-1], pack_attributes(unpack_attributes(row[-1]) | attributes))
