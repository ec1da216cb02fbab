"""What follows each step of a provision. Its reservation stands until its order has ended.

A create that may have made a VM is never tried again or refused. If its agent cannot say how it ended, the job is in
*doubt* until the whole VM is reported, or the operator abandons it.
"""

import msgspec
from msgspec.structs import replace

from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Order
from rollcall.model.request_ids import MADE_WITH, era_of
from rollcall.model.signed import Creating
from rollcall.model.tables import COLUMNS, Tables, make_row, row_fields
from rollcall.model.views import Problem
from rollcall.replica.facts import effects, news
from rollcall.replica.facts.effects import Effect, Ruling
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Job, Phase, Said
from rollcall.replica.rules.grants import made, proofs, repeats
from rollcall.replica.rules.world import World

MAX_TAKEN = 8
_RESTARTED = "the agent on {} has restarted, and no roll call of every hypervisor has shown that it made nothing"


def _guarded(world: World, job: Job, decided: list[Effect]) -> Ruling:
    """What lets an agent act falls with any news of the job's address or volume. The rest, only with news of its VM."""
    ruling, request = Ruling(decided, [job.request.vm, *repeats.ports(world, job)]), job.request
    if isinstance(last := decided[-1], effects.OrderSent | effects.LeaveGiven):
        subnet = world.topology.subnet(request.subnet)
        ruling.hosts = news.presence(world, [world.state.fleet.sources[last.source].host])
        ruling.addresses, ruling.networks = job.ip, list(world.spaces.networks(subnet)) if subnet else []
        if request.volume:
            ruling.names += world.claims.names.all(request.volume)
            ruling.racks = None
    return ruling


def refuse(world: World, job: Job, problem: Problem) -> Ruling:
    return _guarded(world, job, _finds_its_port(world, job) or [effects.Failed(job.request.vm, problem)])


def reserve(world: World, job: Job, grant: proofs.Grant, host: str, ip: str) -> Ruling:
    overlapping = [subnet for subnet, spans in grant.supply.registrars if ranges.holds(spans, ip)]
    granted = replace(job, tries=job.tries + 1, host=host, ip=ip, proof=grant.supply.proof)
    granted.bound_in = [subnet.name for subnet in overlapping]
    granted.volume_ids = list(world.claims.names.all(job.request.volume))
    granted.orders = _orders(granted, grant, overlapping)
    ruling = _guarded(world, granted, _finds_its_port(world, job) or _grant(world, granted))
    if ruling.racks is not None and granted.proof != "sealed":
        ruling.racks = list(grant.subnet.racks) if world.cover.trusts_reach(grant.subnet) else None
    return ruling


def _grant(world: World, job: Job) -> list[Effect]:
    granted = effects.Granted(job.request.vm, job.host, job.ip, job.proof, job.bound_in, job.volume_ids, job.orders)
    return [granted, *_issue(world, replace(job, generation=world.state.epoch.generation), job.orders[0][0])]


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
        if action == "create":
            rows["vms"] = [make_row("vms", row_fields("vms", rows["vms"][0]) | {MADE_WITH: f"{port} {job.ip}"})]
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


def _issue(world: World, job: Job, host: str) -> list[Effect]:
    source = proofs.commandable(world, host, "host")
    if isinstance(source, Source) and world.state.may_order and job.generation == world.state.epoch.generation:
        return [effects.OrderSent(job.request.vm, source.id)]
    return _requeue(world, job)


def _requeue(world: World, job: Job, *, ip_is_taken: bool = False) -> list[Effect]:
    """Back to the planner, which needs fresh answers before it tries again."""
    return _finds_its_port(world, job) or [effects.Requeued(job.request.vm, ip_is_taken)]


def carry_on(world: World, vm: str) -> Ruling | None:
    """For a job that is due."""
    job = world.state.requests.jobs[vm]
    decided = _settle(world, job, job.said) if job.said else _give_leave(world, job)
    return _guarded(world, job, decided) if decided else None


def _give_leave(world: World, job: Job) -> list[Effect]:
    """A create may have waited long at its agent. If the grant no longer holds, a new session drops it."""
    for source in world.topology.sources.get(job.host, ()):
        if any(task.vm == job.request.vm and task.asks and task.session == source.session for task in source.tasks):
            if world.state.may_order and made.may_begin(world, job):
                return [effects.LeaveGiven(job.request.vm, source.id)]
            return [effects.SessionEnded(source.id, source.session)]
    return []


