"""Carrying out provisions, one order at a time.

An order belongs to one session. It ends with its outcome, or with the baseline of a later session, which shows
whether it took effect and after which it never can. Until then the job's reservation stands.

A create that may have made a VM is never tried again or refused. If its agent cannot say how it ended, the job is in
*doubt* until the whole VM is reported, or the operator abandons it.
"""

import sys

import msgspec

from rollcall.model.commands import command
from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Order, Outcome, Report
from rollcall.model.requests import Provision
from rollcall.model.signed import Creating
from rollcall.model.tables import COLUMNS, Tables, make_row
from rollcall.model.views import AuditRecord, Problem, Provisioned
from rollcall.replica.decide.plans import runs
from rollcall.replica.facts import entries
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.fleet import ranges, sessions
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source, Task
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.requests.state import Created, Job, Phase
from rollcall.replica.facts.state import State
from rollcall.replica.rules.grants import made, proofs
from rollcall.replica.rules.world import World

MAX_CREATED = 100_000
MAX_REFUSED = 50_000
MAX_TAKEN = 8
# The problems that leave the outcome uncertain.
_UNDECIDED = "host-retired", "abandoned", "made-before", "history-lost"
_LOST, _ABANDONED, _MADE_BEFORE, _HISTORY_LOST = _UNDECIDED
_AWAITS_ANSWERS = "no roll call of every hypervisor has shown that it made nothing"
_RESTORED = "the store may have been restored from a copy made while the request was under way"


def outcome(state: State, request: Provision) -> Provisioned | None:
    terms.check(state, request)
    if (problem := state.requests.refused.get(request.request)) and not terms.predates_refusal(state, request):
        lost = problem.code in _UNDECIDED
        return Provisioned(vm=request.vm, outcome="uncertain" if lost else "refused", problem=problem)
    found = state.requests.created.get(request.vm)
    if not found or found.terms != terms.digest(request):
        return None
    if found.by_request and request.request not in state.requests.created_terms:
        return None
    port = proofs.port_id(request.vm)
    return Provisioned(vm=request.vm, outcome="created", host=found.host, port=port, ip=found.ip, proof=found.proof)


def ask(world: World, entry: entries.Ask) -> None:
    request, who = entry.request, sys.intern(entry.who)
    state, id, digest = world.state, request.request, terms.digest(request)
    job, new = state.requests.jobs.get(request.vm), Job(request, [id], state.index, state.epoch.generation, who=who)
    new.met_a_vm = bool(world.claims.find("vms", (request.vm,)))
    if terms.is_reused(state, request) or terms.is_forgotten(state, request):
        if id not in state.requests.open_terms:  # Or the first caller would be woken before its outcome.
            world.effects.finished.append(id)
    elif answer := outcome(state, request):
        if answer.outcome == "created":
            terms.keep(state, state.requests.created_terms, id, digest, MAX_CREATED)
        world.effects.finished.append(id)
    elif (
        (found := state.requests.created.get(request.vm))
        and found.terms == digest
        and made.stands(world, request.vm, found)
    ):
        terms.keep(state, state.requests.created_terms, id, digest, MAX_CREATED)
        world.effects.finished.append(id)
    elif (job and terms.digest(job.request) != digest) or request.vm in state.requests.created:
        why, may_be_lost = f"Another request has VM id {request.vm}", made.may_have_other_maker(world, new)
        _conclude(world, new, history_lost(request.vm, [why]) if may_be_lost else _vm_exists(why))
    else:
        state.requests.open_terms[id] = digest
        if id not in (job := state.requests.jobs.setdefault(request.vm, new)).ids:
            job.ids.append(id)
        # A choice from before a cold start knew nothing of what a lost history has left.
        if job is new and (choice := entry.choice) and not 0 < entry.chosen_at < state.gaps.cold:
            job.asked -= 1  # No agent hears of this entry before the request has arrived, so it will do as a call.
            state.requests.choices[request.vm] = choice
            sessions.call(world, choice.call)


def _vm_exists(why: str) -> Problem:
    return Problem(code="vm-exists", message=f"{why}. Nothing was created.", next_step="Choose another id.")


