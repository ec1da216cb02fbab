"""The gateway's state machine, and how agents find one that works."""

from itertools import pairwise
from random import Random

import pytest
import zstandard
from msgspec.structs import replace

from rollcall.core.agent.effects import Dial, Save
from rollcall.core.agent.line import Line
from rollcall.core.gateway import checks, slots
from rollcall.core.gateway.core import MAX_UNAPPLIED
from rollcall.core.gateway.effects import DialStore, Drop, Knock
from rollcall.core.gateway.outbox import BATCH_BYTES, MOST_HALVINGS, SLOW_RENEWAL_S, TICKED_WINDOW, Outbox
from rollcall.core.gateway.uplink import Uplink
from rollcall.model import blocks
from rollcall.protocol.agent import (
    MAX_REPORT_BYTES,
    Answer,
    Command,
    Departure,
    Hello,
    Offer,
    Order,
    Ping,
    Position,
    Proof,
    Report,
    Reset,
    Slot,
)
from rollcall.protocol.gateway import Answered, Batch, Closed, Feed, NoQuorum, Opened, Quiet, Renew, Turned
from tests.agent.fakes import Store, bindings, guest
from tests.agent.world import GatewayNode, World

CREATE = Order("make", "create", "new", guest("new"))


def fleet(size=1):
    world = World()
    agents = [world.add_agent(host=f"hv{n or ''}") for n in range(size)]
    world.run()
    return world, agents[0]


def say(world, agent, message):
    agent.wires[0].up.append((0, message))
    world.settle()


def loses_batches(message):
    return isinstance(message, Batch)


def test_heartbeats_never_reach_the_log_and_are_spread_over_the_second():
    world, _ = fleet(40)
    items, counts = len(world.store.items), []
    for _ in range(41):
        counts.append(len(world.gateway.told(Ping)))
        world.run(0.05)
    assert len(world.store.items) == items
    assert counts[-1] - counts[0] == 80 and max(after - before for before, after in pairwise(counts)) <= 4


def test_answers_to_a_round_are_one_item():
    world, _ = fleet(40)
    round = world.store.call()
    world.run()
    assert [(item.round, len(item.connections)) for item in world.store.logged(Answered)] == [(round, 40)]


@pytest.mark.parametrize("last", ["answers", "answers a later call", "stays silent"])
def test_answers_wait_for_the_rest_of_their_round_but_only_until_the_next_tick(last):
    outbox = Outbox("gateway")
    for connection in (1, 2):
        outbox.note_call(connection, 7)
    outbox.answers[1] = 7
    outbox.note_answer(1, 7)
    assert not outbox.can_send
    if last == "stays silent":
        outbox.tick()
    else:
        outbox.note_answer(2, 7 if last == "answers" else 8)
    assert outbox.can_send and outbox.next_batch().items == [Answered(7, [1])]


def test_an_answer_to_a_round_that_was_not_called_does_not_count():
    world, agent = fleet()
    say(world, agent, Answer(world.store.of().session, 10**6))
    assert not world.store.logged(Answered)


def test_a_command_takes_no_tick_from_order_to_saved_outcome():
    world, _ = fleet()
    world.store.order(CREATE)
    world.settle()
    assert world.store.outcomes()["make"].done


def test_a_command_is_repeated_with_the_current_term_until_its_order_leaves():
    world, agent = fleet()
    agent.cut.add(0)
    world.store.order(CREATE)
    world.run(1.6)
    assert len(world.gateway.told(Command)) >= 2
    world.store.elect()
    world.settle()
    assert world.gateway.told(Command)[-1].term == 2
    agent.cut.clear()
    world.run()
    sent = len(world.gateway.told(Command))
    world.run(3)
    assert len(world.gateway.told(Command)) == sent and len(agent.machine.acts) == 1


def test_a_challenge_is_passed_on_and_proved():
    world, _ = fleet()
    world.store.change(challenge=7)
    world.run(2)
    assert world.store.logged(Proof) == [Proof(7)]


def test_a_silent_agent_is_quiet_and_a_healed_one_is_back_at_once():
    world, agent = fleet()
    agent.cut.add(0)
    world.run(5.1)
    assert [item.quiet for item in world.store.logged(Quiet)] == [True]
    world.run(60)
    assert not world.store.logged(Closed)
    agent.cut.clear()
    world.run(0.1)
    assert len(world.store.logged(Report)) == 2


def test_an_agent_whose_messages_are_all_20_seconds_late_gets_through():
    world = World()
    agent = world.add_agent(bindings(20_000))
    agent.late_s = 20
    world.run(62)
    assert world.store.rows["hv"] == agent.machine.rows and len(agent.did(Dial)) == 1


