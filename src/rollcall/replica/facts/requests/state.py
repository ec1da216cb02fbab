"""What is stored of requests for VMs."""

from enum import Enum

import msgspec

from rollcall.model.pending import Pending
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.requests import Provision
from rollcall.model.views import Problem

Address = tuple[str, str]  # With its subnet first.


class Phase(Enum):
    """Where a job stands. In the last three it is in *doubt*: no order is in flight, and its reservation stands."""

    WAITING = "waiting"  # For the planner. It has no orders, and holds nothing.
    ORDERED = "ordered"  # It holds a host and an address, and the first of its orders is in flight.
    UNHEARD = "unheard"  # A create may have been forgotten. A roll call of every hypervisor can show that none ran.
    UNCERTAIN = "uncertain"  # A create may have made part of a VM.
    ENDED = "ended"  # Its era has. It never goes on, and only the reports decide it.


ERA_ENDED = "every replica restarted while the request was under way"
# A job can also end in any phase, with its outcome.
TRANSITIONS: dict[Phase, set[Phase]] = {
    Phase.WAITING: {Phase.ORDERED, Phase.UNCERTAIN, Phase.ENDED},
    Phase.ORDERED: {Phase.WAITING, Phase.UNHEARD, Phase.UNCERTAIN, Phase.ENDED},
    Phase.UNHEARD: {Phase.WAITING, Phase.ORDERED, Phase.ENDED},
    Phase.UNCERTAIN: {Phase.ENDED},
    Phase.ENDED: {Phase.ENDED},
}


class Choice(msgspec.Struct, array_like=True):
    """The host that the replica which took a request suggests for it, and who must answer before it is granted."""

    host: str
    call: list[str]


class Said(msgspec.Struct):
    """How an order has ended, by its agent's report."""

    source: int
    outcome: Outcome | None
    is_of_its_session: bool
    intent: str  # Its task's.
    restarted: bool
    forgotten: bool  # The agent may have lost its record of the order.
    unfit: bool


class Job(msgspec.Struct):
    """A request under way. It ends with its VM, or with a `Reservation` if its caller is to build that."""

    request: Provision
    ids: list[str]  # Its request's. Under 0.4.0 or earlier, others with the same terms may have joined it.
    port: str
    asked: int
    generation: int
    phase: Phase = Phase.WAITING
    tries: int = 0
    host: str = ""
    ips: list[str] = []  # One for each port,
    proofs: list[str] = []  # and why it was free.
    orders: list[tuple[str, Order]] = []  # By host; the first is in flight.
    exported: list[str] = []  # Its volumes that may be exported to `host` already.
    taken: list[str] = []  # Addresses that the registrar refused.
    bound_in: list[Address] = []  # In overlapping subnets, whose registrars bind them as well.
    volume_ids: list[str] = []  # Every id of its volumes.
    who: str = ""  # The first caller.
    left: list[str] = []  # Its bindings and exports, in words.
    doubt: str = ""  # Why it is in doubt, for people to read.
    create_unheard: bool = False  # A create was sent, of which its agent had no record. An old disk has none either.
    had_leave: bool = False  # An agent has been let begin its create.
    choice: Choice | None = None  # Until its first grant.
    said: Said | None = None  # Of its first order, until the leader has decided what follows.
    further_ports: list[str] = []
    shows_by: float | None = None  # Its create left no trace. By this time of `clock`, any VM of it is on a host.

    @property
    def ports(self) -> list[str]:
        return [self.port, *self.further_ports]

    @property
    def addresses(self) -> list[Address]:
        return [(port.subnet, ip) for port, ip in zip(self.request.all_ports, self.ips, strict=False)] + self.bound_in

    @property
    def in_doubt(self) -> bool:
        return self.phase not in (Phase.WAITING, Phase.ORDERED)

    def enter(self, phase: Phase, doubt: str = "") -> None:
        if phase not in TRANSITIONS[self.phase]:
            raise RuntimeError(f"the job for VM {self.request.vm} cannot go from {self.phase} to {phase}")
        self.phase, self.doubt = phase, doubt


class Reservation(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """What a request holds for its caller, until reports show that its VM has it. Its host keeps a copy."""

    request: Provision
    host: str
    ips: list[str]  # One for each port. Empty if it was given up.
    proofs: list[str]
    addresses: list[Address]  # What it still holds,
    volume_ids: list[str]  # under every id.
    who: str
    left: list[str]  # As its job's.
    at: float
    index: int = 0
    era: str = ""  # In which it was granted. Empty if it is known only from a copy.
    is_noted: bool = False  # Its host and a keeper have had the copy on their disks.
    built: bool = False  # Its VM has been reported, so its outcome is saved and it holds no room.
    cancelled: int = 0  # Where in the log that was asked for.
    project: str = ""  # Its request's, or else its volumes'.
    keepers: list[str] = []  # The other hosts that have a copy.


class Created(msgspec.Struct, frozen=True, array_like=True, gc=False):
    terms: bytes  # A digest of what was asked for.
    host: str
    ip: str
    proof: str
    by_request: bool = False  # Its requests' ids are in `created_terms`. Versions before 0.4.0 kept none.
    request: str = ""  # The id that made it,
    port: str = ""  # and its port. Both are empty if 0.4.0 or an earlier release did.
    further: tuple[tuple[str, str], ...] = ()  # The address and proof of each further port.


class Given(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a reservation says of its VM."""

    request: str
    name: str
    project: str
    ports: tuple[tuple[str, str, str], ...]  # Each one's subnet, address and id. The address is empty if given up.


class Requests(msgspec.Struct):
    jobs: dict[str, Job] = {}  # By VM.
    due: dict[str, None] = {}  # Jobs whose order has ended, or whose agent asks for leave.
    reservations: dict[str, Reservation] = {}  # By request id.
    noted: dict[int, list[str]] = {}  # By source: the reservations of which it has a copy,
    to_note: dict[int, dict[str, str]] = {}  # and what it should change. See `Keep`.
    created: dict[str, Created] = {}  # By VM.
    given: dict[str, list[Given]] = {}  # By VM. After a restore, each history may have reserved its id.
    refused: dict[str, Problem] = {}  # By request id.
    # A digest of each request id's first terms: of those under way, of those that made a VM, and of `refused`.
    open_terms: dict[str, bytes] = {}
    created_terms: dict[str, bytes] = {}
    refused_terms: dict[str, bytes] = {}
    spent_ids: dict[int, bytes] = {}  # Six bytes for each id that is no longer kept. See `terms`.
    unreported: list[tuple[int, Pending]] = []  # Each with the log position at which its job ended.
    broken: dict[str, None] = {}  # The first ports of creates that are over, and were never seen to finish.
