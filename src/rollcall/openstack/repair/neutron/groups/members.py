"""The one inference: which group a host's list of addresses is. A port is in the group whose list has it.

No running port's traffic rests on it, since the forward model judges the result. These functions change nothing.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from typing import NamedTuple

from rollcall.openstack.firewall.model import Gain
from rollcall.openstack.firewall.rules import VIA, Flow, Peers, Rule, View, peers_of
from rollcall.openstack.repair.neutron.groups.reading import Scene
from rollcall.openstack.repair.neutron.pairs import is_in_flows


class Listing(NamedTuple):
    """A group's members in one version of IP, as a host lists them."""

    peers: Peers
    is_own: bool  # It comes from the group's rule for its own members.
    is_hybrid: bool
    is_behind: bool


class Lists(NamedTuple):
    best: dict[tuple[str, str], Listing]  # By group and version, the one that decides who is a member.
    shorter: dict[tuple[str, str], list[Listing]]  # Likewise, members' own lists that have only some of those.
    every: dict[str, set[Peers]]  # By group. Hosts differ, since flows lag.
    sources: dict[tuple[str, Rule, Peers], set[Rule]]  # By project and flow, the rules from which ports have that.
    isolated: dict[str, set[Peers]]  # By group, those of the hosts that may not have followed an earlier repair.


class _Match(NamedTuple):
    """A list that a rule of the dump could have made."""

    rule: Rule
    flow: tuple[str, Rule, Peers]  # With its project.
    listing: Listing
    fit: tuple[int, int]
    is_closest: bool  # No other list of that port fits the rule better.


def find_lists(scene: Scene) -> Lists:
    """Return the lists that stand for the dump's rules which name a group."""
    matches = set(_matches(scene))
    rejected = {(each.rule.group, each.listing.peers) for each in matches if not each.is_closest}
    fits: dict[tuple[str, Rule, Peers], int] = {}
    for each in matches:
        key = each.flow[0], each.flow[1], each.listing.peers
        fits[key] = max(each.fit[0], fits.get(key, each.fit[0]))
    ranks: dict[tuple[str, str], dict[Listing, tuple[int, ...]]] = defaultdict(dict)
    every, sources = defaultdict[str, set[Peers]](set), defaultdict[tuple[str, Rule, Peers], set[Rule]](set)
    for rule, flow, listing, (fit, _), is_closest in matches:
        # A port that has moved to another group with such a rule has that one's list, and is itself in it.
        is_anothers = max(2 * fit, 1) <= fits[flow[0], flow[1], listing.peers]
        if is_closest and not is_anothers:
            sources[flow].add(rule)
            every[rule.group].add(listing.peers)
            rank = (rule.group, listing.peers) not in rejected, not listing.is_behind, fit, len(listing.peers.listed)
            known = ranks[rule.group, rule.version]
            known[listing] = max((*rank, listing.is_own, listing.is_hybrid), known.get(listing, ()))
    best = {key: _highest(listings) for key, listings in ranks.items()}
    shorter = {key: _shorter(scene, key[0], best[key], ranks[key]) for key in best}
    isolated = defaultdict[str, set[Peers]](set)
    for (group, _), listings in ranks.items():
        isolated[group] |= {each.peers for each in listings if each.is_behind}
    return Lists(best, shorter, every, sources, isolated)


def _highest(ranks: dict[Listing, tuple[int, ...]]) -> Listing:
    highest = max(ranks.values())
    tied = [each for each, rank in ranks.items() if rank == highest]
    return tied[0] if len(tied) == 1 else min(tied, key=lambda each: sorted(each.peers.listed))


