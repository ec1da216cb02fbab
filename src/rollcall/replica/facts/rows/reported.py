"""What agents have reported, now and in the recent past, and the ways to look it up."""

from collections.abc import Iterable
from itertools import chain
from math import inf
from typing import Literal

import msgspec
import numpy as np

from rollcall.model.rows import TYPED, ExportRow, IpRow
from rollcall.model.tables import COLUMNS, Key, Tables
from rollcall.replica import native
from rollcall.replica.columns.column import Column, Numbers, view
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim, claims_by_table
from rollcall.replica.facts.rows.origins import Origins
from rollcall.replica.facts.rows.state import Ending, Provenance
from rollcall.replica.facts.rows.volume_names import BY_VOLUME, VolumeNames
from rollcall.replica.facts.state import State

CURRENT, ENDED, FORGOTTEN = 0, 1, 2  # The rows of an entry that turned out to be void are forgotten at once.
JUDGED = ("vms", "ports", "ips", "volumes", "attachments")

# Each row of ips has a role. UNBOUND is a claim that no binding is known to match yet.
CLAIM, UNBOUND, BINDING, WITNESS = 0, 1, 2, 3
SUBNET_CELLS = 4  # Of the kernel's `Subnet`.
_ROLE_NAMES: tuple[Literal["claim", "binding", "witness"], ...] = ("claim", "claim", "binding", "witness")


class Notes(msgspec.Struct):
    """The part of `Claims` that is not columns."""

    reports: Origins = msgspec.field(default_factory=Origins)
    endings: dict[str, dict[int, Ending]] = msgspec.field(default_factory=lambda: {table: {} for table in COLUMNS})
    subnet_numbers: dict[str, int] = {}
    horizon: int = 0  # Rows that ended before this index are forgotten,
    kept: int = 0  # except for this many that a verdict needs.
    kept_checked: int = 0  # The fewest that there have been since the last review of them began,
    forgot_at: int = 0  # and the index at which it did.
    sweeps_from: int | None = None  # While the leader looks at the rows from this index to the horizon.
    sweeps: int = 0  # How many slices of that there have been.
    forgotten: int = 0  # Rows that compaction would free.
    dropped: dict[int, int] = {}  # When each resource that has lost all its claims was last seen. See `dropped`.
    dropped_floor: int = 0  # No other resource lost a claim that ended after this index,
    dropped_to: int = 0  # and none at all one that ended after this.
    outdated: dict[str, dict[Key, int]] = {}  # Those told of again, by a row not known to be newer than that.
    tell_orders: set[int] = set()  # Sources that have reported an address only as it was ordered. See `ordered`.


