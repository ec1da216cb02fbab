"""Drafting plans: the exact actions that would reach a goal. It may go through every row, so it belongs in a child."""

from collections import Counter
from collections.abc import Iterator
from itertools import islice

from rollcall.model.actions import is_link_down, starts_at_boot
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import Choice, Goal
from rollcall.model.signed import Changing
from rollcall.model.tables import Key, Row, unpack_attributes
from rollcall.model.views import Plan, Step, Warranted
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.queries import census, conflicts, item_names, readings, search
from rollcall.replica.queries import leftovers as left
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.queries.steps import Move, Steps
from rollcall.replica.rules import customers
from rollcall.replica.rules.conflicts.troubles import power_of
from rollcall.replica.rules.grants import starts
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

MAX_STEPS = 10_000
_MAX_NAMED = 100
_KINDS = {"resolve": tuple(readings.TABLE), "detach": ("attachment",), "link-down": ("port",), "link-up": ("port",)}
_THE_REST = f" (the first {MAX_STEPS:,} steps: apply it, and draft again for the rest)"
FULL = "the plan is full: apply it, and draft again"
CONTRARY = "the side to keep of one conflict is the side to go of another"
_IN_PLACE = "To restart it, use `rollcall plan reboot`"
_ONE_HOST = "Name one with --host."
_LEFT_OUT = {
    "no-holder": "no host has the side to keep",
    "may-be-held": "the binding that would go may be in use",
    "may-be-shared": "no machine shows that the volume is single-attach",
    "host-unreachable": "a host that could show it to be no conflict does not answer",
}


def _plan(world: World, title: str, steps: list[Step]) -> Plan:
    for step in steps:
        step.projects = sorted({subject.project for subject in customers.touched(world, step.rows)} - {""})
    return Plan(generation=world.state.epoch.generation, index=world.state.index, title=title, steps=steps)


def draft(world: World, goal: Goal) -> Plan:
    if not world.state.reports_count:
        raise Refused(f"Not yet: {verdicts.why_not_counting(world)}.", code="not-rebuilt")
    in_bulk = {"hold": _legacy, "unhold": _legacy, "leftovers": leftovers, "conflicts": _of_a_class}
    plan = (in_bulk | {"choices": _of_choices}).get(goal.goal, _of_one)(world, goal)
    if not plan.steps:
        raise Refused(f"There is nothing to do for: {plan.title}.", code="nothing-to-do")
    return plan


def _of_one(world: World, goal: Goal) -> Plan:
    kinds = _KINDS.get(goal.goal, ("vm",))
    if not goal.ref or goal.ref.kind not in kinds:
        raise BadInput(f"{goal.goal} needs one of: {', '.join(kinds)}.")
    table, rows = readings.TABLE[goal.ref.kind], Lookups(world)
    key, steps = world.claims.names.own(table, readings.key_of(goal.ref)), Steps(rows)
    title = f"{goal.goal} {goal.ref.kind} {' '.join(key)}" + (f", keeping {goal.keep}" if goal.keep else "")
    _refuse_strangers(world, goal, table, key)
    claims = [claim for claim in rows.current(table, key) if not goal.hosts or claim.source.host in goal.hosts]
    sides = _sides(rows, table, key, goal.keep) if goal.goal == "resolve" else {}
    if goal.goal == "start":
        return _plan(world, title, _start(world, steps, key, claims, title))
    if goal.goal == "reboot":
        return _plan(world, title, _reboot(world, steps, key, claims, title))
    moves: list[Move]
    if sides and goal.reversible:
        moves = steps.reversible(table, sides, goal.keep)
    elif sides:
        moves = steps.removals(table, key, sides, goal.keep)
    elif goal.goal == "link-down" or goal.goal == "link-up":
        moves = [(goal.goal, claim) for claim in claims if is_link_down(claim.row) == (goal.goal == "link-up")]
    elif goal.goal == "stop":
        moves = [("stop", claim) for claim in claims if claim.row.power != "stopped" or starts_at_boot(claim.row)]
    else:
        moves = [("delete" if goal.goal == "delete" else "detach", claim) for claim in claims]
    if not moves and not sides:
        _refuse_unknown(verdicts.judge(world, table, key), title)
    first = _keeping(steps.of(moves[:MAX_STEPS]), table, sides.get(goal.keep, []))
    title += _cannot_be_undone(world, first)
    return _plan(world, title + _THE_REST * (len(moves) > MAX_STEPS), first + steps.of(steps.unexports(first)))


