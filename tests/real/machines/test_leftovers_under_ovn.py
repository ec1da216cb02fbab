"""See journal/bugs/leftovers-behind-a-foreign-one.md. `ROLLCALL_CONTROL=1` leaves no stale port of neutron's."""

import contextlib

from tests.machines.samples import Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn
from tests.real.machines.test_plain_libvirt import provision, roll_call

__all__ = ["ovn"]


def test_rollcalls_own_leftover_is_removed_beside_one_of_neutrons(hv1, ovn):
    boot(hv1, Guest(11))
    if CONTROL:
        ovn.run("ovn-nbctl", "lsp-del", "open")  # It has 10.1.0.40, and is on no host.
    with Site({hv1: hypervisor(), ovn: {"kind": "switch", "sources": [{"type": "ovn", "registrar": True}]}}) as site:
        with setting_up():
            roll_call(site)
            assert provision(site, vm="brief", ip="10.1.0.50").outcome == "created"
            site.carry_out("plan", "delete", "brief")
            roll_call(site)
            assert "10.1.0.50" in site.run("queue")
        with contextlib.suppress(CommandFailed):
            site.carry_out("plan", "leftovers")
        assert "10.1.0.50" not in ovn.run("ovn-nbctl", "show")
