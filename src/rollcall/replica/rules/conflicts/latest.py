"""Never backwards: which of several hosts' rows for one resource may count, and which is shown.

Hosts report at their own pace, so the row that is still current can be older news than one that has ended.
"""

from heapq import heappop, heappush
from itertools import groupby
from math import inf
from typing import NamedTuple

from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import Reported

_Place = tuple[int, int]  # In the log: an entry's index, then a row's number, since one entry can hold many reports.


class _Latest:
    """The latest of many moments, leaving out those of any one source. It is -1 if there is none."""

    __slots__ = ("_first", "_second", "_source")

    def __init__(self) -> None:
        self._source, self._first, self._second = -1, -1.0, -1.0

    def add(self, source: int, moment: float) -> None:
        if source != self._source:
            self._second = max(self._second, min(self._first, moment))
        if moment > self._first:
            self._source, self._first = source, moment

    def but(self, source: int) -> float:
        return self._second if source == self._source else self._first


def overtaken(reported: Reported, table: str, rows: list[Claim]) -> list[tuple[Claim, int]]:
    """Returns the current claims whose host has answered no call since another host's claim ended, with the index of
    that."""
    claims = [claim for claim in rows if claim.role == "claim" and not (table == "ips" and claim.row.shared == "true")]
    ends = _Latest()
    for claim in claims:
        if claim.ending and claim.ending.why != "changed":
            ends.add(claim.source.id, claim.ending.log_index)
    current = ((claim, int(ends.but(claim.source.id))) for claim in claims if not claim.ending)
    return [(claim, ended) for claim, ended in current if ended and ended >= claim.source.round]


def _seen(claim: Claim) -> int:
    return claim.ending.after if claim.ending else claim.source.round


class _Sighting(NamedTuple):
    claim: Claim
    told: int  # The index of the report that first had it. It began before that,
    seen: int  # and was there after the call with this index.
    ended: float

    @property
    def place(self) -> _Place:
        return self.told, self.claim.number


class _Returns:
    """A row that outlasts a later one is shown again. Its VM may have left and come back between two of its host's
    reports, so it may then stand for a stay that began at any time before it ended."""

    def __init__(self, earlier: list[tuple[_Sighting, bool]]) -> None:
        self._earlier, self._passed = earlier, 0  # The rows before that place have outlasted one, or never will.
        self._ends: list[tuple[float, int]] = []  # A heap of the rows' ends, with their places.
        self._shown, self._any = _Latest(), _Latest()  # The ends of those that have outlasted one.

    def add(self, sighting: _Sighting, showable: bool) -> None:
        if sighting.claim.ending:
            heappush(self._ends, (sighting.ended, len(self._earlier)))
        self._earlier.append((sighting, showable))

    def hold_back(self, new: _Sighting) -> bool:
        while self._ends and self._ends[0][0] < new.told:
            ended, place = heappop(self._ends)
            for old, showable in self._earlier[self._passed : place]:
                for ends in (self._any, self._shown)[: 1 + showable] if old.ended > ended else ():
                    ends.add(old.claim.source.id, old.ended)
            self._passed = max(self._passed, place)
        source = new.claim.source.id
        return new.seen <= new.told and (self._shown.but(source) >= new.seen or self._any.but(source) >= new.told)


def latest(reported: Reported, table: str, rows: list[Claim]) -> Claim | None:
    """Returns the claim to show. It was there after every row that a read may have shown had begun."""
    claims = [claim for claim in rows if claim.role == "claim"]
    if len(claims) < 2:
        return claims[0] if claims else None
    current = [claim for claim in claims if not claim.ending]
    if len(current) == 1 and not overtaken(reported, table, claims):
        return current[0]
    candidates = _showable(reported, table, claims)
    while True:
        shown = candidates[-1].claim
        # A copy that came earlier may have outlasted it.
        if not (candidates := [each for each in candidates if shown.ending and each.seen > shown.ending.log_index]):
            return shown


def _showable(reported: Reported, table: str, claims: list[Claim]) -> list[_Sighting]:
    """The rows that are known to be later than all that a read may have shown before they were told, oldest first.

    Reports and answers only ever add to these, so every row that was shown is among them, and nothing is recorded.
    See journal/second-reading.md."""
    earlier: list[tuple[_Sighting, bool]] = []
    stays: dict[int, tuple[Claim, _Place]] = {}  # By source: its last row, and where that stay was first told.
    returns, rivals = _Returns(earlier), earlier[:]
    for _, own in groupby(claims, lambda claim: claim.source.id):
        run = []
        for claim in own:
            told = reported.provenance(table, claim).log_index
            sighting = _Sighting(claim, told, _seen(claim), claim.ending.log_index if claim.ending else inf)
            last, since = stays.get(claim.source.id, (claim, sighting.place))
            since = since if last.ending and last.ending.why == "changed" else sighting.place
            stays[claim.source.id] = claim, since
            run.append((sighting, _follows(sighting, since, rivals) and not returns.hold_back(sighting)))
        rivals += run
        for each in run:
            returns.add(*each)
    return [sighting for sighting, showable in earlier if showable]


def _follows(new: _Sighting, since: _Place, rivals: list[tuple[_Sighting, bool]]) -> bool:
    """A further state of a stay, told of `since`, follows a copy that came meanwhile only once it has outlasted it.

    It drops the `rivals` that can hold back no later row either."""
    for place in reversed(range(len(rivals))):
        old, showable = rivals[place]
        if old.told < new.seen and old.place < since:
            break
        undecided = old.ended >= new.told  # While a row is current, any answer of its host may make it showable.
        if not (showable or undecided):
            del rivals[place]
        elif old.claim.source is not new.claim.source and old.ended >= new.seen:
            return False
    return True


def needed(reported: Reported, table: str, rows: list[Claim], spent: set[int]) -> set[int]:
    """Returns the numbers of the rows that history must keep, so that dropping the `spent` ones shows no earlier
    row."""
    claims = [claim for claim in rows if claim.role == "claim"]
    if not spent or all(claim.number in spent for claim in claims):
        return set()

    def front(rows: list[Claim]) -> tuple[Claim, Claim]:
        newest = _showable(reported, table, rows)[-1].claim
        return newest, latest(reported, table, rows) or newest

    now = front(claims)
    kept = {claim.number for claim in now}
    # A row that is not shown may be what holds another back.
    then = front([claim for claim in claims if claim.number in kept or claim.number not in spent])
    return kept if then == now else spent
