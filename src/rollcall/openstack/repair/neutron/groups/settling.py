"""Decides which of the dump's memberships and rules stand.

A running port keeps a group only if the forward model finds that it admits no more than the port's host does.
Any other port, and any that is made later, is opened to no outsider whom no running port confirms.
"""

from collections import defaultdict
from functools import cache

from rollcall.openstack.firewall.model import Gain
from rollcall.openstack.firewall.rules import Rule, View
from rollcall.openstack.repair.neutron.groups import members
from rollcall.openstack.repair.neutron.groups.exact import Exact
from rollcall.openstack.repair.neutron.groups.newer_rules import unproven_gains
from rollcall.openstack.repair.neutron.groups.plan import Departure, Doubted, HeldOut, Plan
from rollcall.openstack.repair.neutron.groups.reading import Kind, Scene


def settle(scene: Scene, *, withholds: bool) -> Plan:
    """Change the scene's tables to what the repair is to write. With `withholds`, what nothing confirms goes too."""
    scene.lift()
    settling = _Settling(Plan(scene, withholds))
    settling.follow_lists()
    settling.compare_stopped_ports()
    settling.drop_deleted_rules()
    settling.leave_unshown_groups()
    settling.withhold_newer_rules()
    settling.leave_wider_groups()
    settling.exact.give_stopped_ports_their_rules()
    if withholds:
        settling.withhold_unconfirmed()
        settling.leave_wider_groups()
    settling.exact.give_running_ports_their_rules()
    if scene.model.gains():  # A rule that a port has got can show that its host has forgotten nobody.
        settling.leave_wider_groups()
        settling.exact.give_running_ports_their_rules()
    return settling.plan


def admits_outsiders(group: str, rule: Rule) -> bool:
    """Return whether the group's rule opens its ports to anyone but its own members."""
    return rule.direction == "ingress" and rule.group != group


