"""A verdict on every resource of a table, without a Python call for each.

Resources that differ in nothing that `judge` reads fall into one class, and one of them is judged for all. So the
rules stand only in `verdicts`, and what is here must merely never put two unlike resources together.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from rollcall.core.ledger import verdicts
from rollcall.core.ledger.column import Numbers, view
from rollcall.core.ledger.columns import Columns
from rollcall.core.ledger.hashing import BLANK, hash_texts
from rollcall.core.ledger.index import Index
from rollcall.core.ledger.reported import BINDING, CURRENT, ENDED
from rollcall.core.ledger.world import World
from rollcall.core.queries import pairs
from rollcall.core.queries.pairs import Bytes
from rollcall.model.tables import Key, row_key

LABELS = [("live", ""), ("absent", ""), ("reserved", "")] + [
    ("unknown", reason) for reason in ("conflict", "moving", "unreachable", "unconfirmed")
]
LIVE, ABSENT, RESERVED, CONFLICT, MOVING, UNREACHABLE, UNCONFIRMED = range(len(LABELS))
NO_ENTRY = len(LABELS)
Flags = NDArray[np.bool_]
Labels = NDArray[np.uint8]

# What an agent's row is, for `Index.tally`. A record is a binding or a witness's row.
_CLAIM, _RECORD, _HISTORY, _IN_DOUBT = np.uint8(1), np.uint8(2), np.uint8(4), np.uint8(8)
# All that `judge` reads of a claim's source.
_UNREACHABLE, _CLONED = 1, 2
# How a row is judged. Below these are the plain claims, by that standing.
_PASSED_OVER, _RECORDED, _SPECIAL = 4, 5, 6


@dataclass(slots=True)
class Census:
    """One entry for each row of the export."""

    table: str
    claim: Numbers  # The agent's row that is shown, or -1.
    backup: Numbers  # The backup's row for the same resource, or -1.
    label: Labels  # Into `LABELS`.

    def key(self, world: World, entry: int) -> Key:
        claim, backup = int(self.claim[entry]), int(self.backup[entry])
        side, number = (world.claims, claim) if claim >= 0 else (world.backup, backup)
        return row_key(self.table, side.columns.row(self.table, number))

    def only(self, entries: NDArray[np.integer] | Flags) -> "Census":
        return Census(self.table, self.claim[entries], self.backup[entries], self.label[entries])


@dataclass(slots=True)
class Survey:
    """The census before it is listed. Most entries are one row of an agent's, and take a byte until they are wanted."""

    label: Labels  # For each of the agents' rows, or NO_ENTRY.
    backup: NDArray[np.int32]  # For each of them, the backup's row for the same resource, or -1.
    rest: Census  # What only the backup has, and what was judged alone.

    def census(self, rows: Numbers, rest: Flags) -> Census:
        """The entries of these rows, and then these of the rest."""
        first = Census(self.rest.table, rows, self.backup[rows].astype(np.int64), self.label[rows])
        return _joined([first, self.rest.only(rest)])


def _joined(parts: list[Census]) -> Census:
    columns = zip(*((part.claim, part.backup, part.label) for part in parts), strict=True)
    return Census(parts[0].table, *map(np.concatenate, columns))


def labelled(labels: Labels, wanted: Sequence[int]) -> Flags:
    return pairs.apply(lambda label, _: np.isin(label, wanted), labels, labels).view(np.bool_)


def at_rows(flags: Flags, rows: Numbers) -> Flags:
    """False for -1, which is no row."""
    return np.asarray(flags[rows] & (rows >= 0)) if len(flags) else np.zeros(len(rows), np.bool_)


def take(world: World, table: str, *labels: int) -> Census:
    """With labels, only the entries that have one of them."""
    found, wanted = survey(world, table, standings(world)), labels or range(len(LABELS))
    return found.census(np.flatnonzero(labelled(found.label, wanted)), labelled(found.rest.label, wanted))


def standings(world: World) -> Bytes:
    """By source."""
    standing = bytearray(world.state.last_source + 1)
    for sources in world.topology.sources.values():
        for source in sources:
            standing[source.id] = _UNREACHABLE * (not source.reachable) + _CLONED * (len(sources) > 1)
    return np.frombuffer(standing, np.uint8)


def survey(world: World, table: str, standings: Bytes) -> Survey:
    claims = world.claims
    ours, listed = (_by_resource(side.columns, table) for side in (claims, world.backup))
    standing = claims.source[table].look_up(standings)
    marks = pairs.apply(_mark_doubt, _marks(world, table), standing)
    ways = pairs.apply(_way, ours.tally(marks, plain=int(_CLAIM)), marks)
    unusual = np.flatnonzero(ways > _PASSED_OVER)
    noted = {*view(ours.keys)[unusual[ways[unusual] == _SPECIAL]].tolist()}
    noted.update(map(hash_texts, world.troubles.found[table]))
    noted.update(map(hash_texts, world.state.released if table == "ips" else ()))
    special = [number for hashed in noted for number in ours.find(hashed) if marks[number]]
    ways[special] = _SPECIAL
    recorded = unusual[ways[unusual] == _RECORDED]

    backup, met = listed.match(view(ours.keys), ways, skip=_PASSED_OVER)
    old, special_old = _listed_only(listed, met, noted)
    rows = claims.columns.rows(table, special) + world.backup.columns.rows(table, special_old)
    named = {row_key(table, row) for row in rows}

    ways = pairs.apply(lambda way, of_source: np.where(way, way, of_source), ways, standing)
    label = _judge_claims(world, table, ways, set(standings.tolist()))
    label[recorded] = _judge_classes(world, table, claims.columns, recorded, _recorded_classes(world, recorded))
    of_old = _judge_classes(world, table, world.backup.columns, old, _listed_classes(world, table, old))
    rest = [Census(table, np.full(len(old), -1), old, of_old), _judge_each(world, table, sorted(named), listed)]
    return Survey(label, backup, _joined(rest))


