"""A hypervisor reports all of a network's addresses under one made-up id. Each belongs to the subnet with its range."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import HOSTS, cloud, exported, guest, states

SECOND = {"subnet": "second", "network": "front", "cidr": "10.0.0.0/24"}


def site(first, source, backup_first=True):
    subnets = [{"subnet": first, "network": "front", "cidr": "10.9.0.0/24"}] + [SECOND] * (source == "backup")
    places, held = rows(hosts=list(map(host_row, HOSTS)), subnets=subnets), guest(1, "a", pinned=True)
    desk = cloud({}, backup_first, places, **{"a": held} if "before" not in source else {})
    if "agent" in source:
        desk.report("b", added=rows(subnets=[SECOND]))
    if "added" in source:
        desk.decide(requests.AddSubnet(**SECOND))
    if "before" in source:
        desk.report("a", added=held, made_up=True)
    desk.settle()
    return desk, held


@pytest.mark.parametrize("source", ["backup", "added before", "added after", "agent before", "agent after"])
@pytest.mark.parametrize("first", ["front-v4", "public"])
@pytest.mark.parametrize("backup_first", [True, False])
def test_it_is_live_there_until_it_goes(first, source, backup_first):
    desk, held = site(first, source, backup_first)
    for _ in range(2):
        assert states(desk, "ip", subnet="second") == {"10.0.0.1": "live"}
        assert [(row["subnet"], row["ip"]) for row in exported(desk, "ips")] == [("second", "10.0.0.1")]
        desk.restart()
    desk.report("a", removed=held, made_up=True)
    desk.roll_call()
    assert "live" not in states(desk, "ip").values()


@pytest.mark.parametrize("change", [{"cidr": "10.5.0.0/24"}, {"network": "back"}])
@pytest.mark.parametrize("restarts", [False, True])
def test_it_follows_what_the_agent_says_of_the_subnet(change, restarts):
    desk, _ = site("front-v4", "agent after")
    for old, new, subnet in ((SECOND, SECOND | change, "front-v4"), (SECOND | change, SECOND, "second")):
        if restarts:
            desk.restart()
        desk.report("b", removed=rows(subnets=[old]), added=rows(subnets=[new]))
        desk.settle()
        assert [row["subnet"] for row in exported(desk, "ips")] == [subnet]


def test_it_needs_no_backup():
    desk = cloud({}, places={}, b=rows(subnets=[SECOND]))
    desk.report("a", added=guest(1, "a", pinned=True), made_up=True)
    desk.settle()
    assert states(desk, "ip", subnet="second") == {"10.0.0.1": "live"}
