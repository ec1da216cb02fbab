"""The logical port of a VM that Rollcall has built also lists an address that another guest has."""

import contextlib

import pytest

from tests.machines.samples import NETWORK, SUBNET, Guest
from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn
from tests.real.machines.test_plain_libvirt import provision, roll_call

__all__ = ["ovn"]
A, CONTESTED = Guest(11), "10.1.0.111"


@pytest.mark.parametrize("on_its_port", [False, True])
def test_the_vm_keeps_its_port_and_its_own_address(hv1, ovn, on_its_port):
    """In the control, the stale binding is on a port of no VM."""
    boot(hv1, A)
    southbound = {"southbound": {"database": f"tcp:{ovn.address}:6642"}}
    registrar = {"kind": "switch", "sources": [{"type": "ovn", "registrar": True}]}
    with Site({hv1: hypervisor(ovs=southbound), ovn: registrar}) as site:
        with setting_up():
            roll_call(site)
            made = provision(site, ip="10.1.0.50")
            assert made.outcome == "created", made
            change = made.port, f'addresses="{made.ports[0].mac} 10.1.0.50 {CONTESTED}"'
            if not on_its_port:
                ovn.run("ovn-nbctl", "lsp-add", f"neutron-{NETWORK}", "old")
                change = "old", f'addresses="02:00:00:00:00:01 {CONTESTED}"', "external_ids:rollcall\\:port=old"
            ovn.run("ovn-nbctl", "--wait=sb", "set", "Logical_Switch_Port", *change)
            roll_call(site)
            advice = "resolve", "ip", CONTESTED, "--subnet", SUBNET, "--keep", A.port
            wait_for("the conflict", lambda: " ".join(advice) in site.run("queue"))
        with contextlib.suppress(CommandFailed):  # To refuse would be right too.
            site.carry_out(*advice)
        shown = ovn.run("ovn-nbctl", "show")
        assert "10.1.0.50" in shown
        assert on_its_port or shown.count(CONTESTED) == 1
