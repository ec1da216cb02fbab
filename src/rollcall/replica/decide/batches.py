"""Releasing held daemons in growing batches of hosts, and holding a batch again at its first change.

The leader does this, so no batch goes unwatched for want of the operator's command. A batch passes once its daemons
have run for the whole watch, and each of its hosts has then answered a roll call. Silence is never taken for calm.

With a control plane, the watch counts from its word that the daemons are at work, and no batch begins until it has
taken the held hosts from its scheduler and put back those that have passed.
"""

from collections.abc import Iterable

from rollcall.model.machine import RESTARTING
from rollcall.replica.decide import causes
from rollcall.replica.facts import clock, effects, news
from rollcall.replica.facts.effects import Effect, Ruling
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.batch_watch import OF_GUESTS, Watch
from rollcall.replica.rules.handing_back import obedient
from rollcall.replica.rules.machines import Machines, words
from rollcall.replica.rules.world import World

GROWTH, LARGEST = 4, 1024
PATIENCE_S = 120.0  # For a daemon to start, and for a host to answer.
START_S = 1800.0  # For a control plane to start, which takes neutron minutes, and to hear from the daemons.
HOLD_AGAIN_S = 5.0
MOST_RESTARTS = 3  # Of one batch's watch.
_TICK_S = 1.0  # A watch may have begun this long after the time that the clock then showed.
MAX_EVIDENCE = 50
# In a container, dnsmasq and keepalived may end with these. So only one network node's go at a time.
_SERVING = frozenset({"neutron-dhcp-agent", "neutron-l3-agent"})
_KINDS = ("server", "switch", "storage", "hypervisor")  # The daemons of each need those of the ones before.


class Watches:
    """What the leader has found so far, of the batch, and of all hosts since the database was compared."""

    def __init__(self) -> None:
        self.batch, self.held = Watch(), Watch(OF_GUESTS)


def _kind(world: World, host: str) -> str:
    if handing_back.has_server(world, host):
        return "server"
    return known.kind if (known := world.topology.hosts.get(host)) and known.kind in _KINDS else _KINDS[-1]


def in_order(world: World, hosts: Iterable[str]) -> list[str]:
    return sorted(hosts, key=lambda host: (_KINDS.index(_kind(world, host)), host))


def advance(world: World, watches: Watches) -> Ruling | None:
    release = world.state.handback.release
    if not release or release.is_over:
        return None
    is_signed = handing_back.is_signed(world, release)
    if release.stop:
        return _hold_again(world, release.batch) if release.batch and is_signed else None
    if not is_signed:
        return _stop(world, "the store was restored, or has a new generation", ["So the signature can hold nothing."])
    return (
        _watch(world, release, release.batch, watches.batch)
        if release.batch
        else _next_batch(world, release, watches.held)
    )


def _next_batch(world: World, release: Release, watch: Watch) -> Ruling | None:
    if release.to_close or release.to_open:
        return None
    machines = Machines(world)
    if ready := [host for host in release.waiting if handing_back.is_ready(world, machines, host)]:
        return _unless_changed(world, release, machines, _batch_from(world, release, machines, ready), watch)
    if release.waiting and clock.now(world.state) < release.since + PATIENCE_S:
        return None
    return Ruling([effects.ReleaseEnded()] if release.stays else to_standby(world))


def _unless_changed(
    world: World, release: Release, machines: Machines, batch: effects.BatchBegan, watch: Watch
) -> Ruling | None:
    """Begins the batch, unless the database may be wrong by now about a host that its daemons can change."""
    if not release.compared:
        return Ruling([batch])
    watch.follow(world, None, release.compared)
    if not (changes := watch.net(world, set(batch.watched), release.causes.asked_for)):
        return Ruling([batch])
    what = {each.thing.host: each.words for each in reversed(causes.unasked_for(release, changes))}
    kept = {host: what[each] for host in batch.daemons for each in sorted(machines.affected(host) & what.keys())}
    return Ruling([effects.HostsKept(kept)]) if kept else causes.ask(world, release, watch, changes)


def _batch_from(world: World, release: Release, machines: Machines, ready: list[str]) -> effects.BatchBegan:
    """A machine with several roles has the turn of the first. neutron's servers that nothing holds are all at work."""
    kind, owed = _kind(world, ready[0]), handing_back.owed(world)
    size = min(GROWTH * release.sizes.get(kind, 0), LARGEST) or 1
    daemons, count, has_serving = dict[str, list[str]](), 0, False
    for host in ready:
        is_free = kind == "server" and not handing_back.held(world, host)
        if (count < size or is_free) and _kind(world, host) == kind and host not in daemons:
            own = {each: owed.get(each, []) for each in machines.sharing(host)}
            serves = kind in ("server", "switch") and any(not _SERVING.isdisjoint(names) for names in own.values())
            if not (serves and has_serving):
                daemons, count, has_serving = daemons | own, count + (not is_free), has_serving or serves
    watched = {each for host in daemons for each in machines.affected(host)}
    return effects.BatchBegan(kind, daemons, tuple(sorted(watched)), count or 1, world.state.index)


