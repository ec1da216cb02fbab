"""The leader's choices for each waiting job: whom to call, where to place it, which address, and when to give up."""

import ipaddress
import math
from dataclasses import dataclass, field
from itertools import chain
from random import Random

from rollcall.core.ledger import entries, proofs
from rollcall.core.ledger.proofs import Obstacle
from rollcall.core.ledger.state import Job
from rollcall.core.ledger.topology import Subnet
from rollcall.core.ledger.world import World
from rollcall.model.addresses import canonical_ip

PATIENCE_S = 10.0  # How long a request waits out something that is likely to pass.
CALL_PATIENCE_S = 18.0  # The same for hosts that are slow to answer its call. A client gives up after 20 s.
PROBE_S = 0.7  # How long a chosen host has to answer before another is called as well.
RETRY_S = 0.5  # A proposal that has not been applied by then is made again.
LOOK_AGAIN_S = 0.1  # The longest that a waiting job goes unchecked.
NOTE_IN_STORM_S = 2.0  # Between looks at who is silent. In a storm each look goes over every host.
STALE_S = 30.0  # An interrupted job older than this is refused, since its caller has gone.
_RANDOM_TRIES = 200
_SWEEP_STEP = 1000


@dataclass(slots=True)
class Calls:
    """Who must answer a call later than which index. Requests share rounds."""

    hosts: dict[str, int] = field(default_factory=dict)
    everyone: int = -1

    def want(self, obstacle: Obstacle) -> None:
        if obstacle.call is None:
            self.everyone = max(self.everyone, obstacle.after)
        for host in obstacle.call or ():
            self.hosts[host] = max(self.hosts.get(host, 0), obstacle.after)


@dataclass(slots=True)
class Draft:
    since: float
    state: tuple[int, int] = (0, -1)  # The job's (asked, tries) when it was last looked at.
    look_at: float = 0  # It is left alone until then, unless those whom it has called answer first.
    calls: Calls | None = None  # Those still to answer, if it waits for any.
    hosts: list[str] = field(default_factory=list)  # Chosen and called.
    chosen_at: float = 0
    swept: int = 0


def _answered(world: World, calls: Calls) -> bool:
    """Strikes off the hosts that have answered, so that each costs about one look."""
    while calls.hosts:
        host, after = calls.hosts.popitem()
        source = world.topology.agent(host)
        if source and source.reachable and source.round <= after:
            calls.hosts[host] = after
            return False
    return calls.everyone < 0 or world.cover.everyone().round > calls.everyone


