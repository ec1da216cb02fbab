"""What a cold start, and an advance of the epoch after one, put in doubt. See `facts.gaps`."""

from rollcall.replica.decide import proving
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.moves import stays
from rollcall.replica.rules.grants import made
from rollcall.replica.rules.world import World


def start_cold(world: World) -> None:
    """Every disk may be old: believe no agent reachable until it vouches for this history."""
    state, gaps = world.state, world.state.gaps
    gaps.unvouched |= {source.id for source in state.fleet.sources.values() if source.reachable}
    if not gaps.rolled_back and made.all_have_vouched(world):
        stays.note_no_loss(world)
    gaps.cold = state.index
    # In a history that is lost, a host that this one has never heard may have come up and been given a VM.
    unheard = (name for name in sorted(world.topology.hosts) if state.epoch.signed and made.is_never_heard(world, name))
    gaps.never_heard = {name: gaps.never_heard.get(name, state.index) for name in unheard}
    for job in state.requests.jobs.values():
        if not job.revived:
            job.revived, job.revived_in = True, state.epoch.generation
    for name in list(state.fleet.gateways):
        sessions.expire(world, name)


def note_advance(world: World) -> None:
    """In a new generation no agent can object to the last cold start, so any doubt of it becomes final."""
    state, gaps, requests = world.state, world.state.gaps, world.state.requests
    if gaps.rolled_back:
        proving.forget_proofs(world)
        gaps.cold_before_loss = gaps.cold
    if gaps.rolled_back or not made.all_have_vouched(world):
        stays.note_loss(world)
        gaps.cold_in_doubt = None
        # The lost history may have made a VM with a binding that is in the copy.
        requests.own_bindings = {vm: own for vm, own in requests.own_bindings.items() if min(own.values()) > gaps.cold}
        for job in requests.jobs.values():
            job.rolled_back |= job.revived
    elif gaps.cold_in_doubt is None:
        gaps.cold_in_doubt = gaps.cold_before_advance
    if gaps.cold != gaps.cold_before_advance:
        gaps.added_before_loss = list(state.map.added_subnets)
    gaps.rolled_back, gaps.cold_before_advance = "", gaps.cold
