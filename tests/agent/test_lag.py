"""A gateway whose store lags, while the other replicas apply what it proposes and answer reads."""

from collections import deque

import pytest

from rollcall.agent.core.effects import Look
from rollcall.model.protocol.agent import QUIET_AFTER_S, Command, Order, Position
from rollcall.model.protocol.gateway import Batch, Quiet
from tests.agent.fakes import guest
from tests.agent.world import World

PROMISED_S = 10


class Lagging:
    """Its feeds keep coming, but each second brings only a tenth of a second of them."""

    def __init__(self, world):
        self.world, self.held, self.began = world, deque(), world.time
        world.gateway.feed = self.hold

    def hold(self, feed):
        world = self.world
        if feed.standings or feed.position != world.gateway.fed:
            world.gateway.fed = feed.position
            self.held.append((world.time, feed))
        while self.held and self.held[0][0] <= self.began + (world.time - self.began) / 10:
            world.gateway.inbox.append(self.held.popleft()[1])

    def end(self):
        del self.world.gateway.feed
        self.world.gateway.inbox += (feed for _, feed in self.held)


def vouched_for(store, host):
    connections = [each for each in store.connections.values() if each.hello.host == host]
    said = [item for item in store.logged(Quiet) if connections and item.connection == connections[-1].number]
    return bool(connections) and not (said and said[-1].quiet)


def lagging_fleet():
    world = World()
    agents = [world.add_agent(host=f"hv{number}") for number in range(5)]
    world.run()
    lag = Lagging(world)
    world.run(10)
    for agent in agents[:3]:  # These fill the window.
        agent.machine.change(added=guest("first", host=agent.host))
        world.run(1.2)
    return world, agents, lag


@pytest.mark.parametrize("number", [0, 3], ids=["held by its agent", "held by the gateway"])
@pytest.mark.parametrize("loss_s", [0, 3])
def test_a_host_whose_change_is_held_up_is_not_vouched_for(number, loss_s):
    world, agents, lag = lagging_fleet()
    agent = agents[number]
    agent.machine.change(added=guest("second", "10.0.0.6", agent.host))
    world.gateway.loses = lambda message: isinstance(message, Batch)
    world.run(loss_s)
    world.gateway.loses = lambda message: False
    world.run(PROMISED_S - loss_s)
    assert world.store.rows[agent.host] != agent.machine.rows
    assert not vouched_for(world.store, agent.host) and vouched_for(world.store, "hv4")
    lag.end()
    world.run(5)
    assert all(vouched_for(world.store, a.host) and world.store.rows[a.host] == a.machine.rows for a in agents)


@pytest.mark.parametrize("fault", ["cut off", "killed", "blind"])
def test_news_of_a_lost_host_does_not_wait_behind_reports(fault):
    world, agents, _ = lagging_fleet()
    if fault == "cut off":
        agents[3].cut.add(0)
    elif fault == "killed":
        agents[3].restart()
    else:
        agents[3].machine.blind = "no libvirt"
    world.run(PROMISED_S)
    assert not vouched_for(world.store, "hv3") and vouched_for(world.store, "hv4")


@pytest.mark.parametrize("report", ["of a refused command", "its first"])
def test_a_report_with_no_news_may_wait_but_a_change_behind_it_may_not(report):
    world, agents, _ = lagging_fleet() if report != "its first" else (World(), [], None)
    if agents:
        agent = agents[3]
        agent.hear(Command(0, 1, 1, Position(), Order("o", "create", "new", guest("new"))))
    else:
        agent = world.add_agent()
        agent.holding = Look
        world.run()
        Lagging(world)
        world.run(3)
        agent.release()
    world.run(PROMISED_S)
    assert agent.core.lines[0].session.unsaved and vouched_for(world.store, agent.host)
    agent.machine.change(added=guest("second", "10.0.0.6", agent.host))
    world.run(QUIET_AFTER_S + 2.5)
    assert not vouched_for(world.store, agent.host)
