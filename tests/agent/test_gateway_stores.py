"""What a gateway does when its store is lost, slow, cut off or restarted."""

import pytest
from msgspec.structs import replace

from rollcall.agent.core.effects import Dial
from rollcall.gateway.core.effects import DialStore, Drop, Knock
from rollcall.model.protocol.agent import (
    Hello,
    Ping,
)
from rollcall.model.protocol.gateway import (
    Batch,
    NoQuorum,
    Pending,
    Probe,
    Quiet,
    Renew,
    Renewed,
)
from tests.agent.fakes import Store, guest
from tests.agent.test_gateway import fleet, loses_batches
from tests.agent.world import GatewayNode, World


def test_without_a_store_agents_leases_end_first_then_it_drops_them_and_returns_under_a_new_id():
    world, agent = fleet()
    core = world.gateway.core
    old_id, session = core.uplink.id, agent.core.lines[0].session
    world.silent = {"a", "b"}
    lease_until = core.uplink.lease_until
    world.run(5.5)
    assert agent.wires and session.lease_until <= lease_until
    world.run(20)
    assert not agent.wires and not core.accepting
    world.silent = set()
    world.run(4)
    assert core.uplink.id != old_id and world.store.of().gateway == core.uplink.id and world.store.of().saved == 1


def among_five():
    """An agent at the gateway of replica "a", one of five. It also knows a gateway at "e"."""
    world = World()
    world.stores = dict.fromkeys("abcde", world.store)
    world.gateway = GatewayNode(world, list("abcde"))
    world.gateways = {"gw": world.gateway}
    agent = world.add_agent(addresses=("gw", "other"))
    world.run(1.5)
    world.add_gateway("other", world.store)
    world.run()
    return world, agent


def stall(world, agent, *, leaderless, unreachable="", hung=""):
    """From now on the gateway waits for a batch. Stores that are not named go on working."""
    for addresses, answer in ((leaderless, [NoQuorum()]), (hung, [])):
        for address in addresses:
            world.stores[address] = Store()
            world.stores[address].handle = lambda message, answer=answer: answer
    world.silent = set(unreachable)
    agent.machine.change(added=guest("new"))
    agent.core.machine_changed(world.now)


def mend(world):
    world.stores |= dict.fromkeys("abcde", world.store)
    world.silent = set()


@pytest.mark.parametrize(("leaderless", "unreachable"), [("a", "bcde"), ("ab", "cde"), ("ad", "bce")])
def test_a_gateway_on_the_small_side_of_a_partition_lets_its_agents_go_early(leaderless, unreachable):
    world, agent = among_five()
    core = world.gateway.core
    old_id = core.uplink.id
    stall(world, agent, leaderless=leaderless, unreachable=unreachable)
    world.run(2.4)
    assert agent.wires[0].gateway is world.gateway
    world.run(0.4)
    assert agent.wires[0].gateway is world.gateways["other"] and world.store.rows["hv"] == agent.machine.rows
    assert not core.accepting
    mend(world)
    world.run(4)
    assert core.accepting and core.uplink.id != old_id


@pytest.mark.parametrize(
    "stores",
    [
        pytest.param({"leaderless": "abcde"}, id="a long election, or a cold start"),
        pytest.param({"leaderless": "ade", "unreachable": "bc"}, id="the same with two machines off"),
        pytest.param({"leaderless": "a", "hung": "bcde"}, id="the others are busy or replaying"),
        pytest.param({"leaderless": "", "hung": "a", "unreachable": "bcde"}, id="the only store in reach is busy"),
        pytest.param({"leaderless": "", "unreachable": "abcde"}, id="no store is in reach"),
    ],
)
def test_any_other_stall_within_the_lease_costs_no_agent_its_connection(stores):
    world, agent = among_five()
    dials = len(agent.did(Dial))
    stall(world, agent, **stores)
    world.run(3.5)
    mend(world)
    world.run(10)
    assert world.store.rows["hv"] == agent.machine.rows
    assert len(agent.did(Dial)) == dials and len(agent.sent(Hello)) == 1


