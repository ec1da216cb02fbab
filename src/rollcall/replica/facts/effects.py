"""What the leader can decide. An effect says what changes and not why, so that recording it takes no rule.

Its meaning is part of the log's format. A release that needs another meaning adds another effect.
"""

from typing import Literal

import msgspec

from rollcall.model.handback import Question
from rollcall.model.protocol.agent import Message, Order
from rollcall.model.requests import NoteRecovery
from rollcall.model.rows import HostRow, SubnetRow
from rollcall.model.signed import Signed
from rollcall.model.tables import Key
from rollcall.model.views import Problem, Trial
from rollcall.replica.facts.backup.state import Next
from rollcall.replica.facts.deeds import Subject
from rollcall.replica.facts.moves.state import Wait
from rollcall.replica.facts.operator import Chore, Release
from rollcall.replica.facts.requests.state import Address, Phase
from rollcall.replica.facts.standby import Name


class Called(Message, frozen=True):
    hosts: list[str] | None  # None: everyone.
    rereads: bool = False  # Agents also read again all that they keep from earlier scans.


class SessionEnded(Message, frozen=True):
    """Its agent drops the orders that it has not begun."""

    source: int
    session: int


class Proved(Message, frozen=True):
    round: int  # Every hypervisor has answered it.


class Audited(Message, frozen=True):
    kind: Literal["decision", "turned-away"]
    who: str
    what: str
    why: str = ""


# The course of an operator's decision.


class Spoke(Message, frozen=True):
    subjects: list[str]


class ChoreBegan(Message, frozen=True):
    """It takes the place of its decision, or of that decision's last chore."""

    chore: Chore


class Sliced(Message, frozen=True):
    place: int  # Among the chores.
    count: int
    done: list[str]


class Assigned(Message, frozen=True):
    items: list[tuple[str, str, str]]  # The key of an item of the queue, who works on it, and a note.


class Leapt(Message, frozen=True):
    reached: dict[str, int]


class RecoveryNoted(Message, frozen=True):
    note: NoteRecovery


class RepairKept(Message, frozen=True):
    files: dict[str, bytes]


class Concluded(Message, frozen=True):
    id: str
    summary: str = ""
    count: int = 0
    problem: Problem | None = None


# The order, and who takes part in it.


class Ordered(Message, frozen=True):
    """A rebuild, or only an observation if no `Advanced` has come."""

    backup_epoch: int
    is_first: bool
    trusted: str | None  # The id of a backup that the operator vouches for.


class Advanced(Message, frozen=True):
    generation: int
    signed: Signed
    secret: bytes


class Renewed(Message, frozen=True):
    signed: Signed


class SessionsBegan(Message, frozen=True):
    sources: list[str]


class Revoked(Message, frozen=True):
    serials: list[str]
    signed: Signed | None


class BackupDropped(Message, frozen=True):
    released: list[Key]  # Its addresses that a release has freed. The same rows in another backup do not undo that.
    rows: dict[str, int]  # How many the next one has.


class BackupNamed(Message, frozen=True):
    id: str
    parts: int
    read_as: str


class BackupAwaited(Message, frozen=True):
    next: Next


class Matched(Message, frozen=True):
    words: list[tuple[str, str, str | None]]  # A column, a made-up id, and the backup's. None takes a word back.
    sources: list[int]  # Whose rows they may rename.


class Renamed(Message, frozen=True):
    sources: list[str]


# Standing by.


class StoodBy(Message, frozen=True):
    """It lasts until `Advanced`."""


class StandbyResumed(Message, frozen=True):
    """After a late hand-back, as it was before."""


class PutAside(Message, frozen=True):
    names: list[Name]
    who: str
    why: str


class TakenBack(Message, frozen=True):
    names: list[Name]


class Tried(Message, frozen=True):
    trial: Trial


class AgedOut(Message, frozen=True):
    retirements: list[str]  # Hosts that are expected again.
    subnets: list[str]  # Their former and added rows go,
    gateways: list[str]  # and these ones' former gateways.
    restated: tuple[str, ...] = ()  # These ones' rows take the backup's columns, and keep their own limits.


