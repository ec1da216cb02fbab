"""Keeps a hold from freezing a migration that the daemon leads between two other hosts.

The daemon may begin one at any moment up to its signal, and only those hosts see it. So they are called once more
after a plan's holds, and the daemons are woken unless none migrates. If both hosts are silent, only the daemon's
connections tell. See journal/bugs/hold-freezes-migrating-guest.md.
"""

from collections.abc import Iterable

from rollcall.model.machine import CALLS
from rollcall.model.made_up import attribute
from rollcall.model.signed import is_on_a_warrant
from rollcall.model.tables import COLUMNS
from rollcall.replica.decide.plans.last_calls import PATIENCE_S, LastCall
from rollcall.replica.facts import clock, effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.plans import Run
from rollcall.replica.rules.machines import words
from rollcall.replica.rules.world import World


def may_lead(world: World, source: Source) -> str:
    """Returns a VM of libvirt's whose migration its daemons may be leading. nova leads only its own host's."""
    is_exempt = _are_openstacks(source.legacy) and world.topology.hosts[source.host].kind == "hypervisor"
    return "" if is_exempt else _migrating(world, "migrating-out")


def would_freeze(world: World, source: Source) -> bool:
    """Returns whether it runs daemons other than OpenStack's while a guest migrates. A hand-back's hold then waits."""
    return not _are_openstacks(source.legacy) and bool(_under_way(world))


def confirm(world: World, run: Run, call: LastCall, places: Iterable[int]) -> Ruling | None:
    """Returns what is to be done about the holds among these steps, or None once the plan may end."""
    now = clock.now(world.state)
    if call.leaders is None:
        steps = {place: step for place in places if not is_on_a_warrant(step := run.step(place))}
        call.leaders = [at for at, step in steps.items() if step.action == "hold" and _has_others(world, step.host)]
        call.index, call.waits_since = world.state.index + 1, now
    if not call.leaders:
        return None
    is_late = now > (call.waits_since or 0) + PATIENCE_S
    if call.why_waking:
        return None if is_late and not _at_stake(world, run, call.leaders) else _wake(world, run, call.leaders, call)
    hosts = world.topology.hosts
    asked = (each for each in world.state.fleet.sources.values() if each.reachable and each.host in hosts)
    behind = (each for each in asked if max(each.round, each.session) < call.index)
    late = [each for each in behind if hosts[each.host].kind == "hypervisor"]
    if not (why := _at_stake(world, run, call.leaders)):
        if not late:
            return None
        if not is_late:
            return Ruling([effects.Called(None)] if world.state.fleet.round < call.index else [])
        why = f"{late[0].host} did not say whether a VM is migrating"
    call.waits_since, call.why_waking = now, why
    return _wake(world, run, call.leaders, call)


def _at_stake(world: World, run: Run, places: list[int]) -> str:
    """Returns why the daemons that these steps have held may be leading a migration, or an empty text."""
    if vm := _under_way(world):
        return f"VM {vm} is migrating"
    topology = world.topology
    silent = {host for host in world.cover.kinds("hypervisor", "").missing if not topology.answers(host)}
    for host in (run.step(place).host for place in places if len(silent) > 1):
        peers = {peer: topology.hosts_named(peer) for peer in words(world, host, CALLS)}
        unseen = sorted(peer for peer, named in peers.items() if not named or silent.intersection(named))
        if unseen[1:]:
            return (
                f"A daemon on {host} is connected to {unseen[0]} and {unseen[1]}, which may be silent hypervisors. "
                "Restore or `attest` those, or stop it. It may be migrating a VM between them"
            )
    return ""


def _wake(world: World, run: Run, places: list[int], call: LastCall) -> Ruling | None:
    """Orders each host once in each of its sessions, and waits for those that are away."""
    message = (
        f"{call.why_waking}, and a held daemon that leads a migration leaves its guest paused. So the agents are told "
        "to wake theirs, as soon as each answers. Until then, SIGCONT wakes a daemon by hand."
    )
    ruling, is_open = Ruling([] if run.progress.problem else [effects.PlanLapsed(run.progress.plan, message)]), False
    for place in places:
        step = run.step(place)
        agents = world.topology.sources.get(step.host, ())
        for source in [each for each in agents if each.boot == step.boot] or agents:  # Its agent may have restarted.
            if any(task.order.action == "wake" for task in source.tasks) or not source.reachable:
                is_open = True
            elif not source.legacy and (source.id, source.session) not in call.woken:
                call.woken.add((source.id, source.session))
                ruling.effects.append(effects.HoldTakenBack(run.progress.plan, place, source.id))
    return ruling if ruling.effects or is_open else None


def _has_others(world: World, host: str) -> bool:
    """Returns whether it holds daemons that are not OpenStack's."""
    return not _are_openstacks({*words(world, host, "held"), *world.state.handback.scripted.get(host, ())})


def _are_openstacks(daemons: Iterable[str]) -> bool:
    return all(name.startswith(("nova-", "neutron-", "cinder-")) for name in daemons)


def _under_way(world: World) -> str:
    """Returns a VM on either side of a migration. One that only arrives counts, since its source may have finished."""
    return _migrating(world, "migrating-out") or _migrating(world, "migrating-in")


def _migrating(world: World, power: str) -> str:
    """Returns a VM of libvirt's, other than nova's, that a reachable host reports in this state."""
    found = world.claims.columns.scan("vms", COLUMNS["vms"].index("power"), power)
    for claim in world.claims.at("vms", found.tolist()):
        is_under_way = claim.source.reachable and not (claim.ending or attribute(claim.row, "leftover"))
        if is_under_way and attribute(claim.row, "manager") not in ("", "nova"):
            return claim.row.vm
    return ""
