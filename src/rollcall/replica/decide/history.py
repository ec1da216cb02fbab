"""The bound on history: how many ended rows the ledger keeps, and which it may never drop."""

from collections.abc import Iterator
from functools import cache, partial
from itertools import islice, takewhile
from math import ceil, inf
from operator import attrgetter

from rollcall.model.rows import ExportRow
from rollcall.model.tables import COLUMNS, Key, row_key
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.rows import dropped
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.rules.conflicts import latest
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.moves import flights, traces
from rollcall.replica.rules.world import World

KEPT_ROWS = 100_000  # At least this many of the most recently ended rows stay readable.
_STEP = 5_000  # The horizon moves once it can pass this many.
_SLICE = 600  # Rows looked at in one entry: about 25 ms.
_MOST_BEHIND = 500_000  # Beyond this many rows that wait, the sweep must keep pace with those that end.
MOST_SLICES_AHEAD = 8


def due(world: World) -> int:
    """The index to forget up to, or 0."""
    notes = world.claims.notes
    if notes.unswept or sum(map(len, notes.endings.values())) < notes.kept + KEPT_ROWS + _STEP:
        return 0
    newest_first = (map(attrgetter("log_index"), reversed(table.values())) for table in notes.endings.values())
    recent = [index for table in newest_first for index in islice(takewhile(notes.horizon.__lt__, table), KEPT_ROWS)]
    return sorted(recent)[-KEPT_ROWS] if len(recent) >= KEPT_ROWS else 0


def _confirmed(world: World, before: int) -> int:
    """A departure proves nothing until a roll call has followed it, and only its row says when it was."""
    late = (source for source in world.state.fleet.sources.values() if source.round < before and source.reachable)
    return min([before, *(max(source.round, source.baseline) for source in late)])


def forget(world: World, before: int) -> None:
    """Move the horizon, and begin to sweep the rows that it passes. Rows that had to be kept are swept again once a
    release may have freed them, and whenever they have doubled."""
    state, notes = world.state, world.claims.notes
    if notes.unswept or (before := _confirmed(world, before)) <= notes.horizon:
        return
    released = max(
        [*(release.index for release in state.operator.releases.values()), *state.operator.released.values()], default=0
    )
    since, notes.horizon = notes.horizon, before
    if released > notes.forgot_at or notes.kept > 2 * notes.kept_checked:
        since, notes.forgot_at, notes.kept_checked = 0, state.index, notes.kept
    for table, endings in notes.endings.items():
        notes.unswept[table] = [n for n, ended in reversed(endings.items()) if since <= ended.log_index < before]
    sweep(world)


def _is_far_behind(world: World) -> bool:
    notes = world.claims.notes
    return sum(map(len, notes.endings.values())) - notes.kept - KEPT_ROWS > _MOST_BEHIND


class Pace:
    """For the leader. A read waits for every slice that is committed, so it proposes no more than churn calls for."""

    def __init__(self) -> None:
        self._ended, self._owed = inf, 0.0

    def owed(self, world: World) -> int:
        """Slices for twice the rows that have lately ended, so that it gains on them, if the sweep is far behind."""
        notes = world.claims.notes
        ended = sum(map(len, notes.endings.values())) + notes.forgotten  # Only compaction lowers it.
        self._owed = min(self._owed + 2 * max(ended - self._ended, 0) / _SLICE, MOST_SLICES_AHEAD)
        self._ended = ended
        if world.state.operator.chores or not (notes.unswept and _is_far_behind(world)):
            self._owed = 0
        return ceil(self._owed)

    def pay(self, slices: int) -> None:
        self._owed = max(self._owed - slices, 0)


def sweep(world: World) -> None:
    """One slice. It depends on the order in which rows ended, and not on their numbers, which replicas do not share."""
    notes = world.claims.notes
    before, room = _confirmed(world, notes.horizon), _SLICE
    notes.sweeps += 1
    for table in [table for table in COLUMNS if table in notes.unswept]:
        waiting, endings, old = notes.unswept[table], notes.endings[table], list[int]()
        while waiting and (len(old) < room or waiting[-1] not in endings):
            if (number := waiting.pop()) in endings:
                old.append(number)
        _forget_rows(world, table, old, before)
        if waiting:
            return
        room -= len(old)
        del notes.unswept[table]
    notes.kept = sum(ending.log_index < notes.horizon for table in notes.endings.values() for ending in table.values())
    notes.kept_checked = min(notes.kept_checked, notes.kept)
    _forget_the_rest(world)


