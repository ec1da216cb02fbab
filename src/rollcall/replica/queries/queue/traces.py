"""The item about VMs that nobody saw deleted, and whose bindings or exports are still in place."""

from collections.abc import Iterator
from itertools import islice

from rollcall.model.views import QueueItem, ScopeView
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.queries import leftovers, plans
from rollcall.replica.queries.queue import affected
from rollcall.replica.queries.queue.items import blocking, command, make_item, some
from rollcall.replica.rules.moves import traced, traces
from rollcall.replica.rules.world import World

_ADVICE = "Each was deleted unseen, or is between two hosts. One that arrives clears by itself."
_WITH_PLAN = "Once you know that they are gone, the plan removes these records. `abandon` gives one up and keeps them."
_NO_PLAN = "No plan can remove these records now. Once you know that a VM is gone, `abandon` it. They then stay."


def trace_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    """While a hypervisor is silent they may all be on it, and belong to its item."""
    if not (named := list(islice(leftovers.nowhere(world), 3))):
        return
    found = traced.find(world)
    evidence = [f"VM {vm}: {_describe(world, traces.of(world, vm)[0])}.{_copy(world, vm)}" for vm in named]
    commands = [command("explain", "vm", named[0])]
    if plans.can_remove_a_trace(world):
        evidence += [_ADVICE, _WITH_PLAN]
        commands.append(command("plan", "leftovers", "--out", "leftovers.json"))
    else:
        evidence += [_ADVICE, _NO_PLAN]
    title = f"VMs on no host that still have a binding or an export: {len(found.vms):,}"
    item = make_item("traces", "", title, evidence, commands + [command("abandon", vm) for vm in named])
    names = ["cloud", *(f"subnet:{subnet}" for subnet in found.subnets)]
    item = blocking(item, [scopes[name] for name in names if name in scopes])
    item.weight = len(names)  # They keep scopes from completing, and never close one.
    yield affected.owning(world, item, found.vms)


def _copy(world: World, vm: str) -> str:
    hosts = [claim.source.host for claim in world.claims.current("vms", (vm,))]
    return f" What {some(hosts)} reports may be a copy, and lacks some of its ports or volumes." if hosts else ""


def _describe(world: World, trace: Claim) -> str:
    if trace.ending:
        return f"{trace.source.host} has only just unbound {trace.row[1]}, and a roll call is under way"
    if trace.role == "binding":
        return f"{trace.source.host} binds {trace.row.ip} to its port {trace.row.port}"
    served = f"{trace.source.host} serves its volume {trace.row.volume} to {trace.row.client}"
    if traces.is_unexplained(world, trace):
        return f"{served}, which has not attached it"
    return f"{served}. Another VM has attached it there since, so no plan removes that export: use `abandon`"
