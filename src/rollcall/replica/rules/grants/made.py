"""What agents have reported of a job's VM. By itself that can prove that the VM was made, never that it was not."""

import re
from collections.abc import Iterable
from operator import contains
from typing import Literal
from uuid import UUID

from rollcall.model.actions import has_run
from rollcall.model.machine import UNSTARTED
from rollcall.model.request_ids import OUR_PORT, era_of, made_with
from rollcall.model.requests import Provision
from rollcall.model.rows import IpRow, VmRow
from rollcall.model.tables import row_key, unpack_attributes
from rollcall.model.views import Problem
from rollcall.replica.facts.fleet import pending, ranges
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import outcomes, released, terms, unreported
from rollcall.replica.facts.requests.state import Job, Phase
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.ordered import is_ordered
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.grants import checks, reservations
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def _marked(world: World, job: Job) -> list[Claim[VmRow]]:
    return [each for each in world.claims.find("vms", (job.request.vm,)) if made_with(each.row[-1])[0] == job.port]


def has_trace(world: World, job: Job) -> bool:
    """Returns whether a report has named one of the job's ports, or its VM as made with the first.

    Only its request makes these ports, or a VM with them, wherever they have gone since.
    """
    return any(world.claims.find("ports", (port,)) for port in job.ports) or bool(_marked(world, job))


def is_in_backup(world: World, job: Job) -> bool:
    """Returns whether the backup has the job's port, or a VM made with it.

    An export of a store that served it would.
    """
    firsts = (made_with(row[-1])[0] for row in world.backup.find("vms", (job.request.vm,)))
    return bool(world.backup.find("ports", (job.port,))) or job.port in firsts


def _made_nothing_before(world: World, job: Job) -> int:
    """Up to its era's end, this history has all that a request did. An id with no era may be of any."""
    era = era_of(job.ids[0])
    return job.asked if era and job.asked else world.state.history.ended.get(era, 0)


def is_anothers(world: World, job: Job) -> bool:
    """Returns whether the VM with the job's id is older than the request, or was made with another request's port.

    That it shows no such port proves nothing: its own may have been replaced, and its definition written anew.
    """
    vm, claims = job.request.vm, world.claims
    ports, copies = claims.children_of("ports", vm), claims.find("vms", (vm,))
    had = {each.row.port for each in ports} | {made_with(each.row.attributes)[0] for each in copies}
    if not had.isdisjoint(job.ports) or is_in_backup(world, job):
        return False
    if world.state.history.is_first_to_serve and not (era_of(job.ids[0]) or job.host):
        return True
    first_sent, kept = _made_nothing_before(world, job), {each.row.port for each in ports if not each.ending}
    is_older = world.backup.find("vms", (vm,)) or any(
        claims.provenance("ports", each).log_index < first_sent for each in ports if each.row.port in kept
    )
    return bool(is_older) or any(map(OUR_PORT.fullmatch, had))


def has_half_made(world: World, job: Job) -> bool:
    """Returns whether the VM under the job's id is from its own create, and no lost history can have handed it to a
    caller."""
    was_ordered = job.had_leave or job.create_unheard or (job.orders and job.orders[0][1].action == "create")
    here = world.claims.current("vms", (job.request.vm,)) if was_ordered else []
    if job.phase is Phase.ENDED:
        return bool(here) and not is_anothers(world, job) and all(_is_unstarted(each.row) for each in here)
    is_marked = has_trace(world, job)
    return bool(here) and all(each.source.host == job.host and (is_marked or _is_unstarted(each.row)) for each in here)


def next_step(world: World, job: Job) -> Literal["", "confirm", "order-again", "requeue"]:
    """Returns what to do next with a job in doubt, or an empty text if it must wait.

    A create that may have been begun goes only to the same host, which may know that it ran.
    """
    if whole(world, job):
        return "confirm"
    if job.phase is not Phase.UNHEARD:
        return ""
    can_order = isinstance(checks.commandable(world, job.host, "hypervisor"), Source) and world.state.may_order
    if can_order and _awaits_start(world, job):
        return "order-again"
    if not is_nowhere(world, job):
        return ""
    agent = world.topology.agent(job.host) if job.had_leave else None
    if not (agent and would_show(world, agent)):
        return "requeue"
    return "order-again" if can_order and checks.still_holds(world, job) else ""


