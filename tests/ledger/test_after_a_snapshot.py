"""What an independent tester (a model) met on libvirt after `snapshot restore`."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import new_id
from tests.ledger.test_eras import HOSTS, OF_A_LOST_ERA, answer, cloud, ending, made, returns, through, wish
from tests.ledger.test_marked_vms import marked


def restored(id, **terms):
    """The lost history served this request, and every host has answered since."""
    request = wish(desk := cloud(), id, **{"vm": ""} | terms)
    through(desk, "cold objection advance")
    returns(desk, made(request))
    return desk, request


def assert_reused(desk, request):
    with pytest.raises(BadInput) as raised:
        answer(desk, request)
    assert raised.value.code == "request-reused" and desk.world.claims.count("vms") == 1


@pytest.mark.parametrize("id", ["ERA-1", "order-77"])
@pytest.mark.parametrize("vm", ["", "web"])
@pytest.mark.parametrize("again", [{"name": "web"}, {"ram_mb": 10**9}, {"vm": "other"}], ids=str)
def test_an_id_whose_vm_runs_keeps_its_first_terms(id, vm, again):
    desk, first = restored(id, vm=vm)
    assert_reused(desk, wish(desk, first.request, **{"vm": vm} | again))
    assert ending(desk, first) == "created"


@pytest.mark.parametrize("port", ["", "plugged-in-since"])
def test_other_terms_do_nothing_even_once_the_first_vm_is_gone(port):
    first = wish(desk := cloud(), vm="")
    again = wish(desk, first.request, vm="", name="web")
    assert ending(through(desk, "cold objection advance"), again) == "uncertain"
    returns(desk, lost := made(first, port=port))
    assert_reused(desk, again)
    desk.world.claims.compact()
    assert_reused(desk, again)
    desk.report("a", removed=lost, why="deleted")
    desk.run(3)
    assert ending(desk, again) == "lapsed"
    assert not desk.world.claims.count("vms")


@pytest.mark.parametrize("id", ["ERA-1", "order-77"])
@pytest.mark.parametrize("again", [{"vm": new_id("again")}, {"vm": ""}, {"ram_mb": 1}], ids=str)
def test_a_named_vm_with_another_port_is_not_doubled_under_other_terms(id, again):
    first = wish(desk := cloud(), id)
    returns(through(desk, "cold objection advance"), marked(first, port="plugged-in-since"))
    assert_reused(desk, wish(desk, first.request, **again))


def test_a_new_store_sees_other_terms_in_a_binding():
    first = wish(desk := cloud(HOSTS[1:]), OF_A_LOST_ERA, vm="")
    desk.report("sw", made(first, ("ips",), "sw"))
    assert ending(desk, wish(desk, OF_A_LOST_ERA, vm="", name="web")) == "uncertain"


def offered(desk):
    return [line for item in queue(desk.world) if item.cause == "lost-subnet" for line in item.commands]


@pytest.mark.parametrize("has_a_vm", [False, True])
def test_a_subnet_that_the_restore_lost_can_be_added_again(has_a_vm):
    lost = made(wish(desk := cloud(), vm="", subnet="extra"))
    lost["ips"] = [("extra", "10.9.0.5", *row[2:]) for row in lost["ips"]]
    lost["ports"] = [(*row[:3], "x", *row[4:]) for row in lost["ports"]]
    through(desk, "cold objection advance")
    returns(desk, lost if has_a_vm else None)
    assert offered(desk) == ["rollcall subnet add extra --network x --cidr RANGE"] * has_a_vm
    desk.decide(requests.AddSubnet(subnet="extra", network="x", cidr="10.9.0.0/24"))
    assert ending(desk, wish(desk, "ERA-2", vm="", subnet="extra")) == "created" and not offered(desk)


def test_a_subnet_that_has_been_used_is_added_with_its_own_range_and_no_seal():
    """`a` is silent, and may have more of its addresses."""
    lost = made(wish(desk := cloud(HOSTS[1:]), vm="", subnet="extra"), host="b")
    lost["ips"] = [("extra", "10.9.0.5", *row[2:]) for row in lost["ips"]]
    desk.report("b", lost)
    assert desk.decide(requests.AddSubnet(subnet="extra", network="x", cidr="10.8.0.0/24")).code == "subnet-exists"
    desk.decide(requests.AddSubnet(subnet="extra", network="x", cidr="10.9.0.0/24"))
    assert ending(desk, wish(desk, "ERA-2", vm="", subnet="extra")) == "refused subnet-blocked"
    desk.decide(requests.Attest(hosts=["a"]))
    desk.run(3)
    assert ending(desk, wish(desk, OF_A_LOST_ERA, vm="", subnet="extra")) == "uncertain"
    assert ending(desk, wish(desk, "ERA-3", vm="", subnet="extra", ip="10.9.0.5")) == "refused ip-taken"
    assert ending(desk, wish(desk, "ERA-4", vm="", subnet="extra")) == "created"
