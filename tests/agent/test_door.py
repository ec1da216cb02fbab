"""A gateway lets its agents begin their first reports in turn."""

import pytest

from rollcall.agent.core.effects import Look
from rollcall.gateway.core import door, outbox
from rollcall.model.protocol.gateway import Batch
from tests.agent.fakes import guest
from tests.agent.world import World


def gather(monkeypatch, unanswered, holding=()):
    monkeypatch.setattr(door, "BURST", 2)
    monkeypatch.setattr(door, "PER_S", 1)
    monkeypatch.setattr(door, "UNANSWERED", unanswered)
    world = World()
    for number in range(12):
        world.add_agent(guest(f"vm{number}", host=f"hv{number}"), host=f"hv{number}").holding = holding
    world.run()
    return world


@pytest.fixture
def crowd(monkeypatch):
    """At the least pace."""
    return gather(monkeypatch, 0)


def saved(world):
    return [agent for agent in world.agents if world.store.rows.get(agent.host) == agent.machine.rows]


def welcomed(world):
    return [agent for agent in world.agents if agent.core.lines[0].session]


def test_first_reports_come_at_its_pace_and_nobody_dials_again(crowd):
    wires = list(crowd.wires)
    assert len(saved(crowd)) == 2
    crowd.run(3)
    assert len(saved(crowd)) == 5
    crowd.run(7)
    assert saved(crowd) == crowd.agents and crowd.wires == wires


def test_each_report_lets_in_the_next_at_once(monkeypatch):
    world = gather(monkeypatch, 3, holding=Look)
    assert len(welcomed(world)) == 3
    welcomed(world)[0].release()
    assert len(saved(world)) == 1 and len(welcomed(world)) == 4
    for agent in world.agents:
        agent.release()
    assert saved(world) == world.agents


def test_hosts_that_scan_slowly_hold_up_the_others_only_for_a_while(monkeypatch):
    world = gather(monkeypatch, 6, holding=Look)
    world.run(door.OVERDUE_S + 0.1)
    assert welcomed(world) == world.agents


def test_nobody_is_let_in_while_it_holds_too_much(crowd, monkeypatch):
    monkeypatch.setattr(door, "SPARE_BYTES", 1)
    monkeypatch.setattr(door, "UNANSWERED", 1)
    monkeypatch.setattr(outbox, "MOST_WINDOW_BYTES", 1)
    crowd.gateway.core.uplink.outbox.window_bytes = 1
    crowd.gateway.loses = lambda message: isinstance(message, Batch)
    crowd.run(8)
    assert len(welcomed(crowd)) == 2 + 1
    crowd.gateway.loses = lambda message: False
    crowd.run(12)
    assert saved(crowd) == crowd.agents


def test_an_agent_whose_rows_the_store_has_does_not_wait(crowd):
    first = saved(crowd)[0]
    crowd.store.grant(first.host)
    first.machine.change(added=guest("later", "10.0.0.6", first.host))
    crowd.run(1.2)
    assert first in saved(crowd) and len(saved(crowd)) == 3


def test_one_that_restarts_while_it_waits_gets_its_turn(crowd):
    next(agent for agent in crowd.agents if agent not in saved(crowd)).restart()
    crowd.run(12)
    assert saved(crowd) == crowd.agents
