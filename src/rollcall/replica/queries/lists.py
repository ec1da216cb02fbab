"""Filtered lists."""

from functools import cache
from operator import attrgetter

import numpy as np

from rollcall.model.errors import BadInput
from rollcall.model.requests import Filter, Ref
from rollcall.model.tables import COLUMNS, KEY_WIDTH, row_key
from rollcall.model.views import Listing, Reading
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows.chains import Flags, within
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.queries import census, readings, set_apart, withheld
from rollcall.replica.queries.likeness import Grounds
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.conflicts.troubles import hiding_sharing
from rollcall.replica.rules.world import World

_TRUE = hash_text("true")


def check(wanted: Filter) -> None:
    if wanted.cursor.endswith("\n"):  # Its pattern's `$` lets that through.
        raise BadInput("That is no cursor.")
    columns = COLUMNS.get(readings.TABLE.get(wanted.kind, f"{wanted.kind}s"), ())
    for name in ("host", "project", "subnet"):
        if getattr(wanted, name) and name not in columns:
            raise BadInput(f"A {wanted.kind} has no {name} to filter by.")
    states = ("blocked", "open", "complete") if wanted.kind == "scope" else sorted(set().union(*census.LABELS) - {""})
    if wanted.state and wanted.state not in states:
        raise BadInput(f"The state must be one of {', '.join(states)}.")


def listing(world: World, wanted: Filter) -> Listing:
    return Selection(world, wanted).page(0, wanted.limit)


class Selection:
    """What a filter lets through, in an order that pages can rely on. `wanted.state` may also name a reason."""

    def __init__(self, world: World, wanted: Filter) -> None:
        self._world = world
        self._many: census.Census | None = None
        if wanted.kind in readings.TABLE:
            self._many, self._few = _select(world, wanted)
        else:
            self._few = _list_few(world, wanted)
        self._counted = len(self._many.label) if self._many else 0
        self.total = self._counted + len(self._few)

    def page(self, offset: int, limit: int) -> Listing:
        world, end = self._world, offset + limit
        shown = _read_all(world, self._many.only(slice(offset, end))) if self._many else []
        shown += self._few[max(offset - self._counted, 0) : max(end - self._counted, 0)]
        if self._many:
            shown.sort(key=attrgetter("within", "id"))
        return Listing(total=self.total, readings=shown, index=world.state.index)


def _select(world: World, wanted: Filter) -> tuple[census.Census, list[Reading]]:
    """The second are those that only a request holds."""
    table = readings.TABLE[wanted.kind]
    found = census.to_show(world, table, Grounds(world))
    held = (readings.read(world, readings.ref_of(table, key)) for key in set_apart.take_over(world, found))
    few = [
        each
        for each in held
        if wanted.subnet in ("", each.within) and wanted.host in ("", each.host) and _has_state(each, wanted)
    ]
    return _filtered(world, wanted, found), few


def _has_state(reading: Reading, wanted: Filter) -> bool:
    return wanted.state in ("", reading.state, reading.reason)


def _filtered(world: World, wanted: Filter, found: census.Survey) -> census.Census:
    table = found.rest.table
    labels = [at for at, label in enumerate(census.LABELS) if not wanted.state or wanted.state in label]
    rows, rest = census.labelled(found.label, labels), census.labelled(found.rest.label, labels)
    for name in ("host", "project", "subnet"):
        if text := getattr(wanted, name):
            ours, listed = (_having(side.columns, table, name, text) for side in (world.claims, world.backup))
            claim, backup = found.rest.claim, found.rest.backup
            if name == "project":
                _fill_in(world, found, ours, listed)
            rows &= ours
            shown = np.where(claim >= 0, census.at_rows(ours, claim), census.at_rows(listed, backup))
            rest &= shown | _on_another_side(world, found.rest, ours)
    chosen = found.census(np.flatnonzero(rows), rest)
    if wanted.host or wanted.project or (wanted.subnet and table != "ips"):  # An address's subnet is part of its name.
        chosen = chosen.only(~withheld.among(world, chosen))
    return each_once(world, chosen)


