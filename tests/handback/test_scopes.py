"""A scope is `open` only while it takes provisions."""

import asyncio

import pytest

from rollcall.model import requests
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.store import scope_counter
from tests.handback.incident import Incident


def states(desk):
    found = Scopes(desk.world).all()
    assert [each.state for each in found] == list(Scopes(desk.world).states())
    return {each.state for each in found}


@pytest.fixture
def desk():
    desk = Incident(2)
    desk.cut("hv01")
    assert "open" in states(desk)
    return desk


def test_none_is_open_until_the_hand_back_is_cancelled(desk):
    desk.decide(requests.Close())
    assert states(desk) == {"blocked"} and "handed back" in Scopes(desk.world).get("cloud").because
    desk.decide(requests.Reopen())
    assert "open" in states(desk)


def test_none_is_open_in_standby(desk):
    desk.hand_back()
    desk.finish()
    assert desk.state.stands_by and states(desk) == {"blocked"}


def test_a_complete_one_says_that_it_takes_no_provisions():
    (desk := Incident(2)).decide(requests.Close())
    found = {(each.state, each.because) for each in Scopes(desk.world).all()}
    assert found == {("complete", "no provisioning: the cloud is being handed back")}


def test_status_does_not_keep_the_count_from_before(desk, monkeypatch):
    async def counts():
        before, _ = await (counter := scope_counter.ScopeCounter()).count(desk.world)
        desk.decide(requests.Close())
        return bool(before["open"]), (await counter.count(desk.world))[0]["open"]

    monkeypatch.setattr(scope_counter, "SHARE", 1e-12)
    assert asyncio.run(counts()) == (True, 0)
