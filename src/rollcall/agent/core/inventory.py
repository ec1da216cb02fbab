"""The machine as last scanned, and a journal of the steps that led there.

A *version* counts steps. Each step notes the digest before it, so whichever recent state a store holds, the agent can
find it by its digest and send just what happened since.
"""

from collections import Counter, deque
from dataclasses import dataclass, field
from itertools import compress, groupby, islice
from math import inf

from rollcall.agent.core.holds import Holds
from rollcall.agent.core.rows import Identity, Rows, count, digest, identity, weigh
from rollcall.model import blocks
from rollcall.model.machine import FREEING, MAX_GAP_S, Change, Scan, Why
from rollcall.model.made_up import any_made_up
from rollcall.model.protocol.agent import Departure
from rollcall.model.tables import Row, Tables
from rollcall.model.travellers import travellers

MAX_JOURNAL_ROWS = 200_000
KEEP_ACKNOWLEDGED_S = 60.0  # A store that replaces the one which acknowledged a migration may still need to hear of it.
PREPARED_ROWS = blocks.BLOCK_ROWS
_Cause = tuple[Why, str]  # With the destination.
_NO_CAUSE: _Cause = "", ""


@dataclass(slots=True)
class _Step:
    at: float
    before: bytes
    told: Change  # As the collector told it. It may name rows that no scan saw.
    removed: Tables
    added: Tables
    first_told: int | None = None  # The version of the first difference that had it. 0: it is older than this process.

    @property
    def size(self) -> int:
        return 1 + count(self.told.removed) + count(self.told.added)


@dataclass(slots=True)
class Difference:
    """In blocks, ready for a report."""

    added: list[bytes] = field(default_factory=list)
    removed: list[bytes] = field(default_factory=list)
    departures: list[Departure] = field(default_factory=list)

    def __bool__(self) -> bool:
        return bool(self.added or self.removed or self.departures)


