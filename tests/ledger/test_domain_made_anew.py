"""Having seen a domain or a card end proves no more than never having seen it."""

import pytest

from rollcall.model import requests
from tests.ledger.plain import card, cloud, guest, listed, mac, refusal, states, uuid
from tests.ledger.test_made_up_ids import is_complete, match

JOINS = {
    "the backup's id": (listed(1), uuid(1)),
    "a uuid column": (listed(1, "101", uuid=uuid(1)), "101"),
    "a match": (listed(1, "101", domain="i-1"), "101"),
    "a match, with no MAC in the backup": (listed(1, "101", {"mac": ""}), "101"),
}
ENDS = ["deleted", ""]


def anew(host, number=1):
    """With the name and the MAC, but another UUID."""
    rows = guest(9, host, card(number))
    return {table: [tuple(cell.replace("i-9", "i-1") for cell in row) for row in rows[table]] for table in rows}


def after(join, why, successor, host="a"):
    backup, vm = JOINS[join]
    desk = cloud(backup, a=guest(1, "a"))
    if "match" in join:
        match(desk, reported=uuid(1), listed=vm)
        match(desk)  # Its card.
    assert states(desk, "vm") == {vm: "live"}
    desk.report("a", removed=guest(1, "a"), why=why, made_up=True)
    desk.report(host, successor, made_up=True)
    desk.roll_call()
    desk.decide(requests.Release())
    desk.roll_call()
    return desk, vm


@pytest.mark.parametrize("host", ["a", "b"])
@pytest.mark.parametrize("why", ENDS)
@pytest.mark.parametrize("join", JOINS)
def test_a_domain_with_a_new_uuid_keeps_the_address_until_the_operator_says_which_it_is(join, why, host):
    desk, vm = after(join, why, anew(host), host)
    assert match(desk).count == 0
    for attempt in range(2):
        assert (states(desk, "vm")[vm], is_complete(desk)) == ("unknown", False)
        assert refusal(desk, f"new-{attempt}", ip="10.0.0.1") == "ip-taken"
        desk.restart()
    match(desk, reported=uuid(9), listed=vm)
    desk.roll_call()
    assert states(desk, "vm") == {vm: "live"} and refusal(desk, ip="10.0.0.1") == "ip-taken"


@pytest.mark.parametrize("join", JOINS)
def test_the_address_is_freed_once_the_other_is_said_to_be_new(join):
    desk, vm = after(join, "deleted", anew("a"))
    match(desk, new=True)
    desk.roll_call()
    desk.decide(requests.Release())
    desk.roll_call()
    assert (states(desk, "vm")[vm], refusal(desk, ip="10.0.0.1")) == ("absent", "")


@pytest.mark.parametrize("join", list(JOINS)[:3])
def test_a_deletion_beside_an_unlike_vm_needs_no_word(join):
    desk, vm = after(join, "deleted", guest(2, "a"))
    assert (states(desk, "vm")[vm], refusal(desk, ip="10.0.0.1")) == ("absent", "")


def test_a_card_with_a_new_mac_keeps_the_address():
    desk = cloud(listed(1), a=guest(1, "a"))
    before, now = guest(1, "a"), guest(1, "a", card(1).replace(mac(1), mac(7)))
    desk.report("a", {"ports": now["ports"]}, {"ports": before["ports"]}, made_up=True)
    desk.roll_call()
    desk.decide(requests.Release())
    desk.roll_call()
    assert (states(desk, "port")["port-1"], refusal(desk, ip="10.0.0.1")) == ("unknown", "ip-taken")
    assert match(desk).count == 0  # It may as well be a second card, which has outlasted the first.
