"""Where a request that is late, or half made, still leaves its mark."""

from contextlib import suppress
from itertools import count

import pytest

from rollcall.client import rebuild as procedure
from rollcall.model.errors import Refused, Unavailable
from tests.ledger.desk import KEY, Desk, host_row
from tests.ledger.test_late_requests import ATTEST, READMIT, Operator


@pytest.fixture
def operator(monkeypatch):
    monkeypatch.setattr(procedure, "operator_key", lambda config: KEY)
    return Operator(Desk(order=False))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing in it says when it was sent")
def test_a_late_decision_with_no_after_does_not_undo_a_newer_one(operator):
    operator.run(["hv1", "dark"])
    operator.desk.join("hv1")
    operator.desk.settle()
    operator.decide(ATTEST, id="the second try")
    operator.decide(READMIT)
    operator.desk.decide(ATTEST)  # The first try arrives.
    assert not operator.desk.world.state.attested


@pytest.mark.parametrize("size", [1, 1500])
@pytest.mark.parametrize("passing", [0, 1])
@pytest.mark.parametrize("failure", [Unavailable("the link broke"), Refused("too late", code="already-ordered")])
def test_a_roster_whose_order_never_counts_does_not_stay(operator, monkeypatch, failure, passing, size):
    """Only the first `passing` requests that would change anything get through."""
    sent = count()

    def failing(send):
        def through(*arguments, **options):
            if next(sent) >= passing:
                raise failure
            return send(*arguments, **options)

        return through

    for name in ("decide", "rebuild"):
        monkeypatch.setattr(operator, name, failing(getattr(operator, name)))
    with suppress(type(failure)):
        operator.run(roster=[host_row(f"far{number}") for number in range(size)])
    state = operator.desk.world.state
    assert state.roster == state.ordered == bool(state.map.roster_hosts) == bool(passing)
