"""dnsmasq, service ports and OVN, against the real programs."""

import json
import time

import pytest

from rollcall.model.ids import as_uuid
from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import NETWORK, SUBNET, Guest, addresses, create_order, find, one, rows, some_uuid
from tests.real.lab.hypervisor import start_ovs
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, plug
from tests.real.machines.remote import RemoteMachine

A, B = Guest(11), Guest(12)
FOLDER = f"/var/lib/neutron/dhcp/{NETWORK}"
SUBNET_V6 = f"{NETWORK}-v6"


def service_port(node, namespace, device, *cidrs):
    port = Guest(200)
    port.tap, port.port = device, some_uuid(device)
    node.run("ovs-vsctl", "add-port", "br-int", device, "--", "set", "interface", device, "type=internal")
    plug(node, port)
    node.run("ip", "netns", "add", namespace)
    node.run("ip", "link", "set", device, "netns", namespace, "up")
    for cidr in cidrs:
        node.run("ip", "-netns", namespace, "address", "add", cidr, "dev", device, *["nodad"] * (":" in cidr))
    return port.port


def start_dnsmasq(node):
    """With the files and options that neutron's DHCP agent gives it."""
    node.run("mkdir", "-p", FOLDER)
    node.path(f"{FOLDER}/host").write_text(f"{A.mac},host-10-1-0-11.openstacklocal,{A.ip}\n{A.mac},h,[fd00::b]\n")
    node.path(f"{FOLDER}/opts").write_text("tag:subnet-s1,option:router,10.1.0.1\ntag:subnet-s2,option:router\n")
    node.path(f"{FOLDER}/leases").write_text(f"4102444800 {B.mac} {B.ip} deleted-long-ago *\n")
    node.run(
        *("ip", "netns", "exec", f"qdhcp-{NETWORK}", "dnsmasq", "--no-hosts", "--no-resolv", "--user=root"),
        *(f"--pid-file={FOLDER}/pid", f"--dhcp-hostsfile={FOLDER}/host", f"--dhcp-optsfile={FOLDER}/opts"),
        *(f"--dhcp-leasefile={FOLDER}/leases", "--bind-dynamic", "--conf-file=/dev/null"),
        "--dhcp-range=set:subnet-s2,10.2.0.0,static,255.255.0.0,86400s",
        "--dhcp-range=set:subnet-s1,10.1.0.0,static,255.255.255.0,86400s",
        "--dhcp-range=set:subnet-s3,fd00::,static,64,86400s",
        "--dhcp-option-force=option:mtu,1450",
    )


@pytest.fixture
def network_node(bare):
    start_ovs(bare)
    service_port(bare, f"qdhcp-{NETWORK}", "tap-dhcp", "10.1.0.2/24", "169.254.169.254/32", "fd00::2/64")
    start_dnsmasq(bare)
    return bare


def test_dnsmasq_is_a_witness_that_ignores_leases(network_node):
    with RemoteMachine(network_node, "switch", {"type": "dnsmasq"}) as machine:
        whole = machine.whole()
        network_node.run("sh", "-c", f"kill -9 $(cat {FOLDER}/pid)")
        assert machine.whole()["subnets"] == whole["subnets"]
        wait_for("the server to be missed", lambda: find(machine.whole(), "hosts", unsure="ips"))
    assert "unsure" not in one(whole, "hosts")
    four = dict.fromkeys((A.ip, "10.1.0.1", "10.1.0.2"), (SUBNET, True))
    assert addresses(whole) == four | dict.fromkeys(("fd00::b", "fd00::2"), (SUBNET_V6, True))
    subnet = one(whole, "subnets", subnet=SUBNET, cidr="10.1.0.0/24", registrar="", gateways="10.1.0.1", mtu="1450")
    assert subnet["neutron_subnets"] == "s1=10.1.0.0/24 s2=10.2.0.0/16"
    assert one(whole, "subnets", subnet=SUBNET_V6, cidr="fd00::/64")


