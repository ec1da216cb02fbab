"""`link-down` and `link-up` of a card on a libvirt network."""

import pytest

from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh

NETWORKS = {
    "own-bridge": "<ip address='10.1.0.1' prefix='24'/>",
    "hosts-bridge": "<forward mode='bridge'/><bridge name='br-front'/>",
    "open-vswitch": "<forward mode='bridge'/><bridge name='br-vlans'/><virtualport type='openvswitch'/>",
}
CARD = f"<interface type='network'><mac address='{plain.mac(1)}'/><source network='front'/></interface>"


@pytest.mark.parametrize("kind", ["own-bridge", "hosts-bridge", "open-vswitch"])
def test_the_link_goes_down_and_up_and_the_card_stays_on_its_network(hv1, kind):
    plain.wire(hv1)
    hv1.run("ovs-vsctl", "--may-exist", "add-br", "br-vlans", "--", "set", "bridge", "br-vlans", "datapath_type=netdev")
    with plain.network(hv1, "front", NETWORKS[kind]):
        vm, failure = plain.boot(hv1, 1, CARD), ""
        with plain.sealed(hv1, {}, "front") as site:
            (port,) = site.ask("list", "port")["readings"]
            try:
                for action in ("link-down", "link-up"):
                    site.carry_out("plan", action, port["id"])
            except CommandFailed as error:
                failure = str(error)
        assert (failure, "<source network='front'" in virsh(hv1, "dumpxml", vm)) == ("", True)
