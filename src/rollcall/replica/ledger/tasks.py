"""The end of the orders that an agent had in hand.

An order belongs to one session. It ends with its outcome, or with the baseline of a later session, which shows
whether it took effect and after which it never can.
"""

from rollcall.model.machine import UNCERTAIN
from rollcall.model.pending import of_order
from rollcall.model.protocol.agent import Outcome, Report
from rollcall.model.signed import ON_DAEMONS
from rollcall.model.views import Problem
from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import pending, ranges
from rollcall.replica.facts.fleet.state import Source, Task
from rollcall.replica.facts.requests import outcomes, unreported
from rollcall.replica.facts.requests.state import Said
from rollcall.replica.ledger import handback, jobs, plans


def settle(facts: Facts, source: Source, report: Report, restarted: bool) -> None:
    """Ends the source's tasks that this report has settled, and notes those that may yet take effect.

    Call it once the report's rows are saved.
    """
    told = {outcome.command: outcome for outcome in report.outcomes}
    unheard = [task for task in source.unheard if task.order.id in told or not _was_told_before(facts, task, report)]
    for task in (*source.tasks, *unheard):
        if _may_yet_act(facts, source, task, told.get(task.order.id), restarted):
            pending.note(facts, source, of_order(task.order))
    source.unheard = [task for task in source.unheard if task.session == source.session and task.order.id not in told]
    for task in list(source.tasks):
        outcome, is_current = told.get(task.order.id), task.session == source.session
        if is_current and not outcome:
            if task.vm and task.order.id == report.intent:
                task.asks, facts.state.requests.due[task.vm] = True, None
            continue
        source.tasks.remove(task)
        if task.order.action not in ON_DAEMONS:
            handback.note_action(facts)
        if task.plan:
            outcome = outcome or _forgotten(task, restarted)
            plans.settle(facts, source, task, outcome)
        elif not task.vm:
            handback.settle(facts, source, task, outcome)
        else:
            forgotten = task.session < report.creates_from or (restarted and task.intent == "saved" and not outcome)
            _note(
                facts, task, Said(source.id, outcome, is_current, task.intent, restarted, forgotten, bool(source.unfit))
            )


def _was_told_before(facts: Facts, task: Task, report: Report) -> bool:
    """An agent that has kept its disk is silent on an order whose outcome a lost history has saved."""
    job = facts.state.requests.jobs.get(task.vm)
    return task.session >= report.creates_from and not (job and job.generation == facts.state.epoch.generation)


def _may_yet_act(facts: Facts, source: Source, task: Task, outcome: Outcome | None, restarted: bool) -> bool:
    """Its agent would tell of that, but the disk of one that has restarted may be new, or old."""
    is_lost = restarted and task.session != source.session
    is_open = outcome.reason.startswith(UNCERTAIN) if outcome else is_lost
    if task.order.action != "create" or not is_open:
        return is_open
    row = facts.state.map.reported_hosts.get(source.id)
    has_ended = row is not None and "overlap" in ranges.listed(row, "migrations")  # As libvirt's, with its program.
    return is_lost and task.intent == "saved" and not has_ended


def _forgotten(task: Task, restarted: bool) -> Outcome | None:
    """The last agent may have known a start to be uncertain, and then no rival may be started."""
    is_lost = restarted and task.order.action == "start"
    return Outcome(task.order.id, False, f"{UNCERTAIN}its agent restarted with the step in hand") if is_lost else None


def _note(facts: Facts, task: Task, said: Said) -> None:
    """A create that is done ends its job. What follows anything else is for the leader to say."""
    job, order, outcome = facts.state.requests.jobs[task.vm], task.order, said.outcome
    if order.action == "create" and outcome and outcome.done:
        outcomes.succeed(facts, job, job.host, job.ips)
        return
    if order.action != "create" and outcome and (outcome.done or outcome.reason.startswith(UNCERTAIN)):
        job.left = list(dict.fromkeys([*job.left, outcomes.leftover(order.action, order.resource, job.orders[0][0])]))
    job.said, facts.state.requests.due[task.vm] = said, None


def abandon(facts: Facts, source: Source) -> None:
    """Gives up the tasks of a retired source, since nothing will ever settle them.

    A VM that it made may have left it.
    """
    unreported.keep(facts, (each for each in source.pending if each.action == "create"))
    begun = (
        each for task in (*source.tasks, *source.unheard) if task.intent == "saved" for each in of_order(task.order)
    )
    unreported.note_broken(facts, [*source.pending, *begun])
    problem = Problem(code=outcomes.LOST, message=f"{source.host} was retired before it said what it had done.")
    for task in source.tasks:
        if task.plan:
            plans.abandon(facts, task, problem)
        elif task.vm:
            if task.intent == "saved":
                unreported.keep(facts, unreported.ordered(facts.state.requests.jobs[task.vm]))
            jobs.record(
                facts, effects.Failed(task.vm, problem) if task.order.action == "create" else effects.Requeued(task.vm)
            )
    source.tasks, source.unheard = [], []