def _matches(scene: Scene) -> Iterator[_Match]:
    tables = scene.tables
    for_themselves: dict[str, list[Rule]] = defaultdict(list)  # By project, its groups' rules for their own members.
    for group, project in scene.dumped.projects.items():
        if group not in scene.dumped.copies:
            for_themselves[project] += [rule for rule in tables.rules.get(group, ()) if rule.group == group]
    for view, own in {(view, tables.groups[port]) for port, (_, view) in scene.model.running.items()}:
        rules = [rule for rule in scene.model.rules_of(own) if rule.group]
        candidates = defaultdict(list)  # By rule.
        for flow in _lists_in(view):
            closest = _closest(scene, view, flow, rules)
            if not closest and flow.is_own:  # The port may have joined the group since.
                closest = _closest(scene, view, flow, for_themselves[view.project])
            for rule, fit in closest.items():
                candidates[rule].append((fit, flow))
        for rule, flows in candidates.items():
            is_for_itself, top = rule in tables.rules.get(rule.group, ()), max(fit for fit, _ in flows)
            for fit, flow in flows:
                peers = peers_of(flow.peers.listed | view.own) if view.own and rule.group in own else flow.peers
                listing = Listing(peers, flow.is_own and is_for_itself, view.is_hybrid, view.is_behind)
                yield _Match(rule, (view.project, flow.traffic, flow.peers), listing, fit, fit == top)


def _shorter(scene: Scene, group: str, best: Listing, listings: Iterable[Listing]) -> list[Listing]:
    is_vacant = partial(scene.tables.places.is_vacant, scene.dumped.projects.get(group, ""))
    own = (each for each in listings if each.is_own and each.is_behind == best.is_behind and each.peers != best.peers)
    return [each for each in own if all(map(is_vacant, each.peers.listed - best.peers.listed))]


def _lists_in(view: View) -> list[Flow]:
    """Return the view's lists. Without ipsets, iptables has a plain rule for each member."""
    if not view.own:
        return [flow for flow in view.flows if flow.is_list]
    plain: dict[Rule, frozenset[str]] = defaultdict(frozenset)
    for flow in view.flows:
        plain[flow.traffic] |= flow.peers.listed - {""}
    return [Flow(traffic, peers_of(peers)) for traffic, peers in plain.items()]


def _closest(scene: Scene, view: View, flow: Flow, rules: list[Rule]) -> dict[Rule, tuple[int, int]]:
    """Return the rules that could have made the list, for the groups which the fewest would have left or joined."""
    fits = {}
    for rule in rules:
        traffic, members = scene.model.admitted(view, rule)
        if traffic.is_part_of([flow.traffic]) and (shared := len(members & flow.peers.listed)):
            fits[rule] = shared - len(flow.peers.lacks(members)), shared - len(flow.peers.listed)
    # One list can stand for rules with neighbouring ports, so only those for the same traffic are rivals.
    return {rule: fit for rule, fit in fits.items() if all(fit >= fits[it] for it in fits if rule.is_within([it]))}


def _listings(scene: Scene, lists: Lists) -> Iterator[tuple[str, str, Listing]]:
    for (group, version), listing in sorted(lists.best.items(), key=lambda item: item[0]):
        if group not in scene.tables.ranges:
            yield group, version, listing


def former_pairs(scene: Scene, lists: Lists) -> set[tuple[str, str]]:
    """Return each pair that a list lacks though it has the port. A running port's own host tells of its pairs."""
    places, found = scene.tables.places, set()
    for group, version, listing in _listings(scene, lists):
        for port in (each for each in scene.tables.ports[group] if each in places.pairs):
            is_shown = port in scene.model.running or port in scene.unread
            if not is_shown and not listing.is_behind and _has(listing, scene, port):
                lacking = listing.peers.lacks(scene.tables.peers(port, version, is_hybrid=listing.is_hybrid))
                found |= {(port, pair) for pair in places.pairs[port] & lacking if is_in_flows(pair)}
    return found


def _has(listing: Listing, scene: Scene, port: str) -> bool:
    return not listing.peers.listed.isdisjoint(scene.tables.places.fixed(port))


def listed_members(scene: Scene, lists: Lists) -> set[tuple[str, str]]:
    """Return each port with the groups that it is in, and whose list has it."""
    return {
        (port, group)
        for group, _, listing in _listings(scene, lists)
        for port in scene.tables.ports[group]
        if _has(listing, scene, port)
    }


def former_members(scene: Scene, lists: Lists) -> set[tuple[str, str]]:
    """Return each port with the groups whose list lacks some address of its."""
    tables = scene.tables
    unlisted = {
        (port, group)
        for group, version, listing in _listings(scene, lists)
        for port in tables.ports[group]
        if listing.peers.lacks(tables.peers(port, version, is_hybrid=listing.is_hybrid))
        if not (listing.is_behind and port in scene.model.recent.ports)
    }
    return unlisted | (scene.lifted - listed_members(scene, lists))  # An earlier repair's finding stands.


