"""Taking a request in, and saving its one outcome."""

import sys

from msgspec.structs import replace

from rollcall.model.request_ids import era_of, port_for
from rollcall.model.requests import Provision
from rollcall.model.rows import VmRow
from rollcall.model.views import AuditRecord, Outcome, Problem, Provisioned
from rollcall.replica.facts import entries
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.deeds import Deed, Subject
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.requests import released, terms
from rollcall.replica.facts.requests.state import Created, Job
from rollcall.replica.facts.state import State

MAX_CREATED = 100_000
MAX_REFUSED = 50_000
LOST, ABANDONED = "host-retired", "abandoned"
LAPSED = Problem(
    code="lapsed",
    message="Every replica has restarted since this request was made. It has no VM, and will make none.",
    next_step="Ask again under a new request id.",
)
# By problem. Any other is a refusal.
_OUTCOMES: dict[str, Outcome] = dict.fromkeys((LOST, ABANDONED, *released.UNDECIDED), "uncertain")
_OUTCOMES[LAPSED.code] = "lapsed"
_AUDITED = {"refused": "Refused", "uncertain": "Lost track of", "lapsed": "Did not make"}


def is_of_another_era(state: State, request: Provision) -> bool:
    return era_of(request.request) not in ("", state.gaps.era)


def job_of(state: State, request: Provision) -> Job | None:
    job = state.requests.jobs.get(request.vm)
    return job if job and request.request in job.ids else None


def new_job(state: State, request: Provision, asked: int = 0, who: str = "") -> Job:
    return Job(request, [request.request], port_for(request), asked, state.epoch.generation, who=who)


def not_created(request: Provision, problem: Problem) -> Provisioned:
    kind = _OUTCOMES.get(problem.code, "refused")
    return Provisioned(request=request.request, vm=request.vm, outcome=kind, problem=problem)


def created(request: Provision, host: str, port: str, ip: str, proof: str = "") -> Provisioned:
    return Provisioned(
        request=request.request, vm=request.vm, outcome="created", host=host, port=port, ip=ip, proof=proof
    )


def outcome(state: State, request: Provision) -> Provisioned | None:
    """The saved one."""
    terms.check(state, request)
    if (problem := state.requests.refused.get(request.request)) and not terms.predates_refusal(state, request):
        return not_created(request, problem)
    found = state.requests.created.get(request.vm)
    if not found or found.terms != terms.digest(request):
        return None
    is_its_own = request.request in state.requests.created_terms if found.by_request else not era_of(request.request)
    port = found.port or released.port_for(request.vm)
    return created(request, found.host, port, found.ip, found.proof) if is_its_own else None


def ask(facts: Facts, entry: entries.Ask) -> None:
    state, request, id = facts.state, entry.request, entry.request.request
    job = new_job(state, request, state.index, sys.intern(entry.who))
    is_current = not 0 < entry.judged_at < state.gaps.cold
    if id in state.requests.open_terms:
        return
    if terms.is_reused(state, request) or terms.is_forgotten(state, request) or is_of_another_era(state, request):
        facts.effects.finished.append(id)
    elif answer := outcome(state, request):
        if answer.outcome == "created":
            terms.keep(state, state.requests.created_terms, id, terms.digest(request), MAX_CREATED)
        facts.effects.finished.append(id)
    elif request.vm in state.requests.jobs or request.vm in state.requests.created:
        if era_of(id) or (is_current and not entry.may_be_a_repeat):
            _conclude(facts, job, _vm_exists(state, request.vm))
        else:
            facts.effects.finished.append(id)
    else:
        state.requests.open_terms[id], state.requests.jobs[request.vm] = terms.digest(request), job
        if entry.choice and is_current:
            job.asked -= 1  # No agent hears of this entry before the request has arrived, so it will do as a call.
            job.choice = entry.choice
            sessions.call(facts, entry.choice.call)


def _vm_exists(state: State, vm: str) -> Problem:
    """The same whether the first request is under way or done."""
    first = job.ids[0] if (job := state.requests.jobs.get(vm)) else state.requests.created[vm].request
    message = f"VM id {vm} belongs to {f'request {first}' if first else 'an earlier request'}. Nothing was created."
    next_step = "If that request is yours, send it again to learn its outcome. For a further VM, use another VM id."
    return Problem(code="vm-exists", message=message, next_step=next_step)


def dismiss(facts: Facts, job: Job) -> None:
    _remove(facts, job)
    _wake(facts, job)


def succeed(facts: Facts, job: Job, host: str, ip: str) -> None:
    _remove(facts, job)
    job.host, job.ip, job.proof = host, ip, job.proof if ip == job.ip else ""
    record = Created(terms.digest(job.request), sys.intern(host), ip, job.proof, True, job.ids[0], job.port)
    for forgotten in remember(facts.state.requests.created, job.request.vm, record, MAX_CREATED):
        terms.spend_vm_id(facts.state, forgotten)
    _conclude(facts, job, None)
    _note_deed(facts, job)


def _note_deed(facts: Facts, job: Job) -> None:
    """A request that names no project has been given its volume's."""
    request = job.request
    ordered = (VmRow._make(row).project for _, order in job.orders for row in order.rows.get("vms", ()))
    made = Subject(next(ordered, request.project), "vm", request.vm, request.name, job.ip)
    facts.state.note_deeds([Deed(facts.state.at, "create", job.host, made)])


def fail(facts: Facts, job: Job, problem: Problem) -> None:
    _remove(facts, job)
    if job.left:
        evidence = [*problem.evidence, *(f"It leaves {each}." for each in job.left)]
        next_step = f"{problem.next_step} `rollcall plan leftovers` removes what it leaves.".lstrip()
        problem = replace(problem, evidence=evidence, next_step=next_step)
    _conclude(facts, job, problem)


def give_up(facts: Facts, job: Job) -> None:
    """Frees what a job in doubt has reserved. Its VM id is never given out again."""
    terms.spend_vm_id(facts.state, job.request.vm)
    fail(facts, job, Problem(code=ABANDONED, message=f"An operator gave up waiting for the VM: {job.doubt}."))


def _remove(facts: Facts, job: Job) -> None:
    facts.reserved.remove(job)
    del facts.state.requests.jobs[job.request.vm]
    facts.state.requests.due.pop(job.request.vm, None)


def _wake(facts: Facts, job: Job) -> None:
    for id in job.ids:
        facts.state.requests.open_terms.pop(id, None)
    facts.effects.finished += job.ids


def _conclude(facts: Facts, job: Job, problem: Problem | None) -> None:
    state, request, digest = facts.state, job.request, terms.digest(job.request)
    _wake(facts, job)
    for id in job.ids:
        if problem:
            remember(state.requests.refused, id, problem, MAX_REFUSED)
            terms.keep(state, state.requests.refused_terms, id, digest, MAX_REFUSED)
        else:
            terms.keep(state, state.requests.created_terms, id, digest, MAX_CREATED)
    if problem:
        what = f"{_AUDITED[_OUTCOMES.get(problem.code, 'refused')]} VM {request.vm[:100]}: {problem.code}"
    else:
        what = f"Created VM {request.vm[:100]} on {job.host[:100]}, with {job.ip} in subnet {request.subnet[:100]}"
        what += f" and volume {request.volume[:100]}" * bool(request.volume)
    why = f"request {job.ids[0][:100]}"
    facts.audit(AuditRecord(index=state.index, at=state.at, kind="provision", who=job.who, what=what, why=why))
