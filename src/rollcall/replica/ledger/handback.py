"""Recording a hand-back's course."""

from collections.abc import Collection

from rollcall.model.handback import Stop
from rollcall.model.machine import SCRIPT_HOLDS, UNHOLDABLE
from rollcall.model.made_up import attribute
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.signed import ON_DAEMONS, Permit, Signed, Warrant, contents
from rollcall.replica.facts import clock, effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.fleet.state import Source, Task
from rollcall.replica.facts.handback import Batch, HandBack, Proposal, Release, Starts
from rollcall.replica.facts.history import eras, losses
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.ledger import resources


def record(facts: Facts, effect: effects.OfHandBacks) -> None:
    """Records a step of a hand-back."""
    state, back = facts.state, facts.state.handback
    match effect:
        case effects.ProvisioningClosed(is_late):
            back.closed, back.closed_at, back.is_late = state.index, clock.now(state), is_late
            back.heard = None if is_late else {each.host for each in state.fleet.sources.values() if each.reachable}
        case effects.ProvisioningReopened():
            state.handback = HandBack(owed=back.owed, scripted=back.scripted, acted=back.acted, warrants=back.warrants)
        case effects.ReleaseBegan(permit, watch_s, hosts, stays, compared):
            back.release = Release(permit, watch_s, hosts, clock.now(state), stays=stays, compared=compared)
            back.release.began, back.stamps = state.index, None
            state.operator.sealed = {}  # The control plane gives out addresses from now on.
            resources.outdate_subnets(facts)
        case effects.HandedBack(left):
            if back.release:
                _leave_for_later(facts, back.release, back.release.waiting)
            end_warrants(facts, back.warrants.keys() - left.keys())
            state.handback = HandBack(owed=back.owed, scripted=back.scripted, left=left, warrants=back.warrants)
            state.handback.control_plane, state.handback.stamps = back.control_plane if left else "", back.stamps
            if not back.is_late:
                state.deeds.end_incident()
                state.operator.handed_back_at = state.at
            give_up_the_generation(facts)
        case effects.JobsEnded():
            eras.end_jobs(facts, "the cloud was handed back while the request was under way")
        case effects.IncidentEnded():
            _end_incident(facts)
        case _ if back.release:
            _of_the_release(facts, back.release, effect)


def give_up_the_generation(facts: Facts) -> None:
    """Leaves the store with no generation, and ends the seals and proofs of this one.

    Agents keep it, and so refuse every older one. What was shown in this incident is no proof in the next.
    """
    state, epoch, operator = facts.state, facts.state.epoch, facts.state.operator
    losses.end_incident(facts)
    epoch.last_generation = epoch.generation
    epoch.signed, epoch.generation, epoch.has_settled = None, 0, False
    operator.sealed = {}
    state.evidence.untrusted_registrars, state.evidence.untrusted_reaches = {}, {}
    state.evidence.proved, state.evidence.given_up = 0, state.index
    for source in state.fleet.sources.values():
        source.windows, source.counted = [], False
        if not source.retired:
            facts.topology.touch_source(source)
    sessions.regrant(facts, state.fleet.sources.values())


def _end_incident(facts: Facts) -> None:
    """A reservation lets nobody build from now on, but holds its parts until a backup does."""
    state = facts.state
    state.operator.assigned = {}
    for held in [each for each in state.requests.reservations.values() if not each.built]:
        facts.reserved.remove(held)
        outcomes.save_failure(facts, outcomes.new_job(state, held.request, who=held.who), outcomes.HANDED_OVER)
        held.built = True
        facts.reserved.add(held)


