"""Carrying out provisions, one order at a time.

An order belongs to one session. It ends with its outcome, or with the baseline of a later session, which shows
whether it took effect and after which it never can. Until then the job's reservation stands.
"""

import sys

import msgspec
from xxhash import xxh3_128_digest

from rollcall_v04.model.signed import Creating
from rollcall_v04.v03.ledger import entries, proofs, runs
from rollcall_v04.v03.ledger.state import Created, Job, Source, State, Task, remember
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.requests import Provision
from rollcall_v04.v03.model.tables import COLUMNS, Tables, make_row
from rollcall_v04.v03.model.views import Problem, Provisioned
from rollcall_v04.v03.protocol.agent import Order, Outcome

MAX_CREATED = 100_000
MAX_REFUSED = 50_000
MAX_TAKEN = 8


def _terms(request: Provision) -> bytes:
    return xxh3_128_digest(msgspec.msgpack.encode(msgspec.structs.astuple(request)[1:]))


def outcome(state: State, request: Provision) -> Provisioned | None:
    if problem := state.refused.get(request.request):
        lost = problem.code == "host-retired"
        return Provisioned(vm=request.vm, outcome="uncertain" if lost else "refused", problem=problem)
    if (made := state.created.get(request.vm)) and made.terms == _terms(request):
        port = proofs.port_id(request.vm)
        return Provisioned(vm=request.vm, outcome="created", host=made.host, port=port, ip=made.ip, proof=made.proof)
    return None


def ask(world: World, request: Provision) -> None:
    state = world.state
    job = state.jobs.get(request.vm)
    if outcome(state, request):
        world.effects.finished.append(request.request)
    elif job and _terms(job.request) == _terms(request):
        if request.request not in job.ids:
            job.ids.append(request.request)
    elif job or request.vm in state.created:
        message = f"Another request, with other terms, has VM id {request.vm}. Nothing was created."
        _refuse(world, [request.request], Problem(code="vm-exists", message=message, next_step="Choose another id."))
    else:
        state.jobs[request.vm] = Job(request, [request.request], state.index, state.generation)


def _waiting(state: State, entry: entries.Reserve | entries.Refuse) -> Job | None:
    job = state.jobs.get(entry.vm)
    return job if job and not job.orders and (job.asked, job.tries) == (entry.asked, entry.tries) else None


def refuse(world: World, entry: entries.Refuse) -> None:
    if job := _waiting(world.state, entry):
        _fail(world, job, entry.problem)


def reserve(world: World, entry: entries.Reserve) -> None:
    """The planner chose the host and address. Everything is checked again here, where requests are in one order."""
    if not (job := _waiting(world.state, entry)):
        return
    job.tries += 1
    world.catch_up()
    grant = proofs.check_request(world, job)
    if isinstance(grant, list):
        return
    if proofs.check_host(world, grant.subnet, entry.host, job) or proofs.check_address(
        world, grant.subnet, entry.ip, job
    ):
        return
    job.exported &= job.host == entry.host
    job.host, job.ip, job.proof, job.generation = entry.host, entry.ip, grant.proof, world.state.generation
    job.orders = _orders(job, grant)
    world.reserved.add(job)
    _issue(world, job)


def _orders(job: Job, grant: proofs.Grant) -> list[tuple[str, Order]]:
    request, port = job.request, proofs.port_id(job.request.vm)
    digits = "02" + port[-10:]  # Locally administered.
    fields = {name: str(value) for name, value in msgspec.structs.asdict(request).items()} | {
        "port": port,
        "ip": job.ip,
        "client": job.host,
        "power": "running",
        "name": request.name or request.vm,
        "network": grant.subnet.row[1],
        "mac": ":".join(digits[at : at + 2] for at in range(0, 12, 2)),
    }

    def order(host: str, action: Creating, resource: str, *tables: str) -> tuple[str, Order]:
        own = fields | {"host": host}
        rows: Tables = {table: [make_row(table, {c: own.get(c, "") for c in COLUMNS[table]})] for table in tables}
        return host, Order(f"{job.asked}.{job.tries}.{action}.{port}", action, resource, rows)

    orders = [order(grant.subnet.registrar, "bind", job.ip, "ips")] if grant.subnet.registrar else []
    if request.volume:
        orders.append(order(grant.storage, "export", request.volume, "exports"))
    attachments = ["attachments"] if request.volume else []
    orders.append(order(job.host, "create", request.vm, "vms", "ports", "ips", *attachments))
    if grant.shared:  # Quoted, never added: a hypervisor cannot see that a volume is multi-attach.
        fields = {"volume": request.volume, "host": grant.storage, "multiattach": "true"}
        orders[-1][1].rows["volumes"] = [make_row("volumes", fields)]
    return orders


