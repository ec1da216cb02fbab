"""Reads the dump's groups, what earlier repairs have made of them, and how much is known of each port."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import StrEnum

from rollcall.backup.openstack import schema
from rollcall.model.ids import LEAP
from rollcall.openstack.firewall.model import Model, Recent
from rollcall.openstack.firewall.rules import Rule, View
from rollcall.openstack.firewall.tables import Tables, rule_of
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.work import MARK, Work, derived_id, is_derived


class Kind(StrEnum):
    """Of the groups that a repair makes. Each one's id follows from this, so the database itself lists them."""

    RULES = "security group"  # It has rules that a host enforces.
    PROVISIONAL = "member"  # Those for listed addresses that no group could stand for. Each repair judges them anew.
    LIST = "list"  # It has no rules, and its members are the ports that a host lists.
    COPY = "withheld"  # It has the rules of a group that an unseen port is kept out of.


def group_id(kind: Kind, project: str, rules: set[Rule], *, is_stateless: bool) -> str:
    """Return the id of the group that a repair makes for these rules."""
    return derived_id(kind, project, *map(str, sorted(rules)), *["stateless"] * is_stateless)


def copy_of(group: str) -> str:
    """Return the id of the group's copy for unseen ports."""
    return derived_id(Kind.COPY, group)


class Dumped:
    """The groups as the dump has them."""

    def __init__(self, work: Work) -> None:
        neutron = work.databases.one("neutron")
        self.default = {row.project_id: row.security_group_id for row in neutron.rows(schema.DefaultSecurityGroup)}
        self.projects = {row.id: row.project_id for row in neutron.rows(schema.SecurityGroup)}
        self.stateless = {row.id for row in neutron.rows(schema.SecurityGroup) if row.stateful == "0"}
        self.is_secured = {row.port_id: row.port_security_enabled != "0" for row in neutron.rows(schema.PortSecurity)}
        self.rows: dict[str, dict[Rule, list[schema.SecurityRule]]] = defaultdict(dict)  # By group.
        for row in neutron.rows(schema.SecurityRule):
            self.rows[row.security_group_id].setdefault(rule_of(row), []).append(row)
        self.named = {rule.group for rules in self.rows.values() for rule in rules}
        self.groups: dict[str, frozenset[str]] = defaultdict(frozenset)  # By port.
        for binding in neutron.rows(schema.GroupBinding):
            self.groups[binding.port_id] |= {binding.security_group_id}
        self.copies = {copy: group for group in self.projects if (copy := copy_of(group)) in self.projects}
        self.provisional = set(filter(self._is_provisional, filter(is_derived, self.projects.keys() - self.named)))
        self.provisional_rules: dict[str, frozenset[Rule]] = defaultdict(frozenset)  # By project.
        for group in self.provisional:
            self.provisional_rules[self.projects[group]] |= frozenset(self.rows[group])

    def is_ours(self, group: str) -> bool:
        """Return whether a repair made the group and each of its rules."""
        return is_derived(group) and all(is_derived(row.id) for rows in self.rows[group].values() for row in rows)

    def _is_provisional(self, group: str) -> bool:
        project, is_stateless = self.projects[group], group in self.stateless
        return group == group_id(Kind.PROVISIONAL, project, set(self.rows[group]), is_stateless=is_stateless)


