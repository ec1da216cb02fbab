"""How far a hand-back has come."""

from rollcall.model.commands import command
from rollcall.model.handback import Duties, HandBack, Stage, Terms
from rollcall.model.signed import Permit, contents
from rollcall.replica.facts import clock
from rollcall.replica.facts.handback import Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.grants import records
from rollcall.replica.rules.world import World

_DOING = {
    "draining": "waits for requests and plans to end",
    "closed": "waits for your reloaded database",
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
    )


def _duties(world: World, release: Release) -> Duties:
    back, batch = world.state.handback, release.batch
    running = batch if batch and batch.is_running and release.watch_s and not release.stop else None
    daemons = {host: back.owed.get(host, []) for host in running.hosts} if running else {}
    questions = [] if release.stop else release.causes.questions
    first = release.waiting[0] if release.waiting and release.to_close else ""
    hosts = (*release.to_close, *release.to_open, *daemons)
    return Duties(
        release=release.began,
        to_close=release.to_close,
        to_open=release.to_open,
        needs_start=bool(first and release.watch_s and not handing_back.has_server(world, first)),
        questions=questions,
        changes_age_s=clock.now(world.state) - (batch.began_at if batch else back.closed_at),
        now=clock.now(world.state),
        is_released=bool(batch),
        attempt=running.attempt if running else 0,
        daemons=daemons,
        has_server=any(handing_back.has_server(world, host) for host in daemons),
        at_work=bool(running and running.at_work),
        is_ending=bool(running and running.called and not running.is_steady),
        aliases={host: release.aliases[host] for host in hosts if host in release.aliases},
    )


def _is_held(world: World, release: Release, host: str, is_signed: bool) -> bool:
    """On the store's order. Once that can give none, by the agent's word in the new generation."""
    state, source = world.state, handing_back.obedient(world, host)
    if not source or source.legacy or source.tasks or state.gaps.rolled_back:
        return False
    if not source.last_report or source.last_report.generation != state.epoch.generation:
        return False
    if release.batch and host in release.batch.held_at:
        return True
    held = handing_back.held(world, host).union(state.handback.scripted.get(host, ()))  # A script names none.
    return not is_signed and held.issuperset(state.handback.owed.get(host, ()))


def unheld(world: World) -> list[str]:
    """A lost history may have released any host whose turn was to come."""
    if not ((release := world.state.handback.release) and release.stop):
        return []
    is_signed = handing_back.is_signed(world, release)
    hosts = [*(release.batch.hosts if release.batch else ()), *(() if is_signed else release.waiting)]
    return [host for host in hosts if not _is_held(world, release, host, is_signed)]


def to_hold(world: World) -> list[str]:
    release = world.state.handback.release
    if not release or handing_back.is_signed(world, release) or not unheld(world):
        return []
    return [command("epoch", "advance")] * bool(world.state.gaps.rolled_back) + [command("plan", "hold", "--unwatched")]


def progress(world: World) -> HandBack:
    state, back, release = world.state, world.state.handback, world.state.handback.release
    batch, stop, left_s = release.batch if release else None, release.stop if release else None, None
    if release and batch and batch.is_running and not stop and (batch.at_work or not release.control_plane):
        left_s = 0 if batch.called else max(batch.since + release.watch_s - clock.now(state), 0)
    return HandBack(
        index=state.index,
        stage=stage(world),
        in_incident=state.in_incident,
        draining=handing_back.draining(world)[:100] if back.closed else [],
        unsettled=handing_back.unsettled(world),
        uncertain=tuple(records.uncertain(world)[:100]),
        released=len(back.released),
        batch=batch.hosts if batch else [],
        watch_left_s=left_s,
        waiting=len(release.waiting) if release else 0,
        left=handing_back.left(world) if release and release.is_over else handing_back.left_behind(world),
        stop=stop,
        unheld=unheld(world),
        to_hold=to_hold(world),
        acted=back.acted,
        terms=_terms(release) if release else None,
        control_plane=back.control_plane,
        duties=_duties(world, release) if release and release.control_plane else None,
    )


def notices(world: World) -> list[str]:
    if not world.state.handback.closed:
        return []
    release = world.state.handback.release
    why = f": {release.stop.why}" if release and release.stop else ""
    doing = _DOING[stage(world)]
    return [f"Provisioning is closed, and the hand-back {doing}{why}. `rollcall handback` says what is next."]
