"""See journal/bugs/match-all-never-ends.md."""

import pytest

from rollcall.model import requests
from rollcall.replica.facts.backup.lookalikes import Pair
from rollcall.replica.rules.verdicts import lookalikes
from tests.ledger.plain import cloud, guest, listed, refusal, states, uuid
from tests.ledger.test_made_up_ids import both_answers, either_first, match, offered


@either_first
@pytest.mark.parametrize("never_reused", [False, True])
def test_a_port_whose_vm_has_no_row_holds_its_address_until_it_is_matched_itself(backup_first, never_reused):
    desk = cloud(listed(1, "101") | {"vms": []}, backup_first, a=(own := guest(1, "a")))
    card = own["ports"][0][0]
    assert offered(desk) == both_answers(card, "port-1")
    match(desk, never_reused=never_reused)
    desk.decide(requests.Release())
    assert refusal(desk, ip="10.0.0.1") == "ip-taken"
    if not never_reused:
        match(desk, reported=card, listed="port-1")
    assert (states(desk, "vm"), states(desk, "port"), offered(desk)) == ({uuid(1): "live"}, {"port-1": "live"}, [])


def test_it_ends_even_if_a_word_settles_nothing(monkeypatch):
    desk, pair = cloud(listed(1, "101"), a=guest(1, "a")), Pair("vms", "no such VM", uuid(1), frozenset({"UUID"}))
    rounds = iter([[pair]] * 20)
    monkeypatch.setattr(lookalikes, "one_to_one", lambda *_: next(rounds, []))
    assert match(desk).count == 1
