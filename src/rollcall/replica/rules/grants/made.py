"""What agents have reported of a job's VM. By itself that can prove that the VM was made, never that it was not."""

from collections.abc import Collection, Iterable
from typing import Literal

from rollcall.model.machine import UNSTARTED
from rollcall.model.rows import AttachmentRow, VmRow
from rollcall.model.tables import row_key, unpack_attributes
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.requests.state import Created, Job, Phase
from rollcall.replica.rules.grants import proofs
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def has_trace(world: World, job: Job) -> bool:
    """Only a request for this VM id makes this port, wherever the VM has gone since."""
    return bool(world.claims.find("ports", (proofs.port_id(job.request.vm),)))


def may_be_its_own(world: World, job: Job) -> bool:
    """A VM has been reported under its id. One that was known before the request would have had it refused."""
    claims, key = world.claims, (job.request.vm,)
    told = [claims.provenance("vms", claim).log_index for claim in claims.find("vms", key)]
    is_older = job.met_a_vm or any(index < job.asked for index in told) or world.backup.find("vms", key)
    return bool(told) and (bool(job.host) or not is_older)


def by_a_lost_request(world: World, job: Job) -> bool:
    """Rollcall made this VM, but not in any history that the store remembers."""
    vm = job.request.vm
    return has_trace(world, job) and bool(world.claims.find("vms", (vm,))) and not terms.is_spent_vm_id(world.state, vm)


def is_after_a_loss(world: World, job: Job) -> bool:
    """It was open in a copy. The lost history may have refused it, and made its VM id for another request."""
    return job.revived and bool(job.rolled_back or world.state.gaps.rolled_back)


def _has_ordered_a_create(job: Job) -> bool:
    return job.had_leave or job.create_unheard or (bool(job.orders) and job.orders[0][1].action == "create")


def is_unordered(world: World, job: Job) -> bool:
    """It was open at a cold start, and its port is not from the create that this history has ordered, if any.

    A mere power cut loses no order, so a lost history has made that port, perhaps before the request came.
    """
    return job.revived and _has_unordered_port(world, job)


def _has_unordered_port(world: World, job: Job) -> bool:
    if not has_trace(world, job):
        return False
    port = proofs.port_id(job.request.vm)
    ips = [claim.row.ip for claim in world.claims.children_of("ips", port) if claim.role == "claim"]
    return not (_has_ordered_a_create(job) and (job.ip in ips or not ips))


def has_half_made(world: World, job: Job) -> bool:
    """The VM under its id is from its own create, and no lost history can have handed it to a caller."""
    if not _has_ordered_a_create(job) or is_unordered(world, job) or is_after_a_loss(world, job):
        return False
    here, is_marked = world.claims.current("vms", (job.request.vm,)), has_trace(world, job)
    return bool(here) and all(each.source.host == job.host and (is_marked or _is_unstarted(each.row)) for each in here)


def _is_anothers(world: World, job: Job) -> bool:
    """For a job that `is_unordered`. Its VM is older than the request, or has never been reported as it asked."""
    request = job.request
    hosts = [claim.source.host for claim in world.claims.find("vms", (request.vm,))]
    if hosts and not _has_ordered_a_create(job) and (job.met_a_vm or request.host not in ("", *hosts)):
        return True
    return _has_other_terms(world, job) or _has_other_volumes(world, job)


def _comes_with_another(attachment: AttachmentRow) -> bool:
    """A volume's other id, or an image that it rests on."""
    about = unpack_attributes(attachment.attributes)
    return "alias_of" in about or "backing-store" in about.get("features", "").split()


def _has_other_volumes(world: World, job: Job) -> bool:
    """A VM with its id has had a volume that it did not ask for, or has an address but never had the one it did."""
    request, claims = job.request, world.claims
    asked = claims.names.all(request.volume) if request.volume else ()
    had = [claim.row for claim in claims.children_of("attachments", request.vm)]
    if any(row.volume not in asked and not _comes_with_another(row) for row in had):
        return True
    if any(row.volume in asked for row in had):
        return False
    return bool(asked and claims.find("vms", (request.vm,)) and claims.children_of("ips", proofs.port_id(request.vm)))


def _is_any_unheard_since(world: World, cold: int) -> bool:
    """Whether a hypervisor has not reported since this cold start. `apply` reads this, so it uses no planner's note."""
    state, kinds = world.state, world.state.map.reported_hosts
    return any(index <= cold and is_never_heard(world, name) for name, index in state.gaps.never_heard.items()) or any(
        last.log_index < cold and last.generation and (row := kinds.get(source.id)) and row.kind == "hypervisor"
        for source in state.fleet.sources.values()
        if (last := source.last_report) and not source.retired
    )


