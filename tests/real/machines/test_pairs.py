"""Allowed address pairs, read from real OVN and iptables."""

import json
from pathlib import Path

import pytest

from rollcall.model.tables import gathered
from rollcall.openstack.repair.evidence import Evidence
from tests.machines.samples import NETWORK, SUBNET, Guest, addresses, one
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn

__all__ = ["ovn"]

A, VRRP, VIP = Guest(11), "00:00:5e:00:01:33", "10.1.0.9"
SECURITY = f"{A.mac} {A.ip} 10.1.0.111 10.244.0.0/16", f"{VRRP} {VIP}"


def under_ovn(ovn, hv1, port=6642):
    boot(hv1, A)
    hv1.run("ovs-vsctl", "clear", "port", A.tap, "other_config", "tag")
    source = {"type": "libvirt", "ovs": {"southbound": {"database": f"tcp:{ovn.address}:{port}"}}}
    return RemoteMachine(hv1, "hypervisor", source)


def test_a_hypervisor_follows_port_security(ovn, hv1):
    with under_ovn(ovn, hv1) as machine:
        machine.whole()
        ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-port-security", A.port, *SECURITY)
        whole = machine.whole()
        assert one(whole, "ports", allowed_ranges=f"10.244.0.0/16,{A.mac}", unclaimed=f"{VIP},{VRRP},flows")
        assert addresses(whole)[VIP] == (SUBNET, True)
        ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-port-security", A.port, SECURITY[0])
        port = one(machine.whole(), "ports", allowed_ranges=f"10.244.0.0/16,{A.mac}", exact_pairs="true")
        assert "unclaimed" not in port


def test_a_southbound_database_without_that_column_is_still_read(ovn, hv1):
    schema = json.loads(Path("/usr/share/ovn/ovn-sb.ovsschema").read_text())
    del schema["cksum"], schema["tables"]["Port_Binding"]["columns"]["port_security"]
    ovn.path("/run/ovn/old.ovsschema").write_text(json.dumps(schema))
    ovn.run("ovsdb-tool", "convert", "/run/ovn/sb.db", "/run/ovn/old.ovsschema", "/run/ovn/old.db")
    ovn.start("old", "ovsdb-server", "/run/ovn/old.db", f"--remote=ptcp:6643:{ovn.address}", "--unixctl=/run/ovn/o.ctl")
    wait_for("the server", lambda: ovn.run("ovsdb-client", "list-dbs", f"tcp:{ovn.address}:6643"))
    with under_ovn(ovn, hv1, 6643) as machine:
        whole = machine.whole()
    assert "exact_pairs" not in one(whole, "ports", network=NETWORK) and "unsure" not in one(whole, "hosts")


def test_the_northbound_database_gives_them_too(ovn):
    ovn.run("ovn-nbctl", "lsp-set-port-security", A.port, *SECURITY)
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as machine:
        assert one(machine.whole(), "ips", ip=A.ip)["pairs"] == f"{VIP},{VRRP} 10.244.0.0/16,{A.mac}"


def test_thousands_of_pairs_make_no_host_blind(ovn, hv1):
    many = [f"10.2.{n // 250}.{n % 250 + 1}" for n in range(3000)]
    ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-port-security", A.port, " ".join([A.mac, A.ip, *many]))
    with under_ovn(ovn, hv1) as machine:
        whole = machine.whole()
    assert addresses(whole).keys() >= set(many) and len(gathered(one(whole, "ports"), "unclaimed")) == len(many)
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as machine:
        assert len(gathered(one(machine.whole(), "ips", ip=A.ip), "pairs")) == len(many)
    machines = {hv1: hypervisor(ovs={"southbound": {"database": f"tcp:{ovn.address}:6642"}})}
    with Site(machines | {ovn: {"kind": "switch", "sources": [{"type": "ovn"}]}}) as site:
        site.run("export", "--format", "csv", "--out", site.folder / "export")
        evidence = Evidence(site.folder / "export")
    assert len(gathered(evidence.ports[A.port], "unclaimed")) == len(evidence.pairs[A.port].split()) == len(many)


@pytest.mark.parametrize("has_rules", [True, False])
def test_iptables_says_which_mac_goes_with_an_address(hv1, has_rules):
    boot(hv1, A)
    own = f"in_port={hv1.run('ovs-vsctl', 'get', 'interface', A.tap, 'ofport').strip()}"
    flows = [f"table=24,arp,{own},arp_spa={ip}" for ip in (A.ip, VIP)]
    flows += [f"table=24,icmp6,{own},icmp_type=136,nd_target=fe80::1"]
    flows += [f"table=25,{own},dl_src={mac}" for mac in (A.mac, VRRP)]
    hv1.run("ovs-ofctl", "add-flows", "br-int", "-", input="".join(f"{flow},actions=normal\n" for flow in flows))
    hv1.run("iptables", "-N", chain := f"neutron-openvswi-s{A.port[:10]}")
    for mac, ip in ((A.mac, A.ip), (VRRP, VIP)) * has_rules:
        hv1.run("iptables", "-A", chain, "-s", ip, "-m", "mac", "--mac-source", mac.upper(), "-j", "RETURN")
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        port = one(machine.whole(), "ports")
    hv1.run("sh", "-c", f"iptables -F {chain} && iptables -X {chain}")
    assert port["unclaimed"] == f"{VIP},{VRRP if has_rules else A.mac},flows"
    assert port.get("unpaired") == (None if has_rules else VRRP)


def test_a_port_says_which_kinds_of_qos_act_on_it(hv1):
    """Each is set as neutron's agent sets it."""
    boot(hv1, A)
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        assert "qos" not in one(machine.whole(), "ports", port=A.port)
        number = int(hv1.run("ovs-vsctl", "get", "Interface", A.tap, "ofport"))
        hv1.run("ovs-vsctl", "set", "Interface", A.tap, "ingress_policing_rate=1000")
        hv1.run("ovs-vsctl", "set", "Port", A.tap, "qos=@q", "--", "--id=@q", "create", "QoS", "type=linux-noop")
        hv1.run("ovs-ofctl", "-OOpenFlow13", "add-meter", "br-int", "meter=1,pktps,band=type=drop,rate=1000")
        for flow in (
            f"table=0,priority=65535,reg2=0,in_port={number},actions=mod_nw_tos:104",
            f"table=0,priority=200,reg4=0,in_port={number},actions=set_queue:1",
            f"table=58,dl_dst={A.mac},actions=meter:1",
        ):
            hv1.run("ovs-ofctl", "-OOpenFlow13" if "meter" in flow else "-OOpenFlow10", "add-flow", "br-int", flow)
        assert one(machine.whole(), "ports", port=A.port)["qos"].split() == [
            *("dscp", "egress-limit", "ingress-limit", "meter", "minimum-bandwidth")
        ]
