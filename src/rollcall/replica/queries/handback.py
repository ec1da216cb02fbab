"""How far a hand-back has come."""

from rollcall.model.handback import HandBack, Stage
from rollcall.replica.facts import clock
from rollcall.replica.facts.handback import Batch
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.world import World


def stage(world: World) -> Stage:
    back = world.state.handback
    if release := back.release:
        return "stopped" if release.stop else "released" if release.is_over else "releasing"
    return "open" if not back.closed else "draining" if handing_back.draining(world) else "closed"


def left_behind(world: World) -> dict[str, str]:
    """By the last hand-back, if no rebuild has begun since."""
    left = {} if world.state.epoch.signed else world.state.handback.left
    return {host: why for host, why in left.items() if host in world.topology.hosts}


def _is_held(world: World, batch: Batch, host: str) -> bool:
    source = handing_back.obedient(world, host)
    return bool(source and host in batch.held_at and not (source.legacy or source.tasks))


def progress(world: World) -> HandBack:
    state, back, release = world.state, world.state.handback, world.state.handback.release
    batch, stop, left_s = release.batch if release else None, release.stop if release else None, None
    if release and batch and batch.is_running and not stop:
        left_s = 0 if batch.called else max(batch.since + release.watch_s - clock.now(state), 0)
    return HandBack(
        index=state.index,
        stage=stage(world),
        in_incident=state.in_incident,
        draining=handing_back.draining(world)[:100] if back.closed else [],
        unsettled=handing_back.unsettled(world),
        released=len(back.released),
        batch=batch.hosts if batch else [],
        watch_left_s=left_s,
        waiting=len(release.waiting) if release else 0,
        left=handing_back.left(world) if release and release.is_over else left_behind(world),
        stop=stop,
        unheld=[host for host in batch.hosts if not _is_held(world, batch, host)] if batch and stop else [],
    )


def notices(world: World) -> list[str]:
    if not world.state.handback.closed:
        return []
    return [f"Provisioning is closed, and the hand-back is {stage(world)}. `rollcall handback` says what is next."]
