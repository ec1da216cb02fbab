"""A verdict on every resource of a table, without a Python call for each.

Most are one claim with no trouble, and differ only in their source's standing. `likeness` sorts the others into kinds.
One of each is judged for all, so the rules stand only in `verdicts`.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from rollcall.model.tables import Key, Row, row_key
from rollcall.model.views import State
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_texts
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.rows.chains import Flags, Layer, layers, within
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, ENDED, FORGOTTEN
from rollcall.replica.queries import pairs, two_ids
from rollcall.replica.queries.likeness import Grounds, Likeness
from rollcall.replica.queries.pairs import Bytes
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.conflicts.troubles import Trouble
from rollcall.replica.rules.verdicts import identity, verdicts
from rollcall.replica.rules.world import World

LABELS: list[tuple[State, str]] = [("live", ""), ("absent", ""), ("reserved", "")]
LABELS += [("unknown", reason) for reason in ("conflict", "moving", "unreachable", "unconfirmed", "unconfirmed")]
# ONCE_PROVEN reads as unconfirmed, but was shown to be nowhere before a host fell silent.
LIVE, ABSENT, RESERVED, CONFLICT, MOVING, UNREACHABLE, UNCONFIRMED, ONCE_PROVEN = range(len(LABELS))
NO_ENTRY = len(LABELS)
Labels = NDArray[np.uint8]

# What an agent's row is, for `Index.tally`. A record is a binding or a witness's row.
_CLAIM, _RECORD, _HISTORY, _IN_DOUBT = np.uint8(1), np.uint8(2), np.uint8(4), np.uint8(8)
# How a row is judged. Below these are the plain claims, by their source's standing.
_PASSED_OVER, _SPECIAL = 4, 5
_ONLY_LISTED = 1 << 15  # In place of the layers that a resource shows.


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
        return world.claims.names.own(self.table, row_key(self.table, side.columns.row(self.table, number)))

    def hashes(self, world: World, columns: int | Sequence[int]) -> Hashes:
        """Of these columns of the row that each entry shows."""
        cells, reported = np.empty(len(self.label), np.uint64), self.claim >= 0
        cells[reported] = world.claims.columns.hashes(self.table, columns, self.claim[reported])
        cells[~reported] = world.backup.columns.hashes(self.table, columns, self.backup[~reported])
        return cells

    def only(self, entries: NDArray[np.integer] | Flags | slice) -> "Census":
        return Census(self.table, self.claim[entries], self.backup[entries], self.label[entries])


@dataclass(slots=True)
class Survey:
    """The census before it is listed. Most entries are one row of an agent's, and take a byte until they are wanted."""

    label: Labels  # For each of the agents' rows, or NO_ENTRY.
    backup: NDArray[np.int32]  # For each of them, the backup's row for the same resource, or -1.
    rest: Census  # Every other resource.

    def census(self, rows: Numbers, rest: Flags | slice) -> Census:
        """The entries of these rows, and then these of the rest."""
        first = Census(self.rest.table, rows, self.backup[rows].astype(np.int64), self.label[rows])
        return joined([first, self.rest.only(rest)])


def joined(parts: list[Census]) -> Census:
    columns = zip(*((part.claim, part.backup, part.label) for part in parts), strict=True)
    return Census(parts[0].table, *map(np.concatenate, columns))


def labelled(labels: Labels, wanted: Sequence[int]) -> Flags:
    return pairs.apply(lambda label, _: np.isin(label, wanted), labels, labels).view(np.bool_)


def at_rows(flags: Flags, rows: NDArray[np.integer]) -> Flags:
    """False for -1, which is no row."""
    return np.asarray(flags[rows] & (rows >= 0)) if len(flags) else np.zeros(len(rows), np.bool_)


def take(world: World, table: str, *labels: int) -> Census:
    """With labels, only the entries that have one of them."""
    found, wanted = survey(world, table, Grounds(world)), labels or range(len(LABELS))
    return found.census(np.flatnonzero(labelled(found.label, wanted)), labelled(found.rest.label, wanted))


