"""Conflicts and moves by their cause: which have lasted, what their sides are, and which class each is of."""

from collections.abc import Callable
from typing import NamedTuple

from rollcall.model.export_marks import ONE_SIDE
from rollcall.model.made_up import attribute
from rollcall.model.requests import Like
from rollcall.model.tables import Key
from rollcall.replica.facts import clock
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.rules.conflicts.troubles import power_of
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.verdicts.whereabouts import HOST_COLUMN
from rollcall.replica.rules.world import World

LONG_MOVE_S = 300.0  # A migration that lasts longer than this needs a look.
LASTING_S = 10.0  # A conflict has lasted by then, whoever has scanned.
Sides = dict[str, list[Claim]]


class Cause(NamedTuple):
    table: str
    key: Key
    like: Like
    sides: Sides  # Sorted.


class Class(NamedTuple):
    title: str
    rules: tuple[str, ...] = ()  # What `--keep` may say. If there is one, it need not.


CLASSES: dict[Like, Class] = {
    "stopped-duplicates": Class("VMs that run on one host, and have a stopped copy on another", ("running",)),
    "duplicate-vms": Class("VMs that are on several hosts, and run on more than one or on none", ("backup", "other")),
    "duplicate-ports": Class("Ports that are on several hosts", ("backup", "other")),
    "duplicate-addresses": Class("Addresses that several ports have", ("registrar", "backup", "other")),
    "stale-bindings": Class("Addresses that one port has, and the registrar binds to another", ("holder",)),
    "double-attachments": Class("Volumes that are attached in several places", ("backup", "other")),
    "duplicate-volumes": Class("Volumes that several storage nodes have"),
    "moves": Class("Migrations that have not ended"),
}
RULES = {
    "running": "the copy that runs",
    "holder": "the port that has the address",
    "registrar": "the port that the registrar binds it to",
    "backup": "the side that the backup has",
    "other": "the side that the backup lacks, if it has the other",
}


def is_on_several_nodes(rows: Lookups, table: str, key: Key) -> bool:
    return table == "volumes" and len(rows.current(table, key)) > 1


def sides(rows: Lookups, table: str, key: Key) -> Sides:
    """The claims in a conflict, by the name that `--keep` gives them."""
    if table == "volumes" and not is_on_several_nodes(rows, table, key):
        claims = rows.current("attachments", key)
        column = 1 if len({claim.row.vm for claim in claims}) > 1 else 2
    elif table == "ips":
        claims = [claim for claim in rows.current(table, key) if claim.role != "witness"] + rows.world.spaces.rivals(
            key
        )
        strange = cards.strange(rows.world.claims, rows.current(table, key))
        claims = [claim for claim in claims if claim.role == "claim" or claim.row.port or claim in strange]
        column = 2 if strange or len({claim.row.port for claim in claims}) > 1 else HOST_COLUMN[table]
    else:
        claims, column = rows.current(table, key), HOST_COLUMN[table]
    found: Sides = {}
    for claim in claims:
        card = cards.named(claim.row.attributes) if claim.role == "binding" else ""
        found.setdefault(claim.row[column] or card, []).append(claim)
    return dict(sorted(found.items()))


def _lasts(rows: Lookups, table: str, key: Key, reason: str) -> bool:
    """A conflict has lasted once everyone involved has scanned again since the last of them reported it."""
    world, claims = rows.world, [(table, claim) for claim in rows.find(table, key)]
    if table == "volumes":
        claims += [("attachments", claim) for claim in rows.find("attachments", key)]
    if not claims:
        return True  # An agent told of its departure, but of no row.
    origins = [rows.provenance(*each) for each in claims]
    if reason != "conflict":
        endings = [claim.ending for _, claim in claims if claim.ending]
        if len(endings) == len(claims) and max(endings, key=lambda ending: ending.log_index).why == "retired":
            return True  # The operator should see at once what a retirement has left open.
        last = max([origin.log_index for origin in origins] + [ending.log_index for ending in endings])
        return clock.age_s(world.state, last) > (LASTING_S if _outlived_its_hold(world, table, key) else LONG_MOVE_S)
    current = [(claim.source, origin) for (_, claim), origin in zip(claims, origins, strict=True) if not claim.ending]
    newest = max(current, key=lambda each: each[1].log_index)[1]
    answered = all(source.round > newest.log_index for source, _ in current)
    if clock.age_s(world.state, newest.log_index) > (2.0 if answered else LASTING_S):
        return True
    return clock.age_s(world.state, _last_arrival(rows, claims)) > LASTING_S


