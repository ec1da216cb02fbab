"""What the API answers."""

from typing import Literal

import msgspec

from rollcall.model.errors import RollcallError
from rollcall.model.requests import Cause, Kind
from rollcall.model.signed import Changing
from rollcall.model.tables import Tables

State = Literal["live", "unknown", "absent", "reserved"]
ScopeState = Literal["blocked", "open", "complete"]
HostStatus = Literal["silent", "blind", "declined", "clone", "connected", "reported", "covered", "retired"]
Phase = Literal["empty", "observing", "standby", "rebuilding", "settled", "handing-back", "rolled-back"]
MAX_FOUND = 100  # By one search.


class View(msgspec.Struct, kw_only=True):
    pass


class MachineView(View, kw_only=True):
    time: float  # Unix time.
    disk_free_bytes: int
    certificate_expires_at: float
    authority_expires_at: float = 0
    replica: int = 0
    replicas: int = 0  # How many the cluster has.
    logs_aside: list[str] = []  # Their folders, in `data`.


class Problem(View, kw_only=True):
    """The body of every error, and the reason for a refusal."""

    code: str
    message: str
    evidence: list[str] = []
    next_step: str = ""

    @classmethod
    def of(cls, error: RollcallError) -> "Problem":
        return cls(code=error.code, message=error.message, evidence=error.evidence, next_step=error.next_step)


class Reading(View, kw_only=True):
    kind: Kind
    id: str
    within: str = ""
    state: State | ScopeState
    reason: str = ""  # For unknown: conflict, moving, unreachable or unconfirmed.
    host: str = ""  # Of the row shown.
    source: str = ""  # agent:HOST, backup or operator.
    fields: dict[str, str] = {}
    index: int = 0  # The log position that this was read at.
    absent_index: int = 0  # For unconfirmed: where in the log it was last proven to be nowhere, if it ever was,
    absent_at: float = 0  # and the Unix time of that.
    disputed: list[str] = []  # Those of `fields` that are only one side's, since another host reports something else.


class ClaimView(View, kw_only=True):
    source: str
    table: str
    fields: dict[str, str]
    current: bool  # False: replaced or gone since.
    role: Literal["claim", "binding", "backup", "export"]
    reachable: bool = False
    session: int = 0
    sequence: int = 0
    generation: int = 0
    term: int = 0
    index: int = 0
    at: float = 0  # Unix time at the replica that proposed it. It orders nothing.
    ended_index: int = 0
    ended_why: str = ""


class Explanation(View, kw_only=True):
    reading: Reading
    because: str
    claims: list[ClaimView] = []
    field_sources: dict[str, str] = {}
    waiting_for: list[str] = []  # At most 100 names.
    hint: str = ""  # What witnesses suggest. Never a state.
    related: list[Reading] = []  # A VM's ports, addresses and volumes, or the VMs that have one of those. At most 100.
    queue_item: str = ""  # In a conflict or a move: the id of its cause's item, once that has lasted.
    reservations: list[str] = []  # The request ids of those that hold it, or room on it. At most 100.


class Listing(View, kw_only=True):
    total: int
    readings: list[Reading]
    index: int = 0
    next: str = ""  # If a cursor was given and there is more: the cursor of the next page.


class ScopeView(View, kw_only=True):
    scope: str
    state: ScopeState
    because: str = ""
    waiting_for: list[str] = []  # At most 10 names.


class HostView(View, kw_only=True):
    host: str
    kind: str
    rack: str
    # silent: no connection. connected: no report yet in this session. reported: no roll call answered since.
    # covered: has answered one. declined: it refuses this store. clone: two processes have this identity.
    status: HostStatus
    fenced: bool
    attested: bool = False
    detail: str = ""
    vms: int = 0
    free_vcpus: int = 0
    free_ram_mb: int = 0
    version: str = ""  # Of its agent, by its last report. Empty for 0.6.0 and earlier.


class Expiry(View, kw_only=True):
    """Of a certificate."""

    role: str
    name: str
    at: float  # Unix time.


