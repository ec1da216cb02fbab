"""The bound on history: how many ended rows the ledger keeps, and which it may never drop."""

from bisect import bisect_left
from collections.abc import Iterator

from rollcall_v04.v03.ledger import moves, verdicts
from rollcall_v04.v03.ledger.claims import Claims
from rollcall_v04.v03.ledger.reported import JUDGED, Claim, Notes
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.tables import Key, row_key

_STEP = 5_000  # Rows looked at in one go, to keep each pause short.
_MOST_BEHIND = 500_000
RETOLD_S = 120.0  # An agent keeps what it has told for half of this, and tells it again to a new generation.


def _indexes(notes: Notes) -> list[int]:
    return sorted([ending.log_index for table in notes.endings.values() for ending in table.values()])


def _step_from(indexes: list[int], start: int, rows: int, limit: int) -> int:
    """Where a step over about this many rows ends. The rows of one entry stay together."""
    last = bisect_left(indexes, start) + rows - 1
    return min(limit, indexes[last] + 1) if last < len(indexes) else limit


def _next_review(world: World, indexes: list[int]) -> range:
    """Rows that had to be kept are looked at again, in steps, once a release may have freed them and now and then."""
    state, notes = world.state, world.claims.notes
    released = max([*state.released_subnets.values(), *state.released.values()], default=0)
    if released > notes.forgot_at or (not notes.review and notes.kept > 2 * notes.kept_checked):
        notes.review, notes.forgot_at, notes.kept_checked = 1, state.index, notes.kept
    if not (start := notes.review):
        return range(0)
    end = _step_from(indexes, start, 2 * _STEP, notes.horizon)
    notes.review = end if end < notes.horizon else 0
    return range(start, end)


def forget(world: World, before: int) -> None:
    world.catch_up()
    claims, notes = world.claims, world.claims.notes
    # A departure proves nothing until a roll call has followed it, and only its row says when it was.
    reachable = (source for source in world.state.sources.values() if source.reachable)
    before = min([before, *(max(source.round, source.baseline) for source in reachable)])
    if before <= notes.horizon:
        return
    state, indexes = world.state, _indexes(notes)
    waiting = bisect_left(indexes, before) - bisect_left(indexes, notes.horizon)
    if waiting < 3 * _STEP:
        review = _next_review(world, indexes)
    else:  # It has fallen behind. Only the bound itself is worth a long pause.
        review, before = range(0), _step_from(indexes, notes.horizon, max(2 * _STEP, waiting - _MOST_BEHIND), before)
    for table, endings in notes.endings.items():
        old = [
            n for n, ended in endings.items() if notes.horizon <= ended.log_index < before or ended.log_index in review
        ]
        for key, rows in _resources(claims, table, old) if table in JUDGED else ():
            spent = _expendable(world, table, key, rows, before)
            numbers = {claim.number for claim in spent}
            needed = moves.showing_arrivals(table, spent, [claim for claim in rows if claim.number not in numbers])
            numbers.difference_update(claim.number for claim in needed)
            for claim in (claim for claim in spent if claim.number in numbers):
                claims.forget(table, claim)
            if all(claim.number in numbers for claim in moves.ended_as(rows, "migrated")):
                world.troubles.migrants.get(table, set()).discard(key)
        for claim in claims.at(table, old) if table not in JUDGED else ():
            claims.forget(table, claim)
    notes.kept = sum(ending.log_index < before for table in notes.endings.values() for ending in table.values())
    notes.horizon, notes.kept_checked = before, min(notes.kept_checked, notes.kept)
    state.abandoned = {vm: index for vm, index in state.abandoned.items() if claims.find("vms", (vm,))}
    state.abandoned_ports = {port: at for port, at in state.abandoned_ports.items() if claims.find("ports", (port,))}


def _resources(claims: Claims, table: str, numbers: list[int]) -> Iterator[tuple[Key, list[Claim]]]:
    """All rows of each resource that these rows belong to. A volume's attachments are looked up once."""
    found: dict[Key, list[Claim]] = {}
    for claim in claims.alike(table, numbers):
        found.setdefault(row_key(table, claim.row), []).append(claim)
    wanted = set(numbers)
    return ((key, rows) for key, rows in found.items() if not wanted.isdisjoint(claim.number for claim in rows))


def _expendable(world: World, table: str, key: Key, rows: list[Claim], before: int) -> list[Claim]:
    """Old rows whose loss changes no verdict."""
    old = [claim for claim in rows if claim.ending and claim.ending.log_index < before]
    claimed = any(not claim.ending and claim.role == "claim" for claim in rows)
    if not claimed and (key in world.troubles.found[table] or verdicts.last_mention(rows) >= before):
        # Its departures, taken together, say whether it is moving.
        return [claim for claim in old if claim.ending and claim.ending.why == "changed" and claim is not rows[-1]]
    # A host that has not scanned since may yet report that it migrated away, and then the later ending decides.
    heard = min((claim.source.round for claim in rows if not claim.ending and claim.role == "claim"), default=before)
    old = [claim for claim in old if claim.ending and (claim.ending.log_index < heard or claim.ending.why == "changed")]
    remembered = claimed or not world.state.first_rules
    if table == "vms" and remembered and (retold := [claim for claim in rows if _may_be_retold(claim, world.state.at)]):
        # Without its first telling, a migration would pass for a new one. Without its end, for an unfinished one.
        return [c for c in old if c.ending and (c.ending.why == "changed" or (claimed and c not in retold))]
    if table != "ips":
        return old
    ended = sorted((claim for claim in rows if claim.ending), key=lambda claim: verdicts.last_mention([claim]))
    needed = []
    if claimed and not any(claim.role == "binding" and not claim.ending for claim in rows):
        needed += [claim for claim in ended if claim.role == "binding"][-1:]  # The registrar did hold it once.
    if len(ended) == len(rows) and verdicts.is_held(world, key, rows, []):
        needed += ended[-1:]  # It stays reserved.
        migrated = ended[-1].ending and ended[-1].ending.why == "migrated"  # Alone, that row would read as moving.
        if migrated or verdicts.outlived_binding(world, rows):
            needed += [claim for claim in ended if claim.ending and claim.ending.why != "changed"]
    return [claim for claim in old if claim not in needed]


def _may_be_retold(claim: Claim, now: float) -> bool:
    """An agent that is not covered may not have heard that its last report was saved, or may be restarting."""
    if not claim.ending or claim.ending.why != "migrated":
        return False
    return now < claim.ending.at + RETOLD_S or not (claim.source.covered or claim.source.retired)
