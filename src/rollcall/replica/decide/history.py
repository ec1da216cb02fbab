"""The bound on history: how many ended rows the ledger keeps, and which it may never drop."""

from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import islice, product, takewhile
from math import inf
from operator import attrgetter

from rollcall.model.rows import ExportRow
from rollcall.model.tables import Key, row_key
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.decide import ageing
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.rows import dropped
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.rules.conflicts import latest
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.grants import made, owners
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.world import World

KEPT_ROWS = 100_000  # At least this many of the most recently ended rows stay readable.
_STEP = 5_000  # The horizon moves once it can pass this many.
_SLICE = 600  # Rows looked at in one entry: about 25 ms.
_MOST_BEHIND = 500_000  # Beyond this many rows that wait, the sweep must keep pace with those that end.
SLICES_AHEAD, MOST_SLICES_AHEAD = 2, 8  # So that one is committed while the next is judged.
_LOST_S = 0.5  # A slice that has not been applied by then may be lost. Its rows stay until they are reviewed.
_Explaining = Callable[[str], Iterable[int]]
_Owning = Callable[[str], set[tuple[str, int]]]


def is_sweeping(world: World) -> bool:
    return world.claims.notes.sweeps_from is not None


def due(world: World) -> int:
    """The index to forget up to, or 0."""
    notes = world.claims.notes
    if world.claims.unswept:
        return 0
    if sum(map(len, notes.endings.values())) < notes.kept + KEPT_ROWS + _STEP:
        return ageing.due(world)
    newest_first = (map(attrgetter("log_index"), reversed(table.values())) for table in notes.endings.values())
    recent = [index for table in newest_first for index in islice(takewhile(notes.horizon.__lt__, table), KEPT_ROWS)]
    return sorted(recent)[-KEPT_ROWS] if len(recent) >= KEPT_ROWS else ageing.due(world)


def _confirmed(world: World, before: int) -> int:
    """A departure proves nothing until a roll call has followed it, and only its row says when it was."""
    late = (source for source in world.state.fleet.sources.values() if source.round < before and source.reachable)
    return min([before, *(max(source.round, source.baseline) for source in late)])


def _begin(world: World, before: int) -> Ruling | None:
    """Move the horizon, and begin to sweep the rows that it passes. Rows that had to be kept are swept again once a
    release may have freed them, and whenever they have doubled."""
    state, notes = world.state, world.claims.notes
    if (before := _confirmed(world, before)) <= notes.horizon:
        return None
    released = max(
        [*(release.index for release in state.operator.releases.values()), *state.operator.released.values()], default=0
    )
    again = released > notes.forgot_at or notes.kept > 2 * notes.kept_checked or ageing.due(world)
    return Ruling([effects.SweepBegan(0 if again else notes.horizon, before)])


def _is_far_behind(world: World) -> bool:
    notes = world.claims.notes
    return sum(map(len, notes.endings.values())) - notes.kept - KEPT_ROWS > _MOST_BEHIND


