"""Releasing held daemons in growing batches of hosts, and holding a batch again at its first change.

The leader does this, so no batch goes unwatched for want of the operator's command. A batch passes once its daemons
have run for the whole watch, and each of its hosts has then answered a roll call. Silence is never taken for calm.

With a control plane, the watch counts from its word that the daemons are at work, and no batch begins until it has
taken the held hosts from its scheduler. By the clock, it must also have put back those that have passed. By evidence,
the lanes go side by side, it must clear each batch beforehand, and its word on their first round ends the watch.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import partial

from rollcall.model.machine import RESTARTING
from rollcall.replica.decide import causes, lanes
from rollcall.replica.decide.plans import migrations
from rollcall.replica.facts import clock, effects, news
from rollcall.replica.facts.effects import Effect, Ruling
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.batch_watch import LASTING_S, OF_GUESTS, Change, Watch
from rollcall.replica.rules.handing_back import obedient
from rollcall.replica.rules.machines import Machines, words
from rollcall.replica.rules.world import World

PATIENCE_S = 120.0  # For a daemon to start, and for a host to answer.
START_S = 1800.0  # For a control plane to start, which takes neutron minutes, and to hear from the daemons.
HOLD_AGAIN_S = 5.0
MOST_RESTARTS = 3  # Of one batch's watch.
_TICK_S = 1.0  # A watch may have begun this long after the time that the clock then showed.
MAX_EVIDENCE = 50
_LOOK_AGAIN_S = 5.0  # At a lane that has no host ready, while others are at work.


class Watches:
    """What the leader has found so far, of each lane's batch, and of all hosts since the database was compared."""

    def __init__(self) -> None:
        self.batches, self.held = defaultdict[str, Watch](Watch), Watch(OF_GUESTS)
        self.none_ready_at: dict[str, float] = {}  # By lane.
        self.calm_at = 0  # The log position at which nothing was last found due.


def advance(world: World, watches: Watches) -> Ruling | None:
    """Returns the release's next step, if one is due. Only an entry can make it so, and a look costs a whole batch."""
    if watches.calm_at == world.state.index:
        return None
    if not (ruling := _next_step(world, watches)):
        watches.calm_at = world.state.index
    return ruling


def _next_step(world: World, watches: Watches) -> Ruling | None:
    release = world.state.handback.release
    if not release or release.is_over:
        return None
    is_signed = handing_back.is_signed(world, release)
    if release.stop:
        return _hold_again(world, release.batches.values()) if is_signed else None
    if not is_signed:
        return stop_all(
            world, "the store was restored, or has a new generation", ["So the signature can hold nothing."]
        )
    for lane, batch in release.batches.items():
        ruling = (
            _hold_again(world, [batch]) if batch.stop else _watch(world, release, lane, batch, watches.batches[lane])
        )
        if ruling:
            return ruling
    if not (stops := release.stops):
        return _next_batch(world, release, watches)
    if len(stops) < len(release.batches) or (release.to_open and clock.now(world.state) < release.since + PATIENCE_S):
        return None
    return Ruling([effects.ReleaseStopped(stops[0].why, [line for each in stops for line in each.evidence])])


def _next_batch(world: World, release: Release, watches: Watches) -> Ruling | None:
    if release.to_close or release.awaits_stamps or (not release.by_evidence and (release.to_open or release.batches)):
        return None
    now, waiting = clock.now(world.state), defaultdict[str, list[str]](list)
    for host in release.waiting:
        waiting[release.lanes.get(host, "")].append(host)
    is_busy = bool(release.batches or release.to_open or not release.proposals.keys().isdisjoint(waiting))
    for lane in sorted(waiting.keys() - release.batches.keys()):
        is_awaited = lane in release.proposals and not release.proposals[lane].is_cleared
        if is_awaited or (is_busy and now < watches.none_ready_at.get(lane, 0) + _LOOK_AGAIN_S):
            continue
        machines = Machines(world)
        if ready := [host for host in waiting[lane] if handing_back.is_ready(world, machines, host)]:
            batch, is_busy = lanes.next_batch(world, release, machines, lane, ready), True
            if ruling := _unless_changed(world, release, machines, batch, watches.held):
                return ruling
        elif lane in release.proposals:
            return Ruling([effects.BatchProposed(lane, {})])
        else:
            watches.none_ready_at[lane] = now
    if is_busy or (release.waiting and now < release.since + PATIENCE_S):
        return None
    return Ruling([effects.ReleaseEnded()] if release.stays else to_standby(world))


def _unless_changed(
    world: World, release: Release, machines: Machines, batch: effects.BatchBegan, watch: Watch
) -> Ruling | None:
    """Begins or proposes the batch, unless the database may be wrong by now about a host that it can change."""
    if release.compared:
        watch.follow(world, None, release.compared)
    if release.compared and (changes := watch.net(world, set(batch.watched), release.causes.asked_for)):
        what = {each.thing.host: each.words for each in reversed(causes.unasked_for(release, changes))}
        kept = {host: what[each] for host in batch.daemons for each in sorted(machines.affected(host) & what.keys())}
        return Ruling([effects.HostsKept(kept)]) if kept else causes.ask(world, release, batch.lane, watch, changes)
    proposal = release.proposals.get(batch.lane)
    is_cleared = not release.by_evidence or (proposal and proposal.daemons == batch.daemons)
    return Ruling([batch if is_cleared else effects.BatchProposed(batch.lane, batch.daemons)])


def to_standby(world: World) -> list[Effect]:
    left = handing_back.left(world)
    what = "Returned to standby" + f". Left for later: {', '.join(left)}" * bool(left)
    returned: list[Effect] = [effects.HandedBack(left), effects.StoodBy(), effects.Audited("decision", "store", what)]
    if world.state.handback.is_late:
        return [*returned, effects.StandbyResumed()]
    return [effects.JobsEnded(), effects.IncidentEnded(), effects.TakenBack([*world.state.standby.aside]), *returned]


