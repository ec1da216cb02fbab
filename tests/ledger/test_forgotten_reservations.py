"""What a restored store learns again of a reservation, although its host has no copy."""

import json
from itertools import combinations

import pytest

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.ledger.handback import give_up_the_generation
from rollcall.replica.queries import reservations
from tests.ledger import test_reserved_on_plain_libvirt as plain
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_grants import come_back, new_term
from tests.ledger.test_reservations import FRONT, RIVALS, cancel, cloud, cold_start, is_held, notes_due, reserve, told
from tests.ledger.test_restored_from_observing import greet, obeyed
from tests.ledger.test_several_parts import HOSTS


@pytest.mark.parametrize("keeper", [0, 1])
@pytest.mark.parametrize("fate", ["emptied", requests.Attest, requests.Retire])
def test_its_parts_stay_held_while_any_keeper_has_its_copy(fate, keeper):
    request = reserve(lost := cloud())
    keeper = lost.state.requests.reservations[request.request].keepers[keeper]
    new_term(desk := cloud(), "cold")
    come_back(desk, *sorted(HOSTS.keys() - {"a", keeper}))
    desk.connect(keeper)
    desk.report(keeper, notes=lost.copies[keeper])
    if fate == "emptied":
        come_back(desk, "a")
    else:
        desk.decide(fate(hosts=["a"]))
    desk.restart()
    desk.run(1)
    assert all(is_held(desk, part) for part in RIVALS)
    assert [each.host for each in reservations.listing(desk.world)] == ["a"]


@pytest.mark.parametrize("with_its_host", [False, True])
def test_other_hosts_take_over_the_copies_of_keepers_that_are_retired(with_its_host):
    id = reserve_in(desk := four_racks(), "wide").request
    retired = [*desk.state.requests.reservations[id].keepers, *["a"] * with_its_host]
    for host in retired:
        desk.cut(host)
    desk.decide(requests.Retire(hosts=retired))
    desk.run(3)
    others = RACKS.keys() - {"a", *retired}
    assert len(others) == 2 and all(id in notes_due(desk, host) | desk.copies.get(host, {}) for host in others)


RACKS = {"a": "r1", "b": "r1", "c": "r2", "d": "r3", "e": "r4"}
REACHES = {"near": "r1", "two": "r1 r2", "wide": ""}


def four_racks():
    subnets = [{"subnet": s, "network": s, "cidr": "10.0.0.0/24", "racks": racks} for s, racks in REACHES.items()]
    desk = Desk(rows(hosts=[host_row(*each) for each in RACKS.items()], subnets=subnets))
    for host, rack in RACKS.items():
        desk.join(host, rows(subnets=subnets * (host == "b")), rack=rack)
    desk.settle()
    return desk


def reserve_in(desk, first, *further):
    return reserve(desk, subnet=first, volume="", ports=tuple(requests.Port(subnet=s, ip=FRONT) for s in further))


@pytest.mark.parametrize("fate", ["emptied", requests.Attest, requests.Retire])
@pytest.mark.parametrize("subnets", [["near"], ["two"], ["wide"], ["wide", "near"]])
def test_no_silent_keepers_cost_it_its_addresses(subnets, fate):
    reserve_in(lost := four_racks(), *subnets)
    for silent in (part for size in range(4) for part in combinations("cde", size)):
        new_term(desk := four_racks(), "cold")
        for host in sorted(RACKS.keys() - {"a", *silent}):
            desk.connect(host)
            desk.report(host, notes=lost.copies.get(host, {}))
        come_back(desk, "a") if fate == "emptied" else desk.decide(fate(hosts=["a"]))
        desk.decide(requests.Roster())
        desk.commit(entries.Waited(desk.state.history.cold))
        for subnet in subnets:
            answer = desk.provision(subnet, vm="", subnet=subnet, ip=FRONT, host="b")
            assert answer.outcome == "refused", silent


