"""A copy from before the rebuild, and a history that went on from it, reach any hosts. See journal/witnesses.md."""

from contextlib import contextmanager
from functools import cache
from itertools import combinations

import pytest

from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from tests.ledger.desk import KEY, Desk, host_row, rows
from tests.ledger.test_grants import come_back, new_term
from tests.ledger.test_lost_history_and_vm_ids import NO, YES, ask
from tests.ledger.test_restored_from_observing import greet, observing, rebuild
from tests.standby.nights import SUBNET


def rebuilt(listed, reached, *, is_a_copy=False, word=None):
    """No host was heard before. The subnet has a registrar, so only the id can stand in a request's way."""
    desk = Desk(order=False)
    if is_a_copy:
        new_term(desk, "cold")
    subnet = SUBNET | {"registrar": "sw"}
    desk.order(rows(hosts=map(host_row, [*listed, "sw"]), subnets=[subnet]))
    desk.join("sw", rows(subnets=[subnet]))
    for host in reached:
        desk.join(host)
    desk.settle()
    if word and (dark := sorted({*listed} - {*reached})):
        desk.decide(word(hosts=dark))
    desk.run(2)
    return desk


@cache
def grants_a_uuid(listed, reached, **story):
    return ask(rebuilt(listed, reached, **story), "uuid", host=reached[0]) == YES


@pytest.mark.parametrize("word", [None, requests.Attest, requests.Retire])
@pytest.mark.parametrize("listed", ["ab", "abc", "abcd"])
def test_two_histories_that_both_grant_a_uuid_have_a_host_in_common(listed, word):
    parts = [part for size in range(1, len(listed)) for part in combinations(listed, size)]
    lost = [part for part in parts if grants_a_uuid(listed, part, word=word)]
    restored = [part for part in parts if grants_a_uuid(listed, part, is_a_copy=True)]
    assert all({*one} & {*other} for one in lost for other in restored)
    assert lost == [part for part in parts if 2 * len(part) >= len(listed)]
    assert restored == [part for part in parts if 2 * len(part) > len(listed)]


def test_too_few_hosts_hold_up_only_a_uuid_and_only_until_another_has_obeyed():
    desk = rebuilt("abc", "a")
    desk.join("b", obeys=False)
    desk.restart()
    assert (ask(desk, "uuid"), ask(desk, "derived")) == (NO, YES)
    desk.report("b")
    desk.cut("b")
    assert ask(desk, "uuid") == YES


def test_a_copy_that_has_heard_half_may_retire_the_others():
    assert grants_a_uuid("ab", "a", is_a_copy=True, word=requests.Retire)


def takes_the_address(desk, host):
    return ask(desk, "derived", host=host, ip="10.0.0.9") == YES


@pytest.mark.parametrize("word", [requests.Attest, requests.Retire])
def test_a_word_from_before_the_rebuild_hides_no_address(word):
    """The lost history took a back, and reached no other host. An attestation has ended in any case."""
    lost, restored = observing("abc"), observing("abc")
    for desk in (lost, restored):
        desk.cut("a")
        desk.decide(word(hosts=["a"]))
    for host in "bc":
        lost.cut(host)
    lost.join("a")
    lost.decide(requests.Readmit(hosts=["a"]))
    rebuild(lost, 100)
    lost.decide(requests.Attest(hosts=["b", "c"]))
    assert not takes_the_address(lost, "a")
    new_term(restored, "cold")
    for host in "bc":
        greet(restored, host, None)
    rebuild(restored, 200)
    assert takes_the_address(restored, "b") == (word is requests.Retire)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_an_attestation_of_this_era_outlasts_the_order(has_restarted):
    (desk := observing("abc")).cut("a")
    if has_restarted:
        new_term(desk, "cold")
        for host in "bc":
            greet(desk, host, None)
    desk.decide(requests.Attest(hosts=["a"]))
    rebuild(desk, 100)
    assert takes_the_address(desk, "b")


def ordered_in_the_dark(word, a_has_obeyed=False):
    desk = Desk(rows(hosts=map(host_row, "ab"), subnets=[SUBNET]))
    if a_has_obeyed:
        desk.join("a")
        desk.cut("a")
    desk.decide(word(hosts=["a"]))
    return desk


@pytest.mark.parametrize("then", [None, "cold", "advance"])
@pytest.mark.parametrize("a_has_obeyed", [False, True])
@pytest.mark.parametrize("word", [requests.Attest, requests.Retire])
def test_a_word_that_nobody_can_vouch_for_ends_with_a_cold_start(word, a_has_obeyed, then):
    """A lost history may have taken a back, and reached no other host."""
    new_term(desk := ordered_in_the_dark(word, a_has_obeyed), "cold")
    desk.restart()
    if then == "cold":
        new_term(desk, "cold")
    desk.join("b")
    if then == "advance":
        desk.decide(requests.Epoch(generation=sign(Generation(200, desk.state.store, 0), KEY)))
        desk.report("b")
    desk.settle()
    desk.run(3)
    assert desk.read("ip", "10.0.0.9", "s").startswith("unknown") and not takes_the_address(desk, "b")
    desk.decide(word(hosts=["a"]))
    desk.decide(requests.Roster())
    desk.run(3)
    assert desk.read("ip", "10.0.0.9", "s").startswith("absent")


@contextmanager
def under_the_last_release(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(entries, "encode", lambda *given, encode=entries.encode: b"\x03" + encode(*given)[1:])
        yield


def test_the_log_of_the_last_release_keeps_such_a_word_until_the_upgrade(monkeypatch):
    with under_the_last_release(monkeypatch):
        new_term(desk := ordered_in_the_dark(requests.Attest), "cold")
    assert desk.state.operator.attested["a"] and not desk.state.history.list_in_doubt
    new_term(desk, "cold")
    assert not desk.state.operator.attested["a"] and desk.state.history.list_in_doubt


def test_a_host_that_the_last_release_served_awaits_no_retired_witness(monkeypatch):
    with under_the_last_release(monkeypatch):
        (desk := ordered_in_the_dark(requests.Attest)).join("b")
        desk.settle()
        desk.run(2)
        desk.cut("b")
        desk.join("a")
        desk.decide(requests.Readmit(hosts=["a"]))
        desk.decide(requests.Retire(hosts=["b"]))
        desk.run(2)
    new_term(desk, "cold")
    come_back(desk, "a")
    desk.decide(requests.Roster())
    assert ask(desk, "derived") == YES
