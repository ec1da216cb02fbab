"""What an independent tester (a model) met on libvirt after `snapshot restore`."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import new_id
from tests.ledger.test_eras import answer, cloud, ending, entry_for, made, returns, through, wish


def known(bug, *values):
    reason = f"journal/bugs/{bug}.md"
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def restored(id, **terms):
    """The lost history served this request, and every host has answered since."""
    request = wish(desk := cloud(), id, **{"vm": ""} | terms)
    through(desk, "cold objection advance")
    returns(desk, made(request))
    return desk, request


@pytest.mark.parametrize(
    ("first", "again"),
    [
        ({}, {}),
        known("lost-request-with-other-terms", {}, {"name": "web"}),
        known("lost-request-with-other-terms", {"vm": new_id("first")}, {"vm": new_id("again")}),
    ],
    ids=["same terms", "another name", "another random vm id"],
)
def test_a_chosen_id_never_doubles_a_living_vm(first, again):
    desk, _ = restored("order-77", **first)
    desk.commit(entry_for(desk, wish(desk, "order-77", **{"vm": ""} | again)))
    desk.run(5)
    assert desk.world.claims.count("vms") == 1


@pytest.mark.parametrize("again", [{}, known("lost-request-with-other-terms", {"name": "web"})], ids=str)
def test_an_id_whose_vm_runs_has_not_lapsed(again):
    desk, first = restored("ERA-1")
    assert answer(desk, wish(desk, first.request, vm="", **again)).outcome != "lapsed"


@pytest.mark.parametrize("has_a_vm", [False, known("added-subnet-cannot-return", True)])
def test_a_subnet_that_the_restore_lost_can_be_added_again(has_a_vm):
    lost = made(wish(desk := cloud(), vm="", subnet="extra"))
    lost["ips"] = [("extra", "10.9.0.5", *row[2:]) for row in lost["ips"]]
    through(desk, "cold objection advance")
    returns(desk, lost if has_a_vm else None)
    desk.decide(requests.AddSubnet(subnet="extra", network="x", cidr="10.9.0.0/24"))
    assert ending(desk, wish(desk, "ERA-2", vm="", subnet="extra")) == "created"
