"""The answer to a request for a VM: its saved outcome, or else what the reports show now."""

from msgspec.structs import replace

from rollcall.model.request_ids import era_of
from rollcall.model.requests import Provision
from rollcall.model.views import Problem, Provisioned
from rollcall.replica.facts.requests import outcomes, terms
from rollcall.replica.facts.requests.state import Job, Phase
from rollcall.replica.queries import reservations
from rollcall.replica.rules.grants import made, repeats
from rollcall.replica.rules.grants.checks import Obstacle
from rollcall.replica.rules.world import World

_AGAIN = "Send the same request again later."


def answer(world: World, request: Provision) -> Provisioned:
    state = world.state
    if saved := outcomes.outcome(state, request):
        return saved
    if terms.is_contested(state, request):
        message = "A request with this id and other terms is under way, and may yet be dropped."
        return uncertain(request, Problem(code="unanswered", message=message, next_step=_AGAIN))
    if held := state.requests.reservations.get(request.request):
        return reservations.answer(world, held)
    if (job := outcomes.job_of(state, request)) and job.phase is not Phase.ENDED:
        return uncertain(request, _under_way(job))
    job = job or outcomes.new_job(state, request)
    if found := made.whole(world, job):
        return outcomes.created(request, found[0], job.port, outcomes.with_proofs(job, found[1]))
    if repeats.is_reused(world, job):
        raise terms.reused(request.request)
    has_been_served = job.phase is Phase.ENDED or made.has_trace(world, job) or made.is_in_backup(world, job)
    if not (era_of(request.request) or has_been_served):
        if not (obstacle := repeats.may_have_been_served(world, job)):
            raise terms.lacks_an_era(request.request)
        why = f"This store begins no request whose id has no era, but 0.6.0 or earlier may have. {obstacle.message}"
        return _waiting_on(request, obstacle._replace(message=why))
    if obstacle := repeats.may_have_a_vm(world, job):
        return _waiting_on(request, obstacle)
    if job.shows_by is not None:
        message = "Its create broke off and left nothing on its host, but a VM may still be on its way to another."
        return uncertain(request, Problem(code=repeats.CODE, message=message, next_step=_AGAIN))
    if outcomes.is_of_another_era(state, request):
        return outcomes.not_created(request, made.with_leftovers(world, job, outcomes.LAPSED))
    return uncertain(request, Problem(code="unanswered", message="The request has not been begun.", next_step=_AGAIN))


def is_unsaved(world: World, request: Provision, found: Provisioned) -> bool:
    return found.outcome == "created" and not outcomes.outcome(world.state, request)


def to_tell(world: World, request: Provision) -> Provisioned:
    """Returns the answer, but `created` only once that is saved."""
    if not is_unsaved(world, request, found := answer(world, request)):
        return found
    message = "Its VM has been reported, but that outcome is not saved yet."
    return uncertain(request, Problem(code="unanswered", message=message, next_step=_AGAIN))


def uncertain(request: Provision, problem: Problem) -> Provisioned:
    return Provisioned(request=request.request, vm=request.vm, outcome="uncertain", problem=problem)


def _waiting_on(request: Provision, obstacle: Obstacle) -> Provisioned:
    told = {"message": f"{obstacle.message}.", "next_step": f"{obstacle.next_step} {_AGAIN}".lstrip()}
    return uncertain(request, replace(obstacle.problem(), **told))


def _under_way(job: Job) -> Problem:
    if job.in_doubt:
        message = f"Nobody knows whether the VM was created: {job.doubt}. What was reserved for it stays reserved."
        return Problem(code="unanswered", message=message, next_step="See `rollcall queue`.")
    if job.host:
        message = "An agent has not said whether it carried out its order. The reservation stands until it does."
    else:
        message = "The request is saved, and still waits for hosts to answer. It may yet be carried out."
    return Problem(code="unanswered", message=message, next_step=_AGAIN)