def may_begin(world: World, job: Job) -> bool:
    """Returns whether the job's create may be given leave to begin."""
    is_again = job.orders[0][1].again
    if not is_again and checks.has_lost_a_binding(world, job):
        return False
    return checks.still_holds(world, job, host_is_asking=True) or (is_again and _awaits_start(world, job))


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


def all_have_answered(world: World, after: int = 0) -> bool:
    """Returns whether every hypervisor has answered a call later than `after`, with none excused."""
    return world.cover.anywhere("hypervisor", table="vms").whole(after)


def is_nowhere(world: World, job: Job) -> bool:
    """Returns whether no report names the job's VM or ports, although every hypervisor has answered."""
    if has_trace(world, job) or not world.state.reports_count or world.claims.find("vms", (job.request.vm,)):
        return False
    return all_have_answered(world)


def would_show(world: World, source: Source) -> bool:
    """Returns whether a VM made on this host stays on some host throughout a migration, so a roll call finds it."""
    return _says(world, source, "migrations", "overlap")


def misspelt(world: World, request: Provision, host: str) -> checks.Obstacle | None:
    """Returns an obstacle if the host would report the reserved VM's id in another spelling.

    libvirt takes a UUID in several spellings and reports one, so no report would name a VM reserved in another. A
    host's `node` is libvirt's name for it.
    """
    agent, digits = world.topology.agent(host), request.vm.replace("-", "")
    row = world.state.map.reported_hosts.get(agent.id) if agent and request.reserve else None
    if not (row and ranges.listed(row, "node") and re.fullmatch("[0-9a-fA-F]{32}", digits)):
        return None
    if (usual := str(UUID(digits))) == request.vm:
        return None
    return checks.Obstacle("vm-id-invalid", f"{host} would report VM {request.vm} as {usual}", "Ask with that id.")


def _says(world: World, source: Source, name: str, word: str) -> bool:
    row = world.state.map.reported_hosts.get(source.id)
    return row is not None and word in ranges.listed(row, name)


def with_leftovers(world: World, job: Job, problem: Problem) -> Problem:
    """Returns the problem with what the job leaves behind.

    That is its bindings, those that may yet be made, and the order whose outcome an ended era never heard.
    """
    bound = (each for port in job.ports for each in world.claims.bindings_to(port))
    surely = [outcomes.leftover("bind", each.row.ip, each.source.host) for each in bound]
    sent = job.orders[:1] if job.phase is Phase.ENDED else []
    perhaps = [outcomes.leftover(each.action, each.resource, host) for host, each in sent if each.action != "create"]
    queued = (IpRow._make(each.row) for each in pending.on_records(world, "ips") if each.action == "bind")
    perhaps += (outcomes.leftover("bind", each.ip, each.host) for each in queued if each.port in job.ports)
    return outcomes.leaving(problem, job.left + surely, perhaps)


def unsaved(world: World, request: Provision) -> tuple[str, list[str]] | None:
    """Returns what `whole` finds for a request of another era."""
    state = world.state
    if job := outcomes.job_of(state, request):
        return whole(world, job) if job.phase is Phase.ENDED else None
    return whole(world, outcomes.new_job(state, request)) if outcomes.is_of_another_era(state, request) else None


