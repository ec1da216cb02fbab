"""How fast a gateway writes to its agents, and takes new ones."""

from collections import Counter

import pytest

from rollcall.common.net import pace
from rollcall.common.net.pace import Pace
from rollcall.gateway.outlet import AT_ONCE, REFILL_S, Outlet


def called(agents, resent=lambda peer: 0, held_up=lambda peer: False):
    outlet = Outlet(resent, held_up, 0.0)
    for peer in range(agents):
        outlet.add(peer, bytearray(b"call"))
    return outlet


def test_a_word_to_everyone_goes_as_fast_as_they_answer():
    outlet = called(1000)
    assert [peer for peer, _ in outlet.take([], 0.0)] == list(range(AT_ONCE))
    assert not outlet.take([], 0.0001)
    for _ in range(3):
        outlet.heard()
    assert [peer for peer, _ in outlet.take([], 0.0002)] == [AT_ONCE, AT_ONCE + 1, AT_ONCE + 2]


def test_it_goes_on_if_nobody_answers():
    outlet = called(2000)
    sizes = [len(outlet.take([], turn * REFILL_S)) for turn in range(17)]
    assert sum(sizes) == 2000 and max(sizes) == AT_ONCE


def test_a_command_or_ping_goes_out_of_turn_but_after_what_that_agent_was_told_before():
    outlet = called(1000)
    outlet.take([], 0.0)
    outlet.add(900, bytearray(b" command"))
    assert outlet.take([900, 900], 0.0) == [(900, b"call command")]


@pytest.mark.parametrize("sign", ["resent", "held_up"])
def test_writes_slow_down_to_what_the_link_carries_and_speed_up_again(sign):
    losses = Counter()
    outlet, turns = called(100_000, **{sign: losses.__getitem__}), iter(range(1000))

    def run(seconds, link_per_s):
        sent = lost = 0
        for _ in range(round(seconds / REFILL_S)):
            now = next(turns) * REFILL_S
            peers = [peer for peer, _ in outlet.take([], now)]
            beyond = peers[round(link_per_s * REFILL_S) :]
            losses.update(beyond * (sign == "held_up"))
            outlet.watch(peers, now)
            losses.update(beyond)
            sent, lost = sent + len(peers), lost + len(beyond)
        return (sent - lost) / seconds, lost / sent

    assert run(1, 800)[1] > 0.4
    per_s, lost = run(10, 800)
    assert per_s > 550 and lost < 0.2
    run(3, 10_000)
    assert run(1, 10_000)[0] > 2400


def taken_in_a_second(accepts, since, link_per_s):
    now, taken = since, 0
    while (now := now + max(accepts.wait_s(now), 0)) < since + 1:
        accepts.begin(now)
        accepts.note(lossy=accepts.per_s > link_per_s)
        taken += 1
    return taken


def test_handshakes_slow_down_to_what_the_link_carries_and_speed_up_again():
    accepts = Pace(0.0)
    assert 80 < taken_in_a_second(accepts, 0, 100) < 150
    assert taken_in_a_second(accepts, 1, 0) >= pace.LEAST_PER_S - 1
    assert [taken_in_a_second(accepts, second, 10_000) for second in range(2, 8)][-1] > 0.95 * pace.MOST_PER_S
