"""A binding to the port that only one VM id makes, which came in a baseline or before the last cold start.

A request that the store has forgotten may have made or used it, and the VM too. Only a roll call rules that out.
"""

from rollcall.replica.ledger import proofs
from rollcall.replica.ledger.state import Job
from rollcall.replica.ledger.world import World


def possible_holders(world: World, job: Job) -> tuple[str, ...] | None:
    """The silent hosts that could have the job's VM. None if it is in no such doubt, empty if a roll call will tell."""
    claims = world.claims
    bindings = () if job.ip else claims.bindings_to(proofs.port_id(job.request.vm))
    told = (claims.provenance("ips", binding) for binding in bindings)
    if not any(each.sequence == 1 or each.log_index < world.state.cold for each in told):
        return None
    windows = world.cover.anywhere("hypervisor", table="vms")
    return None if windows.whole() else windows.missing + windows.attested


def evidence(holders: tuple[str, ...]) -> list[str]:
    return ["A registrar has a binding to its port already.", *(f"no answer from {host}" for host in holders[:10])]
