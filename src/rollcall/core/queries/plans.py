"""Drafting plans: the exact actions that would reach a goal, each with the rows that it would change."""

from collections.abc import Iterable

from rollcall.core.ledger import verdicts
from rollcall.core.ledger.columns import PARENT_COLUMN
from rollcall.core.ledger.reported import Claim
from rollcall.core.ledger.state import Source
from rollcall.core.ledger.world import World
from rollcall.core.queries import census, readings
from rollcall.core.queries import leftovers as left
from rollcall.model.actions import subject
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import Goal
from rollcall.model.signed import Changing
from rollcall.model.tables import Key, Row, unpack_attributes
from rollcall.model.views import Plan, Step

MAX_STEPS = 10_000


def _step(world: World, action: Changing, table: str, claim: Claim, resource: str, summary: str) -> Step:
    source, claims = claim.source, world.claims

    def find(table: str, column: int, value: str) -> Iterable[Row]:
        if column == PARENT_COLUMN.get(table):
            found = claims.children_of(table, value)
        else:
            found = claims.find(table, claim.row[:2] if table == "ips" else (value,))
        return [each.row for each in found if each.source is source and not each.ending]

    rows = subject(action, {table: [claim.row]}, find)
    return _on(source, action, resource, f"{summary} on {source.host}", rows)


def _on(source: Source, action: Changing, resource: str, summary: str, rows: dict[str, list[Row]]) -> Step:
    if not source.reachable:
        message = f"The plan needs {source.host}, which does not answer."
        raise Refused(message, code="host-unreachable", next_step="Restore it, or retire it if it is gone for good.")
    return Step(host=source.host, boot=source.boot, action=action, resource=resource, rows=rows, summary=summary)


def _plan(world: World, title: str, steps: list[Step]) -> Plan:
    return Plan(generation=world.state.generation, index=world.state.index, title=title, steps=steps)


def not_empty(plan: Plan) -> Plan:
    if not plan.steps:
        raise Refused(f"There is nothing to do for: {plan.title}.", code="nothing-to-do")
    return plan


def _delete(world: World, claim: Claim) -> Step:
    vm, _, name, _, _, _, power, _ = claim.row
    return _step(world, "delete", "vms", claim, vm, f"delete the {power} VM {vm} ({name}), with its ports,")


def _detach(world: World, claim: Claim) -> Step:
    volume, vm = claim.row[:2]
    return _step(world, "detach", "attachments", claim, volume, f"detach volume {volume} from VM {vm}")


def _take_address(world: World, claim: Claim) -> Step:
    _, ip, port, *_ = claim.row
    action: Changing = "unassign" if claim.role == "claim" else "unbind"
    return _step(world, action, "ips", claim, ip, f"{action} {ip} from port {port}")


def _unexport(world: World, claim: Claim) -> Step:
    volume, _, client, _ = claim.row
    return _step(world, "unexport", "exports", claim, volume, f"stop serving volume {volume} to {client}")


def draft(world: World, goal: Goal) -> Plan:
    if not world.state.counting:
        raise Refused(f"Not yet: {verdicts.why_not_counting(world)}.", code="not-rebuilt")
    if goal.goal in ("hold", "unhold"):
        return not_empty(_legacy(world, goal))
    kinds = {"resolve": readings.TABLE.keys(), "detach": ("attachment",)}.get(goal.goal, ("vm",))
    if not goal.ref or goal.ref.kind not in kinds:
        raise BadInput(f"{goal.goal} needs one of: {', '.join(kinds)}.")
    table, key = readings.TABLE[goal.ref.kind], readings.key_of(goal.ref)
    title = f"{goal.goal} {goal.ref.kind} {' '.join(key)}" + (f", keeping {goal.keep}" if goal.keep else "")
    if goal.goal == "resolve":
        return not_empty(_plan(world, title, _resolve(world, table, key, goal.keep)))
    claims = [claim for claim in world.claims.current(table, key) if not goal.hosts or claim.source.host in goal.hosts]
    if goal.goal == "stop":
        running = [claim for claim in claims if claim.row[6] != "stopped"]
        steps = [_step(world, "stop", table, claim, key[0], f"stop VM {key[0]} ({claim.row[2]})") for claim in running]
    else:
        steps = [(_delete if goal.goal == "delete" else _detach)(world, claim) for claim in claims]
    return not_empty(_plan(world, title, steps + _unexports(world, steps)))