def whole(world: World, job: Job) -> tuple[str, list[str]] | None:
    """Returns the host and addresses of the job's VM, if it has had its ports, addresses and volumes, and has run.

    One that a restarted agent finds stopped has been stopped since, if its machine would say that it never started.
    Where a create starts its VM last, one that has run has had all its parts, even if no report of them is left. That
    does not hold for a create that broke off, since anyone may have started what it left.
    """
    request, claims = job.request, world.claims
    if request.reserve:
        return reservations.built_unrecorded(world, request)
    is_earlier = job.phase is Phase.ENDED or not job.host  # What another era chose is known only from the reports.
    hosts = {claim.source.host for claim in claims.find("ports", (job.port,))}
    is_unbroken = is_earlier and not _lacks_a_part(world, job)
    finished = [each for each in _marked(world, job) if is_unbroken and _says(world, each.source, "starts", "last")]
    finished = [each for each in finished if would_show(world, each.source) or _maker_has_told(world, job)]
    seen = [each for each in claims.find("vms", (request.vm,)) if each.source.host in hosts or each in finished]
    seen = [each for each in seen if not _is_unstarted(each.row) and _may_be_as_asked(job, each.row)]
    was_away = is_earlier or job.create_unheard
    ran = [
        each.source.host
        for each in seen
        if has_run(each.row) or (was_away and _was_stopped(world, job, each, is_earlier))
    ]
    marked = [made_with(each.row.attributes)[1].split() for each in finished]
    had = [
        [ip for ips in marked for ip in ips[place : place + 1]]
        + [each.row.ip for each in claims.children_of("ips", port) if not is_earlier or _is_own(each)]
        for place, port in enumerate(job.ports)
    ]
    attached = finished or all(claims.find("attachments", (volume, request.vm)) for volume in request.all_volumes)
    if not (ran and all(had) and attached):
        return None
    if job.ips and all(map(contains, had, job.ips)):  # A further try on another host usually gets the same addresses.
        return request.host or (job.host if job.host in ran or not is_earlier else ran[0]), job.ips
    if not is_earlier or _is_released(job):
        return None
    return request.host or ran[0], [asked.ip or ips[0] for asked, ips in zip(request.all_ports, had, strict=True)]


def sole_record(world: World, table: str, rows: list[Claim]) -> Iterable[Claim]:
    """Returns those of a resource's rows that `whole` needs, if a request made its VM and has no saved outcome.

    Without them that request would be told `lapsed`. See journal/bugs/lapsed-and-then-created.md.
    """
    last: dict[object, Claim] = {}
    for claim in rows if table != "volumes" else ():
        owner = claim.row.port if table == "ips" else claim.row.vm
        if claim.role == "claim" or table == "ips":
            last[owner, claim.source.host, claim.role, table == "vms" and has_run(claim.row)] = claim
    return (claim for claim in last.values() if _has_no_outcome(world, table, claim))


def _has_no_outcome(world: World, table: str, claim: Claim) -> bool:
    """Returns whether the row belongs to a VM that some request has made, and that no saved outcome names."""
    if table in ("ports", "ips"):
        ports = world.claims.find("ports", (claim.row.port,)) if OUR_PORT.fullmatch(claim.row.port) else []
        vms = {each.row.vm for each in ports}
    else:
        had = [each.row.port for each in world.claims.children_of("ports", claim.row.vm)]
        vms = {claim.row.vm} if any(map(OUR_PORT.fullmatch, [*had, made_with(claim.row[-1])[0]])) else set()
    return any(vm not in world.state.requests.created and not terms.is_spent_vm_id(world.state, vm) for vm in vms)


def _maker_has_told(world: World, job: Job) -> bool:
    """Only the host of a create knows that it broke off. A lost history may have chosen any."""
    cold, named = world.state.history.cold, world.topology.sources.get(job.request.host, ())
    if named and all(source.baseline > cold for source in named):
        return True
    return absences.last_proof(world, absences.anywhere(world, "vms"), "vms").round > cold


def _lacks_a_part(world: World, job: Job) -> bool:
    """An earlier request's create under the same VM id says nothing of this one."""
    parts = (each for each in pending.unshown(world, job.request.vm) if each.owner in ("", *job.ports))
    return job.port in world.state.requests.broken or not all(unreported.is_named(world, each) for each in parts)


def _was_stopped(world: World, job: Job, copy: Claim[VmRow], is_earlier: bool) -> bool:
    """libvirt marks one that never started. Elsewhere its create would be pending or broken, in a later era too."""
    if copy.row.power != "stopped" or copy.ending:
        return False
    is_open = any(each.table == "vms" for each in pending.unshown(world, copy.row.vm))
    is_over = is_earlier and not is_open and job.port not in world.state.requests.broken
    return would_show(world, copy.source) or (is_over and _maker_has_told(world, job))


def _is_own(address: Claim[IpRow]) -> bool:
    return address.role == "claim" or is_ordered(address.row)


def _is_released(job: Job) -> bool:
    """It was open at the upgrade from 0.4.0 or earlier, so its port shows only the VM's id."""
    return job.port == released.port_for(job.request.vm)


def _may_be_as_asked(job: Job, vm: VmRow) -> bool:
    return not _is_released(job) or (vm.vcpus, vm.ram_mb) == (str(job.request.vcpus), str(job.request.ram_mb))