def _of_the_release(facts: Facts, release: Release, effect: effects.OfHandBacks) -> None:
    state, back, now = facts.state, facts.state.handback, clock.now(facts.state)
    match effect:
        case effects.BatchBegan(kind, daemons, watched, machines, unchanged_at, lane):
            began = unchanged_at or state.index
            release.batches[lane] = Batch(list(daemons), began, now, watched=list(watched), began_at=now)
            release.proposals.pop(lane, None)
            release.sizes[kind] = machines or len(daemons)
            release.waiting = [host for host in release.waiting if host not in daemons]
            back.owed |= daemons
            end_warrants(facts, daemons)
        case effects.WarrantsSigned(warrants, hosts):
            release.warrants, release.warranted = [*warrants], {**hosts}
            end_warrants(facts, back.warrants.keys() - hosts.keys())
            _leave_for_later(facts, release, hosts.keys() - (set(release.waiting) - back.warrants.keys()))
        case effects.StampsSigned(stamps):
            back.stamps = stamps
        case effects.StampsShown():
            release.awaits_stamps = False
        case effects.DaemonsOrdered(sources, holds):
            for source in map(state.fleet.sources.__getitem__, sources):
                if batch := release.batch_of(source.host):
                    _send(facts, release, source, holds)
                    batch.held_at |= {source.host: now} if holds else {}
        case effects.BatchRan(lane) | effects.BatchInterrupted(lane) | effects.BatchPassed(lane):
            _of_a_batch(facts, release, lane, effect)
        case effects.BatchCalled(lane=lane) | effects.DaemonsVouched(lane=lane) | effects.BatchStopped(lane):
            _of_a_batch(facts, release, lane, effect)
        case effects.ReleaseStopped(why, evidence):
            release.stop = Stop(index=state.index, why=why, evidence=evidence)
        case effects.ReleaseEnded():
            _leave_for_later(facts, release, release.waiting)
            release.is_over, release.waiting = True, []
        case effects.HostsKept(changes):
            _pass_over(facts, release, changes)
            release.changed |= changes
        case _:
            _of_the_control_plane(facts, release, effect)


def _leave_for_later(facts: Facts, release: Release, hosts: Collection[str]) -> None:
    """Puts these hosts' warrants in force."""
    for host in sorted(release.warranted.keys() & hosts):
        _set_warrant(facts, host, release.warrants[release.warranted[host]])


def add_warrants(facts: Facts, warrants: list[Signed]) -> None:
    """Puts these in force for every host that they name."""
    for warrant in warrants:
        for host in contents(warrant, Warrant).hosts:
            _set_warrant(facts, host, warrant)


def end_warrants(facts: Facts, hosts: Collection[str]) -> None:
    """Lets these hosts' daemons run again, once they are woken or started anew."""
    for host in sorted(facts.state.handback.warrants.keys() & hosts):
        _set_warrant(facts, host, None)


def _set_warrant(facts: Facts, host: str, warrant: Signed | None) -> None:
    if warrant:
        facts.state.handback.warrants[host] = warrant
    else:
        del facts.state.handback.warrants[host]
    for source in facts.topology.sources.get(host, ()):
        facts.notify(source.gateway, source.connection)


def _pass_over(facts: Facts, release: Release, hosts: dict[str, str]) -> None:
    _leave_for_later(facts, release, hosts)
    release.waiting = [host for host in release.waiting if host not in hosts]
    release.proposals = {
        lane: each for lane, each in release.proposals.items() if hosts.keys().isdisjoint(each.daemons)
    }


def _of_a_batch(facts: Facts, release: Release, lane: str, effect: effects.OfHandBacks) -> None:
    state, back, now = facts.state, facts.state.handback, clock.now(facts.state)
    if not (batch := release.batches.get(lane)):
        return
    match effect:
        case effects.BatchRan():
            batch.is_running = True
            _watch_anew(facts, batch)
        case effects.BatchInterrupted():
            batch.is_running, batch.called, batch.since, batch.restarts = False, 0, now, batch.restarts + 1
        case effects.BatchCalled(watched):
            release.watched_s[lane] = now - batch.since
            batch.called, batch.since = state.index, now
            sessions.call(facts, watched)
        case effects.BatchStopped(_, why, evidence):
            batch.stop, release.proposals = Stop(index=state.index, why=why, evidence=evidence), {}
            release.causes.questions *= release.causes.lane != lane
        case effects.BatchPassed():
            release.causes.questions *= release.causes.lane != lane
            release.since, back.released = now, back.released.union(release.batches.pop(lane).hosts)
            release.awaits_stamps = bool(back.stamps and release.waiting and not release.control_plane)
            release.to_open += batch.hosts if release.control_plane else ()
            for host in batch.hosts:
                _forget_daemons(back, host)
        case effects.DaemonsVouched("at-work", _, lead_s):
            batch.at_work, batch.since, took_s = True, now, max(now - lead_s - batch.began_at, 0)
            earlier = release.starts.get(lane)
            release.starts[lane] = Starts(min(earlier.quickest_s, took_s) if earlier else took_s, took_s)
        case effects.DaemonsVouched("done"):
            batch.is_done = True
        case effects.DaemonsVouched("lapsed"):
            _watch_anew(facts, batch)
        case effects.DaemonsVouched("steady"):
            batch.is_steady = True


