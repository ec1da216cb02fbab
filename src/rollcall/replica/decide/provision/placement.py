"""The leader's choices for each waiting job: whom to call, where to place it, which address, and when to give up."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain
from random import Random

from rollcall.model.requests import Provision
from rollcall.model.tables import ANY_NETWORK, gathered, unpack_attributes
from rollcall.replica.decide.provision import sleep
from rollcall.replica.decide.provision.jobs import end_doubt, refuse, reserve
from rollcall.replica.facts import clock
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Choice, Job, Phase
from rollcall.replica.rules.cover.cables import STORM
from rollcall.replica.rules.cover.cover import departed_from
from rollcall.replica.rules.cover.roll import ANSWERING, FRESH, LOST
from rollcall.replica.rules.grants import checks, dhcp_ranges, made, room, taken_back
from rollcall.replica.rules.grants.checks import Obstacle
from rollcall.replica.rules.world import World

PATIENCE_S = 10.0  # How long a request waits out something that is likely to pass, once the store has caught up.
LONGEST_WAIT_S = 120.0  # And for a backlog or a roll call. An agent that cannot answer turns blind or silent sooner.
SHORT_GAP_S = 15.0  # A request waits out a `gap_s` up to this, which ends before a client gives up.
STALL_S = 0.25  # A longer pause between two plans is the store's own, and costs no request its patience.
PROBE_S = 0.7  # How long a chosen host has to answer before another is called as well.
RETRY_S = 0.5  # A proposal that has not been applied by then is made again.
LOOK_AGAIN_S = 0.1  # The longest that a waiting job goes unchecked, unless there are many.
# With many, the leader has these pauses for each, so that they take a tenth of its thread at most.
PAUSE_PER_LOOK_S, PAUSE_PER_JOB_S = 0.002, 0.00006
FEW_JOBS = 100  # Of more, one plan looks at this many or a tenth.
STALE_S = 30.0  # A job that has been interrupted for this long is refused, since its caller has gone.
MOST_CHOICES = 64  # With more jobs under way, requests do better to share the planner's calls.
_RANDOM_TRIES = 200
_SWEEP_STEP = 1000
_READY, _BUSY, _REFUSES, _NONE = range(4)  # Hosts, from best to worst. One that refuses at least says what to change.

IsBusy = Callable[[str, str], bool]  # Whether this host has work enough, for a request in this subnet.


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
    asleep: sleep.Sleep | None = None  # If it waits for none. Until that ends, a look costs next to nothing.
    hosts: list[str] = field(default_factory=list)  # Chosen and called.
    chosen_at: float = 0
    sweeps_from: int | None = None  # Where its search for an address began, until that ends.
    found: list[str] = field(default_factory=list)  # Meanwhile, the addresses of the ports before that one.
    placed_at: float = 0  # When it was first seen with a host.
    landed: int = 0  # See `end_doubt`.


@dataclass(slots=True)
class _Sweep:
    """Goes round a subnet's addresses, a step at a time. All requests share it, so that none searches them alone."""

    seen: int = 0  # How many it has looked at,
    found: int = 0  # and had when one was last free.

    def left(self, began: int, size: int) -> int:
        return max(0, max(began, self.found) + size - 1 - self.seen)

    def places(self, began: int, size: int) -> Iterator[int]:
        for _ in range(min(self.left(began, size), _SWEEP_STEP)):
            self.seen += 1
            yield 1 + (self.seen - 1) % (size - 1)
        if size and not self.left(began, size):
            yield 0  # The first address comes last: routers favour it.


def _answered(world: World, calls: Calls) -> bool:
    """Strikes off the hosts that have answered, so that each costs about one look."""
    while calls.hosts:
        host, after = calls.hosts.popitem()
        source = world.topology.agent(host)
        if source and source.reachable and source.round <= after:
            calls.hosts[host] = after
            return False
    return calls.everyone < 0 or world.cover.progress().round > calls.everyone


def _waits_its_turn(world: World, job: Job) -> bool:
    """Its create is queued at an agent that answers, which is no interruption."""
    source = world.topology.agent(job.host) if job.phase is Phase.ORDERED else None
    if not (source and source.reachable):
        return False
    return any(task.vm == job.request.vm and task.intent == "awaited" for task in source.tasks)


