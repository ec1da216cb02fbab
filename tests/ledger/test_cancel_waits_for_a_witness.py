"""`cancelled` is a final outcome, so no restore may lose it unnoticed."""

import pytest

from rollcall.replica.facts import entries
from rollcall.replica.queries import reservations
from tests.ledger.test_lost_history_and_chosen_ids import answer_a_call, send, serving
from tests.ledger.test_reservations import reserve
from tests.ledger.test_several_parts import cloud


def outcome(desk, request):
    return reservations.cancellation(desk.world, request.request).outcome


def test_a_cancel_tells_no_refusal_that_a_repeat_would_hold_back():
    request = send(desk := serving(dark=""), "chosen", "derived", vcpus=1000, reserve=True)
    desk.plan()
    assert request.request in desk.state.requests.refused and outcome(desk, request) == "pending"
    answer_a_call(desk, "b")
    assert outcome(desk, request) == "cancelled"


@pytest.mark.parametrize("terms", [{}, {"request": "chosen"}])
def test_the_store_calls_a_witness_by_itself(terms):
    request = reserve(desk := cloud(), **terms)
    desk.commit(entries.Cancel(request.request, "scheduler"))
    desk.run(8)
    assert outcome(desk, request) == "cancelled"