def survey(world: World, table: str, grounds: Grounds) -> Survey:
    claims = world.claims
    ours, listed = (_by_resource(side.columns, table) for side in (claims, world.backup))
    standing = claims.source[table].look_up(grounds.standing)
    marks = pairs.update(_mark_doubt, _marks(world, table), standing)
    ways = pairs.update(_way, ours.tally(marks, plain=int(_CLAIM)), marks)
    if table == "volumes":  # One that another node has had since shows that node's row, and yet has no trouble.
        ways[marks == _HISTORY] = _SPECIAL
    scratch = np.empty(len(ways), np.bool_)
    troubled, troubles = _troubles(world, table)
    odd = (renamed := two_ids.find(world, table, troubled)).hashes

    unusual = view(ours.keys)[np.flatnonzero(np.equal(ways, _SPECIAL, out=scratch))]
    unusual = unusual[
        Index.of(unusual).newest(unusual) == np.arange(len(unusual))
    ]  # In the rows' order, for the caches.
    keys = np.concatenate([troubled, unusual[~within(unusual, troubled)]])
    usual = ~within(keys, odd)
    keys, troubles = keys[usual], troubles[usual[: len(troubles)]]
    reported, crowded = layers(ours, keys, view(claims.status[table]))
    for layer in reported:
        ways[layer.rows] = _SPECIAL
    ways[[row for key in keys[crowded].tolist() for row in ours.find(key) if marks[row]]] = _SPECIAL
    ways[renamed.other_rows] = _SPECIAL

    backup, met = listed.match(view(ours.keys), ways, skip=_PASSED_OVER)
    backup[renamed.plain] = listed.newest(renamed.plain_keys)
    old = np.flatnonzero(np.logical_not(met, out=met))
    unmet = view(listed.keys)[old]
    unmet = unmet[listed.newest(unmet) == old]  # The newest of twins stands for them all.
    unmet = unmet[~within(unmet, np.append(odd, troubled))]
    keys = np.concatenate([keys, unmet])
    twins, many = layers(listed, keys)
    examples = Likeness(world, grounds, table, keys).examples(reported, twins, troubles, np.append(crowded, many))

    ways = pairs.update(lambda way, of_source: np.where(way, way, of_source), ways, standing)
    label = _judge_claims(world, table, ways, set(grounds.standing.tobytes()), scratch)
    rest = _judge_examples(world, table, examples, reported, twins, crowded, lambda at: ours.find(int(keys[at])))
    return Survey(label, backup, joined([rest, _judge_each(world, table, renamed.others, listed)]))


def to_show(world: World, table: str, grounds: Grounds) -> Survey:
    """For lists and exports. An address has no entry under one subnet's id if a read answers with another's,
    unless a card may use it unseen under the first."""
    found = survey(world, table, grounds)
    if table == "ips" and (overlapping := [hash_texts((name,)) for name in _overlapping(world)]):
        rest, kept = found.rest, np.ones(len(found.rest.label), np.bool_)
        doubtful = (rest.label != LIVE) & within(rest.hashes(world, 0), np.array(overlapping, np.uint64))
        for entry in np.flatnonzero(doubtful).tolist():
            key, is_idle = rest.key(world, entry), rest.label[entry] in (ABSENT, RESERVED)
            is_taken = is_idle and any(claim.role == "claim" for claim in world.spaces.rivals(key))
            may_be_in_use = unseen.is_still_kept(world, world.claims.find("ips", key), world.backup.find("ips", key))
            kept[entry] = may_be_in_use or (not is_taken and identity.locate(world, table, key) == key)
        found.rest = rest.only(kept)
    return found


def _overlapping(world: World) -> set[str]:
    described = filter(None, map(world.topology.subnet, world.topology.subnet_names()))
    return {*world.spaces.paired(), *(each.name for each in described if world.spaces.may_have_neighbours(each))}


