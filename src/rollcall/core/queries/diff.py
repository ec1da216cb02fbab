"""What has changed since the backup, by project."""

from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from rollcall.core.ledger.column import Hashes, Numbers, view
from rollcall.core.ledger.columns import PARENT_COLUMN, Columns
from rollcall.core.ledger.hashing import hash_text
from rollcall.core.ledger.reported import CURRENT, FORGOTTEN, JUDGED
from rollcall.core.ledger.troubles import PARENT_TABLE, unseen_columns
from rollcall.core.ledger.world import World
from rollcall.core.queries import census, readings
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Row, row_fields, row_key
from rollcall.model.views import Diff, Difference

Change = Literal["created", "changed", "gone", "unknown"]
CHANGES: tuple[Change, ...] = ("created", "changed", "gone", "unknown")


def _compared(table: str) -> list[int]:
    """The backup does not say which host has an address."""
    columns = range(KEY_WIDTH[table], len(COLUMNS[table]))
    return [at for at in columns if (table, COLUMNS[table][at]) != ("ips", "host")]


def _suspects(world: World, found: census.Census) -> census.Census:
    """Entries that are not plainly as the backup has them."""
    table, claim, label = found.table, found.claim, found.label
    if table == "ips":  # Of some reserved addresses only the history is left, which must not pass for a holder.
        reserved = np.flatnonzero((label == census.RESERVED) & (claim >= 0))
        claim[reserved[view(world.claims.status[table])[claim[reserved]] != CURRENT]] = -1
    same = world.claims.columns.same(table, _compared(table), claim, world.backup.columns, found.backup)
    entries = np.flatnonzero(~(same & ((label == census.LIVE) | (label == census.RESERVED))))
    return found.only(entries[(found.backup[entries] >= 0) | (label[entries] != census.ABSENT)])


