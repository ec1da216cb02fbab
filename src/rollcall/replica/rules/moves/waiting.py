"""How long, and where, the store must wait for what may have left hosts that the operator writes off."""

from rollcall.model.machine import DEFAULT_GAP_S
from rollcall.replica.facts.moves.state import Wait
from rollcall.replica.facts.moves.waits import declared_gaps_s
from rollcall.replica.rules.world import World


def needed(world: World, hosts: list[str]) -> dict[str, Wait]:
    """Returns the wait that each of these hosts needs when it is written off, if any.

    One that has been attested as off has had its wait.
    """
    topology, attested, declared = world.topology, world.state.operator.attested, declared_gaps_s(world.state)
    waits, unheard_s = {}, max(declared, default=DEFAULT_GAP_S)
    for host in (topology.hosts[name] for name in hosts if not attested.get(name)):
        told = [source.holding.gap_s for source in host.sources if source.last_report]
        if gap_s := max(told, default=unheard_s if host.kind in ("", "hypervisor") else 0):
            is_placed = not (world.cover.in_storm() or world.cover.misplacement(host.name))
            waits[host.name] = Wait(gap_s, host.rack if is_placed else "", is_default=not (told or declared))
    return waits