@pytest.mark.parametrize("subnet", REACHES)
@pytest.mark.parametrize("first", ["its host", "a keeper"])
def test_a_store_that_learns_it_again_has_no_late_keeper_erase_its_copy(subnet, first):
    id = reserve_in(lost := four_racks(), subnet).request
    holders = ["a", *lost.state.requests.reservations[id].keepers]
    new_term(desk := four_racks(), "cold")
    for host in holders if first == "its host" else reversed(holders):
        desk.connect(host)
        desk.report(host, notes=lost.notes if host == "a" else lost.copies[host])
        assert not notes_due(desk, host)
        desk.run(3)
    assert ["a", *desk.state.requests.reservations[id].keepers] == holders


def test_the_caller_waits_for_a_copy_in_the_subnets_reach_and_other_racks_get_theirs_too():
    desk = four_racks()
    desk.keep_copies = lambda: None
    request = reserve_in(desk, "near")
    near, *far = desk.state.requests.reservations[request.request].keepers
    for host in far:
        desk.report(host, notes=notes_due(desk, host))
    assert (near, len(far), told(desk, request)) == ("b", 2, "uncertain unanswered")
    desk.report("b", notes=notes_due(desk, "b"))
    assert told(desk, request) == "reserved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/reservation-lost-with-its-host.md")
def test_its_parts_stay_held_once_every_copy_is_lost():
    request = reserve(lost := cloud())
    if not told(lost, request).startswith("reserved"):
        raise RuntimeError("the lost history was to confirm it")
    new_term(desk := cloud(), "cold")
    come_back(desk, *sorted(HOSTS))
    desk.run(1)
    assert not [part for part, terms in RIVALS.items() if desk.provision(part, **terms).outcome == "created"]


def test_a_copy_of_the_first_format_counts():
    request = reserve(lost := cloud())
    _, fields = json.loads(lost.notes[request.request])
    del fields["keepers"]
    cold_start(desk := cloud(), notes={request.request: json.dumps([1, fields])})
    assert all(is_held(desk, part) for part in RIVALS)


def test_a_cancel_denies_none_while_a_host_may_have_its_copy():
    request = reserve(cloud())
    new_term(desk := cloud(), "cold")
    for hosts, code in ((sorted(HOSTS.keys() - {"a"}), "reservation-may-exist"), (["a"], "no-such-reservation")):
        come_back(desk, *hosts)
        desk.run(8)
        with pytest.raises(Refused) as refusal:
            reservations.cancellation(desk.world, request.request)
        assert refusal.value.code == code


def test_a_keeper_is_in_another_rack_and_drops_its_copy_with_the_reservation():
    request = reserve(desk := cloud())
    assert desk.copies["b"][request.request]
    assert cancel(desk, request) == "cancelled"
    assert not any(note for kept in desk.copies.values() for note in kept.values())


@pytest.mark.parametrize("silent", [0, 1, 2, 3])
def test_the_caller_waits_for_a_second_copy_but_for_no_silent_keeper(silent):
    desk = cloud()
    desk.keep_copies = lambda: None
    request = reserve(desk, subnet="t", ip="", ports=(), volume="")
    assert told(desk, request) == "uncertain unanswered"
    held = desk.state.requests.reservations[request.request]
    for host in [*held.keepers, *HOSTS.keys() - {"a", *held.keepers}][:silent]:
        desk.cut(host)
    del desk.keep_copies
    desk.run(2)
    assert held.is_noted == any(desk.copies.values()) == (silent < 3)


def test_with_every_other_host_silent_it_waits_for_the_first_to_return():
    desk = cloud()
    desk.keep_copies = lambda: None
    request = reserve(desk, subnet="t", ip="", ports=(), volume="")
    for host in HOSTS.keys() - {"a"}:
        desk.cut(host)
    del desk.keep_copies
    desk.run(2)
    assert told(desk, request) == "uncertain unanswered"
    come_back(desk, "b")
    desk.run(2)
    assert desk.copies["b"][request.request] and desk.state.requests.reservations[request.request].is_noted