class Sweeper:
    """For the leader, whose reads wait while it judges a slice. So it takes no more of them than churn calls for."""

    def __init__(self) -> None:
        self._horizon, self._ended, self._owed = 0, inf, 0.0
        self._proposed, self._proposed_at = 0, 0.0
        self._trimmed: dict[tuple[str, Key], int] = {}  # By the slice with this number, which is still on its way.

    def plan(self, world: World, now: float) -> list[entries.Trimmed]:
        notes = world.claims.notes
        ended = sum(map(len, notes.endings.values())) + notes.forgotten  # Only compaction lowers it.
        # Slices for twice the rows that have lately ended, so that it gains on them.
        owed = min(self._owed + 2 * max(ended - self._ended, 0) / _SLICE, MOST_SLICES_AHEAD)
        self._ended, self._owed = ended, owed if is_sweeping(world) and _is_far_behind(world) else 0
        if now > self._proposed_at + _LOST_S:
            self._proposed, self._trimmed = notes.sweeps, {}
        if not self._waiting(world) or self._proposed - notes.sweeps >= (
            MOST_SLICES_AHEAD if self._owed else SLICES_AHEAD
        ):
            return []
        self._proposed_at, self._owed = now, max(self._owed - 1, 0)
        return [self.next_slice(world)]

    def _waiting(self, world: World) -> dict[str, list[int]]:
        claims, notes = world.claims, world.claims.notes
        if notes.sweeps_from is None:
            claims.unswept = {}
        elif self._horizon != notes.horizon:
            self._horizon, stretch = notes.horizon, range(notes.sweeps_from, notes.horizon)
            claims.unswept = {
                table: [number for number, ended in reversed(endings.items()) if ended.log_index in stretch]
                for table, endings in notes.endings.items()
            }
        return claims.unswept

    def next_slice(self, world: World) -> entries.Trimmed:
        notes, unswept, trims = world.claims.notes, self._waiting(world), list[entries.Trim]()
        before, room = _confirmed(world, notes.horizon), _SLICE
        explaining, owning = cache(partial(traces.explaining, world)), cache(partial(owners.grounds, world))
        self._proposed = max(self._proposed, notes.sweeps) + 1
        self._trimmed = {name: number for name, number in self._trimmed.items() if number > notes.sweeps}
        for table, waiting in list(unswept.items()):
            endings, old = notes.endings[table], list[int]()
            while waiting and (len(old) < room or waiting[-1] not in endings):
                if (number := waiting.pop()) in endings:
                    old.append(number)
            for key, rows, due in _resources(world.claims, table, old):
                if table in JUDGED and (table, key) in self._trimmed:  # That slice has weighed all its rows.
                    continue
                if spent := _spent(world, table, key, rows, due, before, explaining, owning):
                    self._trimmed[table, key] = self._proposed
                    trims.append(_trim(world, table, key, rows, spent))
            if waiting:
                break
            room -= len(old)
            del unswept[table]
        return entries.Trimmed(sessions.position(world.state), trims)

    def turn(self, world: World, before: int = 0) -> Ruling | None:
        """Ends the sweep once every slice is in. If the next is due, up to `before`, it waits for none."""
        if self._waiting(world):
            return None
        following = _begin(world, before) if before else None
        if not is_sweeping(world) or not (following or self._proposed <= world.claims.notes.sweeps):
            return following
        ruling = _forget_the_rest(world)
        ruling.effects += following.effects if following else ()
        return ruling


def _trim(world: World, table: str, key: Key, rows: list[Claim], spent: set[int]) -> entries.Trim:
    kept = [claim for claim in rows if claim.number not in spent]
    marks = {dropped.mark(world.claims, table, claim) for claim in rows if claim.number in spent}
    if table not in JUDGED:
        return entries.Trim(table, key, sorted(marks), False)
    marks.difference_update(dropped.mark(world.claims, table, claim) for claim in kept if claim.ending)
    return entries.Trim(table, key, sorted(marks), all(claim.role != "claim" for claim in kept))


def _spent(
    world: World,
    table: str,
    key: Key,
    rows: list[Claim],
    due: list[int],
    before: int,
    explaining: _Explaining,
    owning: _Owning,
) -> set[int]:
    if table not in JUDGED:
        return {
            c.number
            for c in world.claims.at(table, due)
            if not (table == "exports" and _names_a_silent_client(world, c))
        }
    spent = {claim.number for claim in _expendable(world, table, key, rows, before)}
    if table == "attachments" and spent:
        spent.difference_update(explaining(key[0]))
    if table in ("vms", "attachments") and spent:
        uses = world.claims.children_of("attachments", key[0]) if table == "vms" else rows
        spent.difference_update(number for use in uses for kind, number in owning(use.row.volume) if kind == table)
    if spent and not ageing.is_outlived(world, table, key, rows):
        spent.difference_update(claim.number for claim in made.sole_record(world, table, rows))
    spent.difference_update(set(latest.needed(world.claims, table, rows, spent)))
    if table in ("vms", "ports") and 0 < len(spent) < len(rows):
        spent.difference_update(claim.number for claim in traces.travels(world, table, key[0]).needed())
    return spent


def _names_a_silent_client(world: World, export: Claim[ExportRow]) -> bool:
    """Its client's last one of a volume that is still served. `verdicts.former_clients` may wait for that host."""
    claims, (volume, _, client, *_), ended = world.claims, export.row, last_mention([export])
    if all(traces.last_call(world, host) > ended for host in world.topology.hosts_named(client)):
        return False
    own = [claim for claim in claims.find("exports", (volume,)) if claim.row.client == client]
    return bool(claims.current("volumes", (volume,))) and last_mention(own) == ended


