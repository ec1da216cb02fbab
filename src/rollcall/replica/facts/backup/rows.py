"""The backup's rows. They never meet agents' rows in one table, so they cannot overwrite one.

Its parts are indexed as they come, but no row of it can be read until all are in.
"""

from itertools import chain
from typing import Any

import msgspec
import numpy as np

from rollcall.model.rows import TYPED, HostRow, SubnetRow
from rollcall.model.tables import COLUMNS, Key
from rollcall.replica import native
from rollcall.replica.columns.column import Numbers
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.intake import DISTINCT, ROWS_WITH, Intake, Parcel, Pick
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.claim import rows_by_table
from rollcall.replica.facts.rows.reported import Reported
from rollcall.replica.facts.rows.volume_names import BY_VOLUME

_HOLDERS = [Pick(DISTINCT, table, COLUMNS[table].index("host")) for table in ("vms", "ports", "volumes", "attachments")]
_PICKS = Pick(ROWS_WITH, "hosts"), Pick(ROWS_WITH, "subnets"), *_HOLDERS
_summaries = msgspec.msgpack.Decoder(tuple[list[HostRow], list[SubnetRow], list[str], list[str], list[str], list[str]])


class _Coming:
    """Columns that nothing reads yet."""

    def __init__(self, parts: dict[int, bytes]) -> None:
        self.columns = Columns()
        self.intake = Intake(self.columns, _PICKS)
        self.parcels: dict[int, Parcel] = {number: self.intake.expect([part]) for number, part in parts.items()}
        self._survey: tuple[native.Errand, np.ndarray] | None = None

    def expect(self, number: int, block: bytes) -> None:
        if self._survey:  # The entry that was to finish it has been void.
            self._survey[0].wait()
            self._survey = None
        self.parcels[number] = self.intake.expect([block])

    def survey(self) -> tuple[native.Errand, np.ndarray]:
        """Once every part is in the columns."""
        if not self._survey:
            self.columns.reveal_all()
            self._survey = (errand := native.Errand()), self.columns.find_places(errand)
            errand.start()
        return self._survey


def preview(parts: dict[int, bytes]) -> _Coming:
    """Returns a whole backup with its parts indexed, so that its columns can be read at once."""
    coming = _Coming(dict(sorted(parts.items())))
    for parcel in coming.parcels.values():
        coming.intake.wait(parcel)
    coming.survey()[0].wait()
    return coming


class Backup:
    def __init__(self, topology: Topology, claims: Reported) -> None:
        self._topology, self._claims = topology, claims
        self.columns = Columns()
        self.telling: Numbers = np.zeros(0, np.int64)  # Addresses that show all its subnets, and where they have ports.
        self.parts: dict[int, bytes] = {}  # Those that are saved, until all are.
        self._coming: _Coming | None = None

    def expect(self, number: int, block: bytes) -> None:
        """Starts indexing a part that may be about to be added."""
        coming = self._coming = self._coming or _Coming(self.parts)
        if number not in coming.parcels:
            coming.expect(number, block)

    def foresee(self, rows: dict[str, int]) -> None:
        if rows:
            self._coming = self._coming or _Coming(self.parts)
            self._coming.columns.foresee(rows)

    def pump(self) -> None:
        if self._coming:
            self._coming.intake.pump()

    def can_finish(self) -> bool:
        """Returns whether `finish` would not have to wait. Every part must be expected by now."""
        return not self._coming or (self._coming.intake.pump() and self._coming.survey()[0].done)

    def add(self, number: int, block: bytes) -> None:
        """Saves one part. It need not be indexed yet, so it holds up no entry behind it."""
        self.expect(number, block)
        assert self._coming
        self.parts[number] = block
        if self._coming.parcels[number].blocks[0] != block:  # Another came first, in an entry that was void.
            self._coming = _Coming(self.parts)

    def finish(self) -> None:
        """Makes the backup's rows readable, and gives its hosts and subnets to the topology.

        Every part must have been added.
        """
        if not (coming := self._coming) or coming.parcels.keys() != self.parts.keys():  # It may hold a void part.
            coming = _Coming(self.parts)
        for parcel in map(coming.parcels.__getitem__, self.parts):
            hosts, subnets, *holders = _summaries.decode(coming.intake.wait(parcel).summary(parcel.number))
            self._topology.take_backup(hosts, [*chain(*holders), *(row.registrar for row in subnets)], subnets)
        errand, marks = coming.survey()
        errand.wait()
        self.columns, self.telling, self.parts, self._coming = coming.columns, np.flatnonzero(marks), {}, None

    def restore(self, columns: Columns, telling: Numbers, parts: dict[int, bytes]) -> None:
        """Takes over the rows and parts of a snapshot."""
        self.columns, self.telling, self.parts = columns, telling, parts

    @rows_by_table
    def find(self, table: str, key: Key) -> list[Any]:
        """Returns the rows that begin with this key.

        They are sorted, because the backup's parts may arrive in any order. A volume's safer row comes first.

        The id that a volume goes by also finds the rows under its others, as when two have one `backend_id`.
        """
        ids = self._claims.names.all(key[0]) if key and table in BY_VOLUME else ()
        keys = [(id, *key[1:]) for id in ids] if len(ids) > 1 and ids[0] == key[0] else [key]
        found = sorted(map(TYPED[table], {row for each in keys for row in self.columns.find(table, each)}))
        return sorted(found, key=lambda row: row.multiattach == "true") if table == "volumes" else found

    def by_parent(self, table: str) -> Index:
        return self.columns.children[table]

    @rows_by_table
    def children(self, table: str, parent: str) -> list[Any]:
        """Returns a VM's ports or attachments, or a port's addresses."""
        return sorted(TYPED[table](found[1]) for found in self.columns.look_up(table, (parent,), by_parent=True))

    def go_on_from(self, preview: _Coming) -> None:
        """Keeps the preview's index for the same parts, which are about to be added."""
        self._coming = preview

    def clear(self) -> None:
        self.columns, self.telling, self.parts, self._coming = Columns(), self.telling[:0], {}, None
        self._topology.drop_backup()
