"""After any nightly backup, no release frees an address that the last one tied to a guest which may still run."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries.forecast import forecast
from tests.ledger.desk import Desk, merged, rows
from tests.ledger.plain import PLACES, SUBNET, card, guest, listed, mac, refusal, states, uuid
from tests.ledger.test_made_up_ids import match
from tests.standby.nights import Nights

REST, IP, FURTHER = merged(PLACES, listed(1)), "10.0.0.2", "10.0.0.22"


def address(ip=IP, port=""):
    return rows(ips=[{"subnet": SUBNET, "ip": ip, "port": port}])


def without(tables, *names):
    return {table: own for table, own in tables.items() if table not in names}


def standing_by(state):
    own = listed(2, "102", name="i-2", uuid=uuid(2) * (state != "unmatched"))
    desk = Nights(REST, own, address(FURTHER, "port-2"), hosts=())
    desk.join("a", guest(1, "a"), made_up=True)
    desk.join("b", running := guest(2, "b"), made_up=True)
    if state == "made anew":
        desk.report("b", removed=running, why="deleted", made_up=True)
        desk.report("b", guest(7, "b", card(2)), made_up=True)
    return desk, own


def release_all(desk):
    desk.rebuild()
    for what in (requests.Seal(), requests.Release()):
        Desk.decide(desk, what)
        desk.run(2)


DUMPS = {
    "lacks it": lambda own: [{}],
    "lists its addresses as free": lambda own: [merged(address(), address(FURTHER))],
    "has an earlier holder of its address": lambda own: [without(listed(9, "99"), "ips") | address(IP, "port-9")],
    "lists one address as free": lambda own: [merged(own, address(FURTHER))],
    "lacks its VM, and then an address": lambda own: [
        merged(without(own, "vms"), address(FURTHER, "port-2")),
        without(own, "vms"),
    ],
    "lacks its VM, and then its addresses": lambda own: [
        merged(without(own, "vms"), address(FURTHER, "port-2")),
        without(own, "vms", "ips"),
    ],
    "lacks its port and an address": lambda own: [without(own, "ports")],
    "lacks an address, and then its port": lambda own: [own, without(own, "ports")],
    "lacks an address, and then its VM": lambda own: [own, without(own, "vms")],
    "lacks an address, and then all": lambda own: [own, {}],
}


@pytest.mark.parametrize("dump", DUMPS)
@pytest.mark.parametrize("state", ["joined", "unmatched", "made anew", "silent"])
def test_a_guests_addresses_stay_held(state, dump):
    desk, own = standing_by(state)
    if state == "silent":
        desk.cut("b")
    for night, tables in enumerate([*(nights := DUMPS[dump](own)), nights[-1]]):
        desk.nights(1, REST, tables, listed(10 + night))
        desk.restart()
    if state == "silent":
        desk.connect("b")
        desk.report("b")
    release_all(desk)
    assert [refusal(desk, ip, ip=ip) for ip in (IP, FURTHER, "10.0.0.3")] == ["ip-taken", "ip-taken", ""]


@pytest.mark.parametrize("state", ["joined", "unmatched"])
@pytest.mark.parametrize("name", ["shop", "i-2"])
@pytest.mark.parametrize("ip", [IP, "10.0.0.9"])
def test_a_deleted_vm_is_no_rival_of_the_one_that_has_its_slot_and_a_row(state, name, ip):
    desk, _ = standing_by(state)
    desk.report("b", removed=guest(2, "b"), why="deleted", made_up=True)
    heir = guest(9, "b", card(2))
    heir["vms"] = [tuple(cell.replace("i-9", "i-2") for cell in heir["vms"][0])]
    desk.report("b", heir, made_up=True)
    for night in range(3):
        own = listed(9, "109", {"mac": mac(2)}, host="b", name=name) | address(ip, "port-9")
        desk.nights(1, REST, own, listed(10 + night))
        assert desk.world.backup.find("vms", (uuid(10 + night),)) and not desk.world.backup.find("vms", ("102",))
    release_all(desk)
    match(desk, never_reused=True)
    assert states(desk, "vm")["109"] == "live" and refusal(desk, ip=ip) == "ip-taken"


def test_so_do_those_that_a_stale_dump_replaces_with_as_many_others():
    desk, own = standing_by("joined")
    desk.nights(1, REST, own | merged(address("10.0.0.8", "port-2"), address(FURTHER, "port-2")))
    release_all(desk)
    assert refusal(desk, ip=IP) == "ip-taken"


@pytest.mark.parametrize("state", ["joined", "unmatched"])
def test_so_does_one_that_a_stale_dump_gives_to_a_port_which_no_host_has(state):
    desk, own = standing_by(state)
    earlier = without(listed(9, "99"), "ips") | address(FURTHER, "port-9")
    desk.nights(2, REST, own, earlier)
    release_all(desk)
    assert refusal(desk, ip=FURTHER) == "ip-taken"


def test_a_stopped_vms_addresses_may_go_back_to_the_pool():
    desk, own = standing_by("joined")
    desk.report("b", removed=guest(2, "b"), made_up=True)
    desk.night(REST, own | merged(address(), address(FURTHER)))
    assert [row.port for row in desk.world.backup.find("ips", (SUBNET, IP))] == [""]


def test_a_vm_that_was_made_anew_does_not_count_as_recovered():
    desk, own = standing_by("made anew")
    desk.nights(1, REST, own, address(FURTHER, "port-2"))
    found = forecast(desk.copy(), "")
    assert found.recovered < found.vms
