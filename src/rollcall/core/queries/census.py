"""A verdict on every resource of a table, without a Python call for each.

Resources that differ in nothing that `judge` reads fall into one class, and one of them is judged for all. So the
rules stand only in `verdicts`, and what is here must merely never put two unlike resources together.
"""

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
from rollcall.model.tables import Key, row_key

LABELS = [("live", ""), ("absent", ""), ("reserved", "")] + [
    ("unknown", reason) for reason in ("conflict", "moving", "unreachable", "unconfirmed")
]
LIVE, ABSENT, RESERVED, CONFLICT, MOVING, UNREACHABLE, UNCONFIRMED = range(len(LABELS))
Flags = NDArray[np.bool_]
Labels = NDArray[np.uint8]

# What an agent's row is, for `Index.tally`. A record is a binding or a witness's row.
_CLAIM, _RECORD, _HISTORY = np.uint8(1), np.uint8(2), np.uint8(4)
_SEVERAL = (_CLAIM | _RECORD) << 4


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

    def where(self, world: World, column: int, text: str) -> Flags:
        """The entries whose shown row has this text in a column."""
        ours, listed = (side.columns.scan(self.table, column, text) for side in (world.claims, world.backup))
        return np.where(self.claim >= 0, np.isin(self.claim, ours), np.isin(self.backup, listed))

    def only(self, entries: NDArray[np.integer]) -> "Census":
        return Census(self.table, self.claim[entries], self.backup[entries], self.label[entries])


def joined(parts: list[Census]) -> Census:
    columns = zip(*((part.claim, part.backup, part.label) for part in parts), strict=True)
    return Census(parts[0].table, *map(np.concatenate, columns))


def take(world: World, table: str) -> Census:
    return joined(survey(world, table))


def survey(world: World, table: str) -> list[Census]:
    """The census in parts: what one claim holds, what one record holds, what only the backup has, and the rest."""
    ours, listed = (_by_resource(side.columns, table) for side in (world.claims, world.backup))
    marks = _marks(world, table)
    tallies, backup = ours.tally(marks), listed.newest(view(ours.keys))
    unclaimed = tallies & _CLAIM == 0
    lone = np.ones(len(listed.keys) + 1, np.bool_)  # Backup rows that no agent's row matches, and a place for -1.
    lone[backup if marks.all() else backup[marks != 0]] = lone[-1] = False

    # Special resources are judged one by one.
    special = (tallies & _SEVERAL != 0) | (unclaimed & (tallies & _HISTORY != 0))
    noted = {*map(hash_texts, world.troubles.found[table])}
    noted.update(map(hash_texts, world.state.released if table == "ips" else ()))
    noted.update(view(listed.keys)[listed.before(slice(None)) >= 0].tolist())
    special[[number for hashed in noted for number in ours.find(hashed)]] = True
    lone[twins := [number for hashed in noted for number in listed.find(hashed)]] = False
    rows = world.claims.columns.rows(table, np.flatnonzero(special & (marks != 0)))
    named = {row_key(table, row) for row in rows + world.backup.columns.listed(table, twins)}

    claimed, recorded = (np.flatnonzero(rows & ~special) for rows in (marks == _CLAIM, (marks == _RECORD) & unclaimed))
    old = np.flatnonzero(lone)
    return [
        _judge_classes(world, table, claimed, backup[claimed], _claimed_classes(world, table, claimed)),
        _judge_classes(world, table, recorded, backup[recorded], _recorded_classes(world, recorded)),
        _judge_classes(world, table, np.full(len(old), -1), old, _listed_classes(world, table, old)),
        _judge_each(world, table, sorted(named), listed),
    ]


def _by_resource(columns: Columns, table: str) -> Index:
    return Index.of(columns.hashes(table, (0, 1))) if table == "attachments" else columns.index[table]


def _marks(world: World, table: str) -> NDArray[np.uint8]:
    status = view(world.claims.status[table])
    marks = (status == CURRENT).view(np.uint8)
    if table == "ips":
        marks <<= (view(world.claims.role) >= BINDING).view(np.uint8)
    marks |= (status == ENDED) * _HISTORY
    return np.asarray(marks)


def _label(verdict: verdicts.Verdict) -> int:
    return LABELS.index((verdict.state, verdict.reason))


def _judge_classes(world: World, table: str, claim: Numbers, backup: Numbers, classes: NDArray[np.integer]) -> Census:
    """Classes are small numbers."""
    labels = np.zeros(int(classes.max(initial=0)) + 1, np.uint8)
    census, member = Census(table, claim, backup, labels), np.full(len(labels), -1)
    member[classes] = np.arange(len(classes))
    for each in np.flatnonzero(member >= 0).tolist():
        labels[each] = _label(verdicts.judge(world, table, census.key(world, member[each])))
    census.label = labels[classes]
    return census


def _claimed_classes(world: World, table: str, rows: Numbers) -> NDArray[np.uint8]:
    """By whether the source is reachable, and whether it is cloned."""
    standing = np.zeros(world.state.last_source + 1, np.uint8)
    for sources in world.topology.sources.values():
        for source in sources:
            standing[source.id] = source.reachable + 2 * (len(sources) > 1)
    return world.claims.source[table].look_up(standing)[rows]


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
