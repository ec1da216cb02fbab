"""See journal/bugs/lapse-erases-a-reservation.md."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries import reservations
from tests.ledger.test_grants import come_back, new_term
from tests.ledger.test_reservations import RIVALS, cancel, cloud, is_held, notes_due, reserve, told
from tests.open_bugs import bug


def restored(knows_the_request, silent):
    """Its host has no copy, and one keeper is silent. Returns the store, the request and that keeper's notes."""
    request = reserve(lost := cloud())
    (notes,) = {tuple(kept.items()) for kept in lost.copies.values() if kept}
    desk = cloud()
    if knows_the_request:
        desk.commit(entries.Ask(request))
    new_term(desk, "cold")
    come_back(desk, *sorted({"a", "b", "sw", "st"} - {silent}))
    desk.decide(requests.Roster())
    desk.run(20)
    return desk, request, dict(notes)


def comes_back(desk, host, notes):
    desk.connect(host)
    desk.report(host, notes=notes)
    desk.run(1)


KEEPERS = pytest.mark.parametrize("keeper", ["sw", "st"])
COPIES = pytest.mark.parametrize("knows_the_request", [False, True])


@KEEPERS
@COPIES
def test_it_neither_lapses_nor_is_denied_while_a_keeper_is_silent(knows_the_request, keeper):
    desk, request, notes = restored(knows_the_request, keeper)
    assert told(desk, request) == "uncertain vm-may-exist"
    with pytest.raises(Refused) as refusal:
        reservations.cancellation(desk.world, request.request)
    assert refusal.value.code == "reservation-may-exist"
    assert desk.provision("rival", **RIVALS["back"]).outcome == "refused"
    comes_back(desk, keeper, notes)
    assert told(desk, request) == "uncertain era-ended" and is_held(desk, "front")


@COPIES
def test_it_lapses_once_every_host_has_answered_with_no_copy(knows_the_request):
    desk, request, _ = restored(knows_the_request, "st")
    comes_back(desk, "st", {})
    desk.cut("st")
    desk.run(20)
    assert told(desk, request) == "lapsed"


@pytest.mark.parametrize("end", ["lapsed", "uncertain abandoned"])
def test_a_copy_that_comes_after_it_was_given_up_is_kept_until_a_cancel(end):
    desk, request, notes = restored(True, "st")
    desk.decide(requests.Attest(hosts=["st"]) if end == "lapsed" else requests.Abandon(vm=request.vm))
    desk.run(20)
    assert told(desk, request) == end and outcomes.outcome(desk.state, request)
    comes_back(desk, "st", notes)
    desk.decide(requests.Readmit(hosts=["st"]))
    desk.restart()
    assert told(desk, request) == "uncertain era-ended" and is_held(desk, "front")
    assert notes_due(desk, "st").get(request.request) != ""
    assert cancel(desk, request) == "cancelled"
    comes_back(desk, "st", notes)
    assert not reservations.listing(desk.world)


@pytest.mark.parametrize("has_a_copy", [False, bug(True, "lapse-erases-a-reservation")])
def test_a_cancel_after_the_lapse_is_the_last_word(has_a_copy):
    desk, request, notes = restored(True, "st")
    desk.decide(requests.Attest(hosts=["st"]))
    desk.run(20)
    if cancel(desk, request) != "cancelled":
        raise RuntimeError("the cancel was to be confirmed")
    comes_back(desk, "st", notes if has_a_copy else {})
    assert not reservations.listing(desk.world)
