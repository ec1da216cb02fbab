"""Subnets that are newer than the dump, or have DHCP only since, where each segment has a server of its own."""

import json

import pytest

from tests.openstack.samples import dump_text, section
from tests.openstack.test_dhcp_switched_off import NETWORK, V4_ID, changed, routed, row, server_ip, switched
from tests.openstack.test_differences import unshow
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.openstack.test_routers import complaints
from tests.openstack.test_settings_of_the_past import DHCP_PORT
from tests.openstack.test_understood import port_of, statements

NEAR = "579c05b1-84a8-4afb-8586-ddf490af738a"  # The sample's own segment.
FAR = {"network_type": "vlan", "physical_network": "east", "segment": "7"}
SERVER, GUEST = "192.0.2.130", "192.0.2.140"


def on_segments(text=None):
    text = changed(text or routed(), ",8,NULL,1)", f",8,'{NEAR}',1)")
    return changed(text, ",9,NULL,1)", f",9,'{NEAR}',1)")


def list_newer(export):
    ids = f"newer=192.0.2.128/27 {V4_ID}=198.51.100.0/27"
    gateways = "192.0.2.129 198.51.100.1"
    export.change("subnets", BLUE, cidrs="192.0.2.128/27 198.51.100.0/27", neutron_subnets=ids, gateways=gateways)
    export.serve(BLUE, newer={"gateway": "192.0.2.129"})


def give(export, port, ip):
    own = next(each for each in export.rows("ips", port=port) if "." in each["ip"])
    export.add("ips", **own | {"ip": ip})


def guest(export, name="steady", ip=GUEST, **place):
    export.change("ports", {"port": port_of(export, name)}, **place)
    give(export, port_of(export, name), ip)
    export.list_members()


def newer(script):
    (statement,) = statements(script, "INTO `neutron`.`subnets`", "'newer'")
    return statement


def test_an_unchanged_one_is_left_alone(complete, repair):
    assert not statements(repair(complete, on_segments())[0], "`subnets`", "c035e3dc")


@pytest.mark.parametrize("is_on", [False, True])
def test_dhcp_is_switched_on_though_another_segments_list_lacks_the_range(complete, repair, is_on):
    if not is_on:
        complete.remove("ips", ip=server_ip(complete, "."))
    complete.change("subnets", BLUE, cidrs="", neutron_subnets="", gateways="")
    text = changed(on_segments(), "'198.51.100.1',1,", "'198.51.100.1',0,")
    assert switched(repair(complete, text)[0], to=1) == ({V4_ID} if is_on else set())


def test_a_newer_subnet_gets_its_guests_segment(complete, repair):
    list_newer(complete)
    guest(complete, **FAR)
    assert "'far'" in newer(repair(complete, on_segments())[0])


@pytest.mark.parametrize("told_by", ["ovs", "dnsmasq"])
def test_a_newer_subnet_with_no_guest_gets_its_servers_segment(complete, repair, told_by):
    list_newer(complete)
    if told_by == "ovs":
        give(complete, DHCP_PORT, SERVER)
    else:
        unshow(complete, dhcp=[row("net1", ip) for ip in (SERVER, server_ip(complete, "."))])
        complete.remove("ports", port=DHCP_PORT)
        complete.remove("ips", port=DHCP_PORT)
    assert f"'{NEAR}'" in newer(repair(complete, on_segments())[0])


@pytest.mark.parametrize("text", [dump_text, routed], ids=["one-segment", "bridged-segments"])
def test_a_network_that_is_not_routed_gives_it_none(complete, repair, text):
    list_newer(complete)
    give(complete, DHCP_PORT, SERVER)
    assert NEAR not in newer(repair(complete, text())[0])


@pytest.mark.parametrize("doubt", ["nothing-tells", "ports-disagree", "its-server-has-left-it"])
def test_a_newer_subnet_that_cannot_be_told_stops_the_repair(complete, repair, doubt):
    list_newer(complete)
    if doubt == "ports-disagree":
        give(complete, DHCP_PORT, SERVER)
        guest(complete, **FAR)
    elif doubt == "its-server-has-left-it":
        guest(complete)
    assert "subnet newer (192.0.2.128/27)" in complaints(repair, complete, on_segments())


@pytest.mark.parametrize("has_guest", [False, True])
def test_a_newer_subnet_that_the_list_lacks_is_not_dropped_in_silence(complete, repair, has_guest):
    unshow(complete, dhcp=[row("far", SERVER)])
    if has_guest:
        guest(complete, **FAR)
    assert (f"the subnet of {SERVER}" in complaints(repair, complete, on_segments())) == has_guest
    assert f"the subnet of {SERVER}" in repair(complete, on_segments(), isolated=["@unrestored"])[1]


def test_a_newer_network_with_two_segments_stops_the_repair(complete, repair):
    port = next(each for each in complete.rows("ports", owner="", state="live") if each["network"] != NETWORK)
    complete.change("ports", {"port": port["port"]}, **FAR)
    assert f"which network {port['network']} does not have" in complaints(repair, complete)


@pytest.mark.parametrize("lister", ["net1", "far"])
def test_a_gateway_is_taken_only_from_a_server_of_the_subnets_own_segment(complete, repair, lister):
    complete.change("subnets", BLUE, gateways="198.51.100.29", source=f"agent:{lister}")
    assert ("keeps gateway 198.51.100.1" in complaints(repair, complete, on_segments())) == (lister == "far")
    script, _ = repair(complete, on_segments(), isolated=["@unrestored"])
    assert bool(statements(script, "`gateway_ip` = '198.51.100.29'")) == (lister == "net1")


def test_a_gateway_that_only_another_segments_server_confirms_is_not_served_on_the_dumps_word(complete, repair):
    complete.change("subnets", BLUE, source="agent:far")
    assert V4_ID in complaints(repair, complete, on_segments())


@pytest.mark.parametrize("has_changed", [False, True])
def test_a_subnet_follows_its_own_segments_server_whichever_list_the_table_has(complete, repair, has_changed):
    if has_changed:
        complete.change("subnets", BLUE, gateways="198.51.100.29")
        complete.serve(BLUE, **{V4_ID: {"gateway": "198.51.100.29"}})
    own = complete.one("subnets", **BLUE)
    stale = json.dumps({V4_ID: {"gateway": "198.51.100.28", "dns": ["192.0.2.53"]}})
    complete.change("subnets", BLUE, source="agent:far", gateways="198.51.100.28", dhcp_options=stale)
    unshow(complete, dhcp_lists=[own])
    script, report = repair(complete, on_segments())
    assert ["198.51.100.29" in line for line in statements(script, "`gateway_ip` = ")] == [True] * has_changed
    assert V4_ID not in "".join(section(report, "Kept as"))


def test_a_dns_server_that_only_its_own_segments_server_names_is_not_dropped(complete, repair):
    options = json.dumps({V4_ID: {"gateway": "198.51.100.1", "dns": ["192.0.2.53"]}})
    unshow(complete, dhcp_lists=[complete.one("subnets", **BLUE) | {"dhcp_options": options}])
    complete.change("subnets", BLUE, source="agent:far")
    assert "192.0.2.53" in complaints(repair, complete, on_segments())
