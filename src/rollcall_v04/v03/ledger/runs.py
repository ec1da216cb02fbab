"""Carrying out approved plans, a stretch at a time.

A stretch is one step, or with `side_by_side` as many like steps as all touch different things. It begins when every
earlier step is done.
"""

from collections import Counter
from itertools import groupby, islice

from msgspec.structs import replace

from rollcall_v04.model.signed import Approval, contents
from rollcall_v04.v03.ledger.state import Run, Source, Task
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.tables import Key, row_key
from rollcall_v04.v03.model.views import Problem
from rollcall_v04.v03.protocol.agent import Order, Outcome

MAX_UNDER_WAY = 64  # So fewer than this can still take effect once a failure is known.
MAX_ON_A_HOST = 8  # An agent acts on one at a time. More in hand spare it the wait for a commit between them.
_OVERLAPPING = ("unbind", "unexport", "hold", "unhold")  # These take nothing from a guest's own host.


def advance(world: World, run: Run) -> None:
    progress = run.progress
    if not (progress.problem or run.under_way or run.waiting) and progress.done < progress.steps:
        run.waiting, run.carried_out = _next_stretch(run), []
    sent = Counter(run.under_way.values())
    for host in list(islice(run.waiting, MAX_UNDER_WAY)):
        for _ in range(min(MAX_ON_A_HOST - sent[host], MAX_UNDER_WAY - len(run.under_way), len(run.waiting[host]))):
            if not progress.problem:
                _send(world, run, _pop(run, host))
    if not run.under_way:
        _end(run)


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


def _pop(run: Run, host: str) -> int:
    places = run.waiting[host]
    if len(places) == 1:
        del run.waiting[host]
    return places.pop()


def _send(world: World, run: Run, place: int) -> None:
    step = _step(run, place)
    sources = world.topology.sources.get(step.host, ())
    source = next((source for source in sources if source.boot == step.boot and source.reachable), None)
    if not source or not source.obeys:
        fate = "was sent, but no outcome came" if place in run.unheard else "was not sent"
        return _lapse(run, f"Step {place + 1} {fate}: the agent on {step.host} restarted, or does not answer.")
    order = Order(f"{step.plan}.{step.step}", step.action, step.resource, step.rows, run.approvals[place])
    source.tasks.append(Task(order, source.session, plan=run.progress.plan))
    run.under_way[place] = step.host
    return world.changed(source)


def _take_back(world: World, task: Task) -> tuple[Run, int]:
    run = world.state.runs[task.plan]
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
    else:
        _lapse(run, f"{source.host} refused step {place + 1}: {outcome.reason[:300]}.")
    advance(world, run)


def abandon(world: World, task: Task, problem: Problem) -> None:
    run, place = _take_back(world, task)
    run.unheard.append(place)
    run.progress.problem = run.progress.problem or problem
    advance(world, run)


def _lapse(run: Run, message: str) -> None:
    problem = Problem(code="plan-lapsed", message=message, next_step="Draft the plan again.")
    run.progress.problem = run.progress.problem or problem


def _end(run: Run) -> None:
    progress = run.progress
    if problem := progress.problem:
        done = {*range(progress.done - len(run.carried_out)), *run.carried_out} if run.side_by_side else set()
        lists = {"Steps carried out": done, "Steps that may have been carried out": set(run.unheard)}
        evidence = [f"{label}: {_ranges(places)}." for label, places in lists.items() if places]
        progress.problem = replace(problem, evidence=evidence)
    progress.state = "failed" if problem else "done"
    run.approvals, run.waiting, run.carried_out, run.unheard = [], {}, [], []


def _ranges(places: set[int]) -> str:
    numbers = [place + 1 for place in sorted(places)]
    groups = ([n for _, n in group] for _, group in groupby(enumerate(numbers), lambda pair: pair[1] - pair[0]))
    return ", ".join(f"{group[0]}-{group[-1]}" if group[1:] else str(group[0]) for group in groups)
