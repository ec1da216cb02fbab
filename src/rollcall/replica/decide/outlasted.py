"""Requests that many leaders in a row have left waiting. Judging one may be what cost each of them its term."""

from rollcall.model.views import Problem
from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.requests.state import Phase
from rollcall.replica.rules.world import World

MOST_LEADERS = 8
_PROBLEM = Problem(
    code="interrupted",
    message=f"The store's leader changed {MOST_LEADERS} times while this request waited, so it was given up.",
    next_step="Run `rollcall doctor`, and send a new request.",
)


def refusals(world: World) -> list[Ruling]:
    state = world.state
    if len(state.terms) < MOST_LEADERS:
        return []
    before = state.terms[-MOST_LEADERS][0]
    decisions = [id for id, pending in state.operator.pending.items() if 0 < pending.index < before]
    waiting = [job for job in state.requests.jobs.values() if job.asked < before and job.phase is Phase.WAITING]
    rulings = [Ruling([effects.Concluded(id, problem=_PROBLEM)]) for id in decisions[:1]]
    return rulings or [jobs.refuse(world, job, _PROBLEM) for job in waiting]
