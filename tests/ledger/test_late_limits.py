"""Where a request that is late, or half made, still leaves its mark."""

import asyncio
from contextlib import suppress
from itertools import count
from types import SimpleNamespace

import pytest

from rollcall.client import rebuild as procedure
from rollcall.model import requests
from rollcall.model.errors import Refused, Unavailable
from rollcall.replica.store import service
from tests.ledger.desk import KEY, Desk, host_row
from tests.ledger.test_chores import serving
from tests.ledger.test_late_requests import ATTEST, READMIT, Operator


@pytest.fixture
def operator(monkeypatch):
    monkeypatch.setattr(procedure, "operator_key", lambda config: KEY)
    return Operator(Desk(order=False))


def is_shed(operator, monkeypatch, *, proposed_s, applied_s, arrives_s):
    """A raw `attest` comes after a `readmit` at another replica. Seconds are since its connection was last heard, and
    `proposed_s` is by that replica's clock."""
    operator.run(["hv1", "dark"])
    (desk := operator.desk).join("hv1")
    desk.settle()
    since, before = desk.now, desk.world.state.index
    desk.world.decisions_at.clear()
    desk.now += proposed_s
    operator.decide(ATTEST, id="the second try")
    operator.decide(READMIT)
    clock = SimpleNamespace(time=lambda: since + arrives_s, monotonic=lambda: since + arrives_s)
    monkeypatch.setattr(service, "time", clock)

    async def arrive():
        store = serving(desk)
        store._driver.index_by = lambda moment: before if moment < since + applied_s else desk.world.state.index
        await store._dated(requests.Decision(id="raw", what=ATTEST), since)

    try:
        asyncio.run(arrive())
    except Unavailable:
        return True
    return False


@pytest.mark.parametrize(("proposed_s", "applied_s"), [(0.01, 0.02), (1, 1), (3600, 1), (-3600, 3), (-3600, 1)])
def test_a_late_decision_with_no_after_does_not_undo_a_newer_one(operator, monkeypatch, proposed_s, applied_s):
    assert is_shed(operator, monkeypatch, proposed_s=proposed_s, applied_s=applied_s, arrives_s=applied_s + 0.1)


@pytest.mark.parametrize(("proposed_s", "applied_s"), [(-0.02, -0.01), (3600, -0.01), (-3600, -0.01)])
def test_one_that_followed_it_passes_although_a_clock_is_wrong(operator, monkeypatch, proposed_s, applied_s):
    """If the store lags, the connection counts from when it has caught up: tests/outsider/test_late_raw_decision.py."""
    assert not is_shed(operator, monkeypatch, proposed_s=proposed_s, applied_s=applied_s, arrives_s=1.6)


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
    assert state.operator.roster == state.epoch.ordered == bool(state.map.roster_hosts) == bool(passing)
