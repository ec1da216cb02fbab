"""Where a request that the store has forgotten may have made this very VM, on a host that does not answer.

Only that host's report proves that it did not. While the loss may have been a mere power cut, two
things stand in for it: a trusted registrar that has no binding to the VM's port, and the word that a subnet is new.
"""

from math import inf

from rollcall.replica.ledger import made, proofs, verdicts
from rollcall.replica.ledger.state import Job
from rollcall.replica.ledger.world import World


def is_any_unheard(world: World) -> bool:
    if not world.state.cold_before_advance:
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
    """Only one VM id makes its port. After a loss, a binding counts whenever it came, and even if it has gone. Once
    every hypervisor has reported, one that this history has ordered in vain does not."""
    claims, state, port = world.claims, world.state, proofs.port_id(vm)
    bindings, ordered_at = claims.bindings_to(port, since=0), state.own_bindings.get(vm, {})
    is_foreign = (claims.provenance("ips", each).log_index <= ordered_at.get(each.row[1], inf) for each in bindings)
    if bindings and ((state.cold_before_loss and any(is_foreign)) or is_any_unheard(world)):
        return True
    told = (claims.provenance("ips", binding) for binding in claims.bindings_to(port))
    return any(each.sequence == 1 or each.log_index < state.cold for each in told)


def may_be_between_hosts(world: World, job: Job) -> bool:
    """No host has told of its VM, but its port has a binding from before a restore. The departure may be lost too, so
    no roll call shows that the VM was never made."""
    claims, state, vm = world.claims, world.state, job.request.vm
    cold = state.cold_before_advance if state.cold_in_doubt is None else state.cold_in_doubt
    if job.ip or not cold or not (state.cold_before_loss or cold > state.terms[0][0]) or claims.find("vms", (vm,)):
        return False
    bindings = claims.bindings_to(proofs.port_id(vm), since=cold, changed=True)
    told = (claims.provenance("ips", binding) for binding in bindings)
    return any(each.sequence == 1 or each.log_index < cold for each in told)


BETWEEN_HOSTS = "No host reports its VM, which may be between two."


def evidence(holders: tuple[str, ...]) -> list[str]:
    return ["A registrar has bound its port already.", *(f"no answer from {host}" for host in holders[:10])]


def unheard_in_reach(world: World, job: Job) -> list[str]:
    """Hosts that may have its VM with no binding to show it. The subnet may do without them, but one that is off keeps
    its VMs."""
    state, name = world.state, job.request.subnet
    if job.ip or not state.cold_before_advance or not (subnet := world.topology.subnet(name)):
        return []
    is_newer = name in state.map.added_subnets and name not in state.added_before_loss
    only_if_certain = is_newer or verdicts.trusted_registrar(world, subnet) is not None
    reach = world.cover.reach(subnet)
    return made.unheard_since_a_loss(world, reach.missing + reach.attested, certain=only_if_certain)
