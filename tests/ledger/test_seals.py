"""A seal makes the store a subnet's only allocator. It says nothing of what hosts that were never heard hold."""

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, merged, rows, vm

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}


def test_a_new_range_waits_for_the_agents_that_are_about_to_report():
    desk = Desk()
    desk.join("a")
    desk.connect("b")
    desk.decide(requests.AddSubnet(subnet="new", network="n", cidr="10.0.0.0/25"))
    desk.ask("newcomer", subnet="new", ip="10.0.0.5")
    desk.run(2)
    assert not desk.world.state.requests.created
    desk.report("b", merged(rows(hosts=[host_row("b")], subnets=[SUBNET]), vm("old", "b", ip="10.0.0.5")))
    desk.run(12)
    assert not desk.world.state.requests.created and desk.world.state.requests.refused


def test_a_seal_that_rests_on_an_attested_host_waits_for_its_first_report_once_it_is_readmitted():
    desk = Desk(rows(hosts=[host_row("a"), host_row("off")], subnets=[SUBNET]))
    desk.join("a", rows(subnets=[SUBNET]))
    desk.settle()
    desk.decide(requests.Attest(hosts=["off"]))
    desk.roll_call()
    assert desk.decide(requests.Seal(subnets=["s"])).count == 1
    assert desk.provision("first", ip="10.0.0.4").proof == "sealed"
    desk.decide(requests.Readmit(hosts=["off"]))
    assert desk.provision("early", ip="10.0.0.5").problem.code == "subnet-blocked"
    desk.join("off", vm("old", "off", ip="10.0.0.5"))
    desk.roll_call()
    desk.cut("off")
    assert desk.provision("late", ip="10.0.0.5").problem.code == "ip-taken"
    assert desk.provision("last", ip="10.0.0.6").proof == "sealed"