def _cannot_be_undone(world: World, steps: list[Step]) -> str:
    """Returns a warning for the title, if these only stop a VM whose start would then be refused for a silent host."""
    if not steps or any(step.action != "stop" for step in steps):
        return ""
    windows = starts.windows(world, steps[0].rows)
    if not (silent := windows.missing + windows.attested):
        return ""
    others = f" and {len(silent) - 1:,} more" * (len(silent) > 1)
    return f". Take care: it cannot be started again while the store waits for {silent[0]}{others}. {_IN_PLACE}"


def _refuse_strangers(world: World, goal: Goal, table: str, key: Key) -> None:
    """Refuses an id or a host that nothing names, of which "nothing to do" would say that the goal is reached."""
    if strange := [host for host in goal.hosts if host not in world.topology.hosts]:
        raise Refused(f"Not known: host {strange[0]}.", code="no-such-host", next_step="See `rollcall hosts`.")
    naming = (table, "attachments") if table == "volumes" else (table,)
    if any(side.find(each, key) for side in (world.claims, world.backup) for each in naming):
        return
    found = [each for each in search.search(world, key[-1]) if each.kind == readings.KIND[table] and each.source]
    raise Refused(
        f"No report or backup names any {readings.KIND[table]} by the id {' '.join(key)}.",
        code="no-such-id",
        evidence=[f"Perhaps {each.id}, which is {each.state}." for each in found[:5]],
        next_step="A plan takes an id. `rollcall search` finds one by a name or an address.",
    )


def _start(world: World, steps: Steps, key: Key, copies: list[Claim], title: str) -> list[Step]:
    stopped = [copy for copy in copies if copy.row.power == "stopped"]
    if not stopped:
        _refuse_unknown(verdicts.judge(world, "vms", key), title)
        stopped = [copy for copy in copies if power_of(copy) == "stopped"]  # All that a migration has left of it.
    if not stopped:
        return []
    if stopped[1:]:
        hosts = [copy.source.host for copy in stopped[:_MAX_NAMED]]
        raise Refused("It has several stopped copies.", code="several-copies", evidence=hosts, next_step=_ONE_HOST)
    step = steps.step("start", stopped[0])
    if reason := starts.objection(world, step.rows):
        next_step = "See `rollcall queue`. `plan stop --host` stops another copy, and `plan link-down` cuts off a port."
        raise Refused(f"VM {key[0]} is not safe to start: {reason}.", code="may-be-in-use", next_step=next_step)
    windows = starts.windows(world, step.rows)
    if silent := windows.missing + windows.attested:
        message = f"Nothing shows that VM {key[0]} or its volumes are not in use elsewhere. That needs: {silent[0]}."
        raise Refused(message, code="state-unknown", next_step="See what `rollcall queue` says of that.")
    return [step]


def _reboot(world: World, steps: Steps, key: Key, copies: list[Claim], title: str) -> list[Step]:
    """It puts nothing into use that is not in use already, so it needs no other host's word."""
    running = [copy for copy in copies if copy.row.power == "running"]
    if running[1:]:
        hosts = [copy.source.host for copy in running[:_MAX_NAMED]]
        raise Refused("It has several running copies.", code="several-copies", evidence=hosts, next_step=_ONE_HOST)
    if not running:
        _refuse_unknown(verdicts.judge(world, "vms", key), title)
        next_step = "`rollcall plan start` starts one that is stopped."
        raise Refused(f"VM {key[0]} does not run.", code="not-running", next_step=next_step)
    return [steps.step("reboot", running[0])]


