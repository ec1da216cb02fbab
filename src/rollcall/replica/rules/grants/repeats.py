"""Whether a request has a VM from before this era. No other request makes its port, or a VM with that.

That decides a request whose era has ended.
"""

from rollcall.model.commands import command
from rollcall.model.request_ids import era_of, made_with, mark_in
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.requests import outcomes, released, terms
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cables import UNLISTED
from rollcall.replica.rules.grants import checks, forgotten, made, novelty
from rollcall.replica.rules.grants.checks import Obstacle
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

CODE = "vm-may-exist"


def ports(world: World, job: Job) -> list[str]:
    """Returns the ports that it may have made. 0.4.0 may have served an id with no era, under another port."""
    state, vm = world.state, job.request.vm
    if era_of(job.ids[0]) or vm in state.requests.created or terms.is_spent_vm_id(state, vm):
        return job.ports
    return [*job.ports, released.port_for(vm)]


def _of_other_terms(world: World, job: Job) -> list[str]:
    """The VMs and ports that were made for its id, but not for its terms."""
    vm, mark = job.request.vm, mark_in(job.port)
    firsts = {made_with(each.row.attributes)[0] for each in world.claims.find("vms", (vm,))} - {job.port}
    others = [name for name in world.marks.find(job.ids[0]) if name not in (*job.ports, vm)]
    return others + [vm] * bool(mark and mark in map(mark_in, firsts))


def _may_live(verdict: verdicts.Verdict) -> bool:
    return verdict.state != "absent" and bool(verdict.row or verdict.reason == "moving")


def is_reused(world: World, job: Job) -> bool:
    """Returns whether a lost history has served the job's id with other terms, and what that made may still exist."""
    parts = ((table, (name,)) for name in _of_other_terms(world, job) for table in ("ports", "vms"))
    return any(world.claims.find(*part) and _may_live(verdicts.judge(world, *part)) for part in parts)


def may_have_a_vm(world: World, job: Job) -> Obstacle | None:
    """Returns why the job may have a VM, or None once the reports prove that it has none.

    An order of an ended era makes none after that.
    """
    if closed := checks.open_for_business(world):
        return closed._replace(code=CODE)
    vm = job.request.vm
    parts = [("ports", port) for port in ports(world, job)] + [("vms", vm)] * (not made.is_anothers(world, job))
    for table, name in parts:
        if _may_live(verdict := verdicts.judge(world, table, (name,))):
            message = f"VM {vm} is not shown to be this request's and whole, nor to be gone: {verdict.because}"
            next_step = f"See `{command('explain', 'vm', vm)}`: it may be another's, changed since, or half made."
            return Obstacle(CODE, message, next_step, verdict.waiting_for)
    if is_reused(world, job):
        return Obstacle(CODE, "Its id has made a VM with other terms", "Send those again.")
    obstacle = _may_yet_be_made(world, vm) or _unanswered(world)
    return obstacle or _may_be_forgotten(world, job) or _may_be_reserved(world, job)


def may_have_been_served(world: World, job: Job) -> Obstacle | None:
    """Returns why an earlier release may have begun a request whose id has no era, and of which nothing is saved."""
    return may_have_a_vm(world, job) if world.state.history.is_upgraded else _may_yet_be_made(world, job.request.vm)


def _may_yet_be_made(world: World, vm: str) -> Obstacle | None:
    for each in pending.creates(world, "vms"):
        if each.vm == vm:
            next_step = f"Once you know that it will not, run `{command('abandon', vm)}`."
            return Obstacle(CODE, f"{each.row[1]} has begun to create VM {vm}, and may yet finish", next_step)
    return None


def _may_be_forgotten(world: World, job: Job) -> Obstacle | None:
    """No lost history has served an id of the present era."""
    if not outcomes.is_of_another_era(world.state, job.request) or not (host := forgotten.creator(world)):
        return None
    return Obstacle(CODE, forgotten.doubt(host, f"create VM {job.request.vm}"), f"{forgotten.remedy(host)}.")


def unheard_keepers(world: World) -> tuple[str, ...]:
    """Returns the awaited hosts that have not reported since the cold start.

    Any host may keep a copy of a lost reservation, which comes with that report.
    """

    def has_reported(host: str) -> bool:
        reports = (source.last_report for source in world.topology.sources.get(host, ()))
        return any(each and each.log_index > world.state.history.cold for each in reports)

    everyone = world.cover.everyone()
    return tuple(host for host in dict.fromkeys(everyone.missing + everyone.fresh) if not has_reported(host))


def _may_be_reserved(world: World, job: Job) -> Obstacle | None:
    may_lapse = job.host or outcomes.is_of_another_era(world.state, job.request)
    if not (job.request.reserve and may_lapse and (silent := unheard_keepers(world))):
        return None
    message = "A host that could keep a copy of its reservation has not answered since the store's last cold start"
    return Obstacle(CODE, message, "Restore those hosts, or `rollcall attest` that they are off.", silent)


def _unanswered(world: World) -> Obstacle | None:
    """None if every hypervisor has answered one roll call of this era. A VM may have left its subnet's reach."""
    if novelty.searched(world) > world.state.history.cold:
        return None
    windows = absences.anywhere(world, "vms")
    silent = windows.missing + windows.attested
    next_step = "Restore those hosts, or `rollcall retire` them. One that is off keeps its VMs." * bool(silent)
    if UNLISTED in silent:
        next_step = "Check `rollcall hosts`, then run `rollcall roster confirm`."
    message = "A host that could have its VM has not answered since the store's last cold start"
    return Obstacle(CODE, message, next_step, silent, passing=not silent)