def refused_members(scene: Scene) -> set[tuple[str, str]]:
    """Return each port that is on no host, with the groups for which a running port would admit it anew."""
    gains = [(port, gain) for port, its in scene.model.gains().items() for gain in its]
    return {(port, group) for port, group in _gained(scene, gains) if port in scene.gone}


def disputed_members(scene: Scene, gains: list[tuple[str, Gain]]) -> set[tuple[str, str]]:
    """Return each port that does not run, with the groups of which some members list it and others do not."""
    running = scene.model.running
    own = [(port, gain) for port, gain in gains if gain.rule.group == gain.group and not running[port].view.is_behind]
    return {(port, group) for port, group in _gained(scene, own) if port not in running}


def _gained(scene: Scene, gains: list[tuple[str, Gain]]) -> Iterator[tuple[str, str]]:
    """Yield the ports whom these gains would admit, each with the group that does that."""
    tables, running = scene.tables, scene.model.running
    for gain, is_hybrid in {(gain, running[port].view.is_hybrid) for port, gain in gains}:
        for port in tables.ports.get(gain.rule.group, ()):
            if not gain.peers.isdisjoint(tables.peers(port, gain.rule.version, is_hybrid=is_hybrid)):
                yield port, gain.rule.group


def newer_members(scene: Scene, lists: Lists) -> set[tuple[str, str]]:
    """Return each port with the groups that it is not in, and whose lists have all of its addresses.

    A running port's own flows are yet to bear that out. Any other would get the group's rules unchecked, and a list
    may be that of a newer group, so it joins only if the group's own members list it.
    """
    tables, found = scene.tables, set()
    for group, version, listing in _listings(scene, lists):
        project = scene.dumped.projects.get(group, "")
        others = listing.peers.listed - tables.members(group, version, is_hybrid=listing.is_hybrid)
        for port in holders(scene, project, others):
            is_new = port in scene.newer or port in scene.stand_ins
            is_checked = port in scene.model.running or port in scene.stand_ins or not tables.rules.get(group)
            if (is_new or not listing.is_behind) and (is_checked or listing.is_own) and port not in scene.unread:
                found.add((port, group))
    return {
        (port, group)
        for port, group in found
        if group not in tables.groups[port] and _may_join(scene, lists, port, group)
    }


def _may_join(scene: Scene, lists: Lists, port: str, group: str) -> bool:
    """A member whose own list lacks the port would gain it, and pass for one whose host has forgotten it."""
    for key in {(group, "4"), (group, "6")} & lists.best.keys():
        for listing in (lists.best[key], *lists.shorter[key]):
            if listing.peers.lacks(scene.tables.peers(port, key[1], is_hybrid=listing.is_hybrid)):
                return False
    return is_stateless(scene, port) in (None, group in scene.dumped.stateless)  # neutron lets no port have both kinds.


def is_stateless(scene: Scene, port: str) -> bool | None:
    """Return whether the port's firewall tracks no connections, or None if nothing tells."""
    if groups := scene.tables.groups[port]:
        return not scene.dumped.stateless.isdisjoint(groups)
    view = scene.model.running[port].view if port in scene.model.running else scene.past.get(port)
    return view.is_stateless if view and view.is_hybrid else None


def holders(scene: Scene, project: str, peers: frozenset[str]) -> set[str]:
    """Return the project's ports that have one of these as an address, and can be put in a group.

    Another project's port may only happen to have a listed address, and could widen the group by a pair.
    """
    places, known = scene.tables.places, scene.dumped.projects

    def is_own(port: str) -> bool:
        if port in scene.stand_ins:
            return places.networks[port] in places.near.get(project, ())
        if port in scene.projects:
            return scene.projects[port] == project
        return any(known.get(group) == project for group in scene.dumped.groups.get(port, ()))

    addresses = (peer for peer in peers if peer and "/" not in peer and not peer.startswith(VIA))
    found = (port for ip in addresses for port in places.holders(project, ip) if ip in places.fixed(port))
    return set(filter(is_own, found))