def test_dnsmasq_is_found_with_other_paths_and_process_numbers_than_the_agents(network_node):
    """As when it runs in a container."""
    network_node.path(f"{FOLDER}/pid").write_text("1\n")
    network_node.run("mkdir", "/run/volume", "/run/empty")
    network_node.run("mount", "--bind", "/var/lib/neutron/dhcp", "/run/volume")
    with RemoteMachine(network_node, "switch", {"type": "dnsmasq", "directory": "/run/volume"}) as machine:
        whole = machine.whole()
    assert one(whole, "subnets", subnet=SUBNET, cidr="10.1.0.0/24")
    assert "10.1.0.2" in addresses(whole)
    with RemoteMachine(network_node, "switch", {"type": "dnsmasq", "directory": "/run/empty"}) as machine:
        assert FOLDER in one(machine.whole(), "hosts", unsure="ips")["unsure_why"]


def test_dnsmasq_as_registrar_binds_across_restarts(network_node):
    registrar = {"type": "dnsmasq", "registrar": True, "racks": ["r1"]}
    binding = rows("bare", ips=[{"subnet": SUBNET_V6, "ip": "fd00::50", "port": "p1"}])
    neutrons = rows("bare", ips=[{"subnet": SUBNET, "ip": A.ip, "port": "p2"}])
    with RemoteMachine(network_node, "switch", registrar) as machine:
        assert one(machine.whole(), "subnets", subnet=SUBNET, registrar="bare", racks="r1")
        machine.act("bind", binding)
        for action in ("bind", "unbind"):
            with pytest.raises(ActionFailed):
                machine.act(action, neutrons)
    network_node.run("dnsmasq", "--test", "--conf-file=/dev/null", f"--dhcp-hostsfile={FOLDER}/rollcall-hosts")
    with RemoteMachine(network_node, "switch", registrar) as machine:
        assert binding["ips"][0] in machine.whole()["ips"]
        assert not find(machine.whole(), "ips", witness="true")
        machine.change("unbind", **binding)
        assert "fd00::50" not in addresses(machine.whole())


def test_a_second_witness_names_the_registrar_and_binds_nothing(network_node):
    with RemoteMachine(network_node, "switch", {"type": "dnsmasq", "registrar": "net2"}) as machine:
        whole = machine.whole()
        with pytest.raises(ActionFailed):
            machine.act("bind", rows("bare", ips=[{"subnet": SUBNET, "ip": "10.1.0.50", "port": "p"}]))
    assert one(whole, "subnets", subnet=SUBNET, registrar="net2")
    assert find(whole, "ips", witness="true") == find(whole, "ips")


def test_service_ports_hold_router_and_floating_addresses(network_node):
    service_port(network_node, "qrouter-1", "qg-1", "10.1.0.3/24", "10.1.0.77/32")
    with RemoteMachine(network_node, "switch", {"type": "ovs"}) as machine:
        whole = machine.whole()
    assert one(whole, "ports")["port"] == some_uuid("tap-dhcp")
    held = dict.fromkeys(("10.1.0.3", "10.1.0.77"), (SUBNET, True))
    assert addresses(whole) == held | {"10.1.0.2": (SUBNET, False), "fd00::2": (SUBNET_V6, False)}


def test_a_hypervisor_holds_its_distributed_routers_floating_addresses(hv1):
    service_port(hv1, "fip-1", "fg-1", "10.1.0.3/24")
    hv1.run("ip", "-netns", "fip-1", "link", "add", "fpr-1", "up", "type", "veth", "peer", "name", "rfp-1")
    for change in (
        "link set rfp-1 up",
        "address add 169.254.1.1/31 dev fpr-1",
        "route add 10.1.0.78/32 via 169.254.1.0",
    ):
        hv1.run("ip", "-netns", "fip-1", *change.split())
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        assert addresses(machine.whole()) == dict.fromkeys(("10.1.0.3", "10.1.0.78"), (SUBNET, True))
    hv1.run("ip", "netns", "delete", "fip-1")


