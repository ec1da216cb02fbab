"""The gateway's state machine, and how agents find one that works."""

from itertools import pairwise
from random import Random

import pytest
import zstandard
from msgspec.structs import replace

from rollcall.agent.core.effects import Dial, Save
from rollcall.agent.core.line import Line
from rollcall.gateway.core import checks, slots
from rollcall.gateway.core.core import MAX_UNAPPLIED
from rollcall.gateway.core.effects import DialStore, Drop
from rollcall.gateway.core.outbox import BATCH_BYTES, TICKED_WINDOW, Outbox
from rollcall.gateway.core.throughput import Throughput
from rollcall.model import blocks
from rollcall.model.protocol.agent import (
    MAX_REPORT_BYTES,
    Answer,
    ChallengeReply,
    Command,
    Departure,
    Hello,
    Offer,
    Order,
    Ping,
    Report,
    Reset,
    Slot,
)
from rollcall.model.protocol.gateway import (
    Answered,
    Batch,
    Closed,
    Opened,
    Quiet,
    Renew,
    Turned,
)
from tests.agent.fakes import Store, bindings, guest
from tests.agent.world import World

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
    assert world.store.logged(ChallengeReply) == [ChallengeReply(7)]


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


def test_a_late_agent_that_sees_again_is_quiet_on_its_new_connection_too():
    world, agent = fleet()
    agent.late_s = 10.5
    world.run(15)
    agent.machine.blind = "its scan fails"
    world.run(10)
    agent.machine.blind = ""
    world.run(40)
    first, second = (item.connection for item in world.store.logged(Opened))
    assert world.store.logged(Quiet) == [Quiet(first, True), Quiet(second, True)]
    agent.late_s = 0
    world.run(15)
    assert world.store.logged(Quiet)[-1] == Quiet(second, False)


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
        assert line.dial(0.0).timeout_s <= 2.5
        line.dial_failed(False, 0.0)
        assert line.dial_at <= 1.0
    for _ in range(4):
        timeouts.append(line.dial(0.0).timeout_s)
        line.dial_failed(True, 0.0)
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
    outbox.share(1, 0)
    outbox.add(Closed(0), BATCH_BYTES)
    for ticks in range(TICKED_WINDOW + 5):
        for connection in range(10):
            outbox.add(Closed(connection))
            if outbox.can_send:
                outbox.next_batch()
        assert len(outbox.in_flight) == min(2 + ticks, TICKED_WINDOW)
        outbox.tick()


@pytest.mark.parametrize(
    ("gateways", "mib_per_s", "mib"),
    [(0, 0, 0.5), (3, 100, 8), (6, 0, 4), (5, 5, 6), (24, 0.1, 1), (24, 100, 2), (500, 100, 0.5)],
)
def test_a_window_is_a_time_at_a_gateways_rate_within_its_share(gateways, mib_per_s, mib):
    outbox = Outbox("gateway")
    outbox.share(gateways, mib_per_s * 2**20)
    for connection in range(100):
        outbox.add(Closed(connection), BATCH_BYTES)
    while outbox.can_send:
        outbox.next_batch()
    assert len(outbox.in_flight) * BATCH_BYTES == mib * 2**20


def test_a_gateways_rate_counts_all_that_was_applied_while_a_batch_was_on_its_way():
    throughput = Throughput()
    for sequence in (1, 2, 3):
        throughput.on_sent(sequence, 10.0)
    throughput.on_applied(1, 500, 11.0)
    throughput.on_sent(4, 11.0)
    throughput.on_applied(4, 1500, 11.5)
    assert throughput.bytes_per_s == 3000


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