def try_choices(world: World) -> None:
    """Reserve with the entry that brings the last answer. Waiting for the planner would cost another commit."""
    state, agent = world.state, world.topology.agent
    for vm, choice in list(state.requests.choices.items()):
        job = state.requests.jobs[vm]
        while choice.call and (source := agent(choice.call[-1])) and source.round > job.asked:
            choice.call.pop()
        if choice.call or state.awaits_vouching or proofs.answering(world, choice.host, "hypervisor", job.asked):
            continue
        if _needs_the_planner(world, job, choice.host):
            del state.requests.choices[vm]
        else:
            reserve(world, entries.Reserve(vm, job.asked, job.tries, choice.host, choice.ip))


def _needs_the_planner(world: World, job: Job, host: str) -> bool:
    """Since the choice was made, something has come that `reserve` does not weigh. An answer may have brought it."""
    request = job.request
    subnet = world.topology.subnet(request.subnet)
    return bool(
        not subnet
        or not (world.state.epoch.has_settled and job.generation == world.state.epoch.generation)
        or world.claims.bindings_to(proofs.port_id(request.vm), since=0, changed=True)
        or proofs.check_host(world, subnet, host, job)
        or not all(each.is_sure for each in world.spaces.possible_neighbours(subnet))
    )


def _waiting(state: State, entry: entries.Reserve | entries.Refuse) -> Job | None:
    job = state.requests.jobs.get(entry.vm)
    return job if job and job.phase is Phase.WAITING and (job.asked, job.tries) == (entry.asked, entry.tries) else None


def refuse(world: World, entry: entries.Refuse) -> None:
    if (job := _waiting(world.state, entry)) and not _doubts_history(world, job):
        _fail(world, job, _made_before(entry.vm) if made.by_a_lost_request(world, job) else entry.problem)


def _made_before(vm: str) -> Problem:
    message = (
        f"VM {vm} was made by a request of which this store has no record, as after a restore. It may be this one."
    )
    return Problem(code=_MADE_BEFORE, message=message, next_step=f"See `{command('explain', 'vm', vm)}`.")


def history_lost(vm: str, evidence: list[str], first: str = "") -> Problem:
    message = f"This store makes no VM for this request, but a history that it has lost may have made VM {vm}."
    look = command("get", "vm", vm)
    next_step = f"{first} Use a new id only if this request was never sent before, or `{look}` reads absent."
    return Problem(code=_HISTORY_LOST, message=message, evidence=evidence, next_step=next_step.lstrip())


def reserve(world: World, entry: entries.Reserve) -> None:
    """The planner chose the host and address. Everything is checked again here, where requests are in one order."""
    if not (job := _waiting(world.state, entry)) or _doubts_history(world, job):
        return
    job.tries += 1
    world.state.requests.choices.pop(entry.vm, None)
    grant = proofs.check_request(world, job)
    if isinstance(grant, list):
        return
    if proofs.check_host(world, grant.subnet, entry.host, job) or not ranges.holds(grant.supply.spans, entry.ip):
        return
    if proofs.check_address(world, grant.subnet, entry.ip, job):
        return
    job.exported &= job.host == entry.host
    job.host, job.ip, job.proof, job.generation = entry.host, entry.ip, grant.supply.proof, world.state.epoch.generation
    overlapping = [subnet for subnet, spans in grant.supply.registrars if ranges.holds(spans, job.ip)]
    job.bound_in = [subnet.name for subnet in overlapping]
    job.volume_ids = list(world.claims.names.all(job.request.volume))
    job.orders = _orders(job, grant, overlapping)
    job.enter(Phase.ORDERED)
    world.reserved.add(job)
    _issue(world, job)


def _order_id(job: Job, step: str) -> str:
    return f"{job.asked}.{job.tries}.{step}.{proofs.port_id(job.request.vm)}"


