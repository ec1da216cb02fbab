"""See journal/bugs/match-all-joins-a-newer-vm.md."""

import pytest

from rollcall.replica.queries.queue import queue
from tests.ledger.desk import rows
from tests.ledger.plain import SUBNET, card, cloud, fields, guest, listed, mac, states, uuid
from tests.ledger.test_made_up_ids import both_answers, either_first, match, offered
from tests.sim.truth import merged

DELETED = {
    "its id is another UUID": listed(1, uuid(9)),
    "the same, and it had that name too": listed(1, uuid(9).upper(), name="i-1"),
    "a column has another UUID": listed(1, "101", uuid=uuid(9)),
    "it had another domain": listed(1, "101", domain="i-9"),
    "it was on another host": listed(1, "101", host="b"),
    "it had more CPUs": listed(1, "101", vcpus="8"),
    "only its name fits, and it had more memory": listed(1, "101", {"mac": ""}, name="i-1", ram_mb="128"),
}


@either_first
@pytest.mark.parametrize("case", DELETED)
def test_what_may_be_a_newer_vm_is_left_to_a_person(backup_first, case):
    id, desk = DELETED[case]["vms"][0][0], cloud(DELETED[case], backup_first, a=guest(1, "a"))
    assert match(desk, never_reused=True).count == 0
    assert offered(desk) == [*both_answers(uuid(1), id), "rollcall match --all --new"]
    assert (states(desk, "vm"), fields(desk, "vm", uuid(1))["project"]) == ({id: "unknown", uuid(1): "live"}, "")
    match(desk, reported=uuid(1), listed=id)
    match(desk)
    assert (states(desk, "vm", project="acme"), states(desk, "port")) == ({id: "live"}, {"port-1": "live"})


def beside(derived, **backup):
    """The backup's VM has 10.0.0.1, and a guest has its MAC."""
    devices = card(1).replace(mac(1), derived.lower().replace("-", ":"))
    return cloud(listed(1, "101", {"mac": derived}, **backup), a=guest(1, "a", devices))


@pytest.mark.parametrize("derived", ["02:00:0a:00:00:01", "52:54:00:00:00:01", "02-42-0A-00-00-01"])
@pytest.mark.parametrize("more", [{}, {"name": "i-1", "ram_mb": "128"}])
def test_a_mac_that_was_made_from_the_address_says_nothing_of_the_vm(derived, more):
    desk = beside(derived, **more)
    assert match(desk, never_reused=True).count == 0
    assert offered(desk)[:2] == both_answers(uuid(1), "101")
    assert "any VM with that address would have that MAC" in queue(desk.world)[0].evidence[0]
    match(desk, reported=uuid(1), listed="101")
    match(desk)
    assert (states(desk, "vm", project="acme"), states(desk, "port")) == ({"101": "live"}, {"port-1": "live"})


@pytest.mark.parametrize(("its_mac", "more"), [("02:00:0a:00:00:02", {}), ("02:00:0a:00:00:01", {"name": "i-1"})])
def test_any_other_mac_or_a_name_beside_it_is_enough_where_none_is_reused(its_mac, more):
    match(desk := beside(its_mac, **more), never_reused=True)
    assert states(desk, "vm") == {"101": "live"}


def test_the_queue_shows_both():
    (item,) = queue(cloud(listed(1, "101", host="b", vcpus="8"), a=guest(1, "a")).world)
    assert "they share their MAC, but differ in their host (b and a), vcpus (8 and 1)" in item.evidence[0]


def test_a_vm_with_its_name_and_its_mac_is_joined_although_it_has_moved_and_grown():
    desk = cloud(listed(1, "101", host="b", vcpus="8", domain="i-1"), a=guest(1, "a"))
    match(desk)
    assert states(desk, "vm") == {"101": "live"}


def test_a_new_vms_card_does_not_become_the_deleted_ones_port():
    desk = cloud(listed(1, uuid(9)), a=guest(1, "a"))
    match(desk, reported=uuid(1), new=True)
    assert match(desk).count == 0
    match(desk, new=True)
    assert desk.read("port", "port-1") == "absent"


def test_nor_does_a_new_card_of_an_older_vm():
    desk = cloud(merged(listed(1), listed(2)), a=guest(2, "a", card(2) + card(1)))
    assert (match(desk).count, desk.read("port", "port-1")) == (0, "unknown unconfirmed")


ALIKE = {
    "its MAC": listed(1, "101"),
    "its name": listed(1, "101", {"mac": ""}, name="i-1"),
    "its domain's name": listed(1, "101", {"mac": ""}, domain="i-1"),
    "its name, and a MAC that came with the address": listed(1, "101", {"mac": mac(1)}, name="i-1")
    | rows(ips=[{"subnet": SUBNET, "ip": "10.126.0.1", "port": "port-1"}]),
}


@either_first
@pytest.mark.parametrize("case", ALIKE)
@pytest.mark.parametrize("is_newer", [True, False])
def test_a_vm_that_differs_in_nothing_recorded_may_still_be_a_newer_one(backup_first, case, is_newer):
    desk = cloud(ALIKE[case], backup_first, a=guest(1, "a"))
    assert (match(desk).count, offered(desk)) == (0, both_answers(uuid(1), "101"))
    assert "`match --all --never-reused` joins 1." in " ".join(queue(desk.world)[0].evidence)
    desk.restart()
    assert (states(desk, "vm"), fields(desk, "vm", uuid(1))["project"]) == ({"101": "unknown", uuid(1): "live"}, "")
    match(desk, **{"new": True} if is_newer else {"never_reused": True})
    assert states(desk, "vm", project="acme") == {"101": "absent" if is_newer else "live"} and not offered(desk)


def test_so_may_a_card_with_the_mac_of_a_port_that_had_no_vm():
    spare = rows(ports=[{"port": "spare", "network": "front", "mac": mac(2)}])
    desk = cloud(merged(listed(1), spare), a=guest(1, "a", card(1) + card(2)))
    assert (match(desk).count, desk.read("port", "spare")) == (0, "unknown unconfirmed")
    assert (match(desk, never_reused=True).count, desk.read("port", "spare")) == (1, "live")
