"""neutron's agents start one after another, so the database must be right for those that are still held."""

import re
import uuid

import pytest

from rollcall.openstack.repair.work import derived_id
from tests.openstack.samples import Export, dump_text
from tests.openstack.test_differences import unshow
from tests.openstack.test_routers import complaints, with_row
from tests.openstack.test_understood import port_of, statements

NETWORK, DHCP_PORT = "c035e3dc-9772-467a-8db7-6912a628dc8f", "84511e7d-18a6-4fd5-8f0b-d88e2934197c"
NEWER_NETWORK, NEWER_PORT = "c5008ae1-4d92-4be9-9405-152e5bf43f1b", "6b362c2a-caec-458e-9767-60ff6c51f92c"
DHCP_AGENT = "bfa9ea6c-ff7e-421d-9729-3a291e5a2619"


def with_agent(text, id, kind, host, heartbeat="2027-01-05 00:00:00"):
    times = f"'2027-01-05 00:00:00','2027-01-05 00:00:00','{heartbeat}'"
    return with_row(text, "agents", f"'{id}','{kind}','b','t','{host}',1,{times},NULL,'{{}}',0,NULL,NULL,NULL")


def add_host(export, host, like="net1", **more):
    export.add("hosts", **export.one("hosts", host=like) | {"host": host, "node": ""} | more)


def device(host, network):
    return f"'dhcp{uuid.uuid5(uuid.NAMESPACE_DNS, host)}-{network}'"


@pytest.mark.parametrize(("state", "is_awaited"), [("live", True), ("unknown", True), ("absent", False)])
def test_an_agent_that_hosts_something_is_not_dead_unless_its_host_is_retired(repair, complete, state, is_awaited):
    complete.change("hosts", {"host": "net1"}, state=state)
    script, _ = repair(complete, isolated=["net1", "@unrestored"])
    assert bool(statements(script, "`agents`", "`heartbeat_timestamp` = '2200-", DHCP_AGENT)) == is_awaited


def test_a_later_repair_awaits_none_that_hosts_nothing(repair, complete):
    add_host(complete, "net2")
    script, _ = repair(complete, with_agent(dump_text(), "idle", "DHCP agent", "net2", "2200-01-01 00:00:00"))
    assert statements(script, "`heartbeat_timestamp` = '2000-", "'idle'")


def test_a_newer_networks_dhcp_is_scheduled_where_it_runs(repair, complete):
    script, _ = repair(complete)
    assert (
        statements(script, "networkdhcpagentbindings") == statements(script, "INSERT", NEWER_NETWORK, DHCP_AGENT) != []
    )
    assert statements(script, "UPDATE", NEWER_PORT, device("net1", NEWER_NETWORK))


@pytest.mark.parametrize("is_newer", [False, True])
def test_a_dhcp_server_that_has_moved_keeps_its_host_and_its_port(repair, complete, is_newer):
    add_host(complete, "net2")
    complete.change("ports", {"port": DHCP_PORT}, host="net2")
    agent = derived_id("DHCP agent", "net2") if is_newer else "second"
    script, _ = repair(complete, None if is_newer else with_agent(dump_text(), agent, "DHCP agent", "net2"))
    assert bool(statements(script, "INSERT", "`agents`", agent)) == is_newer
    assert statements(script, "DELETE", "networkdhcpagentbindings", NETWORK, DHCP_AGENT)
    assert statements(script, "INSERT", "networkdhcpagentbindings", NETWORK, agent)
    assert statements(script, DHCP_PORT, device("net2", NETWORK)) and statements(script, "'2200-", agent)
    assert statements(script, "INSERT", "`ml2_port_bindings`", DHCP_PORT, "'net2'")


def test_a_dhcp_port_on_two_hosts_keeps_the_agents_held(repair, complete):
    add_host(complete, "net2")
    own = complete.rows("ips", port=DHCP_PORT)[0]
    unshow(complete, dhcp=[{"host": "net2", "subnet": own["subnet"], "ip": own["ip"]}])
    assert f"port {DHCP_PORT} is on several" in complaints(repair, complete)


def with_router(export, hosts, owner="network:router_interface"):
    """The dump's DHCP port stands for that of a router, which the dump has on net1."""
    add_host(export, "net2")
    export.remove("ports", port=DHCP_PORT)
    ips = [row["ip"] for row in export.rows("ips", port=DHCP_PORT)]
    seen = {"device": "qr-1", "port": DHCP_PORT, "router_read": "true"}
    unshow(export, routers=[seen | {"host": host, "ip": ip} for host in hosts for ip in ips])
    text = dump_text().replace(f"{device('net1', NETWORK)},'network:dhcp'", f"'edge','{owner}'")
    text = with_row(text, "routers", "NULL,'edge','r','ACTIVE',1,NULL,1,901,NULL")
    for host in ("net1", "net2"):
        text = with_agent(text, f"l3-{host}", "L3 agent", host)
    return with_row(text, "routerl3agentbindings", "'edge','l3-net1',1")


