"""Where a hand-back stands: what it must wait for, whom it owes a release, and whom it watches."""

from collections.abc import Collection

from rollcall.model.machine import NEUTRON_SERVERS, SCRIPT_HOLDS
from rollcall.model.made_up import attribute
from rollcall.model.signed import Permit, contents
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.facts.requests.state import Job, Phase
from rollcall.replica.rules.machines import Machines, words
from rollcall.replica.rules.world import World

_HELD = "its daemons are held"
_LATE = "it answered only after the database was written, which may lack what it runs"
_UNWATCHED = "its daemons have passed no watch"
_CHANGED = "it has changed since the database was compared"


def _is_stuck(world: World, job: Job) -> bool:
    return job.in_doubt or (job.phase is Phase.ORDERED and not world.topology.answers(job.orders[0][0]))


def unsettled(world: World) -> list[str]:
    """Returns the VMs whose provision or reservation will not end by itself, or that may yet be made with no job."""
    known = world.state.requests
    unbuilt = [held.request.vm for held in known.reservations.values() if not held.built]
    return [vm for vm, job in known.jobs.items() if _is_stuck(world, job)] + unbuilt + pending.lost_vms(world)


def draining(world: World) -> list[str]:
    """Returns the plans and provisions that may yet change a machine, and will end by themselves.

    A request that has no grant will get none.
    """
    state = world.state
    runs = (state.plans.runs[plan] for plan in state.plans.running)
    runs = (run for run in runs if run.under_way or not run.progress.problem)  # It may wait long to wake a daemon.
    plans = [run.progress.plan for run in runs if all(map(world.topology.answers, run.under_way.values()))]
    vms = [vm for vm, job in state.requests.jobs.items() if job.phase is Phase.ORDERED and not _is_stuck(world, job)]
    return [*(f"plan {plan}" for plan in plans), *(f"VM {vm}" for vm in vms)]


def is_signed(world: World, release: Release) -> bool:
    """Returns whether agents still take the release's permit, which a restore or a new generation ends."""
    return world.state.reports_count and contents(release.permit, Permit).generation == world.state.epoch.generation


def held(world: World, host: str) -> set[str]:
    """Returns the daemons that the host's agents report as held."""
    return words(world, host, "held")


def owed(world: World) -> dict[str, list[str]]:
    """Returns, by host, the daemons that must run again, as far as their names are known.

    A script need not report what it holds, and a restored store may not remember. So any that can hold is owed too. So
    is one that runs before its turn, as when a lost history released it, and one that was told to hold and has not
    answered.
    """
    back, found = world.state.handback, dict[str, list[str]]()
    waiting = set(back.release.waiting if back.release else ())
    for host, sources in world.topology.sources.items():
        names = held(world, host).union(back.owed.get(host, ()), back.scripted.get(host, ()))
        names.update(name for source in sources if host in waiting for name in source.legacy)
        is_due = host not in back.released and (host in back.left or not back.is_late)
        may_have_held = any(task.order.action == "hold" for source in sources for task in source.tasks)
        if sources and (names or host in back.owed or may_have_held or (is_due and words(world, host, SCRIPT_HOLDS))):
            found[host] = sorted(names)
    return found


def never_watched(world: World) -> set[str]:
    """Returns the hosts whose daemons ran at their last report and have passed no watch, as after a reboot."""
    back = world.state.handback
    free = (host for host, sources in world.topology.sources.items() if any(each.legacy for each in sources))
    due = (host for host in free if host not in back.released and (host in back.left or not back.is_late))
    return {host for host in due if not has_server(world, host)}  # Those are `unwatched_servers`.


def obedient(world: World, host: str) -> Source | None:
    """Returns the host's source, if it answers and obeys."""
    source = world.topology.agent(host)
    return source if source and source.reachable and source.obeys else None


def is_ready(world: World, machines: Machines, host: str, kept: Collection[str] = ()) -> bool:
    """Returns whether the host's machine can be released and watched."""
    affected = machines.affected(host)
    if not (affected.isdisjoint(kept) and all(map(world.topology.answers, affected))):
        return False
    return all(obedient(world, each) for each in machines.sharing(host)) and not machines.may_have_a_silent_role(host)


