"""The operator's queue: what the evidence cannot decide, one item for each cause."""

import math
import shlex
from collections import Counter
from collections.abc import Iterator

import numpy as np

from rollcall.core.ledger import moves, verdicts
from rollcall.core.ledger.reported import Claim
from rollcall.core.ledger.troubles import Name
from rollcall.core.ledger.world import World
from rollcall.core.queries import census, explain, leftovers, plans, readings, status
from rollcall.core.queries.scopes import Scopes, tainted_by, troubles
from rollcall.model.tables import Key
from rollcall.model.views import HostView, QueueItem, ScopeView

LONG_MOVE_S = 300.0  # A migration that lasts longer than this needs a look.
MAX_HINTED = 500  # A hint takes some twenty lookups, and thousands of them were most of the queue's time.
_BLOCKED_WEIGHT = 100  # A scope in which nothing can be provisioned, against one that is merely not complete.

# What an item's commands would do. Some cannot be undone, and the queue may be all that a tired operator reads.
_RETIRE = "`retire` is for machines that are gone for good: whatever only they held then reads absent."
_HOST_ADVICE = {
    "silent": [
        "Best is to restore it: this item then clears by itself.",
        "`attest` reopens its subnets, unless their registrar is silent. First make sure that it is off, and stays so.",
        _RETIRE,
    ],
    "attested": ["When it is back, `readmit` it. Until then the cloud cannot be complete.", _RETIRE],
    "blind": ["Mend what the agent reads, or its [machine] settings: this item then clears by itself."],
    "clone": ["Enrol one of them under its own name, or stop its agent. Then `retire` forgets the silent copy."],
    "declined": ["If a newer store exists, use that one. `epoch advance` fences every other store out."],
    "returned": ["Addresses given out while it was attested may now be claimed twice. They will appear here."],
    "legacy": ["The plan holds those daemons, and touches no guest."],
    "stale-generation": ["Its agent has no memory of this store, and the generation was signed over a day ago."],
}
_LOST_ADVICE = [
    "If it is on its way, do nothing: this item clears when it arrives.",
    "If it was lost or deleted, `abandon` it. It then reads absent, and its addresses reserved.",
]
_NOUNS = {"ports": "Port", "ips": "Address", "volumes": "Volume", "attachments": "The attachment of VM"}
_CONFLICT_ADVICE = {
    "vms": "deletes the other copy, running or not, and leaves its volumes' data",
    "ports": "unplugs the other copy",
    "ips": "takes the address from the other side",
    "volumes": "detaches it from the other side",
}


def _command(*words: str) -> str:
    return shlex.join(("rollcall", *words))


def _some(names: list[str]) -> str:
    return ", ".join(names[:3]) + (f" and {len(names) - 3:,} more" if len(names) > 3 else "")


def _item(cause: str, name: str, title: str, evidence: list[str], commands: list[str]) -> QueueItem:
    id = f"{cause}:{name}" if name else cause
    return QueueItem(id=id, cause=cause, title=title, evidence=evidence[:12], blocks=[], weight=0, commands=commands)


def _blocking(item: QueueItem, scopes: list[ScopeView]) -> QueueItem:
    scopes = sorted(scopes, key=lambda scope: (scope.state != "blocked", scope.scope))
    item.blocks = [scope.scope for scope in scopes[:20]]
    item.weight = sum(_BLOCKED_WEIGHT if scope.state == "blocked" else 1 for scope in scopes)
    return item


def queue(world: World) -> list[QueueItem]:
    if not world.state.ordered:
        return []
    everything = Scopes(world, names=1 << 30).all()
    scopes = {scope.scope: scope for scope in everything if scope.state != "complete"}
    items = [*_store(world, scopes), *_hosts(world, scopes), *_conflicts(world, scopes), *_subnets(world, scopes)]
    if world.state.counting:
        items += _leftovers(world)
    return sorted(items, key=lambda item: (-item.weight, item.id))