@pytest.mark.parametrize("host", ["net1", "net2"])
def test_a_router_is_scheduled_and_bound_where_it_runs(repair, complete, host):
    script, _ = repair(complete, with_router(complete, [host]))
    moves = [
        ("DELETE", "routerl3agentbindings", "'l3-net1'"),
        ("INSERT", "routerl3agentbindings", "'l3-net2'"),
        ("INSERT", "`ml2_port_bindings`", DHCP_PORT, "'net2'"),
    ]
    assert [bool(statements(script, *words)) for words in moves] == [host == "net2"] * 3
    assert statements(script, "'2200-", f"'l3-{host}'")


def test_a_distributed_routers_interface_schedules_nothing(repair, complete):
    text = with_router(complete, ["net2", "hv1"], "network:router_interface_distributed")
    assert not statements(repair(complete, text)[0], "routerl3agentbindings")


@pytest.mark.parametrize(
    ("hosts", "owner", "complaint"),
    [
        (["net1", "net2"], "network:router_interface", "it runs on net1 and net2"),
        (["net2"], "network:ha_router_replicated_interface", "it would be removed from net2"),
        (["net1"], "network:ha_router_replicated_interface", ""),
    ],
)
def test_a_router_whose_place_cannot_be_written_keeps_the_agents_held(repair, complete, hosts, owner, complaint):
    found = complaints(repair, complete, with_router(complete, hosts, owner))
    assert complaint in found and bool(found) == bool(complaint)


def tunnels(export, *ends, hosts=()):
    unshow(export, tunnel_ends=[{"peer": ip} for ip in ends], tunnel_hosts=[{"host": host} for host in hosts])


@pytest.mark.parametrize("host", ["hv4", "hv2"])
def test_a_newer_or_renumbered_hosts_tunnels_are_kept(repair, complete, host):
    if host == "hv4":
        add_host(complete, host, like="hv1")
    complete.change("hosts", {"host": host}, aliases="192.0.2.14 192.168.122.1")
    tunnels(complete, "192.0.2.11", "192.0.2.14")
    script, _ = repair(complete)
    (added,) = statements(script, "INSERT", "_endpoints`")
    assert f"('192.0.2.14', '{host}', 4789)" in added and statements(script, "tunneling_ip", "192.0.2.14")


def test_a_tunnel_to_a_machine_that_is_not_neutrons_gets_no_endpoint(repair, complete):
    add_host(complete, "gateway", held="", extensions="", aliases="192.0.2.99")
    tunnels(complete, "192.0.2.99")
    assert not statements(repair(complete)[0], "_endpoints`")


def test_a_host_whose_own_end_nobody_names_keeps_the_agents_held(repair, complete):
    add_host(complete, "hv4", like="hv1", aliases="192.0.2.14")
    tunnels(complete, "192.0.2.11", hosts=["hv4"])
    assert "drop their tunnels to hv4" in complaints(repair, complete)


def test_a_silent_host_that_only_tunnels_name_keeps_them(repair, complete):
    complete.add("hosts", host="192.0.2.14", state="unknown")
    tunnels(complete, "192.0.2.14")
    assert statements(repair(complete, isolated=["192.0.2.14"])[0], "ml2_vxlan_endpoints", "('192.0.2.14', NULL, 4789)")


def test_with_l2population_a_silent_hosts_ports_are_not_known_well_enough(repair, tmp_path):
    tunnels(dark := Export("dark", tmp_path / "dark"), "192.0.2.12")
    text = dump_text().replace('l2_population\\": false', 'l2_population\\": true')
    assert not complaints(repair, dark, isolated=["hv2"])
    assert "newer ports of hv2" in complaints(repair, dark, text, ["hv2"])


@pytest.mark.parametrize(("power", "cut_off"), [("running", ""), ("running", "true"), ("stopped", "")])
def test_a_port_that_was_down_is_active_if_it_is_in_use(repair, complete, power, cut_off):
    port = port_of(complete, "steady")
    complete.change("vms", {"name": "steady"}, power=power)
    complete.change("ports", {"port": port}, cut_off=cut_off)
    text, count = re.subn(f"('{port}','[^']*','{NETWORK}','[^']*',1,)'ACTIVE'", r"\1'DOWN'", dump_text())
    assert count == 1
    is_set = statements(repair(complete, text)[0], "`ports`", "`status` = 'ACTIVE'", port)
    assert bool(is_set) == ((power, cut_off) == ("running", ""))


def test_a_server_whose_port_nobody_claims_keeps_its_newer_address(repair, complete):
    """As on a hypervisor. Its agent would ask for another, and gets none from a range that is withheld."""
    own = next(row for row in complete.rows("ips", port=DHCP_PORT) if "." in row["ip"])
    newer = own["ip"].rpartition(".")[0] + ".30"
    assert not complete.rows("ips", ip=newer)
    unshow(complete, dhcp=[{"host": "net1", "subnet": own["subnet"], "ip": newer}])
    assert statements(repair(complete)[0], "INSERT", "`ipallocations`", DHCP_PORT, f"'{newer}'")
