"""One machine's rows, with a digest and indexes that a change updates in time proportional to its size."""

from collections.abc import Iterable, Mapping
from itertools import repeat

from xxhash import xxh3_64_intdigest, xxh3_128_intdigest

from rollcall.model.made_up import attribute
from rollcall.model.protocol.agent import EMPTY_DIGEST
from rollcall.model.request_ids import MADE_WITH
from rollcall.model.tables import COLUMNS, Row, Tables, make_row, row_fields

INDEX_FROM_ROWS = 1024  # Reading through a smaller table takes microseconds, and needs no memory.
_MODULUS = 1 << 128
_SEEDS = {table: xxh3_64_intdigest(table.encode()) for table in COLUMNS}
# The leading columns that stay the same while a thing stays on its machine, and the most selective of them.
_IDENTITY = {"ips": (3, 1), "attachments": (2, 0), "exports": (3, 0), "links": (2, 1)}

Identity = tuple[str, Row]


def weigh(tables: Mapping[str, Iterable[Row]]) -> int:
    """The sum of the rows' hashes: order cannot matter, and a row can be taken out again."""
    return sum(
        sum(map(xxh3_128_intdigest, map(str.encode, map("\0".join, rows)), repeat(_SEEDS[table])))
        for table, rows in tables.items()
    )


def digest(weight: int) -> bytes:
    weight %= _MODULUS
    return weight.to_bytes(16, "big") if weight else EMPTY_DIGEST


def count(tables: Tables) -> int:
    return sum(map(len, tables.values()))


def identity(table: str, row: Row) -> Identity:
    return table, row[: _IDENTITY.get(table, (1, 0))[0]]


class Rows:
    def __init__(self) -> None:
        # Dictionaries keep the collector's order, in which neighbours share strings and so compress well.
        self.tables: dict[str, dict[Row, None]] = {table: {} for table in COLUMNS}
        self.weight = 0
        self._indexes: dict[str, dict[int, dict[str, list[Row]]]] = {}

    def has(self, table: str, row: Row) -> bool:
        return row in self.tables[table]

    def has_as_ordered(self, table: str, row: Row) -> bool:
        """Not every machine can keep a VM's `made_with`, and one may add what it cannot see."""
        forms = row, make_row(table, row_fields(table, row) | {MADE_WITH: ""})
        if any(self.has(table, each) for each in forms):
            return True
        column = _IDENTITY.get(table, (1, 0))[1]
        here = self.find(table, column, row[column]) if table in ("vms", "ports", "ips") else ()
        return any(make_row(table, row_fields(table, each) | {"unseen": ""}) in forms for each in here)

    def says(self, name: str) -> list[str]:
        """The words of this attribute of the machine's own row."""
        return [word for host in self.tables["hosts"] for word in attribute(host, name).split()]

    def has_identity(self, wanted: Identity) -> bool:
        return bool(self.with_identity(wanted))

    def with_identity(self, wanted: Identity) -> list[Row]:
        table, leading = wanted
        column = _IDENTITY.get(table, (1, 0))[1]
        return [row for row in self.find(table, column, leading[column]) if row[: len(leading)] == leading]

    def find(self, table: str, column: int, value: str) -> list[Row]:
        rows = self.tables[table]
        if len(rows) < INDEX_FROM_ROWS:
            return [row for row in rows if row[column] == value]
        indexes = self._indexes.setdefault(table, {})
        if column not in indexes:
            index = indexes[column] = {}
            for row in rows:
                index.setdefault(row[column], []).append(row)
        return list(indexes[column].get(value, ()))

    def add(self, tables: Tables) -> Tables:
        """Return those that were new."""
        added: Tables = {}
        for table, rows in tables.items():
            present = self.tables[table]
            new = dict.fromkeys([row for row in rows if row not in present] if present else rows)
            if new:
                added[table] = list(new)
                present.update(new)
                for column, index in self._indexes.get(table, {}).items():
                    for row in new:
                        index.setdefault(row[column], []).append(row)
        self.weight += weigh(added)
        return added

    def remove(self, tables: Tables) -> Tables:
        """Return those that were there."""
        removed: Tables = {}
        for table, rows in tables.items():
            present = self.tables[table]
            for row in rows:
                if row in present:
                    del present[row]
                    removed.setdefault(table, []).append(row)
                    self._unindex(table, row)
        self.weight -= weigh(removed)
        return removed

    def compare(self, other: Tables) -> tuple[Tables, Tables]:
        """The rows that are only here, and those that are only in `other`."""
        here: Tables = {}
        there: Tables = {}
        for table, mine in self.tables.items():
            theirs = dict.fromkeys(other.get(table, ()))
            if only_mine := [row for row in mine if row not in theirs]:
                here[table] = only_mine
            if len(mine) - len(only_mine) != len(theirs):
                there[table] = [row for row in theirs if row not in mine]
        return here, there

    def _unindex(self, table: str, row: Row) -> None:
        for column, index in self._indexes.get(table, {}).items():
            index[row[column]].remove(row)
            if not index[row[column]]:
                del index[row[column]]
