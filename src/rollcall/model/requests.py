"""What API clients send."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from rollcall.model.builds import MAX_PAYLOAD, Build, Name
from rollcall.model.signed import ReplicaNumber, Signed, Zone
from rollcall.model.tables import MAX_FIELD_BYTES

MAX_TEXT = 1024
Text = Annotated[str, Meta(max_length=MAX_TEXT, pattern=r"^[^\x00\x1e\x1f]*$")]
Id = Annotated[str, Meta(min_length=1, max_length=MAX_TEXT, pattern=r"^[^\x00\x1e\x1f]*$")]
# Of something that a machine has named. It may be as long as any value of a row.
Known = Annotated[str, Meta(min_length=1, max_length=MAX_FIELD_BYTES, pattern=r"^[^\x00\x1e\x1f]*$")]
KnownOrEmpty = Annotated[str, Meta(max_length=MAX_FIELD_BYTES, pattern=r"^[^\x00\x1e\x1f]*$")]
# The log's index when a request was made. If its subject has been decided since, it is refused. 0: not checked.
After = Annotated[int, Meta(ge=0, lt=2**62)]
Amount = Annotated[int, Meta(ge=1, lt=10**12)]
Kind = Literal["vm", "port", "ip", "volume", "attachment", "host", "subnet", "scope"]
DatabaseKind = Literal["tables", "map", "openstack"]
StepName = Literal["fence", "hold", "hosts", "seal", "queue", "write", "place", "release"]  # In a recovery's order.
MAX_KEPT_BYTES = 1 << 20  # Of each file that the store keeps of a repair, compressed.
MAX_VOLUMES = 500  # In one decision, which the ledger goes through in one step.
BEING_READ = "being-read-"  # Begins the passing name of a backup whose id a later order will give.
WATCH_S, MAX_WATCH_S = 660.0, 7200.0  # Many a daemon looks over its guests every ten minutes.
MAX_DEVICES = 16  # A new VM's ports, and its volumes.
MAX_PARTS = 100_000
MAX_ASSIGNED, MAX_ASSIGNEE, MAX_NOTE = 500, 100, 500  # Items in one decision, and characters.
ITEM_KEY = "q[0-9a-f]{12}"
ItemKey = Annotated[str, Meta(pattern=f"^{ITEM_KEY}$", max_length=13)]
MAX_DIFFERENCES = 10_000  # That are set aside at one time.
MAX_EVIDENCE = 20
# Of drift. rogue: a host has what the database lacks. orphaned: so has a storage node or a registrar. stuck: moving.
Cause = Literal["duplicate", "rogue", "orphaned", "missing", "changed", "stuck"]
# The classes of conflicts, and migrations that do not end.
Like = Literal[
    "stopped-duplicates",
    "duplicate-vms",
    "duplicate-ports",
    "duplicate-addresses",
    "stale-bindings",
    "double-attachments",
    "duplicate-volumes",
    "moves",
]


class Request(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Ref(Request, frozen=True, kw_only=True):
    kind: Kind
    id: Known  # For an ip, the address; for an attachment, the VM.
    within: KnownOrEmpty = ""  # For an ip, its subnet; for an attachment, the volume.


class Port(Request, frozen=True, kw_only=True, omit_defaults=True):
    subnet: Id
    ip: Text = ""  # Empty: any that is proven free.


class Provision(Request, frozen=True, kw_only=True, omit_defaults=True):
    """It needs `subnet` or `ports`. It gets all of its ports and volumes, or none."""

    request: Id = ""  # ERA-RANDOM, and the same on every retry. The API requires it. The clients can make it.
    vm: Text = ""  # Empty: derived from the rest.
    vcpus: Amount
    ram_mb: Amount
    subnet: Text = ""
    ip: Text = ""
    host: Text = ""
    volume: Text = ""
    name: Text = ""
    project: Text = ""  # Empty: its volume's.
    volume_project: Text = ""  # The volume's owner, to give it to another project.
    ports: tuple[Port, ...] = ()  # They follow the one that `subnet` and `ip` give, if any,
    volumes: tuple[Id, ...] = ()  # and these follow `volume`.
    template: Name = ""  # A domain that the hypervisor keeps.
    image: Name = ""  # Likewise, for a root disk.
    root_gb: Annotated[int, Meta(ge=0, le=65_536)] = 0  # 0: as large as its image.
    payload: Annotated[str, Meta(max_length=MAX_PAYLOAD, pattern=r"^[^\x00\x1e\x1f]*$")] = ""  # For an `act` script.
    reserve: bool = False  # The caller builds the VM itself. `POST reserve` sets this.

    @property
    def all_ports(self) -> tuple[Port, ...]:
        return (Port(subnet=self.subnet, ip=self.ip), *self.ports) if self.subnet or self.ip else self.ports

    @property
    def all_volumes(self) -> tuple[str, ...]:
        return (self.volume, *self.volumes) if self.volume else self.volumes

    @property
    def build(self) -> Build | None:
        terms = self.template, self.image, self.root_gb, self.payload
        return Build(*terms) if any(terms) else None


class Cancel(Request, frozen=True, kw_only=True):
    """The caller's word that it builds nothing more on this reservation."""

    request: Id


