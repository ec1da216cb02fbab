"""Gives a port exactly the rules that its host enforces and its groups lack, with listed members as ports."""

from collections import defaultdict
from collections.abc import Iterable
from functools import cache

from rollcall.openstack.firewall.model import Loss
from rollcall.openstack.firewall.rules import ANYONE, VIA, WORLD, Flow, Peers, Rule, View, remote_of, unpassed
from rollcall.openstack.repair.neutron.groups import members
from rollcall.openstack.repair.neutron.groups.plan import Plan
from rollcall.openstack.repair.neutron.groups.reading import Kind
from rollcall.openstack.repair.work import is_derived


class Exact:
    def __init__(self, plan: Plan, lists: members.Lists) -> None:
        self.plan, self.lists = plan, lists
        self.scene, self.model, self.tables = plan.scene, plan.scene.model, plan.scene.tables
        self._left: dict[str, frozenset[Rule]] = defaultdict(frozenset)  # By port, its former rules that name a group.

    def note_leaving(self, port: str, rules: Iterable[Rule]) -> None:
        """Remember rules that the port loses. It keeps those for a group that its host shows."""
        self._left[port] |= {rule for rule in rules if rule.group}

    def shows(self, view: View, rule: Rule) -> bool:
        """Return whether the view has this very rule, and not only another that passes as much."""
        traffic, peers = self.model.admitted(view, rule)
        if not peers:
            return traffic.is_part_of(view.idle)
        if not rule.group or peers == {ANYONE} or view.own:
            if view.is_hybrid and traffic[:4] == ("ingress", "6", "58", "134"):  # Its agent reports no such rule.
                return True
            alike = [flow for flow in view.flows if traffic.is_like(flow.traffic)]
            return all(traffic.is_within(it.traffic for it in alike if it.peers.listed == {to}) for to in peers)
        known = self.lists.every.get(rule.group, ())
        lists = (flow for flow in view.flows if flow.is_list and (flow.peers in known or flow.peers.listed == peers))
        return traffic.is_part_of(flow.traffic for flow in lists)

    def give_stopped_ports_their_rules(self) -> None:
        """Give the newer ports of stopped VMs what they passed. Rules for ingress are apart, to be withheld."""
        for port, view in sorted(self.scene.past.items()):
            needed = (
                self._needed(view, self.tables.groups[port], frozenset(), frozenset())
                if port in self.scene.newer
                else {}
            )
            for kind, rules in needed.items():
                for direction in ("egress", "ingress"):
                    self._give(port, view, kind, {rule for rule in rules if rule.direction == direction})

    def give_running_ports_their_rules(self) -> None:
        """Make the model equal each running port's flows. No group of its admits more than those by now."""
        dumped, needed, unnamed = self.scene.dumped, cache(self._needed), cache(self._unnamed)
        is_needless = cache(self._is_needless)
        for port, (_, view) in sorted(self.model.running.items()):
            needless = frozenset[Rule]()
            for group in sorted(filter(is_derived, self.tables.groups[port])):
                if group in dumped.provisional or self.plan.kind_of(group) is Kind.PROVISIONAL:
                    self.tables.leave(port, group)
                elif group in dumped.projects and is_needless(view, self.tables.groups[port], group):
                    self.tables.leave(port, group)
                    needless |= self.tables.rules[group]
            for kind, rules in needed(view, self.tables.groups[port], self._left[port], needless).items():
                self._give(port, view, kind, rules)
            if view.memberless and not view.is_behind:
                self.plan.unnamed.update((port, rule) for rule in unnamed(view, self.tables.groups[port]))

    def _give(self, port: str, view: View, kind: Kind, rules: set[Rule]) -> None:
        if rules:
            group = self.plan.group_with(kind, view.project, rules, is_stateless=self._is_stateless(port, view))
            self.tables.join(port, group)
            if group not in self.scene.dumped.groups.get(port, ()):
                self.plan.recovered.add((port, group))

    def _is_stateless(self, port: str, view: View) -> bool:
        return view.is_stateless or (not view.is_hybrid and bool(members.is_stateless(self.scene, port)))

    def _is_needless(self, view: View, own: frozenset[str], group: str) -> bool:
        """Return whether a repair made the group for some members, whom the port's other groups admit by now."""
        dumped, rules = self.scene.dumped, self.tables.rules.get(group, ())
        if not (rules and dumped.is_ours(group)) or group in dumped.named:
            return False
        if not all(dumped.is_ours(rule.group) if rule.group else rule.remote for rule in rules):
            return False
        others = self.model.rules_of(own - {group})
        lists = {rule for rule in others if rule.group and any(each.is_part_of([rule]) for each in rules)}
        admitted = (self.model.admitted(view, rule) for rule in lists)
        flows = [Flow(traffic, Peers(peers)) for traffic, peers in admitted]
        return not any(unpassed(*self.model.admitted(view, rule), flows) for rule in rules)

    def _needed(
        self, view: View, groups: frozenset[str], left: frozenset[Rule], needless: frozenset[Rule]
    ) -> dict[Kind, set[Rule]]:
        """Return the rules that the port needs besides its groups', by the kind of group that is to have them."""
        given = self.model.rules_of(groups)
        for flow, _ in self.model.unshown(view, given):  # It may be in a group that no list shows, beside older ports.
            sources = self.lists.sources.get((view.project, flow.traffic, flow.peers), set())
            left |= sources if len({rule.group for rule in sources}) == 1 else set()
        rules = {rule for rule in left - given if self.shows(view, rule) and not self.model.unenforced(view, "", rule)}
        provisional = set()
        for loss in self.model.unshown(view, given | rules | needless):
            flow, rest = loss
            if flow.is_list:
                rules |= (named := self._by_port(view, loss))
                rest = rest.difference(*(self.model.admitted(view, rule)[1] for rule in named))
                provisional |= self._by_address(view, flow, rest)
            else:
                rules |= {flow.traffic._replace(remote=remote_of(peer)) for peer in rest}
                if view.own:  # Without ipsets, any rule for an address may be for a member.
                    self.plan.admitted |= {(view.project, peer) for peer in rest if peer and "/" not in peer}
        return {Kind.RULES: rules, Kind.PROVISIONAL: provisional}

    def _by_port(self, view: View, loss: Loss) -> set[Rule]:
        """Return rules that name listed ports by a group. One for an address would admit its next owner."""
        traffic, listed = loss.flow.traffic, loss.flow.peers._replace(ranges=(), open_from=None)
        wanted = frozenset(peer.removeprefix(VIA) for peer in loss.peers)
        alike = defaultdict(set)
        for port in members.holders(self.scene, view.project, wanted):
            if not listed.lacks(self.tables.peers(port, traffic.version, is_hybrid=view.is_hybrid)):
                alike[bool(members.is_stateless(self.scene, port))].add(port)  # neutron lets no port have both kinds.
        groups = (self.plan.list_of(ports, view.project, is_stateless=kind) for kind, ports in sorted(alike.items()))
        return {traffic._replace(remote=f"@{group}") for group in groups}

    def _by_address(self, view: View, flow: Flow, peers: frozenset[str]) -> set[Rule]:
        """Return rules for the rest. No rule can admit just what a gateway forwards, and a vacant address gets none."""
        rules = set()
        for peer in (each for each in peers if not each.startswith(VIA) and each not in WORLD.values()):
            if self.scene.is_vacant(view.project, peer):
                self.plan.vacant.add(peer)
            else:
                rules.add(flow.traffic._replace(remote=remote_of(peer)))
                if "/" not in peer:
                    self.plan.admitted.add((view.project, peer))
        return rules

    def _unnamed(self, view: View, groups: frozenset[str]) -> list[Rule]:
        """Return the host's rules that admit nobody now, and that the port will lack. No host tells their group."""
        admitted = (self.model.admitted(view, rule) for rule in self.model.rules_of(groups) if rule.group)
        listed = frozenset[str]().union(*(flow.peers.listed for flow in view.flows if flow.is_list))
        idle = [traffic for traffic, peers in admitted if peers.isdisjoint(listed)]
        return [rule._replace(remote="@") for rule in view.idle if not rule.is_part_of(idle)]
