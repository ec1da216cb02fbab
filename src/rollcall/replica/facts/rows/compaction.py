"""Freeing forgotten rows: the others are copied into new columns, a slice at a time, while the old ones stay in use.

It changes no answer, so each replica does it when it likes. `Claims.adopt` ends it.
"""

import numpy as np
from numpy.typing import NDArray

from rollcall.model.tables import COLUMNS
from rollcall.replica import native
from rollcall.replica.columns.column import Column, Numbers, view
from rollcall.replica.columns.intake import Intake
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.rows.reported import FORGOTTEN, SUBNET_CELLS, Reported

_SLICE = 16_384  # Rows: about 10 ms.


class Compaction:
    def __init__(self, claims: Reported) -> None:
        self.claims, self.columns = claims, Columns(stamped=True)
        self._intake, self._subnets = Intake(self.columns, ()), Column("I")
        self._kept = {table: Column("B") for table in COLUMNS}  # For each row that has been passed.
        self._dropped = {table: [np.zeros(0, np.int64)] for table in COLUMNS}
        self._reports = [np.zeros(0, np.uint32)]

    def step(self) -> bool:
        """Returns whether there was anything left to copy."""
        for table, kept in self._kept.items():
            if len(status := view(self.claims.status[table])[(first := len(kept)) :][:_SLICE]):
                kept.extend(wanted := status != FORGOTTEN)
                self._dropped[table].append(first + np.flatnonzero(~wanted))
                for rows, block in self.claims.columns.packed(table, first + np.flatnonzero(wanted)):
                    self._copy(table, rows, block)
                return True
        return False

    def _copy(self, table: str, rows: Numbers, block: bytes) -> None:
        old, new = self.claims.columns, self.columns
        first = len(new.keys[table])
        self._intake.wait(self._intake.expect([block]))
        new.reveal_all()
        for name, stamps in old.stamps[table].items():
            view(new.stamps[table][name])[first:] = view(stamps)[rows]
        self._reports.append(np.unique(view(self.claims.report[table])[rows]))
        if table == "ips":
            self._grow_subnets()
            native.run("link_kin", len(rows), native.address(new.layout), self._subnets.address, first, grain=len(rows))

    def _grow_subnets(self) -> None:
        self._subnets.grow(SUBNET_CELLS * len(self.claims.notes.subnet_numbers) - len(self._subnets))

    def finish(self) -> Column:
        """Takes over what has changed since it was copied. Returns the kernel's `Subnet`s for the new columns."""
        while self.step():
            pass
        self._grow_subnets()
        for table, kept in self._kept.items():
            old, new = self.claims.columns.stamps[table], self.columns.stamps[table]
            for name in old.keys() & {"status", "role"}:
                view(new[name])[:] = view(old[name])[view(kept).view(np.bool_)]
        return self._subnets

    def forgotten(self) -> int:
        """Returns how many rows have been forgotten since they were copied."""
        return sum(int(np.count_nonzero(view(own["status"]) == FORGOTTEN)) for own in self.columns.stamps.values())

    def renumber(self, table: str, rows: list[int] | Numbers) -> Numbers:
        """Returns the new numbers of these rows. Those that were dropped are left out."""
        old, self._dropped[table] = np.array(rows, np.int64), [np.concatenate(self._dropped[table])]
        old = old[view(self._kept[table]).view(np.bool_)[old]]
        return np.asarray(old - self._dropped[table][0].searchsorted(old))

    def reports(self) -> NDArray[np.uint32]:
        """Returns the numbers of the reports that the new rows name."""
        return np.concatenate(self._reports)
