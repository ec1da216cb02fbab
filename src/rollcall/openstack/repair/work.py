"""What the parts of a repair share."""

import re
import uuid
from collections import defaultdict
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import cached_property

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import OVS_AGENT, uses_ovn
from rollcall.backup.openstack.dump.databases import Database, Databases
from rollcall.backup.verdict import Firewalls
from rollcall.model.ids import UUID
from rollcall.openstack.ovn.running import Running
from rollcall.openstack.repair.entries import Entry
from rollcall.openstack.repair.evidence import Evidence, Fact
from rollcall.openstack.repair.gone import Gone
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.sql import Script, Writer

# How a later repair recognises what an earlier one withheld. Changing these would strand it.
MARK = "rollcall_withheld"
REASON = "Withheld by Rollcall: its state is unknown"


class Topic(Enum):
    """The headings of the report, in order."""

    ISOLATED = "Keep these hosts from the message bus, as you have said, until they have reported for a later repair"
    KEEP_STOPPED = "Keep neutron's agent stopped on these hosts until you have mended these ports, or it cuts them off"
    OVN = "Keep neutron's servers stopped, as you have said, until you have mended these, since OVN is unread"
    LOCKED = "VMs locked, because something about them is unknown, seems gone or could not be restored"
    GONE = "Seemingly gone, but kept and held (gone.txt has this list, for `--delete`)"
    DISABLED = "Hosts disabled, because they have not reported or have less room than nova knows"
    RANGES = "Ranges withheld, because their unused addresses are not proven free"
    PREFIXES = "Prefixes withheld from subnet pools, because a newer subnet has them, or may have"
    SEGMENTS = "Segments withheld, because a host that has not reported may use one. No network can be created"
    HELD_ADDRESSES = "Addresses withheld one by one (`rollcall release` frees the reserved ones)"
    HELD_PORTS = "Spare ports withheld, because a VM that is not recorded may have them"
    STAND_INS = "Stand-in ports, which keep DHCP serving guests whose own port cannot be written"
    HELD_VOLUMES = "Volumes put in maintenance, because they may be attached unseen, seem gone or are not understood"
    DETACHED = "Detached volumes put in maintenance, because no machine shows their owner (see release-volumes.sql)"
    HELD_RULES = "Security rules withheld, since no host confirms whom they admit (withheld/PROJECT.sql puts them back)"
    SAFE = "Given a safe value, because no machine shows the true one (restore-flags.sql puts the dump's back)"
    LIFTED = "No longer withheld"
    LOST = "Not recovered: these need your attention"
    REGROUPED = "Ports whose host enforces rules that their groups in the dump lack. A new group has those"
    UNCONFIRMED = "Kept as in the dump, though no machine shows them: each may have been changed or deleted since"
    DELETED = "Marked deleted, because they are on no machine and you approved it"
    ADDED = "Added"
    CORRECTED = "Corrected"

    def headed(self, text: str) -> str:
        """Return a line of the report with the first words of its heading, so that it can stand alone."""
        return f"{self.value.split(',')[0].split(' (')[0]}: {text}"


class Doubt(Enum):
    """Why a VM is locked."""

    UNKNOWN = auto()  # Until a later repair knows better.
    INEXACT = auto()  # Its record would not give the same guest. Until an operator unlocks it.
    LEFTOVER = auto()  # Its record is right, but for a port or volume that it seems to have no more. Not put in ERROR.


@dataclass(frozen=True, slots=True)
class Server:
    """A VM that nova has after the repair, and that an agent has reported."""

    fact: Fact
    host: str  # As OpenStack names it.
    cell: Database
    project: str
    user: str
    zone: str
    is_new: bool  # The dump has no current row for it.
    is_half_built: bool = False  # The dump has it from before its first launch.
    is_behind: bool = False  # Its host may have been isolated or held since an earlier repair, and lag the dump.


@dataclass(frozen=True, slots=True)
class Withheld:
    """A project's security rules that no host confirms."""

    lines: list[str]  # For its owner.
    script: Script  # Puts them back.