def _refuse_unknown(verdict: verdicts.Verdict, title: str) -> None:
    """That no report calls for a step does not show that the goal is reached."""
    if verdict.state == "unknown" and verdict.reason != "conflict":
        raise Refused(
            f"There is no plan for: {title}. Its state is unknown.",
            code="state-unknown",
            evidence=[verdict.because],
            next_step="`rollcall explain` says what is awaited. Draft the plan again after that.",
        )


def _keeping(steps: list[Step], table: str, side: list[Claim]) -> list[Step]:
    """Have each step depend on the side that stays: on what uses the resource there, and on its binding."""
    rows = list({claim.role: claim.row for claim in side if claim.source.reachable}.values())
    for step in steps if rows else ():
        step.kept = {"attachments" if table == "volumes" else table: rows}
    return steps


def _sides(rows: Lookups, table: str, key: Key, keep: str) -> conflicts.Sides:
    trouble = verdicts.trouble(rows.world, table, key)
    if not trouble or trouble.reason != "conflict":
        raise Refused(f"{' '.join(key)} is in no conflict.", code="no-conflict")
    if trouble.root != (table, key):
        root = f"{readings.KIND[trouble.root[0]]} {' '.join(trouble.root[1])}"
        raise Refused(f"Its conflict stems from that of {root}.", code="other-root", next_step="Resolve that one.")
    sides = conflicts.sides(rows, table, key)
    if keep not in sides:
        raise Refused(f"{keep!r} is no side of this conflict.", code="no-such-side", evidence=[*sides][:_MAX_NAMED])
    return sides


def _rule(goal: Goal) -> str:
    if not goal.like:
        raise BadInput("Say which class of conflicts the plan is for.", next_step="`rollcall queue` names them.")
    if not (rules := conflicts.CLASSES[goal.like].rules):
        raise Refused(f"No plan ends {goal.like}.", code="by-hand", next_step="See `rollcall queue --like` for each.")
    if (rule := goal.keep or rules[0] * (len(rules) == 1)) not in rules:
        choices = [f"{name}: {conflicts.RULES[name]}" for name in rules]
        raise BadInput(f"Say which side to keep of each of the {goal.like}.", evidence=choices)
    return rule


def _obstacle(world: World, steps: Steps, cause: conflicts.Cause, keep: str | None, reversible: bool) -> str:
    """Nobody looks at each conflict of a class. So the side that stays must be there now, and be beyond doubt."""
    sources = [claim.source for claims in cause.sides.values() for claim in claims]
    if not all(source.reachable and len(world.topology.sources[source.host]) == 1 for source in sources):
        return "a host that is involved does not answer, or is a clone"
    if keep is None:
        return "the rule names no single side"
    if reversible:
        return "" if steps.is_reversible(cause.table, cause.sides, keep) else "no step that can be undone would help"
    if cause.table == "ips":
        bare = (claims[0].row.port for claims in cause.sides.values() if all(c.role != "claim" for c in claims))
        if any(verdicts.judge(world, "ports", (port,)).state == "unknown" for port in bare):
            return "the port that the registrar binds it to is unknown"
    if refusal := steps.why_not(cause.table, cause.key, cause.sides, keep):
        return _LEFT_OUT.get(refusal.code, "a host has no way to carry out its step")
    return ""


def can_keep(world: World, steps: Steps, causes: list[conflicts.Cause], rule: str, reversible: bool = False) -> bool:
    """Whether a plan by this rule would end any of them."""
    return any(not _obstacle(world, steps, each, conflicts.kept_by(world, each, rule), reversible) for each in causes)