OfStandby = StoodBy | StandbyResumed | PutAside | TakenBack | Tried | AgedOut


# Hosts.


class Attested(Message, frozen=True):
    hosts: list[str]
    waits: dict[str, Wait]


class Readmitted(Message, frozen=True):
    hosts: list[str]


class Retired(Message, frozen=True):
    sources: dict[str, list[int]]  # By host. One that has no other is retired with them.
    uncabled: dict[str, bool]  # For `Map.retired_uncabled`.
    waits: dict[str, Wait]
    barred: tuple[str, ...] = ()  # For `Operator.barred`.


class RetirementsLapsed(Message, frozen=True):
    hosts: list[str]
    racks: list[str]


class RacksRetired(Message, frozen=True):
    racks: list[str]


class Listed(Message, frozen=True):
    """Rows of a roster."""

    rows: list[HostRow]
    observed: bool


class RosterEnded(Message, frozen=True):
    confirmed: bool
    unobserved: list[str]  # Hosts of an earlier roster that was only observed.
    kept: list[str]  # Hosts that stay expected, even if the list that named them is replaced.


# Resources. An index here is that at which the leader judged, so the word covers nothing that it had not seen.


class Sealed(Message, frozen=True):
    subnets: list[str]


class SubnetAdded(Message, frozen=True):
    row: SubnetRow


class AddressesReleased(Message, frozen=True):
    subnet: str
    ips: list[str]
    index: int


class SubnetsReleased(Message, frozen=True):
    releases: dict[str, Release]
    spared: list[Key]  # Addresses that something still holds.
    unheard: list[str]  # Hosts that have never answered.


class AttachmentsReleased(Message, frozen=True):
    attachments: list[tuple[str, str]]
    index: int


class KindDeclared(Message, frozen=True):
    volumes: list[str]
    kind: Literal["single", "multi"]


class Abandoned(Message, frozen=True):
    table: str
    name: str
    index: int


class ActionsAbandoned(Message, frozen=True):
    """Those on this resource that no plan can settle."""

    resource: str


class CreateAbandoned(Message, frozen=True):
    """One that only its agent knows of."""

    vm: str


class MachinesAbandoned(Message, frozen=True):
    """Those that reported under this name before."""

    host: str


class DoubtNarrowed(Message, frozen=True):
    """Of the rows that this host's report at this index lacked."""

    host: str
    index: int
    tables: list[str]  # Those that stay in doubt.


# Provisions.


class Granted(Message, frozen=True):
    vm: str
    host: str
    ips: list[str]
    proofs: list[str]
    bound_in: list[Address]
    volume_ids: list[str]
    orders: list[tuple[str, Order]]


class OrderSent(Message, frozen=True):
    """The job's first order, or its next if that one has ended."""

    vm: str
    source: int


class LeaveGiven(Message, frozen=True):
    vm: str
    source: int


class CreateUnheard(Message, frozen=True):
    vm: str
    is_so: bool


class Requeued(Message, frozen=True):
    vm: str
    ip_is_taken: bool = False


class Doubted(Message, frozen=True):
    vm: str
    phase: Phase
    why: str
    shows_by: float | None = None


class Succeeded(Message, frozen=True):
    vm: str
    host: str
    ips: list[str]


class Failed(Message, frozen=True):
    vm: str
    problem: Problem


class Dismissed(Message, frozen=True):
    """With no outcome. The request may come again, as if for the first time, unless its id `is_reused`."""

    vm: str
    is_reused: bool = False


class JobAbandoned(Message, frozen=True):
    vm: str


class ReservationMade(Message, frozen=True):
    """It takes the place of the job, which has no order left."""

    vm: str
    project: str


class ReservationTaken(Message, frozen=True):
    """Its VM has been reported, and it holds these no longer."""

    request: str
    host: str
    ips: list[str]
    volume_ids: list[str]
    unused: list[str]  # Those of them that the VM has not taken.


