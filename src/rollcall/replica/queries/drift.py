"""Where a live cloud's database and its machines differ. A difference has lasted if it is older than the cut.

It needs a `World` that `forecast.rehearse` has played on, since a standby itself proves nothing gone.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import takewhile
from typing import get_args

import numpy as np

from rollcall.model.requests import Cause
from rollcall.model.standby import Drift, DriftItem, DriftQuery
from rollcall.model.tables import COLUMNS, Key, Row, row_key
from rollcall.replica.columns.column import view
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.facts.standby import Name
from rollcall.replica.queries import census, conflicts, diff, readings, shorthand
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.rules.conflicts.troubles import PARENT_TABLE
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.moves import stopped, traces
from rollcall.replica.rules.verdicts import verdicts, whereabouts
from rollcall.replica.rules.world import World

CAUSES: tuple[Cause, ...] = get_args(Cause)
_Found = tuple[Cause, bool, str]  # With whether it has lasted, and the detail.


def name_of(item: DriftItem) -> Name:
    return item.cause, item.kind, item.id, item.within


def find(world: World) -> list[DriftItem]:
    items = {name_of(item): item for item in (*_conflicts(world), *_differences(world))}
    for name, aside in world.state.standby.aside.items():
        if item := items.get(name):
            item.standing, item.who, item.why = "aside", aside.who, aside.why
    return sorted(items.values(), key=lambda item: (CAUSES.index(item.cause), name_of(item)))


def page(items: list[DriftItem], wanted: DriftQuery, index: int) -> Drift:
    standings = Counter(item.standing for item in items)
    lasting = Counter(item.cause for item in items if item.standing == "lasting")
    chosen = [
        item
        for item in items
        if wanted.standing in ("any", item.standing) and wanted.cause in ("", item.cause) and wanted.id in ("", item.id)
    ]
    return Drift(
        index=index,
        lasting={cause: lasting[cause] for cause in CAUSES},
        recent=standings["recent"],
        aside=standings["aside"],
        total=len(chosen),
        items=chosen[wanted.offset : wanted.offset + wanted.limit],
    )


def _item(world: World, table: str, key: Key, row: Row | None, found: _Found) -> DriftItem:
    ref, (cause, has_lasted, detail) = readings.ref_of(table, key), found
    return DriftItem(
        cause=cause,
        kind=ref.kind,
        id=ref.id,
        within=ref.within,
        standing="lasting" if has_lasted else "recent",
        detail=detail,
        host=row[whereabouts.HOST_COLUMN[table]] if row else "",
        project=_project(world, table, key),
    )


def _project(world: World, table: str, key: Key) -> str:
    rows = [*world.backup.find(table, key), *(claim.row for claim in world.claims.find(table, key))]
    column = PARENT_COLUMN[table] if table in PARENT_TABLE else COLUMNS[table].index("project")
    value = next((row[column] for row in rows if row[column]), "")
    return _project(world, PARENT_TABLE[table], (value,)) if value and table in PARENT_TABLE else value


def _conflicts(world: World) -> Iterator[DriftItem]:
    """No backup can explain these, so they count at once."""
    for each in conflicts.lasting(Lookups(world)):
        sides = ", ".join(list(each.sides)[:10])
        found: _Found = "duplicate", True, f"claimed by {sides}"
        if each.like == "moves":
            found = "stuck", True, "its migration has not ended" + f" on {sides}" * bool(sides)
        yield _item(world, each.table, each.key, None, found)


def _differences(world: World) -> Iterator[DriftItem]:
    differing: set[tuple[str, str]] = set()  # Parents come first.
    for table, (entries, changes, *_) in diff.find_all(world, "").items():
        is_current = census.at_rows(view(world.claims.status[table]) == CURRENT, entries.claim)
        is_changed = changes == diff.CHANGES.index("changed")
        is_tracked = table == "vms" or len(world.backup.columns.keys[table]) > 0
        for at in np.flatnonzero((is_changed | (is_current != (entries.backup >= 0))) & is_tracked).tolist():
            key = entries.key(world, at)
            row, old = diff.sides_of(world, table, int(entries.claim[at]), int(entries.backup[at]))
            shown = (row if is_current[at] else old) or ()
            if is_current[at] and shorthand.is_told_otherwise(world, table, shown, old):
                continue
            parent = shown[PARENT_COLUMN[table]] if table in PARENT_TABLE else ""
            differing.update([(table, key[0])] if not is_changed[at] or _has_moved(table, row, old) else ())
            if parent and (PARENT_TABLE[table], parent) in differing:
                continue
            if row and old and is_changed[at]:
                found = _changed(world, table, int(entries.claim[at]), row, old)
            elif is_current[at]:
                found = _unlisted(world, table, world.claims.find(table, key))
            else:
                found = _missing(world, table, key, parent)
            if found:
                yield _item(world, table, key, shown, found)


def _has_moved(table: str, row: Row | None, old: Row | None) -> bool:
    return whereabouts.HOST_COLUMN[table] in diff.differing(table, row, old)


def _is_old(world: World, table: str, claim: Claim) -> bool:
    """What an agent found at its very first scan was made at some time before, so it needs no earlier backup."""
    origin, state = world.claims.provenance(table, claim), world.state
    was_found = origin.first and state.standby.cut > 0 and origin.at < state.backup.taken_at
    return was_found or origin.log_index < state.standby.cut


def _changed(world: World, table: str, number: int, row: Row, old: Row) -> _Found | None:
    old = diff.with_host(world, table, old)
    columns = [at for at in diff.differing(table, row, old) if old[at]]
    fields = [f"{COLUMNS[table][at]} is {row[at] or 'blank'}, and {old[at]} in the database" for at in columns]
    claim = world.claims.at(table, [number])[0]
    has_lasted = any(_is_old(world, table, each) for at in columns for each in _with_its_value(world, table, claim, at))
    return ("changed", has_lasted, "; ".join(fields)) if fields else None


def _with_its_value(world: World, table: str, claim: Claim, column: int) -> Iterator[Claim]:
    """The row, and those before it for as long as they agree in this column."""
    earlier = (each for each in world.claims.find(table, row_key(table, claim.row)) if each.number <= claim.number)
    newest_first = sorted(earlier, key=lambda each: -each.number)
    return takewhile(lambda each: each.row[column] == claim.row[column], newest_first)


def _unlisted(world: World, table: str, rows: list[Claim]) -> _Found | None:
    current = [claim for claim in rows if not claim.ending]
    if table == "ips":  # An earlier port's use of the address says nothing of this one's.
        rows = [claim for claim in rows if any(claim.row.port == each.row.port for each in current)]
    has_lasted = any(_is_old(world, table, claim) for claim in rows)
    if table == "volumes":
        return "orphaned", has_lasted, "its storage has it, and the database does not"
    if any(claim.role == "claim" for claim in current):
        return "rogue", has_lasted, "its host has it, and the database does not"
    if any(claim.role == "binding" and claim.row.port for claim in current):
        is_left = has_lasted and last_mention(rows) < world.state.standby.cut
        return "orphaned", is_left, "its registrar binds it, and neither a host nor the database has it"
    return None


def _missing(world: World, table: str, key: Key, parent: str) -> _Found | None:
    """A detached port, a reserved address and a stopped VM with no domain are on no machine by design."""
    if table in PARENT_TABLE and not (parent and world.claims.current(PARENT_TABLE[table], (parent,))):
        return None
    verdict, rows = verdicts.judge(world, table, key), world.claims.find(table, key)
    hosts = whereabouts.hosts(world, table, verdict.backup)
    if table == "vms" and stopped.is_kept(world, key[0]):
        return None
    if verdict.state == "unknown":  # In a large fleet some host is always silent. That must not hide everything.
        if verdict.reason != "unconfirmed" or absences.unheard_holders(world, table, verdict.backup):
            return None
        awaits_others = hosts and verdict.waiting_for and not any(map(world.topology.answers, verdict.waiting_for))
        if not (awaits_others or traces.holder(world, table, key, rows, verdict.backup)):
            return None
    return "missing", last_mention(rows) < world.state.standby.cut, "the database has it, and no agent reports it"
