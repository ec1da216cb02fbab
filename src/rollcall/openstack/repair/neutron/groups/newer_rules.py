"""Finds where a rule that was made between two repairs would act on a port that only the dump puts in a group.

A host that was isolated meanwhile has none of those rules, so its ports would gain them. Its flows are from before
the loss, and are the only proof of who was a member then: all other hosts have followed the first repair since.
"""

from collections import defaultdict
from functools import cache

from rollcall.openstack.firewall.rules import Rule
from rollcall.openstack.repair.neutron.groups.exact import Exact
from rollcall.openstack.repair.neutron.groups.members import Lists
from rollcall.openstack.repair.neutron.groups.reading import Scene
from rollcall.openstack.repair.work import is_derived


def unproven_gains(scene: Scene, lists: Lists, exact: Exact) -> set[tuple[str, str]]:
    """Return each isolated port with the groups whose newer rule rests on an unproven member, itself or a peer."""
    model, tables, recent = scene.model, scene.tables, scene.model.recent
    if not recent.rules:
        return set()
    owners: dict[tuple[str, Rule], set[str]] = defaultdict(set)  # By project and older rule, the groups that have it.
    for group, project in scene.dumped.projects.items():
        for rule in scene.dumped.rows.get(group, ()):
            if (group, rule) not in recent.rules and not is_derived(group):
                owners[project, rule].add(group)

    @cache
    def is_proven(port: str, group: str) -> bool:
        if port in recent.ports or group in recent.groups or is_derived(group):
            return True
        if any(not peers.listed.isdisjoint(tables.places.fixed(port)) for peers in lists.isolated.get(group, ())):
            return True
        own = (rule for rule in tables.rules[group] if owners[scene.dumped.projects[group], rule] == {group})
        return port in model.running and any(is_witness(port, rule) for rule in own)

    def is_witness(port: str, rule: Rule) -> bool:
        view = model.running[port].view
        return not rule.is_usual and bool(model.admitted(view, rule)[1]) and exact.shows(view, rule)

    found = set()
    for group, rule in recent.rules:
        for port in tables.ports.get(group, ()) if rule in tables.rules.get(group, ()) else ():
            view = model.running[port].view if port in model.running else None
            if view and view.is_behind and (gain := model.unenforced(view, group, rule)):
                members = tables.ports.get(rule.group, ())
                peers = (it for it in members if gain.peers & tables.peers(it, rule.version, is_hybrid=view.is_hybrid))
                if not (is_proven(port, group) and all(is_proven(peer, rule.group) for peer in peers)):
                    found.add((port, group))
    return found
