"""Finds the columns in which an application counts or adds up its VMs and volumes, and holds a repair to them.

A repair keeps the VMs that the application has deleted, so its sums rightly differ from the application's. They are
compared with what the repaired database reads instead."""

import re
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from itertools import product
from typing import NamedTuple

from rollcall.database.session import Session, Table
from rollcall.maps.cloud import Reading

_NUMBER = re.compile(r"(tiny|small|medium|big)?int(eger|\d)?\b|numeric|decimal|real|double|float", re.IGNORECASE)
_UNITS = [Decimal(1024) ** power for power in (0, 1, 2, 3, -1)]
_MEASURES = {"vms": ("", "vcpus", "ram_mb"), "volumes": ("", "size_gb")}  # An empty one counts rows.
_SPARE_ROWS = 1000  # A table with so many more rows than twice the hosts and projects is about something else.

Values = Counter[Decimal]  # How many rows have each value but zero.
Columns = dict[tuple[str, str], Values]


class Total(NamedTuple):
    """One way of adding up what a map reads."""

    table: str
    measure: str
    by: str
    only_running: bool

    def __str__(self) -> str:
        what = f"{'running ' * self.only_running}{self.table}"
        return (f"the {self.measure} of {what}" if self.measure else f"the number of {what}") + (
            f" by {self.by}" * bool(self.by)
        )

    def of(self, reading: Reading, unit: Decimal = Decimal(1)) -> Values:
        totals = Counter[str]()
        for row in reading.rows[self.table].values():
            if (row[self.by] or not self.by) and (row["power"] == "running" or not self.only_running):
                totals[row[self.by]] += int(row[self.measure] or 0) if self.measure else 1
        return Counter(total * unit for total in totals.values() if total)


Sums = dict[tuple[str, str], list[tuple[Total, Decimal]]]  # By table and column, each total that it may be.


def numbers(session: Session, tables: dict[str, Table], reading: Reading) -> Columns:
    """Returns the values of each column that could hold a sum."""
    owners = {row[by] for rows in reading.rows.values() for row in rows.values() for by in ("host", "project")}
    found: Columns = {}
    for name, table in tables.items():
        ids = {*table.references, *(column for key in table.keys for column in key)}
        columns = [column for column, about in table.columns.items() if _NUMBER.match(about.type) and column not in ids]
        is_small = columns and int(session.value(f"SELECT count(*) FROM {table.sql}")) <= 2 * len(owners) + _SPARE_ROWS
        for column in columns if is_small else ():
            found[name, column] = _values(session, table, column)
    return found


def _values(session: Session, table: Table, column: str) -> Values:
    cells = (cell for (cell,) in session.texts(f"SELECT {session.name(column)} FROM {table.sql}"))
    return Counter(filter(None, (Decimal(cell) for cell in cells if re.fullmatch(r"-?\d+(\.\d+)?", cell))))


def infer(before: Columns, after: Columns, earlier: Reading, later: Reading) -> Sums:
    """Returns the columns that have changed between two dumps just as a total has. Other rows may have drifted."""
    changes = {key: (old - after[key], after[key] - old) for key, old in before.items() if after.get(key, old) != old}
    found: Sums = {}
    for total in _totals() if changes else ():
        old, new = total.of(earlier), total.of(later)
        for unit in _UNITS if total.measure else _UNITS[:1]:
            change = tuple(Counter({value * unit: n for value, n in side.items()}) for side in (old - new, new - old))
            for key in (key for key, own in changes.items() if own == change):
                found.setdefault(key, []).append((total, unit))
    return found


def _totals() -> Iterator[Total]:
    for table, measures in _MEASURES.items():
        for measure, by, only_running in product(measures, ("host", "project", ""), {False, table == "vms"}):
            yield Total(table, measure, by, only_running)


def stale(sums: Sums, session: Session, earlier: Reading, repaired: Reading) -> Iterator[tuple[str, str, str]]:
    """Yields each sum that the repair has left behind, with its table, its column and what shows that."""
    tables = session.tables()
    for (table, column), totals in sums.items():
        found = _values(session, tables[table], column)
        lacking = [total.of(repaired, unit) - total.of(earlier, unit) - found for total, unit in totals]
        if all(lacking):
            yield (
                table,
                column,
                f"{table}.{column} holds {totals[0][0]}, but after the repair no row has {min(lacking[0])}",
            )
