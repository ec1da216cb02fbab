"""A store that has gone back cannot know that a caller's own id is new."""

import pytest

from rollcall.replica.facts import entries
from tests.ledger.desk import new_id, vm
from tests.ledger.test_grants import new_term
from tests.ledger.test_restored_from_observing import greet, obeyed, outcome, rebuild, with_a_registrar

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lost-history-passes-for-empty.md")


def restored():
    """The history that it lacks has served order-77."""
    desk = with_a_registrar()
    desk.log_only(entries.Restored("operator", snapshot=desk.state.index))
    new_term(desk, "cold")
    for host in "ab":
        greet(desk, host, obeyed(desk, 100))
    rebuild(desk, 200)
    return desk


def test_an_id_with_an_era_is_served():
    assert outcome(restored()) == "created"


@BUG
def test_a_request_whose_vm_was_deleted_does_not_make_it_again():
    assert outcome(restored(), request="order-77") != "created"


@BUG
def test_one_whose_vm_has_lost_its_mark_and_its_card_makes_no_other():
    (desk := restored()).report("b", vm(new_id("first"), "b"))
    assert outcome(desk, "second", request="order-77") != "created"


@BUG
def test_a_vms_id_is_not_given_twice_after_a_restore_that_nobody_noticed():
    """To the store this is a power cut. The only agent that could tell is silent, and has that VM."""
    rebuild(desk := with_a_registrar(), 100)
    new_term(desk, "cold")
    greet(desk, "a", obeyed(desk, 100))
    assert outcome(desk, "on-b", host="a") != "created"
