"""Everything the ledger remembers besides rows. It is saved in snapshots as it stands, so fields are only added."""

from typing import Literal, TypeVar

import msgspec

from rollcall_v04.model.signed import Signed
from rollcall_v04.v03.model import views
from rollcall_v04.v03.model.blocks import stated_size
from rollcall_v04.v03.model.requests import Provision
from rollcall_v04.v03.model.tables import Row
from rollcall_v04.v03.protocol.agent import Hello, Order, Report

K = TypeVar("K")
V = TypeVar("V")
FIRST_RULES, RULES = 1, 2  # Raise the second with any change to what an entry does.


def remember(memory: dict[K, V], key: K, value: V, limit: int) -> None:
    """Add to a bounded dict. The oldest go a tenth at a time, because a dict finds its first key slowly."""
    memory[key] = value
    if len(memory) > limit:
        for old in list(memory)[: limit // 10]:
            del memory[old]


class Provenance(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The report that brought a row."""

    source: int
    session: int
    sequence: int
    generation: int
    term: int
    log_index: int
    at: float


class Ending(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a row stopped being current."""

    log_index: int
    why: str  # A cause from the machine, or: changed (its source has a newer row for the key), retired.
    after: int  # It left after the call with this index.
    at: float


class SavedReport(msgspec.Struct, frozen=True, array_like=True):
    report: Report
    origin: Provenance
    after: int  # The last call that its source had answered.
    first: bool  # Of all its source's sessions.
    heard: int | None = None  # The version of its process's previous saved report: 0 if none, None if unknown.

    @property
    def size(self) -> int:
        return sum(map(stated_size, self.report.added))


class Connection(msgspec.Struct, array_like=True):
    gateway: str
    number: int
    hello: Hello
    serial: str
    source: int = 0  # 0 while it waits to learn whether it is a restart or a clone.
    quiet: bool = False
    challenge: int = 0
    proved: int = 0


class Gateway(msgspec.Struct):
    renewed: int = 0
    sequence: int = 0
    connections: dict[int, Connection] = {}


class Task(msgspec.Struct, array_like=True):
    """An order that an agent may have received. Only its outcome, or a later session's baseline, removes it."""

    order: Order
    session: int
    vm: str = ""  # Whose provisioning it serves,
    plan: str = ""  # or else which plan.


class Source(msgspec.Struct):
    """One agent's place in the ledger. A host has one, or one for each clone."""

    id: int
    host: str
    boot: str = ""
    attempt: int = 0
    gateway: str = ""  # Empty: not connected.
    connection: int = 0
    quiet: bool = False
    resumed: int = 0  # It counts as reachable again only once it has answered this call.
    trouble: str = ""  # Why its last session ended, if it said.
    trouble_kind: Literal["", "blind", "declined"] = ""
    session: int = 0
    proof: bytes = b""
    sequence: int = 0
    digest: bytes = b""
    baseline: int = 0  # Where this session's first report is in the log.
    round: int = 0  # The last call that it answered, in any session.
    called: int = 0
    counted: bool = False  # It has been covered at some time in this generation.
    obeys: bool = False
    legacy: list[str] = []
    last_report: Provenance | None = None
    tasks: list[Task] = []
    retired: bool = False  # Only its history remains.
    tickets: list[int] = []  # Of its reports in the lobby.
    sees_again: bool = False  # Its trouble is past, but only an order ends it. For display: old snapshots lack it.
    remembers: tuple[str, int, int] | None = None  # A boot, a generation, and that pair's first session.
    heard: tuple[str, int | None] | None = None  # The boot and the version of `last_report`.

    @property
    def heard_version(self) -> int | None:
        """Of its present process's last saved report: 0 if none, None if unknown."""
        return self.heard and (self.heard[1] if self.heard[0] == self.boot else 0)

    @property
    def reachable(self) -> bool:
        heard = bool(self.baseline) and not self.quiet and not self.tickets
        return heard and max(self.round, self.baseline) >= self.resumed

    @property
    def owes_report(self) -> bool:
        return self.awaited and not (self.tickets and self.baseline)

    @property
    def awaited(self) -> bool:
        return bool(self.gateway) and not (self.quiet or self.trouble or self.reachable)

    @property
    def covered(self) -> bool:
        return self.reachable and self.round > self.baseline


class Job(msgspec.Struct):
    """A VM being provisioned. With no `orders` it waits for the planner, and no command of it is in flight."""

    request: Provision
    ids: list[str]  # Every request that waits for it.
    asked: int
    generation: int
    tries: int = 0
    host: str = ""
    ip: str = ""
    proof: str = ""
    orders: list[tuple[str, Order]] = []  # By host; the first is in flight.
    exported: bool = False  # Its volume may be exported to `host` already.
    taken: list[str] = []  # Addresses that the registrar refused.


class Created(msgspec.Struct, frozen=True, array_like=True, gc=False):
    terms: bytes  # A digest of what was asked for.
    host: str
    ip: str
    proof: str


class Run(msgspec.Struct):
    progress: views.Progress
    approvals: list[Signed]
    side_by_side: bool = False
    # Of the stretch that is being run. Steps are places in `approvals`.
    waiting: dict[str, list[int]] = {}  # By host, the last first.
    under_way: dict[int, str] = {}  # With its host.
    carried_out: list[int] = []
    unheard: list[int] = []  # Sent to a session that ended before it said what it had done.


class Map(msgspec.Struct):
    """Hosts and subnets, by who vouches for them."""

    reported_hosts: dict[int, Row] = {}  # By source.
    backup_hosts: dict[str, Row] = {}
    roster_hosts: dict[str, Row] = {}
    named_hosts: dict[str, list[str]] = {}  # By witnesses: the switches cabled to each, if any.
    retired: dict[str, int] = {}
    retired_racks: dict[str, int] = {}
    reported_subnets: dict[str, dict[Row, set[int]]] = {}
    former_subnets: dict[str, Row] = {}  # The row that ended last. It counts once no agent sees the subnet.
    added_subnets: dict[str, Row] = {}
    backup_subnets: dict[str, Row] = {}
    claimers: dict[str, dict[int, int]] = {}  # subnet -> source -> how many addresses it claims there
    usage: dict[int, list[int]] = {}  # source -> VMs, vcpus, RAM
    backup_holders: dict[str, None] = {}  # The hosts of the backup's VMs, which its list of hosts may lack.
    former_since: dict[str, int] = {}  # For each of `former_subnets`, when that row ended.


class State(msgspec.Struct):
    index: int = 0
    at: float = 0
    store: str = ""
    terms: list[tuple[int, int, bytes]] = []  # First index, term and nonce.

    ordered: bool = False
    signed: Signed | None = None  # None: only observing.
    generation: int = 0
    highest_generation: int = 0
    rolled_back: str = ""  # The host that noticed.
    unvouched: set[int] = set()  # Sources that were reachable before this term's cold start, and are not back yet.
    warm: bool = False  # Every agent that could answer has done so, once in this generation.
    backup: str = ""
    backup_parts: int = 0
    backup_missing: set[int] = set()
    backup_index: int = 0
    roster: bool = False

    gateways: dict[str, Gateway] = {}
    expired: dict[str, int] = {}
    sources: dict[int, Source] = {}
    last_source: int = 0
    round: int = 0
    round_wanted: int = 0  # The last baseline or return: no cover until everyone answers a later call.
    removed_index: int = 0
    changed_index: int = 0
    map: Map = msgspec.field(default_factory=Map)

    attested: dict[str, bool] = {}  # False once the host has been heard from: it is evidently not off.
    sealed: dict[str, int] = {}
    untrusted_registrars: dict[str, str] = {}  # subnet -> evidence
    untrusted_reaches: dict[str, str] = {}
    released_subnets: dict[str, int] = {}
    released: dict[tuple[str, str], int] = {}
    abandoned: dict[str, int] = {}
    revoked: set[str] = set()

    jobs: dict[str, Job] = {}
    created: dict[str, Created] = {}
    refused: dict[str, views.Problem] = {}  # By request id.
    decided: dict[str, tuple[views.Decided | None, views.Problem | None]] = {}
    runs: dict[str, Run] = {}
    decisions: list[views.AuditRecord] = []
    refusals: list[views.AuditRecord] = []
    released_rounds: dict[str, int] = {}  # By subnet: what had been answered in its reach at its last release.
    vanished: dict[str, int] = {}  # By subnet: when one of its addresses last left a host, and may have moved.
    written_off: int = 0  # The last time that a host was attested or retired.
    abandoned_ports: dict[str, int] = {}  # Those that migrate with no VM.

    paced: bool = False  # Whether reports wait in the lobby.
    lobby: dict[int, SavedReport] = {}  # By ticket, oldest first.
    last_ticket: int = 0
    newcomer_index: int = 0  # The last time that a source's first report came.
    waiting_parts: dict[int, bytes] = {}  # Those of `backup_missing` that are saved.

    rules: int = FIRST_RULES
    upgraded: set[int] = set()  # Replicas that have said that they have the present rules.
    first_release: bool = False  # Replay as 0.1.0, in which a retirement ended any migration. No snapshot has this.

    @property
    def first_rules(self) -> bool:
        return self.rules == FIRST_RULES

    @property
    def unsaved_parts(self) -> set[int]:
        return self.backup_missing - self.waiting_parts.keys()

    @property
    def term(self) -> int:
        return self.terms[-1][1] if self.terms else 0

    @property
    def counting(self) -> bool:
        """Whether reports count towards cover: agents are being fenced, and the backup has said whom to expect."""
        return self.signed is not None and not self.backup_missing and not self.rolled_back