@pytest.mark.parametrize(("seconds", "dials", "drops"), [(3.5, 1, 0), (10, 3, 0), (13, 4, 1)])
def test_congestion_between_replicas_moves_a_gateway_late_and_costs_its_agents_last(seconds, dials, drops):
    world, agent = fleet()
    session = agent.core.lines[0].session
    world.store.handle = lambda message: [Pending()] * isinstance(message, Renew)
    began = world.time
    world.run(seconds)
    assert session.lease_until <= began + 6
    assert (len(world.gateway.did(DialStore)), len(world.gateway.did(Drop))) == (dials, drops)


def test_a_gateway_that_can_only_ever_reach_one_store_sits_out_an_election():
    world, agent = among_five()
    stall(world, agent, leaderless="a", unreachable="bcde")
    world.run(2.2)
    world.stores["a"] = world.store
    world.run(10)
    assert not world.gateway.did(Drop) and world.store.rows["hv"] == agent.machine.rows


def test_a_move_passes_over_stores_that_cannot_be_reached():
    world, agent = among_five()
    stall(world, agent, leaderless="a", unreachable="bc")
    world.run(1.7)
    assert world.gateway.address == "d" and world.store.rows["hv"] == agent.machine.rows


def test_it_knocks_only_while_stalled_and_only_until_answered():
    world, agent = among_five()
    world.run(10)
    assert not world.gateway.did(Knock)
    stall(world, agent, leaderless="abcde")
    world.run(4)
    assert [knock.address for knock in world.gateway.did(Knock)] == list("abcde")


def restarted(answer):
    """A new gateway with one agent. Its stores take its calls, and give only `answer`."""
    store = Store()
    store.handle = lambda message: answer
    world = World(store)
    return world, world.add_agent()


def test_agents_keep_their_connections_while_a_restarted_store_replays_its_log():
    world = World()
    world.gateway.feed = lambda feed: None
    agent = world.add_agent()
    world.run(90)
    assert not agent.core.lines[0].session and not any(ping.lease_s for ping in world.gateway.told(Ping))
    del world.gateway.feed
    world.run(0.5)
    assert world.store.of().saved == 1 and len(agent.did(Dial)) == 1 and len(world.gateway.did(DialStore)) == 1


@pytest.mark.parametrize("answer", [[NoQuorum()], []])
def test_a_new_gateway_sends_its_agents_away_if_no_store_has_a_leader_or_ever_answers(answer):
    world, agent = restarted(answer)
    world.run(6.1)
    assert not agent.wires and not world.gateway.core.accepting


@pytest.mark.parametrize(("leaderless", "unreachable"), [("", "abc"), ("a", "bc")])
def test_a_new_gateway_that_is_cut_off_sends_its_agents_away(leaderless, unreachable):
    world = World()
    world.silent = set(unreachable)
    world.stores = {address: Store() if address in leaderless else world.store for address in "abc"}
    for address in leaderless:
        world.stores[address].handle = lambda message: [NoQuorum()]
    world.gateway = GatewayNode(world, list("abc"))
    world.gateways = {"gw": world.gateway}
    agent = world.add_agent()
    world.run(6.1)
    assert not agent.wires and not world.gateway.core.accepting


def test_it_leaves_a_slow_store_until_that_is_well_and_its_agents_notice_nothing():
    world, agent = fleet()
    slow_down(world)
    world.run(1.1)
    agent.machine.change(added=guest("new"))
    world.run(20)
    assert world.gateway.address == "b" and len(world.gateway.did(DialStore)) == 2
    assert world.store.rows["hv"] == agent.machine.rows
    world.stores["a"] = world.store
    world.run(3.1)
    assert world.gateway.address == "a" and len(agent.sent(Hello)) == 1


def slow_down(world):
    slow = world.stores["a"] = Store()
    slow.handle = lambda said: [replace(each, slow=True) for each in world.store.handle(said) if type(each) is Renewed]


@pytest.mark.parametrize("another", [True, False], ids=["to another gateway", "and takes them back if there is none"])
def test_behind_a_slow_link_it_hands_its_agents_over(another):
    world, agent = among_five()
    if not another:
        del world.gateways["other"]
    slow_down(world)
    world.run(1.1)
    world.gateway.loses = lambda message: isinstance(message, Batch | Probe)
    agent.machine.change(added=guest("new"))
    world.run(3)
    assert len(world.gateway.did(Drop)) == 1 and not world.gateway.core.accepting
    assert (world.store.rows["hv"] == agent.machine.rows) == another
    world.run(25)
    assert len(world.gateway.did(Drop)) == 1 and world.gateway.core.accepting and agent.wires


