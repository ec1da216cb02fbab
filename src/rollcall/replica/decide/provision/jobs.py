"""What follows each step of a provision. Its reservation stands until its order has ended.

A create that may have made a VM is never tried again or refused. If its agent cannot say how it ended, the job is in
*doubt* until the whole VM is reported, or the operator abandons it. One that broke off and left no trace is refused
once a roll call of every hypervisor has shown that no VM of it has gone elsewhere.
"""

from itertools import chain

from msgspec.structs import replace

from rollcall.model.ids import mac_for
from rollcall.model.machine import NO_TRACE, UNCERTAIN
from rollcall.model.protocol.agent import Order
from rollcall.model.request_ids import MADE_WITH, era_of
from rollcall.model.signed import Creating
from rollcall.model.tables import Tables, make_row
from rollcall.model.views import Problem
from rollcall.replica.facts import clock, effects, news
from rollcall.replica.facts.effects import Effect, Ruling
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Job, Phase, Said
from rollcall.replica.rules.grants import checks, made, owners, repeats
from rollcall.replica.rules.world import World

MAX_TAKEN = 8
_CLOCK_SLACK_S = 2.0  # The ledger's clock moves once a second.
_RESTARTED = "the agent on {} has restarted, and no roll call of every hypervisor has shown that it made nothing"


def _guarded(world: World, job: Job, decided: list[Effect]) -> Ruling:
    """What lets an agent act falls with any news of the job's addresses or volumes. The rest, only of its VM."""
    ruling, request = Ruling(decided, [job.request.vm, *repeats.ports(world, job)]), job.request
    if isinstance(last := decided[-1], effects.OrderSent | effects.LeaveGiven | effects.ReservationMade):
        networks = [list(world.spaces.networks(subnet)) for subnet in checks.subnets_of(world, request)]
        host = job.host if isinstance(last, effects.ReservationMade) else world.state.fleet.sources[last.source].host
        ruling.hosts = news.presence(world, [host])
        ruling.addresses, ruling.networks = job.ips, list(chain(*networks)) if all(networks) else []
        if request.volume:
            ruling.names += _volume_ids(world, job)
            ruling.racks = None
    return ruling


def _volume_ids(world: World, job: Job) -> list[str]:
    return [name for volume in job.request.all_volumes for name in world.claims.names.all(volume)]


def refuse(world: World, job: Job, problem: Problem) -> Ruling:
    return _guarded(world, job, _finds_its_port(world, job) or [_failed(world, job, problem)])


def _failed(world: World, job: Job, problem: Problem) -> Effect:
    return effects.Failed(job.request.vm, made.with_leftovers(world, job, problem))


def reserve(world: World, job: Job, grant: checks.Grant, host: str, ips: list[str]) -> Ruling:
    overlapping = [
        [subnet for subnet, spans in supply.registrars if ranges.holds(spans, ip)]
        for supply, ip in zip(grant.supplies, ips, strict=True)
    ]
    granted = replace(job, tries=job.tries + 1, host=host, ips=ips, proofs=[each.proof for each in grant.supplies])
    granted.bound_in = [(subnet.name, ip) for subnets, ip in zip(overlapping, ips, strict=True) for subnet in subnets]
    granted.volume_ids = _volume_ids(world, job)
    granted.orders = _orders(granted, grant, overlapping)
    ruling = _guarded(world, granted, _finds_its_port(world, job) or _grant(world, granted))
    for subnet, proof in zip(grant.subnets, granted.proofs, strict=True):
        if ruling.racks is not None and proof != "sealed":
            ruling.racks = [*ruling.racks, *subnet.racks] if world.cover.trusts_reach(subnet) else None
    return ruling


def _grant(world: World, job: Job) -> list[Effect]:
    granted = effects.Granted(job.request.vm, job.host, job.ips, job.proofs, job.bound_in, job.volume_ids, job.orders)
    return [granted, *_issue(world, replace(job, generation=world.state.epoch.generation), job.orders)]


