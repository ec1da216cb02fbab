"""What an isolated host would enforce for a port by now, had it heard of what tenants have revoked."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from rollcall.openstack.firewall.rules import Flow, Rule, View, flows_in, peer_of, version_of

_WITHOUT_PORTS = ("", "1", "58")


class Change(NamedTuple):
    """A port's groups as a repair left them, and as they are now."""

    rules_then: set[Rule]
    rules_now: set[Rule]
    groups: Sequence[str]  # Those that its project had. Of two that a list fits alike, it is the earlier one's.
    members: Callable[[str], set[str]]  # Returns a group's as they were, as peers.
    departed: Mapping[str, set[str]]  # By group, those of them that have left, if any have.
    holders: Callable[[str], set[str]]  # For an allowed pair, returns the addresses of the running ports that have it.


def revoke(view: View, addresses: set[str], change: Change) -> View:
    """Return the view without the flows of rules that have gone, and the members that have left.

    `addresses` are the port's own. A flow that no rule of that repair's could have made stays.
    """
    words = {word: flows[0] for word in view.firewall.split() if (flows := flows_in(word))}
    making = _Making(view, list(words.values()), change)
    kept = set(view.firewall.split()) - words.keys()
    for word, flow in words.items():
        parts = making.parts_left(flow)
        kept |= {word} if parts is None else {_word(flow, *part, addresses) for part in parts}
    idle = set(view.memberless.split()) | {word for word in kept if word.endswith("@")}
    if kept == set(view.firewall.split()):
        return view
    return view._replace(firewall=" ".join(sorted(kept - idle)) or "none", memberless=" ".join(sorted(idle)))


def likely_groups(view: View, change: Change, others: Mapping[str, set[Rule]]) -> dict[str, bool]:
    """Return the groups that the port seems to have joined unseen, each with whether no other could stand for it.

    `others` has their rules as they were. The port shows all of such a group's, and one that its known groups lack.
    """
    flows = flows_in(view.firewall)
    making = _Making(view, list(flows), change)

    def is_shown(group: str, rule: Rule) -> bool:
        if rule.group and not making.members(rule.group, rule.version):
            return True
        return any(making.makes(rule, flow) and (rule.group != group or flow.is_own or view.own) for flow in flows)

    def signs(rules: set[Rule]) -> set[Rule]:
        unusual = (rule for rule in rules - change.rules_then if not rule.is_usual)
        return {rule for rule in unusual if any(making.makes(rule, flow) for flow in flows)}

    whole = {group: signs(rules) for group, rules in others.items() if all(is_shown(group, it) for it in rules)}
    counts = Counter(rule for rules in whole.values() for rule in rules)
    return {group: any(counts[rule] == 1 for rule in rules) for group, rules in whole.items() if rules}


