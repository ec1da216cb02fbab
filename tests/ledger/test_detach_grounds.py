"""A volume is taken from one of two VMs only once whoever could call it multi-attach has answered."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_grounds import answer, approved, ending, refusal, resolving, sent, start

GOAL = resolving(requests.Ref(kind="volume", id="d"), "v")
DETACH = [("b", "detach")]


def volume(multiattach):
    return rows(volumes=[{"volume": "d", "host": "st", "size_gb": "1", "multiattach": multiattach}])


def attached_twice(*served, dark=False, across=True):
    desk = Desk(rows(hosts=[host_row(host) for host in ("a", "b", "st")]), across=across)
    desk.join("a", vm("v", "a", volume="d"))
    desk.join("b", vm("w", "b", volume="d"))
    if not dark:
        desk.join("st", *served)
    desk.settle()
    return desk


def test_the_queue_names_the_node_that_is_awaited_and_offers_no_plan():
    desk = attached_twice(dark=True)
    desk.now += 20
    desk.roll_call()
    assert refusal(desk, GOAL) == "host-unreachable"
    (item,) = [item for item in queue(desk.world) if item.cause == "conflict"]
    assert any("st has not said whether volume d is multi-attach" in line for line in item.evidence)
    assert not any("resolve" in line for line in item.commands)
    desk.join("st", volume("false"))
    start(desk, approved(desk, GOAL))
    answer(desk)
    assert sent(desk) == DETACH


def test_the_last_word_of_a_silent_node_is_not_enough():
    desk = attached_twice(volume("false"))
    desk.cut("st")
    assert refusal(desk, GOAL) == "host-unreachable"


def test_a_volume_that_no_node_has_can_be_resolved():
    desk = attached_twice()
    start(desk, approved(desk, GOAL))
    answer(desk)
    assert sent(desk) == DETACH


@pytest.mark.parametrize("served", [{}, volume("false")], ids=["unreported", "retyped"])
def test_the_step_waits_for_the_node(served):
    desk = attached_twice(served)
    start(desk, file := approved(desk, GOAL))
    desk.roll_call("a", "b")
    assert not sent(desk)
    desk.report("st", volume("true"), served)
    answer(desk)
    assert not sent(desk) and "was not sent" in ending(desk, file)


@pytest.mark.parametrize(("across", "steps"), [(True, []), (False, DETACH)])
def test_the_step_lapses_if_the_node_has_gone_silent_but_an_older_log_keeps_its_meaning(across, steps):
    desk = attached_twice(volume("false"), across=across)
    file = approved(desk, GOAL)
    desk.cut("st")
    start(desk, file)
    answer(desk)
    assert sent(desk) == steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-detach-beside-a-dark-node.md")
def test_no_detach_is_offered_if_the_node_cannot_see_the_kind():
    """As with RBD and tgt. The volume has become multi-attach since the backup, and no host says `shareable`."""
    desk = Desk(rows(hosts=[host_row(host) for host in ("a", "b", "st")]) | volume("false"))
    desk.join("a", vm("v", "a", volume="d"))
    desk.join("b", vm("w", "b", volume="d"))
    desk.join("st", rows(volumes=[{"volume": "d", "host": "st", "size_gb": "1", "unseen": "multiattach"}]))
    desk.settle()
    desk.now += 20
    desk.roll_call()
    assert not [line for item in queue(desk.world) for line in item.commands if "resolve" in line]