def _order_id(job: Job, step: str) -> str:
    return f"{job.asked}.{job.tries}.{step}.{job.port}"


def _orders(job: Job, grant: checks.Grant, overlapping: list[list[Subnet]]) -> list[tuple[str, Order]]:
    """Every binding, then every export, and last the create, unless that is the caller's."""
    orders: list[tuple[str, Order]] = []

    def add(host: str, action: Creating, resource: str, rows: Tables) -> None:
        step = f"{action}{sum(order.action == action for _, order in orders) or ''}"
        build = job.request.build if action == "create" else None
        orders.append((host, Order(_order_id(job, step), action, resource, rows, build=build)))

    for port, ip, own, others in zip(job.ports, job.ips, grant.subnets, overlapping, strict=True):
        for subnet in (each for each in (own, *others) if each.registrar):
            row = make_row("ips", {"subnet": subnet.name, "ip": ip, "port": port, "host": subnet.registrar})
            add(subnet.registrar, "bind", ip, {"ips": [row]})
    for each in grant.volumes:
        row = make_row("exports", {"volume": each.volume, "host": each.storage, "client": job.host})
        add(each.storage, "export", each.volume, {"exports": [row]} | _quoted([each]))
    if not job.request.reserve:
        add(job.host, "create", job.request.vm, _rows_of_vm(job, grant) | _quoted(grant.volumes))
    return orders


def _rows_of_vm(job: Job, grant: checks.Grant) -> Tables:
    request, own = job.request, {"vm": job.request.vm, "host": job.host}
    vm = own | {"name": request.name or request.vm, "project": grant.project, "power": "running"}
    vm |= {"vcpus": str(request.vcpus), "ram_mb": str(request.ram_mb), MADE_WITH: " ".join([job.port, *job.ips])}
    rows: Tables = {"vms": [make_row("vms", vm)], "ports": [], "ips": []}
    for port, ip, subnet in zip(job.ports, job.ips, grant.subnets, strict=True):
        rows["ports"] += [make_row("ports", own | {"port": port, "network": subnet.row.network, "mac": mac_for(port)})]
        rows["ips"] += [make_row("ips", {"subnet": subnet.name, "ip": ip, "port": port, "host": job.host})]
    if grant.volumes:
        rows["attachments"] = [make_row("attachments", own | {"volume": each.volume}) for each in grant.volumes]
    return rows


def _quoted(volumes: list[checks.Served]) -> Tables:
    """Never added: a hypervisor cannot see that a volume is multi-attach, nor can Ceph."""
    shared = [{"volume": each.volume, "host": each.storage, "multiattach": "true"} for each in volumes if each.shared]
    return {"volumes": [make_row("volumes", fields) for fields in shared]} if shared else {}


def _issue(world: World, job: Job, orders: list[tuple[str, Order]]) -> list[Effect]:
    """The first of these. With none left, all is ready for the caller to build the VM."""
    source = checks.commandable(world, orders[0][0] if orders else job.host, "host")
    if isinstance(source, Source) and world.state.may_order and job.generation == world.state.epoch.generation:
        return [effects.OrderSent(job.request.vm, source.id) if orders else _reserved(world, job)]
    return _requeue(world, job)


def _reserved(world: World, job: Job) -> Effect:
    found = [project for volume in job.request.all_volumes for project in owners.for_grant(world, volume)]
    return effects.ReservationMade(job.request.vm, owners.project_for(job.request, found))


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
    if outcome and outcome.reason.startswith(NO_TRACE) and not job.orders[0][1].again:
        why, job = _would_not(job, outcome.reason.removeprefix(NO_TRACE)), replace(job, phase=Phase.UNCERTAIN)
        wait_s = source.holding.gap_s and source.holding.gap_s + _CLOCK_SLACK_S
        return [effects.Doubted(job.request.vm, job.phase, why, clock.now(world.state) + wait_s), *_confirm(world, job)]
    if job.create_unheard and (not (outcome or said.forgotten) or made.would_show(world, source)):
        return _doubt(world, job, Phase.UNHEARD, _RESTARTED.format(job.host))
    if outcome and outcome.reason.startswith(UNCERTAIN):
        return _doubt(world, job, Phase.UNCERTAIN, f"on {job.host}, {outcome.reason[len(UNCERTAIN) : 300]}")
    if not outcome and (said.forgotten or made.has_trace(world, job)):
        return _doubt(world, job, Phase.UNCERTAIN, f"the agent on {job.host} has lost its record of the order")
    return _settle_order(world, job, said)