def to_standby(world: World) -> list[Effect]:
    left = handing_back.left(world)
    what = "Returned to standby" + f". Left for later: {', '.join(left)}" * bool(left)
    returned: list[Effect] = [effects.HandedBack(left), effects.StoodBy(), effects.Audited("decision", "store", what)]
    if world.state.handback.is_late:
        return [*returned, effects.StandbyResumed()]
    return [effects.JobsEnded(), effects.IncidentEnded(), effects.TakenBack([*world.state.standby.aside]), *returned]


def _watch(world: World, release: Release, batch: Batch, watch: Watch) -> Ruling | None:
    watched, waited_s = handing_back.watched(world, batch), clock.now(world.state) - batch.since
    watch.follow(world, watched, batch.began)
    final = watch.final(world, release.causes.asked_for)
    if harm := [each.words for each in causes.unasked_for(release, final)]:
        return _stop(world, "something changed while the batch was watched", harm)
    if final and causes.is_overdue(world, release):
        return _stop(world, "something changed, and the control plane has not said why", [each.words for each in final])
    changes = watch.every(world, release.causes.asked_for) if batch.called else final
    if asking := causes.ask(world, release, watch, changes):
        return asking
    if batch.failed:
        return _stop(world, "a host did not release its daemons", [f"{h}: {why}" for h, why in batch.failed.items()])
    if not batch.is_running:
        if due := [source for source in _idle(world, batch) if source.host not in batch.released]:
            return _order(world, due, holds=False)
        return _once(world, _not_running(world, batch), waited_s, effects.BatchRan())
    if ended := _not_running(world, batch):
        if batch.restarts >= MOST_RESTARTS:
            return _stop(world, "the batch's daemons keep ending", ended)
        return Ruling([effects.BatchInterrupted()])
    if _awaits_word(release, batch):
        why = ["Its daemons have not reported to it, or `rollcall handback` no longer runs."]
        return _stop(world, "the control plane has not vouched for the batch", why) if waited_s > START_S else None
    if not batch.called:
        return Ruling([effects.BatchCalled(watched)]) if waited_s >= release.watch_s + _TICK_S else None
    asked = batch.watched or batch.hosts
    silent = [f"{host}: it does not answer" for host in asked if not _has_answered(world, host, batch.called)]
    if watched is None and not world.cover.progress().answered(batch.called - 1):
        silent.append("not every host has answered the roll call")
    record = effects.Audited("decision", "store", f"Released the daemons of {', '.join(batch.hosts)}")
    return _once(world, silent or [each.words for each in changes], waited_s, effects.BatchPassed(), record)


def _awaits_word(release: Release, batch: Batch) -> bool:
    """Returns whether the control plane has yet to vouch for the watch's beginning or its end."""
    is_vouched = batch.is_steady if batch.called else batch.at_work
    return bool(release.control_plane and release.watch_s and not is_vouched)


def _once(world: World, lacking: list[str], waited_s: float, *then: Effect) -> Ruling | None:
    if not lacking:
        return Ruling(list(then))
    return _stop(world, "the batch is not seen to be in order", lacking) if waited_s > PATIENCE_S else None


def _has_answered(world: World, host: str, called: int) -> bool:
    source = world.topology.agent(host)
    return bool(source and source.reachable and max(source.round, source.session) >= called)


def _not_running(world: World, batch: Batch) -> list[str]:
    found = []
    for host in batch.hosts:
        source = world.topology.agent(host)
        if not source or host not in batch.released:
            found.append(f"{host}: it does not answer")
            continue
        running = set(source.legacy) - words(world, host, RESTARTING)
        if names := [name for name in world.state.handback.owed.get(host, ()) if name not in running]:
            found.append(f"{host}: nothing has started {', '.join(names)} anew. Start it, and add --resume")
    return found


def _idle(world: World, batch: Batch) -> list[Source]:
    return [source for host in batch.hosts if (source := obedient(world, host)) and not source.tasks]


def _order(world: World, sources: list[Source], *, holds: bool) -> Ruling:
    present = news.presence(world, [source.host for source in sources])
    return Ruling([effects.DaemonsOrdered([source.id for source in sources], holds)], hosts=present)


def _hold_again(world: World, batch: Batch) -> Ruling | None:
    """For as long as the stop stands, since a supervisor may start a daemon late, and a silent host may return."""
    before = clock.now(world.state) - HOLD_AGAIN_S
    idle = ((source, batch.held_at.get(source.host)) for source in _idle(world, batch))
    due = [source for source, at in idle if at is None or (source.legacy and at < before)]
    return _order(world, due, holds=True) if due else None


def recall(world: World) -> list[Effect]:
    """A new session drops the orders that an agent has not begun."""
    sources = world.state.fleet.sources.values()
    busy = (each for each in sources if any(task.session == each.session for task in each.tasks))
    return [effects.SessionEnded(source.id, source.session) for source in busy]


def _stop(world: World, why: str, evidence: list[str]) -> Ruling:
    evidence = evidence[:MAX_EVIDENCE]
    record = effects.Audited("decision", "store", f"Stopped the hand-back: {why}", "; ".join(evidence))
    return Ruling([effects.ReleaseStopped(why, evidence), *recall(world), record])