class Placement:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._drafts: dict[str, Draft] = {}
        self._silent_since: dict[str, float] = {}
        self._noted_at = -math.inf

    def note_silence(self, world: World, now: float) -> None:
        """Hosts that were covered in this generation and are not reachable now may be only reconnecting."""
        if not world.state.warm and now < self._noted_at + NOTE_IN_STORM_S:
            return
        self._noted_at, missing = now, world.cover.everyone().missing
        lost = (host for host in missing if (source := world.topology.agent(host)) and source.last_report)
        self._silent_since = {host: self._silent_since.get(host, now) for host in lost}

    def plan(self, world: World, now: float, calls: Calls) -> list[entries.Planned]:
        jobs = world.state.jobs
        self._drafts = {vm: self._drafts.get(vm) or Draft(now) for vm in jobs}
        planned: list[entries.Planned] = []
        for vm, draft in self._drafts.items():
            job = jobs[vm]
            if not job.orders and self._is_due(world, job, draft, now):
                planned += self._look_at(world, job, draft, now, calls)
            if not job.orders and draft.calls:
                calls.everyone = max(calls.everyone, draft.calls.everyone)
        return planned

    def _is_due(self, world: World, job: Job, draft: Draft, now: float) -> bool:
        """Checking every waiting job after every input would cost the most just when the leader is behind."""
        if draft.state != (job.asked, job.tries) or now >= draft.look_at:
            return True
        return draft.calls is not None and _answered(world, draft.calls)

    def _look_at(self, world: World, job: Job, draft: Draft, now: float, calls: Calls) -> list[entries.Planned]:
        world.catch_up()
        draft.state, own = (job.asked, job.tries), Calls()
        if entry := self._step(world, job, draft, now, own):
            draft.look_at, draft.calls = now + RETRY_S, None
            return [entry]
        for host, after in own.hosts.items():
            calls.hosts[host] = max(calls.hosts.get(host, 0), after)
        draft.calls = None if _answered(world, own) else own
        pause_s = min((now - draft.since) / 4, LOOK_AGAIN_S) if draft.calls is None else LOOK_AGAIN_S
        draft.look_at = now if draft.swept else now + pause_s
        calls.everyone = max(calls.everyone, own.everyone)
        return []

    def _step(self, world: World, job: Job, draft: Draft, now: float, calls: Calls) -> entries.Planned | None:
        request = job.request
        if job.host and (now > draft.since + STALE_S or job.generation != world.state.generation):
            obstacles = [Obstacle("interrupted", f"A fault interrupted the work on {job.host}", "Try again.")]
        else:
            grant = proofs.check_request(world, job)
            obstacles = grant if isinstance(grant, list) else []
        subnet = world.topology.subnet(request.subnet)
        if subnet and all(obstacle.call != () for obstacle in obstacles):
            host = self._host(world, subnet, job, draft, now, calls)
            ip = "" if obstacles or isinstance(host, Obstacle) else self._address(world, subnet, job, draft)
            obstacles += [choice for choice in (host, ip) if isinstance(choice, Obstacle)]
            if not obstacles:
                return entries.Reserve(request.vm, job.asked, job.tries, str(host), str(ip))
        lasting = [obstacle for obstacle in obstacles if not self._may_pass(world, obstacle, now)]
        patience_s = CALL_PATIENCE_S if all(obstacle.call != () for obstacle in obstacles) else PATIENCE_S
        if lasting or now > draft.since + patience_s:
            return entries.Refuse(request.vm, job.asked, job.tries, (lasting or obstacles)[0].problem())
        for obstacle in obstacles:
            calls.want(obstacle)
        return None

    def _may_pass(self, world: World, obstacle: Obstacle, now: float) -> bool:
        return obstacle.passing or (bool(obstacle.hosts) and all(self._due_back(world, h, now) for h in obstacle.hosts))

    def _due_back(self, world: World, host: str, now: float) -> bool:
        if not (source := world.topology.agent(host)):
            return False
        if source.reachable or (source.gateway and not source.quiet and not source.trouble):
            return True
        return bool(source.last_report) and now < self._silent_since.get(host, now) + PATIENCE_S

    def _host(self, world: World, subnet: Subnet, job: Job, draft: Draft, now: float, calls: Calls) -> str | Obstacle:
        """A host that has room, and has answered since the request came."""
        if fixed := job.request.host or (job.host if job.exported else ""):
            obstacle = proofs.check_host(world, subnet, fixed, job)
            return obstacle or proofs.answering(world, fixed, "hypervisor", job.asked) or fixed
        draft.hosts = [host for host in draft.hosts if not proofs.check_host(world, subnet, host, job)]
        if not draft.hosts or now > draft.chosen_at + PROBE_S:
            draft.chosen_at = now
            draft.hosts += self._choose_host(world, subnet, job, draft.hosts)
        obstacle = None
        for host in draft.hosts:
            if not (obstacle := proofs.answering(world, host, "hypervisor", job.asked)):
                return host
            calls.want(obstacle)
        if obstacle:
            return obstacle
        reach = world.cover.racks(subnet.racks) if subnet.racks else world.cover.everyone()
        size = f"{job.request.vcpus} vcpus and {job.request.ram_mb} MiB"
        message = f"No reachable, fenced hypervisor that subnet {subnet.name} reaches has {size} free"
        passing = any(self._due_back(world, host, now) for host in reach.missing)
        return Obstacle("no-room", message, "Ask for less, or choose another subnet.", reach.missing, passing)

    def _choose_host(self, world: World, subnet: Subnet, job: Job, tried: list[str]) -> list[str]:
        """Random choices spread the load, and keep requests that are planned together apart."""
        racks = list(subnet.racks or world.topology.racks)
        at = self._random.randrange(len(racks)) if racks else 0
        for rack in racks[at:] + racks[:at]:
            hosts = list(world.topology.racks.get(rack, ()))
            self._random.shuffle(hosts)
            for host in hosts:
                if host not in tried and not proofs.check_host(world, subnet, host, job):
                    return [host]
        return []

    def _address(self, world: World, subnet: Subnet, job: Job, draft: Draft) -> str | Obstacle:
        if job.request.ip:
            return job.request.ip
        if job.ip and not proofs.check_address(world, subnet, job.ip, job):
            return job.ip
        network = proofs.parse_range(subnet.row[2])
        usable = proofs.usable(network)
        first, size = usable.start, usable.stop - usable.start
        guesses = (first + self._random.randrange(1, size) for _ in range(_RANDOM_TRIES if size > 64 else 0))
        # Then everything in turn, a step at a time. The first address comes last: routers favour it.
        sweep = (first + (n + 1) % size for n in range(draft.swept, min(draft.swept + _SWEEP_STEP, size)))
        spell = ipaddress.IPv4Address if network.version == 4 else ipaddress.IPv6Address
        for number in chain(() if draft.swept else guesses, sweep):
            ip = canonical_ip(str(spell(number)))
            if proofs.is_unnamed(world, subnet, ip, job):
                return ip
        draft.swept += _SWEEP_STEP
        passing = draft.swept < size or any(key[0] == subnet.name for key in world.reserved.addresses)
        draft.swept *= draft.swept < size
        next_step = "Release reserved addresses (`rollcall release`), or add a range (`rollcall subnet add`)."
        return Obstacle("subnet-full", f"Subnet {subnet.name} has no free address", next_step, passing=passing)
