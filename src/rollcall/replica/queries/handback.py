"""How far a hand-back has come."""

from rollcall.model.commands import command
from rollcall.model.handback import Attempt, Duties, Guests, HandBack, Proposal, Stage, Terms
from rollcall.model.signed import Permit, contents
from rollcall.replica.facts import clock
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.grants import records
from rollcall.replica.rules.world import World

_SINCE_AN_EARLIER_ONE_S = 365 * 86_400.0  # Customers have used the cloud since the hand-back that left these hosts.
_DOING = {
    "draining": "waits for requests and plans to end",
    "closed": "has released no daemon",
    "releasing": "is releasing hosts",
    "stopped": "has stopped",
    "released": "has released every host that it can",
}


def stage(world: World) -> Stage:
    back = world.state.handback
    if release := back.release:
        return "stopped" if release.stop else "released" if release.is_over else "releasing"
    return "open" if not back.closed else "draining" if handing_back.draining(world) else "closed"


def _terms(release: Release) -> Terms:
    permit = contents(release.permit, Permit)
    return Terms(
        kept=permit.kept,
        resumes=permit.action == "unhold",
        stays=release.stays,
        watch_s=release.watch_s,
        control_plane=release.control_plane,
        by_evidence=release.by_evidence,
    )


def _attempt(world: World, lane: str, batch: Batch) -> Attempt:
    return Attempt(
        lane=lane,
        number=batch.attempt,
        daemons={host: world.state.handback.owed.get(host, []) for host in batch.hosts},
        has_server=any(handing_back.has_server(world, host) for host in batch.hosts),
        ran_at=batch.began_at,
        at_work=batch.at_work,
        is_done=batch.is_done,
        is_ending=bool(batch.called and not batch.is_steady),
    )


def _duties(world: World, release: Release) -> Duties:
    back, now, goes_on = world.state.handback, clock.now(world.state), not release.stop
    watched = release.batches.items() if goes_on and release.watch_s else ()
    attempts = [_attempt(world, lane, batch) for lane, batch in watched if batch.is_running and not batch.stop]
    proposals = [
        Proposal(lane=lane, number=each.index, daemons=each.daemons, has_server=lane == "server")
        for lane, each in release.proposals.items()
        if goes_on and not each.is_cleared
    ]
    first = release.waiting[0] if release.waiting and release.to_close and not release.by_evidence else ""
    hosts = (*release.to_close, *release.to_open, *(host for each in attempts + proposals for host in each.daemons))
    asking = release.batches.get(release.causes.lane)
    return Duties(
        release=release.began,
        to_close=release.to_close,
        to_open=release.to_open,
        needs_start=bool(first and release.watch_s and not handing_back.has_server(world, first)),
        questions=release.causes.questions if goes_on else [],
        changes_age_s=now - (asking.began_at if asking else back.closed_at),
        now=now,
        is_released=bool(asking),
        by_evidence=release.by_evidence,
        oldest_request_s=_SINCE_AN_EARLIER_ONE_S if back.is_late else now - back.closed_at,
        proposals=proposals,
        attempts=attempts,
        aliases={host: release.aliases[host] for host in hosts if host in release.aliases},
    )


def guests(world: World, lane: str) -> Guests:
    """Returns what the machines of this lane's batch or proposal report."""
    if not (release := world.state.handback.release):
        return {}
    batch, proposal = release.batches.get(lane), release.proposals.get(lane)
    claims, found = world.claims, Guests()
    for host in batch.hosts if batch else proposal.daemons if proposal else ():
        numbers = (n for each in world.topology.sources.get(host, ()) for n in claims.numbers_of("vms", each).tolist())
        found[host] = {claim.row.vm: claim.row.power for claim in claims.at("vms", numbers)}
    return found


def _is_held(world: World, release: Release, host: str, is_signed: bool) -> bool:
    """On the store's order. Once that can give none, by the agent's word in the new generation."""
    state, source = world.state, handing_back.obedient(world, host)
    if not source or source.legacy or source.tasks or state.history.rolled_back:
        return False
    if not source.last_report or source.last_report.generation != state.epoch.generation:
        return False
    if any(host in batch.held_at for batch in release.batches.values()):
        return True
    held = handing_back.held(world, host).union(state.handback.scripted.get(host, ()))  # A script names none.
    return not is_signed and held.issuperset(state.handback.owed.get(host, ()))


def unheld(world: World) -> list[str]:
    """A lost history may have released any host whose turn was to come."""
    if not ((release := world.state.handback.release) and release.stop):
        return []
    is_signed = handing_back.is_signed(world, release)
    hosts = [*release.watched_hosts, *(() if is_signed else release.waiting)]
    return [host for host in hosts if not _is_held(world, release, host, is_signed)]


def to_hold(world: World) -> list[str]:
    release = world.state.handback.release
    if not release or handing_back.is_signed(world, release) or not unheld(world):
        return []
    return [command("epoch", "advance")] * bool(world.state.history.rolled_back) + [
        command("plan", "hold", "--unwatched")
    ]


def progress(world: World) -> HandBack:
    state, back, release = world.state, world.state.handback, world.state.handback.release
    batches, stop, left_s = release.batches if release else {}, release.stop if release else None, None
    if release and not stop:
        counting = (
            each for each in batches.values() if each.is_running and (each.at_work or not release.control_plane)
        )
        ends = (0 if each.called else max(each.since + release.watch_s - clock.now(state), 0) for each in counting)
        left_s = max(ends, default=None)
    return HandBack(
        index=state.index,
        stage=stage(world),
        in_incident=state.in_incident,
        draining=handing_back.draining(world)[:100] if back.closed else [],
        unsettled=handing_back.unsettled(world),
        uncertain=tuple(records.uncertain(world)[:100]),
        released=len(back.released),
        batch=release.watched_hosts if release else [],
        watch_left_s=left_s,
        waiting=len(release.waiting) if release else 0,
        left=handing_back.left(world) if release and release.is_over else handing_back.left_behind(world),
        stop=stop,
        unheld=unheld(world),
        to_hold=to_hold(world),
        acted=back.acted,
        terms=_terms(release) if release else None,
        control_plane=back.control_plane,
        stopping=next(iter(release.stops), None) if release and not stop else None,
        lanes={lane: len(batch.hosts) for lane, batch in batches.items()},
        duties=_duties(world, release) if release and release.control_plane else None,
        release=release.began if release else 0,
        stamps=back.stamps,
        awaits_stamps=bool(release and release.awaits_stamps),
    )


def notices(world: World) -> list[str]:
    if not world.state.handback.closed:
        return []
    release = world.state.handback.release
    why = f": {release.stop.why}" if release and release.stop else ""
    doing = _DOING[stage(world)]
    return [f"Provisioning is closed, and the hand-back {doing}{why}. `rollcall recover --show` says what is next."]
