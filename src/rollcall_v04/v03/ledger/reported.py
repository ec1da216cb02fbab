"""What agents have reported, now and in the recent past, and the ways to look it up."""

from collections.abc import Iterable
from itertools import chain
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from rollcall_v04.v03.ledger.column import Column, view
from rollcall_v04.v03.ledger.columns import PARENT_COLUMN, Columns, hash_key
from rollcall_v04.v03.ledger.hashing import BLANK, hash_text
from rollcall_v04.v03.ledger.index import Index
from rollcall_v04.v03.ledger.origins import Origins
from rollcall_v04.v03.ledger.state import Ending, Provenance, Source, State
from rollcall_v04.v03.model.tables import COLUMNS, Key, Row

CURRENT, ENDED, FORGOTTEN = 0, 1, 2
JUDGED = ("vms", "ports", "ips", "volumes", "attachments")

# Each row of ips has a role. UNBOUND is a claim that no binding is known to match yet.
CLAIM, UNBOUND, BINDING, WITNESS = 0, 1, 2, 3
_ROLE_NAMES: tuple[Literal["claim", "binding", "witness"], ...] = ("claim", "claim", "binding", "witness")


class Claim(NamedTuple):
    number: int
    row: Row
    source: Source
    role: Literal["claim", "binding", "witness"]
    ending: Ending | None


class Notes(msgspec.Struct):
    """The part of `Claims` that is not columns."""

    reports: Origins = msgspec.field(default_factory=Origins)
    endings: dict[str, dict[int, Ending]] = msgspec.field(default_factory=lambda: {table: {} for table in COLUMNS})
    subnet_numbers: dict[str, int] = {}
    horizon: int = 0  # Rows that ended before this index are forgotten,
    kept: int = 0  # except for this many that a verdict needs.
    kept_checked: int = 0  # The fewest that there have been since the last review of them began,
    forgot_at: int = 0  # and the index at which it did.
    review: int = 0  # The index from which that goes on, or 0 once it is over.
    forgotten: int = 0  # Rows that compaction would free.


class Reported:
    def __init__(self, state: State, notes: Notes) -> None:
        self._state, self.notes = state, notes
        self.columns = Columns()
        self.source = {table: Column("I") for table in COLUMNS}
        self.report = {table: Column("I") for table in COLUMNS}
        self.status = {table: Column("B") for table in COLUMNS}
        self.parent = {table: Column("Q") for table in PARENT_COLUMN}
        self.subnet, self.role = Column("I"), Column("B")
        self.children = {table: Index(self.parent[table], skip=BLANK) for table in PARENT_COLUMN}

    def row_columns(self, table: str) -> dict[str, Column]:
        named = {"source": self.source[table], "report": self.report[table], "status": self.status[table]}
        return named | {"subnet": self.subnet, "role": self.role} if table == "ips" else named

    def stored(self) -> dict[str, Column]:
        own = {f"{table}.{name}": column for table in COLUMNS for name, column in self.row_columns(table).items()}
        return self.columns.stored() | own

    def find(self, table: str, key: Key) -> list[Claim]:
        """Current and ended rows that begin with `key`, oldest first."""
        numbers = self.columns.index[table].find(hash_key(table, key))
        return [claim for claim in self.at(table, numbers) if claim.row[: len(key)] == key] if numbers else []

    def current(self, table: str, key: Key) -> list[Claim]:
        return [claim for claim in self.find(table, key) if not claim.ending]

    def children_of(self, table: str, parent: str) -> list[Claim]:
        """A VM's ports or attachments, or a port's claims on addresses; ended ones too."""
        numbers = self.children[table].find(hash_text(parent))
        column = PARENT_COLUMN[table]
        return [claim for claim in self.at(table, numbers) if claim.row[column] == parent and claim.role == "claim"]

    def at(self, table: str, numbers: Iterable[int]) -> list[Claim]:
        """Forgotten rows are left out."""
        status, endings, sources = self.status[table].cells, self.notes.endings[table], self._state.sources
        source, role, cast = self.source[table].cells, self.role.cells, table == "ips"
        kept = [number for number in numbers if status[number] != FORGOTTEN]
        return [
            Claim(n, row, sources[source[n]], _ROLE_NAMES[role[n]] if cast else "claim", endings.get(n))
            for n, row in zip(kept, self.columns.rows(table, kept), strict=True)
        ]

    def alike(self, table: str, numbers: Iterable[int]) -> list[Claim]:
        """These rows and all others with the same first column or address, and perhaps more. Oldest first for each."""
        index = self.columns.index[table]
        return self.at(
            table, chain.from_iterable(map(index.find, dict.fromkeys(map(index.keys.cells.__getitem__, numbers))))
        )

    def accompanied(self, table: str, numbers: list[int]) -> set[int]:
        """Those of these rows that may share their first column or address with another."""
        index, rows = self.columns.index[table], np.array(numbers, np.int64)
        return set(rows[(index.before(rows) >= 0) | (index.newest(view(index.keys)[rows]) != rows)].tolist())

    def provenance(self, table: str, claim: Claim) -> Provenance:
        return self.notes.reports[self.report[table][claim.number]]

    def numbers_of(self, table: str, source: Source) -> list[int]:
        """The source's current rows. This scans the table."""
        numbers = np.flatnonzero(view(self.source[table]) == source.id)
        return list(numbers[view(self.status[table])[numbers] == CURRENT].tolist())

    @property
    def rows(self) -> int:
        return sum(map(len, self.status.values()))

    def count(self, table: str) -> int:
        return len(self.status[table]) - int(np.count_nonzero(view(self.status[table])))
