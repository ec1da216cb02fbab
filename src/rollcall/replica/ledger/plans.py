"""Recording a plan's course: the steps that the leader sends, and what their agents say of them."""

from bisect import insort
from operator import neg

from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.model.signed import Approval
from rollcall.model.views import Problem, Progress
from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source, Task
from rollcall.replica.facts.plans import Run
from rollcall.replica.ledger import handback

MAX_RUNS = 1000


def record(facts: Facts, effect: effects.OfPlans) -> None:
    """Records what the leader has decided of a plan."""
    plans = facts.state.plans
    match effect:
        case effects.PlanBegan(plan, approvals, side_by_side):
            generation = facts.state.epoch.generation
            plans.trimmed = {name: last for name, last in plans.trimmed.items() if last >= generation}
            for old in [name for name in plans.runs if name not in plans.running][:-MAX_RUNS]:
                del plans.runs[old]
                plans.trimmed[old] = generation
            progress = Progress(plan=plan, state="running", done=0, steps=len(approvals))
            plans.runs[plan] = Run(progress, approvals, side_by_side, began=facts.state.index)
            plans.running.append(plan)
        case effects.StretchBegan(plan, waiting):
            plans.runs[plan].waiting, plans.runs[plan].carried_out = waiting, []
        case effects.StepSent(plan, place, source) if not plans.runs[plan].progress.problem:
            plans.runs[plan].subjects[place] = effect.subjects
            _send(facts, plans.runs[plan], facts.state.fleet.sources[source], place)
        case effects.HoldTakenBack(plan, place, number) if holder := facts.state.fleet.sources.get(number):
            step, approval = plans.runs[plan].step(place), plans.runs[plan].approvals[place]
            order = Order(f"{step.plan}.{step.step}.wake", "wake", step.resource, {}, approval)
            holder.tasks.append(Task(order, holder.session))
            facts.changed(holder)
        case effects.WarrantsAdded(warrants):
            handback.add_warrants(facts, warrants)
        case effects.WarrantStepTaken(plan, place) if not plans.runs[plan].progress.problem:
            _take_on_a_warrant(facts, plans.runs[plan], place)
        case effects.PlanLapsed(plan, message):
            _lapse(plans.runs[plan], message)
        case effects.PlanEnded(plan, problem):
            run = plans.runs[plan]
            run.progress.problem, run.progress.state = problem, "failed" if problem else "done"
            for place in sorted(set(run.unheard)):
                facts.state.note_deeds(run.deeds(place, facts.state.at, certain=False))
            run.subjects = {}
            run.approvals, run.waiting, run.carried_out, run.unheard = [], {}, [], []
            plans.running.remove(plan)


def _end_its_wait(run: Run, place: int) -> Approval:
    step = run.step(place)
    run.waiting[step.host].remove(place)
    if not run.waiting[step.host]:
        del run.waiting[step.host]
    return step


def _take_on_a_warrant(facts: Facts, run: Run, place: int) -> None:
    """A hold has nothing left to do, since its warrant came with the plan."""
    if (step := _end_its_wait(run, place)).action == "unhold":
        handback.end_warrants(facts, [step.host])
    run.progress.done += 1
    run.carried_out.append(place)


def _send(facts: Facts, run: Run, source: Source, place: int) -> None:
    step = _end_its_wait(run, place)
    order = Order(f"{step.plan}.{step.step}", step.action, step.resource, step.rows, run.approvals[place])
    source.tasks.append(Task(order, source.session, plan=run.progress.plan))
    run.under_way[place] = step.host
    handback.note_sending(facts, source, step.action)
    facts.changed(source)


def _take_back(facts: Facts, task: Task) -> tuple[Run, int]:
    run = facts.state.plans.runs[task.plan]
    place = int(task.order.id.rpartition(".")[2]) - run.step(0).step
    run.under_way.pop(place, None)  # Version 0.1.0 did not note it.
    return run, place


def settle(facts: Facts, source: Source, task: Task, outcome: Outcome | None) -> None:
    """Records how a step has ended. With no outcome it is sent again, and if it failed, its plan is given a problem."""
    run, place = _take_back(facts, task)
    if not outcome:  # It is sent again: an approval works only once.
        insort(run.waiting.setdefault(source.host, []), place, key=neg)
        run.unheard.append(place)
    elif outcome.done:
        handback.note_step(facts, source.host, task.order.action)
        run.progress.done += 1
        run.carried_out.append(place)
        facts.state.note_deeds(run.deeds(place, facts.state.at, certain=True))
        run.subjects.pop(place, None)
        run.unheard = [other for other in run.unheard if other != place]
    elif outcome.reason.startswith(UNCERTAIN):
        run.unheard.append(place)
        message = f"Step {place + 1} may yet take effect on {source.host}: {outcome.reason[len(UNCERTAIN) : 300]}."
        problem = Problem(code="step-uncertain", message=message, next_step="Wait, then draft the plan again.")
        run.progress.problem = run.progress.problem or problem
    else:
        _lapse(run, f"{source.host} refused step {place + 1}: {outcome.reason[:300]}.")


def abandon(facts: Facts, task: Task, problem: Problem) -> None:
    """Gives the step's plan this problem, since no outcome of the step will ever come."""
    run, place = _take_back(facts, task)
    run.unheard.append(place)
    run.progress.problem = run.progress.problem or problem


def _lapse(run: Run, message: str) -> None:
    problem = Problem(code="plan-lapsed", message=message, next_step="Draft the plan again.")
    run.progress.problem = run.progress.problem or problem