def _orders(job: Job, grant: proofs.Grant, overlapping: list[Subnet]) -> list[tuple[str, Order]]:
    request, port = job.request, proofs.port_id(job.request.vm)
    digits = "02" + port[-10:]  # Locally administered.
    fields = {name: str(value) for name, value in msgspec.structs.asdict(request).items()} | {
        "port": port,
        "ip": job.ip,
        "client": job.host,
        "volume": grant.volume,
        "power": "running",
        "name": request.name or request.vm,
        "project": grant.project,
        "network": grant.subnet.row.network,
        "mac": ":".join(digits[at : at + 2] for at in range(0, 12, 2)),
    }

    def order(host: str, action: Creating, resource: str, *tables: str, other: int = 0) -> tuple[str, Order]:
        own = fields | {"host": host, "subnet": overlapping[other - 1].name if other else request.subnet}
        rows: Tables = {table: [make_row(table, {c: own.get(c, "") for c in COLUMNS[table]})] for table in tables}
        return host, Order(_order_id(job, f"{action}{other or ''}"), action, resource, rows)

    orders = [order(grant.subnet.registrar, "bind", job.ip, "ips")] if grant.subnet.registrar else []
    orders += [order(each.registrar, "bind", job.ip, "ips", other=n) for n, each in enumerate(overlapping, 1)]
    if request.volume:
        orders.append(order(grant.storage, "export", grant.volume, "exports"))
    attachments = ["attachments"] if request.volume else []
    orders.append(order(job.host, "create", request.vm, "vms", "ports", "ips", *attachments))
    if grant.shared:  # Quoted, never added: a hypervisor cannot see that a volume is multi-attach, nor can Ceph.
        fields = {"volume": grant.volume, "host": grant.storage, "multiattach": "true"}
        for _, each in orders[-2:]:
            each.rows["volumes"] = [make_row("volumes", fields)]
    return orders


def _issue(world: World, job: Job) -> None:
    host, order = job.orders[0]
    source = proofs.commandable(world, host, "host")
    if isinstance(source, Source) and world.state.reports_count and job.generation == world.state.epoch.generation:
        job.exported |= order.action == "export"
        if order.action == "bind":
            earlier = world.state.requests.own_bindings.get(job.request.vm, {})
            remember(
                world.state.requests.own_bindings, job.request.vm, {job.ip: world.state.index} | earlier, MAX_REFUSED
            )
        asks = order.action == "create"
        source.tasks.append(Task(order, source.session, vm=job.request.vm, intent="awaited" if asks else ""))
        world.changed(source)
    else:
        _requeue(world, job)


def _requeue(world: World, job: Job) -> None:
    """Back to the planner, which needs fresh answers before it tries again."""
    if _doubts_history(world, job):
        return
    world.reserved.remove(job)
    job.orders, job.asked = [], world.state.index
    job.enter(Phase.WAITING)


def _fail(world: World, job: Job, problem: Problem) -> None:
    world.reserved.remove(job)
    del world.state.requests.jobs[job.request.vm]
    world.state.requests.choices.pop(job.request.vm, None)
    if job.left:
        evidence = [*problem.evidence, *(f"It leaves {each}." for each in job.left)]
        next_step = f"{problem.next_step} `rollcall plan leftovers` removes what it leaves.".lstrip()
        problem = msgspec.structs.replace(problem, evidence=evidence, next_step=next_step)
    _conclude(world, job, problem)


def _conclude(world: World, job: Job, problem: Problem | None) -> None:
    """Give each of the job's requests its one outcome."""
    state, request, digest = world.state, job.request, terms.digest(job.request)
    if not problem or problem.code in (_LOST, _ABANDONED, _MADE_BEFORE):
        state.requests.own_bindings.pop(request.vm, None)
    for id in job.ids:
        state.requests.open_terms.pop(id, None)
        if problem:
            remember(state.requests.refused, id, problem, MAX_REFUSED)
            terms.keep(state, state.requests.refused_terms, id, digest, MAX_REFUSED)
        else:
            terms.keep(state, state.requests.created_terms, id, digest, MAX_CREATED)
    world.effects.finished += job.ids
    if problem:
        what = f"{'Lost track of' if problem.code in _UNDECIDED else 'Refused'} VM {request.vm[:100]}: {problem.code}"
    else:
        what = f"Created VM {request.vm[:100]} on {job.host[:100]}, with {job.ip} in subnet {request.subnet[:100]}"
        what += f" and volume {request.volume[:100]}" * bool(request.volume)
    why = f"request {job.ids[0][:100]}"
    world.audit(AuditRecord(index=state.index, at=state.at, kind="provision", who=job.who, what=what, why=why))