def sides(world: World, table: str, key: Key) -> dict[str, list[Claim]]:
    """The claims in a conflict, by the name that `--keep` gives them."""
    if table == "volumes" and len(world.claims.current(table, key)) < 2:
        claims = world.claims.current("attachments", key)
        column = 1 if len({claim.row[1] for claim in claims}) > 1 else 2
    else:
        claims = [claim for claim in world.claims.current(table, key) if claim.role != "witness"]
        claims = [claim for claim in claims if claim.role == "claim" or claim.row[2]]
        by_port = table == "ips" and len({claim.row[2] for claim in claims}) > 1
        column = 2 if by_port else verdicts.HOST_COLUMN[table]
    found: dict[str, list[Claim]] = {}
    for claim in claims:
        found.setdefault(claim.row[column], []).append(claim)
    return found


def _resolve(world: World, table: str, key: Key, keep: str) -> list[Step]:
    trouble = verdicts.trouble(world, table, key)
    if not trouble or trouble.reason != "conflict":
        raise Refused(f"{' '.join(key)} is in no conflict.", code="no-conflict")
    if trouble.root != (table, key):
        root = f"{readings.KIND[trouble.root[0]]} {' '.join(trouble.root[1])}"
        raise Refused(f"Its conflict stems from that of {root}.", code="other-root", next_step="Resolve that one.")
    choices = sides(world, table, key)
    if keep not in choices:
        raise Refused(f"{keep!r} is no side of this conflict.", code="no-such-side", evidence=sorted(choices))
    losers = [claim for side, claims in sorted(choices.items()) if side != keep for claim in claims]
    if table == "ips":
        return [_take_address(world, claim) for claim in losers if claim.role == "claim" or keep != claim.row[2]]
    if table == "vms":
        steps = [_delete(world, claim) for claim in losers]
    elif table == "ports":
        steps = [_step(world, "unplug", table, claim, key[0], f"unplug port {key[0]}") for claim in losers]
    elif table == "volumes" and len(world.claims.current(table, key)) > 1:
        message = "Two storage nodes have this volume, and Rollcall never deletes data."
        raise Refused(message, code="by-hand", next_step="Remove the stale copy on its storage node.")
    else:
        steps = [_detach(world, claim) for claim in losers]
    return steps + _unexports(world, steps)


def _unexports(world: World, steps: list[Step]) -> list[Step]:
    """End the exports that only the attachments removed by these steps were using."""
    leaving = {row for step in steps for row in step.rows.get("attachments", ())}
    found = []
    for volume, host in sorted({(row[0], row[2]) for row in leaving}):
        others = [claim.row for claim in world.claims.current("attachments", (volume,)) if claim.row not in leaving]
        if all(row[2] != host for row in others):
            exports = [export for export in world.claims.current("exports", (volume,)) if export.row[2] == host]
            found += [
                _unexport(world, e) for e in exports if e.source.reachable and not _follows_clients(world, volume)
            ]
    return found


def _follows_clients(world: World, volume: str) -> bool:
    return any(verdicts.shows_open_clients_only(claim.row) for claim in world.claims.current("volumes", (volume,)))


def _legacy(world: World, goal: Goal) -> Plan:
    action: Changing = "hold" if goal.goal == "hold" else "unhold"
    steps = []
    for host in sorted(goal.hosts or world.topology.sources):
        for source in world.topology.sources.get(host, ()):
            row = world.state.map.reported_hosts.get(source.id)
            held = unpack_attributes(row[-1]).get("held", "").split() if row else []
            if (daemons := source.legacy if action == "hold" else held) and (source.reachable or goal.hosts):
                steps.append(_on(source, action, host, f"{action} {', '.join(daemons)} on {host}", {}))
    return _plan(world, f"{action} the old management daemons", steps)


def leftovers(world: World, goal: Goal) -> Plan:
    """At most `MAX_STEPS` at a time. This takes a census, so it is slow."""
    subnet = goal.ref.id if goal.ref else ""
    bindings = [b for b in left.bindings(world, census.take(world, "ips", census.RESERVED)) if subnet in ("", b.row[0])]
    exports = [] if subnet else [e for e in left.exports(world) if not _follows_clients(world, e.row[0])]
    steps = [_take_address(world, claim) for claim in sorted(bindings, key=lambda claim: claim.row)[:MAX_STEPS]]
    steps += [_unexport(world, claim) for claim in sorted(exports, key=lambda claim: claim.row)[:MAX_STEPS]]
    steps = [step for step in steps if not goal.hosts or step.host in goal.hosts]
    return _plan(world, "remove leftover bindings and exports", steps[:MAX_STEPS])