def test_tunnels_name_their_peers_by_one_of_their_aliases(hv1, hv2):
    tunnel = ("set", "interface", "vx", "type=vxlan", f"options:remote_ip={hv2.address}")
    hv1.run("ovs-vsctl", "add-port", "br-int", "vx", "--", *tunnel)
    hv2.run("ip", "link", "add", "vxlan-7", "type", "vxlan", "id", "7", "dstport", "4789")
    hv2.run("bridge", "fdb", "append", "00:00:00:00:00:00", "dev", "vxlan-7", "dst", hv1.address)
    seen = []
    for node in (hv1, hv2):
        with RemoteMachine(node, "hypervisor", {"type": "libvirt"}) as machine:
            seen.append(machine.whole())
    hv2.run("ip", "link", "delete", "vxlan-7")
    for own, other in (seen, reversed(seen)):
        assert one(own, "links", via="tunnel")["peer"] in one(other, "hosts")["aliases"].split()


def test_an_agent_that_does_not_read_the_guests_does_not_answer_for_their_machine(hv1):
    boot(hv1, A)
    with RemoteMachine(hv1, "switch", {"type": "ovs"}) as machine:
        assert "aliases" not in one(machine.whole(), "hosts")


@pytest.fixture
def ovn(bare):
    bare.run("mkdir", "/run/ovn")
    for side, port in (("nb", 6641), ("sb", 6642)):
        bare.run("ovsdb-tool", "create", f"/run/ovn/{side}.db", f"/usr/share/ovn/ovn-{side}.ovsschema")
        remotes = f"--remote=punix:/run/ovn/ovn{side}_db.sock", f"--remote=ptcp:{port}:{bare.address}"
        bare.start(side, "ovsdb-server", f"/run/ovn/{side}.db", *remotes, f"--unixctl=/run/ovn/{side}.ctl")
    bare.start("northd", "ovn-northd")
    wait_for("OVN", lambda: bare.run("ovn-nbctl", "ls-add", f"neutron-{NETWORK}") == "")
    options = bare.run("ovn-nbctl", "create", "DHCP_Options", "cidr=10.1.0.0/24", "options:router=10.1.0.1").strip()
    for command in (
        f"set DHCP_Options {options} external_ids:subnet_id=s1",
        f"lsp-add neutron-{NETWORK} {A.port} -- lsp-set-dhcpv4-options {A.port} {options}",
        f"lsp-add neutron-{NETWORK} open -- lsp-set-addresses open unknown",
        "set Logical_Switch_Port open external_ids:neutron\\:cidrs=10.1.0.40/24",
        "lr-add router -- lrp-add router lrp-g fa:16:3e:00:01:01 203.0.113.5/24",
        "ls-add neutron-public -- lsp-add neutron-public g -- lsp-set-addresses g router",
        "lsp-set-type g router -- lsp-set-options g router-port=lrp-g",
        f"lr-nat-add router dnat_and_snat 203.0.113.9 {A.ip}",
        f"lr-nat-add router dnat_and_snat 198.51.100.9 {A.ip}",
    ):
        bare.run("ovn-nbctl", *command.split())
    bare.run("ovn-nbctl", "--wait=sb", "lsp-set-addresses", A.port, f"{A.mac} {A.ip} 10.1.0.111")
    return bare


def test_the_northbound_database_is_a_witness(ovn):
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as machine:
        whole = machine.whole()
        with pytest.raises(ActionFailed):
            machine.act("bind", rows("bare", ips=[{"subnet": SUBNET, "ip": "10.1.0.50", "port": "p"}]))
        ovn.stop("nb")
        with pytest.raises(Blind):
            machine.scan()
    inside = dict.fromkeys((A.ip, "10.1.0.111", "10.1.0.40", "10.1.0.1"), (SUBNET, True))
    outside = dict.fromkeys(("203.0.113.5", "203.0.113.9"), ("public-v4", True))
    assert addresses(whole) == inside | outside | {"198.51.100.9": ("*", True)}
    assert one(whole, "ips", ip=A.ip, port=A.port, mac=A.mac)
    assert one(whole, "subnets", subnet=SUBNET, registrar="", neutron_subnets="s1=10.1.0.0/24")