@dataclass
class Work:
    evidence: Evidence
    databases: Databases
    gone: Gone
    northbound: Running | None = None
    script: Script = field(default_factory=Script)
    # Gives detached volumes back to the projects that the dump names.
    release: Script = field(default_factory=lambda: Script(is_for_editing=True))
    undo: Script = field(default_factory=lambda: Script(is_for_editing=True))  # Takes the safe values back.
    withheld: dict[str, Withheld] = field(default_factory=dict)  # By project.
    is_verifying: bool = False  # The databases are a repair's result, so no group is inferred again.
    firewalls: Firewalls | None = None  # Found while it `is_verifying`.
    findings: dict[Topic, list[str]] = field(default_factory=lambda: defaultdict(list))
    entries: dict[tuple[str, str, str], Entry] = field(default_factory=dict)  # By kind, id and field.
    servers: dict[str, Server] = field(default_factory=dict)
    deleted: dict[str, Database] = field(default_factory=dict)  # The VMs that this repair marks deleted, by cell.
    restored: set[str] = field(default_factory=set)  # Those that the dump has as deleted, and that are no more.
    doubts: dict[str, dict[str, Doubt]] = field(default_factory=dict)  # By VM, then by reason.
    # Waits for the VMs that a branch doubts. Of one that is not in `servers`, `doubts` has all.
    doubted_aside: Callable[[], Container[str]] = frozenset
    crowded: dict[str, str] = field(default_factory=dict)  # Hosts on which a VM takes more than its record says.
    stopped: dict[str, tuple[str, str]] = field(default_factory=dict)  # What `keep_stopped` was given.
    spent: object = None  # What the rules are done with, and is too large to free on the way.
    leaps: int = (
        1  # How often a revision has been advanced, at least, if it is older than the last repair that was used.
    )

    @cached_property
    def drivers(self) -> set[Driver]:
        """Those of neutron's that the repair knows, and that the cloud uses."""
        neutron = self.databases.one("neutron")
        has_ovs = OVS_AGENT in neutron.column(schema.Agent, "agent_type")
        return {driver for driver, is_used in ((Driver.OVS, has_ovs), (Driver.OVN, uses_ovn(neutron))) if is_used}

    @property
    def is_all_in_ovn(self) -> bool:
        """Whether the northbound database shows all of the network, so that `verify` can compare all of it."""
        return self.northbound is not None and self.drivers == {Driver.OVN}

    def doubt(self, vm: str, doubt: Doubt, why: str) -> None:
        self.doubts.setdefault(vm, {})[why] = doubt

    def is_in_doubt(self, vm: str) -> bool:
        return vm in self.doubts or (vm in self.servers and vm in self.doubted_aside())

    def writer(self, database: Database) -> Writer:
        return Writer(self.script, database.name)

    def note(self, topic: Topic, text: str, *entries: list[Entry]) -> None:
        """Add a line to report.txt, and to report.json the entries that it explains."""
        self.findings[topic].append(text)
        self.state(topic.headed(text), *entries)

    def state(self, why: str, *entries: list[Entry]) -> None:
        """Add entries to report.json alone. Each replaces any earlier one for its field."""
        for entry in (entry for some in entries for entry in some):
            self.entries[entry.kind, entry.id, entry.field] = msgspec.structs.replace(entry, why=why)

    def keep_stopped(self, text: str, host: str = "", daemon: str = "") -> None:
        """Note what neutron would change: on this host, or wherever this daemon runs, or else anywhere."""
        self.note(Topic.KEEP_STOPPED, text)
        self.stopped[text] = host, daemon

    def change(self, topic: Topic, text: str, *entries: list[Entry]) -> None:
        """Note a change, and head its statements with the same words."""
        self.note(topic, text, *entries)
        self.script.about(topic.headed(text))

    def is_settled(self, vm: str, table: str) -> bool:
        """Whether we see all the ports, or attachments, that the VM has."""
        fact = self.servers[vm].fact if vm in self.servers else Fact()
        return fact.live and table not in fact["unsure"].split()


def is_derived(row_id: str) -> bool:
    """Whether a repair made the row. OpenStack's own UUIDs are of version 4."""
    return row_id[14:15] == "5"


def is_provisioned(port: str) -> bool:
    """Whether `rollcall provision` made the port. Only its UUIDs are of version 8."""
    return port[14:15] == "8" and bool(re.fullmatch(UUID, port))


def derived_id(*parts: str) -> str:
    """A UUID for a row whose own is lost. The same input gives the same script, so two can be compared."""
    return str(uuid.uuid5(uuid.NAMESPACE_OID, "\0".join(("rollcall", *parts))))


def stand_in_id(network: str, mac: str) -> str:
    """Return the id of the port that stands in for a guest's."""
    return derived_id("stand-in", network, mac)