def _settle_order(world: World, job: Job, said: Said) -> list[Effect]:
    order, outcome = job.orders[0][1], said.outcome
    if outcome and outcome.done and checks.still_holds(world, job):
        if job.request.reserve and not job.orders[1:] and checks.has_lost_a_binding(world, job):
            return _requeue(world, job)
        return _issue(world, job, job.orders[1:])
    if not outcome or outcome.done or (said.unfit and not outcome.reason.startswith(UNCERTAIN)):
        return _requeue(world, job)
    is_named = any(port.ip == order.resource for port in job.request.all_ports)
    if order.action == "bind" and not is_named and len(job.taken) < MAX_TAKEN:
        return _requeue(world, job, ip_is_taken=True)
    return refuse(world, job, _failure(order.action, _would_not(job, outcome.reason))).effects


def _would_not(job: Job, reason: str) -> str:
    host, order = job.orders[0]
    return f"{host} would not {order.action} {order.resource}: {reason[:300]}"


def _failure(action: str, why: str) -> Problem:
    next_step = "Mend that, and send a new request."
    return Problem(code=f"{action}-failed", message=f"{why}. No VM was created.", next_step=next_step)


def _doubt(world: World, job: Job, phase: Phase, why: str) -> list[Effect]:
    """No further order is sent, and what the job has reserved stays so."""
    return [effects.Doubted(job.request.vm, phase, why), *_confirm(world, replace(job, phase=phase))]


def _finds_its_port(world: World, job: Job) -> list[Effect]:
    """Puts the job in doubt if a create that seemed to have made nothing has made that."""
    told = "an agent had no record of its create" if job.create_unheard else "its create seemed to have failed"
    why, was_begun = f"{told}, but its port has been reported", job.create_unheard or job.had_leave
    return _doubt(world, job, Phase.UNCERTAIN, why) if was_begun and made.has_trace(world, job) else []


def _confirm(world: World, job: Job) -> list[Effect]:
    step = made.next_step(world, job)
    if step == "confirm" and (found := made.whole(world, job)):
        return [effects.Succeeded(job.request.vm, *found)]
    if step == "order-again":
        (host, order), again = job.orders[0], replace(job, tries=job.tries + 1)
        again.orders = [(host, replace(order, id=_order_id(again, "create"), again=True))]
        return _grant(world, again)
    return _requeue(world, job) if step == "requeue" else []


def end_doubt(world: World, job: Job, landed: int = 0) -> Ruling | None:
    """`landed` is a log position at which the job's `shows_by` had passed."""
    if job.shows_by is not None and not made.whole(world, job):
        if not (landed and made.all_have_answered(world, landed)):
            return None
        if job.phase is Phase.UNCERTAIN and made.is_nowhere(world, job):
            return refuse(world, job, _failure("create", job.doubt))
    if job.phase is Phase.ENDED:
        is_decided = made.whole(world, job) or repeats.is_reused(world, job) or not repeats.may_have_a_vm(world, job)
        return _resolve(world, job) if is_decided else None
    return _guarded(world, job, decided) if (decided := _confirm(world, job)) else None


def _resolve(world: World, job: Job) -> Ruling:
    """The reports end a job that this era does not carry out."""
    if found := made.whole(world, job):
        return _guarded(world, job, [effects.Succeeded(job.request.vm, *found)])
    if not (era_of(job.ids[0]) or job.host) and repeats.is_reused(world, job):
        return _guarded(world, job, [effects.Dismissed(job.request.vm, is_reused=True)])
    return _guarded(world, job, [_failed(world, job, outcomes.LAPSED)])
