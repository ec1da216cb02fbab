"""When a waiting job is worth checking again. Sleeping changes no outcome, since every grant follows a whole check."""

from dataclasses import dataclass

from rollcall.replica.facts.requests.state import Job
from rollcall.replica.rules.cover.roll import ANSWERING
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.grants.checks import Obstacle
from rollcall.replica.rules.world import World

LONGEST_SLEEP_S = 1.0  # Whatever else may clear an obstacle is noticed after this long.
_WATCHED = 3  # Hosts of each obstacle. Most wait for all of theirs, so any one that is still silent will do.


@dataclass(frozen=True, slots=True)
class Sleep:
    """What stood in a job's way when it was last checked."""

    hosts: tuple[str, ...]
    seen: object
    until: float

    def lasts(self, world: World, job: Job, stage: object, now: float) -> bool:
        return now < self.until and self.seen == _seen(world, job, self.hosts, stage)


def stage_of(world: World) -> object:
    """Returns what wakes every job when it changes: how far the rebuild has come, and the operator's last decision."""
    state, cover = world.state, world.cover
    rebuild = state.reports_count, state.epoch.has_settled, cover.in_storm(), cover.awaits_reports(), state.fleet.round
    return rebuild, state.audit.decisions[-1:], len(state.moves.waits)


def begin(world: World, job: Job, obstacles: list[Obstacle], stage: object, now: float) -> Sleep | None:
    """Returns None unless the job waits only for the store to open, or for hosts that the obstacles name."""
    hosts = tuple(host for obstacle in obstacles for host in obstacle.hosts[:_WATCHED])
    is_named = obstacles and all(obstacle.hosts for obstacle in obstacles) and ANSWERING not in hosts
    if world.state.reports_count and not is_named:
        return None
    hosts = tuple({*hosts, *(each.registrar for each in checks.subnets_of(world, job.request) if each.registrar)})
    return Sleep(hosts, _seen(world, job, hosts, stage), now + LONGEST_SLEEP_S)


def _seen(world: World, job: Job, hosts: tuple[str, ...], stage: object) -> object:
    sources = (source for host in hosts for source in world.topology.sources.get(host, ()))
    standing = [(each.stage, each.session, each.sequence, each.round) for each in sources]
    return stage, checks.subnets_of(world, job.request), standing
