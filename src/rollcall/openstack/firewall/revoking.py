"""What an isolated host would enforce for a port by now, had it heard of what tenants have revoked."""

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


class _Making:
    """Tells which rules have made each of a view's flows."""

    def __init__(self, view: View, flows: list[Flow], change: Change) -> None:
        self._view, self._change = view, change
        self._lists = [flow for flow in flows if flow.is_list]

    def parts_left(self, flow: Flow) -> list[tuple[Rule, frozenset[str]]] | None:
        """Return the kinds of traffic that stay of it, each with its peers, or None if all of it does."""
        change, peers = self._change, flow.peers.listed
        makers = {rule for rule in change.rules_then if self._makes(rule, flow)}
        others = peers - self._departed(self._group_of(flow)) if flow.is_list else peers
        standing = {rule for rule in change.rules_now if self._makes(rule, flow)}
        if flow.is_list:  # A rule of the dump may have been deleted before the loss, and only resemble the true one.
            fits = {rule: _fit(flow, self._members(rule.group, rule.version)) for rule in makers | standing}
            standing = {it for it in standing if all(fits[it] >= fits[one] for one in makers if it.is_within([one]))}
        parts = [(rule._replace(remote=""), peers - self._departed(rule.group)) for rule in standing]
        parts += [(traffic, others) for traffic in _beside(flow.traffic, makers)]
        if flow.traffic.is_within(traffic for traffic, left in parts if left == peers):
            return None
        return [(traffic, left) for traffic, left in parts if left or flow.is_list]

    def _members(self, group: str, version: str) -> set[str]:
        return {peer for peer in self._change.members(group) if version_of(peer) == version}

    def _departed(self, group: str) -> set[str]:
        return self._change.departed.get(group, set())

    def _makes(self, rule: Rule, flow: Flow) -> bool:
        if not rule.is_part_of([flow.traffic]):
            return False
        if not rule.group:
            is_alike = not flow.is_list and rule.is_like(flow.traffic)
            return is_alike and flow.peers.listed == {rule.remote and peer_of(rule.remote)}
        members = self._members(rule.group, rule.version)
        if self._view.own:  # Without ipsets, each member has a flow of its own.
            return flow.peers.listed <= members
        rivals = [each for each in self._lists if not members.isdisjoint(each.peers.listed)]  # A group has one list.
        return flow in rivals and _fit(flow, members) == max(_fit(each, members) for each in rivals)

    def _group_of(self, flow: Flow) -> str:
        """Return whose list it is, for a rule that no repair has known."""
        listed, groups = flow.peers.listed, self._change.groups
        if all(listed.isdisjoint(self._departed(group)) for group in groups):
            return ""
        fits = {group: _fit(flow, self._members(group, flow.traffic.version)) for group in groups}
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
