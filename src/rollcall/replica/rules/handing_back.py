"""Where a hand-back stands: what it must wait for, whom it owes a release, and what a batch has changed."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np

from rollcall.model.machine import NEUTRON_SERVERS
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Row, row_fields, unpack_attributes
from rollcall.replica.columns.column import view
from rollcall.replica.facts import clock, news
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.handback import Batch
from rollcall.replica.facts.requests.state import Job, Phase
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.world import World

MAX_EVIDENCE = 50
LASTING_S = 60.0
_OF_GUESTS = ("vms", "ports", "volumes", "attachments")
# A host's own row changes with every release. Its cables are no daemon's doing.
_WATCHED = [table for table in COLUMNS if table not in ("hosts", "links")]
_IDENTIFYING = KEY_WIDTH | {"ips": 3, "exports": 3}


def _is_stuck(world: World, job: Job) -> bool:
    return job.in_doubt or (job.phase is Phase.ORDERED and not world.topology.answers(job.orders[0][0]))


def unsettled(world: World) -> list[str]:
    known = world.state.requests
    unbuilt = [held.request.vm for held in known.reservations.values() if not held.built]
    return [vm for vm, job in known.jobs.items() if _is_stuck(world, job)] + unbuilt


def draining(world: World) -> list[str]:
    """What will end by itself."""
    state = world.state
    runs = (state.plans.runs[plan] for plan in state.plans.running)
    plans = [run.progress.plan for run in runs if all(map(world.topology.answers, run.under_way.values()))]
    vms = [vm for vm, job in state.requests.jobs.items() if not _is_stuck(world, job)]
    return [*(f"plan {plan}" for plan in plans), *(f"VM {vm}" for vm in vms)]


def owed(world: World) -> dict[str, list[str]]:
    """By host: the daemons that must run again, as far as their names are known."""
    state, found = world.state, dict[str, list[str]]()
    for host, sources in world.topology.sources.items():
        rows = filter(None, (state.map.reported_hosts.get(source.id) for source in sources))
        held = {name for row in rows for name in unpack_attributes(row.attributes).get("held", "").split()}
        if sources and (held or host in state.handback.owed):
            found[host] = sorted(held.union(state.handback.owed.get(host, ())))
    return found


def obedient(world: World, host: str) -> Source | None:
    source = world.topology.agent(host)
    return source if source and source.reachable and source.obeys else None


def left(world: World) -> dict[str, str]:
    """Whom a return to standby now would leave, and why. One that never heard of this generation obeys an older one."""
    state, back, found = world.state, world.state.handback, dict[str, str]()
    for host in world.topology.hosts:
        source = world.topology.agent(host)
        last = source.last_report if source and (source.obeys or source.unfit) else None
        if not (last and last.generation == state.epoch.generation) and (host in back.left or not back.is_late):
            found[host] = back.left[host] if back.is_late else "it was never fenced"
    return dict(sorted((found | dict.fromkeys(owed(world), "its daemons are held")).items()))


def watched(world: World, batch: Batch) -> list[str] | None:
    """None: every host, since neutron's server changes their networks from afar."""
    owing = world.state.handback.owed
    return None if any(name in NEUTRON_SERVERS for host in batch.hosts for name in owing.get(host, ())) else batch.hosts


class Changes(NamedTuple):
    """In words."""

    final: list[str]
    passing: list[str]  # A daemon that is starting may yet put these back.


def changes(world: World, hosts: Collection[str] | None, since: int, *, of_guests_only: bool) -> Changes:
    """What these hosts have reported after this log position.

    A guest's own things count at once, even if they have changed back. But a starting daemon takes DHCP, firewalls and
    exports down and builds them again, and holding it half way would do the harm. So those count once they have lasted.
    """
    found = Changes([], [])
    for table in _OF_GUESTS if of_guests_only else _WATCHED:
        for (host, key), claims in _histories(world, table, hosts, since).items():
            came = [world.claims.provenance(table, claim).log_index for claim in claims]
            old = claims[0].row if came[0] <= since else None
            new = next((claim.row for claim in claims if not claim.ending), None)
            last = max(*came, *(claim.ending.log_index if claim.ending else 0 for claim in claims))
            others = [row for row in _states(claims) if _columns(row) != _columns(old)] if table in _OF_GUESTS else []
            if others or (old != new and not (table == "ips" and not old and _only_reserves(world, key))):
                words = f"{host}: {table.removesuffix('s')} {' '.join(key)}: {_in_words(table, old, [*others, new][0])}"
                is_final = others or clock.age_s(world.state, last) >= LASTING_S
                (found.final if is_final else found.passing).append(words[:600])
    return found


def _only_reserves(world: World, address: Row) -> bool:
    """A new DHCP entry takes nothing from anybody if no guest has its address or its port. A careful reload brings
    many, since it keeps the addresses of VMs that are gone."""
    in_use = any(claim.role == "claim" for claim in world.claims.current("ips", address[:2]))
    return not (in_use or (address[2] and world.claims.current("ports", address[2:])))


def _histories(
    world: World, table: str, hosts: Collection[str] | None, since: int
) -> dict[tuple[str, Row], list[Claim]]:
    """The rows that have come or ended, by host and thing, oldest first."""
    claims, found = world.claims, dict[tuple[str, Row], list[Claim]]()
    rows = news.changed_since(world, table, since)
    if hosts is not None and len(rows):
        ids = [source.id for host in hosts for source in world.topology.sources.get(host, ())]
        rows = rows[np.isin(view(claims.source[table])[rows], ids)]
    for claim in claims.at(table, np.unique(rows).tolist()):
        found.setdefault((claim.source.host, claim.row[: _IDENTIFYING[table]]), []).append(claim)
    return found


def _states(claims: list[Claim]) -> Iterator[Row | None]:
    for claim in claims:
        yield claim.row
        if claim.ending and claim.ending.why != "changed":
            yield None


def _columns(row: Row | None) -> Row | None:
    return row and row[:-1]


def _in_words(table: str, old: Row | None, new: Row | None) -> str:
    if not (old and new):
        return "is gone" if old else "is new"
    before, after = row_fields(table, old), row_fields(table, new)
    names = (name for name in before | after if before.get(name) != after.get(name))
    return ", ".join(f"{name} {before.get(name) or '(none)'} -> {after.get(name) or '(none)'}" for name in names)
