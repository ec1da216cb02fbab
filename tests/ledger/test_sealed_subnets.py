"""What a seal says of a subnet that no agent describes, and of a host that an earlier version retired."""

import pytest

from rollcall.model import requests
from rollcall.replica.facts import entries
from tests.ledger.desk import Desk, host_row, rows


@pytest.mark.parametrize(("fate", "expected"), [("drops it", "absent"), ("is retired", "reserved")])
def test_a_seal_keeps_a_subnet_on_record_only_in_place_of_a_retired_registrar(fate, expected):
    subnets = rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24", "registrar": "sw"}])
    desk = Desk(subnets)
    desk.join("hv")
    desk.join("sw", subnets)
    desk.settle()
    desk.decide(requests.Roster())
    assert desk.decide(requests.Seal(subnets=["s"])).count == 1
    if fate == "drops it":
        desk.report("sw", removed=subnets, why="deleted")
    else:
        desk.cut("sw")
        desk.decide(requests.Retire(hosts=["sw"]))
    desk.settle()
    assert desk.read("subnet", "s") == expected


def test_a_seal_waits_for_a_host_that_was_retired_and_a_roster_names_again():
    desk = Desk(roster=False)
    desk.join("hv", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]))
    desk.join("dark")
    desk.settle()
    desk.cut("dark")
    for id, what in {"list": requests.Roster(), "gone": requests.Retire(hosts=["dark"])}.items():
        desk.commit(entries.Decide("operator", requests.Decision(id=id, what=what)))
    desk.settle()
    assert desk.decide(requests.Seal(subnets=["s"])).count == 1
    desk.decide(requests.Roster(hosts=[host_row("dark")]))
    assert desk.provision("new", subnet="s").outcome == "refused"
