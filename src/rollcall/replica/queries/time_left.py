"""How long a hand-back has yet to take. It is an estimate for people, and no decision rests on it."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

from rollcall.model.handback import EMPTY
from rollcall.model.requests import WATCH_S
from rollcall.replica.decide import lanes
from rollcall.replica.facts import clock
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.machines import Machines
from rollcall.replica.rules.world import World

# These stand until a batch of the lane has shown its own.
_REPORTING_S = 70.0  # From a daemon's release until the control plane has heard from it.
_RESTARTING_S = 3.0  # Until its agent sees it run, which is all that a release with no control plane waits for.
_OPENSTACKS_WATCH_S = {"hypervisor": 85.0, "storage": 60.0, "switch": 60.0, EMPTY: 0.0}


class Pace(NamedTuple):
    """The terms of a release, as far as they bear on its length."""

    watch_s: float = WATCH_S
    control_plane: str = ""
    by_evidence: bool = False


class Estimate(NamedTuple):
    seconds: float
    batches: int  # In the lane that takes longest, or in all if they go one after another.
    is_bound: bool = False  # That lane's watches count at their longest, since none has shown how soon it can end.


def usual_pace(world: World) -> Pace:
    """Returns that of a `handback` with no options. Only OpenStack's has a control plane then."""
    is_openstack = any("nova-compute" in lanes.daemons_of(world, host) for host in world.topology.sources)
    return Pace(WATCH_S, "openstack", True) if is_openstack else Pace()


def with_daemons(world: World) -> list[str]:
    """Returns the hosts that a release would go through, once their old daemons have been held."""
    running = (host for host, own in world.topology.sources.items() if any(source.legacy for source in own))
    due = {*handing_back.owed(world), *handing_back.unwatched_servers(world), *running}
    return [host for host in due if world.topology.answers(host)]


def without_daemons(world: World) -> tuple[list[str], bool]:
    """Returns the hypervisors that answer and on which no old daemon is known, and whether that is all of them."""
    topology = world.topology
    hosts = {host for host, known in topology.hosts.items() if known.kind == "hypervisor" and topology.answers(host)}
    lacking = sorted(hosts.difference(with_daemons(world)))
    return lacking, len(lacking) == len(hosts) > 0


def before_the_release(world: World, hosts: Collection[str], pace: Pace) -> Estimate:
    """Returns how long the release of these hosts would take."""
    laid = lanes.lay(world, Machines(world), hosts) if pace.by_evidence else {}
    return _estimate(world, hosts, laid, pace, None)


def of_the_release(world: World, release: Release) -> Estimate:
    """Returns what is left of one that has begun. A batch that has stopped must be watched anew."""
    pace = Pace(release.watch_s, release.control_plane, release.by_evidence)
    return _estimate(world, release.waiting, release.lanes, pace, release)


def _estimate(
    world: World, hosts: Iterable[str], laid: dict[str, str], pace: Pace, release: Release | None
) -> Estimate:
    seconds, batches = Counter[str](), Counter[str]()
    kinds = lanes.batches_to_come(world, hosts, laid, release)
    for kind, count in kinds.items():
        lane = kind * pace.by_evidence
        seconds[lane] += round(count * sum(_start_and_watch(lane, pace, release)))
        batches[lane] += count
    for lane, batch in release.batches.items() if release else ():
        assert release
        seconds[lane] += round(_rest(world, lane, batch, pace, release))
        batches[lane] += 1
    estimates = (Estimate(seconds[lane], batches[lane], _is_bound(lane, pace, release)) for lane in batches)
    return max(estimates, default=Estimate(0, 0))


def _is_bound(lane: str, pace: Pace, release: Release | None) -> bool:
    return pace.by_evidence and pace.control_plane != "openstack" and not (release and lane in release.watched_s)


def _start_and_watch(lane: str, pace: Pace, release: Release | None) -> tuple[float, float]:
    start_s = _REPORTING_S if pace.control_plane and pace.watch_s else _RESTARTING_S
    if release and (starts := release.starts.get(lane)):  # The first batch's includes the control plane's own start.
        start_s = min(starts.quickest_s, start_s) + starts.last_s - starts.quickest_s
    has_rounds = pace.by_evidence and pace.control_plane == "openstack"
    watch_s = _OPENSTACKS_WATCH_S.get(lane, pace.watch_s) if has_rounds else pace.watch_s
    return start_s, release.watched_s.get(lane, watch_s) if release else watch_s


def _rest(world: World, lane: str, batch: Batch, pace: Pace, release: Release) -> float:
    (start_s, watch_s), now = _start_and_watch(lane, pace, release), clock.now(world.state)
    if release.stop or batch.stop:
        return start_s + watch_s
    if not (batch.is_running and (batch.at_work or not release.control_plane)):
        return max(batch.began_at + start_s - now, 0) + watch_s
    if batch.called:
        return 0
    watched_s = now - batch.since
    return max((watch_s if watched_s < watch_s + _REPORTING_S else pace.watch_s) - watched_s, 0)