class _Projects:
    """Ports, addresses and attachments belong to their VM's project. Projects go by number; 0 is none."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.numbers = {"": 0}

    def of(self, table: str, claim: Numbers, listed: Numbers) -> Numbers:
        """By the agent's row or, if that is missing or has no project, by the backup's."""
        owner = self._of_rows(table, self._world.claims.columns, claim)
        return owner + self._of_rows(table, self._world.backup.columns, np.where(owner == 0, listed, -1))

    def _of_rows(self, table: str, columns: Columns, rows: Numbers) -> Numbers:
        owner, present = np.zeros(len(rows), np.int64), np.flatnonzero(rows >= 0)
        if table not in PARENT_TABLE:
            names, places = columns.values(table, COLUMNS[table].index("project"), rows[present])
            numbers = [self.numbers.setdefault(name, len(self.numbers)) for name in names]
            owner[present] = np.array(numbers, np.int64)[places]
        elif len(present):
            above, parents = PARENT_TABLE[table], columns.hashes(table, PARENT_COLUMN[table], rows[present])
            owner[present] = self._of_keys(above, parents)
        return owner

    def _of_keys(self, table: str, keys: Hashes) -> Numbers:
        claims, backup = self._world.claims, self._world.backup
        fresh = np.append(True, keys[1:] != keys[:-1])  # A parent's children mostly lie together.
        keys, index = keys[fresh], claims.columns.index[table]
        claim, status = index.newest(keys), view(claims.status[table])
        at = np.flatnonzero(claim >= 0)
        while len(at := at[status[claim[at]] == FORGOTTEN]):
            claim[at] = index.before(claim[at])
            at = at[claim[at] >= 0]
        listed = np.where(claim < 0, backup.columns.index[table].newest(keys), -1)
        return np.asarray(self.of(table, claim, listed)[fresh.cumsum() - 1])


def _differing(table: str, row: Row | None, old: Row | None) -> list[int]:
    if not row or not old:
        return []
    unseen = unseen_columns(row)
    return [at for at in _compared(table) if row[at] != old[at] and COLUMNS[table][at] not in unseen]


def _rows(world: World, table: str, claim: int, listed: int) -> tuple[Row | None, Row | None]:
    row = world.claims.columns.row(table, claim) if claim >= 0 else None
    old = world.backup.columns.row(table, listed) if listed >= 0 else None
    if table == "ips" and row and old and row[4] == "true":
        old = next((each for each in world.backup.find(table, row[:2]) if each[2] == row[2]), old)
    return row, old


def _changes(world: World, table: str, claim: Numbers, listed: Numbers, label: NDArray[np.uint8]) -> Numbers:
    """For each suspect, its place in `CHANGES`, or -1 if it has not changed after all."""
    cases = [label >= census.CONFLICT, (label == census.ABSENT) | (claim < 0), listed < 0]
    changes = np.select(
        cases, [CHANGES.index(name) for name in ("unknown", "gone", "created")], CHANGES.index("changed")
    )
    changed, columns = np.flatnonzero(changes == CHANGES.index("changed")), world.claims.columns
    # A suspect differs in some column. That may not count if the agent cannot see it, or the address is shared.
    attributes, places = columns.values(table, len(COLUMNS[table]), claim[changed])
    doubtful = np.array([bool(unseen_columns((text,))) for text in attributes], np.bool_)[places]
    if table == "ips":
        doubtful |= columns.hashes(table, 4, claim[changed]) == np.uint64(hash_text("true"))
    for at in changed[doubtful].tolist():
        if not _differing(table, *_rows(world, table, int(claim[at]), int(listed[at]))):
            changes[at] = -1
    return changes


def diff(world: World, project: str, limit: int) -> Diff:
    result, projects = Diff(index=world.state.index, totals={}, projects={}, differences=[]), _Projects(world)
    world.cover.everyone()  # Brings its summaries up to date, which only one thread may do.
    with ThreadPoolExecutor(len(JUDGED)) as pool:
        surveyed = list(pool.map(lambda table: [_suspects(world, c) for c in census.survey(world, table)], JUDGED))
    for found in map(census.joined, surveyed):
        table, kind = found.table, readings.KIND[found.table]
        claim, listed, label = found.claim, found.backup, found.label
        changes, owners = _changes(world, table, claim, listed, label), projects.of(table, claim, listed)
        wanted = (changes >= 0) & ((claim >= 0) | (listed >= 0))
        if project:
            wanted &= owners == projects.numbers.get(project, -1)
        names, totals = list(projects.numbers), result.totals.setdefault(kind, {})
        pairs, counts = np.unique((owners * len(CHANGES) + changes)[wanted], return_counts=True)
        found_in = [(names[pair // len(CHANGES)], CHANGES[pair % len(CHANGES)]) for pair in pairs.tolist()]
        for (owner, change), count in sorted(zip(found_in, counts.tolist(), strict=True)):
            totals[change] = totals.get(change, 0) + count
            result.projects.setdefault(owner, {})[f"{kind} {change}"] = count
        for at in np.flatnonzero(wanted)[: max(limit - len(result.differences), 0)].tolist():
            row, old = _rows(world, table, int(claim[at]), int(listed[at]))
            result.differences.append(_difference(table, names[owners[at]], CHANGES[changes[at]], row, old))
    return result


def _difference(table: str, project: str, change: Change, row: Row | None, old: Row | None) -> Difference:
    ref = readings.ref_of(table, row_key(table, row or old or ()))
    columns = _differing(table, row, old) if change == "changed" else []
    before, after = (_fields(table, each, columns) for each in (old, None if change == "gone" else row))
    return Difference(
        kind=ref.kind, id=ref.id, within=ref.within, project=project, change=change, before=before, after=after
    )


def _fields(table: str, row: Row | None, columns: list[int]) -> dict[str, str]:
    if row and columns:
        return {COLUMNS[table][at]: row[at] for at in columns}
    return row_fields(table, row) if row else {}
