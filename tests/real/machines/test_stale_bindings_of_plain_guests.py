"""A hypervisor with no VM of nova's loses OVN's southbound database, and its guest is then renumbered."""

import pytest

from tests.machines.samples import SUBNET, Guest
from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn
from tests.real.machines.test_plain_libvirt import roll_call, seal_if_asked, state

__all__ = ["ovn"]
A = Guest(11)


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_complete_cloud_has_the_present_address(hv1, ovn, is_cut):
    boot(hv1, A, version=None)
    southbound = {"southbound": {"database": f"tcp:{ovn.address}:6642"}}
    with Site({hv1: hypervisor(ovs=southbound), ovn: {"kind": "switch", "sources": [{"type": "ovn"}]}}) as site:
        with setting_up():
            roll_call(site)
            assert state(site, "ip", A.ip, "--subnet", SUBNET) == "live"
            seal_if_asked(site)
            wait_for("a complete cloud", lambda: site.ask("status")["cloud"] == "complete")
            if is_cut:
                ovn.run("ovs-appctl", "-t", "/run/ovn/sb.ctl", "ovsdb-server/remove-remote", f"ptcp:6642:{ovn.address}")
            ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-addresses", A.port, f"{A.mac} 10.1.0.60")
            roll_call(site)
        live = [ip for ip in (A.ip, "10.1.0.60") if state(site, "ip", ip, "--subnet", SUBNET) == "live"]
        assert live == ["10.1.0.60"] or (is_cut and site.ask("status")["cloud"] != "complete")