def test_an_address_that_ovn_forwards_is_held(ovn):
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as machine:
        before = addresses(machine.whole())
        ovn.run("ovn-nbctl", "lb-add", "four", "203.0.113.20:2222", f"{A.ip}:22", "tcp")
        ovn.run("ovn-nbctl", "lb-add", "six", "[fd00::20]:80", "[fd00::b]:80", "tcp")
        ovn.run("ovn-nbctl", "lb-add", "whole", "fd00::21", "fd00::b")
        held = dict.fromkeys(("203.0.113.20", "fd00::20", "fd00::21"), ("*", True))
        assert addresses(machine.whole()) == before | held


def test_a_followed_northbound_database_reads_like_a_fresh_one_after_each_change(ovn):
    switch, awkward = f"neutron-{NETWORK}", json.dumps('}{"id":1}{')
    options = ovn.run("ovn-nbctl", "dhcp-options-list").strip()
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as follower:
        before = follower.whole()
        for change in (
            ("lsp-add", switch, "new", "--", "lsp-set-addresses", "new", f"{B.mac} {B.ip}"),
            ("set", "Logical_Switch_Port", A.port, f"external_ids:neutron\\:device_id={awkward}"),
            ("set", "DHCP_Options", options, "options:router=10.1.0.254"),
            ("lr-nat-add", "router", "dnat_and_snat", "203.0.113.10", B.ip),
            ("set", "Logical_Router_Port", "lrp-g", "networks=198.51.100.5/24"),
            ("lrp-del", "lrp-g"),
            ("lrp-add", "router", "lrp-g", "fa:16:3e:00:01:01", "203.0.113.6/24"),
            ("lsp-set-options", "new", "requested-chassis=hv8,hv9"),
            ("lsp-del", A.port),
            ("ls-del", "neutron-public"),
        ):
            ovn.run("ovn-nbctl", "--wait=sb", *change)
            ovn.run("ovn-nbctl", "--wait=sb", "sync")  # ovn-northd sets a port's `up` once it sees its own binding.
            followed = follower.whole()
            with RemoteMachine(ovn, "switch", {"type": "ovn"}) as fresh:
                assert before != followed == fresh.whole()
            before = followed
        ovn.run("ovn-sbctl", "chassis-add", "c7", "geneve", "192.0.2.77", "--", "set", "Chassis", "c7", "hostname=hv7")
        whole = follower.whole()
    assert [link["peer"] for link in find(whole, "links", via="chassis")] == ["hv7", "hv8", "hv9"]
    assert one(whole, "links", peer="hv7")["tunnel_ends"] == "192.0.2.77"
    assert "ovn" in one(whole, "hosts")["aliases"].split()


def test_a_monitor_over_tls_outlasts_probes_a_pause_and_a_restart(ovn):
    for step in ("init", "req+sign ovn"):
        ovn.run("sh", "-c", f"cd /run/ovn && ovs-pki --dir=/run/ovn/pki --log=/run/ovn/pki.log {step}")
    files = {"private_key": "ovn-privkey.pem", "certificate": "ovn-cert.pem", "ca_cert": "pki/switchca/cacert.pem"}
    files = {name: f"/run/ovn/{path}" for name, path in files.items()}

    def restart():
        ovn.stop("nb")
        options = [f"--{name.replace('_', '-')}={path}" for name, path in files.items()]
        remotes = "--remote=punix:/run/ovn/ovnnb_db.sock", "--remote=pssl:6641:127.0.0.1"
        ovn.start("nb", "ovsdb-server", "/run/ovn/nb.db", *remotes, *options, "--unixctl=/run/ovn/nb.ctl")
        wait_for("the server", lambda: ovn.run("ovn-nbctl", "ls-list"))

    restart()
    source = {"type": "ovn", "northbound": {"database": "ssl:127.0.0.1:1,ssl:127.0.0.1:6641"} | files}
    with RemoteMachine(ovn, "switch", source) as machine:
        whole = machine.whole()
        connection = ovn.run("ss", "-Htn", "state", "established", "dport", "6641")
        time.sleep(11)  # The server drops a client that leaves two probes unanswered.
        server = ovn.services["nb"].children()[0]
        server.suspend()
        with pytest.raises(Blind, match="slow to answer"):
            machine.scan()
        server.resume()
        assert machine.whole() == whole
        assert ovn.run("ss", "-Htn", "state", "established", "dport", "6641") == connection
        restart()
        ovn.run("ovn-nbctl", "lsp-del", A.port)
        assert A.ip not in addresses(machine.whole())


