"""Taking a request in, and saving its one outcome."""

import sys
from collections.abc import Sequence

from msgspec.structs import replace

from rollcall.model.ids import mac_for
from rollcall.model.request_ids import era_of, further_ports, port_for
from rollcall.model.requests import Provision
from rollcall.model.rows import VmRow
from rollcall.model.views import AuditRecord, Outcome, PortView, Problem, Provisioned
from rollcall.replica.facts import entries
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.deeds import Deed, Subject
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.requests import given, released, terms, unreported
from rollcall.replica.facts.requests.state import Created, Job, Phase
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch

MAX_CREATED = 100_000
MAX_REFUSED = 50_000
LOST, ABANDONED = "host-retired", "abandoned"
LAPSED = Problem(
    code="lapsed",
    message="Every replica has restarted since this request was made, or the cloud was handed back. "
    "It has no VM, and will make none.",
    next_step="Ask again under a new request id.",
)
CANCELLED = Problem(code="cancelled", message="The reservation was cancelled, and no host had its VM.")
HANDED_OVER = Problem(code="handed-back", message="The cloud was handed back, and this reservation with it.")
_TIDY = "`rollcall plan leftovers` removes what does not lapse by itself."
# By problem. Any other is a refusal.
_OUTCOMES: dict[str, Outcome] = dict.fromkeys((LOST, ABANDONED, HANDED_OVER.code, *released.UNDECIDED), "uncertain")
_OUTCOMES |= {LAPSED.code: "lapsed", CANCELLED.code: "cancelled"}
_AUDITED = {
    "refused": "Refused",
    "uncertain": "Lost track of",
    "lapsed": "Did not make",
    "cancelled": "Freed the reservation of",
}


def is_of_another_era(state: State, request: Provision) -> bool:
    """Tells whether it is barred from acting now, as an id with no era always is."""
    era = era_of(request.request)
    return not era or era != state.history.era


def job_of(state: State, request: Provision) -> Job | None:
    job = state.requests.jobs.get(request.vm)
    return job if job and request.request in job.ids else None


def is_in_hand(state: State, request: Provision) -> bool:
    """Returns whether the request is under way, so that its waiters will be woken with no further entry of theirs."""
    held = state.requests.reservations.get(request.request)
    return not held.is_noted if held else job_of(state, request) is not None


def new_job(state: State, request: Provision, asked: int = 0, who: str = "") -> Job:
    port, further = port_for(request), further_ports(request)
    return Job(request, [request.request], port, asked, state.epoch.generation, who=who, further_ports=further)


def is_uncertain(problem: Problem) -> bool:
    return _OUTCOMES.get(problem.code) == "uncertain"


def not_created(request: Provision, problem: Problem) -> Provisioned:
    kind = _OUTCOMES.get(problem.code, "refused")
    return Provisioned(request=request.request, vm=request.vm, outcome=kind, problem=problem)


def with_proofs(job: Job, ips: list[str]) -> list[tuple[str, str]]:
    """Returns each of these addresses with its proof. An address that this history did not grant has none."""
    proofs = dict(zip(job.ips, job.proofs, strict=True))
    return [(ip, proofs.get(ip, "")) for ip in ips]


def created(request: Provision, host: str, port: str, addresses: list[tuple[str, str]]) -> Provisioned:
    ports = [
        PortView(port=id, subnet=asked.subnet, ip=ip, mac=mac_for(id), proof=proof)
        for id, asked, (ip, proof) in zip([port, *further_ports(request)], request.all_ports, addresses, strict=True)
        if ip
    ]
    ip, proof = addresses[0]
    return Provisioned(
        request=request.request, vm=request.vm, outcome="created", host=host, port=port, ip=ip, proof=proof, ports=ports
    )


def outcome(state: State, request: Provision) -> Provisioned | None:
    """Returns the request's saved outcome, or None. It raises `BadInput` if the id is reused or forgotten."""
    terms.check(state, request)
    if (problem := state.requests.refused.get(request.request)) and not terms.predates_refusal(state, request):
        return not_created(request, problem)
    found = state.requests.created.get(request.vm)
    if not found or found.terms != terms.digest(request):
        return None
    is_its_own = request.request in state.requests.created_terms if found.by_request else not era_of(request.request)
    port = found.port or released.port_for(request.vm)
    return created(request, found.host, port, [(found.ip, found.proof), *found.further]) if is_its_own else None


def ask(facts: Facts, entry: entries.Ask) -> None:
    """Opens a job for the request, unless it is a repeat, is of another era, or names another request's VM id."""
    state, request, id = facts.state, entry.request, entry.request.request
    job = new_job(state, request, state.index, sys.intern(entry.who))
    is_current = not 0 < entry.judged_at < state.history.cold
    if entry.found and is_current and _save_found(facts, job, *entry.found):
        state.raise_barrier()  # The leader may have ruled on the same reports.
        return
    if id in state.requests.open_terms:
        if (held := state.requests.reservations.get(id)) and held.is_noted:
            facts.effects.finished.append(id)
        return
    is_barred = is_of_another_era(state, request) and (era_of(id) or facts.since(Switch.IDS_NEED_AN_ERA))
    if is_barred or terms.is_reused(state, request) or terms.is_forgotten(state, request):
        facts.effects.finished.append(id)
    elif answer := outcome(state, request):
        if answer.outcome == "created":
            terms.keep(state, state.requests.created_terms, id, terms.digest(request), MAX_CREATED)
        facts.effects.finished.append(id)
    elif any(request.vm in each for each in (state.requests.jobs, state.requests.created, facts.reserved.for_vm)):
        if era_of(id) or (is_current and not entry.may_be_a_repeat):
            _conclude(facts, job, _vm_exists(facts, request.vm))
        else:
            facts.effects.finished.append(id)
    else:
        state.requests.open_terms[id], state.requests.jobs[request.vm] = terms.digest(request), job
        if entry.choice and is_current:
            job.asked -= 1  # No agent hears of this entry before the request has arrived, so it will do as a call.
            job.choice = entry.choice
            sessions.call(facts, entry.choice.call)


