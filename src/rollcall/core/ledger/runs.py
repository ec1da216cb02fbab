"""Carrying out approved plans, a stretch at a time.

A stretch is one step, or with `side_by_side` as many like steps as cannot affect one another. It begins when every
earlier step is done. Within it each host gets its own steps one at a time, in order.
"""

from itertools import groupby, islice

from msgspec.structs import replace

from rollcall.core.ledger.state import Run, Source, Task
from rollcall.core.ledger.world import World
from rollcall.model.signed import Approval, contents
from rollcall.model.tables import row_key
from rollcall.model.views import Problem
from rollcall.protocol.agent import Order, Outcome

MAX_BUSY_HOSTS = 64  # So also the most steps that can still take effect after one has failed.
_OVERLAPPING = ("unbind", "unexport", "hold", "unhold")  # These take nothing from a guest's own host.


def advance(world: World, run: Run) -> None:
    progress = run.progress
    if not (progress.problem or run.busy or run.waiting) and progress.done < progress.steps:
        run.waiting, run.carried_out = _next_stretch(run), []
    idle = (host for host in run.waiting if host not in run.busy)
    for host in list(islice(idle, MAX_BUSY_HOSTS - len(run.busy))):
        if not progress.problem:
            _send(world, run, _pop(run, host))
    if not run.busy:
        _end(run)


def _step(run: Run, place: int) -> Approval:
    return contents(run.approvals[place], Approval)


def _next_stretch(run: Run) -> dict[str, list[int]]:
    start = run.progress.done
    first = _step(run, start)
    end = run.progress.steps if run.side_by_side and first.action in _OVERLAPPING else start + 1
    lanes: dict[str, list[int]] = {}
    hosts: dict[tuple[str, ...], str] = {}  # By resource.
    for place in range(start, end):
        step = _step(run, place)
        keys = [row_key(table, row) for table in ("ips", "exports") for row in step.rows.get(table, ())]
        if step.action != first.action or any(hosts.setdefault(key, step.host) != step.host for key in keys):
            break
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
        return _lapse(run, f"Step {place + 1} was not sent: the agent on {step.host} restarted, or does not answer.")
    order = Order(f"{step.plan}.{step.step}", step.action, step.resource, step.rows, run.approvals[place])
    source.tasks.append(Task(order, source.session, plan=run.progress.plan))
    run.busy.add(step.host)
    return world.changed(source)


def settle(world: World, source: Source, task: Task, outcome: Outcome | None) -> None:
    run = world.state.runs[task.plan]
    run.busy.discard(source.host)
    place = int(task.order.id.rpartition(".")[2]) - _step(run, 0).step
    if not outcome:  # It is sent again: an approval works only once.
        run.waiting.setdefault(source.host, []).append(place)
    elif outcome.done:
        run.progress.done += 1
        run.carried_out.append(place)
    else:
        _lapse(run, f"{source.host} refused step {place + 1}: {outcome.reason[:300]}.")
    advance(world, run)


def abandon(world: World, source: Source, task: Task, problem: Problem) -> None:
    run = world.state.runs[task.plan]
    run.busy.discard(source.host)
    run.progress.problem = run.progress.problem or problem
    advance(world, run)


def _lapse(run: Run, message: str) -> None:
    problem = Problem(code="plan-lapsed", message=message, next_step="Draft the plan again.")
    run.progress.problem = run.progress.problem or problem


def _end(run: Run) -> None:
    progress = run.progress
    if (problem := progress.problem) and run.side_by_side and progress.done:
        places = [*range(progress.done - len(run.carried_out)), *sorted(run.carried_out)]
        evidence = [f"Steps carried out: {_ranges([place + 1 for place in places])}."]
        progress.problem = replace(problem, evidence=evidence)
    progress.state = "failed" if problem else "done"
    run.approvals, run.waiting, run.carried_out = [], {}, []


def _ranges(numbers: list[int]) -> str:
    groups = ([n for _, n in group] for _, group in groupby(enumerate(numbers), lambda pair: pair[1] - pair[0]))
    return ", ".join(f"{group[0]}-{group[-1]}" if group[1:] else str(group[0]) for group in groups)
