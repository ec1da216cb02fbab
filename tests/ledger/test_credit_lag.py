"""A store that is far from its leader offers enough to stay busy until the answer comes."""

import pytest

from rollcall.model.protocol import log
from rollcall.replica.control import credit
from rollcall.replica.facts import entries
from rollcall.replica.ledger import prefetch
from tests.ledger.desk import Desk

ENTRY_S = 0.01


def offered_s(lag_s):
    """The work that it offers, once each offer has been answered after this long."""
    world, own = Desk().world, credit.Credit()
    for number in range(1, 500):
        own.note(1, ENTRY_S)
        own.note_offer(number, float(number))
        own.note_release(number, number + lag_s)
    for index in range(world.state.index + 1, world.state.index + 100):
        prefetch.expect(world, log.Entry(index, 1, "data", entries.encode(entries.Migrated(), 0)))
    return (own.offer(world)[0] - world.state.index) * ENTRY_S


@pytest.mark.parametrize(("lag_s", "more_s"), [(0, 0), (0.1, 0.1), (0.9, credit.MOST_LAG_S)])
def test_it_offers_the_round_trip_too_but_not_the_wait_for_a_slow_store(lag_s, more_s):
    assert offered_s(lag_s) == pytest.approx(credit.LEAST_S + more_s, abs=1.5 * ENTRY_S)