class ReplicaView(View, kw_only=True):
    replica: int
    role: str
    term: int
    leader: int | None
    serving: bool
    waiting_for: str = ""
    replicas: int = 0  # How many have a vote.
    silent: tuple[int, ...] = ()  # Those that this one does not hear.
    unready: tuple[int, ...] = ()  # Those that it hears, but that are rejoining, cannot write or have no working store.
    can_fail: int = 0  # How many more can fail with a quorum and a working store left.
    change_waits_for: str = ""  # While the members are being changed.
    troubles: tuple[str, ...] = ()  # For people: refused links, wrong clocks, missing spares and crowded zones.
    expiring: tuple[Expiry, ...] = ()  # Of the gateways that use this replica and of their agents, the first of each.
    slow: bool = False  # Its link or its disk keeps it far behind the others.
    longest_step_s: float = 0  # That its store's thread has taken since it started. Every request waits for a step.
    long_steps: int = 0  # How many took over 50 ms.


class Sample(View, kw_only=True):
    """A standby's readiness at one moment."""

    index: int
    at: float  # Unix time.
    recovered: float  # The share of VMs that a rebuild would find live.
    blocked: int  # Subnets.
    silent: int  # Hosts.
    drift: dict[Cause, int]  # Lasting differences,
    aside: int  # and those that are set aside.


class Trial(View, kw_only=True):
    """Of the repair."""

    at: float  # Unix time.
    verified: bool
    summary: str
    evidence: list[str]
    has_gaps: bool = False  # As in `NoteTrial`.
    took_s: float = 0  # Likewise, or 0 if that is not known.


class Status(View, kw_only=True):
    replica: ReplicaView
    stale: bool  # No quorum confirmed this: it is one replica's memory, and `replica.waiting_for` says why.
    index: int
    store: str  # The id that a generation is bound to.
    phase: Phase
    # The backup is saved, and every connected agent that can see has reported and answered a common roll call.
    settled: bool
    generation: int
    generation_signed_at: float
    highest_generation: int  # Of the store, the backup and every agent heard from. A new one must be above it.
    backup: str
    backup_parts: int
    backup_missing: list[int]
    hosts: dict[str, int]  # By `HostView.status`, and "expected" and "fenced".
    rows: dict[str, int]  # Current claims by table.
    scopes: dict[str, int]  # By state.
    cloud: ScopeState
    conflicts: int
    moving: int
    provisioning: int  # Requests under way.
    gateways: int
    round: int  # The latest call to everyone.
    answered: int  # The latest call that every reachable agent has answered.
    changed_index: int  # When a report last changed a row.
    era: str = ""  # It changes with each cold start. New request ids begin with it.
    scopes_behind: bool = False  # `scopes` dates from an earlier phase, and is being counted again.
    conflicts_behind: bool = False  # `conflicts` and `moving` are only those that have been found so far.
    hosts_whole: bool = False  # Every rack is accounted for, by its cables or by a roster.
    returning: bool = False  # It is settled but for a few hosts that were covered, and are coming back from a silence.
    backup_foreign: list[str] = []  # The evidence, if the backup seems to be of another cloud.
    backup_taken_at: float = 0.0  # In Unix time, if a standby took it.
    next_backup: str = ""  # One that a standby is being sent,
    next_backup_missing: list[int] = []  # and its parts that are still to come.
    next_backup_lacks: list[str] = []  # If it is whole, why it was not taken.
    sample: Sample | None = None  # A standby's latest,
    trial: Trial | None = None  # and its last trial.
    waits: list[str] = []  # For whatever may be between two hosts. Each ends by itself, within a `gap_s`.
    awaiting_renewal: int = 0  # Hosts that take no commands until `rollcall epoch renew`.
    handback: str = ""  # The stage of one that is under way. From its end until the next backup, `done`.
    notices: list[str] = []  # What needs the operator, each with the next step.
    rereading: list[str] = []  # Hosts that answer, and still have readings from before an operator's last roll call.
    handed_back_at: float = 0.0  # When the last incident ended, in Unix time.
    needs_roster: bool = False  # The queue asks for `rollcall roster confirm`.


Outcome = Literal["created", "refused", "lapsed", "uncertain", "reserved", "cancelled"]


class PortView(View, kw_only=True):
    port: str
    subnet: str
    ip: str
    mac: str
    proof: str = ""


class Provisioned(View, kw_only=True):
    request: str = ""
    vm: str
    outcome: Outcome
    host: str = ""
    port: str = ""
    ip: str = ""
    proof: str = ""  # Why the address was free: roll-call, registrar, sealed or attested.
    ports: list[PortView] = []  # All of them, as asked for. The three fields above are of the first.
    problem: Problem | None = None
    ignored: bool = False  # Its id was not known to be of the present era, so this attempt changed nothing.