class Rebuild(Request, frozen=True, kw_only=True):
    """Orders the rebuild. Repeating it changes nothing. The backup's parts follow, and nothing is covered till then."""

    generation: Signed | None  # None: only observe.
    backup: Text = ""  # A digest of its content; empty for none.
    parts: Annotated[int, Meta(ge=0, le=MAX_PARTS)] = 0
    backup_epoch: Annotated[int, Meta(ge=0, lt=2**62)] = 0
    host_count: Annotated[int, Meta(ge=0, lt=2**32)] = 0  # In the backup,
    host_sample: list[str] = []  # and some of them, evenly spread. They tell a backup of another cloud.
    trust: bool = False  # Take the backup although it seems to be of another cloud.
    replace: bool = False  # Drop the store's backup for this one, or for none.
    rows: dict[Text, Annotated[int, Meta(ge=0, lt=2**40)]] = {}  # Roughly, by table. Replicas make room by it.
    read_as: Text = ""  # Its passing name, if it had one. Parts sent under that name count.
    standby: bool = False  # With no generation: keep this backup, in place of the last, for a later rebuild.
    taken_at: Annotated[float, Meta(ge=0, lt=2**35)] = 0  # For a standby: the backup's date, in Unix time.
    is_a_dump: bool = False  # For a standby: it is a dump, whose repair wants a trial.
    after: After = 0
    vm_sample: list[str] = []  # For a standby: some of the backup's VMs, evenly spread. They tell a twin cloud's.
    # For a standby: its hosts have that column, so a blank means enabled. Unset, it leaves stored digests as they are.
    has_disabled: bool | msgspec.UnsetType = msgspec.UNSET


def is_being_read(backup: str) -> bool:
    return backup.startswith(BEING_READ)


class Filter(Request, frozen=True, kw_only=True):
    kind: Kind
    state: Text = ""
    host: Text = ""
    project: Text = ""
    subnet: Text = ""
    limit: Annotated[int, Meta(ge=1, le=100_000)] = 1000
    # `start`, and then each page's `next`. All pages are of the first one's log position.
    cursor: Annotated[str, Meta(pattern=r"^(|start|[0-9]{1,3}\.[0-9a-f]{16}\.[0-9]{1,12})$")] = ""


class QueueQuery(Request, frozen=True, kw_only=True):
    like: Literal["", "racks", Like] = ""  # Only this class, with each conflict, or each rack of a site, by itself.
    item: KnownOrEmpty = ""  # Only the item with this id or key, even if it is one of a group.
    project: KnownOrEmpty = ""  # Only those that affect it, with each conflict by itself.
    assignee: Text = ""  # Likewise.
    apart: bool = False  # Each conflict by itself.
    limit: Annotated[int, Meta(ge=1, le=100_000)] = 50
    offset: Annotated[int, Meta(ge=0, lt=2**32)] = 0