class _Settling:
    def __init__(self, plan: Plan) -> None:
        self.scene, self.model, self.tables, self.plan = plan.scene, plan.scene.model, plan.scene.tables, plan
        self.lists = members.find_lists(self.scene)
        self.exact = Exact(self.plan, self.lists)
        self._joined: set[tuple[str, str]] = set()  # Each a port, and a group that the dump does not give it.

    def follow_lists(self) -> None:
        """Put each port in the groups whose lists have it, and in no other that has a list."""
        self.plan.unpaired = members.former_pairs(self.scene, self.lists)
        for port, pair in self.plan.unpaired:
            self.tables.unpair(port, pair)
        for port, group in sorted(members.former_members(self.scene, self.lists)):
            self._evict(port, group)
        self._joined = members.newer_members(self.scene, self.lists)
        for port, group in self._joined:
            self.tables.join(port, group)
        for port, group in sorted(members.refused_members(self.scene)):
            self._evict(port, group)

    def _evict(self, port: str, group: str) -> None:
        self.tables.leave(port, group)
        if (port, group) in self._joined:
            return
        self.plan.departures.append(Departure(port, group))
        if port in self.scene.unseen:
            self.tables.join(port, self.plan.copy(group))
        elif port in self.model.running:
            self.exact.note_leaving(port, self.tables.rules[group])
        elif not self.scene.is_of_a_gone_vm(port):
            self._keep_egress(port, group)

    def _keep_egress(self, port: str, group: str) -> frozenset[str]:
        if not (rules := {rule for rule in self.tables.rules[group] if rule.direction == "egress"}):
            return frozenset()
        self.tables.join(port, kept := self._group_like(group, rules))
        return frozenset([kept])

    def _group_like(self, group: str, rules: set[Rule]) -> str:
        dumped, made = self.scene.dumped, self.plan.made.get(group)
        project = made.project if made else dumped.projects.get(group, "")
        return self.plan.group_with(Kind.RULES, project, rules, is_stateless=group in dumped.stateless)

    def compare_stopped_ports(self) -> None:
        """Note the traffic that a port of the dump passed when its VM stopped, and that its groups lack."""
        for port, view in sorted(self.scene.past.items()):
            rules = self.model.rules_of(self.tables.groups[port])
            for flow, peers in self.model.losses(view, rules) if port not in self.scene.newer else ():
                is_for_a_group = any(rule.group and rule.is_part_of([flow.traffic]) for rule in rules)
                self.plan.lacking.append((port, flow.traffic._replace(remote=min(peers)), is_for_a_group))

    def drop_deleted_rules(self) -> None:
        """Withhold each rule that a port lacks although its group's list has the port."""
        listed = members.listed_members(self.scene, self.lists) - self._joined
        gains = [(port, gain) for port, its in self.model.gains().items() for gain in its]
        lacking: dict[tuple[str, Rule], set[str]] = defaultdict(set)
        for port, gain in gains:
            lacking[gain.group, gain.rule].add(port)

        @cache
        def is_enforced(group: str, rule: Rule) -> bool:
            return any(port in self.model.running for port in self.tables.ports[group] - lacking[group, rule])

        def has_left(gain: Gain) -> bool:  # Then the list is out of date, or is another group's.
            return gain.is_absent and bool(gain.rule.group) and is_enforced(gain.group, gain.rule)

        listed -= {(port, gain.group) for port, gain in gains if has_left(gain)}
        doubted = {}
        for port, gain in (each for each in gains if (each[0], each[1].group) in listed):
            if not is_enforced(gain.group, gain.rule):
                if gain.is_absent or gain.rule.group != gain.group:
                    doubted[gain.group, gain.rule] = Doubted.DELETED
            elif gain.is_absent and not self.model.running[port].view.is_behind:
                doubted[gain.group, gain.rule] = Doubted.DISPUTED
        for group in sorted({group for group, _ in doubted}):
            rules = {rule for rule in self.tables.rules[group] if (group, rule) in doubted}
            self.tables.rules[group] -= rules
            for port in sorted(self.tables.ports[group]):
                if port in self.scene.unseen:  # It keeps them until its own host has been heard.
                    self.tables.join(port, self._group_like(group, rules))
                elif port in self.model.running:
                    self.exact.note_leaving(port, rules)
        self.plan.rules_withheld |= doubted

    def leave_wider_groups(self) -> None:
        """Take running ports out of the groups that would admit more. Each that leaves narrows the rules of others."""
        while gains := [(port, gain) for port, its in sorted(self.model.gains().items()) for gain in its]:
            plain = [(port, gain) for port, gain in gains if gain.is_absent and not gain.rule.group]
            absent = plain or [(port, gain) for port, gain in gains if gain.is_absent]
            first = absent or [(port, gain) for port, gain in gains if (port, gain.group) in self._joined]
            if not first and (disputed := members.disputed_members(self.scene, gains)):
                for port, group in sorted(disputed):
                    self._evict(port, group)
                continue
            for port, gain in first or gains:
                self._leave(port, gain.group, gain.rule)

    def leave_unshown_groups(self) -> None:
        """Take running ports out of the groups whose rule they lack, though a wider one hides that.

        A listed port stays, unless it has no trace of a list that another member has. Lists can keep one that has left.
        """
        listed = members.listed_members(self.scene, self.lists)

        @cache
        def hidden(view: View, group: str) -> list[Rule]:
            rules = (rule for rule in sorted(self.tables.rules[group]) if self.model.admitted(view, rule)[1])
            passed = (rule for rule in rules if not self.model.unenforced(view, group, rule))
            return [rule for rule in passed if not self._confirms(view, group, rule)]

        @cache
        def views_in(group: str) -> set[View]:
            return {self.model.running[port].view for port in self.tables.ports[group] if port in self.model.running}

        @cache
        def lacked_lists(view: View, group: str) -> list[Rule]:
            traces = [*view.idle, *(flow.traffic for flow in view.flows if flow.is_list)]
            rules = (rule for rule in hidden(view, group) if rule.group)
            lacked = (rule for rule in rules if not self.model.admitted(view, rule)[0].is_part_of(traces))
            return [rule for rule in lacked if any(self.exact.shows(other, rule) for other in views_in(group))]

        found = [
            (port, group, rule)
            for port, (_, view) in sorted(self.model.running.items())
            for group in sorted(self.tables.groups[port] - self.scene.dumped.provisional)
            for rule in (lacked_lists if (port, group) in listed else hidden)(view, group)[:1]
        ]
        for port, group, rule in found:
            self._leave(port, group, rule)

    def withhold_newer_rules(self) -> None:
        """Keep isolated ports out of the groups whose newer rules would open them on the dump's word alone."""
        for port, group in sorted(unproven_gains(self.scene, self.lists, self.exact)):
            self.tables.leave(port, group)
            if (port, group) not in self._joined:
                self.plan.held_out.append(HeldOut(port, group, frozenset()))
                self.exact.note_leaving(port, self.tables.rules[group])

    def _leave(self, port: str, group: str, rule: Rule) -> None:
        if group in self.tables.groups[port]:
            self.tables.leave(port, group)
            if (port, group) not in self._joined:
                self.plan.departures.append(Departure(port, group, rule))
                self.exact.note_leaving(port, self.tables.rules[group])

    def withhold_unconfirmed(self) -> None:
        """Withhold the rules, and the memberships, by which others would reach a VM that starts."""
        scene, listed, running = self.scene, members.listed_members(self.scene, self.lists), self.model.running
        for group in sorted({*scene.dumped.projects, *self.tables.ports}):
            ports = self.tables.ports[group]
            views = {(running[port].view, self.tables.groups[port]) for port in ports if port in running}
            is_dumps = group in scene.dumped.projects and not scene.dumped.is_ours(group)
            if may_lose_rules := is_dumps and ports & scene.unseen <= scene.astray:
                self._withhold_rules(group, {view for view, _ in views})
            if not (dormant := sorted(filter(scene.is_dormant, ports - scene.locked))):
                continue
            is_open = bool(self._opening(group))
            for port in (each for each in dormant if (each, group) not in listed and each not in scene.named):
                if is_open or (port in scene.guessed and group == scene.dumped.default.get(scene.projects[port])):
                    self._hold_out(port, group)
            if may_lose_rules and not views:  # Running ports admit those who are left by this group, so they stay.
                for rule in self._opening(group):
                    self._withhold(group, rule)
            elif not all(self._is_sure(views, group, rule) for rule in self._opening(group)):
                for port in [each for each in dormant if each in ports]:
                    if port in scene.stopped:  # A lock keeps its place in the group, by which running ports admit it.
                        self.plan.unsure.append((port, group))
                    else:
                        self._hold_out(port, group)
        self._keep_rules_of_unseen_ports()

    def _keep_rules_of_unseen_ports(self) -> None:
        """Give the ports that may have moved to a silent host the rules that are withheld from their groups."""
        withheld = defaultdict(set)
        for (group, rule), doubted in self.plan.rules_withheld.items():
            if doubted is Doubted.UNCONFIRMED:
                withheld[group].add(rule)
        for port in sorted(self.scene.astray):
            for group in sorted(self.tables.groups[port] & withheld.keys()):
                self.tables.join(port, self._group_like(group, withheld[group]))

    def _hold_out(self, port: str, group: str) -> None:
        self.tables.leave(port, group)
        self.plan.held_out.append(HeldOut(port, group, self._keep_egress(port, group)))

    def _opening(self, group: str) -> list[Rule]:
        """Return the rules by which the group lets anyone reach one of its ports."""
        rules = (rule for rule in self.tables.rules.get(group, ()) if rule.direction == "ingress")
        is_shared = len(self.tables.ports[group]) > 1
        return [
            rule
            for rule in rules
            if rule.group != group or (is_shared and self.tables.members(group, rule.version, is_hybrid=False))
        ]

    def _withhold_rules(self, group: str, views: set[View]) -> None:
        for rule in sorted(self.tables.rules[group]):
            if not any(self._confirms(view, group, rule) for view in views):
                is_hidden = any(self.model.admitted(view, rule)[1] for view in views)  # Another rule passes as much.
                if is_hidden or admits_outsiders(group, rule):
                    self._withhold(group, rule)

    def _withhold(self, group: str, rule: Rule) -> None:
        self.plan.rules_withheld[group, rule] = Doubted.UNCONFIRMED
        self.tables.rules[group].remove(rule)

    def _confirms(self, view: View, group: str, rule: Rule) -> bool:
        return self.exact.shows(view, rule) or (view.is_behind and (group, rule) in self.model.recent.rules)

    def _is_sure(self, views: set[tuple[View, frozenset[str]]], group: str, rule: Rule) -> bool:
        """Return whether a running member shows the rule, and can have it from no other group."""
        return any(
            self._confirms(view, group, rule)
            and not rule.is_part_of(each for each in self.model.rules_of(own - {group}) if each.remote == rule.remote)
            for view, own in views
        )