def all_have_vouched(world: World) -> bool:
    """For this history, since the last cold start. After an advance none can object, so any doubt is final."""
    state = world.state
    reports = [each.last_report for each in state.fleet.sources.values() if each.last_report and not each.retired]
    return bool(reports) and all(last.log_index > state.gaps.cold for last in reports)


def _met_only_power_cuts(world: World, job: Job) -> bool:
    """Every agent has vouched for each cold start that the job was open at, and none has told of its VM."""
    if job.rolled_back or has_trace(world, job):
        return False
    return all_have_vouched(world) and not _is_any_unheard_since(world, world.state.gaps.cold)


def _may_have_met_a_lost_vm(world: World, job: Job) -> bool:
    """A host that could have it is unheard, or its port has been made or bound, and not for this job.

    The planner allows for the same. `apply` may not read the notes by which that rules out some harmless cases.
    """
    state, vm = world.state, job.request.vm
    if _is_any_unheard_since(world, cold := state.gaps.cold_before_advance):
        return True
    # Whenever a host is named, it may have been put in during a lost history. A store's first cold start loses nothing.
    if cold > state.terms[0][0] and any(is_never_heard(world, name) for name in world.topology.hosts):
        return True
    bound = (each.row.ip for each in world.claims.bindings_to(proofs.port_id(vm), since=0, changed=True))
    return (_has_unordered_port(world, job) or any(ip != job.ip for ip in bound)) and not terms.is_spent_vm_id(
        state, vm
    )


def may_have_other_maker(world: World, asking: Job) -> bool:
    """Whether this request may have made its VM in a lost history, although another request has the id now."""
    state, vm = world.state, asking.request.vm
    if job := state.requests.jobs.get(vm):
        if _may_have_met_a_lost_vm(world, job):
            return True
        in_a_copy = job.revived and not _met_only_power_cuts(world, job)
        return in_a_copy or bool(state.gaps.rolled_back) or (not job.host and by_a_lost_request(world, asking))
    created = state.requests.created[vm]
    # A lost history has told it `created` if it had the maker's terms. A store's first cold start loses nothing.
    is_in_a_copy = (
        bool(state.gaps.rolled_back) or max(created.index, state.terms[0][0]) < state.gaps.cold_before_advance
    )
    return created.after_a_loss or (is_in_a_copy and created.terms == terms.digest(asking.request))


def _has_other_terms(world: World, job: Job) -> bool:
    """A VM with its id has an address, but has never been reported as it asked. A source may leave out the labels."""
    request, claims = job.request, world.claims
    vms = [claim.row for claim in claims.find("vms", (request.vm,))]
    ips = [claim.row for claim in claims.children_of("ips", proofs.port_id(request.vm)) if claim.role == "claim"]
    is_as_asked = any(
        name in ("", request.name or request.vm)
        and (project in ("", request.project) or (request.volume and not request.project))
        for _, _, name, project, vcpus, ram_mb, *_ in vms
        if (vcpus, ram_mb) == (str(request.vcpus), str(request.ram_mb))
    ) and any(subnet == request.subnet and request.ip in ("", ip) for subnet, ip, *_ in ips)
    return bool(vms and ips) and not is_as_asked


def is_never_heard(world: World, name: str) -> bool:
    if not (host := world.topology.hosts.get(name)) or host.kind not in ("hypervisor", ""):
        return False
    return not any(source.last_report and source.last_report.generation for source in host.sources)


def unheard_since_a_loss(world: World, among: Collection[str] | None = None, *, certain: bool = False) -> list[str]:
    """Hypervisors that may have a VM of a lost history: silent since a cold start, which an advance followed.

    An operator who has restored the store may advance the epoch before any agent objects. The host that a request
    names rules out no other, since its VM may have moved. `certain` counts only a loss that an agent has proved.
    """
    state, kinds = world.state, world.state.map.reported_hosts
    cold = state.gaps.cold_before_loss if certain else state.gaps.cold_before_advance
    names = state.gaps.never_heard if among is None else filter(state.gaps.never_heard.__contains__, among)
    never: Iterable[str] = (name for name in names if state.gaps.never_heard[name] <= cold)
    if state.gaps.cold_before_loss:  # Whenever it is named, it may have been put in during the history that is lost.
        never = world.topology.hosts if among is None else among
    theirs = (source for name in among or () for source in world.topology.sources.get(name, ()))
    return [name for name in never if is_never_heard(world, name)] + [
        source.host
        for source in (state.fleet.sources.values() if among is None else theirs)
        if (last := source.last_report) and last.log_index < cold and last.generation
        if not source.retired
        if (row := kinds.get(source.id)) and row.kind == "hypervisor"
    ]


