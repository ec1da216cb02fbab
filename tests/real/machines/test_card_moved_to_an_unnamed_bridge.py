"""A plain guest moves to a bridge that its host's `networks` does not name, and gets an address there."""

import pytest

from tests.machines.samples import NETWORK, Guest
from tests.outsider.small_cloud import setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import MAC, provision, roll_call

A = Guest(11)


def card(bridge):
    return f"<interface type='bridge'><mac address='{MAC}'/><source bridge='{bridge}'/></interface>"


@pytest.mark.parametrize("first", ["br-new", "br-old"])
def test_its_address_there_is_not_given_out(hv1, hv2, first):
    for node, bridge in ((hv1, "br-old"), (hv1, "br-new"), (hv2, "br-new")):
        if not node.path(f"/sys/class/net/{bridge}").exists():
            node.run("ip", "link", "add", bridge, "up", "type", "bridge")
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card(first)))
    virsh(hv1, "start", A.name)
    machines = {hv1: hypervisor(networks={"br-old": "staging"}), hv2: hypervisor(networks={"br-new": NETWORK})}
    site = Site(machines)
    with (site.folder / "backup/subnets.csv").open("a") as subnets:
        subnets.write("staging-v4,staging,10.1.0.0/24\n")  # Private networks often have one range.
    with site:
        with setting_up():
            virsh(hv1, "destroy", A.name)
            virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card("br-new")))
            virsh(hv1, "start", A.name)
            hv1.run("ip", "neigh", "replace", "10.1.0.77", "lladdr", MAC, "dev", "br-new")  # It has no system.
            roll_call(site)
        outcome = provision(site, ip="10.1.0.77").outcome
        hv1.run("ip", "neigh", "del", "10.1.0.77", "dev", "br-new")
        assert outcome == "refused"