def settle(world: World, source: Source, report: Report, restarted: bool) -> None:
    """After a report of the source was saved."""
    said = {outcome.command: outcome for outcome in report.outcomes}
    failed = {outcome.command for outcome in said.values() if not outcome.done}
    # A failed step first, so that one which succeeded beside it sends no more.
    for task in sorted(source.tasks, key=lambda task: not (task.plan and task.order.id in failed)):
        outcome = said.get(task.order.id)
        if not outcome and task.session == source.session:
            continue
        source.tasks.remove(task)
        if task.plan:
            runs.settle(world, source, task, outcome)
        else:
            # An outcome of another session says nothing of what this order did in its own.
            same = task.session == source.session or (
                outcome and (outcome.done or outcome.reason.startswith(UNCERTAIN))
            )
            job = world.state.requests.jobs[task.vm]
            if task.order.again and not (outcome and outcome.done):
                _settle_again(world, job, source, outcome if task.session == source.session else None)
                continue
            if task.intent and task.session != source.session and _made_nothing(job, task, outcome):
                _requeue(world, job)
                continue
            if task.order.action == "create":
                job.create_unheard = restarted
            forgotten = task.session < report.creates_from or (restarted and task.intent == "saved" and not outcome)
            _settle_order(world, job, source, outcome if same else None, forgotten)
    for task in source.tasks:
        if task.vm and task.order.id == report.intent and task.session == source.session:
            _give_leave(world, source, task)


def _settle_again(world: World, job: Job, source: Source, outcome: Outcome | None) -> None:
    """Whatever became of this order, the one before it may have made something."""
    if not outcome or (source.unfit and not outcome.reason.startswith(UNCERTAIN)):
        _doubt(world, job, Phase.UNHEARD, f"the agent on {source.host} has restarted, and {_AWAITS_ANSWERS}")
    elif world.claims.current("vms", (job.request.vm,)):
        _doubt(
            world,
            job,
            Phase.UNCERTAIN,
            f"{source.host} would not finish it: {outcome.reason.removeprefix(UNCERTAIN)[:300]}",
        )
    else:
        job.create_unheard = False
        _settle_order(world, job, source, outcome, forgotten=False)


def _made_nothing(job: Job, task: Task, outcome: Outcome | None) -> bool:
    """Its agent never had leave to begin, or says that it failed. A history that is lost may have given leave."""
    if job.revived or (outcome and outcome.done):
        return False
    return task.intent == "awaited" or (outcome is not None and not outcome.reason.startswith(UNCERTAIN))


def _give_leave(world: World, source: Source, task: Task) -> None:
    """A create may have waited long at its agent, which begins it on hearing that this report is saved. If the grant no
    longer holds, a new session sees to it that it never hears so."""
    job = world.state.requests.jobs[task.vm]
    if world.state.reports_count and made.may_begin(world, job):
        task.intent, job.had_leave = "saved", True
    else:
        sessions.grant(world, source)


def _settle_order(world: World, job: Job, source: Source, outcome: Outcome | None, forgotten: bool) -> None:
    order, request = job.orders[0][1], job.request
    uncertain = outcome is not None and outcome.reason.startswith(UNCERTAIN)
    if order.action != "create" and outcome and (outcome.done or uncertain):
        what = "binding of" if order.action == "bind" else "export of volume"
        job.left = list(dict.fromkeys([*job.left, f"the {what} {order.resource} on {source.host}"]))
    if order.action == "create" and outcome and outcome.done:
        _succeed(world, job)
    elif job.create_unheard and order.action == "create" and _awaits_answers(world, source, outcome, forgotten):
        _doubt(world, job, Phase.UNHEARD, f"the agent on {source.host} has restarted, and {_AWAITS_ANSWERS}")
    elif order.action == "create" and outcome and uncertain:
        _doubt(world, job, Phase.UNCERTAIN, f"on {source.host}, {outcome.reason[len(UNCERTAIN) : 300]}")
    elif order.action == "create" and not outcome and (forgotten or made.has_trace(world, job)):
        _doubt(world, job, Phase.UNCERTAIN, f"the agent on {source.host} has lost its record of the order")
    elif not outcome or (outcome.done and not proofs.still_holds(world, job)):
        _requeue(world, job)
    elif outcome.done:
        del job.orders[0]
        _issue(world, job)
    elif source.unfit and not uncertain:  # Another host may do.
        _requeue(world, job)
    elif order.action == "bind" and not request.ip and len(job.taken) < MAX_TAKEN:
        job.taken.append(job.ip)
        _requeue(world, job)
    elif not _doubts_history(world, job):
        message = f"{source.host} would not {order.action} {order.resource}: {outcome.reason[:300]}. No VM was created."
        _fail(world, job, Problem(code=f"{order.action}-failed", message=message, next_step="See `rollcall queue`."))


