"""What idle agents and their gateway say to each other, and when an agent may rest through a ping."""

from random import Random

import pytest

from rollcall.agent.core.core import SAVE_EVERY_S, TIDY_EVERY_S
from rollcall.agent.core.effects import Dial, HangUp, Save
from rollcall.agent.core.line import KEEP_SILENT_S, Line
from rollcall.gateway.core import core as gateway
from rollcall.gateway.core.core import TICK_S
from rollcall.gateway.core.effects import Drop
from rollcall.model.protocol.agent import (
    PING_EVERY_S,
    QUIET_AFTER_S,
    REDIAL_AFTER_S,
    Call,
    Command,
    Hello,
    Order,
    Ping,
    Position,
)
from rollcall.model.protocol.gateway import Quiet, Renew
from tests.agent.fakes import guest
from tests.agent.world import World


@pytest.fixture(autouse=True)
def one_is_a_crowd(monkeypatch):
    monkeypatch.setattr(gateway, "CROWD", 1)


def idle():
    world = World()
    agent = world.add_agent()
    world.run(3)
    return world, agent


@pytest.mark.parametrize(("crowd", "pings"), [(1, 10), (2, 20)])
def test_a_crowded_gateway_skips_every_other_ping_and_no_lease_lapses(monkeypatch, crowd, pings):
    monkeypatch.setattr(gateway, "CROWD", crowd)
    world, agent = idle()
    before, left = len(world.gateway.told(Ping)), []
    for _ in range(round(20 / TICK_S)):
        world.run(TICK_S)
        left.append(agent.core.lines[0].session.lease_until - world.time)
    assert len(world.gateway.told(Ping)) - before == pings
    assert min(left) > 1.7 and not world.store.logged(Quiet) and len(agent.did(Dial)) == 1


@pytest.mark.parametrize("phase", [0.0, 0.5, 1.0, 1.5])
def test_a_lease_that_runs_down_brings_no_more_pings_and_delays_no_command(phase):
    world, agent = idle()
    world.run(phase)
    before = len(world.gateway.told(Ping))
    world.gateway.loses = lambda message: isinstance(message, Renew)
    world.run(4)
    assert len(world.gateway.told(Ping)) - before == 2
    world.gateway.loses = lambda message: False
    world.run(0.4)
    world.store.change(orders=[Order("o", "create", "new", guest("new"))])
    world.settle()
    assert agent.verdict("o") == ""


@pytest.mark.parametrize("phase", [0.1, 0.6, 1.1, 1.6])
def test_a_short_silence_passes_and_a_long_one_is_reported_in_time(phase):
    world, agent = idle()
    world.run(phase)
    agent.late_s = 1.9
    world.run(10)
    assert not world.store.logged(Quiet)
    agent.cut.add(0)
    world.run(QUIET_AFTER_S + PING_EVERY_S + TICK_S)
    assert [item.quiet for item in world.store.logged(Quiet)] == [True]


@pytest.mark.parametrize("phase", [0.1, 0.6, 1.1, 1.6])
def test_an_agent_bears_a_gateways_short_pause_and_leaves_in_a_long_one(phase):
    world = World()
    agent = world.add_agent(addresses=["gw", "other"])
    world.run(3)
    other = world.add_gateway("other")
    world.run(phase)
    for pause_s, leaves in ((1.8, False), (REDIAL_AFTER_S + PING_EVERY_S + 2 * TICK_S, True)):
        world.gateway.paused = True
        world.run(pause_s)
        assert (agent.wires[0].gateway is other) == leaves
        world.gateway.paused = False
        world.run(6)