def _outlived_its_hold(world: World, table: str, key: Key) -> bool:
    """Returns whether it moves only with a VM that a host has, and whose departure elsewhere no agent holds now."""
    if table not in ("ports", "attachments") or world.claims.current(table, key):
        return False
    vms = {claim.row.vm for claim in world.claims.find(table, key)}
    flying = [vm for vm in vms if (vm,) in world.troubles.flying["vms"]]
    return bool(flying) and all(
        world.claims.current("vms", (vm,)) and ("vms", vm) not in world.state.moves.holds for vm in flying
    )


def _last_arrival(rows: Lookups, claims: list[tuple[str, Claim]]) -> int:
    """Where the last side came. A row that only takes the place of its host's earlier one, as in a crash loop, is no
    new side. One that ends a migration is."""
    came: dict[tuple[object, ...], int] = {}
    replaced: dict[tuple[object, ...], int] = {}
    latest = 0
    for table, claim in claims:
        origin, side = rows.provenance(table, claim), (table, claim.source.id, claim.row[1:3] * (table != "vms"))
        if replaced.pop(side, 0) != origin.log_index:
            came[side] = origin.log_index
        if not claim.ending:
            latest = max(latest, came[side])
        elif not (table == "vms" and claim.row.power.startswith("migrating")):
            replaced[side] = claim.ending.log_index
    return latest


def _where(found: Sides, test: Callable[[Claim], bool]) -> list[str]:
    return [side for side, claims in found.items() if any(map(test, claims))]


def _like(rows: Lookups, table: str, key: Key, found: Sides) -> Like:
    if table == "vms":
        powers = [power for claims in found.values() for power in map(power_of, claims) if power != "stopped"]
        return "stopped-duplicates" if powers == ["running"] and len(found) > 1 else "duplicate-vms"
    if table == "ips":
        held = _where(found, lambda claim: claim.role == "claim")
        return "stale-bindings" if len(held) == 1 < len(found) else "duplicate-addresses"
    if table == "ports":
        return "duplicate-ports"
    return "duplicate-volumes" if is_on_several_nodes(rows, table, key) else "double-attachments"


def lasting(rows: Lookups, only: Callable[[str, Key], bool] = lambda *_: True) -> list[Cause]:
    world, found = rows.world, []
    for table in JUDGED:
        keys = sorted(key for key in world.troubles.found[table].own_roots() if only(table, key))
        for each in (table, "attachments") if table == "volumes" else (table,):
            rows.fetch(each, keys)
        for key in keys:
            if (root := verdicts.trouble(world, table, key)) and _lasts(rows, table, key, root.reason):
                choices = sides(rows, table, key)
                like = _like(rows, table, key, choices) if root.reason == "conflict" else "moves"
                found.append(Cause(table, key, like, choices))
    return found


def _in_the_backup(world: World, cause: Cause) -> list[str]:
    if cause.table == "volumes":
        rows = world.backup.find("attachments", cause.key)
        by_vm = all(claim.row[1] == side for side, claims in cause.sides.items() for claim in claims)
        named = {row[1 if by_vm else 2] for row in rows}
    else:
        column = 2 if cause.table == "ips" else HOST_COLUMN[cause.table]
        listed = world.backup.find(cause.table, cause.key)
        named = set() if any(attribute(row, ONE_SIDE) for row in listed) else {row[column] for row in listed}
    return [side for side in cause.sides if side in named]


def kept_by(world: World, cause: Cause, rule: str) -> str | None:
    """The side that one of `RULES` keeps. None unless it names exactly one."""
    if rule in ("backup", "other"):
        listed = _in_the_backup(world, cause)
        named = listed if rule == "backup" or not listed else [side for side in cause.sides if side not in listed]
    elif rule == "running":
        named = _where(cause.sides, lambda claim: power_of(claim) == "running")
    else:  # A binding alone is nothing to keep.
        named = _where(cause.sides, lambda claim: claim.role == "claim")
        if rule == "registrar":
            bound = _where(cause.sides, lambda claim: claim.role == "binding")
            named = bound if set(bound) <= set(named) else []
    return named[0] if len(named) == 1 < len(cause.sides) else None
