"""What the rows of a VM, or of a port with no VM, say of how it left. Nothing is counted.

Reports of different hosts come in any order. So one end is *surely before* another only by one host's own order, or if
a roll call lies between them.
"""

from collections.abc import Callable
from typing import NamedTuple

from rollcall.model.travellers import POWER, Traveller
from rollcall.replica.facts.rows import dropped
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import Reported
from rollcall.replica.facts.state import State

NO_CAUSE = ("", "detached")


class Leaving(NamedTuple):
    """When something left. The default is for what had left before any host reported it."""

    after: int = 0  # It was still there at the call with this index.
    told: int = 0  # The index of the report that told of it,
    host: str = ""  # from this host.


class _Visit(NamedTuple):
    """One host's unbroken line of rows."""

    first: Claim
    last: Claim
    power: str
    is_left_behind: bool = False  # It is only the definition of one that migrated.

    @property
    def why(self) -> str | None:
        return self.last.ending.why if self.last.ending else None

    @property
    def is_migration(self) -> bool:
        """A visit ends as `changed` only where it left its definition behind."""
        was_leaving = self.power == "migrating-out" and self.why not in (None, "deleted")
        return was_leaving or self.why in ("migrated", "changed")

    @property
    def has_id(self) -> bool:
        return bool(self.last.ending and self.last.ending.migration)

    @property
    def awaits_landing(self) -> bool:
        """Its migration has an id, which no arrival has had."""
        return bool(self.last.ending and self.last.ending.migration and not self.last.ending.landed)

    @property
    def destination(self) -> str:
        return self.last.ending.destination if self.last.ending else ""

    @property
    def leaving(self) -> Leaving:
        end = self.last.ending
        return Leaving(end.after, end.log_index, self.last.source.host) if end else Leaving()

    def is_surely_before(self, other: "_Visit") -> bool:
        if self.why is None:
            return False
        if self.last.source.host == other.last.source.host:
            return (self.leaving.told, self.last.number) <= (other.leaving.told, other.last.number)
        return self.leaving.told <= other.leaving.after


