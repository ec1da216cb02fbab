"""`match --all` gives a port's id only to a card that has more in common with it than its VM."""

import pytest

from rollcall.model import requests
from rollcall.replica.facts import entries
from rollcall.replica.queries.queue import queue
from tests.ledger.plain import card, cloud, guest, listed, states


def after_match_all(port, devices, **terms):
    desk = cloud(listed(1, port=port), a=guest(1, "a", devices))
    desk.commit(entries.Decide("operator", requests.Decision(id="match", what=requests.Match(**terms))))
    while desk.state.operator.chores:
        desk.carry_on()
    desk.roll_call()
    return desk


@pytest.mark.parametrize("never_reused", [False, True])
@pytest.mark.parametrize(
    ("port", "devices"),
    [({}, card(2, pinned=True)), ({}, card(2)), ({"mac": ""}, card(2, pinned=True))],
    ids=["another MAC and address", "another MAC", "another address"],
)
def test_a_card_that_may_have_replaced_the_backups_is_left_to_the_operator(port, devices, never_reused):
    desk = after_match_all(port, devices, never_reused=never_reused)
    assert states(desk, "port")["port-1"] == "unknown"
    assert "rollcall match --all" not in [command for item in queue(desk.world) for command in item.commands]


def test_nor_is_it_called_new_while_it_may_have_the_same_address():
    desk = after_match_all({}, card(2))
    assert not any(command.endswith("--all --new") for item in queue(desk.world) for command in item.commands)


@pytest.mark.parametrize(
    ("port", "devices"),
    [({"mac": "52:54:00:00:00:99"}, card(1, pinned=True)), ({"mac": ""}, card(1))],
    ids=["the same address", "nothing against it"],
)
def test_any_other_is_joined(port, devices):
    assert states(after_match_all(port, devices), "port") == {"port-1": "live"}