def _store(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    state = world.state
    if state.rolled_back:
        title = "The store was rolled back, and provisions nothing"
        item = _item("rolled-back", "", title, [verdicts.why_not_counting(world)], [_command("epoch", "advance")])
        yield _blocking(item, list(scopes.values()))
    elif not state.roster and not state.map.backup_hosts:
        evidence = [f"{len(world.topology.hosts)} hosts have connected or are named by a witness"]
        commands = [_command("hosts"), _command("roster", "confirm")]
        item = _item("no-roster", "", "Nothing says that the list of hosts is whole", evidence, commands)
        yield _blocking(item, [s for s in scopes.values() if any("no backup or roster" in n for n in s.waiting_for)])


def _host_cause(world: World, view: HostView) -> tuple[str, str] | None:
    """The cause, and what like hosts are grouped by."""
    if view.status == "clone":
        return "clone", view.host
    if view.status in ("silent", "blind"):
        switches = world.state.map.named_hosts.get(view.host, ())
        cabled = next((known.rack for switch in switches if (known := world.topology.hosts.get(switch))), "")
        return view.status, view.rack or cabled
    if view.status == "declined":
        return None if world.state.rolled_back else ("declined", "")
    if view.attested:
        return "returned", view.rack
    source = world.topology.agent(view.host)
    if source and source.reachable and world.state.signed and (source.legacy or not source.obeys):
        return "legacy" if source.legacy else "stale-generation", ""
    return None


def _hosts(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    groups: dict[tuple[str, str], list[HostView]] = {}
    for view in status.hosts(world):
        if cause := _host_cause(world, view):
            groups.setdefault(cause, []).append(view)
    waiting: dict[str, list[ScopeView]] = {}
    for scope in scopes.values():
        for name in scope.waiting_for:
            waiting.setdefault(name, []).append(scope)
    items, advices = [], {}
    for (cause_name, name), views in groups.items():
        item = _host_item(world, cause_name, name, views)
        held = {scope.scope: scope for view in views for scope in waiting.get(view.host, ())}
        if blocked := sum(scope.state == "blocked" for scope in held.values()):
            item.evidence.insert(0, f"Scopes that wait for it: {blocked:,} blocked, {len(held) - blocked:,} open.")
        advice = "attested" if cause_name == "silent" and all(view.attested for view in views) else cause_name
        items.append(_blocking(item, list(held.values())))
        advices[item.id] = _HOST_ADVICE[advice]
    for rack in world.topology.empty_racks():
        title = f"A subnet reaches rack {rack}, but no agent is known there"
        item = _item("unknown-rack", rack, title, [], [_command("retire", "--rack", rack)])
        items.append(_blocking(item, waiting.get(f"rack {rack} (no agent known)", [])))
    if silent := [item for item in items if item.cause in ("silent", "blind")]:
        max(silent, key=lambda item: item.weight).evidence += _unconfirmed_vms(world)
    for item in items:
        item.evidence += advices.get(item.id, [])
        yield item


def _host_item(world: World, cause: str, name: str, views: list[HostView]) -> QueueItem:
    names = [view.host for view in views]
    whole_rack = bool(name) and set(world.topology.racks.get(name, ())) <= set(names)
    which = ["--rack", name] if whole_rack else [word for host in names for word in ("--host", host)]
    who = f"Rack {name} ({len(names)} hosts)" if whole_rack else names[0] if len(names) == 1 else f"{len(names)} hosts"
    who += f" in rack {name}" if name and not whole_rack and cause != "clone" else ""
    alike: dict[str, list[str]] = {}
    for view in views:
        alike.setdefault(view.detail or view.status, []).append(view.host)
    evidence = [f"{_some(hosts)}: {detail}." for detail, hosts in list(alike.items())[:5]]
    if vms := sum(view.vms for view in views):
        evidence.append(f"VMs last reported there: {vms:,}.")
    attested = all(view.attested for view in views)
    attest = _command("readmit" if attested else "attest", *which)
    title, commands = {
        "silent": (f"{who}: {'attested as off' if attested else 'no answer'}", [attest, _command("retire", *which)]),
        "blind": (f"{who}: the agent cannot read its machine", [_command("explain", "host", names[0])]),
        "clone": (f"Two machines report as {who}", [_command("retire", *which)]),
        "declined": (f"{who}: the agent refuses this store", [_command("epoch", "advance")]),
        "returned": (f"{who}: back after being attested as off", [_command("readmit", *which)]),
        "legacy": (f"{who}: old management daemons could still act", [_command("plan", "hold", "--out", "hold.json")]),
        "stale-generation": (f"{who}: obeys only a freshly signed generation", [_command("epoch", "renew")]),
    }[cause]
    return _item(cause, name, title, evidence, commands)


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


def _lasts(world: World, root: Name, reason: str) -> bool:
    """A conflict has lasted once everyone involved has scanned again since the last of them reported it."""
    table, key = root
    claims = [(table, claim) for claim in world.claims.find(table, key)]
    claims += [("attachments", claim) for claim in world.claims.find("attachments", key) if table == "volumes"]
    origins = [world.claims.provenance(*each) for each in claims]
    if reason != "conflict":
        endings = [claim.ending for _, claim in claims if claim.ending]
        if len(endings) == len(claims) and max(endings, key=lambda ending: ending.log_index).why == "retired":
            return True  # The operator should see at once what a retirement has left open.
        return world.state.at > max([origin.at for origin in origins] + [ending.at for ending in endings]) + LONG_MOVE_S
    current = [(claim.source, origin) for (_, claim), origin in zip(claims, origins, strict=True) if not claim.ending]
    newest = max(current, key=lambda each: each[1].log_index)[1]
    answered = all(source.round > newest.log_index for source, _ in current)
    return world.state.at > newest.at + (2.0 if answered else 10.0)


def _conflicts(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    spread: dict[Name, set[str]] = {}
    for name, trouble in troubles(world):
        spread.setdefault(trouble.root, {"cloud"}).update(tainted_by(world, name, trouble))
    for (table, key), tainted in spread.items():
        root = verdicts.trouble(world, table, key)
        if not root or not _lasts(world, (table, key), root.reason):
            continue
        ref = readings.ref_of(table, key)
        words = [ref.kind, ref.id, *(("--subnet" if table == "ips" else "--volume", ref.within) if ref.within else ())]
        choices = dict(sorted(plans.sides(world, table, key).items()))
        evidence = [_describe(world, table, claim) for claims in choices.values() for claim in claims][:8]
        evidence += _in_the_backup(world, table, key)
        commands = [_command("explain", *words)]
        if root.reason == "conflict":
            commands += [_command("resolve", *words, "--keep", side, "--out", "plan.json") for side in choices]
            title = _conflict_title(world, table, key, len(choices))
            if table in _CONFLICT_ADVICE:
                evidence.append(f"`resolve` only drafts a plan. Once approved, it {_CONFLICT_ADVICE[table]}.")
        else:
            if table in moves.TRAVELLERS and not choices:
                evidence = _between_hosts(world, table, key) + evidence + _LOST_ADVICE
                commands.append(_command("abandon", ref.id))
            title = f"The migration of {ref.kind} {ref.id} has not ended"
        item = _item("conflict" if root.reason == "conflict" else "moving", " ".join(words), title, evidence, commands)
        item = _blocking(item, [scopes[name] for name in tainted if name in scopes])
        item.weight = len(tainted)  # A conflict keeps scopes from completing, and never closes one.
        yield item


def _between_hosts(world: World, table: str, key: Key) -> list[str]:
    history = world.claims.find(table, key)
    lines = [f"It left {claim.source.host} by migration." for claim in moves.ended_as(history, "migrated")[-1:]]
    if retired := sorted({claim.source.host for claim in moves.ended_as(history, "retired")}):
        lines.append(f"The retired {_some(retired)} had it. Nothing shows whether it was lost there or is on its way.")
    return [*lines, "No host reports it now."]


def _vm(world: World, vm: str) -> str:
    name = next((claim.row[2] for claim in world.claims.current("vms", (vm,))), "")
    return f"VM {vm} ({name})" if name else f"VM {vm}"


def _conflict_title(world: World, table: str, key: Key, sides: int) -> str:
    what = _vm(world, key[0]) if table == "vms" else f"{_NOUNS[table]} {key[-1]}"
    if sides < 2 or table == "attachments":
        return f"{what}: its reports disagree"
    if table == "ips":
        return f"{what} has {sides} holders"
    attached = table == "volumes" and len(world.claims.current(table, key)) < 2
    return f"{what} is attached in {sides} places" if attached else f"{what} is on {sides} hosts"


def _describe(world: World, table: str, claim: Claim) -> str:
    row, host = claim.row, claim.source.host + ("" if claim.source.reachable else ", which does not answer,")
    if table == "vms":
        return f"{host} has it, {row[6] or 'in an unknown state'}."
    if table == "ips" and claim.role == "binding":
        return f"The registrar {host} binds it to port {row[2]}."
    if table == "ips":
        vm = next((port.row[2] for port in world.claims.current("ports", (row[2],))), "")
        return f"{host} has it on port {row[2]}" + (f", of {_vm(world, vm)}." if vm else ".")
    if table == "volumes" and len(world.claims.current(table, row[:1])) < 2:
        return f"{host} has it attached to {_vm(world, row[1])}."
    return f"{host} has it."


def _in_the_backup(world: World, table: str, key: Key) -> list[str]:
    """It decides nothing, but says which side is the older one."""
    if table == "volumes":
        places = [f"attached to VM {row[1]}" for row in world.backup.find("attachments", key)]
    elif table == "ips":
        places = [f"on port {row[2]}" for row in world.backup.find(table, key) if row[2]]
    else:
        places = [f"on {row[verdicts.HOST_COLUMN[table]]}" for row in world.backup.find(table, key)]
    return [f"The backup has it {_some(places)}."] if places else []


def _subnets(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    for subnet in filter(None, map(world.topology.subnet, world.topology.subnet_names())):
        if subnet.contradicted:
            rows = sorted(world.state.map.reported_subnets[subnet.name])
            evidence = [f"network {row[1]}, range {row[2]}, registrar {row[4] or 'none'}" for row in rows]
            title = f"Agents describe subnet {subnet.name} differently"
            item = _item("subnet-conflict", subnet.name, title, evidence, [_command("explain", "subnet", subnet.name)])
            yield _blocking(item, [scope for name in (f"subnet:{subnet.name}", "cloud") if (scope := scopes.get(name))])


def _leftovers(world: World) -> Iterator[QueueItem]:
    addresses = census.take(world, "ips", census.RESERVED)
    if count := leftovers.releasable(world, addresses):
        evidence = [
            "The backup or a vanished port had them, and no live port or registrar does.",
            "They cost only capacity. Before you release them, think of machines that have no agent.",
        ]
        title = f"Reserved addresses that can be released: {count:,}"
        yield _item("reserved-addresses", "", title, evidence, [_command("release", "--all")])
    bindings, exports = leftovers.bindings(world, addresses), leftovers.exports(world)
    if bindings or exports:
        evidence = [
            f"{claim.source.host} binds {claim.row[1]} to the absent port {claim.row[2]}" for claim in bindings[:3]
        ]
        evidence += [f"{claim.source.host} serves {claim.row[0]} to {claim.row[2]}, unused" for claim in exports[:3]]
        evidence = [f"{line}." for line in evidence] + ["The plan removes these records. It touches no VM and no data."]
        kinds = {"address bindings": bindings, "volume exports": exports}
        title = "Left over: " + ", ".join(f"{kind} ({len(found):,})" for kind, found in kinds.items() if found)
        yield _item("leftovers", "", title, evidence, [_command("plan", "leftovers", "--out", "leftovers.json")])
