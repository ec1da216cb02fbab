"""A start ends uncertain, and the store then starts cold."""

import pytest

from rollcall.model.errors import Refused
from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol import agent
from tests.ledger.desk import vm
from tests.ledger.test_grants import advance, come_back, decline, new_term
from tests.ledger.test_grounds import answer, approved, sent, start
from tests.ledger.test_remedies import STOPPED, starting
from tests.ledger.test_second_thoughts import cloud

FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-forgets-a-start.md")


def two_copies():
    return cloud(a=STOPPED, b=vm("v", "b", "stopped", volume="d"))


def power_cut(desk):
    new_term(desk, "cold")
    come_back(desk, "a", "b", "st", "sw")
    return desk


def restore(_):
    """The agent on a objects to the lost history. It does not tell again of an outcome that the store had saved."""
    new_term(desk := two_copies(), "cold")
    come_back(desk, "b", "st", "sw")
    decline(desk, "a", "continuity", 100)
    return desk


@pytest.mark.parametrize("fault", [power_cut, pytest.param(restore, marks=FORGOTTEN)])
def test_no_rival_is_started_while_the_first_start_may_yet_take_effect(fault):
    start(desk := two_copies(), approved(desk, starting()))
    answer(desk)
    desk.report("a", outcomes=[agent.Outcome(desk.source("a").tasks[0].order.id, False, f"{UNCERTAIN}slow")])
    advance(desk := fault(desk))
    desk.settle()
    try:
        start(desk, approved(desk, starting("v", "b")))
    except Refused as refusal:
        if refusal.code != "may-be-in-use":
            raise
    desk.run(1, obey=False)
    assert sent(desk) == []