def left_behind(world: World) -> dict[str, str]:
    """Returns the hosts that the last hand-back left, with the reasons, if no rebuild has begun since.

    A host may tell only afterwards of what it holds.
    """
    state = world.state
    if state.epoch.signed or not state.epoch.last_generation:
        return {}
    found = {host: _HELD for host in world.topology.sources if held(world, host)} | state.handback.left
    return {host: why for host, why in sorted(found.items()) if host in world.topology.hosts}


def running_free(world: World) -> dict[str, list[str]]:
    """Returns, by host that answers, the daemons that run there in spite of its warrant."""
    agents = filter(None, map(world.topology.agent, sorted(world.state.handback.warrants)))
    return {each.host: each.legacy for each in agents if each.reachable and each.legacy}


def returned(world: World) -> dict[str, int]:
    """Returns the hosts that were silent when provisioning was closed, each with the log position of its return."""
    back, sources = world.state.handback, world.topology.sources
    if back.heard is None:
        return {}
    agents = filter(None, map(world.topology.agent, sources.keys() - back.heard - back.released))
    return {each.host: max(each.baseline, each.resumed) for each in agents if each.reachable}


def latecomers(world: World, compared: int) -> list[str]:
    """Returns the hosts that a database which matched at this log position knows only as silent."""
    return sorted(host for host, index in returned(world).items() if index > compared > 0)


def left(world: World, compared: int | None = None) -> dict[str, str]:
    """Returns the hosts that a return to standby now would leave, and why.

    One that never heard of this generation obeys an older one.

    `compared` is that of a release that is about to begin.
    """
    state, back, found = world.state, world.state.handback, dict[str, str]()
    for host in world.topology.hosts:
        source = world.topology.agent(host)
        last = source.last_report if source and (source.obeys or source.unfit) else None
        if not (last and last.generation == state.epoch.generation) and (host in back.left or not back.is_late):
            found[host] = back.left[host] if back.is_late else "it was never fenced"
    changed = back.release.changed if back.release else {}
    found |= {host: f"{_CHANGED} ({changed[host]})" if host in changed else _HELD for host in owed(world)}
    found |= dict.fromkeys(latecomers(world, compared or (back.release.compared if back.release else 0)), _LATE)
    if compared is None:  # A new release has compared them anew.
        found = {host: _UNWATCHED for host in back.warrants if host in world.topology.hosts} | found
    threats = back.release.threats if back.release else {}
    return dict(sorted((found | {host: threats[host] for host in threats.keys() & found}).items()))


def has_server(world: World, host: str) -> bool:
    """Returns whether neutron's server is there: held, running, or stopped and on the backup's list."""
    owing = world.state.handback.owed
    names = set(owing[host]) if host in owing else held(world, host)  # A batch's are asked about at every turn.
    names.update(name for source in world.topology.sources.get(host, ()) for name in source.legacy)
    return host in world.topology.listed_servers() or not names.isdisjoint(NEUTRON_SERVERS)


def unwatched_servers(world: World) -> list[str]:
    """Returns the hosts of neutron's server that have passed no watch. One that was stopped was never held."""
    back = world.state.handback
    due = (host for host in (back.left if back.is_late else world.topology.sources) if host not in back.released)
    return [host for host in due if has_server(world, host)]


def aliases(world: World, machines: Machines, host: str) -> list[str]:
    """Returns the other names that a control plane may have for the host's machine."""
    own = machines.sharing(host)
    listed = (attribute(row, "openstack_host") for each in own for row in world.state.map.listed(each))
    return sorted({*own, *listed, *(name for each in own for name in words(world, each, "node"))} - {host, ""})


def watched(world: World, batch: Batch) -> list[str] | None:
    """Returns the hosts to watch for this batch.

    None means all, since neutron's server changes their networks from afar.
    """
    return None if any(has_server(world, host) for host in batch.hosts) else batch.watched or batch.hosts