def _awaits_answers(world: World, source: Source, outcome: Outcome | None, forgotten: bool) -> bool:
    """Whether a roll call can settle a create of the agent's predecessor, whose programs have all ended by now."""
    return not (outcome or forgotten) or made.would_show(world, source)


def _succeed(world: World, job: Job, *, is_unordered: bool = False) -> None:
    world.reserved.remove(job)
    del world.state.requests.jobs[job.request.vm]
    digest, lost = terms.digest(job.request), is_unordered or made.is_after_a_loss(world, job)
    record = Created(
        digest, sys.intern(job.host), job.ip, job.proof, by_request=True, after_a_loss=lost, index=world.state.index
    )
    for forgotten in remember(world.state.requests.created, job.request.vm, record, MAX_CREATED):
        terms.spend_vm_id(world.state, forgotten)
    _conclude(world, job, None)


def _doubt(world: World, job: Job, phase: Phase, why: str) -> None:
    """No further order is sent, and what the job has reserved stays so."""
    job.enter(phase, why)
    world.state.requests.choices.pop(job.request.vm, None)
    confirm(world, job.request.vm)


def _doubts_history(world: World, job: Job) -> bool:
    """Puts the job in doubt if it may have been carried out in a history that the store has lost."""
    state = world.state
    if job.revived and (state.gaps.rolled_back or job.rolled_back or made.has_trace(world, job)):
        _doubt(world, job, Phase.RESTORED, _RESTORED)
    elif (
        job.revived and job.revived_in != state.epoch.generation
    ):  # The advance may have come before any agent could object.
        _doubt(world, job, Phase.UNHEARD, f"{_RESTORED}, and {_AWAITS_ANSWERS}")
    elif job.create_unheard and made.has_trace(world, job):
        _doubt(world, job, Phase.UNCERTAIN, "an agent had no record of its create, but its port has been reported")
    return job.in_doubt


def confirm(world: World, vm: str) -> None:
    if not ((job := world.state.requests.jobs.get(vm)) and job.in_doubt):
        return
    step = made.next_step(world, job)
    if step == "confirm" and (found := made.whole(world, job)):
        is_unordered = made.is_unordered(world, job)
        world.reserved.remove(job)
        job.orders, (job.host, job.ip) = [], found
        _succeed(world, job, is_unordered=is_unordered)
    elif step == "disown":
        _fail(world, job, _made_before(vm))
    elif step == "order-again":
        job.enter(Phase.ORDERED)
        job.tries += 1
        job.generation = job.revived_in = world.state.epoch.generation
        host, order = job.orders[0]
        job.orders = [(host, msgspec.structs.replace(order, id=_order_id(job, "create"), again=True))]
        _issue(world, job)
    elif step == "requeue":
        job.enter(Phase.ORDERED if job.orders else Phase.WAITING)  # As before the doubt.
        job.revived_in = world.state.epoch.generation
        _requeue(world, job)
    elif step == "close" and world.claims.find("vms", (vm,)):  # An older VM, so every history has refused it.
        _fail(world, job, _vm_exists(f"An older VM has id {vm}"))
    elif step == "close":
        _close(world, job, history_lost(vm, ["Every hypervisor has answered since, and none has it."]))


def give_up(world: World, job: Job) -> None:
    _close(world, job, Problem(code=_ABANDONED, message=f"An operator gave up waiting for the VM: {job.doubt}."))


def _close(world: World, job: Job, problem: Problem) -> None:
    """Frees what a job in doubt has reserved. Its VM id is never given out again."""
    terms.spend_vm_id(world.state, job.request.vm)
    _fail(world, job, problem)


def abandon_tasks(world: World, source: Source) -> None:
    """The source is retired, so nothing will ever settle its orders."""
    problem = Problem(code=_LOST, message=f"{source.host} was retired before it said what it had done.")
    for task in source.tasks:
        if task.plan:
            runs.abandon(world, task, problem)
        elif task.order.action == "create":
            _fail(world, world.state.requests.jobs[task.vm], problem)
        else:
            _requeue(world, world.state.requests.jobs[task.vm])
    source.tasks = []