class ReservationHandedOver(Message, frozen=True):
    """To the cloud's own database."""

    request: str


class ReservationCancelled(Message, frozen=True):
    request: str


# Plans.


class PlanBegan(Message, frozen=True):
    plan: str
    approvals: list[Signed]
    side_by_side: bool


class StretchBegan(Message, frozen=True):
    plan: str
    waiting: dict[str, list[int]]


class StepSent(Message, frozen=True):
    plan: str
    place: int
    source: int
    subjects: list[Subject]


class HoldTakenBack(Message, frozen=True):
    """The daemons that this step has just held are to be woken, under its own approval."""

    plan: str
    place: int
    source: int


class WarrantsAdded(Message, frozen=True):
    """With a plan that holds daemons. Each is in force from now on, for every host that it names."""

    warrants: list[Signed]


class WarrantStepTaken(Message, frozen=True):
    """The store itself has carried out this step, which is on a warrant."""

    plan: str
    place: int


class PlanLapsed(Message, frozen=True):
    plan: str
    message: str


class PlanEnded(Message, frozen=True):
    plan: str
    problem: Problem | None


# The hand-back.


class ProvisioningClosed(Message, frozen=True):
    is_late: bool


class ProvisioningReopened(Message, frozen=True):
    pass


class ReleaseBegan(Message, frozen=True):
    permit: Signed
    watch_s: float
    hosts: list[str]
    stays: bool
    compared: int = 0


class WarrantsSigned(Message, frozen=True):
    """For the release that has just begun. They replace all earlier ones."""

    warrants: list[Signed]
    hosts: dict[str, int]  # Each that the release may leave for later, with the place of its warrant.


class StampsSigned(Message, frozen=True):
    """For the release that has just begun."""

    stamps: Signed


class StampsShown(Message, frozen=True):
    """The database is still the one that the release began with."""


class HostsKept(Message, frozen=True):
    """They have changed since the database was compared, so this release passes them over."""

    changes: dict[str, str]


class ControlPlaneJoined(Message, frozen=True):
    """The release that has just begun goes on only by its word."""

    kind: str
    to_close: list[str]
    to_open: list[str]
    aliases: dict[str, list[str]]


class LanesLaid(Message, frozen=True):
    """The release that has just begun goes by evidence."""

    lanes: dict[str, str]  # By host.


class BatchProposed(Message, frozen=True):
    lane: str
    daemons: dict[str, list[str]]  # With none, the last proposal is withdrawn.


class ProposalAnswered(Message, frozen=True):
    """It is cleared, unless some of its hosts must stay held or go to the hypervisors' lane."""

    lane: str
    threats: dict[str, str]
    occupied: list[str]


class SchedulingSet(Message, frozen=True):
    closed: bool
    opened: list[str]


class CausesAsked(Message, frozen=True):
    questions: list[Question]
    lane: str = ""


class CausesAnswered(Message, frozen=True):
    asked_for: dict[str, int]
    denied: dict[str, int]


class DaemonsVouched(Message, frozen=True):
    """The control plane has said how the batch's daemons are doing."""

    word: str
    lane: str = ""
    lead_s: float = 0


class BatchBegan(Message, frozen=True):
    kind: str
    daemons: dict[str, list[str]]  # By host.
    watched: tuple[str, ...] = ()  # With the other hosts on their machines.
    machines: int = 0
    unchanged_at: int = 0  # The log position until which its hosts were as the database has them.
    lane: str = ""


class DaemonsOrdered(Message, frozen=True):
    sources: list[int]
    holds: bool  # Or else they are released.


class BatchRan(Message, frozen=True):
    """Its watch begins."""

    lane: str = ""


class BatchInterrupted(Message, frozen=True):
    """A daemon has ended. The watch begins anew once all run again."""

    lane: str = ""


class BatchCalled(Message, frozen=True):
    hosts: list[str] | None
    lane: str = ""