def built_on_plain_libvirt():
    """Returns its rows on a host, and the notes of b, where it runs."""
    port, _ = plain.reserved(lost := plain.cloud({}))

    def guest(host):
        return plain.guest(9, host, plain.card(9).replace(plain.mac(9), port.mac))

    lost.report("b", guest("b"), made_up=True)
    return guest, notes_due(lost, "b")


@pytest.mark.parametrize("now_on", "ab")
def test_its_vm_keeps_its_owner_wherever_it_goes(now_on):
    guest, notes = built_on_plain_libvirt()
    desk = plain.cloud({}, **{now_on: guest(now_on)})
    desk.report("b", notes=notes, made_up=True)
    desk.run(3)
    assert plain.fields(desk, "vm", plain.uuid(9)).get("project") == "acme"
    moved = {"a": notes, "b": dict.fromkeys(notes, "")}
    assert all(notes_due(desk, host) == (moved[host] if now_on == "a" else {}) for host in "ab")


@pytest.mark.parametrize("damage", [("acme", "ac\\u0000me"), ("[2,", "[3,"), ("]", ""), ("acme", "x" * 100_000)])
def test_a_damaged_note_of_an_owner_is_dropped(damage):
    guest, notes = built_on_plain_libvirt()
    desk = plain.cloud({}, b=guest("b"))
    desk.report("b", notes={name: note.replace(*damage) for name, note in notes.items()}, made_up=True)
    assert not desk.state.requests.given and notes_due(desk, "b") == dict.fromkeys(notes, "") != {}


def test_a_new_store_that_only_observes_has_no_copy_erased():
    """The first copy that it hears of is from before the keepers were chosen anew."""
    id = reserve_in(lost := four_racks(), "wide").request
    keeper = lost.state.requests.reservations[id].keepers[0]
    number, held = json.loads(lost.notes[id])
    desk = Desk(order=False, roster=False)
    desk.order({}, observe=True)
    desk.join("a", notes={id: json.dumps([number, held | {"keepers": []}])}, obeys=False)
    desk.join(keeper, notes=lost.copies[keeper], obeys=False)
    assert not notes_due(desk, keeper)


@pytest.mark.parametrize(("generation", "store"), [(100, ""), (200, ""), (50, "earlier"), (200, "later")])
def test_a_former_store_has_no_copy_erased_on_a_host_that_has_obeyed_another_since(generation, store):
    """It cannot even read this note."""
    give_up_the_generation((desk := four_racks()).world)
    greet(desk, "c", obeyed(desk, generation, store))
    desk.report("c", notes={"theirs": "[3,{}]"}, obeys=False)
    assert notes_due(desk, "c") == ({} if store == "later" else {"theirs": ""})


def test_an_erasure_that_was_due_earlier_waits_for_the_sessions_first_report():
    """Its host may have obeyed another store meanwhile."""

    def sent():
        return sessions.standing(desk.state, sessions.connection_of(desk.state, desk.source("c"))).notes

    (desk := four_racks()).report("c", notes={"theirs": "[3,{}]"})
    desk.cut("c")
    desk.connect("c")
    assert not sent()
    desk.report("c", notes={"theirs": "[3,{}]"})
    assert sent() == {"theirs": ""}


def test_a_keeper_that_its_hosts_copy_does_not_name_keeps_its_own():
    lost = cloud()
    lost.keep_copies = lambda: None
    id = reserve(lost, subnet="t", ip="", ports=(), volume="").request
    for host in (first := lost.state.requests.reservations[id].keepers):
        lost.cut(host)
    del lost.keep_copies
    lost.run(2)
    (late,) = HOSTS.keys() - {"a", *first}
    new_term(desk := cloud(), "cold")
    for host, copies in (("a", lost.notes), (late, lost.copies[late])):
        desk.connect(host)
        desk.report(host, notes=copies)
    assert late in desk.state.requests.reservations[id].keepers and not notes_due(desk, late)