def _watch(world: World, release: Release, lane: str, batch: Batch, watch: Watch) -> Ruling | None:
    watched, waited_s = handing_back.watched(world, batch), clock.now(world.state) - batch.since
    halt = partial(stop, world, release, lane)
    watch.follow(world, watched, batch.began)
    final = _own(release, batch, watch.final(world, release.causes.asked_for))
    final += watch.outcomes(world, set(batch.watched), release.causes.asked_for, LASTING_S)
    if harm := [each.words for each in causes.unasked_for(release, final)]:
        return halt("something changed while the batch was watched", harm)
    if final and causes.is_overdue(world, release):
        return halt("something changed, and the control plane has not said why", [each.words for each in final])
    changes = _unsettled(world, release, batch, watch) if batch.called else final
    if asking := causes.ask(world, release, lane, watch, changes):
        return asking
    if batch.failed:
        return halt("a host did not release its daemons", [f"{h}: {why}" for h, why in batch.failed.items()])
    if not batch.is_running:
        if due := [source for source in _idle(world, batch) if source.host not in batch.released]:
            return _order(world, due, holds=False)
        return _once(halt, _not_running(world, batch), waited_s, effects.BatchRan(lane))
    if ended := _not_running(world, batch):
        if batch.restarts >= MOST_RESTARTS:
            return halt("the batch's daemons keep ending", ended)
        return Ruling([effects.BatchInterrupted(lane)])
    if _awaits_word(release, batch):
        why = ["Its daemons have not reported to it, or `rollcall handback` no longer runs."]
        return halt("the control plane has not vouched for the batch", why) if waited_s > START_S else None
    if not batch.called:
        is_over = batch.is_done or waited_s >= release.watch_s + _TICK_S
        return Ruling([effects.BatchCalled(watched, lane)]) if is_over else None
    asked = batch.watched or batch.hosts
    silent = [f"{host}: it does not answer" for host in asked if not _has_answered(world, host, batch.called)]
    if watched is None and not world.cover.progress().answered(batch.called - 1):
        silent.append("not every host has answered the roll call")
    record = effects.Audited("decision", "store", f"Released the daemons of {', '.join(batch.hosts)}")
    return _once(halt, silent or [each.words for each in changes], waited_s, effects.BatchPassed(lane), record)


def _unsettled(world: World, release: Release, batch: Batch, watch: Watch) -> list[Change]:
    """Returns all that keeps it from passing."""
    asked_for = release.causes.asked_for
    return _own(release, batch, watch.every(world, asked_for)) + watch.outcomes(world, {*batch.watched}, asked_for, 0)


def _own(release: Release, batch: Batch, changes: list[Change]) -> list[Change]:
    """Returns those that no other lane is watching. neutron's server has every host under its watch."""
    others = (other for other in release.batches.values() if changes and other is not batch)
    began = {host: other.began for other in others for host in {*other.watched}.difference(batch.watched)}
    return [each for each in changes if each.since <= began.get(each.thing.host, each.since)]


def _awaits_word(release: Release, batch: Batch) -> bool:
    """Returns whether the control plane has yet to vouch for the watch's beginning or its end."""
    is_vouched = batch.is_steady if batch.called else batch.at_work
    return bool(release.control_plane and release.watch_s and not is_vouched)


def _once(
    halt: Callable[[str, list[str]], Ruling], lacking: list[str], waited_s: float, *then: Effect
) -> Ruling | None:
    if not lacking:
        return Ruling(list(then))
    return halt("the batch is not seen to be in order", lacking) if waited_s > PATIENCE_S else None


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


def _hold_again(world: World, batches: Iterable[Batch]) -> Ruling | None:
    """For as long as the stop stands, since a supervisor may start a daemon late, and a silent host may return."""
    before = clock.now(world.state) - HOLD_AGAIN_S
    idle = ((source, batch.held_at.get(source.host)) for batch in batches for source in _idle(world, batch))
    due = [source for source, at in idle if at is None or (source.legacy and at < before)]
    due = [source for source in due if not migrations.would_freeze(world, source)]
    return _order(world, due, holds=True) if due else None


def recall(world: World, hosts: Collection[str] | None = None) -> list[Effect]:
    """A new session drops the orders that an agent has not begun."""
    sources = (each for each in world.state.fleet.sources.values() if hosts is None or each.host in hosts)
    busy = (each for each in sources if any(task.session == each.session for task in each.tasks))
    return [effects.SessionEnded(source.id, source.session) for source in busy]


def stop(world: World, release: Release, lane: str, why: str, evidence: list[str]) -> Ruling:
    """Holds this lane's batch again. The others end their watch, since to hold neutron's server is an outage."""
    if len(release.batches) == 1 and not release.to_open:
        return stop_all(world, why, evidence)
    stopped = effects.BatchStopped(lane, why, evidence[:MAX_EVIDENCE])
    return Ruling([stopped, *recall(world, set(release.batches[lane].hosts)), _record_of_a_stop(why, evidence)])


def stop_all(world: World, why: str, evidence: list[str]) -> Ruling:
    """Stops the release, and so has every lane's batch held again."""
    return Ruling(
        [effects.ReleaseStopped(why, evidence[:MAX_EVIDENCE]), *recall(world), _record_of_a_stop(why, evidence)]
    )


def _record_of_a_stop(why: str, evidence: list[str]) -> Effect:
    return effects.Audited("decision", "store", f"Stopped the hand-back: {why}", "; ".join(evidence[:MAX_EVIDENCE]))
