"""See journal/bug-short-terms-keep-leases.md."""

import pytest

from tests.sim.estates import guest
from tests.sim.stage import rebuilt

TWICE_THE_PROMISE_S = 20


def reading_after(pausing):
    sim = rebuilt([guest("v", "hv1")])
    sim.clock.run(7)
    name = sim.world.topology.agent("hv1").gateway
    next(gateway for gateway in sim.gateways if gateway.core.uplink.id == name).kill(silently=True)
    sim.agents["hv1"].kill()
    deadline = sim.clock.now + TWICE_THE_PROMISE_S
    while sim.clock.now < deadline:
        paused = sim.leader()
        while pausing and sim.leader() in (paused, None) and sim.clock.now < deadline + 10:
            paused.paused_until = sim.clock.now + 0.1
            sim.clock.run(0.05)
        sim.clock.run(0.2)
    return sim.read("vm", "v")


def test_a_dead_host_is_unreachable_under_one_leader():
    assert reading_after(pausing=False).startswith("unknown unreachable")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no time between terms, or in a short one, is counted")
def test_so_it_is_while_each_new_leader_is_paused():
    assert reading_after(pausing=True).startswith("unknown unreachable")