def _settle(world: World, job: Job, said: Said) -> list[Effect]:
    (host, order), vm, outcome = job.orders[0], job.request.vm, said.outcome
    has_failed = outcome is not None and not (outcome.done or outcome.reason.startswith(UNCERTAIN))
    if order.again:  # Whatever became of it, the one before may have made something.
        if not (outcome and said.is_of_its_session) or (said.unfit and has_failed):
            return _doubt(world, job, Phase.UNHEARD, _RESTARTED.format(host))
        if world.claims.current("vms", (vm,)):
            why = f"{host} would not finish it: {outcome.reason.removeprefix(UNCERTAIN)[:300]}"
            return _doubt(world, job, Phase.UNCERTAIN, why)
    elif not said.is_of_its_session and (has_failed or said.intent == "awaited"):
        return _requeue(world, job)  # It says that it failed, or it never had leave to begin.
    if order.action != "create":
        return _settle_order(world, job, said)
    unheard = said.restarted and not order.again
    return [effects.CreateUnheard(vm, unheard), *_settle_create(world, replace(job, create_unheard=unheard), said)]


def _settle_create(world: World, job: Job, said: Said) -> list[Effect]:
    """A roll call can settle one of the agent's predecessor, whose programs have all ended by now."""
    outcome, source = said.outcome, world.state.fleet.sources[said.source]
    if job.create_unheard and (not (outcome or said.forgotten) or made.would_show(world, source)):
        return _doubt(world, job, Phase.UNHEARD, _RESTARTED.format(job.host))
    if outcome and outcome.reason.startswith(UNCERTAIN):
        return _doubt(world, job, Phase.UNCERTAIN, f"on {job.host}, {outcome.reason[len(UNCERTAIN) : 300]}")
    if not outcome and (said.forgotten or made.has_trace(world, job)):
        return _doubt(world, job, Phase.UNCERTAIN, f"the agent on {job.host} has lost its record of the order")
    return _settle_order(world, job, said)


def _settle_order(world: World, job: Job, said: Said) -> list[Effect]:
    (host, order), outcome = job.orders[0], said.outcome
    if outcome and outcome.done and proofs.still_holds(world, job):
        return _issue(world, job, job.orders[1][0])
    if not outcome or outcome.done or (said.unfit and not outcome.reason.startswith(UNCERTAIN)):
        return _requeue(world, job)
    if order.action == "bind" and not job.request.ip and len(job.taken) < MAX_TAKEN:
        return _requeue(world, job, ip_is_taken=True)
    message = f"{host} would not {order.action} {order.resource}: {outcome.reason[:300]}. No VM was created."
    problem = Problem(code=f"{order.action}-failed", message=message, next_step="See `rollcall queue`.")
    return refuse(world, job, problem).effects


def _doubt(world: World, job: Job, phase: Phase, why: str) -> list[Effect]:
    """No further order is sent, and what the job has reserved stays so."""
    return [effects.Doubted(job.request.vm, phase, why), *_confirm(world, replace(job, phase=phase))]


def _finds_its_port(world: World, job: Job) -> list[Effect]:
    """Puts the job in doubt if a create that seemed to have made nothing has made that."""
    why = "an agent had no record of its create, but its port has been reported"
    return _doubt(world, job, Phase.UNCERTAIN, why) if job.create_unheard and made.has_trace(world, job) else []


def _confirm(world: World, job: Job) -> list[Effect]:
    step = made.next_step(world, job)
    if step == "confirm" and (found := made.whole(world, job)):
        return [effects.Succeeded(job.request.vm, *found)]
    if step == "order-again":
        (host, order), again = job.orders[0], replace(job, tries=job.tries + 1)
        again.orders = [(host, replace(order, id=_order_id(again, "create"), again=True))]
        return _grant(world, again)
    return _requeue(world, job) if step == "requeue" else []


def end_doubt(world: World, job: Job) -> Ruling | None:
    if job.phase is Phase.ENDED:
        return resolve(world, job) if made.whole(world, job) or not repeats.may_have_a_vm(world, job) else None
    return _guarded(world, job, decided) if (decided := _confirm(world, job)) else None


def resolve(world: World, job: Job) -> Ruling:
    """The reports end a job that this era does not carry out."""
    if found := made.whole(world, job):
        return _guarded(world, job, [effects.Succeeded(job.request.vm, *found)])
    if job.phase is Phase.ENDED and (era_of(job.ids[0]) or job.had_leave or job.create_unheard):
        return _guarded(world, job, [effects.Failed(job.request.vm, outcomes.LAPSED)])
    return _guarded(world, job, [effects.Dismissed(job.request.vm)])
