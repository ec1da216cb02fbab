"""A VM that leaves its own registrar takes its address along."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import vm
from tests.ledger.test_one_address import IP, assert_lists_agree, registrar_with

WEB, BINDING = vm("web", "hv1"), {"ips": vm("web", "hv1", ip=IP)["ips"]}


def leaves(desk):
    desk.report("hv1", WEB | BINDING)
    desk.report("hv1", removed=WEB, why="migrated")
    desk.roll_call()
    desk.report("hv1", removed=BINDING)


def passes_between_reports(desk):
    desk.report("hv1", BINDING, passed=WEB, why="migrated", first_told=1)
    desk.roll_call()
    desk.report("hv1", removed=BINDING)


def passes_with_its_binding(desk):
    desk.report("hv1", passed=WEB | BINDING, why="migrated", first_told=1)


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("story", [leaves, passes_between_reports, passes_with_its_binding])
def test_its_address_moves_after_the_binding_has_run_out(story, restart):
    story(desk := registrar_with())
    if restart:
        desk.restart()
    desk.roll_call()
    assert desk.read("vm", "web") == desk.read("ip", IP, "s") == "unknown moving"
    assert_lists_agree(desk)
    desk.decide(requests.Release())
    assert desk.provision("new", ip=IP).problem.code == "ip-taken"
    desk.report("hv2", vm("web", "hv2", ip=IP))
    desk.report("hv1", BINDING)
    desk.roll_call()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")) == ("live", "complete")


@pytest.mark.parametrize("why", ["deleted", ""])
def test_one_that_is_gone_leaves_what_it_would_on_another_host(why):
    def readings(host):
        desk = registrar_with(BINDING)
        own = WEB if host == "hv1" else vm("web", host, ip=IP)
        desk.report(host, own)
        seen = []
        for teller, removed, cause in ((host, own, why), ("hv1", BINDING, "")):
            desk.report(teller, removed=removed, why=cause)
            desk.roll_call()
            seen += desk.read("vm", "web"), desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")
        return seen

    assert readings("hv1") == readings("hv2")