def test_the_northbound_database_as_registrar(ovn):
    def binding(ip, port):
        return rows("bare", ips=[{"subnet": SUBNET, "ip": ip, "port": port}])

    with RemoteMachine(ovn, "switch", {"type": "ovn", "registrar": True}) as machine:
        before = machine.whole()
        machine.act("bind", binding("10.1.0.50", "new port"))
        machine.act("bind", binding("10.1.0.50", "new port"))
        assert set(machine.whole()["ips"]) - set(before["ips"]) == set(binding("10.1.0.50", "new port")["ips"])
        assert "10.1.0.50" in ovn.run("ovn-nbctl", "lsp-get-addresses", as_uuid("new port"))
        for taken in ("10.1.0.50", A.ip, "10.1.0.1"):
            with pytest.raises(ActionFailed, match="taken"):
                machine.act("bind", binding(taken, "other"))
        with pytest.raises(ActionFailed, match="not Rollcall's"):
            machine.act("unbind", binding(A.ip, A.port))
        machine.change("unbind", **binding("10.1.0.50", "new port"))
        assert machine.whole() == before


def test_under_ovn_a_hypervisor_learns_networks_from_the_southbound_database(ovn, hv1):
    boot(hv1, A)
    hv1.run("ovs-vsctl", "clear", "port", A.tap, "other_config", "tag")
    source = {"type": "libvirt", "ovs": {"southbound": {"database": f"tcp:{ovn.address}:6642"}}}
    with RemoteMachine(hv1, "hypervisor", source) as machine:
        assert addresses(machine.whole()) == dict.fromkeys((A.ip, "10.1.0.111"), (SUBNET, False))
        ovn.run("ovn-nbctl", "lsp-add", f"neutron-{NETWORK}", B.port, A.port, "5")
        for guest in (A, B):
            ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-addresses", guest.port, f"{guest.mac} {guest.ip}")
        groups = "external_ids:neutron\\:security_group_ids=g1"
        ovn.run("ovn-nbctl", "--wait=sb", "set", "Logical_Switch_Port", A.port, groups)
        whole = machine.whole()
        assert addresses(whole) == dict.fromkeys((A.ip, B.ip), (SUBNET, False))
        assert one(whole, "ports", port=B.port, trunk_parent=A.port, vm=A.vm, mac=B.mac)
        assert one(whole, "ports", port=A.port, security_groups="g1", network_type="geneve")
        assert "unsure" not in one(whole, "hosts")
        machine.act("create", create_order("hv1", "v", "10.1.0.50"))
        assert as_uuid("port of v") in hv1.run("ovs-vsctl", "list", "interface")
    ovn.stop("sb")
    with RemoteMachine(hv1, "hypervisor", source) as machine:
        assert addresses(machine.whole(), port=A.port) == {A.ip: ("*", True)}
        assert one(machine.whole(), "hosts", unsure="ports")
    hv1.run("ovs-vsctl", "set", "open_vswitch", ".", f"external_ids:ovn-remote=tcp:{ovn.address}:6642")
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        whole = machine.whole()
    hv1.run("ovs-vsctl", "remove", "open_vswitch", ".", "external_ids", "ovn-remote")
    assert one(whole, "links", via="chassis", peer="ovn")
    assert one(whole, "hosts", unsure="ports")
