"""Turns a machine's rows into a scan. A large machine gives only the difference, worked out on the scanning thread.

The agent compares a whole scan on its event loop, where a million rows would keep it from answering its gateway.
"""

from itertools import chain

from rollcall.model.machine import Change
from rollcall.model.tables import COLUMNS, Row, Tables

LARGE_ROWS = 10_000

Parts = dict[str, list[list[Row]]]  # For each table, the rows of each source.


class Deltas:
    def __init__(self) -> None:
        self.size = 0
        self._parts: Parts = {}
        self._told: dict[str, set[Row]] | None = None

    def forget(self) -> None:
        """The next scan must be whole."""
        self._parts, self._told = {}, None

    def tell(self, parts: Parts, changes: list[Change]) -> tuple[Tables | None, list[Change]]:
        """A scan's `whole` and `changes`."""
        self.size = sum(len(rows) for lists in parts.values() for rows in lists)
        if self.size < LARGE_ROWS:
            self.forget()
            return {table: sorted(set(chain(*lists))) for table, lists in parts.items() if any(lists)}, changes
        before, self._parts = self._parts, parts
        if self._told is None:
            self._told = {table: set(chain(*parts[table])) for table in COLUMNS}
            return {table: list(chain(*lists)) for table, lists in parts.items() if any(lists)}, changes
        for change in changes:
            for table, rows in change.removed.items():
                self._told[table].difference_update(rows)
            for table, rows in change.added.items():
                self._told[table].update(rows)
        removed: Tables = {}
        added: Tables = {}
        for table, told in self._told.items():
            if changes or parts[table] != before[table]:  # Quick, since sources keep the rows that have not changed.
                now = self._told[table] = set(chain(*parts[table]))
                removed |= {table: sorted(gone)} if (gone := told - now) else {}
                added |= {table: sorted(new)} if (new := now - told) else {}
        return None, [*changes, Change(removed, added)] if removed or added else changes