def _of_the_control_plane(facts: Facts, release: Release, effect: effects.OfHandBacks) -> None:
    causes, now = release.causes, clock.now(facts.state)
    match effect:
        case effects.ControlPlaneJoined(kind, to_close, to_open, aliases):
            release.control_plane = facts.state.handback.control_plane = kind
            release.aliases = aliases
            release.to_close, release.to_open = [*to_close], [*to_open]
        case effects.LanesLaid(lanes):
            release.by_evidence, release.lanes = True, {**lanes}
        case effects.BatchProposed(lane, daemons) if not daemons:
            release.proposals.pop(lane, None)
        case effects.BatchProposed(lane, daemons):
            release.proposals[lane] = Proposal(facts.state.index, daemons)
        case effects.ProposalAnswered(lane, threats, occupied) if threats or occupied:
            release.proposals.pop(lane, None)
            _pass_over(facts, release, threats)
            release.threats |= threats
            release.lanes |= dict.fromkeys(occupied, "hypervisor")
        case effects.ProposalAnswered(lane) if lane in release.proposals:
            release.proposals[lane].is_cleared = True
        case effects.SchedulingSet(closed, opened):
            release.to_close, release.to_open = release.to_close * (not closed), sorted({*release.to_open} - {*opened})
            release.since = now
        case effects.CausesAsked(questions, lane):
            causes.questions, causes.asked_at, causes.lane = [*questions], now, lane
        case effects.CausesAnswered(asked_for, denied):
            causes.asked_for |= asked_for
            causes.denied |= denied
            causes.questions = [each for each in causes.questions if not (each.id in asked_for or each.id in denied)]


def _watch_anew(facts: Facts, batch: Batch) -> None:
    batch.attempt, batch.since = facts.state.index, clock.now(facts.state)
    batch.called, batch.at_work, batch.is_steady, batch.is_done = 0, False, False, False


def _send(facts: Facts, release: Release, source: Source, holds: bool) -> None:
    """A release has the same id however often it is sent, so an agent that has done it only says so again."""
    permit = contents(release.permit, Permit)
    id = f"{permit.id}.hold.{facts.state.index}" if holds else permit.id
    sent = Order(id, "hold" if holds else permit.action, source.host, {}, release.permit)
    source.tasks.append(Task(sent, source.session))
    facts.changed(source)


def settle(facts: Facts, source: Source, task: Task, outcome: Outcome | None) -> None:
    """Records how a host's order to release or hold its daemons has ended.

    With no outcome, the leader orders it again.
    """
    release = facts.state.handback.release
    if not (outcome and release and (batch := release.batch_of(source.host))) or task.order.approval != release.permit:
        return
    if not outcome.done:
        batch.failed[source.host] = outcome.reason[:300]
    elif task.order.action != "hold":
        batch.released.add(source.host)


def note_step(facts: Facts, host: str, action: str) -> None:
    """Notes that a step of an operator's plan has held or released this host's daemons, if it has."""
    if action == "hold":
        facts.state.handback.released.discard(host)
    elif action == "unhold":
        _forget_daemons(facts.state.handback, host)


def note_sending(facts: Facts, source: Source, action: str) -> None:
    """Notes that a plan's step is being sent, and for a hold, which daemons the host's scripts report.

    A script that has held a daemon no longer reports it.
    """
    if action not in ON_DAEMONS:
        note_action(facts)
    elif action == "unhold":
        end_warrants(facts, [source.host])
    elif action == "hold" and (row := facts.state.map.reported_hosts.get(source.id)):
        others = {name for each in ("unheld", UNHOLDABLE) for name in attribute(row, each).split()}
        if attribute(row, SCRIPT_HOLDS) and (names := set(source.legacy) - others):
            scripted = facts.state.handback.scripted
            scripted[source.host] = sorted(names.union(scripted.get(source.host, ())))


def note_action(facts: Facts) -> None:
    """Notes that the store has just granted something or acted on a guest's things.

    It outdates every repair that was written before.
    """
    facts.state.handback.acted = facts.state.index


def _forget_daemons(back: HandBack, host: str) -> None:
    back.owed.pop(host, None)
    back.scripted.pop(host, None)