def _forget_the_rest(world: World) -> Ruling:
    operator = world.state.operator
    said = [*product(["vms"], operator.abandoned.items()), *product(["ports"], operator.abandoned_ports.items())]
    spent = [
        (table, name)
        for table, (name, index) in said
        if not _is_known(world, table, name) or ageing.is_spent(world, table, name, index)
    ]
    ended = effects.SweepEnded(_dropped_floor(world), spent)
    return Ruling([ended, *ageing.the_rest(world)], sorted({name for _, name in spent}))


def _dropped_floor(world: World) -> int:
    """Whatever is no longer remembered by name counts as if it were any resource. See `dropped`."""
    notes, most = world.claims.notes, 2 * KEPT_ROWS
    floor = world.proofs.of("ips").round - 1  # Every host has answered a call since.
    floor = max(floor, world.state.standby.cut)
    if len(notes.dropped) > most:
        floor = max(floor, sorted(notes.dropped.values())[-most - 1])
    return max(notes.dropped_floor, min(floor, notes.dropped_to))


def _is_known(world: World, table: str, name: str) -> bool:
    return bool(world.claims.find(table, (name,)) or world.backup.find(table, (name,)))


def _resources(claims: Claims, table: str, numbers: list[int]) -> Iterator[tuple[Key, list[Claim], list[int]]]:
    """All rows of each resource that these rows belong to, and which of these they are."""
    found: dict[Key, list[Claim]] = {}
    for claim in claims.alike(table, numbers):
        found.setdefault(row_key(table, claim.row), []).append(claim)
    wanted = set(numbers)
    own = ((key, rows, [claim.number for claim in rows if claim.number in wanted]) for key, rows in found.items())
    return (each for each in own if each[2])


def _may_be_traced(world: World, table: str, key: Key, rows: list[Claim]) -> bool:
    return bool(traces.holder(world, table, key, rows, []) or traces.awaited(world, table, key, rows, []))


def _expendable(world: World, table: str, key: Key, rows: list[Claim], before: int) -> list[Claim]:
    """Old rows whose loss changes no verdict."""
    old = [claim for claim in rows if claim.ending and claim.ending.log_index < before]
    claimed = any(not claim.ending and claim.role == "claim" for claim in rows)
    if not ageing.is_outlived(world, table, key, rows):
        kept = {claim.number for claim in absences.needed(world, table, key, rows)}
        old = [claim for claim in old if claim.number not in kept]
    troubles = world.troubles_of(table, key)
    flying = key in troubles.flying.get(table, ()) or key in troubles.carried.get(table, ())
    recent = key in troubles.found[table] or last_mention(rows) >= before
    if flying and claimed:  # That may last for as long as a copy lives. Each host's last departure will do.
        left = (claim for claim in rows if claim.ending and claim.ending.why != "changed")
        last = {(claim.source.id, claim.row[PARENT_COLUMN.get(table, 0)]): claim.number for claim in left}
        old, flying = [claim for claim in old if claim.number not in last.values()], False
    lingers = not claimed and (
        recent or _may_be_traced(world, table, key, rows) or ageing.may_return(world, table, rows)
    )
    if flying or lingers:
        # Its departures say what it left with.
        return [claim for claim in old if claim.ending and claim.ending.why == "changed" and claim is not rows[-1]]
    # A claim counts only once its host has answered a call after these.
    heard = min((claim.source.round for claim in rows if not claim.ending and claim.role == "claim"), default=before)
    old = [claim for claim in old if claim.ending and (claim.ending.log_index < heard or claim.ending.why == "changed")]
    if table != "ips":
        return old
    ended = sorted((claim for claim in rows if claim.ending), key=lambda claim: last_mention([claim]))
    needed = []
    if claimed and not any(claim.role == "binding" and not claim.ending for claim in rows):
        needed += [claim for claim in ended if claim.role == "binding"][-1:]  # The registrar did hold it once.
    return [claim for claim in old if claim not in needed]