def _listed_only(listed: Index, met: Flags, noted: set[int]) -> tuple[Numbers, list[int]]:
    """The backup's rows that no agent's row met: the plain ones, and those that are noted or have a twin."""
    old = np.flatnonzero(~met)
    keys = view(listed.keys)[old]
    newest = listed.newest(keys)  # Only the newest of twins can be met, and it stands for them all.
    twins = keys[(newest != old) & ~met[newest]].tolist()
    special = [number for hashed in noted.union(twins) for number in listed.find(hashed)]
    met[special] = True
    return old[~met[newest]], special


def _by_resource(columns: Columns, table: str) -> Index:
    return Index.of(columns.hashes(table, (0, 1))) if table == "attachments" else columns.index[table]


def _marks(world: World, table: str) -> Bytes:
    def mark(status: Bytes, role: Bytes) -> Bytes:
        current = np.where((role >= BINDING) & (table == "ips"), _RECORD, _CLAIM)
        return np.asarray((status == CURRENT) * current | (status == ENDED) * _HISTORY)

    status = view(world.claims.status[table])
    return pairs.apply(mark, status, view(world.claims.role) if table == "ips" else status)


def _mark_doubt(mark: Bytes, standing: Bytes) -> Bytes:
    return np.asarray(mark | ((mark == _CLAIM) & (standing != 0)) * _IN_DOUBT)


def _way(tally: Bytes, mark: Bytes) -> NDArray[np.integer]:
    """0 for a plain claim. Claims that share a resource with no trouble are each shown, just as if they were alone."""
    twice, claimed = tally >> 4, tally & _CLAIM != 0
    special = np.where(claimed, (twice & _CLAIM != 0) & (tally & _IN_DOUBT != 0), tally & _HISTORY | twice & _RECORD)
    cases = [mark == 0, special != 0, mark & _CLAIM != 0, claimed]
    return np.select(cases, [_PASSED_OVER, _SPECIAL, 0, _PASSED_OVER], _RECORDED)


def _label(verdict: verdicts.Verdict) -> int:
    return LABELS.index((verdict.state, verdict.reason))


def _judge_row(world: World, table: str, columns: Columns, row: int) -> int:
    return _label(verdicts.judge(world, table, row_key(table, columns.row(table, row))))


def _judge_claims(world: World, table: str, ways: Bytes, standings: set[int]) -> Labels:
    """The plain ones, by their source's standing."""
    labels = np.full(256, NO_ENTRY, np.uint8)
    for standing in standings:
        if (members := ways == standing).any():
            labels[standing] = _judge_row(world, table, world.claims.columns, int(members.argmax()))
    return pairs.apply(lambda way, _: labels[way], ways, ways)


def _judge_classes(world: World, table: str, columns: Columns, rows: Numbers, classes: Numbers) -> Labels:
    """Classes are small numbers."""
    member = np.full(int(classes.max(initial=0)) + 1, -1)
    member[classes] = rows
    labels = [_judge_row(world, table, columns, row) if row >= 0 else NO_ENTRY for row in member.tolist()]
    return np.array(labels, np.uint8)[classes]


def _recorded_classes(world: World, rows: Numbers) -> Numbers:
    """Addresses: by subnet, and whether the record names a port."""
    bound = view(world.claims.parent["ips"])[rows] != np.uint64(BLANK)
    return np.asarray(2 * view(world.claims.subnet)[rows].astype(np.int64) + bound)


def _listed_classes(world: World, table: str, rows: Numbers) -> Numbers:
    """Addresses go by subnet. The rest go by the host that the backup names if it is attested, and attachments also
    by what is reported of their volume."""
    columns = world.backup.columns
    if table == "ips":
        return columns.values(table, 0, rows)[1]
    hosts, places = columns.values(table, verdicts.HOST_COLUMN[table], rows)
    attested = np.array([at + 1 if host in world.state.attested else 0 for at, host in enumerate(hosts)], np.int64)
    classes = attested[places]
    if table == "attachments":
        traits = np.array([classes.view(np.uint64), *_volume_traits(world, rows)])
        classes = np.unique(traits, axis=1, return_inverse=True)[1].ravel()
    return classes


def _volume_traits(world: World, attachments: Numbers) -> list[NDArray[np.uint64]]:
    """Hashes of a volume's one row, by host and attributes, and of its one export, by client. A volume with more rows
    than that, or with history, is unlike any other."""
    volumes, claims, traits = world.backup.columns.hashes("attachments", 0, attachments), world.claims, []
    for table, told_by in (("volumes", (1, 5)), ("exports", (2,))):
        index = claims.columns.index[table]
        rows = index.newest(volumes)
        known = np.flatnonzero(rows >= 0)
        rows = rows[known]
        plain = (index.before(rows) < 0) & (view(claims.status[table])[rows] == CURRENT)
        traits.append(np.zeros(len(volumes), np.uint64))
        traits[-1][known] = np.where(plain, claims.columns.hashes(table, told_by, rows), volumes[known])
    return traits


def _judge_each(world: World, table: str, keys: list[Key], listed: Index) -> Census:
    entries = []
    for key in keys:
        verdict = verdicts.judge(world, table, key)
        backup = listed.find(hash_texts(key))[-1] if verdict.backup else -1
        entries += [(number, backup, _label(verdict)) for number in [claim.number for claim in verdict.shown] or [-1]]
    claim, backup_rows, label = np.array(entries, np.int64).reshape(-1, 3).T
    return Census(table, claim.copy(), backup_rows.copy(), label.astype(np.uint8))
