"""A standby takes each night's backup, changes nothing, and becomes the rebuild by one order."""

import pytest

from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import KEY, Desk, host_row, rows, vm
from tests.standby.nights import Nights

OLD, NEW = vm("old", "a", ip="10.0.0.5"), vm("new", "a", ip="10.0.0.6")


def cloud(*listed):
    desk = Nights(*listed)
    desk.join("a")
    desk.join("b")
    desk.roll_call()
    return desk


def addresses(desk):
    return [desk.read("ip", ip, "s") for ip in ("10.0.0.5", "10.0.0.6")]


def test_the_rebuild_takes_the_last_backup_without_being_given_it():
    desk = cloud(OLD)
    desk.night(NEW)
    assert desk.state.stands_by and not desk.state.epoch.signed
    assert desk.provision("early").problem.code == "not-rebuilt"
    desk.rebuild()
    assert not desk.state.stands_by and addresses(desk) == ["absent", "reserved"]
    assert desk.provision("late").outcome == "created"
    assert desk.night(OLD).code == "already-ordered"


def test_a_backup_that_breaks_off_costs_nothing():
    desk = cloud(OLD)
    desk.night(NEW, lost=1)
    desk.rebuild()
    assert addresses(desk) == ["reserved", "absent"] and desk.state.backup.next is None


def test_it_goes_on_where_it_broke_off_also_after_a_restart():
    desk = cloud(OLD)
    desk.night(NEW, lost=1)
    desk.restart()
    desk.night(NEW, lost=desk.state.backup.next.parts)
    assert len(desk.state.backup.next.missing) == 1
    desk.night(NEW)
    desk.rebuild()
    assert addresses(desk) == ["absent", "reserved"]


def test_no_rebuild_goes_without_a_backup_unasked():
    desk = Desk(order=False)
    Nights.begin(desk, standby=True, backup="b", parts=1, taken_at=1)
    assert Nights.begin(desk, generation=sign(Generation(100, desk.state.store, 0), KEY)).code == "no-backup"


def test_a_dump_of_an_emptied_database_or_an_older_one_does_not_replace_the_good_one():
    vms = [vm(f"vm-{number}", "a") for number in range(12)]
    desk = cloud(*vms)
    for each in vms:
        desk.report("a", each)
    good = desk.state.backup.id
    assert desk.night(*vms[:5]).code == "shrunken-backup"
    assert desk.night(*vms[1:], taken_at=5).code == "older-backup"
    assert desk.begin(backup="to look at", parts=1).code == "standby"
    assert desk.state.backup.id == good
    desk.night(*vms[:5], trust=True, taken_at=5, replace=True)
    assert desk.state.backup.id != good and desk.state.backup.taken_at == 5


@pytest.mark.parametrize(
    "what",
    [
        requests.Attest(hosts=["b"]),
        requests.Roster(),
        requests.Roster(order=requests.Rebuild(generation=None)),
        requests.Seal(),
        requests.Release(),
        requests.AddSubnet(subnet="t", network="n", cidr="10.1.0.0/24"),
        requests.Apply(approvals=[]),
    ],
    ids=lambda what: type(what).__name__,
)
def test_it_takes_no_word_on_which_a_later_rebuild_would_grant(what):
    desk = cloud(OLD)
    desk.cut("b")
    assert desk.decide(what).code == "standby"


def test_and_its_queue_offers_none():
    desk = cloud(OLD)
    desk.cut("b")
    assert {each.split()[1] for item in queue(desk.world) for each in item.commands} - {"explain"} == {"retire"}


def test_nor_does_it_keep_one_from_an_observation():
    desk = Desk(order=False)
    desk.order(rows(hosts=[host_row("a")]), observe=True)
    desk.decide(requests.Attest(hosts=["a"]))
    assert desk.state.operator.roster and desk.state.operator.attested
    Nights.begin(desk, standby=True, backup="b", parts=1, taken_at=1)
    assert not (desk.state.operator.roster or desk.state.operator.attested)
