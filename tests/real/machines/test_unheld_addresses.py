"""Addresses in use that a source reads past. `ROLLCALL_CONTROL=1` omits the triggers."""

import pytest

from tests.machines.samples import NETWORK, Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn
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


def test_nor_is_the_hosts_address_on_a_plain_bridge_and_the_cloud_is_still_complete(hv1):
    hv1.run("ip", "link", "add", "br7", "up", "type", "bridge")
    for address in ("10.1.0.2/24", "198.51.100.7/24", "2001:db8::7/64"):  # The backup has no subnet for the last two.
        hv1.run("ip", "address", "add", address, "dev", "br7")
    with Site({hv1: hypervisor(networks={"br7": NETWORK})}) as site:
        roll_call(site)
        assert site.ask("status")["cloud"] == "complete"
        assert [provision(site, ip=ip).outcome for ip in ("10.1.0.2", "10.1.0.3")] == ["refused", "created"]