class Act(Request, frozen=True, kw_only=True, tag_field="act", tag=str.lower):
    pass


class OnHosts(Act, frozen=True, kw_only=True):
    hosts: list[Known] = []
    racks: list[Known] = []


class Attest(OnHosts, frozen=True, kw_only=True):
    """The silent ones among these are off, and stay isolated until readmitted."""


class Readmit(OnHosts, frozen=True, kw_only=True):
    pass


class Retire(OnHosts, frozen=True, kw_only=True):
    """The silent ones among these are gone for good. For a cloned identity: its silent copies are."""


class Roster(Act, frozen=True, kw_only=True, omit_defaults=True):
    """The list of hosts is whole: those known so far, and these rows of hosts.csv."""

    hosts: list[dict[str, str]] = []
    order: Rebuild | None = None  # To be carried out with it. If that is refused, so is this.
    observed: bool = False  # Only expect these hosts, until another roster comes with an order. It confirms nothing.


class Seal(Act, frozen=True, kw_only=True):
    subnets: list[Known] = []  # Empty: all that qualify.


class Release(Act, frozen=True, kw_only=True):
    """Frees reserved addresses. One that a registrar still binds needs an approved plan instead."""

    subnet: KnownOrEmpty = ""  # Empty: every subnet.
    ips: list[Id] = []  # Empty: every reserved address there.


class AddSubnet(Act, frozen=True, kw_only=True):
    """A new subnet, or a new range of an existing network. The store is its only allocator."""

    subnet: Id
    network: Id
    cidr: Id
    racks: list[Id] = []
    gateways: list[Id] = []  # Never given out.
    pools: list[Id] = []  # Each `first-last`. If there are any, nothing outside them is given out.


class Epoch(Act, frozen=True, kw_only=True):
    """A higher generation advances the epoch; the current one, signed anew, renews it."""

    generation: Signed


class Revoke(Act, frozen=True, kw_only=True, omit_defaults=True):
    serials: list[Id]  # In hexadecimal.
    signed: Signed | None = None  # A `Revocation` of the servers among them. Without it, only replicas refuse them.
    anew: list[Signed] = []  # Revocations and changes of members that an earlier key signed, under the present one.


class Abandon(Act, frozen=True, kw_only=True):
    """A VM that left by migration is not going to arrive."""

    vm: Known


class Match(Act, frozen=True, kw_only=True, omit_defaults=True):
    """Says which of the backup's VMs or ports is one whose id its source made up."""

    reported: KnownOrEmpty = ""  # Empty: every pair in the queue that has no rival, or with `new` all in the queue.
    listed: KnownOrEmpty = ""  # The backup's id for it.
    new: bool = False  # It is none of the backup's.
    never_reused: bool = False  # For every pair: no VM has had a deleted one's MAC or domain name.


class VolumeKind(Act, frozen=True, kw_only=True):
    """Whether these volumes may have several VMs. It counts where their node cannot tell."""

    kind: Literal["single", "multi"]
    volumes: Annotated[list[Known], Meta(min_length=1, max_length=MAX_VOLUMES)]


class ReleaseVolumes(Act, frozen=True, kw_only=True):
    """The VMs for which these volumes are reserved are not coming back."""

    volumes: Annotated[list[Known], Meta(min_length=1, max_length=MAX_VOLUMES)]


class Assignment(Request, frozen=True, kw_only=True):
    item: ItemKey
    assignee: Annotated[str, Meta(max_length=MAX_ASSIGNEE)] = ""
    note: Annotated[str, Meta(max_length=MAX_NOTE)] = ""


class Assign(Act, frozen=True, kw_only=True):
    """Who works on these items of the queue, and how far each is."""

    items: Annotated[list[Assignment], Meta(min_length=1, max_length=MAX_ASSIGNED)]


class DriftRef(Ref, frozen=True, kw_only=True):
    cause: Cause