class Reported:
    def __init__(self, state: State, notes: Notes) -> None:
        self._state, self.notes = state, notes
        self.names = VolumeNames()
        self._subnets = Column("I")  # By number, the kernel's `Subnet`.
        self.subnet_names: list[str] = []  # Likewise.
        self._point(Columns(stamped=True))

    def _point(self, columns: Columns) -> None:
        self.columns, self.parent, self.children = columns, columns.parent, columns.children
        self.source, self.report, self.status = (
            {table: stamps[name] for table, stamps in columns.stamps.items()} for name in ("source", "report", "status")
        )
        self._not_current = {table: int(np.count_nonzero(view(status))) for table, status in self.status.items()}
        self.subnet, self.role = columns.stamps["ips"]["subnet"], columns.stamps["ips"]["role"]

    @claims_by_table
    def find(self, table: str, key: Key) -> list[Claim]:
        """Returns the current and ended rows that begin with `key`, oldest first.

        For a volume, those under any of its ids.
        """
        if key[0] in self.names.groups and table in BY_VOLUME:
            found = (claim for name in self.names.all(key[0]) for claim in self._find(table, (name, *key[1:])))
            return sorted(found, key=lambda claim: claim.number)
        return self._find(table, key)

    def _find(self, table: str, key: Key, by_parent: bool = False) -> list[Claim]:
        sources, ending, typed = self._state.fleet.sources, self.notes.endings[table].get, TYPED[table]
        return [
            Claim(number, typed(row), sources[source], _ROLE_NAMES[role], ending(number))
            for number, row, source, role in self.columns.look_up(table, key, by_parent)
        ]

    def exactly(self, table: str, key: Key) -> list[Claim]:
        """Returns what `find` does, but only under this one id of a volume."""
        return self._find(table, key)

    @claims_by_table
    def current(self, table: str, key: Key) -> list[Claim]:
        return [claim for claim in self.find(table, key) if not claim.ending]

    @claims_by_table
    def children_of(self, table: str, parent: str) -> list[Claim]:
        """Returns a VM's ports or attachments, or a port's claims on addresses; ended ones too."""
        return [claim for claim in self._find(table, (parent,), by_parent=True) if claim.role == "claim"]

    def held_for(self, port: str) -> list[Claim[IpRow]]:
        """Returns the addresses that the port may have, by a witness's word, ended ones too."""
        return [claim for claim in self._find("ips", (port,), by_parent=True) if claim.role == "witness"]

    def claimed_or_held_for(self, port: str) -> list[Claim[IpRow]]:
        return [claim for claim in self._find("ips", (port,), by_parent=True) if claim.role != "binding"]

    def bindings_to(self, port: str, since: float = inf, *, changed: bool = False) -> list[Claim[IpRow]]:
        """Returns the port's current bindings, and those that were removed after the log position `since`.

        With `changed`, it also returns those that were only changed after it.
        """
        rows = (claim for claim in self._find("ips", (port,), by_parent=True) if claim.role == "binding")
        recent = (c for c in rows if not c.ending or c.ending.log_index > since)
        return [c for c in recent if changed or not c.ending or c.ending.why != "changed"]

    def unused_exports(self) -> list[Claim[ExportRow]]:
        """Returns the current exports whose client reports no attachment of the volume. This scans both tables."""
        attached, exports = (
            np.flatnonzero(view(self.status[table]) == CURRENT) for table in ("attachments", "exports")
        )
        used = Index.of(self.columns.hashes("attachments", (0, 2), attached))
        return self.at("exports", exports[used.newest(self.columns.hashes("exports", (0, 2), exports)) < 0].tolist())

    @claims_by_table
    def at(self, table: str, numbers: Iterable[int]) -> list[Claim]:
        """Returns the rows with these numbers. Forgotten rows are left out."""
        status, endings, sources = self.status[table].cells, self.notes.endings[table], self._state.fleet.sources
        source, role, cast = self.source[table].cells, self.role.cells, table == "ips"
        kept = [number for number in numbers if status[number] != FORGOTTEN]
        return [
            Claim(n, row, sources[source[n]], _ROLE_NAMES[role[n]] if cast else "claim", endings.get(n))
            for n, row in zip(kept, map(TYPED[table], self.columns.rows(table, kept)), strict=True)
        ]

    @claims_by_table
    def alike(self, table: str, numbers: Iterable[int]) -> list[Claim]:
        """Returns these rows and all others with the same first column or address, and perhaps more.

        Each key's oldest row comes first.
        """
        index = self.columns.index[table]
        return self.at(
            table, chain.from_iterable(map(index.find, dict.fromkeys(map(index.keys.cells.__getitem__, numbers))))
        )

    def provenance(self, table: str, claim: Claim) -> Provenance:
        """Returns the report that brought this row."""
        return self.notes.reports[self.report[table][claim.number]]

    def numbers_of(self, table: str, source: Source, *, ended: bool = False) -> Numbers:
        """Returns the numbers of the source's current rows, or of its `ended` ones too.

        Reports' numbers ascend with rows', so it looks only at the source's own.
        """
        reports, own = view(self.report[table]), self.notes.reports.of_source(source.id)
        firsts = reports.searchsorted(own)
        counts = reports.searchsorted(own, "right") - firsts
        numbers = np.arange(counts.sum()) + (firsts - counts.cumsum() + counts).repeat(counts)
        return np.asarray(numbers[view(self.status[table])[numbers] <= (ENDED if ended else CURRENT)])

    def addresses_in(self, subnets: Iterable[str], first: int = 0, roles: Iterable[int] = range(4)) -> Numbers:
        """Returns the rows of ips in these subnets that have one of these roles, from row `first` on, in no order."""
        known, room = self.notes.subnet_numbers, len(self.role) - first
        if not room or not (numbers := [known[name] for name in subnets if name in known]):
            return np.zeros(0, np.int64)
        found, wanted = Column("Q", room + 1), (np.unique(numbers), first, sum(1 << role for role in roles))
        kinship = native.address(self.columns.layout), self._subnets.address
        native.run("walk_kin", len(wanted[0]), *kinship, *wanted, found.address, grain=len(numbers))
        return view(found)[1 : found[0] + 1].astype(np.int64)

    def rows_of(self, source: Source) -> Tables:
        return {table: self.columns.rows(table, self.numbers_of(table, source)) for table in COLUMNS}

    @property
    def rows(self) -> int:
        return sum(map(len, self.status.values()))

    def length(self, table: str) -> int:
        """Returns the number that the next row will get."""
        return len(self.status[table])

    def count(self, table: str) -> int:
        """Returns how many current rows the table has."""
        return len(self.status[table]) - self._not_current[table]
