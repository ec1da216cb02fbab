"""Items about the store, and about hosts that do not answer or obey."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cache

import numpy as np

from rollcall.model.protocol.agent import AWAITS_SIGNATURE
from rollcall.model.views import HostView, QueueItem, ScopeView
from rollcall.replica.facts.fleet import versions
from rollcall.replica.facts.fleet.topology import unsure_of
from rollcall.replica.queries import census, explain, status
from rollcall.replica.queries.queue import affected, sites
from rollcall.replica.queries.queue.items import blocking, command, make_item, some
from rollcall.replica.queries.scopes import ONLY_A_FOLDER, UNPROVEN_SERIAL, UNSURE_GUEST
from rollcall.replica.rules.cover.cables import UNLISTED
from rollcall.replica.rules.cover.cover import unknown_rack
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.verdicts import foreign, unsure, verdicts
from rollcall.replica.rules.world import World

MAX_HINTED = 500  # A hint takes some twenty lookups, and thousands of them were most of the queue's time.
# What an item's commands would do. Some cannot be undone, and the queue may be all that a tired operator reads.
_RETIRE = "`retire` is for machines that are gone for good: whatever only they held then reads absent."
_FOREIGN = ["`--replace-backup` drops it. Add `--backup PATH` to load the right one in its place."]
_SUSPENDED = "The store may be an old copy. A history that it has lost may have added a host, or taken one back."
_ROSTER = [
    "Confirm only after comparing the list with what stands in the racks: the backup lacks hosts added since.",
    "Start the agent of any that is missing, or name it in a hosts.csv: `rollcall roster confirm FILE`.",
]
_DISPUTE = [
    "Each takes VMs only in subnets that reach both racks.",
    "This clears once its present rack is in `rollcall roster confirm FILE`, and in its agent's `rack` setting.",
]
_SILENT_SWITCH = "Without the switch, only `rollcall roster confirm` can prove that its rack holds no unknown host."
_NEW_BUNDLE = command("enroll", "bundle", "--roster", "hosts.csv", "--out", "agent.run")
_HOST_ADVICE = {
    "silent": [
        "Best is to restore it: this item then clears by itself.",
        "`attest` reopens its subnets, unless their registrar is silent. First make sure that it is off, and stays so.",
        _RETIRE,
    ],
    "attested": ["When it is back, `readmit` it. Until then the cloud cannot be complete.", _RETIRE],
    "blind": ["Mend what the agent reads, or its [machine] settings: this item then clears by itself."],
    "other-version": ["These hosts are running. Run this release's bundle on each. Add your `--template` to make it."],
    "clone": [
        "If there are two, enrol one under its own name, or stop its agent. Then `retire` forgets the silent one.",
        "If there is one, with a new board or a new installation, `retire` forgets its past. Its agent must answer.",
        "Whatever only the silent one held then reads absent.",
    ],
    "displaced": [
        "If a second machine has its credentials, enrol that under its own name. This clears when the first is back.",
        "If it only rebooted, start again what it lacks, or `abandon` it. Whatever is still missing then reads absent.",
    ],
    "declined": ["If a newer store exists, use that one. `epoch advance` fences every other store out."],
    "returned": ["Addresses given out while it was attested may now be claimed twice. They will appear here."],
    "barred": ["It gets no new VM. If the machine is no longer yours, `revoke` its certificate and retire it again."],
    "unsure": ["What it could hold reads unknown. Mend what the agent reads: this item then clears by itself."],
    "unfit": ["New VMs go elsewhere, unless they need it. Mend its disk or its link: this item then clears by itself."],
    "legacy": ["The plan holds those daemons, and touches no guest."],
    "stale-generation": ["A new or rebooted host cannot tell whether this store was replaced. Sign if it was not."],
}


def store_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    state = world.state
    if state.history.rolled_back:
        title = "The store was rolled back, and provisions nothing"
        item = make_item("rolled-back", "", title, [verdicts.why_not_counting(world)], [command("epoch", "advance")])
        yield blocking(item, list(scopes.values()))
    elif evidence := foreign.once_reported(world):
        commands = [command("rebuild", "--replace-backup"), command("rebuild", "--trust-backup")]
        item = make_item("foreign-backup", "", "The backup seems to be of another cloud", evidence + _FOREIGN, commands)
        yield blocking(item, list(scopes.values()))
    elif status.needs_roster(world):
        yield _roster_item(world, scopes)


def _roster_item(world: World, scopes: dict[str, ScopeView]) -> QueueItem:
    racks = world.cover.unlisted_racks()
    evidence = [f"{len(world.topology.hosts):,} hosts are on record, have connected or are named by a witness."]
    evidence += [_SUSPENDED] * world.state.history.list_in_doubt
    evidence += [f"{f'Rack {rack}' if rack else 'With no rack'}: {why}." for rack, why in list(racks.items())[:5]]
    evidence += [f"Further racks that are not accounted for: {len(racks) - 5:,}."] * (len(racks) > 5)
    commands = [command("hosts"), command("roster", "confirm")]
    item = make_item("no-roster", "", "Nothing says that the list of hosts is whole", evidence + _ROSTER, commands)
    _Waiting(scopes).hold(item, [UNLISTED])
    return item


class _Waiting:
    """Which scopes wait for whom. Many share one list of names, so the work is not hosts times subnets."""

    def __init__(self, scopes: dict[str, ScopeView]) -> None:
        self._scopes, self._lists = scopes, dict[str, list[int]]()
        alike: dict[int, list[ScopeView]] = {}
        for scope in scopes.values():
            alike.setdefault(id(scope.waiting_for), []).append(scope)
        self._held = [blocking(make_item("", "", "", [], []), group) for group in alike.values()]
        self._states = [Counter(scope.state for scope in group) for group in alike.values()]
        for number, group in enumerate(alike.values()):
            for name in group[0].waiting_for:
                self._lists.setdefault(name, []).append(number)

    def hold(self, item: QueueItem, names: Iterable[str]) -> Counter[str]:
        """Give the item the scopes that wait for any of these. Returns how many there are, by state."""
        groups = {number for name in names for number in self._lists.get(name, ())}
        blocking(item, [self._scopes[name] for number in groups for name in self._held[number].blocks])
        item.weight, states = sum(self._held[number].weight for number in groups), Counter[str]()
        for number in groups:
            states.update(self._states[number])
        item.held = dict(states)
        return states


def _host_cause(world: World, view: HostView) -> tuple[str, str] | None:
    """The cause, and what like hosts are grouped by."""
    if view.status == "clone":
        return "clone", view.host
    if view.status == "silent" and versions.of_turned_away(world.state, view.host):
        return "other-version", ""
    if view.status in ("silent", "blind"):
        switches = world.topology.cables(view.host)
        cabled = next((known.rack for switch in switches if (known := world.topology.hosts.get(switch))), "")
        return view.status, view.rack or cabled
    if view.status == "declined":
        return None if world.state.history.rolled_back else ("declined", "")
    if view.attested:
        return "returned", view.rack
    source = world.topology.agent(view.host)
    if source and source.reachable and status.lacking(world, view.host):
        return "displaced", ""
    if source and source.reachable and source.unfit:
        return "stale-generation" if source.unfit == AWAITS_SIGNATURE else "unfit", ""
    fences = world.state.epoch.signed and not world.state.handback.release
    if source and source.reachable and fences and (source.legacy or not source.obeys):
        return "legacy" if source.legacy else "stale-generation", ""
    if view.host in world.topology.unsure and source and source.reachable:
        return "unsure", ""
    return ("barred", "") if source and view.kind == "hypervisor" and view.host in world.state.operator.barred else None


def _groups(world: World) -> sites.Groups:
    groups: sites.Groups = {}
    strange = world.state.map.backup_hosts if foreign.once_reported(world) else {}  # The backup's item covers those.
    absentees = cache(world.cover.absentees)
    for view in status.hosts(world):
        if (cause := _host_cause(world, view)) and (view.host not in strange or view.host in world.topology.sources):
            if cause[0] == "silent" and (others := absentees(view.rack).get(view.host)) is not None:
                cause = "silent", others[0] if len(others) == 1 else ""
            groups.setdefault(cause, []).append(view)
            if cause[0] in ("legacy", "unfit", "stale-generation") and unsure_of(world.topology.hosts[view.host].row):
                groups.setdefault(("unsure", ""), []).append(view)  # That may take longer to mend.
    return groups


def _about_hosts(world: World, show: sites.Show) -> list[tuple[QueueItem, list[HostView]]]:
    groups, found = _groups(world), []
    for site in sites.find(world, groups):
        racks = [(_host_item(world, *name, views), groups.pop(name)) for name, views in site.groups.items()]
        if show in ("sites", "both"):
            found.append((sites.item(site), [view for _, views in racks for view in views]))
        found += racks if show != "sites" else ()
    return found + [(_host_item(world, *name, views), views) for name, views in groups.items() if show != "only racks"]


def host_items(world: World, scopes: dict[str, ScopeView], show: sites.Show = "racks") -> Iterator[QueueItem]:
    waiting, about = _Waiting(scopes), _about_hosts(world, show)
    items, advices = [], {}
    projects = affected.by_hosts(world, [view.host for _, views in about for view in views])
    for item, views in about:
        cause_name, item.projects = item.cause, sorted(set[str]().union(*(projects[view.host] for view in views)))
        if (held := waiting.hold(item, (view.host for view in views)))["blocked"]:
            others = f"{held['open']:,} {'that only the hand-back blocks' if world.state.handback.closed else 'open'}"
            item.evidence.insert(0, f"Scopes that wait for it: {held['blocked']:,} blocked, {others}.")
        advice = "attested" if cause_name == "silent" and all(view.attested for view in views) else cause_name
        items.append(item)
        advices[item.id] = _HOST_ADVICE[advice]
        if not world.state.operator.roster and advice in ("silent", "blind") and _is_lone_switch(world, views):
            advices[item.id] = [*advices[item.id], _SILENT_SWITCH]
    items += () if show == "only racks" else _other_items(world, scopes, waiting)
    if silent := [item for item in items if item.cause in ("silent", "blind")]:
        max(silent, key=lambda item: item.weight).evidence += _unconfirmed_vms(world)
    for item in items:
        item.evidence += advices.get(item.id, [])
        yield item


def _other_items(world: World, scopes: dict[str, ScopeView], waiting: _Waiting) -> Iterator[QueueItem]:
    for rack in world.topology.empty_racks():
        title = f"A subnet reaches rack {rack}, but no agent is known there"
        item = make_item("unknown-rack", rack, title, [], [command("retire", "--rack", rack)])
        waiting.hold(item, [unknown_rack(rack)])
        yield item
    yield from _dispute_items(world)
    if world.state.map.unsure_vms:
        yield affected.owning(world, _unsure_vms_item(world, scopes), world.state.map.unsure_vms)
    vms, strays = unsure.vms_with_folder(world), unsure.stray_folders(world)
    if (vms or strays) and world.cover.anywhere("hypervisor", table="vms").whole():
        blocked = [scope for scope in scopes.values() if scope.because == ONLY_A_FOLDER]
        yield affected.owning(world, blocking(_folders_item(vms, strays), blocked), vms)
    if disk := world.state.epoch.has_settled and unsure.unproven_serial(world):
        title = f"A disk of VM {disk.vm} could be any volume: its serial {disk.volume} is no known volume's id"
        mend = f"Name it in `volumes.source` or `plain_disks` on {disk.host}, or give its `path` in the backup."
        item = make_item("unknown-serial", "", title, [mend], [command("explain", "vm", disk.vm)])
        yield blocking(item, [scope for scope in scopes.values() if scope.because == UNPROVEN_SERIAL])


def _dispute_items(world: World) -> list[QueueItem]:
    """Hosts that answer, and on whose rack the operator has not had the last word."""
    topology, said = world.topology, {}
    for name in world.cover.disputed():
        rack, row = topology.hosts[name].rack, world.state.map.roster_hosts.get(name)
        if not (row and row.rack == rack):
            said[name] = f"{name}: {checks.describe_dispute(rack, world.cover.rival_racks(name))}."
    if not said or not any(subnet.racks for subnet in map(topology.subnet, topology.subnet_names()) if subnet):
        return []
    title, evidence = f"Hosts whose rack is in dispute: {some(list(said))}", [*list(said.values())[:8], *_DISPUTE]
    return [make_item("rack-dispute", "", title, evidence, [command("explain", "host", next(iter(said)))])]


def _is_lone_switch(world: World, views: list[HostView]) -> bool:
    """Whether one of these is a switch whose rack still has hosts that answer."""
    topology = world.topology
    racks = {view.rack for view in views if view.kind == "switch"}
    return any(topology.answers(host) for rack in racks for host in topology.racks[rack])


def _host_item(world: World, cause: str, name: str, views: list[HostView]) -> QueueItem:
    names = [view.host for view in views]
    in_rack = bool(name) and cause != "clone"
    away = world.cover.absentees(name) if in_rack and cause == "silent" else {}
    whole_rack = in_rack and world.topology.racks.get(name, {}).keys() - away == set(names)
    which = ["--rack", name] if whole_rack else [word for host in names for word in ("--host", host)]
    who = f"Rack {name} ({len(names)} hosts)" if whole_rack else names[0] if len(names) == 1 else f"{len(names)} hosts"
    who += f" in rack {name}" if in_rack and not whole_rack else ""
    alike: dict[str, list[str]] = {}
    for view in views:
        alike.setdefault(view.detail or view.status, []).append(view.host)
    evidence = [f"{some(hosts)}: {detail}." for detail, hosts in list(alike.items())[:5]]
    if vms := sum(view.vms for view in views):
        evidence.append(f"VMs last reported there: {vms:,}.")
    attested = all(view.attested for view in views)
    attest = command("readmit" if attested else "attest", *which)
    title, commands = {
        "silent": (f"{who}: {'attested as off' if attested else 'no answer'}", [attest, command("retire", *which)]),
        "blind": (f"{who}: the agent cannot read its machine", [command("explain", "host", names[0])]),
        "unsure": (f"{who}: the agent cannot see everything", [command("explain", "host", names[0])]),
        "unfit": (f"{who}: the agent takes no commands", [command("explain", "host", names[0])]),
        "other-version": (f"{who}: the agent is of another version", [_NEW_BUNDLE]),
        "clone": (f"Two machines report as {who}", [command("retire", *which)]),
        "displaced": (f"{who}: rebooted or replaced, and something is missing", [command("abandon", *names)]),
        "declined": (f"{who}: the agent refuses this store", [command("epoch", "advance")]),
        "returned": (f"{who}: back after being attested as off", [command("readmit", *which)]),
        "barred": (f"{who}: back after being retired", [command("readmit", *which)]),
        "legacy": (f"{who}: old management daemons could still act", [command("plan", "hold", "--out", "hold.json")]),
        "stale-generation": (f"{who}: obeys only a freshly signed generation", [command("epoch", "renew")]),
    }[cause]
    return make_item(cause, name, title, evidence, commands)


def _unsure_vms_item(world: World, scopes: dict[str, ScopeView]) -> QueueItem:
    vms, alike = sorted(world.state.map.unsure_vms.items()), dict[str, list[str]]()
    for vm, rows in vms:
        alike.setdefault(status.why_unsure(rows[0]), []).append(vm)
    evidence = [f"{some(names)}: {why}." for why, names in list(alike.items())[:8]]
    evidence.append("What the backup or history gives them reads unknown. This clears once their agents can see it.")
    title = f"VMs whose ports or attachments cannot all be seen: {len(vms):,}"
    item = make_item("unsure-vms", "", title, evidence, [command("explain", "vm", vms[0][0])])
    return blocking(item, [scope for scope in scopes.values() if scope.because == UNSURE_GUEST])


def _folders_item(vms: list[str], strays: list[str]) -> QueueItem:
    names = [*vms, *(f"{mark}*" for mark in strays)]
    evidence = [
        f"{some(names)}: nova may have died in a hard reboot. What is on record of them reads unknown.",
        "Define each one's domain again. If nova has only left its folder behind, move that out of `instances_path`.",
    ]
    title = f"VMs that have a folder on shared storage, but no domain: {len(names):,}"
    return make_item("folders", "", title, evidence, [command("explain", "vm", vms[0]) if vms else command("hosts")])


def _unconfirmed_vms(world: World) -> list[str]:
    found = census.take(world, "vms")
    entries = np.flatnonzero(found.label == census.UNCONFIRMED).tolist()
    if not entries:
        return []
    sample = entries[:: math.ceil(len(entries) / MAX_HINTED)]
    hints: Counter[str] = Counter()
    for key in (found.key(world, entry) for entry in sample):
        hints[explain.hint(world, "vms", key, verdicts.judge(world, "vms", key)).partition(":")[0]] += 1
    hinted = ", ".join(f"{n / len(sample):.0%} {hint}" for hint, n in sorted(hints.items()) if "probably" in hint)
    among = f", in a sample of {len(sample)}" if len(sample) < len(entries) else ""
    said = [f"VMs that stay unconfirmed while any hypervisor is silent: {len(entries):,}."]
    return said + [f"Witnesses hint{among}: {hinted}."] * bool(hinted)
