"""Under OVN, the port of a VM that Rollcall has built gains a second address."""

import pytest

from rollcall.model.ids import as_uuid
from tests.machines.samples import SUBNET
from tests.outsider.small_cloud import setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import ovn
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

__all__ = ["ovn"]


@pytest.mark.parametrize("first", ["10.1.0.51", "10.1.0.50"])
def test_the_second_address_is_live_and_in_the_feed(hv1, ovn, first):
    """The control replaces the first address too."""
    southbound = {"southbound": {"database": f"tcp:{ovn.address}:6642"}}
    registrar = {"kind": "switch", "sources": [{"type": "ovn", "registrar": True}]}
    with Site({hv1: hypervisor(ovs=southbound), ovn: registrar}) as site:
        with setting_up():
            roll_call(site)
            made = provision(site, ip="10.1.0.50")
            assert made.outcome == "created", made
            addresses = f"{made.ports[0].mac} {first} 10.1.0.60"
            ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-addresses", as_uuid(made.port), addresses)
            roll_call(site)
        assert "10.1.0.60" in site.run("changes")
        assert state(site, "ip", "10.1.0.60", "--subnet", SUBNET) == "live"
