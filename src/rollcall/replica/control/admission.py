"""Which new provisions a replica takes: as many as the agents that they need can carry out in a few seconds.

The rest are shed before they are proposed, so the ledger never hears of them. Each replica times the agents by itself,
and none of this is stored. It decides only who waits and which host is tried first.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass
from itertools import chain

from rollcall.model.errors import QueueFull, Unavailable
from rollcall.model.requests import Provision
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Phase
from rollcall.replica.rules.world import World

QUEUED_S = 3.0  # The work that may wait for one agent.
FIRST_PLACES, FEWEST_PLACES = 16, 2  # At an agent that has not been timed, and at the slowest.
MOST_WAITING = 256  # At one replica. More would only lengthen the wait.
MOST_JOBS = 20_000
IMMINENT_S = 2.0  # A request with no orders by then waits for something else, and must not keep others from its agents.
LOOK_EVERY_S, PAUSE_PER_JOB_S = 0.02, 0.0001
_KEPT = 0.7  # Of an agent's pace, with each order that it ends.


def _room(places: int, taken: Counter[str], subnet: str) -> int:
    """A subnet may take any free place. Its equal share it may have even if other subnets have taken that."""
    share = places // (len(taken) + (subnet not in taken))
    return max(places - taken.total(), share - taken[subnet], 0)


@dataclass(slots=True)
class _Pace:
    """How long one agent takes over an order while it has any."""

    each_s: float = QUEUED_S / FIRST_PLACES
    orders: frozenset[str] = frozenset()
    since: float = 0  # When it last ended one, or got its first.

    def note(self, orders: frozenset[str], now: float) -> None:
        if ended := len(self.orders - orders):
            took_s = min((now - self.since) / ended, QUEUED_S)
            self.each_s = took_s + (self.each_s - took_s) * _KEPT**ended
        if ended or not self.orders:
            self.since = now
        self.orders = orders

    def places(self, now: float) -> int:
        each_s = max(self.each_s, now - self.since if self.orders else 0)
        return max(FEWEST_PLACES, int(QUEUED_S / each_s))


def _named_agents(world: World, request: Provision) -> list[str]:
    """Those that it needs wherever it is placed."""
    subnets = filter(None, (world.topology.subnet(port.subnet) for port in request.all_ports))
    nodes = (claim.row.host for volume in request.all_volumes for claim in world.claims.current("volumes", (volume,)))
    return list({*(subnet.registrar for subnet in subnets), request.host, *nodes} - {""})


def _hypervisors(world: World, subnet: str) -> Iterator[str]:
    topology = world.topology
    racks = (found.racks or topology.racks) if (found := topology.subnet(subnet)) else ()
    hosts = chain.from_iterable(topology.racks.get(rack, ()) for rack in racks)
    return (host for host in hosts if topology.hosts[host].kind == "hypervisor" and topology.answers(host))


class Admission:
    """`writes` holds the ids of the requests that this replica has proposed and still waits for."""

    def __init__(self, writes: Container[str]) -> None:
        self._writes = writes
        self._admitted: dict[str, Provision] = {}  # By request id.
        self._paces: defaultdict[str, _Pace] = defaultdict(_Pace)
        self._working: set[str] = set()
        self._first_seen: dict[str, float] = {}  # By VM, of requests that have no orders.
        self._looked_at = self._look_at = 0.0
        # Each counts requests by subnet:
        self._here: Counter[str] = Counter()  # those that wait at this replica,
        self._queues: defaultdict[str, Counter[str]] = defaultdict(Counter)  # those that each agent has yet to serve,
        self._unplaced: Counter[str] = Counter()  # and those that any hypervisor may get.

    def watch(self, world: World, now: float) -> None:
        """Call after each lot of input."""
        open_jobs = world.state.requests.jobs
        if now < self._look_at or not (open_jobs or self._admitted or self._queues or self._unplaced):
            return
        self._looked_at, self._look_at = now, now + max(LOOK_EVERY_S, PAUSE_PER_JOB_S * len(open_jobs))
        self._admitted = {id: request for id, request in self._admitted.items() if id in self._writes}
        self._here = Counter(self._subnet(world, request) for request in self._admitted.values())
        self._queues, self._unplaced = defaultdict(Counter), Counter()
        waiting = {request.vm: request for request in self._admitted.values() if request.vm not in open_jobs}
        in_flight: defaultdict[str, set[str]] = defaultdict(set)
        for vm, job in open_jobs.items():
            if job.phase is Phase.WAITING:
                waiting[vm] = job.request
            elif job.phase is Phase.ORDERED:
                in_flight[job.orders[0][0]].add(job.orders[0][1].id)
                for host, _ in job.orders:
                    self._queues[host][job.request.subnet] += 1
        for host in self._working | in_flight.keys():
            self._paces[host].note(frozenset(in_flight.get(host, ())), now)
        self._working = set(in_flight)
        self._first_seen = {vm: self._first_seen.get(vm, now) for vm in waiting}
        for vm, request in waiting.items():
            if now < self._first_seen[vm] + IMMINENT_S:
                self._enqueue(request, self._agents(world, request))

    def admit(self, world: World, request: Provision, now: float) -> None:
        """Raises `Unavailable` if the request is shed. If not, it must be written at once."""
        known, subnet = world.state.requests, self._subnet(world, request)
        if request.request in self._writes or request.request in known.open_terms:
            return
        if not _room(MOST_WAITING, self._here, subnet) or len(known.jobs) >= MOST_JOBS:
            raise Unavailable("Too many provisions are under way. Nothing was changed.", code="overloaded")
        if not (request.vm in known.jobs or request.vm in known.created or outcomes.outcome(world.state, request)):
            agents = self._agents(world, request)
            if agents is not None and (full := self._first_full(world, request, agents, now)):
                message = (
                    f"Subnet {subnet} has as many provisions waiting as {full} can soon serve. Nothing was changed."
                )
                raise QueueFull(message, next_step="Send the same request again later.")
            self._enqueue(request, agents)
        self._admitted[request.request] = request
        self._here[subnet] += 1

    def is_busy(self, host: str, subnet: str) -> bool:
        """For placement, which tries the other hosts first."""
        return not self._room_at(host, subnet, self._looked_at)

    @staticmethod
    def _subnet(world: World, request: Provision) -> str:
        """Names of no subnet have one share between them."""
        return request.subnet if world.state.epoch.has_settled and world.topology.subnet(request.subnet) else ""

    def _agents(self, world: World, request: Provision) -> list[str] | None:
        """None if it can have no orders now. The planner then has it wait, or refuses it with the reason."""
        if not self._subnet(world, request):
            return None
        agents = _named_agents(world, request)
        return agents if all(map(world.topology.answers, agents)) else None

    def _enqueue(self, request: Provision, agents: list[str] | None) -> None:
        for host in agents or ():
            self._queues[host][request.subnet] += 1
        if agents is not None and not request.host:
            self._unplaced[request.subnet] += 1

    def _room_at(self, host: str, subnet: str, now: float) -> int:
        places = self._paces[host].places(now) if host in self._paces else FIRST_PLACES
        return _room(places, self._queues[host], subnet) if host in self._queues else places

    def _first_full(self, world: World, request: Provision, agents: list[str], now: float) -> str:
        if full := [host for host in agents if not self._room_at(host, request.subnet, now)]:
            return min(full)
        room, full_ones = 0, ""
        for host in () if request.host else _hypervisors(world, request.subnet):
            room, full_ones = room + self._room_at(host, request.subnet, now), "its hypervisors"
            if room > self._unplaced[request.subnet]:
                return ""
        return full_ones