class ReservationView(View, kw_only=True):
    request: str
    vm: str
    # uncertain: begin no VM on it. built: its VM is reported, but not with all of it.
    state: Literal["reserved", "uncertain", "built", "cancelling"]
    because: str
    host: str
    ports: list[PortView]  # Those that it still holds,
    volumes: list[str]  # and likewise.
    vcpus: int
    ram_mb: int
    name: str
    project: str
    who: str
    at: float  # Unix time.


class Cancellation(View, kw_only=True):
    request: str
    outcome: Literal["cancelled", "created", "pending"]  # A pending one ends by itself. Ask again to learn how.
    because: str
    waiting_for: list[str] = []  # At most 10 names.


class QueueItem(View, kw_only=True):
    id: str
    cause: str
    title: str
    evidence: list[str]
    blocks: list[str]  # Scopes that it keeps from opening or completing; at most 20.
    weight: int  # How much settling it would reopen. The queue is sorted by this.
    commands: list[str]  # Shell-quoted, ready to run.
    held: dict[str, int] = {}  # For an item about hosts: how many scopes wait for them, by state.
    count: int = 1  # For a group of like conflicts or moves: how many.
    key: str = ""  # A short name for `id`. It is the same at every replica, for as long as the cause lasts.
    version: str = ""  # It changes with `sides` or `racks`.
    projects: list[str] = []  # The customers that it affects.
    assignee: str = ""  # Who works on it, or on its group,
    note: str = ""  # and what they have noted.
    sides: list[str] = []  # Of a conflict, in words. At most 26.
    racks: list[str] = []  # Of a site.


class QueuePage(View, kw_only=True):
    """Many conflicts of one class are one item here, with the id `like:CLASS`."""

    index: int
    total: int  # Of items, on all pages.
    troubles: int  # How many conflicts and moves those stand for.
    items: list[QueueItem]


class Step(View, kw_only=True, omit_defaults=True):
    host: str
    boot: str
    action: Changing
    resource: str
    rows: Tables
    summary: str
    kept: Tables = {}  # As in `Approval`.
    projects: list[str] = []  # Whose resources it changes.


class Warranted(View, kw_only=True):
    """The hosts that a hold cannot reach. Its approval signs a warrant for each."""

    store: str
    hosts: list[str]


class Plan(View, kw_only=True):
    format: Literal[1] = 1
    generation: int
    index: int
    title: str
    steps: list[Step]
    warranted: Warranted | msgspec.UnsetType = msgspec.UNSET  # Unset, so that a plan of 0.6.0 keeps its id.


class Progress(View, kw_only=True):
    """Of an applied plan. After the first failure no step is sent, and it ends when none is under way."""

    plan: str
    state: Literal["running", "done", "failed"]
    done: int
    steps: int
    problem: Problem | None = None


class Decided(View, kw_only=True):
    index: int
    summary: str
    count: int = 0


class AuditRecord(View, kw_only=True):
    index: int
    at: float
    kind: Literal["decision", "members", "provision", "refused-command", "turned-away"]
    who: str
    what: str
    why: str = ""
    count: int = 1


class Difference(View, kw_only=True):
    kind: Kind
    id: str
    within: str = ""
    project: str
    change: Literal["created", "changed", "gone", "lost", "unknown"]  # lost: gone with a retired host.
    before: dict[str, str] = {}  # For `changed`, only the columns that differ.
    after: dict[str, str] = {}


class Diff(View, kw_only=True):
    index: int
    totals: dict[str, dict[str, int]]  # kind -> change -> count
    projects: dict[str, dict[str, int]]  # project -> "KIND CHANGE" -> count
    differences: list[Difference]  # At most `limit`, from `offset` on.
    may_be_lost: int = 0  # As in `Losses`, unless a project was named. They count as unknown.


class PortStates(View, kw_only=True):
    """As OVN has them. Both are empty while no agent that reads it is in reach."""

    up: list[str]
    down: list[str]


class Losses(View, kw_only=True):
    """What goes with retired hosts: all that their last reports or, if they gave none, the backup put on them."""

    hosts: list[str]
    racks: list[str]  # Of those named, the ones that are left with no host.
    unheard: int  # How many of the hosts never reported. What was made on those since the backup is in no count.
    counts: dict[Kind, int]
    vms: list[dict[str, str]]  # Their vm, name, project and host. At most 10,000.
    may_be_lost: int = 0  # Further VMs that they had, which nobody reports and a host that has not answered may have.