class Batch:
    """The steps for many conflicts. Two may be about the same port or VM, and what one keeps no other may touch."""

    def __init__(self, steps: Steps) -> None:
        self._steps, self._room = steps, MAX_STEPS
        self._chosen: dict[tuple[Changing, int], Step] = {}  # By action and claim.
        self._kept, self._touched = set[Row](), set[Row]()

    def moves(self, cause: conflicts.Cause, keep: str, reversible: bool) -> list[Move]:
        if reversible:
            return self._steps.reversible(cause.table, cause.sides, keep)
        return self._steps.removals(cause.table, cause.key, cause.sides, keep)

    def add(self, cause: conflicts.Cause, keep: str, moves: list[Move]) -> str:
        """Returns why not, if it adds nothing."""
        own = _keeping(self._steps.of(moves[:MAX_STEPS]), cause.table, cause.sides[keep])
        kept = {claim.row for claim in cause.sides[keep]}
        touched = {row for step in own for rows in step.rows.values() for row in rows}
        if kept & self._touched or touched & self._kept:
            return CONTRARY
        self._room -= len(moves) + sum(len(step.rows.get("attachments", ())) for step in own)  # Each may end an export.
        if self._room < 0 and self._chosen:
            return FULL
        for (action, claim), step in zip(moves, own, strict=False):
            self._chosen.setdefault((action, claim.number), step)
        self._kept |= kept
        self._touched |= touched
        return ""

    def steps(self) -> list[Step]:
        chosen = list(self._chosen.values())
        return chosen + self._steps.of(self._steps.unexports(chosen))


def _of_a_class(world: World, goal: Goal) -> Plan:
    rule, rows, hosts = _rule(goal), Lookups(world), set(goal.hosts)
    steps, covered, left_out = Steps(rows), 0, Counter[str]()
    causes, batch = [cause for cause in conflicts.lasting(rows) if cause.like == goal.like], Batch(steps)
    for place, cause in enumerate(causes):
        keep = conflicts.kept_by(world, cause, rule)
        obstacle = _obstacle(world, steps, cause, keep, goal.reversible)
        moves = [] if obstacle else batch.moves(cause, keep or "", goal.reversible)
        if hosts and not hosts.issuperset(claim.source.host for _, claim in moves):
            obstacle = "a side that would go is on another host"
        obstacle = obstacle or batch.add(cause, keep or "", moves)
        if obstacle == FULL:
            left_out[FULL] += len(causes) - place
            break
        left_out.update([obstacle] if obstacle else [])
        covered += not obstacle
    title = f"resolve {covered:,} of {len(causes):,} {goal.like}, keeping {conflicts.RULES[rule]}"
    notes = "; ".join(f"{count:,} left out because {why}" for why, count in left_out.items())
    return _plan(world, f"{title} ({notes})" if notes else title, batch.steps())


def _of_choices(world: World, goal: Goal) -> Plan:
    """If any cannot be followed, the evidence has a line for each such one, which begins with its item's key."""
    rows = Lookups(world)
    causes = {item_names.key(item_names.id_of(each)): each for each in conflicts.lasting(rows) if each.like != "moves"}
    batch, problems = Batch(Steps(rows)), []
    for choice in goal.choices:
        if problem := _follow(world, batch, causes.get(choice.item), choice):
            problems.append(f"{choice.item}: {problem}")
    if problems:
        raise Refused(f"{len(problems):,} of the choices cannot be followed.", code="stale-choices", evidence=problems)
    return _plan(world, f"resolve {len(goal.choices):,} conflicts, as chosen", batch.steps())


def _follow(world: World, batch: Batch, cause: conflicts.Cause | None, choice: Choice) -> str:
    if not cause:
        return "the queue has no such conflict now"
    if item_names.version_of(world, cause) != choice.version:
        return "its sides have changed since"
    if choice.keep >= len(cause.sides):
        return f"it has only {len(cause.sides)} sides"
    keep = list(cause.sides)[choice.keep]
    try:
        moves = batch.moves(cause, keep, choice.reversible)
    except Refused as refusal:
        return f"{refusal.message} {refusal.next_step}".strip()
    return batch.add(cause, keep, moves) if moves else "no other side is in use, so only a removal is left to do"


