"""A subnet with neither a range nor a network may have any, and may reach a dark rack."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import rows
from tests.ledger.test_backup_gaps import IP, beside_a_dark_rack, on


def named_by(source, ip):
    stray = on("", "old", "a" if source == "backup" else "b", ip, "nobodys")
    desk = beside_a_dark_rack("n", "other", stray if source == "backup" else None)
    if source == "agent":
        desk.join("b", stray)
        desk.settle()
    return desk


@pytest.mark.parametrize("ip", ["10.0.0.9", "10.0.200.9"])
@pytest.mark.parametrize("source", ["backup", "agent"])
def test_it_needs_a_proof_too(source, ip):
    desk = named_by(source, ip)
    for request in ("before", "after"):
        problem = desk.provision(request, ip=IP).problem
        assert problem.code == "subnet-blocked" and "nobodys" in problem.message
        assert desk.read("ip", IP, "s") == "unknown unconfirmed"
        desk.restart()


@pytest.mark.parametrize("source", ["backup", "agent"])
def test_one_of_the_other_ip_version_does_not(source):
    assert named_by(source, "fd00::9").provision("new", ip=IP).outcome == "created"


@pytest.mark.parametrize("remedy", ["attest", "describe"])
@pytest.mark.parametrize("source", ["backup", "agent"])
def test_the_operator_can_supply_it(source, remedy):
    desk = named_by(source, "10.0.200.9")
    if remedy == "attest":
        desk.decide(requests.Attest(hosts=["dark"]))
    else:
        desk.join("c", rows(subnets=[{"subnet": "nobodys", "cidr": "10.0.200.0/24"}]))
    desk.settle()
    assert desk.provision("new", ip=IP).outcome == "created"


@pytest.mark.parametrize("source", ["backup", "agent"])
def test_a_hosts_own_address_is_no_such_subnet(source):
    own = rows(ips=[{"subnet": "front-v4", "ip": "192.168.7.2", "host": "b", "witness": "true", "made_up": "subnet"}])
    desk = beside_a_dark_rack("n", "other", own if source == "backup" else None)
    desk.join("b", own if source == "agent" else {})
    desk.settle()
    assert desk.provision("new", ip=IP).outcome == "created"
