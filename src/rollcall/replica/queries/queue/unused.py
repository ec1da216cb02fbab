"""Items about addresses, bindings and exports that nothing uses."""

from collections.abc import Iterator

import numpy as np

from rollcall.model.views import QueueItem
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import census, leftovers
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.queries.queue import affected
from rollcall.replica.queries.queue.items import command, make_item
from rollcall.replica.queries.steps import Steps
from rollcall.replica.rules.moves import stopped
from rollcall.replica.rules.world import World


def _stopped_vms(world: World) -> Iterator[QueueItem]:
    if not len(stopped.vms(world)) or not (count := len((kept := census.take(world, "vms", census.RESERVED)).label)):
        return
    vms = sorted(kept.key(world, entry)[0] for entry in range(count))
    evidence = [
        "The backup does not say that they run, and some clouds keep no domain for a stopped VM.",
        "Nobody saw them deleted.",
        "They keep their addresses and volumes, and stay in the export. They block nothing, so you may leave them.",
        "If you know that one was deleted, `rollcall abandon VM` lets go of it.",
    ]
    commands = [command("list", "vm", "--state", "reserved"), command("explain", "vm", vms[0])]
    item = make_item("stopped-vms", "", f"Stopped VMs that no host has: {count:,}", evidence, commands)
    yield affected.owning(world, item, vms)


def _reserved_volumes(world: World) -> Iterator[QueueItem]:
    kept = census.take(world, "attachments", census.RESERVED)
    kept = kept.only(~within(kept.hashes(world, 1), stopped.vms(world)))
    if count := len(np.unique(kept.hashes(world, 0))):
        evidence = [
            "The backup has their VMs. No host does, but nobody saw them deleted.",
            "They may be shelved, or stopped in a cloud that keeps no domain for a stopped VM.",
            "Held back, they block nothing else. Once released, a volume can be given to another VM, with its data.",
        ]
        commands = [command("list", "attachment", "--state", "reserved"), command("volume", "release", "--all")]
        title, entries = f"Volumes kept for VMs that no host has: {count:,}", range(len(kept.label))
        item = make_item("reserved-volumes", "", title, evidence, commands)
        yield affected.owning(world, item, (kept.key(world, entry)[1] for entry in entries))


def leftover_items(world: World) -> Iterator[QueueItem]:
    addresses = census.take(world, "ips", census.RESERVED)
    if count := leftovers.releasable(world, addresses):
        evidence = [
            "The backup or a vanished port had them, and no live port or registrar does.",
            "Any that a silent or attested host may have taken along read unknown, and are not among them.",
            "Held back, they cost only capacity. Before you release them, think of machines that have no agent.",
            "If your cloud keeps no domain for a stopped VM, one that was stopped after the backup still has its own.",
        ]
        title = f"Reserved addresses that can be released: {count:,}"
        yield make_item("reserved-addresses", "", title, evidence, [command("release", "--all")])
    yield from _stopped_vms(world)
    yield from _reserved_volumes(world)
    steps = Steps(rows := Lookups(world))
    bindings, exports = leftovers.bindings(world, addresses), leftovers.exports(rows)
    if bindings or exports:
        evidence = [
            f"{claim.source.host} binds {claim.row.ip} to the absent port {claim.row.port}" for claim in bindings[:3]
        ]
        evidence += [
            f"{claim.source.host} serves {claim.row.volume} to {claim.row.client}, unused" for claim in exports[:3]
        ]
        fixed = sum(not steps.can_make("unbind", each) for each in bindings)
        fixed += sum(not steps.can_make("unexport", each) for each in exports)
        advice, commands = "The plan removes these records.", [command("plan", "leftovers", "--out", "leftovers.json")]
        if fixed:
            advice = f"No plan can remove {fixed:,} of these records: remove them in the system that made them."
        if fixed == len(bindings) + len(exports):
            row = (bindings or exports)[0].row
            commands = [command("explain", *(("ip", row[1], "--subnet", row[0]) if bindings else ("volume", row[0])))]
        else:
            advice += f"{' The plan removes the rest.' * bool(fixed)} It touches no VM and no data."
        evidence = [f"{line}." for line in evidence] + [advice]
        kinds = {"address bindings": len(bindings), "volume exports": len(exports)}
        title = "Left over: " + ", ".join(f"{kind} ({found:,})" for kind, found in kinds.items() if found)
        yield make_item("leftovers", "", title, evidence, commands)
