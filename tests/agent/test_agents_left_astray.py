"""What could keep an agent away from the store in charge."""

import pytest

from rollcall.agent.core import lookout
from rollcall.agent.core.effects import Dial
from rollcall.gateway.core.effects import Tell
from rollcall.model.protocol.agent import Hello, Reset
from tests.agent.fakes import Store
from tests.agent.test_gateway import fleet


@pytest.mark.parametrize("away_s", [1, 200])
def test_an_agent_leaves_an_old_standby_for_the_store_that_it_obeys(away_s):
    world, agent = fleet()
    world.add_gateway("standby", Store(0, "old"))
    world.gateway.paused = True
    agent.addresses = ["standby", "gw"]
    agent.restart()
    world.run(away_s)
    world.gateway.paused = False
    world.run(120)
    assert agent.wires[0].gateway is world.gateway


@pytest.mark.parametrize("others", [["twin"], ["dead"], ["zombie"], ["twin", "dead", "zombie"]])
def test_an_agent_settles_at_a_new_standby_if_no_address_leads_to_its_store(others):
    world, agent = fleet()
    standby = Store(0, "new")
    for name, store in {"standby": standby, "twin": standby, "zombie": Store(9, "old")}.items():
        world.add_gateway(name, store)
    agent.addresses = ["standby", *others]
    agent.restart()
    world.run(150)
    hellos = len(agent.sent(Hello))
    world.run(150)
    assert len(agent.sent(Hello)) == hellos and not standby.of().quiet


@pytest.mark.parametrize("fault", ["none", "own link", "other link", "other gateway"])
@pytest.mark.parametrize("signs", ["new", "own", "lower", "neither"])
def test_an_agent_that_left_an_observer_follows_whichever_store_signs_a_later_generation(signs, fault):
    world, agent = fleet()
    new = Store(0, "new")
    others = [world.add_gateway(name, new) for name in ("new", "twin")]
    world.gateway.paused, agent.addresses = True, ["new", "twin", "gw"]
    agent.restart()
    world.run(30)
    world.gateway.paused = False
    world.run(80)
    assert agent.wires[0].gateway is world.gateway
    if fault.endswith("link"):
        agent.wires[0 if fault == "own link" else lookout.LINK].down.append(None)
    for paused in (fault == "other gateway", False):
        for gateway in others:
            gateway.paused = paused
        world.run(15)
    if signs != "neither":
        store, name = (world.store, "ours") if signs == "own" else (new, "new")
        store.generation = Store(99 if signs == "lower" else 101, name).generation
        store.grant()
    world.run(80)
    assert (agent.wires[0].gateway in others) == (signs == "new") and agent.core.lines[0].session.obeys
    assert (lookout.LINK in agent.core.lines) == (signs in ("lower", "neither"))
    hellos = len(agent.sent(Hello))
    world.run(80)
    assert len(agent.sent(Hello)) == hellos


def test_an_agent_stays_with_its_own_store_once_that_stands_by():
    world, agent = fleet()
    world.store.generation = None
    world.add_gateway("second")
    agent.addresses = ["second", "gw"]
    agent.restart()
    world.run(1)
    dials = len(agent.did(Dial))
    world.run(30)
    assert len(agent.did(Dial)) == dials


@pytest.mark.parametrize("answers", [False, True])
def test_a_connection_that_ends_while_the_agent_looks_elsewhere_leads_to_one_dial_at_a_time(answers):
    world, agent = fleet()
    standby = world.add_gateway("standby", Store(0, "old"))
    world.gateway.paused, agent.addresses = True, ["standby", "gw"]
    agent.restart()
    world.run(1)
    agent.holding = (Dial,)
    world.run(10)
    agent.wires[0].down.append(None)
    world.run(3)
    assert len(agent.held) == 1
    world.gateway.paused = not answers
    world.run(3)
    agent.release()
    world.run(3)
    assert agent.wires[0].gateway is (world.gateway if answers else standby)


def test_a_revoked_agent_is_told_why():
    world, _ = fleet()
    world.store.change(ended="revoked", barred=True)
    world.settle()
    assert Reset("revoked") in [told.message for told in world.gateway.did(Tell)]