class OnDrift(Act, frozen=True, kw_only=True):
    differences: Annotated[list[DriftRef], Meta(min_length=1, max_length=MAX_DIFFERENCES)]


class SetAside(OnDrift, frozen=True, kw_only=True):
    """A standby stops counting these, until they are mended or taken back. It needs a `why`."""


class TakeBack(OnDrift, frozen=True, kw_only=True):
    pass


class NoteTrial(Act, frozen=True, kw_only=True):
    """How a standby's trial of the repair has ended."""

    verified: bool
    summary: Id
    evidence: Annotated[list[Text], Meta(max_length=MAX_EVIDENCE)] = []
    has_gaps: bool = False  # It verifies, but the evidence lists what it could not try.
    took_s: Annotated[float, Meta(ge=0, le=10**6)] | msgspec.UnsetType = msgspec.UNSET  # To write and verify it.


class NoteLeaps(Act, frozen=True, kw_only=True):
    """The last number that each counter counts as given out, once a map's repair is applied."""

    reached: Annotated[dict[Text, int], Meta(max_length=100_000)]


class NoteRecovery(Act, frozen=True, kw_only=True):
    """What `rollcall recover` is doing, for whoever follows it. No decision rests on it."""

    database: DatabaseKind
    machine: Text
    step: StepName
    state: Literal["working", "asking", "stopped"]
    says: Text
    beside: Text = ""
    has_left: bool = False  # The command has ended.
    # The terms with which it is going to sign the release.
    watch_s: Annotated[float, Meta(ge=0, le=MAX_WATCH_S)] = WATCH_S
    control_plane: Literal["", "openstack", "script"] = ""
    by_evidence: bool = False


class KeepRepair(Act, frozen=True, kw_only=True):
    """The files of a repair that its hand-back needs, each compressed, so that another machine can go on."""

    files: Annotated[dict[Id, Annotated[bytes, Meta(max_length=MAX_KEPT_BYTES)]], Meta(max_length=4)]


class RollCall(Act, frozen=True, kw_only=True):
    """Every agent rescans now. It is over when `Status.answered` reaches `Decided.index`."""


class Apply(Act, frozen=True, kw_only=True, omit_defaults=True):
    approvals: list[Signed]  # One for each step of one plan, in order.
    side_by_side: bool = False  # Let independent steps overlap.
    warrants: list[Signed] = []  # Each of a `Warrant`, for the hosts that a hold cannot reach.


class Close(Act, frozen=True, kw_only=True):
    """Closes provisioning, for a hand-back. In standby it needs a new generation, to reach the hosts that were left."""

    generation: Signed | None = None


class HandBack(Act, frozen=True, kw_only=True):
    """Once provisioning has drained: the store releases the held daemons in batches, and returns to standby."""

    permit: Signed  # Of a `Permit`.
    watch_s: Annotated[float, Meta(ge=0, le=MAX_WATCH_S)] = WATCH_S  # For each batch.
    despite: After = 0  # The `index` of the stop that the operator has seen, if it has stopped.
    stay: bool = False  # Do not return to standby.
    # These are unset by default, so that a request of 0.6.0 keeps the digest that is stored for it.
    # The log position at which the database matched. A host that has changed since stays held.
    compared: After | msgspec.UnsetType = msgspec.UNSET
    # With one, the release goes on only by `ControlPlaneSays`.
    control_plane: Literal["", "openstack", "script"] | msgspec.UnsetType = msgspec.UNSET
    # With a control plane: roles go side by side, and its evidence may end a watch before `watch_s`.
    by_evidence: bool | msgspec.UnsetType = msgspec.UNSET
    # Each of a `Warrant`. The store uses those of the hosts that it leaves for later.
    warrants: list[Signed] | msgspec.UnsetType = msgspec.UNSET
    # How the command knows the database again. With this, a batch begins only on the command's word.
    stamps: Signed | msgspec.UnsetType = msgspec.UNSET


