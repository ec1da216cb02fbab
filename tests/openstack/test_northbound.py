"""The repair from OVN's northbound database. tests/real applies it, and has neutron judge the result."""

import pytest

from rollcall.backup.openstack.dump.databases import Databases
from rollcall.model.errors import BadInput, Refused
from rollcall.openstack.ovn import wiring
from rollcall.openstack.ovn.recorded import Recorded
from rollcall.openstack.ovn.running import Running
from rollcall.openstack.repair.inputs import TABLES
from rollcall.openstack.repair.neutron.northbound.routers import _spans
from rollcall.openstack.repair.steps import write_repair
from tests.open_bugs import bug
from tests.openstack.samples import locked, section
from tests.openstack.tenants import DUMP, IDS, Tenants, dump_text
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import statements

# What was done since the dump: how it differs, and the words of a statement that repairs it. Labels stand for ids.
CHANGES = {
    "a port was disabled": ("muted", "enabled is false", "SET `admin_state_up` = 0"),
    "a port lost its security": ("opened", "secured is false", "INTO `neutron`.`portsecuritybindings`", ", 0)"),
    "a port was renumbered": ("spare", "addresses is", "INTO `neutron`.`ipallocations`", "10.1.1.200"),
    "a port got another MAC": ("spare", "mac is", "SET `mac_address` = '02:00:00:00:01:02'"),
    "a port got other pairs": ("steady", "pairs is", "`allowedaddresspairs`", "'00:00:5e:00:01:05', '10.5.0.1'"),
    "a port joined a group": ("steady", "groups is", "INTO `neutron`.`securitygroupportbindings`", "web"),
    "a port got a QoS policy": ("holder", "limits is [[", "INTO `neutron`.`qos_port_policy_bindings`"),
    "a port lost its QoS policy": ("steady", "limits is []", "DELETE FROM `neutron`.`qos_port_policy_bindings`"),
    "a port got DHCP options": ("newborn", "OVN has it", "`extradhcpopts`", "'tftp-server', '192.0.2.69'"),
    "a port got a DNS name": ("newborn", "OVN has it", "SET `dns_name` = 'newborn'"),
    "a port was made for no VM": ("virtual", "OVN has it", "SET `name` = 'virtual'"),
    "a trunk was made": ("tagged", "OVN has it", "INTO `neutron`.`subports`", "'vlan', 101"),
    "a router got a route": ("edge", "routes is", "INTO `neutron`.`routerroutes`", "10.9.0.0/24"),
    "a router was made": ("young", "OVN has it", "INTO `neutron`.`routers`", "'young'"),
    "a router was deleted": ("scrapped", "neutron has it", "SET @attributes", "`routers`"),
    "a router was disabled": ("inner", "enabled is false", "`admin_state_up` = 0"),
    "a router lost source NAT": ("inner", "snat is false", "`enable_snat` = 0"),
    "a router got an interface": ("inner", "ports is", "INTO `neutron`.`routerports`"),
    "a floating IP moved to another VM": ("moved", "port is", "UPDATE `neutron`.`floatingips`", "newborn"),
    "a floating IP was deleted": ("deleted", "neutron has it", "SET `fixed_port_id` = NULL"),
    "a floating IP was made": ("made", "OVN has it", "INTO `neutron`.`floatingips`", "uplink"),
    "a floating IP got a policy of the dump": ("made", "OVN has it", "`qos_fip_policy_bindings`", "old"),
    "a range of ports was forwarded": ("door", "OVN has it", "`portforwardings`", "90, 92, 190, 192"),
    "a security group was made": ("web", "OVN has it", "INTO `neutron`.`securitygroups`", "', 1, "),
    "a stateless one was made": ("fast", "OVN has it", "INTO `neutron`.`securitygroups`", "', 0, "),
    "a security group was deleted": ("dropped", "neutron has it", "SET @attributes", "`securitygroups`"),
    "a group with no member lost a rule": ("idle-rule", "neutron has it", "SET @attributes"),
    "a rule names a newer group": ("from-web", "OVN has it", "'ingress', 'IPv4', '6', '22', '22'", "web"),
    "an address group shrank": ("offices", "addresses is", "DELETE FROM `neutron`.`address_associations`"),
    "a subnet got another DNS server": ("blue4", "dns is", "`dnsnameservers`", "'192.0.2.99', 0"),
    "a subnet got a route": ("blue4", "routes is", "`subnetroutes`", "10.6.0.0/24"),
    "DHCP was switched off": ("grey4", "neutron has it", "SET `enable_dhcp` = 0"),
    "DHCP was switched on": ("quiet4", "OVN has it", "SET `enable_dhcp` = 1"),
    "a subnet with no guest was made": ("empty4", "OVN has it", "INTO `neutron`.`subnets`", "empty"),
    "a network got another MTU": ("grey", "mtu is 1300", "SET `mtu` = 1300"),
    "a network was made on a VLAN": ("uplink", "OVN has it", "`networksegments`", "'vlan', 'physnet1', 77"),
    "a network has its metadata port": ("green", "OVN has it", "INTO `neutron`.`ports`", "network:distributed"),
}