def next_step(world: World, job: Job) -> Literal["", "confirm", "disown", "order-again", "requeue", "close"]:
    """For a job in doubt. A create that may have been begun goes only to the same host, which may know that it ran."""
    if is_after_a_loss(world, job) and _has_other_terms(world, job):
        return "disown"
    if is_unordered(world, job) and _is_anothers(world, job):
        return "disown"
    if whole(world, job):
        return "confirm"
    if (
        job.phase is Phase.RESTORED
    ):  # The lost history may have refused it, or made a VM that is gone. So it never goes on.
        return "close" if job.rolled_back and _is_nowhere(world, job) else ""
    source = proofs.commandable(world, job.host, "hypervisor") if job.orders else None
    can_order = isinstance(source, Source) and world.state.reports_count
    if can_order and job.phase is Phase.UNHEARD and _awaits_start(world, job):
        return "order-again"
    if not _never_began(world, job):
        return ""
    if job.rolled_back:  # As for a job that is `RESTORED`.
        return "close"
    agent = world.topology.agent(job.host) if job.had_leave and job.orders else None
    if not (agent and would_show(world, agent) and job.orders[0][1].action == "create"):
        return "requeue"
    return "order-again" if can_order and proofs.still_holds(world, job) else ""


def may_begin(world: World, job: Job) -> bool:
    is_again = job.orders[0][1].again
    return proofs.still_holds(world, job, host_is_asking=True) or (is_again and _awaits_start(world, job))


def _is_unstarted(vm: VmRow) -> bool:
    return UNSTARTED in unpack_attributes(vm.attributes)


def _awaits_start(world: World, job: Job) -> bool:
    """A create has defined it and never started it, and nothing else claims what it has."""
    order, here = job.orders[0][1], world.claims.current("vms", (job.request.vm,))
    if order.action != "create" or not any(each.source.host == job.host and _is_unstarted(each.row) for each in here):
        return False
    keys = (
        (table, row_key(table, row)) for table in ("vms", "ips", "attachments") for row in order.rows.get(table, ())
    )
    return all(verdicts.judge(world, table, key).state == "live" for table, key in keys)


def _never_began(world: World, job: Job) -> bool:
    """Its agent or the store may have forgotten a create, but no hypervisor has told of the VM."""
    return job.phase is Phase.UNHEARD and _is_nowhere(world, job)


def _is_nowhere(world: World, job: Job) -> bool:
    if has_trace(world, job) or not world.state.reports_count or may_be_its_own(world, job):
        return False
    return world.cover.anywhere("hypervisor", table="vms").whole()


def would_show(world: World, source: Source) -> bool:
    """A VM that was made on this host is on some host throughout a migration, so a roll call finds it."""
    row = world.state.map.reported_hosts.get(source.id)
    return row is not None and "overlap" in ranges.listed(row, "migrations")


def stands(world: World, vm: str, created: Created) -> bool:
    """It is live where it was made, so a further request for the very same VM is told of it."""
    verdict = verdicts.judge(world, "vms", (vm,))
    return verdict.state == "live" and verdict.shown[0].source.host == created.host


def whole(world: World, job: Job) -> tuple[str, str] | None:
    """Its host and address, if it has had its port, address and volume, and has run.

    One that a restarted agent finds stopped has been stopped since, unless its machine says that it never started.
    """
    request, claims, port = job.request, world.claims, proofs.port_id(job.request.vm)
    seen = [each for each in claims.find("vms", (request.vm,)) if not _is_unstarted(each.row)]
    ran = [each.source.host for each in seen if each.row.power != "stopped" or (job.create_unheard and not each.ending)]
    # What a lost history chose is known only from the reports.
    host, wanted = (request.host, request.ip) if job.revived else (job.host, job.ip)
    ips = [claim.row.ip for claim in claims.children_of("ips", port) if wanted in ("", claim.row.ip)]
    attached = not request.volume or claims.find("attachments", (request.volume, request.vm))
    if not (ran and ips and attached and has_trace(world, job)):
        return None
    # A further try on another host usually gets the same address.
    is_same_try = job.ip in ips and job.host in ran
    return host or (job.host if is_same_try else ran[0]), job.ip if job.ip in ips else ips[0]
