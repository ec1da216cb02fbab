"""Where a request that the store has forgotten may have made this very VM, on a host that does not answer.

Only that host's report proves that it did not. While the loss may have been a mere power cut, two
things stand in for it: a trusted registrar that has no binding to the VM's port, and the word that a subnet is new.
"""

from math import inf

from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.grants import made, proofs
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def is_any_unheard(world: World) -> bool:
    if not world.state.gaps.cold_before_advance:
        return False
    windows = world.cover.anywhere("hypervisor", table="vms")
    return bool(made.unheard_since_a_loss(world, windows.missing + windows.attested))


def possible_holders(world: World, job: Job) -> tuple[str, ...] | None:
    """The silent hosts that could have the job's VM. None if it is in no such doubt, empty if a roll call will tell."""
    if job.ip or not _may_be_bound_by_another(world, job.request.vm):
        return None
    windows = world.cover.anywhere("hypervisor", table="vms")
    return None if windows.whole() else windows.missing + windows.attested


def _may_be_bound_by_another(world: World, vm: str) -> bool:
    """Only one VM id makes its port. A binding counts whenever it came, and even if it has gone. Once every hypervisor
    has reported, one that this history has ordered in vain does not."""
    claims, state, port = world.claims, world.state, proofs.port_id(vm)
    if not claims.bindings_to(port, since=0):
        return False
    if is_any_unheard(world) or (
        state.gaps.cold_before_loss and _has_foreign_binding(world, vm, own_after=state.gaps.cold)
    ):
        return True
    if _is_bound_unasked(world, vm):
        return True
    told = (claims.provenance("ips", binding) for binding in claims.bindings_to(port))
    cold = 0 if _has_outlived_a_power_cut(world, vm) else state.gaps.cold
    return any(each.sequence == 1 or each.log_index < cold for each in told)


def _has_outlived_a_power_cut(world: World, vm: str) -> bool:
    """This history ordered its bindings in vain, and since the last cold start every agent has vouched, and every
    hypervisor has answered one roll call. Vouching alone will not do: an agent that has lost its disk cannot object."""
    if _has_foreign_binding(world, vm) or not made.all_have_vouched(world):
        return False
    return absences.last_proof(world, absences.anywhere(world, "vms"), "vms").round > world.state.gaps.cold


def _has_foreign_binding(world: World, vm: str, own_after: int = 0) -> bool:
    """One that this history has not ordered in vain. It needs no old row, so history may drop any but the last."""
    claims, ordered_at = world.claims, world.state.requests.own_bindings.get(vm, {})
    return not all(
        own_after < ordered_at.get(each.row.ip, inf) < claims.provenance("ips", each).log_index
        for each in claims.bindings_to(proofs.port_id(vm), since=0, changed=True)
    )


def _is_bound_unasked(world: World, vm: str) -> bool:
    """In any store, since a new one has lost all history. An id that it knows to be spent is simply refused."""
    return _has_foreign_binding(world, vm) and not terms.is_spent_vm_id(world.state, vm)


def may_be_between_hosts(world: World, job: Job) -> bool:
    """No host has told of its VM, but its port has a binding from before a restore, or one that this history did not
    order. The departure may be lost too, so no roll call shows that the VM was never made."""
    claims, state, vm = world.claims, world.state, job.request.vm
    if job.ip or claims.find("vms", (vm,)):
        return False
    if _is_bound_unasked(world, vm) and not _all_migrations_overlap(world):
        return True
    cold = state.gaps.cold_before_advance if state.gaps.cold_in_doubt is None else state.gaps.cold_in_doubt
    if not cold or not (state.gaps.cold_before_loss or cold > state.terms[0][0]):
        return False
    bindings = claims.bindings_to(proofs.port_id(vm), since=cold, changed=True)
    told = (claims.provenance("ips", binding) for binding in bindings)
    return any(each.sequence == 1 or each.log_index < cold for each in told)


def _all_migrations_overlap(world: World) -> bool:
    """Then every VM is on some host, and the roll call that `possible_holders` waits for finds it."""
    state, rows = world.state, world.state.map.reported_hosts
    sources = (state.fleet.sources[id] for id, row in rows.items() if row.kind not in ("switch", "storage"))
    return all(source.retired or made.would_show(world, source) for source in sources)


BETWEEN_HOSTS = "No host reports its VM, which may be between two."
LET_IT_ARRIVE = (
    "Let migrations end. If no host has the VM then, it takes a new request id and a new VM id, and "
    "`rollcall plan leftovers` removes the binding."
)


def evidence(holders: tuple[str, ...]) -> list[str]:
    return ["A registrar has bound its port already.", *(f"no answer from {host}" for host in holders[:10])]


def unheard_in_reach(world: World, job: Job) -> list[str]:
    """Hosts that may have its VM with no binding to show it. The subnet may do without them, but one that is off keeps
    its VMs."""
    state, name = world.state, job.request.subnet
    if job.ip or not state.gaps.cold_before_advance or not (subnet := world.topology.subnet(name)):
        return []
    is_newer = name in state.map.added_subnets and name not in state.gaps.added_before_loss
    only_if_certain = is_newer or verdicts.trusted_registrar(world, subnet) is not None
    reach = world.cover.reach(subnet)
    return made.unheard_since_a_loss(world, reach.missing + reach.attested, certain=only_if_certain)