class ControlPlaneSays(Act, frozen=True, kw_only=True):
    """What the control plane has done of a release's `Duties`, and what it knows."""

    release: After
    closed: bool = False
    opened: list[Id] = []
    stamps: Literal["", "shown", "gone"] = ""  # In its database. Only this counts if the release has no `Duties`.
    # By a question's id, its index.
    asked_for: dict[Known, After] = {}
    denied: dict[Known, After] = {}
    lane: Text = ""  # The rest is of its proposal or attempt that has this number.
    number: After = 0
    # cleared: no harm is foreseen but `harms`. at-work: every daemon has reported. done: each has done its first round.
    # lapsed: they are not known to have stayed at work. steady: they are. harmful: they are about to do `harms`.
    daemons: Literal["", "cleared", "at-work", "done", "lapsed", "steady", "harmful"] = ""
    harms: dict[Id, Known] = {}  # By host, in words.
    occupied: list[Id] = []  # Those proposed as empty that must be watched like any other.
    lead_s: Annotated[float, Meta(ge=0)] = 0  # How long before the last daemon half of them were at work.


class Reopen(Act, frozen=True, kw_only=True):
    """Gives up a hand-back. Daemons that were released stay so."""


class Decision(Request, frozen=True, kw_only=True):
    id: Id  # Random, and the same on every retry.
    what: (
        Attest
        | Readmit
        | Retire
        | Roster
        | Seal
        | Release
        | AddSubnet
        | Epoch
        | Revoke
        | Abandon
        | Match
        | VolumeKind
        | ReleaseVolumes
        | Close
        | HandBack
        | Reopen
        | ControlPlaneSays
        | Assign
        | SetAside
        | TakeBack
        | NoteTrial
        | NoteLeaps
        | RollCall
        | Apply
        | NoteRecovery
        | KeepRepair
    )
    why: Text = ""
    after: After = 0


class Choice(Request, frozen=True, kw_only=True):
    """Of the side that stays of one conflict."""

    item: ItemKey
    version: Text  # The item's, when the choice was made.
    keep: Annotated[int, Meta(ge=0, lt=2**32)]  # A place in its `sides`.
    reversible: bool = True


class Goal(Request, frozen=True, kw_only=True):
    """What a plan should achieve. Drafting one changes nothing.

    resolve: end the conflict on `ref`, keeping `keep` (a VM's or port's host, an address's port, a volume's VM).
    conflicts: end those of the class `like`, keeping the side that the rule `keep` names; only on `hosts`, if given.
    choices: end the conflicts in `choices`. It is refused if any has changed since.
    stop, start, reboot, delete: a VM. link-down, link-up: a port. detach: an attachment. Only on `hosts`, if given.
    hold, unhold: legacy daemons on `hosts`, or wherever that applies.
    leftovers: unbind addresses and unexport volumes that nothing holds; only in the subnet `ref`, if given.
    """

    goal: Literal[
        "resolve", "conflicts", "choices", "leftovers", "hold", "unhold",
        "stop", "start", "reboot", "link-down", "link-up", "delete", "detach",
    ]  # fmt: skip
    ref: Ref | None = None
    keep: KnownOrEmpty = ""
    hosts: list[Known] = []
    like: Like | None = None
    choices: Annotated[list[Choice], Meta(max_length=10_000)] = []
    reversible: bool = False  # For conflicts: stop the other copies, or take the other links down. Remove nothing.
    resume: bool = False  # unhold needs it: the daemons may carry out the orders that reached them while held.


class ChangeMembers(Request, frozen=True, kw_only=True):
    """With nothing, it asks only how far the change under way has come."""

    add: Annotated[list[Signed], Meta(max_length=15)] = []  # Each of an `Admission`,
    remove: Annotated[list[Signed], Meta(max_length=15)] = []  # and of a `Removal`.
    zones: Annotated[dict[ReplicaNumber, Zone], Meta(max_length=15)] = {}
    # With `zones`: the `configuration` that the sender saw. If that is past, they are refused, so a late copy is void.
    after: Annotated[int, Meta(ge=0, lt=2**62)] = 0
