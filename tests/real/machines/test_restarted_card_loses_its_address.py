"""A running guest's card has no filter, and keeps its MAC through a restart. Then the operator runs `release --all`."""

import pytest

from tests.real.lab.nodes import wait_for
from tests.real.machines import plain
from tests.real.machines.guests import virsh

IP = "10.1.0.40"
SWITCHED = "<virtualport type='openvswitch'/>"
WIRINGS = {"bridge": f"<source bridge='br-vlans'/>{SWITCHED}", "network": "<source network='front'/>"}


def outcome_after_a_release(site):
    for _ in range(2):  # What the first call shows to have left needs another.
        plain.wait_until_complete(site)
    site.run("release", "--all")
    return plain.provision(site, ip=IP).outcome


@pytest.mark.parametrize("kind", ["bridge", "network"])
def test_an_address_that_was_heard_from_it_is_not_given_out(hv1, kind):
    hv1.run("ovs-vsctl", "--may-exist", "add-br", "br-vlans", "--", "set", "bridge", "br-vlans", "datapath_type=netdev")
    with plain.network(hv1, "front", f"<forward mode='bridge'/><bridge name='br-vlans'/>{SWITCHED}"):
        vm = plain.boot(hv1, 1, f"<interface type='{kind}'><mac address='{plain.mac(1)}'/>{WIRINGS[kind]}</interface>")
        with plain.sealed(hv1, {}, "front") as site:
            # This guest has no system that could answer.
            hv1.run("ip", "neighbour", "replace", IP, "lladdr", plain.mac(1), "dev", "br-vlans")
            wait_for("its hold", lambda: site.ask("get", "ip", IP, "--subnet", "public")["state"] == "reserved")
            hv1.run("ip", "neighbour", "delete", IP, "dev", "br-vlans")
            virsh(hv1, "destroy", vm)
            virsh(hv1, "start", vm)
            assert outcome_after_a_release(site) == "refused"


@pytest.mark.parametrize("change", ["none", "model"])
def test_the_address_that_it_was_built_with_is_not_given_out(hv1, change):
    plain.wire(hv1)
    with plain.sealed(hv1, {}) as site:
        made = plain.provision(site, ip=IP)
        virsh(hv1, "destroy", made.vm)
        if change == "model":
            card = "bridge", "br-front", "--mac", made.ports[0].mac, "--model", "e1000"
            virsh(hv1, "detach-interface", made.vm, "bridge", "--config")
            virsh(hv1, "attach-interface", made.vm, *card, "--config")
        virsh(hv1, "start", made.vm)
        assert outcome_after_a_release(site) == "refused"