def _is_short_silence(world: World, name: str) -> bool:
    """Of what an obstacle waits for: an agent that has yet to watch for long enough, or the wait after a write-off."""
    if source := world.topology.agent(name):
        return source.reachable and source.holding.is_unsure and source.holding.gap_s <= SHORT_GAP_S
    waits = world.state.moves.waits.items()
    return any(name == departed_from(host, wait) for host, wait in waits if wait.gap_s <= SHORT_GAP_S)


def _will_end(world: World, obstacle: Obstacle) -> bool:
    return obstacle.call != () or bool(
        obstacle.hosts and all(_is_short_silence(world, name) for name in obstacle.hosts)
    )


def _would_refuse(world: World, host: str, subnets: list[Subnet], request: Provision) -> bool:
    attributes = world.topology.hosts[host].row.attributes
    about = unpack_attributes(attributes) if "creates_on" in attributes else {}
    if not (networks := about.get("creates_on")):
        return False
    stock = (request.template, "templates"), (request.image, "images")
    lacks_one = any(name and name not in gathered(about, kind) for name, kind in stock)
    unwired = networks != ANY_NETWORK and any(f" {each.row.network} " not in f" {networks} " for each in subnets)
    return lacks_one or unwired


def _check_host(world: World, subnets: list[Subnet], host: str, job: Job) -> Obstacle | None:
    return checks.check_host(world, subnets, host, job) or taken_back.check(world, host)


def _with_room_but_idle(world: World, subnets: list[Subnet], job: Job) -> Obstacle | None:
    """Returns why some hypervisor that answers, and has room, takes no commands."""
    topology = world.topology
    for host in (host for rack in _racks(subnets) or topology.racks for host in topology.racks.get(rack, ())):
        if topology.hosts[host].kind == "hypervisor" and (source := topology.agent(host)) and source.reachable:
            obstacle = checks.commandable(world, host, "hypervisor")
            if isinstance(obstacle, Obstacle) and not checks.check_fit(world, subnets, source, job):
                return obstacle
    return None


def _racks(subnets: list[Subnet]) -> tuple[str, ...]:
    """The narrowest reach among them. Empty: any rack."""
    return min((subnet.racks for subnet in subnets if subnet.racks), key=len, default=())


def _new_draft(job: Job, now: float) -> Draft:
    """A job that came with a choice has made its own call."""
    if not job.choice:
        return Draft(now)
    calls = Calls(dict.fromkeys(job.choice.call, job.asked))
    return Draft(now, (job.asked, job.tries), now + LOOK_AGAIN_S, calls, hosts=[job.choice.host], chosen_at=now)


