"""A row of the backup that leaves out an optional column holds back as much as the other rows show."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts import entries
from tests.ledger.desk import ERA, Desk, host_row, merged, new_id, rows, vm

IP = "10.0.0.5"
BARE = {"subnet": "s", "cidr": "10.0.0.0/24"}
NEAR = BARE | {"network": "n", "racks": "r1", "registrar": "sw"}
VOLUME = {"volume": "d", "host": "st"}


def dark_rack(backup, *on_a):
    hosts = [host_row("a"), host_row("st"), host_row("sw"), host_row("dark", "r2")]
    desk = Desk(merged(rows(hosts=hosts, volumes=[VOLUME]), backup))
    desk.join("a", *on_a)
    desk.join("sw", rows(subnets=[NEAR]))
    desk.join("st", rows(volumes=[VOLUME]))
    desk.settle()
    return desk


def hostless(vm_host):
    return rows(
        vms=[{"vm": "web", "host": vm_host}],
        ports=[{"port": "p", "vm": "web"}],
        ips=[{"subnet": "s", "ip": IP, "port": "p"}],
        attachments=[{"volume": "d", "vm": "web"}],
    )


@pytest.mark.parametrize(("host", "outcome"), [("dark", "refused"), ("", "refused"), ("a", "created")])
def test_an_attachment_is_where_its_vm_is(host, outcome):
    desk = dark_rack(hostless(host))
    desk.decide(requests.ReleaseVolumes(volumes=["d"]))
    desk.restart()
    assert desk.provision("new", volume="d").outcome == outcome


def test_an_attachment_with_no_place_waits_only_until_every_hypervisor_has_answered():
    desk = dark_rack(rows(attachments=[{"volume": "d", "vm": "pending"}]))
    assert desk.decide(requests.ReleaseVolumes(volumes=["d"])).code == "not-reserved"
    assert desk.provision("early", volume="d").outcome == "refused"
    desk.join("dark", rack="r2")
    desk.settle()
    desk.cut("dark")
    desk.decide(requests.ReleaseVolumes(volumes=["d"]))
    assert desk.provision("new", volume="d").outcome == "created"


def test_a_report_places_a_vm_that_the_backup_does_not():
    assert dark_rack(hostless(""), vm("web", "a")).provision("new", volume="d").outcome == "created"


@pytest.mark.parametrize(
    "backup",
    [hostless("dark"), *(rows(ips=[{"subnet": "s", "ip": IP, "host": "dark", "port": port}]) for port in ("", "p"))],
)
def test_an_address_on_a_dark_host_needs_a_release_after_that_has_answered(backup):
    desk = dark_rack(backup)
    desk.decide(requests.Release())
    assert desk.read("ip", IP, "s") == "unknown unconfirmed"
    desk.join("dark", rack="r2")
    desk.settle()
    assert desk.read("ip", IP, "s") == "reserved"
    desk.decide(requests.Release())
    assert desk.provision("new", ip=IP).outcome == "created"


def on(network, name, host, ip, subnet):
    return rows(
        vms=[{"vm": name, "host": host}],
        ports=[{"port": name, "host": host, "vm": name, "network": network}],
        ips=[{"subnet": subnet, "ip": ip, "port": name, "host": host}],
    )


def overlapping(ours, listed=None, bare=BARE):
    """The subnet s has no network in its row, and a port on `ours`, if that is one. The subnet t is on n."""
    other = BARE | {"subnet": "t", "network": "n", "registrar": "sw", "gateway_ip": "10.0.0.1"}
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row("sw")], subnets=[bare]), listed or {}))
    desk.join("a", on("n", "theirs", "a", IP, "t"), on(ours, "ours", "a", "10.0.0.9", "s") if ours else {})
    desk.join("sw", rows(subnets=[other], ips=[{"subnet": "t", "ip": IP, "port": "theirs", "host": "sw"}]))
    desk.settle()
    return desk


@pytest.mark.parametrize("ip", [IP, "10.0.0.1"], ids=["live", "a gateway"])
@pytest.mark.parametrize(("ours", "outcome"), [("n", "refused"), ("", "refused"), ("other", "created")])
def test_a_subnet_is_on_its_ports_network_or_else_on_any(ours, ip, outcome):
    desk = overlapping(ours)
    desk.restart()
    assert desk.provision("new", ip=ip).outcome == outcome
    assert desk.provision("next", ip="10.0.0.77").outcome == "created"
    assert desk.provision("twin", subnet="t", ip="10.0.0.77").outcome == "refused"


@pytest.mark.parametrize("story", [{"ours": "n"}, {"ours": "", "listed": on("n", "old", "a", "10.0.0.9", "s")}])
def test_it_binds_at_the_registrar_of_a_subnet_that_overlaps_it_there(story):
    desk = overlapping(**story)
    assert desk.provision("new", ip="10.0.0.77").outcome == "created"
    assert [claim.source.host for claim in desk.world.claims.current("ips", ("t", "10.0.0.77"))] == ["sw"]


@pytest.mark.parametrize(("ours", "outcome"), [("n", "refused"), ("", "refused"), ("other", "created")])
def test_its_gateway_is_not_given_out_in_the_other(ours, outcome):
    desk = overlapping(ours, bare=BARE | {"gateway_ip": "10.0.0.254"})
    assert desk.provision("new", subnet="t", ip="10.0.0.254").outcome == outcome


def test_a_range_of_mapped_addresses_has_none_to_give():
    desk = Desk(rows(hosts=[host_row("a")], subnets=[{"subnet": "s", "cidr": "::ffff:10.3.0.0/120"}]))
    desk.join("a")
    desk.settle()
    assert desk.provision("new").problem.code == "subnet-full"


def beside_a_dark_rack(ours, theirs, listed=None, cidr="10.0.0.0/25"):
    """The subnets s and far, on these networks by their agent. Only far reaches the dark host."""
    near = BARE | {"network": ours, "racks": "r1"}
    far = {"subnet": "far", "cidr": cidr, "network": theirs, "racks": "r2"}
    desk = Desk(listed)
    desk.decide(requests.Roster(hosts=[host_row("a"), host_row("dark", "r2")]))
    desk.join("a", rows(subnets=[near, far]))
    desk.settle()
    return desk


@pytest.mark.parametrize(
    "story",
    [
        ("", "n"),
        ("n", ""),
        ("", ""),
        ("n", "", rows(subnets=[{"subnet": "far", "cidr": "10.0.0.0/25", "network": "n"}])),
        ("", "", on("n", "old", "a", "10.0.0.9", "s")),
    ],
)
def test_a_subnet_that_may_share_the_network_must_be_proven_too(story):
    desk = beside_a_dark_rack(*story)
    desk.restart()
    assert desk.provision("early", ip=IP).problem.code == "subnet-blocked"
    assert desk.read("ip", IP, "s") == "unknown unconfirmed"
    assert desk.read("scope", "subnet:s") != "complete"
    assert int(desk.provision("beyond").ip.rpartition(".")[2]) >= 128
    desk.join("dark", rack="r2")
    desk.settle()
    assert desk.read("ip", IP, "s") == "absent"
    assert desk.provision("new", ip=IP).outcome == "created"


def test_no_choice_made_beforehand_spares_that_subnets_hosts_the_call():
    desk = beside_a_dark_rack("n", "")
    desk.join("dark", rack="r2")
    desk.settle()
    request = requests.Provision(request=f"{ERA}-r", vm=new_id("new"), vcpus=1, ram_mb=1, subnet="s", ip=IP)
    desk.commit(entries.Ask(request, choice=Placement(Random(1)).choose(desk.world, request)))
    dark = desk.connections.pop("dark")
    desk.run(1)
    assert not desk.state.requests.jobs[request.vm].host
    desk.connections["dark"] = dark
    desk.run(1)
    assert request.vm in desk.state.requests.created


@pytest.mark.parametrize(
    "story",
    [
        ("n", "", on("other", "old", "a", "10.0.0.9", "far")),
        ("", "n", on("other", "old", "a", "10.0.0.9", "s")),
        ("", "", None, "10.0.1.0/24"),
    ],
)
def test_one_that_is_shown_to_be_apart_need_not(story):
    assert beside_a_dark_rack(*story).provision("new", ip=IP).outcome == "created"


def test_a_subnet_that_nobody_describes_may_overlap_one_that_is_on_any_network():
    desk = beside_a_dark_rack("", "n", on("m", "old", "a", "10.0.0.9", "new"), "10.0.1.0/24")
    assert desk.provision("new", ip=IP).outcome == "refused"


def test_nothing_is_bound_at_a_registrar_that_may_be_another_tenants():
    desk = overlapping("")
    assert desk.provision("new", ip="10.0.0.77").outcome == "created"
    assert not desk.world.claims.current("ips", ("t", "10.0.0.77"))
