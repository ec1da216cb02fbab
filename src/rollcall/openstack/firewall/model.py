"""Compares what neutron's rows would admit to a running port with what its host admits now.

Flows lag behind the rows in three ways, which are no differences: they keep an address that no port has any more,
they lose a member that migrates away, and on an isolated host they lack what has been made since.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from typing import NamedTuple

from rollcall.openstack.firewall.rules import ANYONE, VIA, WORLD, Flow, Peers, Rule, View, peer_of, peers_of, unpassed
from rollcall.openstack.firewall.tables import IPIP, Tables

# neutron admits routers' advertisements without any rule, so hosts do not report that.
_ADVERTISEMENTS = Flow(Rule("ingress", "6", "58", "134", "", ""), peers_of(frozenset([ANYONE])))


class Running(NamedTuple):
    host: str
    view: View


class Gain(NamedTuple):
    """A rule that would admit peers whom the host refuses."""

    group: str
    rule: Rule
    peers: frozenset[str]
    is_absent: bool  # The host has no trace of the rule. Else it lacks only some of its peers.


class Loss(NamedTuple):
    """A flow, and those of its peers whom no rule would admit."""

    flow: Flow
    peers: frozenset[str]


class Recent(NamedTuple):
    """What has been made since the last repair."""

    rules: set[tuple[str, Rule]]  # Each with its group.
    ports: set[str]
    groups: set[str]


class _Witnesses(NamedTuple):
    whole: dict[Rule, frozenset[str]]  # By traffic, all that is in the lists which have every member.
    hosts: dict[str, str]  # By each one's own address.
    pairs: dict[str, frozenset[str]]  # Likewise, all the peers of one that has pairs.


class Model:
    def __init__(self, tables: Tables, running: Mapping[str, Running], recent: Recent) -> None:
        self.tables, self.running, self.recent = tables, running, recent
        self._refused = cache(_refused)

    def admitted(self, view: View, rule: Rule) -> tuple[Rule, frozenset[str]]:
        """Return the traffic that such a host passes for the rule, and with whom."""
        traffic = rule._replace(remote="")
        if rule.protocol == IPIP:  # iptables gets the name, which /etc/protocols knows as another protocol.
            traffic = traffic._replace(protocol="94" if view.is_hybrid else "4")
        if not rule.group:
            return traffic, frozenset([rule.remote and peer_of(rule.remote)])
        if view.is_hybrid and rule.group in self.tables.ranges:  # That firewall ignores an address group.
            return traffic, frozenset([ANYONE])
        members = self.tables.members(rule.group, rule.version, is_hybrid=view.is_hybrid)
        return traffic, members - view.own if view.own else members

    def unenforced(self, view: View, group: str, rule: Rule) -> Gain | None:
        """Return what the rule admits beyond the view, with no allowance for flows that lag."""
        traffic, wanted = self.admitted(view, rule)
        if not (refused := self._refused(view, traffic, wanted)):
            return None
        shown = [*view.idle, *(flow.traffic for flow in view.flows if flow.is_list)]
        return Gain(group, rule, refused, refused == wanted and not (rule.group and traffic.is_part_of(shown)))

    def gains(self) -> dict[str, list[Gain]]:
        """Return, for each running port that has any, the rules that would admit more than its host does."""

        @cache
        def of_groups(view: View, own: frozenset[str]) -> list[tuple[Gain, set[str] | None]]:
            rules = ((group, rule) for group in sorted(own) for rule in sorted(self.tables.rules.get(group, ())))
            found = (self.unenforced(view, group, rule) for group, rule in rules)
            older = (self._without_news(view, gain) if view.is_behind else gain for gain in found if gain)
            return [(gain, self._remembering(view, own, gain, witnesses)) for gain in older if gain.peers]

        witnesses, gains = cache(self._witnesses), dict[str, list[Gain]]()
        for port, (host, view) in self.running.items():
            for gain, hosts in of_groups(view, self.tables.groups[port]):
                if hosts is None or host in hosts:
                    gains.setdefault(port, []).append(gain)
        return gains

    def losses(self, view: View, rules: Iterable[Rule]) -> list[Loss]:
        """Return what the view passes and these rules would not, vacant addresses included."""
        admitted = (self.admitted(view, rule) for rule in rules)
        given = [Flow(traffic, peers_of(peers)) for traffic, peers in admitted]
        found = (Loss(flow, unpassed(flow.traffic, self._wanted(view, flow), given)) for flow in view.flows)
        return [loss for loss in found if loss.peers]

    def unshown(self, view: View, rules: Iterable[Rule]) -> list[Loss]:
        """Return the flows that these rules would not make, even if other rules of theirs pass as much."""
        admitted, found = [(rule, *self.admitted(view, rule)) for rule in rules], []
        for flow in view.flows:
            given = [
                Flow(traffic, Peers(peers))
                for rule, traffic, peers in admitted
                if traffic.protocol == flow.traffic.protocol and (flow.is_list or traffic.is_like(flow.traffic))
                if (ANYONE in peers) == (ANYONE in flow.peers.listed)
                if view.own or flow.is_list == (bool(rule.group) and ANYONE not in peers)
            ]
            found.append(Loss(flow, unpassed(flow.traffic, self._wanted(view, flow), given)))
        return [loss for loss in found if loss.peers]

    def rules_of(self, groups: Iterable[str]) -> set[Rule]:
        """Return all the rules of these groups."""
        return {rule for group in groups for rule in self.tables.rules.get(group, ())}

    def differences(self) -> Iterator[tuple[str, str]]:
        """Yield each running port whose traffic would change, with a sentence that lacks only its subject."""
        for port, gains in self.gains().items():
            for gain in gains:
                why = f"security group {gain.group} has a rule that its host does not enforce ({gain.rule})"
                yield port, f"would pass more than now: {why}"
        less = cache(lambda view, groups: list(self._less(view, groups)))
        for port, (_, view) in self.running.items():
            yield from ((port, why) for why in less(view, self.tables.groups[port]))

    def lag(self, view: View, groups: frozenset[str]) -> tuple[set[str], bool]:
        """Return the listed peers that the port will admit no more, and whether an isolated host has missed a gain."""
        lost = {peer for flow, peers in self.losses(view, self.rules_of(groups)) if flow.is_list for peer in peers}
        rules = ((group, rule) for group in groups for rule in self.tables.rules.get(group, ()))
        has_news = view.is_behind and any(self.unenforced(view, group, rule) for group, rule in rules)
        return lost, has_news

    def _less(self, view: View, groups: frozenset[str]) -> Iterator[str]:
        for flow, peers in self.losses(view, self.rules_of(groups)):
            if held := self._held(view, peers) if flow.is_list else sorted(peers):
                whom = (held[0] or "anyone") + f" and {len(held) - 1:,} more" * (len(held) > 1)
                yield f"would pass less than now: no rule admits {whom} ({flow.traffic})"

    def _held(self, view: View, peers: frozenset[str]) -> list[str]:
        return sorted(peer for peer in peers if not self.tables.places.is_vacant(view.project, peer))

    def _wanted(self, view: View, flow: Flow) -> frozenset[str]:
        """Return the flow's peers. For a `/0` in a list, that is what each listed member with such a pair forwards."""
        places, world, listed = self.tables.places, WORLD[flow.traffic.version], flow.peers.listed
        if world not in listed or view.is_hybrid:
            return listed
        holders = ((ip, port) for ip in listed - {world} for port in places.holders(view.project, ip))
        return listed | {
            VIA + ip for ip, port in holders if world in places.pairs.get(port, ()) and ip in places.fixed(port)
        }

    def _without_news(self, view: View, gain: Gain) -> Gain:
        if (gain.group, gain.rule) in self.recent.rules:
            return gain._replace(peers=frozenset())
        newer = self.recent.ports & self.tables.ports.get(gain.rule.group, set())
        news = (self.tables.peers(port, gain.rule.version, is_hybrid=view.is_hybrid) for port in newer)
        return gain._replace(peers=gain.peers.difference(*news))

    def _remembering(
        self, view: View, own: frozenset[str], gain: Gain, witnesses: Callable[[str, Rule], _Witnesses]
    ) -> set[str] | None:
        """Return the hosts that cannot have forgotten the members whom the view lacks, or None if no host can.

        Since 2025.1, neutron's agent drops a port that leaves its host from its lists. That explains a gain only in a
        group's rule for its own members, if another member has the rule whole, and if those who are missing have it
        too. Their own flows then bear out that they are members, whereas a list may keep one that has left.
        """
        if gain.rule.group != gain.group:
            return None
        whole, hosts, pairs = witnesses(gain.group, gain.rule)
        naming = (rule for rule in self.rules_of(own) if rule.group != gain.group and self.tables.rules.get(rule.group))
        others = (self.admitted(view, rule) for rule in naming)
        taken = [Flow(traffic, Peers(peers)) for traffic, peers in others]  # The port's lists of other groups.
        if not any(
            flow.traffic in whole
            and not self._held(view, flow.peers.listed - whole[flow.traffic])
            and not any(it.peers.listed == flow.peers.listed and it.traffic.is_part_of([flow.traffic]) for it in taken)
            for flow in self._own_lists(view, gain.rule)
        ):
            return None
        missing = gain.peers & hosts.keys()
        if gain.peers.difference(
            missing, *(pairs.values() if view.is_behind else (pairs.get(it, ()) for it in missing))
        ):
            return None
        return set() if view.is_behind else {hosts[ip] for ip in missing}

    def _witnesses(self, group: str, rule: Rule) -> _Witnesses:
        """Return what the running members show that have the group's rule for its own members."""
        found, lists = _Witnesses({}, {}, {}), dict[View, list[Flow]]()
        for port in (each for each in self.tables.ports[group] if each in self.running):
            host, view = self.running[port]
            if view not in lists:
                lists[view] = self._own_lists(view, rule)
            for ip in self.tables.places.fixed(port) if lists[view] else ():
                found.hosts[ip] = host
                if port in self.tables.places.pairs:
                    found.pairs[ip] = self.tables.peers(port, rule.version, is_hybrid=view.is_hybrid)
        for view, flows in lists.items():
            for flow in (each for each in flows if not each.peers.lacks(self.admitted(view, rule)[1])):
                found.whole[flow.traffic] = flow.peers.listed.union(found.whole.get(flow.traffic, ()))
        return found

    def _own_lists(self, view: View, rule: Rule) -> list[Flow]:
        """Return the lists for the rule's traffic that have the port, or would if it had such an address."""
        traffic, versions = self.admitted(view, rule)[0], {each.traffic.version for each in view.flows if each.is_own}
        lists = (flow for flow in view.flows if flow.is_list and traffic.is_part_of([flow.traffic]))
        return [flow for flow in lists if flow.is_own or (versions and rule.version not in versions)]


def _refused(view: View, traffic: Rule, wanted: frozenset[str]) -> frozenset[str]:
    return unpassed(traffic, wanted, (*view.flows, _ADVERTISEMENTS))