class BatchStopped(Message, frozen=True):
    """It is held again. No further batch begins, and the release stops once the other lanes' have ended."""

    lane: str
    why: str
    evidence: list[str]


class BatchPassed(Message, frozen=True):
    lane: str = ""


class ReleaseStopped(Message, frozen=True):
    why: str
    evidence: list[str]


class ReleaseEnded(Message, frozen=True):
    """With no return to standby."""


class HandedBack(Message, frozen=True):
    left: dict[str, str]


class JobsEnded(Message, frozen=True):
    """No open request is carried any further. The reports decide each."""


class IncidentEnded(Message, frozen=True):
    """Of what lasts for one incident, all that `HandedBack` and `StoodBy` do not end."""


OfBatches = BatchBegan | DaemonsOrdered | BatchRan | BatchInterrupted | BatchCalled | BatchPassed
OfReleases = ReleaseBegan | WarrantsSigned | StampsSigned | StampsShown | HostsKept | ReleaseStopped | ReleaseEnded
OfControlPlanes = ControlPlaneJoined | SchedulingSet | CausesAsked | CausesAnswered | DaemonsVouched
OfLanes = LanesLaid | BatchStopped | BatchProposed | ProposalAnswered
OfReturns = HandedBack | JobsEnded | IncidentEnded
OfHandBacks = ProvisioningClosed | ProvisioningReopened | OfReleases | OfBatches | OfControlPlanes | OfLanes | OfReturns


# History.


class SweepBegan(Message, frozen=True):
    """Of the rows that ended in this stretch of the log. See `entries.Trimmed`."""

    since: int
    before: int


class SweepEnded(Message, frozen=True):
    dropped_floor: int
    abandoned: list[tuple[str, str]]  # The operator's word on these is forgotten.


OfSweeps = SweepBegan | SweepEnded
OfDecisions = Spoke | ChoreBegan | Sliced | Assigned | Leapt | Concluded | RecoveryNoted | RepairKept
OfTheOrder = Ordered | Advanced | Renewed | SessionsBegan | Revoked
OfTheBackup = BackupDropped | BackupNamed | BackupAwaited | Matched | Renamed
OfMachines = MachinesAbandoned | DoubtNarrowed
OfHosts = Attested | Readmitted | Retired | RacksRetired | RetirementsLapsed | Listed | RosterEnded | OfMachines
OfResources = (
    Sealed
    | SubnetAdded
    | AddressesReleased
    | SubnetsReleased
    | AttachmentsReleased
    | KindDeclared
    | Abandoned
    | CreateAbandoned
    | ActionsAbandoned
)
OfWarrants = WarrantsAdded | WarrantStepTaken
OfPlans = PlanBegan | StretchBegan | StepSent | HoldTakenBack | PlanLapsed | PlanEnded | OfWarrants
OfJobs = (
    Granted
    | OrderSent
    | CreateUnheard
    | Requeued
    | Doubted
    | Succeeded
    | Failed
    | Dismissed
    | JobAbandoned
    | ReservationMade
)
OfReservations = ReservationTaken | ReservationHandedOver | ReservationCancelled
OfTheOperator = OfHandBacks | OfDecisions | OfTheOrder | OfTheBackup | OfStandby | OfHosts | OfResources
Effect = (
    LeaveGiven | Called | SessionEnded | Proved | Audited | OfSweeps | OfTheOperator | OfPlans | OfJobs | OfReservations
)


class Ruling(msgspec.Struct, omit_defaults=True):
    """Effects that stand or fall together, with their guard. They fall if, since they were judged:"""

    effects: list[Effect] = []
    names: list[str] = []  # a row has come or ended that has one of these as its VM, port, address or volume;
    hosts: dict[str, list[list[int]]] = {}  # one of these hosts has another `news.presence`;
    addresses: list[str] = []  # a row has come or ended with one of these, or a new subnet overlaps one (or a range),
    networks: list[str] = []  # unless it is plainly on none of these networks. If none is given, any counts;
    racks: list[str] | None = []  # or a host in one of these racks has told of a doubt. None: in any.
