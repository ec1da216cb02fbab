"""Names that only witnesses give, and hosts and VMs that say what they cannot see."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import queue
from rollcall.replica.rules.verdicts import unsure
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_cables import WHOLE, awaiting, fleet, links
from tests.sim.truth import merged


def restate(desk, host, rack="r1", **attributes):
    old = desk.world.state.map.reported_hosts[desk.source(host).id]
    desk.report(host, rows(hosts=[host_row(host, rack) | attributes]), {"hosts": [old]})
    desk.roll_call()


def cloud(desk):
    """A ledger loaded from a snapshot must agree."""
    desk.roll_call()
    state = desk.read("scope", "cloud")
    desk.restart()
    assert desk.read("scope", "cloud") == state
    return state


@pytest.mark.parametrize("via", ["tunnel", "chassis", "client", "lldp", "migration"])
def test_a_witnessed_name_is_expected_everywhere_until_a_host_answers_to_it(via):
    desk = fleet(WHOLE, dark=(), roster={})
    desk.report("a", links("a", "192.0.2.9", via=via))
    assert awaiting(desk, "192.0.2.9") == "s1 s2 s3"
    desk.report("a", removed=links("a", "192.0.2.9", via=via))
    assert cloud(desk) == "blocked" and desk.read("vm", "old") == "unknown unconfirmed"
    desk.connect("new")
    desk.report("new", rows(hosts=[host_row("new") | {"aliases": "new.example 192.0.2.9"}]))
    assert cloud(desk) == "complete" and desk.world.topology.hosts_named("192.0.2.9") == ["new"]
    desk.cut("new")
    desk.decide(requests.Retire(hosts=["new"]))
    assert cloud(desk) == "complete" and desk.world.topology.hosts_named("192.0.2.9") == []


@pytest.mark.parametrize("is_ovn_first", [True, False])
def test_a_dark_chassis_is_awaited_once_and_not_by_its_tunnels_end_too(is_ovn_first):
    def awaited():
        desk.restart()
        return sorted(desk.world.topology.hosts.keys() - before)

    desk = fleet(WHOLE, dark=(), roster={})
    before, chassis = {*desk.world.topology.hosts}, links("b", "dark", via="chassis", tunnel_ends="192.0.2.9")
    for report in [("b", chassis), ("a", links("a", "192.0.2.9", via="tunnel"))][:: 1 if is_ovn_first else -1]:
        desk.report(*report)
    assert desk.world.topology.hosts.keys() - before == {"dark"} and awaited() == ["dark"] and cloud(desk) == "blocked"
    desk.report("b", removed=chassis)
    assert "192.0.2.9" in desk.world.topology.hosts and awaited() == ["192.0.2.9", "dark"]
    desk.report("b", chassis)
    desk.join("dark")  # As a storage agent does, which cannot speak for the guests on its machine.
    assert "192.0.2.9" in desk.world.topology.hosts and cloud(desk) == "blocked"
    restate(desk, "dark", aliases="192.0.2.9")
    assert cloud(desk) == "complete"


def test_two_chassis_that_name_each_other_are_both_awaited():
    desk = fleet(WHOLE, dark=(), roster={})
    desk.report("a", merged(*(links("a", x, via="chassis", tunnel_ends=y) for x, y in ("xy", "yx"))))
    assert desk.world.topology.hosts.keys() >= {"x", "y"} and cloud(desk) == "blocked"


def test_a_link_that_is_no_cable_accounts_for_no_rack_and_places_nobody():
    desk = fleet(WHOLE | {"sw1": "a", "sw2": ""})
    desk.report("sw2", links("sw2", "b", "x", via="tunnel"))
    assert awaiting(desk) == "s1 s2 s3" and list(desk.world.cover.unlisted_racks()) == ["r2"]


def test_a_storage_nodes_settings_can_say_whose_a_client_is():
    desk = fleet(WHOLE, dark=())
    desk.join("st", rows(exports=[{"volume": "v", "host": "st", "client": "192.0.2.7"}]))
    assert cloud(desk) == "blocked"
    restate(desk, "st", known_as="192.0.2.7=nobody")
    assert cloud(desk) == "blocked"
    restate(desk, "st", known_as="192.0.2.7=b")
    assert cloud(desk) == "complete"
    restate(desk, "st")
    assert cloud(desk) == "blocked"


def test_a_cable_to_an_alias_leads_to_its_host_unless_two_share_it():
    desk = fleet(WHOLE | {"sw2": "b.example"}, dark=())
    assert not desk.world.cover.hosts_whole()
    restate(desk, "b", "r2", aliases="b.example")
    assert desk.world.cover.hosts_whole() and cloud(desk) == "complete"
    restate(desk, "a", aliases="b.example")
    assert not desk.world.cover.hosts_whole()


def test_a_host_that_is_unsure_counts_as_silent_for_those_tables_only():
    desk = fleet(WHOLE, dark=())
    restate(desk, "b", "r2", unsure="ips", unsure_why="No dnsmasq was found.")
    cover = desk.world.cover
    assert awaiting(desk, "b") == "s2" and cover.anywhere("hypervisor", table="vms").covered()
    assert [desk.read("scope", name) for name in ("cloud", "rack:r2", "rack:r1")] == ["open", "open", "complete"]
    assert "b cannot see all its addresses" in desk.provision("new", subnet="s2").problem.message
    assert desk.provision("other", subnet="s1").outcome == "created"
    (item,) = (item for item in queue.queue(desk.world) if item.cause == "unsure")
    assert "subnet:s2" in item.blocks and any("No dnsmasq was found." in line for line in item.evidence)
    restate(desk, "b", "r2", unsure="vms")
    assert desk.read("vm", "old") == "unknown unconfirmed" and awaiting(desk, "b") == "s2"  # A VM has addresses.
    restate(desk, "b", "r2", unsure="volumes")
    assert awaiting(desk, "b") == ""
    restate(desk, "b", "r2")
    assert cloud(desk) == "complete"


def test_a_vm_that_is_unsure_keeps_its_scopes_from_completing():
    listed = rows(hosts=[host_row("a"), host_row("b", "r2")], subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}])
    desk = Desk(merged(listed, vm("v", "a", ip="10.0.0.5", volume="disk"), vm("gone", "a", ip="10.0.0.6")))
    guest = rows(vms=[{"vm": "v", "host": "a", "unsure": "port-ids", "unsure_why": "A card is passed through."}])
    desk.join("a", guest)
    desk.join("b", rack="r2")
    desk.settle()
    assert cloud(desk) == "open"
    assert [desk.read("scope", name) for name in ("rack:r1", "subnet:s", "rack:r2")] == ["open", "open", "complete"]
    hidden = {table: list(unsure.hidden_keys(desk.world, table)) for table in ("ports", "ips", "attachments")}
    assert hidden == {"ports": [("v-port",)], "ips": [("s", "10.0.0.5")], "attachments": []}
    assert [unsure.hosts_hiding(desk.world, "ips", ("s", f"10.0.0.{n}")) for n in (5, 6)] == [("a",), ()]
    (item,) = (item for item in queue.queue(desk.world) if item.cause == "unsure-vms")
    assert item.blocks == ["cloud", "rack:r1", "subnet:s"] and "A card is passed through." in item.evidence[0]
    desk.report("a", rows(vms=[{"vm": "v", "host": "a"}]), guest)
    assert cloud(desk) == "complete"