def test_an_agent_that_speaks_again_hears_the_call_it_missed():
    world, agent = fleet()
    agent.late_s = 8
    world.run(6)
    round = world.store.call()
    world.run(12)
    assert [item.quiet for item in world.store.logged(Quiet)] == [True, False] and world.store.answered(round)


def test_nobody_is_blamed_for_the_gateways_own_pause():
    world, _ = fleet()
    world.run(1)
    world.time += 4.5
    world.gateway.core.tick(world.time)
    world.run(1)
    assert not world.store.logged(Quiet) and len(world.gateway.did(DialStore)) == 1
    assert len(world.store.logged(Opened)) == 1


def test_agents_leave_a_stopped_gateway():
    world = World()
    world.add_gateway("other")
    agents = [world.add_agent(host=f"hv{n}", addresses=["gw", "other", "dead"]) for n in range(20)]
    world.run(1)
    assert min(len(node.wires) for node in world.gateways.values()) >= 3
    world.gateway.paused = True
    world.run(3.5)
    assert all(agent.wires[0].gateway is world.gateways["other"] for agent in agents)


def test_patience_grows_with_abandoned_handshakes_but_refusals_are_retried_within_a_second():
    line, timeouts = Line(0, ["gw"], Random(1), 0.0), []
    for _ in range(20):
        assert line.dial().timeout_s <= 2.5
        line.down(False, 0.0)
        assert line.dial_at <= 1.0
    for _ in range(4):
        timeouts.append(line.dial().timeout_s)
        line.down(True, 0.0)
    assert all(after > 1.5 * before for before, after in pairwise(timeouts))


def test_an_agent_leaves_a_gateway_whose_store_it_declined():
    world, agent = fleet()
    world.add_gateway("zombie", Store(9, "old"))
    world.gateway.paused = True
    agent.addresses = ["zombie", "gw"]
    agent.restart()
    world.run(1)
    world.gateway.paused = False
    world.run(6)
    assert agent.wires[0].gateway is world.gateway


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
    world, agent = restarted([])
    world.run(30)
    assert not agent.core.lines[0].session and not any(ping.lease_s for ping in world.gateway.told(Ping))
    del world.store.handle
    world.run(0.5)
    assert world.store.of().saved == 1 and len(agent.did(Dial)) == 1


@pytest.mark.parametrize(("answer", "seconds"), [([NoQuorum()], 6.1), ([], 66.1)])
def test_a_new_gateway_sends_its_agents_away_if_no_store_has_a_leader_or_ever_answers(answer, seconds):
    world, agent = restarted(answer)
    world.run(seconds)
    assert not agent.wires and not world.gateway.core.accepting


def restarted_among_three(*, loading="", leaderless="", unreachable=""):
    world = World()
    world.loading, world.silent = set(loading), set(unreachable)
    world.stores = {address: Store() if address in leaderless else world.store for address in "abc"}
    for address in leaderless:
        world.stores[address].handle = lambda message: [NoQuorum()]
    world.gateway = GatewayNode(world, list("abc"))
    world.gateways = {"gw": world.gateway}
    return world, world.add_agent()


@pytest.mark.parametrize("spoke_first", [False, True], ids=["at once", "after saying that it has no leader"])
def test_agents_keep_their_connections_while_restarted_stores_load_their_snapshots(spoke_first):
    world, agent = restarted_among_three(loading="bc" if spoke_first else "abc", leaderless="a")
    world.run(0.1)
    world.stores["a"].handle, world.loading = lambda message: [], set("abc")
    world.run(30)
    assert not agent.core.lines[0].session and not any(ping.lease_s for ping in world.gateway.told(Ping))
    world.stores["a"], world.loading = world.store, set()
    world.run(3)
    assert world.store.of().saved == 1 and len(agent.did(Dial)) == 1


@pytest.mark.parametrize(
    ("stores", "seconds"),
    [
        pytest.param({"unreachable": "abc"}, 6.1, id="no store is in reach"),
        pytest.param({"leaderless": "a", "unreachable": "bc"}, 6.1, id="it is cut off"),
        pytest.param({"leaderless": "a", "loading": "bc"}, 6.1, id="it is cut off by proxies that take its calls"),
        pytest.param({"loading": "abc"}, 66.1, id="they never finish"),
    ],
)
def test_a_new_gateway_sends_its_agents_away_if_stores_that_shake_no_hands_are_no_use(stores, seconds):
    world, agent = restarted_among_three(**stores)
    world.run(seconds)
    assert not agent.wires and not world.gateway.core.accepting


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
def test_after_moving_it_sends_a_batch_again_only_once_a_renewal_shows_it_lost(lost, copies):
    world, agent = fleet()
    before, proposed = len(world.gateway.submitted(Batch)), []
    world.gateway.loses = lambda message: not proposed.append(message)
    agent.machine.change(added=guest("new"))
    agent.core.machine_changed(world.now)
    world.run(3.9)
    assert len(world.gateway.did(DialStore)) == 3
    world.gateway.loses = lambda message: False
    for message in proposed:
        if not (lost and isinstance(message, Batch)):
            world.store.handle(message)
    world.run(0.1)
    assert world.store.rows["hv"] == agent.machine.rows
    assert len(world.gateway.submitted(Batch)) - before == copies