def _save_found(facts: Facts, job: Job, host: str, ips: list[str]) -> bool:
    """The first to reach the log is its outcome."""
    state, request = facts.state, job.request
    if (own := job_of(state, request)) and own.phase is Phase.ENDED and not terms.is_reused(state, request):
        succeed(facts, own, host, ips)
        return True
    is_known = terms.first(state, request) or terms.is_reused(state, request) or terms.is_forgotten(state, request)
    if is_known or request.vm in state.requests.jobs or request.vm in state.requests.created:
        return False
    save_success(facts, job, host, ips)
    _note_deed(facts, job)
    return True


def _vm_exists(facts: Facts, vm: str) -> Problem:
    """The same whether the first request is under way or done."""
    known, held = facts.state.requests, (each.request.request for each in facts.reserved.for_vm.get(vm, ()))
    first = (
        known.jobs[vm].ids[0] if vm in known.jobs else known.created[vm].request if vm in known.created else min(held)
    )
    message = f"VM id {vm} belongs to {f'request {first}' if first else 'an earlier request'}. Nothing was created."
    next_step = "If that request is yours, send it again to learn its outcome. For a further VM, use another VM id."
    return Problem(code="vm-exists", message=message, next_step=next_step)


def dismiss(facts: Facts, job: Job) -> None:
    """Ends the job with no outcome, and wakes its callers."""
    _remove(facts, job)
    _wake(facts, job)


def succeed(facts: Facts, job: Job, host: str, ips: list[str]) -> None:
    """Ends the job, and saves that it made its VM on this host, with these addresses."""
    _remove(facts, job)
    unreported.keep(facts, unreported.ordered(job))
    save_success(facts, job, host, ips)
    _note_deed(facts, job)


def save_success(facts: Facts, job: Job, host: str, ips: list[str]) -> None:
    first, *further = with_proofs(job, ips)
    job.host, job.ips = host, ips
    record = Created(terms.digest(job.request), sys.intern(host), *first, True, job.ids[0], job.port, tuple(further))
    for forgotten in remember(facts.state.requests.created, job.request.vm, record, MAX_CREATED):
        terms.spend_vm_id(facts.state, forgotten)
    if job.request.reserve:
        given.confirm(facts, job.request, ips)
    _conclude(facts, job, None)


def _note_deed(facts: Facts, job: Job) -> None:
    """A request that names no project has been given its volume's."""
    request = job.request
    ordered = (VmRow._make(row).project for _, order in job.orders for row in order.rows.get("vms", ()))
    made = Subject(next(ordered, request.project), "vm", request.vm, request.name, " ".join(job.ips))
    facts.state.note_deeds([Deed(facts.state.at, "create", job.host, made)])


def fail(facts: Facts, job: Job, problem: Problem) -> None:
    """Ends the job, and saves this problem as its outcome."""
    _remove(facts, job)
    save_failure(facts, job, problem)


def save_failure(facts: Facts, job: Job, problem: Problem) -> None:
    _conclude(facts, job, leaving(problem, job.left))


def leftover(action: str, resource: str, host: str) -> str:
    return f"the {'binding of' if action == 'bind' else 'export of volume'} {resource} on {host}"


def leaving(problem: Problem, surely: list[str], perhaps: Sequence[str] = ()) -> Problem:
    """Returns the problem with the bindings and exports that its request leaves, or may leave."""
    told = [f"It leaves {each}." for each in surely] + [
        f"It may leave {each}." for each in perhaps if each not in surely
    ]
    if not told:
        return problem
    next_step = f"{problem.next_step.removesuffix(_TIDY).rstrip()} {_TIDY}".lstrip()
    return replace(problem, evidence=list(dict.fromkeys([*problem.evidence, *told])), next_step=next_step)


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


def describe(request: Provision, host: str, ips: list[str]) -> str:
    parts = [f"{ip} in subnet {port.subnet[:100]}" for port, ip in zip(request.all_ports, ips, strict=True) if ip]
    parts += [f"volume {volume[:100]}" for volume in request.all_volumes]
    return f"VM {request.vm[:100]} on {host[:100]}" + f", with {' and '.join(parts)}" * bool(parts)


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
        what = f"Created {describe(request, job.host, job.ips)}"
    why = f"request {job.ids[0][:100]}"
    facts.audit(AuditRecord(index=state.index, at=state.at, kind="provision", who=job.who, what=what, why=why))
