"""What is stored of gateways, agents, hosts and subnets."""

from typing import Literal

import msgspec

from rollcall.model.pending import Pending
from rollcall.model.protocol.agent import Hello, Holding, Order, Report
from rollcall.model.rows import HostRow, SubnetRow, VmRow
from rollcall.model.tables import Key
from rollcall.model.travellers import Traveller
from rollcall.replica.facts.rows.state import Provenance

TRACES = "traces"  # Among the tables of a `Displaced`: only the bindings and exports in its `awaited` are in doubt.


class Displaced(msgspec.Struct, array_like=True):
    """A machine that may still have what its successor's first report lacked. See `displaced`."""

    boot: str  # Of its last agent.
    place: str
    index: int  # Of that report.
    travellers: dict[Traveller, str] = {}  # Those that the report lacked or had stopped, each with its power.
    tables: list[str] = []  # Of which it may have other rows.
    volumes: list[str] = []  # Those that the report lacked, or lacked an export of.
    is_interim: bool = False  # It was a machine's return that displaced it.
    awaited: list[tuple[str, Key]] = []  # The first columns of the rows behind `tables` that have yet to come back.


class SavedReport(msgspec.Struct, frozen=True, array_like=True):
    report: Report
    origin: Provenance
    heard: int | None = None  # The version of its process's previous saved report: 0 if none, None if unknown.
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


class Gateway(msgspec.Struct):
    probed: int = 0
    sequence: int = 0
    silent_s: float = 0.0  # It has had no renewal for at least this long, over however many terms.
    connections: dict[int, Connection] = {}


class Task(msgspec.Struct, array_like=True):
    """An order that an agent may have received. Only its outcome, or a later session's baseline, removes it."""

    order: Order
    session: int
    vm: str = ""  # Whose provisioning it serves,
    plan: str = ""  # or else which plan.
    intent: Literal["", "awaited", "saved"] = ""  # Of a create whose agent asks before it begins.
    asks: bool = False  # It has, in its last report. It hears that this is saved only once it has the leader's leave.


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
    nonce: bytes = msgspec.field(default=b"", name="proof")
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
    holding: Holding = Holding()  # As `last_report` had it.
    heard: tuple[str, int | None] | None = None  # The boot and the version of `last_report`.
    windows: list[Window] = []  # Of its last few sessions. They outlast its silence.
    overdue: bool = False  # It counts as silent until it has answered a call that came after its baseline.
    unfit: str = ""  # Why it takes no commands, although it would obey.
    place: str = ""  # Where `last_report` came from. Until there is one, where its agent is.
    usurped: int = 0  # When a process that may be elsewhere last replaced one that was silent on an open connection.
    pending: list[Pending] = []
    abandoned: list[Pending] = []  # Its agent never hears of that word, and goes on telling of them.
    unheard: list[Task] = []  # Of jobs whose era ended while it had them in hand. Until its next session's report.
    serial: str = ""  # Of the certificate that `last_report` came with.
    keyed_at: int = 0  # Of its `Hello` then,
    record: str = ""  # as is this.
    queue_listed_by: str = ""  # By `last_report`.
    sure_round: int = 0  # While `holding` is unsure: the last call that it had answered before that.
    watched_s: float = 0.0  # As its baseline had it, or the report of a later break,
    watched_by: int = 0  # which is at this index.

    @property
    def heard_version(self) -> int | None:
        """Returns the version of its present process's last saved report: 0 if none, and None if unknown."""
        return self.heard and (self.heard[1] if self.heard[0] == self.boot else 0)

    @property
    def reachable(self) -> bool:
        """Returns whether the source counts as answering.

        Its session must have a baseline, and it must be neither quiet nor overdue. After a silence, it must also have
        answered a call or sent a new baseline.
        """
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
        """Returns whether it is reachable, and has answered a call since its baseline."""
        return self.reachable and self.round > self.baseline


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
    outdated_subnets: set[str] = set()  # Of those two: the cloud's own control plane may have changed them since.
    backup_subnets: dict[str, SubnetRow] = {}
    usage: dict[int, tuple[int, int, int]] = {}  # source -> VMs, vcpus, RAM
    backup_holders: dict[str, None] = {}  # Hosts of the backup's VMs that its list of hosts lacked when they came.
    unsure_vms: dict[str, list[VmRow]] = {}  # By VM: its current rows that say `unsure`.
    displaced: dict[str, list[Displaced]] = {}  # By host.
    stand_ins: dict[int, None] = {}  # Sources that began while another machine of their host was silent.
    former_gateways: dict[str, set[str]] = {}  # By subnet: all that its ended rows named.
    observed_hosts: dict[str, HostRow] = {}  # Of a roster that was given only to observe.
    # By host of a roster: the switches that had stopped leading to it by then, and have not led to it since.
    pulled_before_roster: dict[str, list[str]] = {}
    excused: dict[str, int] = {}  # By host: when it was last attested, readmitted or retired. A seal may rest on that.

    def is_outdated(self, subnet: str) -> bool:
        """Returns whether the subnet's row is worth no more than a backup's."""
        return subnet in self.outdated_subnets and not self.reported_subnets.get(subnet)

    def listed(self, host: str) -> list[HostRow]:
        """Returns the host's rows in the lists that the operator gave, the best first."""
        return [each[host] for each in (self.roster_hosts, self.backup_hosts, self.observed_hosts) if host in each]


class Fleet(msgspec.Struct):
    """Who is connected, and the roll calls. A round's number is the index of the entry that called it."""

    gateways: dict[str, Gateway] = {}
    expired: dict[str, int] = {}  # Gateways whose lease has ended, and when. None of them is admitted again.
    sources: dict[int, Source] = {}
    last_source: int = 0
    with_pending: dict[int, None] = {}  # The sources that have any.
    round: int = 0  # The last call of everyone.
    round_wanted: int = 0  # The last baseline or return: no cover until everyone answers a later call.
    seal_call: int = 0  # The last round that was called for a seal.
    removed_index: int = 0  # When something last left a host.
    changed_index: int = 0  # When any row last changed.
    wrong_clocks: dict[str, None] = {}  # Hosts whose last hello had no generation, and a time over a day off.
    spent: dict[str, int] = {}  # By host: bytes reported since the last signature or backup. See `allowance`.
    other_versions: dict[str, tuple[str, float]] = {}  # By host: its agent's, and when that was last turned away.
    reread: int = 0  # The last round that an operator called, for which agents read again all that they keep.