@pytest.fixture
def cloud(tmp_path):
    return Tenants(tmp_path / "export")


@pytest.fixture(scope="module")
def unvaried(tmp_path_factory):
    """The dump's differences from OVN, the script and the report."""
    folder = tmp_path_factory.mktemp("tenants")
    cloud = Tenants(folder / "export")
    write_repair(cloud.folder, [DUMP], folder, northbound=cloud.copy)
    found = wiring.differences(Running(cloud.copy), Recorded(Databases([DUMP], TABLES).one("neutron"), "2025.1"))
    return list(found), (folder / "repair.sql").read_text(), (folder / "report.txt").read_text()


def test_each_change_differs_from_the_dump_and_is_written_and_named(unvaried):
    found, script, report = unvaried
    for change, (label, difference, *words) in CHANGES.items():
        assert any(f"{IDS[label]}: {difference}" in line for line in found), change
        assert statements(script, *(IDS.get(word, word) for word in (label, *words))), change
        assert IDS[label] in report, change
    for deleted in ("closed", "faded", "faded4"):
        assert statements(script, "SET @attributes", IDS[deleted])
    assert IDS["binned"] in "".join(section(report, "Seemingly gone"))
    assert report.count(IDS["unused"]) == "".join(section(report, "Kept as in the dump")).count(IDS["unused"]) == 1
    for unchanged in ("kept", "from-offices", "blue6", "public4"):
        assert IDS[unchanged] not in "".join(found) + report
    assert len(locked(report)) == 1 and "Keep neutron" not in report and "first use" not in report


def test_a_port_that_ovn_lacks_differs_only_if_it_would_carry_traffic():
    port = wiring.Port("network", "mac")
    paired = wiring.Port("network", "mac", pairs=frozenset({("mac", "0.0.0.0/0")}))
    recorded = wiring.Wiring(ports={"idle": port, "plugged": port, "paired": paired})
    found = wiring.differences(wiring.Wiring(), recorded, {"plugged"})
    assert [line.partition(":")[0] for line in found] == ["port paired", "port plugged"]


def test_a_virtual_port_keeps_the_addresses_that_zed_leaves_out(cloud):
    whole, row = Running(cloud.copy).ports[IDS["virtual"]], cloud.port("virtual")
    ids = dict(row["external_ids"][1]) | {"neutron:cidrs": min(whole.addresses)}
    row["external_ids"][1] = [each for each in ids.items() if each[0] != "neutron:vnic_type"]
    cloud.save()
    read = Running(cloud.copy).ports[IDS["virtual"]]
    assert len(whole.addresses) == 2 and (read.addresses, read.pairs) == (whole.addresses, set())


def test_a_silent_hosts_ports_are_restored_and_bound_to_it(cloud, repair):
    cloud.port("steady")["options"] = ["map", [["requested-chassis", "hv2"]]]
    cloud.save()
    for table in ("vms", "ports"):
        cloud.change(table, {"vm": cloud.vm("steady")}, host="hv2")
    cloud.darken("hv2")
    script, report = repair(cloud, dump_text(), northbound=cloud.copy)
    for label in ("steady", "newborn"):
        assert statements(script, "INTO `neutron`.`ml2_port_bindings`", IDS[label], "'hv2'")
    assert statements(script, "`fixed_port_id` =", IDS["newborn"]) and not section(report, "Stand-in")


@pytest.mark.parametrize("doubt", ["", "a registrar is not trusted", "OVN lacks a port", "OVN lacks an address"])
def test_a_silent_host_closes_no_range_whose_addresses_ovn_lists(cloud, repair, doubt):
    port = cloud.one("ports", port=IDS["steady"])
    for row in cloud.rows("subnets"):
        is_doubted = doubt.startswith("a registrar") and row["network"] == port["network"]
        cloud.change("subnets", {"subnet": row["subnet"]}, proof="", registrar="ovn" * is_doubted)
    if doubt == "OVN lacks a port":
        cloud.port("steady")["name"] = "11111111-2222-4333-8444-555555555555"
    elif doubt == "OVN lacks an address":
        address = cloud.rows("ips", port=port["port"], witness="")[0]
        cloud.change("ips", {"subnet": address["subnet"], "ip": address["ip"]}, ip="198.51.100.28")
    cloud.save()
    cloud.add("hosts", host="hv9", kind="hypervisor", state="unknown", source="backup")
    _, report = repair(cloud, dump_text(), northbound=cloud.copy)
    assert {line.split()[-1] for line in section(report, "Ranges withheld")} == ({port["network"]} if doubt else set())


