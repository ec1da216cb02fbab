"""Actions that have begun, and may yet take effect. An agent and the store end one by the same rule."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from rollcall.model.actions import shows_result
from rollcall.model.made_up import as_reported, attribute
from rollcall.model.signed import Approval, is_leftover
from rollcall.model.tables import COLUMNS, Row, Tables, make_row, row_fields, row_key

# The actions that others must allow for, each with the tables whose rows it adds, changes or removes.
CHANGED = {
    "create": ("vms", "ips", "attachments"),
    "start": ("vms",),
    "stop": ("vms",),
    "link-down": ("ports",),
    "link-up": ("ports",),
    "delete": ("vms", "ports", "ips", "attachments"),
    "unplug": ("ports", "ips"),
    "detach": ("attachments",),
    "unassign": ("ips",),
    "unbind": ("ips",),
}


class Pending(NamedTuple):
    action: str
    table: str
    row: Row  # Under its agent's ids, which no restore or backup changes.

    @property
    def vm(self) -> str:
        """Only a create names the VM of an address."""
        return attribute(self.row, "vm") if self.table == "ips" else self.row[COLUMNS[self.table].index("vm")]

    def is_about(self, table: str, row: Row) -> bool:
        """In whatever state. One host may have an address on two ports."""
        is_same = table == self.table and row_key(table, row) == row_key(table, self.row)
        return is_same and (table != "ips" or row[2] == self.row[2])

    def stands(self, rows: Iterable[Row], unsure: Collection[str]) -> bool:
        """Until its result shows among its host's `rows`, or the thing has gone. Time proves nothing."""
        if not (here := [row for row in rows if self.is_about(self.table, row)]):
            return self.action == "create" or self.table in unsure
        return not shows_result(self.action, self.table, here)


def of_create(rows: Tables) -> list[Pending]:
    """Each row names its VM, an address too."""
    found, named = ((table, row) for table in CHANGED["create"] for row in rows.get(table, ())), rows["vms"][0][0]
    return [Pending("create", table, make_row(table, row_fields(table, row) | {"vm": named})) for table, row in found]


def of_step(step: Approval) -> list[Pending]:
    """No plan keeps a leftover, so thousands can be removed with no note of each."""
    tables = () if is_leftover(step) else CHANGED.get(step.action, ())
    rows = ((table, row) for table in tables for row in step.rows.get(table, ()) if len(row) == len(COLUMNS[table]) + 1)
    return [Pending(step.action, table, as_reported(table, row)) for table, row in rows]
