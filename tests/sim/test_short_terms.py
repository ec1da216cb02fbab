"""See journal/bugs/short-terms-keep-leases.md."""

import pytest

from tests.sim.estates import guest
from tests.sim.stage import rebuilt

TWICE_THE_PROMISE_S = 20


def pause_the_leader(sim, deadline):
    """Until there is another."""
    paused = sim.leader()
    while sim.leader() in (paused, None) and sim.clock.now < deadline:
        paused.paused_until = sim.clock.now + 0.1
        sim.clock.run(0.05)


def reading_after(pausing):
    sim = rebuilt([guest("v", "hv1")])
    sim.clock.run(7)
    name = sim.world.topology.agent("hv1").gateway
    next(gateway for gateway in sim.gateways if gateway.core.uplink.id == name).kill(silently=True)
    sim.agents["hv1"].kill()
    deadline = sim.clock.now + TWICE_THE_PROMISE_S
    while sim.clock.now < deadline:
        if pausing:
            pause_the_leader(sim, deadline + 10)
        sim.clock.run(0.2)
    return sim.read("vm", "v")


def test_a_dead_host_is_unreachable_under_one_leader():
    assert reading_after(pausing=False).startswith("unknown unreachable")


def test_so_it_is_while_each_new_leader_is_paused():
    assert reading_after(pausing=True).startswith("unknown unreachable")


@pytest.mark.parametrize("alive", [True, False])
def test_short_terms_end_the_leases_of_dead_gateways_and_no_others(alive):
    sim = rebuilt([guest("v", "hv1")])
    sim.clock.run(7)
    holders = set(sim.world.state.fleet.gateways)
    for gateway in [] if alive else sim.gateways:
        gateway.kill(silently=True)
    for _ in range(6):
        pause_the_leader(sim, sim.clock.now + 10)
        sim.clock.run(1.2 if alive else 0.2)
    sim.read("vm", "v")
    assert set(sim.world.state.fleet.gateways) == (holders if alive else set())
