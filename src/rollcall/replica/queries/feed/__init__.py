"""The feed of changes to VMs. It is read from the history that the ledger keeps anyway. See journal/feed.md."""

from collections.abc import Iterable, Iterator
from itertools import islice, takewhile

import numpy as np

from rollcall.model.feed import FeedPage, FeedQuery
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import hash_keys, hash_text
from rollcall.replica.facts import news
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.macs import leased_to
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.queries.feed import cursors
from rollcall.replica.queries.feed.cursors import ALL, Cursor
from rollcall.replica.queries.feed.past import Past
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.rules import missing
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.world import World

_TABLES = "vms", "ports", "ips"
FEW = {"vms": 10, "ports": 20, "ips": 200}  # Rows that have come, or that have ended, for a page that needs no child.
ROWS_PER_CHANGE = 20  # A page looks at about so many of each table, however far behind its reader is.
_Touch = tuple[int, int, str]  # A log position, the hash of a VM's id, and that id.


def is_brief(world: World, wanted: FeedQuery) -> bool:
    cursor = cursors.read(world, wanted.cursor)
    if cursor.listing or cursor.below != ALL:
        return False
    if any(turn.index >= cursor.at for turn in world.missing.turns[-FEW["vms"] - 1 : -FEW["vms"]]):
        return False
    return all(
        world.claims.length(table) - news.first_after(world, table, cursor.at) <= few
        and not any(islice(_ended(world, table, cursor.at), few, None))
        for table, few in FEW.items()
    )


def page(world: World, wanted: FeedQuery) -> FeedPage:
    cursor = cursors.read(world, wanted.cursor)
    past = Past(world, cursor.at)
    if cursor.listing:
        until, touches = cursor.at, dict.fromkeys(_every_vm(world, past, cursor, wanted.limit), world.state.at)
    else:
        until, touches = _touches(world, past, cursor.at - (cursor.below != ALL), wanted.limit * ROWS_PER_CHANGE)
    due = sorted(touch for touch in touches if touch[:2] >= cursor[:2])
    taken = due[: wanted.limit]
    taken += [touch for touch in due[wanted.limit :] if touch[:2] == taken[-1][:2]]  # No cursor lies between those.
    after = Cursor(*due[len(taken)][:2], cursor.listing) if len(taken) < len(due) else Cursor(until)
    found = filter(None, (past.vm(touch[2], touch[0], touches[touch]) for touch in taken))
    return FeedPage(
        changes=[change for change in found if not (cursor.listing and change.state in ("deleted", "absent"))],
        cursor=cursors.spell(world, after),
        more=cursor.listing or after != Cursor(missing.newest(world)),
        listing=cursor.listing,
    )


def _every_vm(world: World, past: Past, cursor: Cursor, limit: int) -> Iterable[_Touch]:
    """Those that the listing may have next: more than `limit`, unless they are all."""
    noted = list(zip([*world.missing.disappearances, *(turn.vm for turn in past.turns)]))
    sides = world.claims.columns, world.backup.columns
    hashes = [*(view(side.keys["vms"]) for side in sides), hash_keys(noted)]
    left = np.unique(np.concatenate(hashes))
    if cursor.below == ALL or not len(left := left[left >= np.uint64(cursor.below)][: limit + 1]):
        return []
    places = [np.flatnonzero((each >= left[0]) & (each <= left[-1])) for each in hashes]
    keys = {key for side, rows in zip(sides, places, strict=False) for key in side.rows("vms", rows.tolist(), 1)}
    return [(cursor.at, hash_text(vm), vm) for (vm,) in keys.union(noted[place] for place in places[-1].tolist())]


def _ended(world: World, table: str, after: int) -> Iterator[tuple[int, Ending]]:
    """The newest first."""
    return takewhile(lambda each: each[1].log_index > after, reversed(world.claims.notes.endings[table].items()))


def _touches(world: World, past: Past, after: int, most: int) -> tuple[int, dict[_Touch, float]]:
    """A log position, and every time up to there at which a VM may have changed."""
    claims, rows, until = world.claims, Lookups(world), missing.newest(world)
    firsts = {table: news.first_after(world, table, after) for table in _TABLES}
    ended = {table: list(_ended(world, table, after)) for table in _TABLES}
    for table in _TABLES:
        if firsts[table] + most < claims.length(table):
            until = min(until, claims.notes.reports[claims.report[table][firsts[table] + most]].log_index)
        if len(ended[table]) > most:
            until = min(until, ended[table][-most][1].log_index)
    found = {(turn.index, turn.vm): turn.at for turn in past.turns if turn.index <= until}
    for table in _TABLES:
        for claim in claims.at(table, range(firsts[table], news.first_after(world, table, until))):
            origin = rows.provenance(table, claim)
            found.update(((origin.log_index, vm), origin.at) for vm in _vms_of(rows, table, claim))
        for claim in claims.at(table, (number for number, end in ended[table] if end.log_index <= until)):
            if end := claim.ending:
                found.update(((end.log_index, vm), end.at) for vm in _vms_of(rows, table, claim))
    return until, {(index, hash_text(vm), vm): at for (index, vm), at in found.items() if vm}


def _vms_of(rows: Lookups, table: str, claim: Claim) -> list[str]:
    world = rows.world
    if table != "ips":
        return [claim.row.vm]
    if claim.row.port:
        own = [port.row.vm for port in rows.find("ports", (claim.row.port,)) if port.source is claim.source]
        listed = {row.port for row in world.backup.find("ips", claim.row[:2])} - {claim.row.port}
        former = (port.row for name in listed if claim.role != "binding" for port in rows.find("ports", (name,)))
        return own + [port.vm for port in former if unseen.hides_addresses(port)]
    if not (second_hand.servers(world) and (mac := leased_to(claim.row.attributes))):
        return []
    return [
        port.row.vm for port in world.claims.at("ports", world.macs.find("ports", hash_keys([(mac,)])).rows.tolist())
    ]