@pytest.mark.parametrize("probes", [False, True])
def test_a_router_probes_its_next_hop_only_if_ovn_does(cloud, repair, probes):
    for route in cloud.ovn["Logical_Router_Static_Route"].values() if probes else ():
        route["bfd"] = ["uuid", "11111111-2222-4333-8444-555555555555"]
    cloud.save()
    text = dump_text() if probes else dump_text().replace("'[]',0,0)", "'[]',0,1)")
    script, _ = repair(cloud, text, northbound=cloud.copy)
    assert statements(script, f"`enable_default_route_bfd` = {probes:d}", IDS["edge"])


@pytest.mark.parametrize("has_moved", [False, True])
def test_an_unseen_vm_is_not_left_with_a_host_that_would_take_its_port(cloud, repair, has_moved):
    vm, former = cloud.vm("steady"), Recorded(Databases([DUMP], TABLES).one("neutron"), "Zed").ports[IDS["steady"]].host
    cloud.port("steady")["options"] = ["map", [["requested-chassis", "hv9" if has_moved else former]]]
    cloud.save()
    cloud.darken(cloud.one("vms", vm=vm)["host"])
    script, report = repair(cloud, dump_text(), northbound=cloud.copy)
    moves = statements(script, "`instances` SET `host`", vm)
    assert ["'hv9'" in each for each in moves] == [True] * has_moved and vm in locked(report)


@pytest.mark.parametrize("is_used", [False, True])
def test_a_newer_subnet_whose_network_nothing_tells_differs_only_if_a_port_may_be_in_it(cloud, repair, is_used):
    """Else it is named, and no pool gives out its range."""
    new, cidr = "11111111-2222-4333-8444-555555555555", "2001:db8:49::/64"
    row = {"cidr": cidr, "options": ["map", [["server_id", "fa:16:3e:b6:c6:74"]]]}
    cloud.add_to_ovn("DHCP_Options", row | {"external_ids": ["map", [["subnet_id", new]]]})
    for each in cloud.port("spare")["external_ids"][1]:
        each[1] += " 2001:db8:49::5/64" * (is_used and each[0] == "neutron:cidrs")
    cloud.save()
    text = with_row(dump_text(), "subnetpools", "'p','pool','pool',6,64,64,64,0,NULL,'',NULL,0,900")
    text = with_row(text, "subnetpoolprefixes", "'2001:db8:49::/48','pool'")
    _, report = repair(cloud, text, northbound=cloud.copy)
    found = wiring.differences(Running(cloud.copy), Recorded(Databases([DUMP], TABLES).one("neutron"), "2025.1"))
    assert any(new in line for line in found) == is_used
    assert (f"Subnet {new} ({cidr}) is not added" in report) != is_used
    assert section(report, "Prefixes withheld") == [f"  {cidr} of subnet pool pool"]


@pytest.mark.parametrize("user", ["a port", bug("none", "unused-newer-subnet-is-lost")])
def test_a_newer_subnet_returns_whoever_uses_it(cloud, repair, user):
    new, cidr = "11111111-2222-4333-8444-555555555555", "2001:db8:49::/64"
    row = {"cidr": cidr, "options": ["map", [["server_id", "fa:16:3e:b6:c6:74"]]]}
    cloud.add_to_ovn("DHCP_Options", row | {"external_ids": ["map", [["subnet_id", new]]]})
    for each in cloud.port("spare")["external_ids"][1]:
        each[1] += " 2001:db8:49::5/64" * (user == "a port" and each[0] == "neutron:cidrs")
    cloud.save()
    assert statements(repair(cloud, dump_text(), northbound=cloud.copy)[0], "INTO `neutron`.`subnets`", cidr)


def test_a_subnet_that_was_made_anew_replaces_the_dumps(cloud, repair):
    new = "11111111-2222-4333-8444-555555555555"
    cloud.reword(IDS["blue4"], new)
    cloud.save()
    script, _ = repair(cloud, dump_text(), northbound=cloud.copy)
    assert statements(script, "SET @attributes", IDS["blue4"])
    assert statements(script, "INTO `neutron`.`ipallocations`", IDS["steady"], new)


