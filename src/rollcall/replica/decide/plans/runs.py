"""Carrying out approved plans, a stretch at a time.

A stretch is one step, or with `side_by_side` as many like steps as all touch different things. It begins when every
earlier step is done. A step that removes a duplicate or a leftover is sent only on fresh `grounds`.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby, islice, takewhile
from typing import NamedTuple

from msgspec.structs import replace

from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.signed import Approval, contents
from rollcall.model.tables import Key, row_key
from rollcall.model.views import AuditRecord, Problem
from rollcall.replica.decide.plans import last_calls
from rollcall.replica.facts import clock
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.fleet.state import Source, Task
from rollcall.replica.facts.plans import LastCall, Run
from rollcall.replica.rules.grants.grounds import Grounds, needs_proof
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

MAX_UNDER_WAY = 64  # So fewer than this can still take effect once a failure is known.
MAX_ON_A_HOST = 8  # An agent acts on one at a time. More in hand spare it the wait for a commit between them.
_OVERLAPPING = ("unbind", "unexport", "hold", "unhold")  # These take nothing from a guest's own host.


class _Late(NamedTuple):
    host: str
    is_silent: bool


def advance(world: World, run: Run) -> None:
    state, progress = world.state, run.progress
    patient = progress.plan in state.plans.last_calls  # The operator hears at once of a host that was gone beforehand.
    call = state.plans.last_calls.setdefault(progress.plan, LastCall())
    if not (progress.problem or run.under_way or run.waiting) and progress.done < progress.steps:
        run.waiting, run.carried_out, call.index = _next_stretch(run), [], 0
    grounds = Grounds(world, _step(run, 0))
    for host in _turns(run):
        place = run.waiting[host][-1]
        found = _prove(world, run, call, grounds, place)
        if isinstance(found, Source):
            call.waits_since = None
            _send(world, run, found, place)
            continue
        if isinstance(found, _Late):
            call.waits_since = clock.now(state) if call.waits_since is None else call.waits_since
            hopeless = not patient and found.is_silent and not last_calls.is_pausing(world, found.host)
            if not hopeless and clock.now(state) <= call.waits_since + last_calls.PATIENCE_S:
                break
            found = f"it needs an answer from {found.host}, and got none"
        fate = "was sent, but no outcome came" if place in run.unheard else "was not sent"
        fate = "may have run before the store was restored" if _may_have_run(world, run) else fate
        lapse(run, f"Step {place + 1} {fate}: {found}.")
    if not run.under_way and (progress.problem or not run.waiting):
        del state.plans.last_calls[progress.plan]
        _end(world, run)


def carry_on(world: World) -> None:
    """Call after each entry."""
    for plan, call in list(world.state.plans.last_calls.items()):
        run = world.state.plans.runs[plan]
        _recall(world, run)
        if call.waits_since is not None and not run.progress.problem:
            advance(world, run)


def _recall(world: World, run: Run) -> None:
    """A step may wait long at an agent that is busy or paused. If that has gone quiet, or the step's grounds no longer
    hold, a new session drops what it has not begun. Those steps are then proven again."""
    state = world.state
    is_news = state.fleet.changed_index == state.index or len(run.under_way) == 1
    grounds = Grounds(world, _step(run, 0), is_sent=True)

    def is_stale(source: Source, step: Approval) -> bool:
        if source.quiet:
            return True
        witnesses = grounds.witnesses(step)
        return bool((step.kept and witnesses.windows.missing) or grounds.objection(step, witnesses, repeated=True))

    for host in dict.fromkeys(run.under_way.values()):
        for source in world.topology.sources.get(host, ()):
            own = (task for task in source.tasks if task.plan == run.progress.plan and task.session == source.session)
            steps = (contents(task.order.approval, Approval) for task in own if task.order.approval)
            if (is_news or source.quiet) and any(needs_proof(step) and is_stale(source, step) for step in steps):
                sessions.grant(world, source)


def _turns(run: Run) -> Iterator[str]:
    """A host for each step that there is room for."""
    sent = Counter(run.under_way.values())
    for host in list(islice(run.waiting, MAX_UNDER_WAY)):
        for _ in range(min(MAX_ON_A_HOST - sent[host], MAX_UNDER_WAY - len(run.under_way), len(run.waiting[host]))):
            if not run.progress.problem:
                yield host


def _step(run: Run, place: int) -> Approval:
    return contents(run.approvals[place], Approval)


def _next_stretch(run: Run) -> dict[str, list[int]]:
    start = run.progress.done
    first = _step(run, start)
    end = run.progress.steps if run.side_by_side and first.action in _OVERLAPPING else start + 1
    lanes: dict[str, list[int]] = {}
    touched: set[Key] = set()
    for place in range(start, end):
        step = _step(run, place)
        keys = {row_key(table, row) for table in ("ips", "exports") for row in step.rows.get(table, ())}
        keys = keys or {(step.host,)}
        if step.action != first.action or keys & touched:
            break
        touched |= keys
        lanes.setdefault(step.host, []).append(place)
    return {host: places[::-1] for host, places in lanes.items()}


def _prove(world: World, run: Run, call: LastCall, grounds: Grounds, place: int) -> Source | _Late | str:
    """Where to send the step, or whom it waits for, or why it lapses."""
    step = _step(run, place)
    source = next((each for each in world.topology.sources.get(step.host, ()) if each.boot == step.boot), None)
    if not source or (source.reachable and not source.obeys):
        return f"the agent on {step.host} restarted, or takes no commands"
    if not source.reachable:
        call.index = 0
        return _Late(step.host, True)
    if not needs_proof(step):
        return source
    if not world.state.reports_count:
        return verdicts.why_not_counting(world)
    witnesses, shared = grounds.witnesses(step), run.side_by_side and step.action in _OVERLAPPING
    if host := grounds.busy_host(step) or last_calls.awaited(world, call, witnesses, everyone=shared):
        return _Late(host, host in witnesses.windows.missing + witnesses.windows.attested)
    may_be_over = place in run.unheard or _follows_its_unassign(run, place)
    return grounds.objection(step, witnesses, repeated=may_be_over) or source


def _follows_its_unassign(run: Run, place: int) -> bool:
    """It unbinds a port from which this plan has taken the address, under another subnet than the kept side's.
    Only that claim may have shown that the two are on one network, so no conflict need be left."""
    step = _step(run, place)
    subnets = {row[0] for row in step.kept.get("ips", ())}
    bindings = {row[:3] for row in step.rows.get("ips", ()) if row[0] not in subnets}
    earlier = (_step(run, at) for at in reversed(range(place))) if step.action == "unbind" and subnets else ()
    own = (
        each for each in takewhile(lambda each: each.resource == step.resource, earlier) if each.action == "unassign"
    )
    return bool(bindings) and any(row[:3] in bindings for each in own for row in each.rows.get("ips", ()))


def _send(world: World, run: Run, source: Source, place: int) -> None:
    step = _step(run, place)
    run.waiting[step.host].pop()
    if not run.waiting[step.host]:
        del run.waiting[step.host]
    order = Order(f"{step.plan}.{step.step}", step.action, step.resource, step.rows, run.approvals[place])
    source.tasks.append(Task(order, source.session, plan=run.progress.plan))
    run.under_way[place] = step.host
    world.changed(source)


def _take_back(world: World, task: Task) -> tuple[Run, int]:
    run = world.state.plans.runs[task.plan]
    place = int(task.order.id.rpartition(".")[2]) - _step(run, 0).step
    run.under_way.pop(place, None)  # Version 0.1.0 did not note it.
    return run, place


def settle(world: World, source: Source, task: Task, outcome: Outcome | None) -> None:
    run, place = _take_back(world, task)
    if not outcome:  # It is sent again: an approval works only once.
        run.waiting.setdefault(source.host, []).append(place)
        run.unheard.append(place)
    elif outcome.done:
        run.progress.done += 1
        run.carried_out.append(place)
        run.unheard = [other for other in run.unheard if other != place]
    elif outcome.reason.startswith(UNCERTAIN):
        run.unheard.append(place)
        run.uncertain.append(run.approvals[place])
        run.uncertain_since = world.state.index
        message = f"Step {place + 1} may yet take effect on {source.host}: {outcome.reason[len(UNCERTAIN) : 300]}."
        problem = Problem(code="step-uncertain", message=message, next_step="Wait, then draft the plan again.")
        run.progress.problem = run.progress.problem or problem
    else:
        lapse(run, f"{source.host} refused step {place + 1}: {outcome.reason[:300]}.")
    advance(world, run)


def abandon(world: World, task: Task, problem: Problem) -> None:
    run, place = _take_back(world, task)
    run.unheard.append(place)
    run.progress.problem = run.progress.problem or problem
    advance(world, run)


def lapse(run: Run, message: str) -> None:
    problem = Problem(code="plan-lapsed", message=message, next_step="Draft the plan again.")
    run.progress.problem = run.progress.problem or problem


def _done(run: Run) -> set[int]:
    return {*range(run.progress.done - len(run.carried_out)), *run.carried_out}


def _may_have_run(world: World, run: Run) -> set[int]:
    """The steps that are left, if the store may be a copy from before it sent them.

    An agent that has reported since the cold start, in the plan's generation, knows of no later history.
    """
    state = world.state
    if run.began >= state.gaps.cold and not state.gaps.rolled_back:
        return set()

    def vouches(step: Approval) -> bool:
        last = (source := world.topology.agent(step.host)) and source.last_report
        return bool(last and last.log_index > state.gaps.cold and last.generation == step.generation)

    left = sorted(set(range(run.progress.steps)) - _done(run))
    is_sure = not state.gaps.rolled_back and all(
        vouches(_step(run, at)) for at in (left if run.side_by_side else left[:1])
    )
    return set() if is_sure else set(left)


def _end(world: World, run: Run) -> None:
    progress = run.progress
    if problem := progress.problem:
        done = _done(run) if run.side_by_side else set()
        unsure = {*run.unheard, *_may_have_run(world, run)}
        lists = {"Steps carried out": done, "Steps that may have been carried out": unsure}
        evidence = [f"{label}: {_ranges(places)}." for label, places in lists.items() if places]
        progress.problem = replace(problem, evidence=evidence)
        _audit_failure(world, run, problem, unsure)
    progress.state = "failed" if problem else "done"
    run.approvals, run.waiting, run.carried_out, run.unheard = [], {}, [], []


def _audit_failure(world: World, run: Run, problem: Problem, unsure: set[int]) -> None:
    """The plan's own record lists every step, so this one must say which were not carried out."""
    what = f"Plan {run.progress.plan[:16]} stopped. Steps carried out: {_ranges(_done(run)) or 'none'}"
    what += f". Steps that may have been: {_ranges(unsure)}" if unsure else ""
    state = world.state
    world.audit(
        AuditRecord(index=state.index, at=state.at, kind="decision", who="store", what=what, why=problem.message)
    )


def _ranges(places: set[int]) -> str:
    numbers = [place + 1 for place in sorted(places)]
    groups = ([n for _, n in group] for _, group in groupby(enumerate(numbers), lambda pair: pair[1] - pair[0]))
    return ", ".join(f"{group[0]}-{group[-1]}" if group[1:] else str(group[0]) for group in groups)
