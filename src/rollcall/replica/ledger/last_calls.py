"""The roll call before a plan removes leftovers.

A binding or an export comes before its VM, so it may find its user after the plan was drafted. The agent that would
remove it cannot see that. So no step is sent until every host that could be that user has answered since the approval.
"""

from rollcall.model.signed import Approval
from rollcall.replica.ledger import runs, sessions
from rollcall.replica.ledger.state import LastCall, Run
from rollcall.replica.ledger.world import World


def begin(world: World, run: Run, steps: list[Approval]) -> None:
    """Other plans remove only what their own earlier steps have freed."""
    state = world.state
    if steps[0].action not in ("unbind", "unexport"):
        return runs.advance(world, run)
    clients = {row[2] for step in steps if step.action == "unexport" for row in step.rows.get("exports", ())}
    hosts = {host for client in clients for host in world.topology.hosts_named(client)}
    bound = (row[:2] for step in steps if step.action == "unbind" for row in step.rows.get("ips", ()))
    # To unbind an address that a port has ends a conflict, in which the operator has chosen a side.
    anyone = any(all(claim.role != "claim" for claim in world.claims.current("ips", key)) for key in bound)
    call = LastCall(state.index, None if anyone else hosts, steps[0].expires_at)
    if silent := _silent(world, call):
        return _give_up(world, run, silent)
    state.plans_waiting[run.progress.plan] = call
    return sessions.call(world, None)


def carry_on(world: World) -> None:
    """A host that falls silent during the call is waited for, until the approval expires."""
    state = world.state
    for plan, call in list(state.plans_waiting.items()):
        silent = _silent(world, call)
        if silent and state.at > call.expires_at:
            _give_up(world, state.runs[plan], silent)
        elif not silent and world.cover.progress().answered(call.index - 1):
            runs.advance(world, state.runs[plan])
        else:
            continue
        del state.plans_waiting[plan]


def _silent(world: World, call: LastCall) -> str:
    windows = world.cover.kinds("", "hypervisor")
    return next((host for host in windows.missing + windows.attested if call.hosts is None or host in call.hosts), "")


def _give_up(world: World, run: Run, host: str) -> None:
    runs.lapse(run, f"No step was sent: {host} does not answer, and may use what the plan removes.")
    runs.advance(world, run)
