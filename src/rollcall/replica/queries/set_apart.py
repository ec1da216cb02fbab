"""What open provisions and reservations hold. No report may name it, and yet no reader may show it as free."""

from collections.abc import Set

import numpy as np

from rollcall.model.pending import Pending
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Key
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import census, reservations
from rollcall.replica.rules.grants.reservations import mates, port_with
from rollcall.replica.rules.verdicts import identity, verdicts
from rollcall.replica.rules.world import World


def holder(world: World, table: str, key: Key) -> str:
    """The request that holds an address or attachment, as a source. With one, it is `reserved` and not `absent`."""
    index = world.reserved
    if table not in reservations.HELD:
        return ""
    if held := reservations.holding(world, table, key):
        return f"reservation:{held[0].request.request}"
    if table == "ips":
        names = index.subnets[key[1]] & mates(world, key[0]) if key[1] in index.subnets else ()
        jobs = [job for name in names for job in index.addresses[name, key[1]]]
    else:
        users = (job for name in world.claims.names.all(key[0]) for job in index.volumes.get(name, ()))
        jobs = [job for job in users if job.request.vm == key[1]]
    if jobs:
        return f"provision:{min(job.request.request for job in jobs)}"
    return "provision:" * any(_names(world, each, key) for each in pending.additions(world, table))


def may_be_made(world: World, table: str, key: Key) -> bool:
    """Returns whether a create may have made this VM or port, which may then have left its host before any scan."""
    if table not in ("vms", "ports"):
        return False
    jobs = world.state.requests.jobs
    if table == "vms":
        own = [jobs[key[0]]] if key[0] in jobs else []
    else:
        own = [job for job in jobs.values() if key[0] in job.ports]
    is_ordered = any(job.in_doubt or (job.orders and job.orders[0][1].action == "create") for job in own)
    return is_ordered or any(each.row[0] == key[0] for each in pending.creates(world, table))


def _names(world: World, create: Pending, key: Key) -> bool:
    if create.row[1] != key[1]:
        return False
    return create.row[0] in (mates(world, key[0]) if create.table == "ips" else world.claims.names.all(key[0]))


def under_other_subnets(world: World) -> set[Key]:
    """The same addresses, where an overlapping subnet has a record of them."""
    promised = {*reservations.promised(world, "ips")}
    keys = {(name, ip) for subnet, ip in promised for name in mates(world, subnet)} - promised
    return {key for key in keys if world.claims.find("ips", key) or world.backup.find("ips", key)}


def unshown(world: World, table: str, further: Set[Key] = frozenset()) -> dict[Key, dict[str, str]]:
    """Those that a census lacks, calls absent or shows with no port. Each has its row for an export."""
    found = {}
    for key in (*reservations.promised(world, table), *sorted(further)):
        verdict = verdicts.judge(world, table, key)
        port = _unseen_port(world, key, verdict) if table == "ips" and key not in further else ""
        if port or ((verdict.state == "absent" or not verdict.row) and not _is_live_nearby(world, table, key)):
            verdict = _doubt_nearby(world, table, key) or verdict
            state = "reserved" if verdict.state == "absent" else verdict.state
            found[key] = dict(zip(COLUMNS[table], key, strict=False)) | ({"port": port} if port else {})
            found[key] |= {"state": state, "reason": verdict.reason}
            found[key]["source"] = holder(world, table, key) if port or state == "reserved" else ""
    return found


def _is_live_nearby(world: World, table: str, key: Key) -> bool:
    """A read answers with an overlapping subnet's row, so the address needs no other."""
    if table != "ips" or not any(claim.role == "claim" for claim in world.spaces.rivals(key)):
        return False
    return verdicts.judge(world, table, identity.locate(world, table, key)).state == "live"


def _doubt_nearby(world: World, table: str, key: Key) -> verdicts.Verdict | None:
    """A read may answer for the same address in an overlapping subnet."""
    other = identity.locate(world, table, key)
    return found if other != key and (found := verdicts.judge(world, table, other)).state == "unknown" else None


def _unseen_port(world: World, key: Key, verdict: verdicts.Verdict) -> str:
    """For an address that nothing else ties to its card. With no port, the next rebuild could release it."""
    if any(each.row.port and not each.ending for each in verdict.shown) or verdict.state == "live":
        return ""
    return reserved_port(world, key)


def reserved_port(world: World, key: Key) -> str:
    """The card that may have a reservation's address unseen, if any."""
    ports = (port_with(world, each, key[0], key[1]) for each in reservations.holding(world, "ips", key))
    return next(filter(None, ports), "")


def project(world: World, key: Key) -> str:
    """Of the reservation that holds an address."""
    return next((held.project or held.request.project for held in reservations.holding(world, "ips", key)), "")


def take_over(world: World, found: census.Survey) -> dict[Key, dict[str, str]]:
    """`unshown`, which are removed from the survey."""
    rest, table = found.rest, found.rest.table
    if rows := unshown(world, table, under_other_subnets(world) if table == "ips" else set()):
        found.rest = rest.only(~within(rest.hashes(world, range(KEY_WIDTH[table])), np.unique(hash_keys(list(rows)))))
    return rows
