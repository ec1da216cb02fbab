"""What a machine has is read and corrected. If no agent has read it, it counts as different from the dump."""

import pytest

from rollcall.model.errors import Refused
from tests.openstack.samples import dump_text
from tests.openstack.test_dhcp_switched_off import NETWORK, V4_ID, routed, row, server_ip
from tests.openstack.test_differences import unshow
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.openstack.test_routers import complaints, with_row
from tests.openstack.test_understood import edited, port_of, statements

GATEWAY, OLD, NEW = "198.51.100.1", "192.0.2.53", "192.0.2.99"
ROUTE = ["10.9.0.0/16", "198.51.100.9"]


def with_servers(*servers, text=None):
    text = text or dump_text()
    for order, server in enumerate(servers):
        text = with_row(text, "dnsnameservers", f"'{server}','{V4_ID}',{order}")
    return text


@pytest.mark.parametrize(
    ("dumped", "named", "written"),
    [
        ([], None, None),
        ([OLD, NEW], [OLD, NEW], None),
        (["0.0.0.0"], [], None),
        ([OLD], [NEW], [NEW]),
        ([OLD, NEW], [NEW, OLD], [NEW, OLD]),
        ([OLD], None, []),
        ([], [], ["0.0.0.0"]),
    ],
)
def test_a_subnet_gets_the_dns_servers_that_dhcp_names(complete, repair, dumped, named, written):
    complete.serve(BLUE, **{V4_ID: {"gateway": GATEWAY, "dns": named}})
    script, _ = repair(complete, with_servers(*dumped))
    assert bool(statements(script, "DELETE", "`dnsnameservers`")) == (written is not None)
    assert [line.split("'")[3] for line in statements(script, "INSERT", "`dnsnameservers`")] == (written or [])


def test_dhcp_servers_that_name_each_other_are_no_setting(complete, repair):
    own = [server_ip(complete, "."), "198.51.100.28"]
    unshow(complete, dhcp=[row("net1", ip) for ip in own])
    complete.serve(BLUE, **{V4_ID: {"dns": own}})
    assert not statements(repair(complete)[0], "`dnsnameservers`")


@pytest.mark.parametrize("is_dumped", [False, True])
@pytest.mark.parametrize("is_served", [False, True])
def test_it_gets_the_routes_that_dhcp_names(complete, repair, is_dumped, is_served):
    complete.serve(BLUE, **{V4_ID: {"routes": [ROUTE] * is_served}})
    text = with_row(dump_text(), "subnetroutes", f"'{ROUTE[0]}','{ROUTE[1]}','{V4_ID}'") if is_dumped else None
    verbs = [line.split()[0] for line in statements(repair(complete, text)[0], "`subnetroutes`")]
    assert verbs == ["INSERT" if is_served else "DELETE"] * (is_dumped != is_served)


def test_on_a_routed_network_a_difference_keeps_dhcp_stopped(complete, repair):
    assert f"network {NETWORK}: for subnet {V4_ID}" in complaints(repair, complete, with_servers(OLD, text=routed()))


@pytest.mark.parametrize("is_listed", [False, True])
def test_but_not_in_the_routes_that_neutron_adds_between_its_segments(complete, repair, is_listed):
    complete.serve(BLUE, **{V4_ID: {"routes": [["192.0.2.128/27", GATEWAY]] * is_listed}})
    text = with_row(routed(), "subnetroutes", f"'192.0.2.160/27','{GATEWAY}','{V4_ID}'")
    written = statements(repair(complete, text)[0], "`subnetroutes`")
    assert ["INSERT" in each and "192.0.2.128/27" in each for each in written] == [True] * is_listed


def test_options_that_are_unread_keep_it_stopped(complete, repair):
    complete.change("subnets", BLUE, dhcp_options="")
    assert "DNS servers and routes are not read" in complaints(repair, complete)


@pytest.mark.parametrize(
    ("table", "values", "what"),
    [("qos_policies", "'gold','gold','p',900", "QoS"), ("extradhcpopts", "'o','p','mtu','900',4", "own DHCP options")],
)
def test_a_feature_that_is_in_use_and_that_no_agent_reads_keeps_neutron_stopped(complete, repair, table, values, what):
    assert what in complaints(repair, complete, with_row(dump_text(), table, values))


def test_so_do_a_ports_own_dhcp_options_that_are_newer_than_the_dump(complete, repair):
    assert not complaints(repair, complete)
    complete.change("hosts", {"host": "net1"}, port_options="true")
    assert "net1: it serves ports' own DHCP options" in complaints(repair, complete)


def test_so_does_a_qos_policy_that_is_newer_than_the_dump(complete, repair):
    port = port_of(complete, "steady")
    complete.change("ports", {"port": port}, qos="egress-limit")
    assert f"hv1: port {port} has QoS" in complaints(repair, complete)


@pytest.mark.parametrize("extension", ["qos", "local_ip"])
def test_and_an_extension_whose_first_use_no_host_would_show(complete, repair, extension):
    text = dump_text().replace(r"extensions\": []", rf"extensions\": [\"{extension}\"]")
    assert (f"extension {extension}" in complaints(repair, complete, text)) == (extension != "qos")


@pytest.mark.parametrize("extension", ["qos", "local_ip"])
def test_also_if_it_was_switched_on_after_the_dump(complete, repair, extension):
    complete.change("hosts", {"host": "hv2"}, extensions=f"neutron-openvswitch-agent,{extension}")
    said = f"hv2, its Open vSwitch agent: nobody reads what its extension {extension}"
    assert (said in complaints(repair, complete)) == (extension != "qos")


@pytest.mark.parametrize("unread", [{"extensions": ""}, {"from_backup": "extensions"}])
def test_or_may_have_been(complete, repair, unread):
    complete.change("hosts", {"host": "hv2"}, **unread)
    assert "hv2, its Open vSwitch agent: its settings cannot be read" in complaints(repair, complete)


@pytest.mark.parametrize("is_at_work", [False, True])
def test_a_dhcp_agent_that_was_disabled_in_the_dump_does_not_remove_its_servers(complete, repair, is_at_work):
    host = "net1" if is_at_work else "hv1"
    text = edited(r"('DHCP agent','[^']+','[^']+'),'net1',1,", rf"\1,'{host}',0,")
    assert bool(statements(repair(complete, text)[0], "`agents` SET `admin_state_up` = 1")) == is_at_work


@pytest.mark.parametrize("old", [{"report_format": ""}, {"report_format": "3"}, {"from_backup": "report_format"}])
def test_another_releases_reports_are_refused(complete, repair, old):
    complete.change("hosts", {"host": "hv2"}, **old)
    with pytest.raises(Refused) as error:
        repair(complete)
    assert (error.value.code, list(error.value.evidence)) == ("agents-outdated", ["hv2"])
