"""Everything the ledger remembers besides rows. It is saved in snapshots as it stands, so fields are only added."""

from typing import Literal, TypeVar

import msgspec

from rollcall_v04.ledger.rows import HostRow, SubnetRow
from rollcall_v04.model import views
from rollcall_v04.model.protocol.agent import Hello, Order, Report
from rollcall_v04.model.requests import Provision, Rebuild
from rollcall_v04.model.signed import Signed
from rollcall_v04.model.tables import Key, Row
from rollcall_v04.model.travellers import Traveller

K = TypeVar("K")
V = TypeVar("V")


def remember(memory: dict[K, V], key: K, value: V, limit: int) -> list[K]:
    """Add to a bounded dict, and return the keys dropped: a tenth at a time, as a dict finds its first key slowly."""
    memory[key] = value
    dropped = list(memory)[: limit // 10] if len(memory) > limit else []
    for old in dropped:
        del memory[old]
    return dropped


class Provenance(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The report that brought a row."""

    source: int
    session: int
    sequence: int
    generation: int
    term: int
    log_index: int
    at: float
    after: int = 0  # The last call that its source had answered.
    first: bool = True  # Of all its source's sessions.


class Ending(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a row stopped being current."""

    log_index: int
    why: str  # A cause from the machine, or: changed (its source has a newer row for the key), retired.
    after: int  # It left after the call with this index.
    at: float
    proven: int = 0  # The last call by then that every hypervisor had answered.


class Stay(msgspec.Struct, array_like=True, gc=False):
    """A time that a VM, or a port with no VM, has spent on one host."""

    host: str
    seen: bool = False  # The host saw it begin.
    aliases: tuple[str, ...] = ()
    came_by: str = ""  # A migration's id.
    landed: bool = False  # It was more than `migrating-in`,
    ran: bool = False  # and more than a stopped definition.
    left: int = 0  # The index of the report that told of its end; 0 while it goes on.
    after: int = 0  # It left after the call with this index.
    why: str = ""
    left_by: str = ""
    destination: str = ""
    came: int = 0  # The report with this index showed that it had come, or had been started. 0: not recorded.
    came_after: int = 0  # That was after the call with this index. If it ended midway: its migration began after it.
    wary: bool = False  # It ended midway, and only a stay in which the VM has run can be its arrival.
    in_a_loss: bool = False  # A lost history may have been told of a migration. After a restore, it ended midway.
    dormant: bool = False  # Since `migrating-in` it has only been `stopped`, as an aborted migration's copy may be.


class Itinerary(msgspec.Struct, array_like=True):
    stays: list[Stay] = []  # Each host's are in order.
    marks: list[str] = []  # Of the passages that they come from, so that a repeat does not count twice.


class Displaced(msgspec.Struct, array_like=True):
    """A machine that may still have what its successor's first report lacked. See `displaced`."""

    boot: str  # Of its last agent.
    place: str
    index: int  # Of that report.
    travellers: dict[Traveller, str] = {}  # Each with its power.
    tables: list[str] = []  # Of which it may have other rows.
    volumes: list[str] = []  # Those that the report lacked, or lacked an export of.
    stopped: dict[Traveller, str] = {}  # VMs that ran there, each with its power. The successor has them stopped.
    is_interim: bool = False  # It was a machine's return that displaced it.


class SavedReport(msgspec.Struct, frozen=True, array_like=True):
    report: Report
    origin: Provenance
    heard: int | None = None  # The version of its process's previous saved report: 0 if none, None if unknown.
    boot: str = ""  # That process.
    displaces: Displaced | None = None  # To be filled in with what the report lacks.


class Connection(msgspec.Struct, array_like=True):
    gateway: str
    number: int
    hello: Hello
    serial: str
    source: int = 0  # 0 while it waits to learn whether it is a restart or a clone.
    quiet: bool = False
    challenge: int = 0
    proved: int = 0
    by_machine: bool = False  # As in `Opened`.
    timed: bool = False  # Likewise,
    wary: bool = False  # and so is this.


class Gateway(msgspec.Struct):
    probed: int = 0
    sequence: int = 0
    items: int = 0  # In all its batches.
    silent_s: float = 0.0  # It has had no renewal for at least this long, over however many terms.
    connections: dict[int, Connection] = {}


class Task(msgspec.Struct, array_like=True):
    """An order that an agent may have received. Only its outcome, or a later session's baseline, removes it."""

    order: Order
    session: int
    vm: str = ""  # Whose provisioning it serves,
    plan: str = ""  # or else which plan.
    intent: Literal["", "awaited", "saved"] = ""  # Of a create whose agent asks before it begins.


class Window(msgspec.Struct, array_like=True, gc=False):
    """A stretch in which an agent told of all that came and went."""

    baseline: int
    round: int  # The last call that it answered,
    index: int  # and when.
    at: float


class Lapse(msgspec.Struct, array_like=True):
    """Why an agent has no session, in its own words. Only the grant of one ends it."""

    kind: Literal["blind", "declined"]
    why: str
    past: bool = False  # It has said hello since, but no session can be granted before the order.


# How far an agent has come. It is `owing` until its baseline is in or, after a silence, until it has answered a call.
Stage = Literal["silent", "lapsed", "owing", "reported", "covered"]


class Source(msgspec.Struct):
    """One agent's place in the ledger. A host has one, or one for each clone or machine."""

    id: int
    host: str
    boot: str = ""
    attempt: int = 0
    gateway: str = ""  # Empty: not connected.
    connection: int = 0
    quiet: bool = False
    resumed: int = 0  # It counts as reachable again only once it has answered this call.
    lapse: Lapse | None = None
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
    last_passage: str = ""  # Names the last one that it told,
    last_numbered: str = ""  # and the last with a serial number, which another process can tell again.
    heard: tuple[str, int | None] | None = None  # The boot and the version of `last_report`.
    windows: list[Window] = []  # Of its last few sessions. They outlast its silence.
    overdue: bool = False  # It counts as silent until it has answered a call that came after its baseline.
    unfit: str = ""  # Why it takes no commands, although it would obey.
    place: str = ""  # Where `last_report` came from. Until there is one, where its agent is.
    usurped: int = 0  # When a process that may be elsewhere last replaced one that was silent on an open connection.
    tells_intents: bool = False  # By its last report.

    @property
    def heard_version(self) -> int | None:
        """Of its present process's last saved report: 0 if none, None if unknown."""
        return self.heard and (self.heard[1] if self.heard[0] == self.boot else 0)

    @property
    def reachable(self) -> bool:
        if not self.baseline or self.quiet or self.overdue:
            return False
        return self.baseline >= self.resumed or self.round >= self.resumed

    @property
    def stage(self) -> Stage:
        if not self.gateway or self.quiet:
            return "silent"
        if self.reachable:
            return "covered" if self.round > self.baseline else "reported"
        return "lapsed" if self.lapse or self.overdue else "owing"

    @property
    def blind(self) -> bool:
        return self.lapse is not None and self.lapse.kind == "blind"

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
    bound_in: list[str] = []  # The overlapping subnets whose registrars bind `ip` as well.
    volume_ids: list[str] = []  # Every id of its volume.
    who: str = ""  # The first caller.
    left: list[str] = []  # Its bindings and exports, in words.
    doubt: str = ""  # Why nobody knows whether it made its VM. No order of it is then in flight.
    revived: bool = False  # It was open at a cold start, so a history that is lost may have carried it out.
    create_unheard: bool = False  # A create was sent, of which its agent had no record. An old disk has none either.
    revived_in: int = 0  # The generation at the first cold start at which it was open.
    rolled_back: bool = False  # It was revived in a store that then proved to be rolled back.
    had_leave: bool = False  # An agent has been let begin its create.
    wary: bool = False  # It allows for another request with its VM id in a lost history. Not in a log of 0.4.0.
    met_a_vm: bool = False  # A VM with its id had been reported when it was asked. History may drop that row since.
    heedful: bool = False  # It allows for a loss from before it was asked. Unset only in logs from before that rule.


class Choice(msgspec.Struct, array_like=True):
    """What the replica that took a request proposes for it. It is checked like the planner's, and tried once."""

    host: str
    ip: str
    call: list[str]  # Who must answer first. Each is struck off as it does.


class Created(msgspec.Struct, frozen=True, array_like=True, gc=False):
    terms: bytes  # A digest of what was asked for.
    host: str
    ip: str
    proof: str
    by_request: bool = False  # Its requests' ids are in `created_terms`. Versions before 0.4.0 kept none.
    after_a_loss: bool = False  # A lost history may have made it, and for another request.
    index: int = 0  # Of the entry that concluded it. 0 unless its job was `heedful`.


class Proof(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """A moment at which everyone who could hold a kind of thing had answered."""

    round: int = 0  # The last call that they had all answered.
    index: int = 0
    at: float = 0


class Release(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An operator's last release of a subnet's reserved addresses."""

    index: int
    proof: Proof  # The last one for its reach, by then.
    round: int = 1 << 62  # The last call that those in its reach who can answer had answered.


class Run(msgspec.Struct):
    progress: views.Progress
    approvals: list[Signed]
    side_by_side: bool = False
    # Of the stretch that is being run. Steps are places in `approvals`.
    waiting: dict[str, list[int]] = {}  # By host, the last first.
    under_way: dict[int, str] = {}  # With its host.
    carried_out: list[int] = []
    unheard: list[int] = []  # Sent to a session that ended before it said what it had done.
    uncertain: list[Signed] = []  # Steps that may take effect after the plan has ended.
    began: int = 0  # The index at which it was applied.
    uncertain_since: int = 0


class LastCall(msgspec.Struct):
    """See `last_calls`."""

    index: int = 0  # Only answers to calls from here on count. 0: a new one is due.
    used_at: float | None = None
    waits_since: float | None = None  # None: the next step waits only for those before it.


class Chore(msgspec.Struct):
    """See `chores`."""

    kind: Literal["grant", "seal", "release", "retire", "check-roster", "roster", "observed-roster"]
    items: list[str]  # Subnets, hosts, the ids of sources, or pieces of a roster.
    next: int = 0
    done: list[str] = []  # Those on which it took effect.
    id: str = ""  # Of the decision that waits for it,
    who: str = ""
    why: str = ""
    racks: list[str] = []  # To be retired with the last slice.
    order: Rebuild | None = None  # It came with a roster, and is carried out with the last slice.
    secret: bytes = b""  # Of the decision's entry.
    observed: bool = False  # The roster is only to be looked at.


class Map(msgspec.Struct):
    """Hosts and subnets, by who vouches for them."""

    reported_hosts: dict[int, HostRow] = {}  # By source.
    backup_hosts: dict[str, HostRow] = {}
    roster_hosts: dict[str, HostRow] = {}
    named_hosts: dict[str, list[str]] = {}  # By witnesses: the switches cabled to each, if any.
    retired: dict[str, int] = {}
    retired_racks: dict[str, int] = {}
    # Racks that have lost a hypervisor with no cable, and whether it had shown a switch's list there to be partial.
    retired_uncabled: dict[str, bool] = {}
    reported_subnets: dict[str, dict[SubnetRow, set[int]]] = {}
    former_subnets: dict[str, SubnetRow] = {}  # The row that ended last. It counts once no agent sees the subnet.
    added_subnets: dict[str, SubnetRow] = {}
    backup_subnets: dict[str, SubnetRow] = {}
    usage: dict[int, tuple[int, int, int]] = {}  # source -> VMs, vcpus, RAM
    backup_holders: dict[str, None] = {}  # Hosts of the backup's VMs that its list of hosts lacked when they came.
    unsure_vms: dict[str, list[Row]] = {}  # By VM: its current rows that say `unsure`.
    displaced: dict[str, list[Displaced]] = {}  # By host.
    stand_ins: dict[int, None] = {}  # Sources that began while another machine of their host was silent.
    volume_hosts: dict[str, None] = {}  # Those that have ever reported a volume,
    backup_volume_hosts: dict[str, None] = {}  # and those on which the backup puts one.
    former_gateways: dict[str, set[str]] = {}  # By subnet: all that its ended rows named.
    observed_hosts: dict[str, HostRow] = {}  # Of a roster that was given only to observe.
    # By host of a roster: the switches that had stopped leading to it by then, and have not led to it since.
    pulled_before_roster: dict[str, list[str]] = {}
    excused: dict[str, int] = {}  # By host: when it was last attested, readmitted or retired. A seal may rest on that.
    # Whether the two above are kept, a word on a rack leaves out who has left it, and a backup's holds outlast an older
    # release. The first decision or call that says so turns it on, so that the log before it keeps its meaning.
    wary: bool = False

    def listed(self, host: str) -> list[HostRow]:
        """Its rows in the lists that the operator gave, the best first."""
        return [each[host] for each in (self.roster_hosts, self.backup_hosts, self.observed_hosts) if host in each]


class State(msgspec.Struct):
    index: int = 0
    at: float = 0  # A time of day to show, never to measure with.
    ticks: list[tuple[int, float]] = []  # See `clock`.
    store: str = ""
    terms: list[tuple[int, int, bytes]] = []  # First index, term and nonce.

    ordered: bool = False
    signed: Signed | None = None  # None: only observing.
    generation: int = 0
    highest_generation: int = 0
    rolled_back: str = ""  # The host that noticed.
    unvouched: set[int] = set()  # Sources that were reachable before a cold start, and for which provisions still wait.
    cold: int = 0  # The index of the last cold start.
    cold_before_advance: int = 0  # The last one that an advance followed, as it does a restore.
    added_before_loss: list[str] = []  # The subnets that an operator had added by that advance.
    never_heard: dict[
        str, int
    ] = {}  # Hosts that had not reported by a cold start after the order, with the first such.
    has_settled: bool = False  # Every agent that could answer has done so, once in this generation.
    backup: str = ""
    trusted_backup: str = ""  # One that the operator vouches for, however foreign it seems.
    backup_read_as: str = ""  # Its name while it was being read.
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
    seal_call: int = 0  # The last round that was called for a seal.
    removed_index: int = 0
    changed_index: int = 0
    map: Map = msgspec.field(default_factory=Map)

    attested: dict[str, bool] = {}  # False once the host has been heard from: it is evidently not off.
    once_attested: set[str] = set()
    sealed: dict[str, int] = {}
    untrusted_registrars: dict[str, str] = {}  # subnet -> evidence
    untrusted_reaches: dict[str, str] = {}
    releases: dict[str, Release] = {}  # By subnet.
    released: dict[tuple[str, str], int] = {}
    listed_since: dict[Key, int] = {}  # Released rows of earlier backups, by subnet, address and port: when each came.
    abandoned: dict[str, int] = {}
    own_exports: dict[Key, int] = {}  # By volume and client: when the provision that made it was asked for.
    revoked: set[str] = set()
    revocations: list[Signed] = []  # Those that the operator signed.
    secret: bytes = b""  # See `gateway.core.receipts`. Empty until there is a generation.
    receipts_from: int = 0  # If the secret is newer than the generation: its index.

    jobs: dict[str, Job] = {}
    choices: dict[str, Choice] = {}  # By VM, for jobs that have had no try yet.
    created: dict[str, Created] = {}
    refused: dict[str, views.Problem] = {}  # By request id.
    # A digest of each request id's first terms: of those under way, of those that made a VM, and of `refused`.
    open_terms: dict[str, bytes] = {}
    created_terms: dict[str, bytes] = {}
    refused_terms: dict[str, bytes] = {}
    decided_terms: dict[str, bytes] = {}  # The same for decisions.
    spent_ids: dict[int, bytes] = {}  # Six bytes for each id that those have dropped. See `terms`.
    provisions: list[views.AuditRecord] = []
    decided: dict[str, tuple[views.Decided | None, views.Problem | None]] = {}
    runs: dict[str, Run] = {}
    decisions: list[views.AuditRecord] = []
    refusals: list[views.AuditRecord] = []
    chores: list[Chore] = []
    slices: int = 0  # How many `Continue` entries there have been.
    proofs: dict[str, Proof] = {}  # By table: the last that the whole fleet gave.
    subnet_proofs: dict[str, Proof] = {}  # Later ones, from a subnet's own reach.
    proofs_sought: tuple[int, int, int] = (0, 0, 0)  # The last occasion on which they were looked for.
    subnets_due: tuple[int, int] = (0, 0)  # The place of the next subnet to look at, and how many are left.
    vanished: dict[str, int] = {}  # By subnet: when one of its addresses last left a host. It may be on another.
    written_off: int = 0  # The last time that a host was attested or retired.
    itineraries: dict[str, dict[str, Itinerary]] = msgspec.field(default_factory=lambda: {"vms": {}, "ports": {}})
    bygone: dict[tuple[str, str], None] = {}  # Itineraries whose rows history has dropped, oldest first.
    abandoned_ports: dict[str, int] = {}  # Those that migrate with no VM.
    spared: dict[str, set[str]] = {}  # By subnet: the addresses that something still held at its last release.
    unheard_at_release: dict[str, int] = {}  # By host: the last release that came before its first answer.
    last_calls: dict[str, LastCall] = {}  # Of each plan that is running.
    spoken: dict[str, int] = {}  # By subject: the last decision on it, oldest first. See `lateness`.
    spoken_floor: int = 0  # Subjects before this index may have been dropped.
    cold_before_loss: int = 0  # The last cold start after which the store proved to be rolled back. For the planner.
    # By VM id and address: when a request that has made nothing first ordered that binding, since what may have been a
    # restore. For the planner.
    own_bindings: dict[str, dict[str, int]] = {}
    # `cold_before_advance`, leaving out advances by which every agent had vouched. None: the same. For the planner.
    cold_in_doubt: int | None = None

    @property
    def awaits_vouching(self) -> bool:
        return bool(self.unvouched)

    @property
    def granting(self) -> bool:
        return any(chore.kind == "grant" for chore in self.chores)

    @property
    def term(self) -> int:
        return self.terms[-1][1] if self.terms else 0

    @property
    def reports_count(self) -> bool:
        """Whether reports count towards cover: agents are being fenced, and the backup has said whom to expect."""
        return self.signed is not None and not self.backup_missing and not self.rolled_back