def _issue(world: World, job: Job) -> None:
    host, order = job.orders[0]
    source = proofs.commandable(world, host, "host")
    if isinstance(source, Source) and world.state.counting and job.generation == world.state.generation:
        job.exported |= order.action == "export"
        source.tasks.append(Task(order, source.session, vm=job.request.vm))
        world.changed(source)
    else:
        _requeue(world, job)


def _requeue(world: World, job: Job) -> None:
    """Back to the planner, which needs fresh answers before it tries again."""
    world.reserved.remove(job)
    job.orders, job.asked = [], world.state.index


def _fail(world: World, job: Job, problem: Problem) -> None:
    world.reserved.remove(job)
    del world.state.jobs[job.request.vm]
    _refuse(world, job.ids, problem)


def _refuse(world: World, ids: list[str], problem: Problem) -> None:
    for request in ids:
        remember(world.state.refused, request, problem, MAX_REFUSED)
    world.effects.finished += ids


def settle(world: World, source: Source, outcomes: list[Outcome]) -> None:
    """After a report of the source was saved."""
    said = {outcome.command: outcome for outcome in outcomes}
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
            same = task.session == source.session or (outcome and outcome.done)
            _settle_order(world, world.state.jobs[task.vm], source, outcome if same else None)


def _settle_order(world: World, job: Job, source: Source, outcome: Outcome | None) -> None:
    order, request = job.orders[0][1], job.request
    if order.action == "create" and ((outcome and outcome.done) or _was_created(world, job)):
        world.reserved.remove(job)
        del world.state.jobs[request.vm]
        made = Created(_terms(request), sys.intern(job.host), job.ip, job.proof)
        remember(world.state.created, request.vm, made, MAX_CREATED)
        world.effects.finished += job.ids
    elif not outcome or (outcome.done and _lost_address(world, job)):
        _requeue(world, job)
    elif outcome.done:
        del job.orders[0]
        _issue(world, job)
    elif order.action == "bind" and not request.ip and len(job.taken) < MAX_TAKEN:
        job.taken.append(job.ip)
        _requeue(world, job)
    else:
        message = f"{source.host} would not {order.action} {order.resource}: {outcome.reason[:300]}. No VM was created."
        _fail(world, job, Problem(code=f"{order.action}-failed", message=message, next_step="See `rollcall queue`."))


def _lost_address(world: World, job: Job) -> bool:
    """Another may bind it between the registrar's check and its act. The report with the outcome shows that."""
    world.catch_up()
    subnet = world.topology.subnet(job.request.subnet)
    return not (subnet and proofs.is_unnamed(world, subnet, job.ip, job))


def _was_created(world: World, job: Job) -> bool:
    """Only this job can have made this port, wherever the VM has gone since."""
    world.claims.merge()
    return bool(world.claims.find("ports", (proofs.port_id(job.request.vm),)))


def abandon_tasks(world: World, source: Source) -> None:
    """The source is retired, so nothing will ever settle its orders."""
    problem = Problem(code="host-retired", message=f"{source.host} was retired before it said what it had done.")
    for task in source.tasks:
        if task.plan:
            runs.abandon(world, task, problem)
        else:
            _fail(world, world.state.jobs[task.vm], problem)
    source.tasks = []