def _legacy(world: World, goal: Goal) -> Plan:
    action: Changing = "hold" if goal.goal == "hold" else "unhold"
    steps, found = Steps(Lookups(world)), []
    for host in sorted(goal.hosts or world.topology.sources):
        for source in world.topology.sources.get(host, ()):
            row = world.state.map.reported_hosts.get(source.id)
            held = unpack_attributes(row[-1]).get("held", "").split() if row else []
            is_asked_for = bool(goal.hosts) and not (action == "unhold" and host in world.state.handback.warrants)
            if (daemons := source.legacy if action == "hold" else held) and (source.reachable or is_asked_for):
                found.append(steps.on(source, action, host, f"{action} {', '.join(daemons)}", {}))
    if found and action == "unhold" and not goal.resume:
        raise Refused(
            "A daemon that is woken carries out the orders that reached it while it was held, and may delete VMs.",
            code="may-be-in-use",
            next_step="`rollcall handback` starts them anew. --resume wakes them, unless input waits for one.",
        )
    title, reached = f"{action} the old management daemons", {step.host for step in found}
    if action == "unhold":
        ending = world.state.handback.warrants.keys() & (goal.hosts or world.state.handback.warrants)
        return _plan(world, title, found + [_on_a_warrant(action, host) for host in sorted(ending - reached)])
    absent = [] if goal.hosts else [host for host in _out_of_reach(world) if host not in reached]
    # A plan needs a step. If no host that answers gives it one, a daemon that was last seen running does.
    plan = _plan(world, title, found or [_on_a_warrant(action, host) for host in absent if _may_run_free(world, host)])
    if absent:
        plan.warranted = Warranted(store=world.state.store, hosts=absent)
    return plan


def _out_of_reach(world: World) -> list[str]:
    """Returns the hosts that do not answer, but for connected switches: OVN's agent reads for minutes at first."""
    topology = world.topology

    def is_connected_switch(host: str) -> bool:
        sources = topology.sources.get(host, ())
        return topology.hosts[host].kind == "switch" and any(each.stage != "silent" for each in sources)

    return sorted(host for host in topology.hosts if not (topology.answers(host) or is_connected_switch(host)))


def _may_run_free(world: World, host: str) -> bool:
    """Returns whether the host last reported a running daemon, and has no warrant."""
    sources = world.topology.sources.get(host, ())
    return host not in world.state.handback.warrants and any(each.legacy for each in sources)


def _on_a_warrant(action: Changing, host: str) -> Step:
    summary = f"hold the daemons on {host} once it answers" if action == "hold" else f"end the warrant of {host}"
    return Step(host=host, boot="", action=action, resource=host, rows={}, summary=summary)


def _unheld(rows: Lookups) -> Iterator[tuple[Move, str]]:
    """Each with the VM that it is a trace of, if any."""
    world = rows.world
    bindings = left.bindings(world, census.take(world, "ips", census.RESERVED))
    yield from ((("unbind", claim), "") for claim in sorted(bindings, key=lambda claim: claim.row))
    yield from ((("unexport", claim), "") for claim in sorted(left.exports(rows), key=lambda claim: claim.row))
    for claim, vm in left.removable_traces(rows):
        yield _removal(claim), vm


def _removal(trace: Claim) -> Move:
    return "unbind" if trace.role == "binding" else "unexport", trace


def can_remove_a_trace(world: World) -> bool:
    steps = Steps(rows := Lookups(world))
    return any(steps.can_make(*_removal(trace)) for trace, _ in left.removable_traces(rows))


def leftovers(world: World, goal: Goal) -> Plan:
    subnet, hosts, rows = goal.ref.id if goal.ref else "", set(goal.hosts), Lookups(world)
    steps, found = Steps(rows), []
    wanted = (
        ((action, claim), vm)
        for (action, claim), vm in _unheld(rows)
        if not subnet or (action, claim.row[0]) == ("unbind", subnet)
        if (not hosts or claim.source.host in hosts) and steps.can_make(action, claim)
    )
    chosen = list(islice(wanted, MAX_STEPS + 1))
    for move, vm in sorted(chosen[:MAX_STEPS], key=lambda each: (each[0][0], each[0][1].row)):
        found.append(steps.step(*move))
        found[-1].summary += f" (it is a trace of VM {vm}, which may be between hosts)" * bool(vm)
    return _plan(world, "remove leftover bindings and exports" + _THE_REST * (len(chosen) > MAX_STEPS), found)