@pytest.mark.parametrize("fault", ["edited since", "silent agent", "no agent"])
def test_a_copy_that_no_agent_vouches_for_is_refused(cloud, repair, fault):
    if fault == "edited since":
        cloud.in_ovn("QoS", IDS["made"])["bandwidth"] = ["map", [["rate", 1]]]
        cloud.save(vouch=False)
    else:
        cloud.change("hosts", {"host": "ovn"}, **{"state": "unknown"} if "silent" in fault else {"northbound": ""})
    with pytest.raises(Refused, match="no agent confirms"):
        repair(cloud, dump_text(), northbound=cloud.copy)


def test_an_emptied_northbound_database_deletes_nothing(cloud, repair):
    cloud.ovn = {"Address_Set": cloud.ovn["Address_Set"]}
    cloud.save()
    with pytest.raises(Refused, match="lacks 6 of the 6 ports"):
        repair(cloud, dump_text(), northbound=cloud.copy)


@pytest.mark.parametrize(
    ("damage", "said"),
    [
        (lambda whole: b"", "cut off"),
        (lambda whole: whole[:-10], "cut off"),
        (lambda whole: whole.replace(b"10.9.0.0", b"10.4.0.0"), "damaged"),
        (lambda whole: whole + whole, "ovsdb-tool compact"),
        (lambda whole: b"OVSDB CLUSTER 1 0\n", "cluster-to-standalone"),
        (lambda whole: b"OVSDB JSON 9999999999 " + b"0" * 40 + b"\n", "cut off"),
    ],
)
def test_a_file_that_is_no_whole_copy_is_refused(cloud, damage, said):
    cloud.copy.write_bytes(damage(cloud.copy.read_bytes()))
    with pytest.raises(BadInput, match=said):
        Running(cloud.copy)


@pytest.mark.parametrize(
    ("match", "rule"),
    [
        ("inport == @pg_g && ip6", "egress,6,,,,,,"),
        ("outport == @pg_g && ip4 && ip4.src == $pg_SSH_ip4 && tcp && tcp.dst == 22", "ingress,4,6,22,22,,SSH,"),
        ("inport == @pg_g && ip6 && ip6.dst == ::/0 && udp && udp.dst >= 5 && udp.dst <= 9", "egress,6,17,5,9,::/0,,"),
        ("outport == @pg_g && ip4 && icmp4 && icmp4.type == 3 && icmp4.code == 0", "ingress,4,1,3,0,,,"),
        ("outport == @pg_g && ip4 && ip.proto == 112", "ingress,4,112,,,,,"),
        ("outport == @pg_g && ip4 && tcp && tcp.src == 1", None),
    ],
)
def test_an_acl_is_read_whole_or_is_named_as_unread(cloud, match, rule):
    cloud.in_ovn("ACL", IDS["http"])["match"] = match.replace("SSH", IDS["ssh"].replace("-", "_"))
    cloud.save()
    running = Running(cloud.copy)
    wanted = rule and wiring.Rule(IDS["web"], *rule.replace("SSH", IDS["ssh"]).split(","))
    assert running.rules.get(IDS["http"]) == wanted
    assert [match in line for line in running.unread] == [True] * (not rule)


def test_whatever_else_neutron_would_overwrite_is_named_as_unread(cloud):
    router = cloud.in_ovn("Logical_Router", IDS["edge"])
    cloud.add_to_ovn("NAT", {"type": "dnat", "external_ip": "192.0.2.1"}, (router, "nat"))
    cloud.add_to_ovn("Logical_Router_Static_Route", {"policy": "src-ip"}, (router, "static_routes"))
    cloud.add_to_ovn("Mirror", {"external_ids": ["map", [["neutron:tap_mirror_id", "m"]]]})
    cloud.add_to_ovn("Mirror", {"name": "an operator's own"})
    cloud.port("spare")["type"] = "vtep"
    cloud.save()
    tables = sorted(line.split()[0] for line in Running(cloud.copy).unread)
    assert tables == ["Logical_Router_Static_Route", "Logical_Switch_Port", "Mirror", "NAT"]


@pytest.mark.parametrize(
    ("ports", "is_in_a_range", "spans"),
    [
        ({1: 11, 2: 12, 4: 14, 5: 15}, True, [(1, 2), (4, 5)]),
        ({1: 9, 2: 9, 3: 10, 4: 11}, True, [(1, 2), (3, 4)]),
        ({1: 11, 2: 12}, False, [(1, 1), (2, 2)]),
    ],
)
def test_forwarded_ports_are_joined_only_into_the_ranges_that_neutron_can_have(ports, is_in_a_range, spans):
    forwardings = frozenset(wiring.Forwarding("tcp", "10.0.0.1", *each, is_in_a_range) for each in ports.items())
    assert [(first.outer_port, last.outer_port) for first, last in _spans(forwardings)] == spans