class Placement:
    def __init__(self, random: Random, is_busy: IsBusy = lambda host, subnet: False) -> None:
        self._random, self._is_busy = random, is_busy
        self._drafts: dict[str, Draft] = {}
        self._sweeps: dict[str, _Sweep] = {}  # By subnet, if it is large.
        # What this plan has granted so far, of which the facts know nothing yet:
        self._guests: dict[str, list[Provision]] = {}
        self._addresses: set[tuple[str, str]] = set()
        self._silent_since: dict[str, float] = {}
        self._stage: object = None
        self._backlog, self._planned_at, self._next_plan_at = 0, 0.0, 0.0
        self._busy_at = -PATIENCE_S  # When the store was last working through a backlog, or held up.

    def note_silence(self, world: World, now: float) -> None:
        """Hosts that have reported and are not reachable now may be only reconnecting."""
        self._silent_since = {host: self._silent_since.get(host, now) for host in world.cover.roll().marked(LOST)}

    def _note_backlog(self, world: World, now: float) -> None:
        roll = world.cover.roll()
        backlog = len(world.state.backup.missing) + len(world.state.backup.unrenamed) + roll.owing + roll.count(FRESH)
        if backlog < self._backlog or now > self._planned_at + STALL_S:
            self._busy_at = now
        self._backlog, self._planned_at = backlog, now

    def plan(self, world: World, now: float, calls: Calls) -> list[Ruling]:
        for index, _ in world.state.requests.unreported[-1:]:
            calls.everyone = max(calls.everyone, index)
        if jobs := world.state.requests.jobs:
            self._note_backlog(world, now)
            self._stage = sleep.stage_of(world)
        if len(jobs) > FEW_JOBS and now < self._next_plan_at:
            return []
        looks = max(FEW_JOBS, len(jobs) // 10)
        self._drafts = {vm: self._drafts.get(vm) or _new_draft(job, now) for vm, job in jobs.items()}
        planned: list[Ruling] = []
        self._guests, self._addresses = {}, set()
        for vm, draft in self._drafts.items():
            job = jobs[vm]
            if job.host and (not draft.placed_at or _waits_its_turn(world, job)):
                draft.placed_at = now
            if looks and job.in_doubt and now >= draft.look_at:
                looks -= 1
                draft.look_at, draft.calls = now + max(LOOK_AGAIN_S, PAUSE_PER_LOOK_S * len(jobs)), None
                if not draft.landed and job.shows_by is not None and clock.now(world.state) >= job.shows_by:
                    draft.landed = world.state.index
                planned += filter(None, [end_doubt(world, job, draft.landed)])
            elif looks and job.phase is Phase.WAITING and self._is_due(world, job, draft, now):
                looks -= 1
                planned += self._look_at(world, job, draft, now, calls)
            calls.everyone = max(calls.everyone, draft.landed or -1)
            if not job.orders and draft.calls:
                calls.everyone = max(calls.everyone, draft.calls.everyone)
        self._next_plan_at = now + PAUSE_PER_JOB_S * len(jobs) if looks else now
        return planned

    def choose(self, world: World, request: Provision) -> Choice | None:
        """On any replica, before the request is logged. None unless all that it lacks is a call of a few hosts."""
        state = world.state
        if not state.epoch.has_settled or state.awaits_vouching or len(state.requests.jobs) >= MOST_CHOICES:
            return None
        job, subnets, calls = outcomes.new_job(state, request, state.index), checks.subnets_of(world, request), Calls()
        obstacles = found if isinstance(found := checks.check_request(world, job), list) else []
        if not subnets or not all(obstacle.call for obstacle in obstacles):
            return None
        for obstacle in obstacles:
            calls.want(obstacle)
        hosts = [request.host] if request.host else self._choose_host(world, subnets, job, [])
        call = [host for host in dict.fromkeys([*hosts, *calls.hosts]) if world.topology.answers(host)]
        return Choice(hosts[0], call) if hosts else None

    def _is_due(self, world: World, job: Job, draft: Draft, now: float) -> bool:
        """Checking every waiting job after every input would cost the most just when the leader is behind."""
        if draft.state != (job.asked, job.tries) or now >= draft.look_at:
            return True
        return draft.calls is not None and _answered(world, draft.calls)

    def _look_at(self, world: World, job: Job, draft: Draft, now: float, calls: Calls) -> list[Ruling]:
        own = Calls()
        if not self._sleeps(world, job, draft, now) and (ruling := self._step(world, job, draft, now, own)):
            draft.look_at, draft.calls = now, None  # If it still waits at the next plan, the ruling was void.
            return [ruling]
        for host, after in own.hosts.items():
            calls.hosts[host] = max(calls.hosts.get(host, 0), after)
        draft.calls = None if _answered(world, own) else own
        longest_s = max(LOOK_AGAIN_S, PAUSE_PER_LOOK_S * len(self._drafts))
        pause_s = min((now - draft.since) / 4, longest_s) if draft.calls is None else longest_s
        draft.look_at = now + pause_s if draft.sweeps_from is None else now
        calls.everyone = max(calls.everyone, own.everyone)
        return []

    def _sleeps(self, world: World, job: Job, draft: Draft, now: float) -> bool:
        if not draft.asleep or draft.state != (job.asked, job.tries) or self._is_outwaited(draft, now):
            return False
        return draft.asleep.lasts(world, job, self._stage, now)

    def _step(self, world: World, job: Job, draft: Draft, now: float, calls: Calls) -> Ruling | None:
        request, draft.state, draft.asleep = job.request, (job.asked, job.tries), None
        if job.host and (now > (draft.placed_at or now) + STALE_S or job.generation != world.state.epoch.generation):
            interrupted = Obstacle("interrupted", f"A fault interrupted the work on {job.host}", "Try again.")
            return refuse(world, job, interrupted.problem())
        misfit = None if job.host else checks.foreign_backup(world)
        grant = [misfit] if misfit else checks.check_request(world, job)
        if not (job.host or isinstance(grant, list)) and (doubt := checks.forgotten_volume(world, grant)):
            grant = [doubt]
        obstacles = grant if isinstance(grant, list) else []
        subnets = checks.subnets_of(world, request)
        if subnets and all(obstacle.call != () for obstacle in obstacles):
            if isinstance(host := self._host(world, subnets, job, draft, now, calls), Obstacle):
                obstacles.append(host)
            elif not isinstance(grant, list):
                left = dhcp_ranges.narrowed(world, grant, request, host)
                ips = left if isinstance(left, Obstacle) else self._all_addresses(world, left, job, draft)
                if not isinstance(ips, Obstacle):
                    return self._reserve(world, job, grant, host, ips)
                obstacles.append(ips)
        lasting = [obstacle for obstacle in obstacles if not self._may_pass(world, obstacle, now)]
        will_end = all(_will_end(world, obstacle) for obstacle in obstacles)
        outwaited = not will_end and draft.sweeps_from is None and self._is_outwaited(draft, now)
        if lasting or outwaited or now > draft.since + LONGEST_WAIT_S:
            return refuse(world, job, (lasting or obstacles)[0].problem())
        for obstacle in obstacles:
            calls.want(obstacle)
        if calls == Calls() and draft.sweeps_from is None:
            draft.asleep = sleep.begin(world, job, obstacles, self._stage, now)
        return None

    def _reserve(self, world: World, job: Job, grant: checks.Grant, host: str, ips: list[str]) -> Ruling | None:
        """None if this plan has given the host's room to others. The next will know whether they got it."""
        if obstacle := made.misspelt(world, job.request, host):
            return refuse(world, job, obstacle.problem())
        guests = [*self._guests.get(host, ()), job.request]
        if guests[1:]:
            vcpus, ram_mb = room.free(world, world.topology.sources[host][0])
            if vcpus < sum(each.vcpus for each in guests) or ram_mb < sum(each.ram_mb for each in guests):
                return None
        self._guests[host] = guests
        self._addresses.update((subnet.name, ip) for subnet, ip in zip(grant.subnets, ips, strict=True))
        return reserve(world, job, grant, host, ips)

    def _is_outwaited(self, draft: Draft, now: float) -> bool:
        return now > max(draft.since, self._busy_at) + PATIENCE_S

    def _may_pass(self, world: World, obstacle: Obstacle, now: float) -> bool:
        if obstacle.passing or not obstacle.hosts:
            return obstacle.passing
        early = (
            not world.state.epoch.has_settled and world.cover.awaits_reports()
        )  # Any of them may place a host or add a subnet.
        return (
            early
            or bool(world.state.history.suspension)
            or all(self._due_back(world, host, now) or _is_short_silence(world, host) for host in obstacle.hosts)
        )

    def _due_back(self, world: World, host: str, now: float) -> bool:
        if not (source := world.topology.agent(host)):
            return host in (STORM, ANSWERING)
        if source.stage not in ("silent", "lapsed"):
            return not (source.covered and source.holding.is_unsure)  # That lasts longer than a caller waits.
        return bool(source.last_report) and now < self._silent_since.get(host, now) + PATIENCE_S

    def _host(
        self, world: World, subnets: list[Subnet], job: Job, draft: Draft, now: float, calls: Calls
    ) -> str | Obstacle:
        """A host that has room, and has answered since the request came."""
        if fixed := job.request.host or (job.host if job.exported else ""):
            obstacle = _check_host(world, subnets, fixed, job)
            return obstacle or checks.ready_for(world, job, fixed) or fixed
        draft.hosts = [host for host in draft.hosts if not _check_host(world, subnets, host, job)]
        if not draft.hosts or now > draft.chosen_at + PROBE_S:
            draft.chosen_at = now
            draft.hosts += self._choose_host(world, subnets, job, draft.hosts)
        obstacle = None
        for host in draft.hosts:
            if not (obstacle := checks.ready_for(world, job, host)):
                return host
            calls.want(obstacle)
        if obstacle:
            return obstacle
        reach = world.cover.racks(racks) if (racks := _racks(subnets)) else world.cover.everyone()
        size = f"{job.request.vcpus} vcpus and {job.request.ram_mb} MiB"
        reached = " and that ".join(f"subnet {subnet.name} reaches" for subnet in subnets)
        message = f"No reachable, fenced hypervisor that {reached} has {size} free"
        passing = any(self._due_back(world, host, now) for host in reach.missing)
        if idle := _with_room_but_idle(world, subnets, job):
            return idle._replace(message=f"{message}. {idle.message}", hosts=reach.missing, passing=passing)
        return Obstacle("no-room", message, "Ask for less, or choose another subnet.", reach.missing, passing)

    def _choose_host(self, world: World, subnets: list[Subnet], job: Job, tried: list[str]) -> list[str]:
        """Random choices spread the load, and keep requests that are planned together apart."""
        racks = list(_racks(subnets) or world.topology.racks)
        found, best = list[str](), _REFUSES if tried else _NONE
        at = self._random.randrange(len(racks)) if racks else 0
        for rack in racks[at:] + racks[:at]:
            hosts = list(world.topology.racks.get(rack, ()))
            while hosts:  # A shuffle that stops at the first to fit.
                host, hosts[place] = hosts[place := self._random.randrange(len(hosts))], hosts[-1]
                hosts.pop()
                rank = _BUSY if self._is_busy(host, subnets[0].name) else _READY
                rank = _REFUSES if _would_refuse(world, host, subnets, job.request) else rank
                rank = _REFUSES if rank < best and dhcp_ranges.leave_none(world, subnets, job, host) else rank
                if rank < best and host not in tried and not _check_host(world, subnets, host, job):
                    if rank == _READY:
                        return [host]
                    found, best = [host], rank
        return found

    def _all_addresses(self, world: World, grant: checks.Grant, job: Job, draft: Draft) -> list[str] | Obstacle:
        """No two are the same, whatever their networks."""
        ips = [port.ip for port in job.request.all_ports]
        for at, asked in enumerate(ips):
            if isinstance(ip := asked or self._address(world, grant, job, draft, at, ips), Obstacle):
                draft.found = ips[:at]
                return ip
            ips[at] = ip
        draft.found = []
        return ips

    def _address(
        self, world: World, grant: checks.Grant, job: Job, draft: Draft, at: int, others: list[str]
    ) -> str | Obstacle:
        subnet, spans = grant.subnets[at], grant.supplies[at].spans
        left = [binding.row.ip for binding in world.claims.bindings_to(job.ports[at])]
        for ip in (*job.ips[at : at + 1], *left, *draft.found[at : at + 1]):  # An earlier try may have bound one.
            if ip not in others and ranges.holds(spans, ip) and not checks.check_address(world, subnet, ip, job, at):
                return ip
        if at != len(draft.found):  # The search under way is another port's.
            draft.sweeps_from = None
        size = ranges.size(spans)
        guesses = (self._random.randrange(1, size) for _ in range(_RANDOM_TRIES if size > 64 else 0))
        sweep = self._sweeps.setdefault(subnet.name, _Sweep()) if size > _SWEEP_STEP else _Sweep()
        began = sweep.seen if draft.sweeps_from is None else draft.sweeps_from
        places = chain(guesses if draft.sweeps_from is None else (), sweep.places(began, size))
        draft.sweeps_from = None
        for place in places:
            ip = ranges.nth(spans, place)
            is_given = ip in others or (subnet.name, ip) in self._addresses
            if not is_given and checks.is_unnamed(world, subnet, ip, job, at):
                sweep.found = sweep.seen
                return ip
        if sweep.left(began, size):
            draft.sweeps_from = began
            message = f"The search for a free address of subnet {subnet.name} has not ended"
            return Obstacle("subnet-blocked", message, "Try again, or name an address.", passing=True)
        briefly = (key for key, holders in world.reserved.addresses.items() if isinstance(holders[0], Job))
        passing = any(key[0] in world.spaces.mates(subnet) for key in chain(briefly, self._addresses))
        next_step = "Release reserved addresses (`rollcall release`), or add a range (`rollcall subnet add`)."
        return Obstacle("subnet-full", f"Subnet {subnet.name} has no free address", next_step, passing=passing)