def test_it_stays_with_a_store_that_is_slow_but_still_feeds():
    world, agent = fleet()
    world.gateway.loses = loses_batches
    agent.machine.change(added=guest("new"))
    world.run(20)
    batches = world.gateway.submitted(Batch)
    warnings = [batch for batch in batches if batch.items == [Quiet(1, True)]]
    assert len(world.gateway.did(DialStore)) == 1 and len(batches) - len(warnings) < 12
    assert len({batch.sequence for batch in warnings}) == 1 and len(warnings) < len(batches) / 2
    world.gateway.loses = lambda message: False
    world.run(5)
    assert world.store.rows["hv"] == agent.machine.rows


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


def test_a_barred_agent_is_dropped():
    world, _ = fleet()
    world.store.change(ended="revoked", barred=True)
    world.settle()
    assert [drop.reason for drop in world.gateway.did(Drop)] == ["revoked"]


def test_batches_grow_while_the_window_is_full_and_wait_for_the_first_renewal():
    world = World()
    world.gateway.loses = lambda message: True
    world.add_agent()
    world.run()
    assert not world.gateway.submitted(Batch)
    world.gateway.loses = loses_batches
    for n in range(30):
        world.add_agent(host=f"hv{n}")
        world.run(0.05)
    assert {batch.sequence for batch in world.gateway.submitted(Batch)} == {1, 2}
    world.gateway.loses = lambda message: False
    world.run(5)
    assert len(world.store.rows) == 31 and len(world.store.batches[2].items) > 20


def test_behind_bulk_a_gateway_sends_one_partial_batch_a_tick():
    outbox = Outbox("gateway")
    outbox.add(Closed(0), BATCH_BYTES)
    for ticks in range(TICKED_WINDOW + 5):
        for connection in range(10):
            outbox.add(Closed(connection))
            if outbox.can_send:
                outbox.next_batch()
        assert len(outbox.in_flight) == min(2 + ticks, TICKED_WINDOW)
        outbox.tick()


@pytest.mark.parametrize(("gateways", "mib"), [(0, 1), (3, 4), (20, 2), (500, 1)])
def test_gateways_share_one_window(gateways, mib):
    outbox = Outbox("gateway")
    outbox.share(gateways)
    for connection in range(100):
        outbox.add(Closed(connection), BATCH_BYTES)
    while outbox.can_send:
        outbox.next_batch()
    assert len(outbox.in_flight) * BATCH_BYTES == mib << 20


def window(outbox):
    """How many full batches it sends with none acknowledged."""
    for connection in range(200):
        outbox.add(Closed(connection), BATCH_BYTES)
    while outbox.can_send:
        outbox.next_batch()
    sent = outbox.in_flight
    outbox.acknowledge(sent[-1].sequence)
    return len(sent)


SLOW, MIDDLING, QUICK = 1.1 * SLOW_RENEWAL_S, 0.5 * SLOW_RENEWAL_S, 0.01


@pytest.mark.parametrize(
    ("renewals", "halvings"),
    [
        ([SLOW], 1),
        ([SLOW, SLOW], 2),
        ([SLOW_RENEWAL_S], 0),
        ([SLOW, MIDDLING, MIDDLING], 1),
        ([SLOW, SLOW, QUICK], 1),
        ([SLOW, QUICK, QUICK], 0),
        ([QUICK] * 20 + [SLOW], 1),
        ([SLOW] * 20, MOST_HALVINGS),
        ([SLOW] * 20 + [QUICK], MOST_HALVINGS - 1),
    ],
)
def test_a_slow_renewal_halves_the_window_and_a_quick_one_doubles_it_again(renewals, halvings):
    outbox = Outbox("gateway")
    outbox.share(1)
    whole = window(outbox)
    for seconds in renewals:
        outbox.pace(seconds)
    assert window(outbox) == whole >> halvings


def test_the_narrowest_window_still_lets_a_batch_through():
    outbox = Outbox("gateway")
    outbox.share(10_000)
    for _ in range(20):
        outbox.pace(SLOW)
    assert window(outbox) == 1