def test_an_expired_gateway_keeps_its_connections_and_starts_again():
    world, agent = fleet()
    world.store.expired.add(world.gateway.core.uplink.id)
    world.run(1.5)
    assert world.store.of().gateway == world.gateway.core.uplink.id not in world.store.expired
    assert world.store.of().saved == 1 and len(agent.did(Dial)) == 1


def test_it_moves_to_the_next_store_and_later_back_without_agents_noticing():
    world, agent = fleet()
    world.silent = {"a"}
    agent.machine.change(added=guest("new"))
    world.run(2.7)
    assert world.gateway.address == "b" and world.store.rows["hv"] == agent.machine.rows
    world.run(20)
    assert len(world.gateway.did(DialStore)) == 2
    world.silent = set()
    world.run(4)
    assert world.gateway.address == "a" and len(agent.sent(Hello)) == 1


@pytest.mark.parametrize(("lost", "copies"), [(False, 1), (True, 2)], ids=["the log was slow", "a store dropped it"])
def test_after_moving_it_sends_a_batch_again_only_once_a_probe_shows_it_lost(lost, copies):
    world, agent = fleet()
    before, proposed = len(world.gateway.submitted(Batch)), []
    world.gateway.loses = lambda message: not proposed.append(message)
    agent.machine.change(added=guest("new"))
    agent.core.machine_changed(world.now)
    world.run(4.4)
    assert len(world.gateway.did(DialStore)) == 3
    world.gateway.loses = lambda message: False
    for message in proposed:
        if not (lost and isinstance(message, Batch)):
            world.gateway.inbox += world.store.handle(message)
    world.run(0.1)
    assert world.store.rows["hv"] == agent.machine.rows
    assert len(world.gateway.submitted(Batch)) - before == copies


def test_it_sends_nothing_twice_and_keeps_its_store_while_batches_are_merely_slow():
    world, agent = fleet()
    before, queue = len(world.gateway.submitted(Batch)), []
    world.gateway.loses = lambda message: isinstance(message, Batch | Probe) and not queue.append(message)
    agent.machine.change(added=guest("new"))
    world.run(25)
    sequences = [batch.sequence for batch in world.gateway.submitted(Batch)[before:]]
    assert len(world.gateway.did(DialStore)) == 1 and len(sequences) == len(set(sequences)) <= 2
    assert world.store.logged(Quiet) == [Quiet(1, True)] and agent.core.lines[0].session.lease_until > world.time
    world.gateway.loses = lambda message: False
    for message in queue:
        world.store.handle(message)
    world.run(1)
    assert world.store.rows["hv"] == agent.machine.rows and len(agent.sent(Hello)) == 1


def test_a_batch_that_the_log_dropped_is_sent_again_within_a_second():
    world, agent = fleet()
    world.gateway.loses = loses_batches
    agent.machine.change(added=guest("new"))
    agent.core.machine_changed(world.now)
    world.settle()
    world.gateway.loses = lambda message: False
    world.run(0.7)
    assert world.store.rows["hv"] == agent.machine.rows and len(world.gateway.did(DialStore)) == 1


def test_a_new_term_resends_at_once():
    world, agent = fleet()
    world.gateway.loses = lambda message: True
    agent.machine.change(added=guest("new"))
    agent.core.machine_changed(world.now)
    world.gateway.inbox.append(NoQuorum())
    world.run(0.5)
    world.gateway.loses = lambda message: False
    world.store.elect()
    world.settle()
    assert world.store.rows["hv"] == agent.machine.rows and len(agent.sent(Hello)) == 1


def test_a_connection_that_ended_during_a_move_is_reset():
    world, agent = fleet()
    world.store.connections.clear()
    world.gateway.core.store_lost(world.time)
    world.run()
    assert len(agent.sent(Hello)) == 2 and world.store.of().saved == 1