@dataclass
class Scene:
    """What the groups are settled from. A port that is neither running nor unseen passes no traffic now."""

    dumped: Dumped
    model: Model
    projects: dict[str, str]  # Of the ports of reported VMs that can have groups.
    past: dict[str, View]  # What stopped VMs' ports passed. The dump may be newer.
    newer: set[str]  # The ports that the dump lacks.
    guessed: set[str]  # Those of them that have the default group, since nothing shows their own.
    stand_ins: set[str]
    unseen: set[str]  # These may be running, on a host that is silent or whose rules are unread.
    astray: set[str]  # Those of them that have left the host which the dump gives them. Most have been deleted.
    unread: set[str]  # The running ports whose rules are unread.
    stopped: set[str]  # The ports of stopped VMs that hosts report.
    named: set[str]  # The ports whose groups OVN names.
    gone: set[str]  # No host has these.
    locked: set[str]  # The ports that no host reports, of VMs that are locked.
    deleted: set[str]  # Those of VMs that this repair marks deleted.
    in_use: Callable[[], set[str]] | None  # Returns the addresses that guests use. None if one is unseen.
    lifted: set[tuple[str, str]] = field(default_factory=set)  # Each a port that is back from a copy, and the group.

    @property
    def tables(self) -> Tables:
        return self.model.tables

    def is_dormant(self, port: str) -> bool:
        """Return whether it is a VM's or a spare port, and passes no traffic now."""
        return port not in self.model.running and port not in self.unseen and port not in self.stand_ins

    def is_of_a_gone_vm(self, port: str) -> bool:
        """Return whether the port has probably been deleted with its VM."""
        return port in self.gone and (port in self.locked or port in self.deleted)

    def is_vacant(self, project: str, peer: str) -> bool:
        """Return whether it is an address that the cloud may give out, and that surely nobody has."""
        return self.in_use is not None and self.tables.places.is_vacant(project, peer) and peer not in self.in_use()

    def lift(self) -> None:
        """Put the ports that an earlier repair kept out of groups back into them, to be judged anew."""
        for copy, group in self.dumped.copies.items():
            for port in list(self.tables.ports[copy]):
                if group not in self.tables.groups[port]:  # Else it has been put back by hand.
                    self.lifted.add((port, group))
                self.tables.leave(port, copy)
                self.tables.join(port, group)


def may_be_running(work: Work, port: schema.Port) -> bool:
    """Return whether the port may pass traffic now."""
    evidence, fact = work.evidence, work.evidence.ports.get(port.id, Fact())
    if fact.reported:
        return evidence.is_in_use(fact) and not (fact["cut_off"] == "true" and port.admin_state_up == "0")
    if port.device_owner.partition(":")[0] not in ("", "compute"):  # No agent need report it.
        return True
    has_vm = bool(port.device_id) and evidence.has_blind_spot
    return not fact.absent and (has_vm or (fact["state"] == "unknown" and bool(fact["vm"])))


def has_left_its_host(work: Work, port: schema.Port) -> bool:
    """Return whether it is a VM's port that no host reports, though the one that the dump gives it has answered."""
    evidence, fact = work.evidence, work.evidence.ports.get(port.id, Fact())
    has_answered = evidence.hosts.get(fact["host"], Fact()).live and fact["host"] not in evidence.dark
    return has_answered and not fact.reported and port.device_owner.startswith("compute:")


def made_since_the_last_repair(work: Work) -> Recent:
    """Return what an isolated host cannot know of. Each repair advances all revisions, so theirs are lower."""
    neutron = work.databases.one("neutron")
    older = {row.id for row in neutron.rows(schema.Standard) if int(row.revision_number) >= LEAP * work.leaps}
    rules = (row for row in neutron.rows(schema.SecurityRule) if row.standard_attr_id not in older)
    ports = {row.id for row in neutron.rows(schema.Port) if row.standard_attr_id not in older}
    ports -= {port for port in ports if work.evidence.ports.get(port, Fact()).absent}
    groups = {row.id for row in neutron.rows(schema.SecurityGroup) if row.standard_attr_id not in older}
    return Recent({(row.security_group_id, rule_of(row)) for row in rules}, ports, groups)


def doubted_before(work: Work) -> set[str] | None:
    """Return the ports of the VMs that an earlier repair locked, or None if the dump has had no repair."""
    neutron = work.databases.one("neutron")
    if all(int(revision) < LEAP for revision in neutron.column(schema.Standard, "revision_number")):
        return None
    notes = (row for cell in work.databases.all("nova") for row in cell.current(schema.SystemMetadata))
    vms = {row.instance_uuid for row in notes if row.key == MARK}
    return {row.id for row in neutron.rows(schema.Port) if row.device_id in vms}
