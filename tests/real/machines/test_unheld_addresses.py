"""Addresses in use that a source reads past. `ROLLCALL_CONTROL=1` omits the triggers."""

import pytest

from tests.machines.samples import NETWORK, Guest, one
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn
from tests.real.machines.test_odd_layouts import scan, shell
from tests.real.machines.test_plain_libvirt import card, front, provision, roll_call

__all__ = ["front", "ovn"]
A = Guest(11)


def test_the_address_of_a_logical_port_is_not_given_out_if_it_has_a_prefix_length(hv1, ovn):
    addresses = "02:00:00:00:00:09 10.1.0.9" + ("" if CONTROL else "/24")
    ovn.run("ovn-nbctl", "lsp-add", f"neutron-{NETWORK}", "web", "--", "lsp-set-addresses", "web", addresses)
    with setting_up():
        ovn.run("ovn-nbctl", "--wait=sb", "sync")
        assert "arp.tpa == 10.1.0.9 " in ovn.run("ovn-sbctl", "lflow-list")  # OVN answers for it.
    registrar = {"kind": "switch", "sources": [{"type": "ovn", "registrar": True}]}
    with Site({hv1: hypervisor(networks={"br-int": NETWORK}), ovn: registrar}) as site:
        roll_call(site)
        assert provision(site, ip="10.1.0.9").outcome == "refused"


@pytest.mark.usefixtures("front")
def test_the_own_address_of_a_libvirt_network_is_not_given_out(hv1):
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card()))
    virsh(hv1, "start", A.name)
    ip = "10.1.0.77" if CONTROL else "10.1.0.1"  # The guest's, or the bridge's.
    with Site({hv1: hypervisor(networks={"front": NETWORK})}) as site:
        roll_call(site)
        assert provision(site, ip=ip).outcome == "refused"


def test_what_ovn_keeps_back_is_not_given_out(hv1, ovn):
    kept = "other_config:exclude_ips=10.1.0.2..10.1.0.10 10.1.0.20"
    ovn.run("ovn-nbctl", "set", "Logical_Switch", f"neutron-{NETWORK}", kept)
    ovn.run("ovn-nbctl", "set", "Logical_Switch_Port", "open", "options:virtual-ip=10.1.0.21")
    ovn.run("ovn-nbctl", "lrp-add", "router", "lrp-in", "fa:16:3e:00:01:02", "10.1.0.1/24")
    ovn.run("ovn-nbctl", *f"lsp-add neutron-{NETWORK} in -- lsp-set-options in router-port=lrp-in".split())
    ovn.run("ovn-nbctl", "lr-route-add", "router", "172.16.0.0/12", "10.1.0.22")
    registrar = {"kind": "switch", "sources": [{"type": "ovn", "registrar": True}]}
    with Site({hv1: hypervisor(networks={"br-int": NETWORK}), ovn: registrar}) as site:
        roll_call(site)
        answers = [provision(site, ip=f"10.1.0.{last}") for last in (5, 20, 21, 22, 23)]
        assert [each.problem and each.problem.code for each in answers] == ["ip-invalid"] * 4 + [None]


@pytest.mark.usefixtures("front")
def test_nor_is_a_libvirt_networks_reservation_for_a_card_that_no_guest_here_has(hv1):
    with Site({hv1: hypervisor(networks={"front": NETWORK})}) as site:
        roll_call(site)
        assert [provision(site, ip=ip).outcome for ip in ("10.1.0.77", "10.1.0.78")] == ["refused", "created"]


def test_nor_is_the_hosts_address_on_a_plain_bridge_and_the_cloud_is_still_complete(hv1):
    hv1.run("ip", "link", "add", "br7", "up", "type", "bridge")
    for address in ("10.1.0.2/24", "198.51.100.7/24", "2001:db8::7/64"):  # The backup has no subnet for the last two.
        hv1.run("ip", "address", "add", address, "dev", "br7")
    with Site({hv1: hypervisor(networks={"br7": NETWORK})}) as site:
        roll_call(site)
        assert site.ask("status")["cloud"] == "complete"
        assert [provision(site, ip=ip).outcome for ip in ("10.1.0.2", "10.1.0.3")] == ["refused", "created"]


def test_a_tenants_route_keeps_back_no_block_of_the_external_subnet(ovn):
    ids = {"device_owner": "network:router_gateway", "cidrs": "203.0.113.5/24"}
    ovn.run(
        "ovn-nbctl", "set", "logical_switch_port", "g", *(f'external_ids:"neutron:{k}"="{v}"' for k, v in ids.items())
    )
    for route in ("203.0.113.0/25 10.1.0.9", "203.0.113.128/25 10.1.0.9", "0.0.0.0/0 203.0.113.1"):
        shell(ovn, f"ovn-nbctl lr-route-add router {route}")
    kept = one(scan(ovn, "switch", "ovn"), "subnets", network="public")["kept_back"]
    assert "203.0.113.1" in kept.split() and "-" not in kept
    shell(ovn, """ovn-nbctl remove logical_switch_port g external_ids '"neutron:device_owner"'""")
    assert "203.0.113.0-203.0.113.127" in one(scan(ovn, "switch", "ovn"), "subnets", network="public")["kept_back"]
