"""A reservation's address has one row once it is live, although two subnets overlap."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import merged, new_id, rows, vm
from tests.ledger.plain import SUBNET, cloud, exported, states

IP = "10.0.0.5"
OLD = rows(subnets=[{"subnet": "old", "network": "front", "cidr": "10.0.0.0/24"}])


@pytest.mark.parametrize("reported_in", [SUBNET, "old"])
def test_in_an_export_and_in_a_list(reported_in):
    desk = cloud(merged(OLD, vm("gone", "a", ip=IP, subnet="old")))
    desk.decide(requests.Release())
    desk.ask("web", reserve=True, subnet=SUBNET, ip=IP, host="a")
    desk.run(2)
    assert {row["state"] for row in exported(desk, "ips")} == {"reserved"}
    desk.report("a", vm(new_id("web"), "a", power="stopped", ip=IP, subnet=reported_in))
    assert desk.world.reserved.addresses
    assert [(row["subnet"], row["state"]) for row in exported(desk, "ips")] == [(reported_in, "live")]
    assert states(desk, "ip") == {IP: "live"}
