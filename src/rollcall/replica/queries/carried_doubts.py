"""The values of `rollcall.model.export_marks`. Columns pick the few rows that the rules have to see."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from urllib.parse import quote

import numpy as np

from rollcall.model.tables import COLUMNS, Key
from rollcall.replica.columns.column import Hashes, view
from rollcall.replica.columns.hashing import BLANK, hash_keys, hash_texts
from rollcall.replica.columns.index import Index
from rollcall.replica.facts.rows.chains import distinct, under, within
from rollcall.replica.facts.rows.reported import ENDED
from rollcall.replica.queries.census import Census
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

_PORT = COLUMNS["ips"].index("port")


def keepers(world: World, key: Key) -> set[str]:
    """The ports that may use an address unseen, by their present ids. So may one whose host has not answered yet."""
    ended = (claim.row for claim in world.claims.find("ips", key) if claim.ending)
    found = set()
    for port in {row.port for row in (*world.backup.find("ips", key), *ended)} - {""}:
        told = world.claims.find("ports", (port,))
        if not told and absences.unheard_holders(world, "ports", world.backup.find("ports", (port,))):
            found.add(port)
        hiding = (claim for claim in told if unseen.hides_addresses(claim.row))
        ids = {each.row.port for claim in hiding for each in (claim, *unseen.under_other_ids(world, claim))}
        found.update(name for name in ids if verdicts.judge(world, "ports", (name,)).state != "absent")
    return found


def spell(ports: set[str]) -> str:
    return " ".join(quote(port, safe="") for port in sorted(ports))


def address_hashes(world: World, part: Census) -> Hashes:
    """Of each entry's key. It reads one side, since a slice of an export is of one."""
    side, rows = (world.claims, part.claim) if part.claim[0] >= 0 else (world.backup, part.backup)
    return view(side.columns.keys["ips"])[rows]


def unnamed_keepers(world: World, slices: Sequence[Callable[[], Census]]) -> dict[int, str]:
    """By the hash of an address: those that none of its entries names."""
    parts = list(_suspects(world, slices))
    if not len(doubtful := _may_have_other_keepers(world, parts)):
        return {}
    named: dict[Key, set[str]] = defaultdict(set)
    wanted = Index.of(doubtful)
    for part in parts:
        some = part.only(wanted.newest(address_hashes(world, part)) >= 0)
        side, rows = (world.claims, some.claim) if part.claim[0] >= 0 else (world.backup, some.backup)
        for row in side.columns.rows("ips", rows):
            named[row[:2]].add(row[_PORT])
    return {hash_texts(key): spell(more) for key, ports in named.items() if (more := keepers(world, key) - ports)}


def _suspects(world: World, slices: Sequence[Callable[[], Census]]) -> Iterator[Census]:
    """Yields the entries of addresses that were ever given to a port which hides its own, or which may be unheard."""
    claims, listed = world.claims.columns, world.backup.columns
    texts, places = claims.values("ports", len(COLUMNS["ports"]))
    hides = np.array([unseen.hides_addresses((text,)) for text in texts], np.bool_)[places]
    if not len(ports := distinct(np.append(view(claims.keys["ports"])[hides], _maybe_unheard(world)))):
        return
    keys = [view(side.keys["ips"])[side.children["ips"].find_all(ports)] for side in (claims, listed)]
    wanted = Index.of(distinct(np.concatenate(keys)))
    for part in (each() for each in slices):
        if (found := wanted.newest(address_hashes(world, part)) >= 0).any():
            yield part.only(found)


def _may_have_other_keepers(world: World, parts: list[Census]) -> Hashes:
    """Addresses that such a port had, if their entry names another port, or that one may have a new id."""
    claims, none = world.claims, np.zeros(0, np.uint64)
    left = distinct(view(claims.columns.keys["ports"])[view(claims.status["ports"]) == ENDED])
    addresses, owners = [none], [none]
    for part in parts:
        keys, shown = address_hashes(world, part), part.hashes(world, _PORT)
        told, numbers = under(claims.columns.index["ips"], keys)
        ended = view(claims.status["ips"])[numbers] == ENDED
        for side, (at, rows) in (
            (world.backup.columns, under(world.backup.columns.index["ips"], keys)),
            (claims.columns, (told[ended], numbers[ended])),
        ):
            ports = side.hashes("ips", _PORT, rows)
            odd = (ports != np.uint64(BLANK)) & ((ports != shown[at]) | within(ports, left))
            addresses.append(keys[at[odd]])
            owners.append(ports[odd])
    if not len(ports := np.concatenate(owners)):
        return none
    may_keep = (unseen.each_kept_until(world, ports) > 0) | within(ports, _maybe_unheard(world))
    return distinct(np.concatenate(addresses)[may_keep])


def _maybe_unheard(world: World) -> Hashes:
    """The backup's ports that it puts on a host that has not answered, or on none."""
    if not (hosts := [(host,) for host in world.topology.hosts if not absences.has_answered(world, host)]):
        return np.zeros(0, np.uint64)
    listed = world.backup.columns
    is_there = within(listed.hashes("ports", COLUMNS["ports"].index("host")), hash_keys([*hosts, ("",)]))
    return distinct(view(listed.keys["ports"])[is_there])


def unproven_sharers(world: World) -> Iterator[Key]:
    """Attachments that the next store would take for the backup's word that their volume is shared."""
    listed = world.backup.columns
    for key in set(listed.rows("volumes", listed.scan("volumes", COLUMNS["volumes"].index("multiattach"), "true"), 1)):
        told, old = world.claims.find("attachments", key), world.backup.find("attachments", key)
        users, vouched = {row.vm for row in (*old, *(claim.row for claim in told))}, volume_kinds.listed_users(old)
        if len(users) < 2 or users <= vouched:
            continue
        served = [claim.row for claim in world.claims.current("volumes", key)]
        disks, word = [claim.row for claim in told if not claim.ending], world.state.operator.volume_kinds.get(key[0])
        if volume_kinds.kind(served, disks, world.backup.find("volumes", key), word) == "unknown":
            verdict = {vm: verdicts.judge(world, "attachments", (*key, vm)) for vm in users}
            if len(present := {vm for vm in users if verdict[vm].state != "absent"}) > 1:
                yield from (world.claims.names.own("attachments", (*key, vm)) for vm in present - vouched)