class Inventory:
    def __init__(self) -> None:
        self.rows = Rows()
        self.version = 0
        self.legacy: list[str] = []
        self.made_up = False  # Whether any row so far has had an id that is made up.
        self.holds = Holds()
        self.is_watching = False  # The last scan showed the machine.
        self.whole_since = -inf  # Every store has been told, or will be, of each row that has left since then.
        self._dropped_at = -inf  # The time of the last step that the journal has dropped.
        self._loaded = False
        self._steps: deque[_Step] = deque()
        self._journal_rows = 0
        self._prepared: list[tuple[Tables, bytes]] = []
        self._prepared_version = 0

    @property
    def digest(self) -> bytes:
        return digest(self.rows.weight)

    @property
    def oldest(self) -> int:
        """The earliest version that the journal reaches back to."""
        return self.version - len(self._steps)

    def apply(self, scan: Scan, at: float) -> None:
        self.legacy = sorted(scan.legacy)
        self.holds.begin(scan, at, self.is_watching)
        if scan.lost_events or scan.unwatched or not self.is_watching:
            self.whole_since = max(self.whole_since, at - (0 if scan.lost_events else scan.recalls_s))
        if scan.journal_s is not None:
            self.whole_since = max(self.whole_since, at - scan.journal_s)
        self.is_watching = self.is_watching if scan.whole is None else any(scan.whole.values())
        if scan.whole is not None or scan.changes:
            self._take(scan, at)
        for change in scan.maybe_left:
            self.holds.renew(change, self.version, at)
        self.holds.expire(at)

    def _take(self, scan: Scan, at: float) -> None:
        seen = [scan.whole or {}, *(side for change in scan.changes for side in (change.removed, change.added))]
        self.made_up = self.made_up or any(map(any_made_up, seen))
        if not self._loaded:
            if scan.whole is not None:
                self._load(scan.whole, scan.changes, at)
            return
        # An empty scan was no beginning, so this one may bring the machine's history.
        old = scan.whole is not None and not (self.version or self.rows.weight)
        for change in scan.changes:
            self._step(change, at, first_told=0 if old else None)
        if scan.whole is not None:
            gone, new = self.rows.compare(scan.whole)
            if gone or new:
                self._step(Change(gone, new), at)

    def forget(self, acknowledged: int, now: float) -> None:
        """Drop the holds that are over, the steps that nobody needs, and the oldest ones beyond the journal's bound."""
        self.holds.acknowledged = acknowledged
        needed = min(acknowledged, self.holds.first_step)
        while self._steps and (
            self._journal_rows > MAX_JOURNAL_ROWS
            or (self.oldest < needed and self._steps[0].at + KEEP_ACKNOWLEDGED_S < now)
        ):
            if self.oldest >= self.holds.first_step:
                self.holds.doubt(now)
            self._dropped_at = self._steps[0].at
            self._journal_rows -= self._steps.popleft().size
        self.holds.expire(now)
        if self._prepared_version < self.oldest:
            self.drop_prepared()

    def watched_s(self, heard: int, now: float) -> float:
        """Returns how far back a report leaves no row untold, for a store that has heard of the steps before this."""
        if heard < self.oldest:
            self.whole_since = max(self.whole_since, self._dropped_at)
        return min(now - self.whole_since, MAX_GAP_S)

    def locate(self, wanted: bytes, not_before: int) -> int | None:
        """The earliest version with this digest: a later one would hide what came and went in between."""
        start = max(not_before, self.oldest)
        for version, step in enumerate(self._since(start), start):
            if step.before == wanted:
                return version
        return self.version if wanted == self.digest else None

    def since(self, version: int) -> Difference:
        if version == self.version:
            return Difference()
        added, removed = self._net(version)
        return Difference(blocks.encode(added), blocks.encode(removed), self._departures(version, removed))

    def resume(self, version: int, heard: int) -> Difference:
        """For a store whose digest is that of this version, and that has heard of every step before `heard`. The
        journal may lack arrivals, so the digest does not show that the store has heard of a departure."""
        start = max(heard, self.oldest)
        unheard = (at for at, step in enumerate(self._since(start), start) if step.told.why)
        added, removed = self._net(version)
        held = max(min(version, self.holds.first_step), start)
        departures = self._departures(min(version, int(held), next(unheard, version)), removed)
        return Difference(blocks.encode(added), blocks.encode(removed), departures)

    def against(self, held: Tables) -> Difference:
        added, removed = self.rows.compare(held)
        return Difference(blocks.encode(added), blocks.encode(removed), self._departures(self.oldest, removed))

    def everything(self) -> Difference:
        return Difference(self._all_blocks(), [], self._departures(self.oldest, {}))

    def prepare(self) -> None:
        """While nobody waits, do the slow part of a first report and of a registrar's first bind."""
        tables = {table: list(rows) for table, rows in self.rows.tables.items() if rows}
        parts = [tables]
        if count(tables) > PREPARED_ROWS:
            parts = [
                {table: rows[start : start + PREPARED_ROWS]}
                for table, rows in tables.items()
                for start in range(0, len(rows), PREPARED_ROWS)
            ]
        self._prepared = [each for part in parts for each in blocks.fitted(part)]
        self._prepared_version = self.version
        self.rows.find("ips", 1, "")

    def drop_prepared(self) -> None:
        self._prepared = []

    def _all_blocks(self) -> list[bytes]:
        if not self._prepared:
            return blocks.encode(self.rows.tables)
        if self._prepared_version == self.version:
            return [block for _, block in self._prepared]
        added, removed = self._net(self._prepared_version)
        gone = {table: set(rows) for table, rows in removed.items()}
        return [_without(block, part, gone) for part, block in self._prepared] + blocks.encode(added)

    def _load(self, whole: Tables, history: list[Change], at: float) -> None:
        """Run the machine's history backwards, so that a restarted agent recognises the digest that the store holds.

        A history with gaps gives digests that match nothing, which only costs a `Recall`.
        """
        self._loaded = True
        self.rows.add(whole)
        moved = [weigh(change.added) - weigh(change.removed) for change in history]
        weight = self.rows.weight - sum(moved)
        for change, by in zip(history, moved, strict=True):
            self.holds.follow(change, {}, self.version, at)
            self._note(_Step(at, digest(weight), change, change.removed, change.added, 0))
            weight += by

    def _step(self, change: Change, at: float, first_told: int | None = None) -> None:
        before = self.digest
        removed = self.rows.remove(change.removed)
        self.holds.follow(change, removed, self.version, at)
        self._note(_Step(at, before, change, removed, self.rows.add(change.added), first_told))

    def _note(self, step: _Step) -> None:
        self._steps.append(step)
        self._journal_rows += step.size
        self.version += 1

    def _since(self, version: int) -> list[_Step]:
        return list(islice(reversed(self._steps), self.version - version))[::-1]

    def _net(self, version: int) -> tuple[Tables, Tables]:
        balance: dict[str, Counter[Row]] = {}
        for step in self._since(version):
            for table, rows in step.removed.items():
                balance.setdefault(table, Counter()).subtract(rows)
            for table, rows in step.added.items():
                balance.setdefault(table, Counter()).update(rows)
        added = {table: [row for row, net in rows.items() if net > 0] for table, rows in balance.items()}
        removed = {table: [row for row, net in rows.items() if net < 0] for table, rows in balance.items()}
        return added, removed

    def _departures(self, version: int, removed: Tables) -> list[Departure]:
        if version == self.version:
            return []
        causes, left = self._leavers(version)
        in_base = {(table, row) for table, rows in removed.items() for row in rows}
        outdated = self._before_the_base(version, set(removed.get("vms", ())))
        leavers: list[tuple[_Cause, int, str, Row]] = []
        for (table, row), (thing, first_told) in left.items():
            if table == "vms" and row in outdated:
                continue
            cause = causes.get(thing, _NO_CAUSE)
            if (cause[0] or (table, row) not in in_base) and not self.rows.has_identity(thing):
                leavers.append((cause, first_told, table, row))
        departures = []
        for ((why, destination), first_told), run in groupby(leavers, key=lambda leaver: leaver[:2]):
            tables: Tables = {}
            for _, _, table, row in run:
                tables.setdefault(table, []).append(row)
            departures.append(Departure(why, blocks.encode(tables), first_told, destination))
        return departures

    def _before_the_base(self, version: int, base: set[Row]) -> set[Row]:
        """The states of these VMs that came before the one which the store holds, or before a return to it.
        The store would take them for later ones."""
        states: dict[str, set[Row]] = {}
        outdated: set[Row] = set()
        for step in self._since(version) if base else ():
            for row in step.told.removed.get("vms", ()):
                states.setdefault(row[0], set()).add(row)
                outdated.discard(row)
            for row in base.intersection(step.told.added.get("vms", ())):
                outdated |= states.get(row[0], set()) - {row}
        return outdated

    def _leavers(self, version: int) -> tuple[dict[Identity, _Cause], dict[tuple[str, Row], tuple[Identity, int]]]:
        """Why each thing last left; and the rows that left, oldest first, with when that was first told.

        A cause belongs to the thing, not the row: a VM that migrates leaves as a row that the store never saw.
        """
        causes: dict[Identity, _Step] = {}
        left: dict[tuple[str, Row], tuple[Identity, int]] = {}
        for step in self._since(version):
            if step.first_told is None:
                step.first_told = self.version
            for table, rows in step.told.removed.items():
                for row in rows:
                    thing, has_left_before = identity(table, row), left.pop((table, row), None)
                    left[table, row] = thing, step.first_told
                    if step.told.why:
                        causes[thing] = step
                    elif (earlier := causes.get(thing)) and _is_outdated(earlier, step, bool(has_left_before)):
                        del causes[thing]
            for table, rows in step.told.added.items():
                for row in rows:
                    causes.pop(identity(table, row), None)
        return {thing: (step.told.why, step.told.destination) for thing, step in causes.items()}, left


def _is_outdated(cause: _Step, later: _Step, is_same_row: bool) -> bool:
    """Whether a thing that was freed may have come back untold, since it leaves again with no cause.

    A change may name just an id. The same scan then finds the whole row gone, and that is no second departure.
    """
    is_second = is_same_row or later.at != cause.at or later.first_told == 0
    went_along = cause.told.why == "detached" and bool(travellers(later.told.removed))
    return cause.told.why in FREEING and (is_second or went_along)


def _without(data: bytes, part: Tables, gone: dict[str, set[Row]]) -> bytes:
    """Cut rows out of `data`, the block made from `part`. Their strings stay in its pool, which is harmless."""
    places = {
        table: list(compress(range(len(rows)), map(gone[table].__contains__, rows)))
        for table, rows in part.items()
        if table in gone
    }
    if not any(places.values()):
        return data
    block = blocks.unpack(data)
    tables = dict(block.tables)
    for table, found in places.items():
        codes = bytearray(tables[table])
        size = len(codes) // len(part[table])
        for place in reversed(found):
            del codes[place * size : (place + 1) * size]
        tables[table] = bytes(codes)
    return blocks.pack(blocks.Block(block.pool, {table: codes for table, codes in tables.items() if codes}))