def _troubles(world: World, table: str) -> tuple[Hashes, Numbers]:
    """The keys that have one, and a number for how it counts now. Sorted, as each replica judges in its own order."""
    found = world.troubles.found[table]
    counted = {"conflict": 1, "moving": 2, "half-moving": 3}

    def number(item: tuple[Key, Trouble]) -> int:
        return counted.get(item[1].reason) or 4 + bool(verdicts.trouble(world, table, item[0]))

    keys, numbers = found.hashes(), np.fromiter(map(number, found.named.items()), np.int64)
    ordered, counts = np.sort(keys), np.full(len(keys), counted["conflict"])
    counts[ordered.searchsorted(keys[: len(numbers)])] = numbers
    return ordered, counts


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
    special = ~claimed | (twice & _CLAIM != 0) & (tally & _IN_DOUBT != 0)
    return np.select([mark == 0, special, mark & _CLAIM != 0], [_PASSED_OVER, _SPECIAL, 0], _PASSED_OVER)


def _label(verdict: verdicts.Verdict) -> int:
    return ONCE_PROVEN if verdict.proven else LABELS.index((verdict.state, verdict.reason))


def _judge_claims(world: World, table: str, ways: Bytes, standings: set[int], scratch: Flags) -> Labels:
    """The plain ones, by their source's standing. This uses `ways` up."""
    labels = np.full(256, NO_ENTRY, np.uint8)
    for standing in standings:
        if (members := np.equal(ways, standing, out=scratch)).any():
            key = row_key(table, world.claims.columns.row(table, int(members.argmax())))
            labels[standing] = _label(verdicts.judge(world, table, key))
    return pairs.update(lambda way, _: labels[way], ways, ways)


def _spread(layer: Layer, count: int) -> Numbers:
    rows = np.full(count, -1)
    rows[layer.at] = layer.rows
    return rows


def _judge_examples(
    world: World,
    table: str,
    examples: Numbers,
    reported: list[Layer],
    listed: list[Layer],
    crowded: Numbers,
    rows_of: Callable[[int], list[int]],
) -> Census:
    """Each resource gets its example's label, and shows its own rows of the same layers as that one."""
    count, alone = len(examples), set(crowded.tolist())
    backup = _spread(listed[0], count) if listed else np.full(count, -1)
    labels, depths, entries = np.zeros(count, np.uint8), np.zeros(count, np.uint16), []
    for at in np.flatnonzero(examples == np.arange(count)).tolist():
        rows = rows_of(at)
        side, row = (world.claims, rows[-1]) if rows else (world.backup, int(backup[at]))
        if row < 0:  # An agent told of its departure, but of no row.
            continue
        verdict = verdicts.judge(world, table, row_key(table, side.columns.row(table, row)))
        labels[at], shown = _label(verdict), [claim.number for claim in verdict.shown]
        if at in alone:
            entries += [(at, number) for number in shown or [-1] * bool(verdict.backup)]
        elif shown:
            kept = [row for row in reversed(rows) if world.claims.status[table][row] != FORGOTTEN]
            depths[at] = sum(1 << kept.index(number) for number in shown)
        elif verdict.backup:
            depths[at] = _ONLY_LISTED
    depths = depths[examples]
    only_listed = np.flatnonzero(depths == _ONLY_LISTED)
    parts = [Layer(only_listed, np.full(len(only_listed), -1)), Layer(*np.array(entries, np.int64).reshape(-1, 2).T)]
    for depth, (places, numbers) in enumerate(reported):
        wanted = depths[places] & (1 << depth) != 0
        parts.append(Layer(places[wanted], numbers[wanted]))
    places, numbers = map(np.concatenate, zip(*parts, strict=True))
    return Census(table, numbers, backup[places], labels[examples[places]])


def _listed_key(table: str, key: Key, rows: list[Row]) -> Key:
    """Returns the key under which the backup has these rows. That of a volume may have another of its ids."""
    keys = [row_key(table, row) for row in rows]
    return key if key in keys else keys[0]


def _judge_each(world: World, table: str, keys: list[Key], listed: Index) -> Census:
    entries = []
    for key in keys:
        verdict = verdicts.judge(world, table, key)
        backup = listed.find(hash_texts(_listed_key(table, key, verdict.backup)))[-1] if verdict.backup else -1
        shown = [claim.number for claim in verdict.shown] or [-1] * bool(verdict.backup)
        entries += [(number, backup, _label(verdict)) for number in shown]
    claim, backup_rows, label = np.array(entries, np.int64).reshape(-1, 3).T
    return Census(table, claim.copy(), backup_rows.copy(), label.astype(np.uint8))