class Travels:
    """`rows` are all of the traveller's own."""

    def __init__(self, state: State, claims: Reported, table: str, name: str, rows: list[Claim]) -> None:
        self._state, self._claims, self._table = state, claims, table
        self._thing: Traveller = ("vms", name) if table == "vms" else ("ports", name)
        self._abandoned = (state.operator.abandoned if table == "vms" else state.operator.abandoned_ports).get(name, 0)
        self._visits: list[_Visit] = []
        firsts: dict[int, Claim] = {}
        left: dict[int, _Visit] = {}  # Each has left a definition, which has not run since.
        for claim in rows:
            source, power = claim.source.id, claim.row[POWER] if table == "vms" else ""
            first = firsts.setdefault(source, claim)
            if power != "stopped":
                left.pop(source, None)
            if not claim.ending or claim.ending.why != "changed":
                flown = [left.pop(source)] if source in left else []
                self._visits += [*flown, _Visit(firsts.pop(source), claim, power, bool(flown))]
            elif claim.ending.migration is not None:
                left[source] = _Visit(first, claim, power)
        self._visits += left.values()  # History has dropped the definition.

    def in_the_air(self) -> list[Leaving]:
        """Returns why it may be on its way to a host: its holds, and the migrations after which it was never seen."""
        moves, sources = self._state.moves, self._state.fleet.sources
        found = [Leaving(each.after, 0, sources[each.source].host) for each in moves.holds.get(self._thing, ())]
        if self._thing in moves.missing:
            found += [Leaving(), *(visit.leaving for visit in self._ended())]
        last = {visit.last.source.id: visit for visit in self._migrations()}.values()
        unseen = [visit for visit in last if not self._was_seen_after(visit)]
        return found + [one.leaving for one in unseen if all(one.leaving.told > each.leaving.after for each in unseen)]

    def _ended(self) -> list[_Visit]:
        return [visit for visit in self._visits if visit.leaving.told > self._abandoned]

    def _migrations(self) -> list[_Visit]:
        """But for those whose sequel history may have dropped."""
        return [
            visit
            for visit in self._ended()
            if visit.is_migration and (self._table == "vms" or not visit.last.row.vm)
            if visit.leaving.told > self._state.moves.converted
            if not dropped.is_outdated(self._claims, self._table, visit.last)
        ]

    def _sightings(self) -> list[_Visit]:
        """Those that are neither a further migration nor, perhaps, an aborted one."""
        return [
            visit
            for visit in self._visits
            if visit.why == "deleted" or not (visit.is_migration or visit.power == "migrating-in")
            if not visit.is_left_behind
        ]

    def _deleted_on_return(self, left: _Visit) -> list[_Visit]:
        """A stopped VM that returns between two reports looks like the definition that it had left behind. That host
        has told of this very migration's arrival. Such an end accounts only for migrations that have landed."""
        landed = left.last.ending.landed if left.last.ending else 0
        there = (each for each in self._visits if each.last.source.id == landed != left.last.source.id)
        return [each for each in there if each.is_left_behind and each.why == "deleted"]

    def _was_seen_after(self, left: _Visit) -> bool:
        if left.last.ending and left.last.ending.landed and any(visit.is_left_behind for visit in self._visits):
            ends = (end for each in self._migrations() for end in self._deleted_on_return(each))
            if not all(end.is_surely_before(left) for end in ends):
                return True
        later = (each for each in self._sightings() if not (each.is_surely_before(left) or self._is_copy(each, left)))
        if self._is_awaited(left):
            later = (each for each in later if each.why is None)
        return any(each.why != "retired" or self._last_heard(each) > left.leaving.after for each in later)

    def _is_awaited(self, left: _Visit) -> bool:
        """Nothing has come that may be its arrival, with the id untold. A retired destination will never tell."""
        if left.destination in self._state.map.retired:
            return False
        if left.destination and not left.has_id:
            return not self._at_destination(left)
        if left.last.ending and left.last.ending.unbounded and not left.has_id:  # Any copy may have been a twin.
            return True
        others = (each for each in self._visits if each is not left and not each.is_left_behind)
        later = (each for each in others if not (each.is_surely_before(left) or self._is_copy(each, left)))
        return left.awaits_landing and not any(map(self._came_unwatched, later))

    def _at_destination(self, left: _Visit) -> list[_Visit]:
        there = (each for each in self._visits if each is not left and each.last.source.host == left.destination)
        return [each for each in there if not each.is_surely_before(left)]

    def _came_unwatched(self, visit: _Visit) -> bool:
        """A session began with it there, or as it came. So its agent may not know by which migration that was."""
        first, last = (self._claims.provenance(self._table, each) for each in (visit.first, visit.last))
        was_coming = self._table == "vms" and visit.first.row[POWER] == "migrating-in"
        return visit.power != "migrating-in" and (first.sequence == 1 or (was_coming and first.session != last.session))

    def _last_heard(self, visit: _Visit) -> int:
        return max(visit.leaving.after, self._claims.provenance(self._table, visit.last).log_index)

    def _is_copy(self, visit: _Visit, left: _Visit) -> bool:
        """Nobody saw it land: it stood beside the other from its host's first report, or was still migrating in.

        Once it has run and has ended surely after the other left, it is taken for the thing itself. If the other was
        seen to come, that order is not needed, since a round trip between two reports looks the same.
        """
        if visit.why is not None and left.last.ending and left.last.ending.landed == visit.last.source.id:
            return False
        origin = self._claims.provenance(self._table, visit.first)
        power = visit.first.row[POWER] if self._table == "vms" else ""
        stood_beside = origin.first and origin.log_index <= left.leaving.after and power != "migrating-in"
        if stood_beside and (visit.why is None or power == visit.power == "stopped" != left.power):
            return True
        were_two = stood_beside and self._is_as_found(left)
        return (were_two or visit.power == "migrating-in") and not left.is_surely_before(visit)

    def vanished(self) -> list[Leaving]:
        """Returns its ends that may be unseen moves: it was not seen deleted since, and no host that has it saw it
        come."""
        return self._vanished_under_a_release() + [
            left.leaving
            for left in self._ended()
            if left.why in NO_CAUSE and not dropped.is_outdated(self._claims, self._table, left.last)
            if not any(each.why == "deleted" and not each.is_surely_before(left) for each in self._visits)
            if not any(each.why is None and not self._is_as_found(each) for each in self._visits)
        ]

    def _vanished_under_a_release(self) -> list[Leaving]:
        moves = self._state.moves
        if not (left := self._table == "vms" and moves.traced.get(self._thing[1])):
            return []
        came = (self._claims.provenance("vms", visit.first).log_index for visit in self._visits)
        deleted = (visit.leaving.told for visit in self._visits if visit.why == "deleted")
        return [] if max([0, *came, *deleted]) > moves.converted else [Leaving(*left)]

    def _is_as_found(self, visit: _Visit) -> bool:
        return self._claims.provenance(self._table, visit.first).first

    def needed(self) -> list[Claim]:
        """Returns the rows of its own that must stay for as long as any other does. They are a few for each host."""
        last = {visit.last.source.id: visit for visit in self._migrations()}.values()
        arrivals = [each.last for left in last if not left.has_id for each in self._at_destination(left)[-1:]]
        arrivals += [each.last for left in last for each in self._deleted_on_return(left)[-1:]]
        return arrivals + self._needed_sightings()

    def _needed_sightings(self) -> list[Claim]:
        sightings = self._sightings()
        if any(visit.why is None and not self._is_as_found(visit) for visit in sightings):
            return []
        return list({(visit.last.source.id, visit.why, visit.power): visit.last for visit in sightings}.values())

    def grounds(self, is_listed: bool) -> list[Claim]:
        """Returns the rows without which it would no longer be `in_the_air`, or `vanished` beside a copy or the
        backup."""
        here = any(visit.why is None for visit in self._visits)
        awaited = (visit.leaving for visit in self._migrations() if here and self._is_awaited(visit))
        if not (left := {*self.in_the_air(), *awaited, *(self.vanished() if is_listed or here else ())}):
            return []
        ends = {(visit.last.source.id, visit.why): visit.last for visit in self._visits if visit.leaving in left}
        return [*ends.values(), *(visit.first for visit in self._visits if self._is_as_found(visit))]


def went_along(rows: list[Claim], departures: Callable[[Claim], list[Leaving]] = lambda _: []) -> list[Claim]:
    """Returns those of a port's, address's or attachment's rows that may have left with their parent.

    One that was detached since did not. But while the parent has not arrived, another host can have detached it only
    from a copy. `departures` gives those of a row's traveller from which it may not have arrived.
    """
    ended = [(claim, claim.ending) for claim in rows if claim.ending and claim.ending.why != "changed"]
    detached = [(claim.source, ending) for claim, ending in ended if ending.why == "detached"]

    def is_along(claim: Claim, index: int) -> bool:
        if any(index <= off.log_index for by, off in detached if by is claim.source):
            return False
        if all(index > off.after for _, off in detached):
            return True
        return any(left.host == claim.source.host and left.after <= index for left in departures(claim))

    return [claim for claim, ending in ended if is_along(claim, ending.log_index)]