def _fill_in(world: World, found: census.Survey, ours: Flags, listed: Flags) -> None:
    """Where an agent cannot see the project, its row shows the backup's. So `ours` takes that row's flag."""
    table, rest = found.rest.table, found.rest.only(found.rest.claim >= 0)
    backup = found.backup.astype(np.int64)
    backup[rest.claim] = rest.backup
    theirs = census.at_rows(listed, backup)
    rows = np.flatnonzero((ours != theirs) & (backup >= 0))
    rows = rows[blanks.each_lacking(world.claims.columns, table, rows)["project"]]
    rows = rows[~blanks.are_empty(world.backup.columns, table, "project", backup[rows])]
    ours[rows] = theirs[rows]


def _on_another_side(world: World, found: census.Census, ours: Flags) -> Flags:
    """What several hosts report shows one of their rows, but is on each of them."""
    table, key = found.table, range(KEY_WIDTH[found.table])
    current = np.flatnonzero(ours & (view(world.claims.status[table]) == CURRENT))
    flags = census.labelled(found.label, (census.CONFLICT, census.MOVING, census.UNREACHABLE))
    flags[flags] = within(found.only(flags).hashes(world, key), world.claims.columns.hashes(table, key, current))
    return flags


def each_once(world: World, found: census.Census) -> census.Census:
    """A census has an entry for each holder of a shared address."""
    if found.table != "ips":
        return found
    may_be_shared, reported = found.hashes(world, 4) == np.uint64(_TRUE), found.claim >= 0
    if world.troubles.shared_on_record:
        may_be_shared[reported] |= hiding_sharing(world.claims.columns, found.claim[reported])
    if not len(shared := np.flatnonzero(may_be_shared)):
        return found
    kept = np.ones(len(found.label), np.bool_)
    kept[shared] = False
    kept[shared[np.unique(found.only(shared).hashes(world, (0, 1)), return_index=True)[1]]] = True
    return found.only(kept)


def _read_all(world: World, found: census.Census) -> list[Reading]:
    """The census has the verdicts. Only what shows more than its state and one row of each side is judged again."""
    table, listed, shown = found.table, world.backup.columns, []
    claims = iter(world.claims.at(table, found.claim[found.claim >= 0].tolist()))
    backups = iter(listed.rows(table, found.backup[found.backup >= 0]))
    involved = found.label == census.ONCE_PROVEN
    involved[found.backup >= 0] |= listed.index[table].before(found.backup[found.backup >= 0]) >= 0
    near = world.spaces.may_have_neighbours
    overlaps = cache(lambda name: bool((subnet := world.topology.subnet(name)) and near(subnet)))
    kind, index, cells = readings.KIND[table], world.state.index, (found.claim >= 0, found.backup >= 0, found.label)
    for reported, known, label, again in zip(*(each.tolist() for each in (*cells, involved)), strict=True):
        claim, backup = next(claims) if reported else None, next(backups) if known else None
        row = claim.row if claim else backup or ()
        key = world.claims.names.own(table, row_key(table, row))
        if again or (table == "ips" and (row[4] == "true" or overlaps(key[0]))):
            shown.append(readings.read(world, readings.ref_of(table, key)))
        else:
            (state, reason), parent = census.LABELS[label], key[0] if len(key) > 1 else ""
            reading = Reading(kind=kind, id=key[-1], within=parent, state=state, reason=reason, index=index)
            old = backup and readings.counterpart(world, table, row, [backup])
            shown.append(readings.show(world, reading, row, old, claim))
    return shown


def _having(columns: Columns, table: str, column: str, text: str) -> Flags:
    found = np.zeros(len(columns.keys[table]), np.bool_)
    found[columns.scan(table, COLUMNS[table].index(column), text)] = True
    return found


def _list_few(world: World, wanted: Filter) -> list[Reading]:
    if wanted.kind == "scope":
        scopes = [scope for scope in Scopes(world).all() if wanted.state in ("", scope.state)]
        found = [readings.scope_reading(world, scope) for scope in scopes]
    else:
        names = sorted(world.topology.hosts) if wanted.kind == "host" else world.topology.subnet_names()
        names = [name for name in names if (wanted.host or wanted.subnet) in ("", name)]
        found = [readings.read(world, Ref(kind=wanted.kind, id=name)) for name in names]
        found = [reading for reading in found if _has_state(reading, wanted)]
    return found