class _Making:
    """Tells which rules have made each of a view's flows."""

    def __init__(self, view: View, flows: list[Flow], change: Change) -> None:
        self._view, self._change = view, change
        self._lists = [flow for flow in flows if flow.is_list]

    def parts_left(self, flow: Flow) -> list[tuple[Rule, frozenset[str]]] | None:
        """Return the kinds of traffic that stay of it, each with its peers, or None if all of it does."""
        change, peers = self._change, flow.peers.listed
        makers = {rule for rule in change.rules_then if self.makes(rule, flow)}
        if flow.is_list and not any(self.makes(rule, flow) for rule in change.rules_then | change.rules_now):
            makers = {rule for rule in change.rules_then - change.rules_now if self._has_no_list(rule, flow)}
        others = self._staying(peers, self._group_of(flow)) if flow.is_list else peers
        standing = {rule for rule in change.rules_now if self.makes(rule, flow)}
        if flow.is_list:  # A rule of the dump may have been deleted before the loss, and only resemble the true one.
            fits = {rule: _fit(flow, self.members(rule.group, rule.version)) for rule in makers | standing}
            standing = {it for it in standing if all(fits[it] >= fits[one] for one in makers if it.is_within([one]))}
        parts = [(rule._replace(remote=""), self._staying(peers, rule.group)) for rule in standing]
        parts += [(traffic, others) for traffic in _beside(flow.traffic, makers)]
        if flow.traffic.is_within(traffic for traffic, left in parts if left == peers):
            return None
        return [(traffic, left) for traffic, left in parts if left or flow.is_list]

    def members(self, group: str, version: str) -> set[str]:
        """Return the group's members as they were, in one version of IP."""
        return {peer for peer in self._change.members(group) if version_of(peer) == version}

    def _departed(self, group: str) -> set[str]:
        return self._change.departed.get(group, set())

    def _staying(self, peers: frozenset[str], group: str) -> frozenset[str]:
        """Return those that have not left the group. A pair stays with any of them that has it too."""
        left = peers - self._departed(group)
        return left | {pair for pair in peers - left if not left.isdisjoint(self._change.holders(pair))}

    def makes(self, rule: Rule, flow: Flow) -> bool:
        """Return whether the flow is the rule's, or partly so."""
        if not rule.is_part_of([flow.traffic]):
            return False
        if not rule.group:
            is_alike = not flow.is_list and rule.is_like(flow.traffic)
            return is_alike and flow.peers.listed == {rule.remote and peer_of(rule.remote)}
        members = self.members(rule.group, rule.version)
        if self._view.own:  # Without ipsets, each member has a flow of its own.
            return flow.peers.listed <= members
        rivals = [each for each in self._lists if not members.isdisjoint(each.peers.listed)]  # A group has one list.
        return flow in rivals and _fit(flow, members) == max(_fit(each, members) for each in rivals)

    def _has_no_list(self, rule: Rule, flow: Flow) -> bool:
        """Return whether the rule is for this traffic, and names a group of which no listed member was known."""
        alike = (each for each in self._lists if rule.is_part_of([each.traffic]))
        is_shown = rule.is_part_of(self._view.idle) or any(self.makes(rule, each) for each in alike)
        return bool(rule.group) and rule.is_part_of([flow.traffic]) and not is_shown

    def _group_of(self, flow: Flow) -> str:
        """Return whose list it is, for a rule that no repair has known."""
        listed, groups = flow.peers.listed, self._change.groups
        if all(listed.isdisjoint(self._departed(group)) for group in groups):
            return ""
        fits = {group: _fit(flow, self.members(group, flow.traffic.version)) for group in groups}
        best = max(fits, key=fits.__getitem__)
        return best if -2 * fits[best] < len(listed) else ""


def _fit(flow: Flow, members: set[str]) -> int:
    """Return the higher a number, the fewer would have had to leave or join."""
    return -len(members ^ flow.peers.listed)


def _beside(traffic: Rule, rules: set[Rule]) -> Iterator[Rule]:
    """Yield the parts of this traffic that none of the rules is for. A host joins rules for neighbouring ports."""
    if not rules or traffic.protocol in _WITHOUT_PORTS or not traffic.first:
        yield from [traffic] * (not traffic.is_within(rules))
        return
    low, end = int(traffic.first), int(traffic.last)
    for first, last in [*sorted((int(each.first or 1), int(each.last or 65535)) for each in rules), (end + 1, end)]:
        if low < first:
            yield traffic._replace(first=str(low), last=str(first - 1))
        low = max(low, last + 1)


def _word(flow: Flow, traffic: Rule, peers: frozenset[str], addresses: set[str]) -> str:
    """Return a part of the flow as an agent would report it."""
    if not flow.is_list:
        return f"{traffic}{min(peers)}"
    marks = ["self"] * (flow.is_own and not peers.isdisjoint(addresses))
    marks += ["more"] * (flow.peers.open_from is not None and bool(peers))
    return f"{traffic}@{'+'.join([*marks, *sorted(peers)])}"