@pytest.mark.parametrize(("pause_s", "hellos"), [(REDIAL_AFTER_S + 1.3, 1), (REDIAL_AFTER_S + KEEP_SILENT_S + 2, 2)])
def test_an_agent_keeps_its_session_for_a_while_if_no_other_gateway_answers(pause_s, hellos):
    world, agent = idle()
    world.gateway.paused = True
    world.run(pause_s)
    assert len(agent.did(Dial)) > 1 and len(agent.did(HangUp)) == hellos - 1
    world.gateway.paused = False
    world.gateway.core.tick(world.time)
    world.gateway.pump()
    world.run(2)
    dials = len(agent.did(Dial))
    world.run(5)
    assert len(agent.sent(Hello)) == hellos and agent.core.lines[0].session and len(agent.did(Dial)) == dials


def test_a_gateways_crowd_spreads_its_dials_and_waits_longer_in_the_next_queue():
    lines = [Line(0, ["gw"], Random(seed), 0.0) for seed in range(200)]
    for line in lines:
        line.dial(0.0)
        line.up("gw", 0.0)
        line.pinged(Ping(0, 0, 0, 0, Position(), crowd=4000), 9.0)
        line.down(10.0)
    assert 70 < sum(line.dial_at < 11.05 for line in lines) < 130 and max(line.dial_at for line in lines) < 12.1
    assert lines[0].dial(12.0).timeout_s >= 6


def test_the_first_gateway_to_be_up_after_a_restart_does_not_get_every_agent():
    world = World()
    gateways = [world.gateway, world.add_gateway("b2"), world.add_gateway("c2")]
    agents = [world.add_agent(host=f"hv{number}", addresses=list(world.gateways)) for number in range(60)]
    world.run(2)
    before = len(world.gateway.wires)
    down, world.gateways = world.gateways, {}
    for node in gateways:
        for peer in list(node.wires):
            node.finish(Drop(peer, ""))
    world.run(1)
    world.gateways = {"gw": down["gw"]}
    world.run(0.4)
    assert before / 2 < len(world.gateway.wires) <= before
    world.gateways = down
    world.run(0.7)
    assert all(agent.wires for agent in agents)


def test_a_dial_that_went_unanswered_has_waited_long_enough():
    line = Line(0, ["gw"], Random(1), 0.0)
    for _ in range(10):
        line.dial(began := line.dial_at)
        line.dial_failed(False, began + 1.5)
        assert line.dial_at == began + 1.5


def rests(world, agent, index=0):
    session = agent.core.lines[0].session.number
    position = Position(index, b"ours-1") if index else agent.core.fence.memory.position
    return agent.core.rest(0, Ping(session, world.time, 5.0, 1, position), world.now)


def test_resting_renews_the_lease_and_the_position():
    world, agent = idle()
    assert rests(world, agent, 900) and not agent.core.take_effects()
    assert agent.core.lines[0].session.lease_until == world.time + 5 and agent.core.fence.memory.position.index == 900


def test_a_resting_agent_still_saves_its_position():
    world, agent = idle()
    saves, whole_ticks = len(agent.did(Save)), 0
    for second in range(round(SAVE_EVERY_S)):
        world.time += 1
        if not rests(world, agent, 900 + second):
            whole_ticks += 1
            agent.core.receiving(0, world.now)
            agent.core.tick(world.now)
            agent.pump()
    assert len(agent.did(Save)) > saves and whole_ticks <= SAVE_EVERY_S / TIDY_EVERY_S + 2


@pytest.mark.parametrize("due", ["a scan's deadline", "a refusal to report", "another link", "a stamp from the future"])
def test_an_agent_does_not_rest_while_something_is_due(due):
    world, agent = idle()
    core, session = agent.core, agent.core.lines[0].session.number
    if due == "a scan's deadline":
        core.received(0, Call(session, 10_000), world.now)
        world.time += core.scan_deadline_s - 1
    elif due == "a refusal to report":
        core.received(0, Command(session, 1, 1, Position(), Order("o", "create", "new", guest("new"))), world.now)
        world.time += 2
    elif due == "another link":
        core.add_link(["other"], world.now)
    stamp = world.time + (due == "a stamp from the future")
    assert not core.rest(0, Ping(session, stamp, 5.0, 1, Position()), world.now)
