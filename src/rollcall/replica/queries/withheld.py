"""The entries of a census that show no row, because theirs may be older than one that history has dropped."""

import numpy as np

from rollcall.replica.columns.column import view
from rollcall.replica.columns.tables import hash_key
from rollcall.replica.facts.rows import dropped
from rollcall.replica.facts.rows.chains import Flags, within
from rollcall.replica.queries import census
from rollcall.replica.rules.world import World


def among(world: World, found: census.Census) -> Flags:
    claims, table, flags = world.claims, found.table, np.zeros(len(found.label), np.bool_)
    if keys := claims.notes.outdated.get(table):
        hashes = [hash_key(table, (name, *key[1:])) for key in keys for name in claims.names.all(key[0])]
        at = np.flatnonzero((found.claim >= 0) & (found.label != census.LIVE))
        at = at[within(view(claims.columns.keys[table])[found.claim[at]], np.array(hashes, np.uint64))]
        flags[at] = [dropped.is_outdated(claims, table, row) for row in claims.at(table, found.claim[at].tolist())]
    return flags


def take_out(world: World, found: census.Survey) -> census.Census:
    """Remove them from the survey, and return them."""
    doubtful = census.labelled(found.label, [label for label in range(len(census.LABELS)) if label != census.LIVE])
    rows = np.flatnonzero(doubtful)
    rows, rest = rows[among(world, found.census(rows, slice(0)))], among(world, found.rest)
    taken = found.census(rows, rest)
    found.label[rows], found.rest = census.NO_ENTRY, found.rest.only(~rest)
    return taken
