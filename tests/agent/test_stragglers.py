"""See journal/bugs/zombie-costs-a-lease.md."""

import pytest

from rollcall.gateway.core import core as gateway
from rollcall.model.protocol.gateway import Quiet
from tests.agent.world import World


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(gateway, "CROWD", 1)
    world = World()
    for number in range(20):
        world.add_agent(host=f"hv{number}")
    world.run(3)
    return world


def starve(world, agents):
    """Each gets its turn after a time of its own, up to 6 s."""
    for number, agent in enumerate(agents, 1):
        agent.late_s = 6 * number / len(agents)


def test_agents_that_are_all_short_of_processors_stay_reachable(world):
    starve(world, world.agents)
    world.run(15)
    assert not world.store.logged(Quiet)


def test_a_dead_host_among_them_reads_unreachable_within_the_promise(world):
    starve(world, world.agents[1:])
    world.agents[0].cut.add(0)
    world.run(10)
    assert world.store.logged(Quiet) == [Quiet(world.store.of("hv0").number, True)]


def test_a_dark_rack_gets_no_such_patience(world):
    for agent in world.agents[:10]:
        agent.cut.add(0)
    world.run(5.1)
    assert len(world.store.logged(Quiet)) == 10


@pytest.mark.parametrize("tick_s", [0.07, 0.11, 0.13])
def test_a_ping_that_was_left_out_is_no_silence_even_if_ticks_are_uneven(world, monkeypatch, tick_s):
    monkeypatch.setattr("tests.agent.world.TICK_S", tick_s)
    for agent in world.agents:
        agent.cut.add(0)
        world.run(2.6)
        agent.cut.clear()
        world.run(7.1)
    assert not world.store.logged(Quiet)
