"""Terms that were told `request-reused` never run. See journal/bugs/reused-was-not-final.md."""

import io
from unittest.mock import patch

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.model.errors import BadInput
from rollcall.model.pending import Pending
from rollcall.replica.facts import entries
from rollcall.replica.formats import recent, snapshot
from rollcall.replica.queries import provisions
from tests.ledger.test_eras import cloud, ending, entry_for, made, ordered, returns, through, wish

each_difference = pytest.mark.parametrize("terms", [{"name": "other"}, {"vm": ""}], ids=["the same VM id", "another"])


def told(desk, request):
    """Without waiting for the planner."""
    desk.commit(entry_for(desk, request))
    try:
        return provisions.answer(desk.world, request).outcome
    except BadInput as error:
        return error.code


def left_open_by_a_release(steps, id="order-77"):
    """Returns a store that 0.6.0 has written, and its open request."""
    with patch.object(entries, "FORMAT", b"\x04"):
        desk = cloud()
        return desk, ordered(desk, steps, id)


@each_difference
def test_other_terms_wait_while_the_reports_may_show_that_they_came_first(terms):
    desk, first = left_open_by_a_release("")
    other = wish(desk, first.request, **terms)
    assert told(through(desk, "cold"), other) == "uncertain"
    returns(desk, made(other))
    assert (ending(desk, other), told(desk, first)) == ("created", "request-reused")


@each_difference
@pytest.mark.parametrize("id", ["order-77", "ERA-1"])
@pytest.mark.parametrize("steps", ["", "bind", "bind leave"])
def test_they_are_an_error_for_good_once_the_first_has_lapsed(terms, id, steps):
    desk, first = left_open_by_a_release(steps, id)
    other = wish(desk, first.request, **terms)
    assert told(through(desk, "cold"), other) == ("request-reused" if steps or id == "ERA-1" else "uncertain")
    returns(desk)
    assert (told(desk, first), told(desk, other)) == ("lapsed", "request-reused")


@pytest.mark.parametrize(("terms", "outcome"), [({}, "created"), ({"vcpus": 1000}, "refused no-room")])
def test_what_a_release_told_an_id_with_no_era_stands(terms, outcome):
    with patch.object(entries, "FORMAT", b"\x04"):
        request = wish(desk := cloud(), "order-77", **terms)
        assert ending(desk, request) == outcome
    assert ending(through(desk, "cold"), request) == outcome
    assert told(desk, wish(desk, "order-77", name="other")) == "request-reused"
    assert told(desk, wish(desk, "order-78")) == "request-id-has-no-era"


def upgraded(desk):
    snapshot.write(desk.world, saved := io.BytesIO())
    saved.seek(0)
    desk.world = snapshot.read(io.BytesIO(recent.Replay(4, saved).result()))
    return desk


@pytest.mark.parametrize("at_last", ["created", "request-id-has-no-era"])
def test_an_upgraded_copy_that_lacks_such_an_id_waits_for_the_reports(at_last):
    request = wish(desk := through(upgraded(cloud()), "cold"), "order-77")
    assert told(desk, request) == "uncertain"
    returns(desk, made(request) if at_last == "created" else {})
    assert told(desk, request) == at_last


@pytest.mark.parametrize("store", [upgraded, lambda desk: desk], ids=["upgraded", "new"])
def test_any_store_waits_while_a_host_may_yet_finish_its_create(store):
    request = wish(desk := through(store(cloud()), "cold"), "order-77")
    desk.connect("a")
    desk.report("a", pending=for_report([Pending("create", "vms", made(request)["vms"][0])]))
    desk.run(3)
    assert told(desk, request) == "uncertain"
