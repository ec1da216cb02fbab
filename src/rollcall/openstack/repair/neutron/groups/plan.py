"""What a repair has decided about groups. The memberships themselves are in the scene's tables."""

from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from rollcall.openstack.firewall.rules import Rule
from rollcall.openstack.repair.neutron.groups.reading import Kind, Scene, copy_of, group_id
from rollcall.openstack.repair.work import derived_id


class Made(NamedTuple):
    kind: Kind
    project: str
    is_stateless: bool


class Departure(NamedTuple):
    port: str
    group: str
    rule: Rule | None = None  # The one that its host does not enforce. Else no host has the port in the group.


class Doubted(Enum):
    """Why a rule is withheld."""

    UNCONFIRMED = "no running port confirms it"
    DISPUTED = "a member's host does not enforce it, though another's does"
    DELETED = "its members' hosts do not enforce it"


class HeldOut(NamedTuple):
    """A port that is kept out of a group which would open it to others, since no host bears that out."""

    port: str
    group: str
    instead: frozenset[str]  # The groups that give it that one's rules for egress.


@dataclass
class Plan:
    scene: Scene
    withholds: bool = False  # Hosts' flows are all that tells of groups, so what they do not confirm is withheld.
    made: dict[str, Made] = field(default_factory=dict)  # No group names a later one.
    departures: list[Departure] = field(default_factory=list)
    rules_withheld: dict[tuple[str, Rule], Doubted] = field(default_factory=dict)  # By group and rule.
    held_out: list[HeldOut] = field(default_factory=list)
    unpaired: set[tuple[str, str]] = field(default_factory=set)  # Each a port and a pair that it loses.
    unsure: list[tuple[str, str]] = field(default_factory=list)  # A stopped port, and a group that may be too open.
    lacking: list[tuple[str, Rule, bool]] = field(default_factory=list)  # What a stopped port had, and if for a group.
    recovered: set[tuple[str, str]] = field(default_factory=set)  # A port, and a group with rules that it enforces.
    unnamed: set[tuple[str, Rule]] = field(default_factory=set)  # A port's newer rule for a group with no address.
    vacant: set[str] = field(default_factory=set)  # Listed addresses that get no rule.
    admitted: set[tuple[str, str]] = field(default_factory=set)  # Each a project, and a listed address that gets one.

    def group_with(self, kind: Kind, project: str, rules: set[Rule], *, is_stateless: bool) -> str:
        """Return a group with just these rules. Ports that need the same ones share it."""
        group = group_id(kind, project, rules, is_stateless=is_stateless)
        # Its owner may have changed it since, or have named it in a rule, which would then admit the port.
        while self._exists(group) and (self.scene.tables.rules[group] != rules or group in self.scene.dumped.named):
            group = derived_id(group)
        return self._make(group, Made(kind, project, is_stateless), rules)

    def list_of(self, ports: set[str], project: str, *, is_stateless: bool) -> str:
        """Return a group with just these members, and no rules."""
        tables, group = self.scene.tables, derived_id(Kind.LIST, project, *sorted(ports))
        while self._exists(group) and (
            tables.rules[group] or not ports - self.scene.stand_ins <= tables.ports[group] <= ports
        ):  # Its owner has changed it since. Stand-ins are made anew by each repair, and join it again.
            group = derived_id(group)
        for port in ports - tables.ports[group]:
            tables.join(port, group)
        return self._make(group, Made(Kind.LIST, project, is_stateless), set())

    def copy(self, group: str) -> str:
        """Return a group with the rules that the dump gives this one. Its id tells a later repair which that is."""
        dumped = self.scene.dumped
        made = Made(Kind.COPY, dumped.projects.get(group, ""), group in dumped.stateless)
        return self._make(copy_of(group), made, set(dumped.rows[group]))

    def kind_of(self, group: str) -> Kind | None:
        """Return the group's kind, if this repair makes it."""
        return self.made[group].kind if group in self.made else None

    def _exists(self, group: str) -> bool:
        dumped = self.scene.dumped
        is_deleted = group in dumped.copies and group not in dumped.named  # A rule that names it would go with it.
        return group in self.made or (group in dumped.projects and not is_deleted)

    def _make(self, group: str, made: Made, rules: set[Rule]) -> str:
        if not self._exists(group):
            self.made[group], self.scene.tables.rules[group] = made, set(rules)
            self.scene.dumped.stateless |= {group} if made.is_stateless else set()
        return group
