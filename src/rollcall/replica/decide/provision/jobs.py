"""Carrying out provisions, one order at a time.

An order belongs to one session. It ends with its outcome, or with the baseline of a later session, which shows
whether it took effect and after which it never can. Until then the job's reservation stands.

A create that may have made a VM is never tried again or refused. If its agent cannot say how it ended, the job is in
*doubt* until the whole VM is reported, or the operator abandons it.
"""

import msgspec

from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Order, Outcome, Report
from rollcall.model.signed import Creating
from rollcall.model.tables import COLUMNS, Tables, make_row
from rollcall.model.views import Problem
from rollcall.replica.decide.plans import runs
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet import ranges, sessions
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source, Task
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Job, Phase
from rollcall.replica.facts.state import State
from rollcall.replica.rules.grants import made, proofs
from rollcall.replica.rules.world import World

MAX_TAKEN = 8
_AWAITS_ANSWERS = "no roll call of every hypervisor has shown that it made nothing"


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
        or world.claims.bindings_to(job.port, since=0, changed=True)
        or proofs.check_host(world, subnet, host, job)
        or not all(each.is_sure for each in world.spaces.possible_neighbours(subnet))
    )


def _waiting(state: State, entry: entries.Reserve | entries.Refuse) -> Job | None:
    job = state.requests.jobs.get(entry.vm)
    return job if job and job.phase is Phase.WAITING and (job.asked, job.tries) == (entry.asked, entry.tries) else None


def refuse(world: World, entry: entries.Refuse) -> None:
    if (job := _waiting(world.state, entry)) and not _finds_its_port(world, job):
        outcomes.fail(world, job, entry.problem)


def reserve(world: World, entry: entries.Reserve) -> None:
    """The planner chose the host and address. Everything is checked again here, where requests are in one order."""
    if not (job := _waiting(world.state, entry)) or _finds_its_port(world, job):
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
    return f"{job.asked}.{job.tries}.{step}.{job.port}"


def _orders(job: Job, grant: proofs.Grant, overlapping: list[Subnet]) -> list[tuple[str, Order]]:
    request, port = job.request, job.port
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
        asks = order.action == "create"
        source.tasks.append(Task(order, source.session, vm=job.request.vm, intent="awaited" if asks else ""))
        world.changed(source)
    else:
        _requeue(world, job)


def _requeue(world: World, job: Job) -> None:
    """Back to the planner, which needs fresh answers before it tries again."""
    if _finds_its_port(world, job):
        return
    world.reserved.remove(job)
    job.orders, job.asked = [], world.state.index
    job.enter(Phase.WAITING)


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
    """Its agent never had leave to begin, or says that it failed."""
    if outcome and outcome.done:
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
        outcomes.succeed(world, job, job.host, job.ip)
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
    elif not _finds_its_port(world, job):
        message = f"{source.host} would not {order.action} {order.resource}: {outcome.reason[:300]}. No VM was created."
        outcomes.fail(
            world, job, Problem(code=f"{order.action}-failed", message=message, next_step="See `rollcall queue`.")
        )


def _awaits_answers(world: World, source: Source, outcome: Outcome | None, forgotten: bool) -> bool:
    """Whether a roll call can settle a create of the agent's predecessor, whose programs have all ended by now."""
    return not (outcome or forgotten) or made.would_show(world, source)


def _doubt(world: World, job: Job, phase: Phase, why: str) -> None:
    """No further order is sent, and what the job has reserved stays so."""
    job.enter(phase, why)
    world.state.requests.choices.pop(job.request.vm, None)
    confirm(world, job.request.vm)


def _finds_its_port(world: World, job: Job) -> bool:
    """Puts the job in doubt if a create that seemed to have made nothing has made that."""
    if job.create_unheard and made.has_trace(world, job):
        _doubt(world, job, Phase.UNCERTAIN, "an agent had no record of its create, but its port has been reported")
    return job.in_doubt


def confirm(world: World, vm: str) -> None:
    if not ((job := world.state.requests.jobs.get(vm)) and job.in_doubt):
        return
    step = made.next_step(world, job)
    if step == "confirm" and (found := made.whole(world, job)):
        outcomes.succeed(world, job, *found)
    elif step == "order-again":
        job.enter(Phase.ORDERED)
        job.tries += 1
        job.generation = world.state.epoch.generation
        host, order = job.orders[0]
        job.orders = [(host, msgspec.structs.replace(order, id=_order_id(job, "create"), again=True))]
        _issue(world, job)
    elif step == "requeue":
        job.enter(Phase.ORDERED)  # As before the doubt.
        _requeue(world, job)


def abandon_tasks(world: World, source: Source) -> None:
    """The source is retired, so nothing will ever settle its orders."""
    problem = Problem(code=outcomes.LOST, message=f"{source.host} was retired before it said what it had done.")
    for task in source.tasks:
        if task.plan:
            runs.abandon(world, task, problem)
        elif task.order.action == "create":
            outcomes.fail(world, world.state.requests.jobs[task.vm], problem)
        else:
            _requeue(world, world.state.requests.jobs[task.vm])
    source.tasks = []
