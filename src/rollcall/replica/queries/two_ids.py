"""For a census: the volumes that have several ids, and their attachments. Their rows need not share a key."""

from typing import NamedTuple

import numpy as np

from rollcall.model.tables import KEY_WIDTH, Key
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import followed_by, hash_keys
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import CURRENT, FORGOTTEN
from rollcall.replica.facts.rows.volume_names import BY_VOLUME
from rollcall.replica.rules.world import World


class TwoIds(NamedTuple):
    hashes: Hashes  # Of all their keys, under any id.
    plain: Numbers  # Current claims that have no trouble, and are their resource's only row under all its ids,
    plain_keys: Hashes  # each with the hash of the key that the ledger goes by.
    others: list[Key]  # The rest, by those keys,
    other_rows: Numbers  # and the agents' rows of them.


class _Side(NamedTuple):
    rows: Numbers
    stored: Hashes  # Of each row's key as it is written,
    own: Hashes  # and as the ledger goes by it.


def find(world: World, table: str, troubled: Hashes) -> TwoIds:
    """Sorts them into those that are like any plain claim, and those that must be judged one by one."""
    claims, listed, names = world.claims, world.backup.columns, world.claims.names
    if table not in BY_VOLUME or not names.groups:
        return TwoIds(troubled[:0], none := np.zeros(0, np.int64), troubled[:0], [], none)
    ids = Index.of(hash_keys(list(zip(names.groups))))
    own_ids = hash_keys([group[:1] for group in names.groups.values()])

    def side(columns: Columns, rows: Numbers) -> _Side:
        places = ids.newest(view(columns.keys[table])[rows])
        rows, own = rows[places >= 0], own_ids[places[places >= 0]]
        own = followed_by(own, columns.hashes(table, 1, rows)) if table == "attachments" else own
        return _Side(rows, columns.hashes(table, range(KEY_WIDTH[table]), rows), own)

    status = view(claims.status[table])
    ours = side(claims.columns, np.flatnonzero(status != FORGOTTEN))
    theirs = side(listed, np.arange(len(listed.keys[table])))
    _, which, counts = np.unique(ours.own, return_inverse=True, return_counts=True)
    plain = (counts[which] == 1) & (status[ours.rows] == CURRENT)
    plain &= ~(within(ours.own, troubled) | within(ours.stored, troubled))
    plain &= ~within(ours.own, theirs.own[theirs.stored != theirs.own])  # The backup has it under another id.
    keys = claims.columns.rows(table, ours.rows[~plain], KEY_WIDTH[table])
    keys += listed.rows(table, theirs.rows[~within(theirs.own, ours.own[plain])], KEY_WIDTH[table])
    hashes = np.concatenate([ours.stored, ours.own, theirs.stored, theirs.own])
    others = sorted({names.own(table, key) for key in keys})
    return TwoIds(hashes, ours.rows[plain], ours.own[plain], others, ours.rows[~plain])