def test_a_gateway_narrows_its_window_by_how_long_its_renewal_took():
    uplink = Uplink(["a"], Random(0), [], 0.0)
    uplink.on_connected(0.0)
    uplink.on_feed(Feed(uplink.id, Position(), 1, None, 1, 0, 0, [], gateways=1), SLOW)
    unpaced = Outbox("gateway")
    unpaced.share(1)
    assert window(uplink.outbox) == window(unpaced) // 2


def test_overload_waits_at_the_agents_and_renewals_go_on(monkeypatch):
    monkeypatch.setattr(slots, "BUDGET_BYTES", 400_000)
    world = World()
    world.gateway.loses = lambda message: loses_batches(message) and message.sequence > 1
    for n in range(10):
        world.add_agent(bindings(12_000, f"hv{n}"), host=f"hv{n}")
    world.run(10)
    assert 0 < len(world.gateway.told(Slot)) < 6 and world.gateway.core.uplink.outbox.size <= 410_000
    assert len(world.gateway.submitted(Renew)) >= 10 and world.gateway.core.accepting
    world.gateway.loses = lambda message: False
    world.run(5)
    assert len(world.store.rows) == 10


def test_a_burst_of_reports_is_checked_over_many_turns():
    world = World()
    agents = [world.add_agent(bindings(2000, f"hv{n}"), host=f"hv{n}") for n in range(30)]
    for agent in agents:
        agent.holding = (Save,)
    world.run()
    world.gateway.paused = True
    for agent in agents:
        agent.release()
    core = world.gateway.core
    for wire in world.wires:
        core.from_agent(wire.peer, wire.up.popleft()[1], world.time)
    before = core.uplink.outbox.added
    core.work(world.time)
    assert 0 < core.uplink.outbox.added - before < 10 and core.has_work
    world.gateway.paused = False
    world.settle()
    assert len(world.store.rows) == 30


def test_a_slot_that_is_not_used_holds_nobody_up_for_long():
    world, idler = fleet()
    say(world, idler, Offer(world.store.of().session, MAX_REPORT_BYTES))
    agent = world.add_agent(bindings(12_000, "big"), host="big")
    world.run(2.5)
    assert world.store.rows["big"] == agent.machine.rows


def test_a_flood_of_hellos_is_cut_off():
    world, agent = fleet()
    world.gateway.loses = loses_batches
    agent.wires[0].up += [(0, Hello("hv", "boot", attempt, 0, 0)) for attempt in range(10, 1000)]
    world.settle()
    assert world.gateway.did(Drop) and world.gateway.core.uplink.outbox.added < 2 * MAX_UNAPPLIED


BOMB = blocks.FORMAT + zstandard.compress(bytes(blocks.MAX_BLOCK_BYTES))


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"added": blocks.encode(guest("x", host="hv1"))}, "another host"),
        ({"removed": blocks.encode(guest("x", host="hv1"))}, "another host"),
        ({"departures": [Departure("deleted", blocks.encode(guest("x", host="hv1")))]}, "another host"),
        ({"added": [blocks.encode(guest("x"))[0][:-3]]}, "damaged"),
        ({"added": [b""]}, "block"),
        ({"added": [BOMB] * 9}, "uncompressed"),
        ({"digest": bytes(100)}, "digest"),
        ({"legacy": [""] * (checks.MAX_LISTED + 1)}, "at most"),
        ({"sequence": 5}, "last one saved"),
        ({"round": 10**6}, "not called"),
    ],
)
def test_a_bad_report_is_turned_away_and_harms_nobody_else(changes, words):
    world, agent = fleet(2)
    say(world, agent, replace(Report(world.store.of().session, 2, world.store.digests["hv"], b"new"), **changes))
    (turned,), (reset,) = world.store.logged(Turned), world.gateway.told(Reset)
    assert turned.peer == "hv" and words in turned.reason and reset.error == turned.reason
    round = world.store.call()
    world.run(1)
    assert len(world.store.logged(Report)) == 2 and world.store.answered(round) == 1
    world.run(5)
    assert world.store.of().saved == 1


@pytest.mark.parametrize(
    "message", [Hello("other", "b", 9, 0, 0), Hello("hv", "b", 9, 1 << 63, 0), Hello("hv", "b" * 2000, 9, 0, 0)]
)
def test_a_bad_hello_never_reaches_the_log(message):
    world, agent = fleet()
    say(world, agent, message)
    assert len(world.store.logged(Opened)) == 1 and len(world.store.logged(Turned)) == 1


def test_an_offer_over_the_limit_is_refused():
    world, agent = fleet()
    say(world, agent, Offer(world.store.of().session, MAX_REPORT_BYTES + 1))
    assert "over the limit" in world.gateway.told(Reset)[0].error and not world.gateway.told(Slot)