def _forget_rows(world: World, table: str, old: list[int], before: int) -> None:
    claims, state = world.claims, world.state
    explaining = cache(partial(traces.explaining, world))
    for key, rows in _resources(claims, table, old) if table in JUDGED else ():
        spent = _expendable(world, table, key, rows, before)
        if table == "attachments" and spent:
            spent = [claim for claim in spent if claim.number not in explaining(key[0])]
        needed = latest.needed(claims, table, rows, {claim.number for claim in spent})
        spent = [claim for claim in spent if claim.number not in needed]
        for claim in spent:
            claims.forget(table, claim)
        numbers, told = {claim.number for claim in spent}, [claim for claim in rows if claim.role == "claim"]
        if told and all(claim.number in numbers for claim in told):
            dropped.remember(claims, table, told)
        if len(spent) == len(rows) and key[0] in state.moves.itineraries.get(table, ()):
            state.moves.bygone[table, key[0]] = None
    for claim in claims.at(table, old) if table not in JUDGED else ():
        if not (table == "exports" and _names_a_silent_client(world, claim)):
            claims.forget(table, claim)


def _names_a_silent_client(world: World, export: Claim[ExportRow]) -> bool:
    """Its client's last one of a volume that is still served. `verdicts.former_clients` may wait for that host."""
    claims, (volume, _, client, *_), ended = world.claims, export.row, last_mention([export])
    if all(traces.last_call(world, host) > ended for host in world.topology.hosts_named(client)):
        return False
    own = [claim for claim in claims.find("exports", (volume,)) if claim.row.client == client]
    return bool(claims.current("volumes", (volume,))) and last_mention(own) == ended


def _forget_the_rest(world: World) -> None:
    state = world.state
    _forget_itineraries(world)
    dropped.thin(world, 2 * KEPT_ROWS)
    state.operator.abandoned = {
        vm: index for vm, index in state.operator.abandoned.items() if _is_remembered(world, "vms", vm)
    }
    state.operator.abandoned_ports = {
        id: at for id, at in state.operator.abandoned_ports.items() if _is_remembered(world, "ports", id)
    }


def _forget_itineraries(world: World) -> None:
    """They outlast their rows while a silent or retired host may yet tell of a departure that they have ended."""
    state, everyone = world.state, world.cover.everyone()
    kept = KEPT_ROWS // 2 if everyone.missing or everyone.attested or state.map.retired else 0
    for table, name in list(islice(state.moves.bygone, max(0, len(state.moves.bygone) - kept))):
        del state.moves.bygone[table, name]
        if _is_known(world, table, name):  # Its stays are all that shows how something in the backup ended.
            continue
        if flights.is_open(state, table, name, []):  # A departure was told after its rows had gone.
            state.moves.bygone[table, name] = None
        else:
            state.moves.itineraries[table].pop(name, None)


def _is_known(world: World, table: str, name: str) -> bool:
    return bool(world.claims.find(table, (name,)) or world.backup.find(table, (name,)))


def _is_remembered(world: World, table: str, name: str) -> bool:
    return name in world.state.moves.itineraries[table] or _is_known(world, table, name)


def _resources(claims: Claims, table: str, numbers: list[int]) -> Iterator[tuple[Key, list[Claim]]]:
    """All rows of each resource that these rows belong to. A volume's attachments are looked up once."""
    found: dict[Key, list[Claim]] = {}
    for claim in claims.alike(table, numbers):
        found.setdefault(row_key(table, claim.row), []).append(claim)
    wanted = set(numbers)
    return ((key, rows) for key, rows in found.items() if not wanted.isdisjoint(claim.number for claim in rows))


def _may_be_traced(world: World, table: str, key: Key, rows: list[Claim]) -> bool:
    return bool(traces.holder(world, table, key, rows, []) or traces.awaited(world, table, key, rows, []))


def _expendable(world: World, table: str, key: Key, rows: list[Claim], before: int) -> list[Claim]:
    """Old rows whose loss changes no verdict."""
    old = [claim for claim in rows if claim.ending and claim.ending.log_index < before]
    claimed = any(not claim.ending and claim.role == "claim" for claim in rows)
    if kept := {claim.number for claim in absences.needed(world, table, key, rows)}:
        old = [claim for claim in old if claim.number not in kept]
    troubles = world.troubles_of(table, key)
    flying = key in troubles.flying.get(table, ()) or key in troubles.carried.get(table, ())
    recent = key in troubles.found[table] or last_mention(rows) >= before
    if flying and claimed:  # A flight may stay open for as long as its VM lives. Each host's last departure will do.
        left = (claim for claim in rows if claim.ending and claim.ending.why != "changed")
        last = {(claim.source.id, claim.row[PARENT_COLUMN.get(table, 0)]): claim.number for claim in left}
        old, flying = [claim for claim in old if claim.number not in last.values()], False
    if flying or (not claimed and (recent or _may_be_traced(world, table, key, rows))):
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
