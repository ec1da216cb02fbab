"""Gathers changes of the same form into sets, each for one statement, with the result that they have one by one.

A change joins an earlier set only if nothing that it passes bears on it. It never passes a change in its own table,
unless `OWNERS` tells their rows apart, nor the insertion of a row that it names. See journal/repair-speed.md.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

C = TypeVar("C")

# From 200 keys on, MariaDB plans by its statistics, which are stale after a restore, and may read the whole table.
MAX_ROWS = 50
# Changes with different values in this column have no row in common, and meet in no unique key.
OWNERS = {
    table: column
    for column, tables in {
        "id": "volumes volume_attachment",
        "uuid": "instances",
        "instance_uuid": "instance_extra instance_system_metadata instance_mappings request_specs",
        "address": "virtual_interfaces",
        "consumer_id": "allocations",
        "port_id": "ml2_port_bindings ml2_port_binding_levels portsecuritybindings securitygroupportbindings",
        "ip_address": "ipallocations ipamallocations",
        "volume_id": "volume_admin_metadata",
    }.items()
    for table in tables.split()
}
NAMING = ("id", "uuid")  # The columns that foreign keys refer to.


@dataclass(slots=True)
class _Table:
    """The places of the last sets that change a table."""

    last: int = -1
    last_insert: int = -1  # Rows get their ids in the order of their insertion.
    last_of_anyone: int = -1  # With a change that names no owner.
    last_of: dict[str, int] = field(default_factory=dict)


class Sets(Generic[C]):
    def __init__(self) -> None:
        self.all: list[dict[Hashable, C]] = []
        self._open: dict[Hashable, int] = {}  # By form, the place of the last set.
        self._tables: dict[str, _Table] = defaultdict(_Table)
        self._inserted: dict[str, int] = {}

    def close(self) -> None:
        """No later change passes an earlier one."""
        self._open.clear()

    def add_alone(self, change: C, tables: Iterable[str], inserted: dict[str, str]) -> None:
        """For one that may read or change any row of these tables."""
        for table in map(self._tables.__getitem__, tables):
            table.last = table.last_of_anyone = len(self.all)
        self._note_names(inserted, len(self.all))
        self.all.append({None: change})

    def add(
        self, change: C, table: str, form: Hashable, key: Hashable, owner: str | None, values: dict[str, str]
    ) -> None:
        """`key` tells the rows of one form apart, and is None for an insertion. `values` are those that it writes."""
        own, owner = self._tables[table], owner and owner.lower()
        earliest = max(
            own.last if owner is None else max(own.last_of_anyone, own.last_of.get(owner, -1)),
            own.last_insert if key is None else -1,
            *(self._inserted[value] for value in values.values() if value in self._inserted),
        )
        place = self._open.get((table, form), -1)
        if place < max(earliest, 0) or len(self.all[place]) >= MAX_ROWS or key in self.all[place]:
            place = self._open[table, form] = len(self.all)
            self.all.append({})
        self.all[place][len(self.all[place]) if key is None else key] = change
        own.last = max(own.last, place)
        if owner is None:
            own.last_of_anyone = place
        else:
            own.last_of[owner] = place
        if key is None:
            own.last_insert = place
            self._note_names(values, place)

    def _note_names(self, row: dict[str, str], place: int) -> None:
        for column in NAMING:
            if row.get(column, "NULL") != "NULL":
                self._inserted[row[column]] = place
