"""See journal/bugs/unplug-a-subport.md. `ROLLCALL_CONTROL=1` gives the subport a MAC of its own."""

import json

import pytest

from tests.machines.samples import NETWORK, Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import roll_call, state

A, B = Guest(11), Guest(12)
SUBPORT = some_uuid("subport")


def patch(node, trunk, names, port, mac, tag, network):
    """The pair of patch ports by which neutron's agent joins a trunk's parent or subport to br-int."""
    inner, outer = (f"{name}-{port[:11]}" for name in names)
    ids = [f"external_ids:iface-id={port}", f"external_ids:attached-mac={json.dumps(mac)}"]
    for bridge, name, peer in ((trunk, outer, inner), ("br-int", inner, outer)):
        kind = ("type=patch", f"options:peer={peer}")
        node.run("ovs-vsctl", "add-port", bridge, name, "--", "set", "interface", name, *kind, *ids)
    node.run("ovs-vsctl", "set", "port", inner, f"tag={tag}", f"other_config:net_uuid={network}")


def boot_with_trunk(node, guest, subports_mac):
    trunk = f"tbr-{guest.port[:10]}"
    virsh(node, "define", "/dev/stdin", input=guest.xml())
    virsh(node, "start", guest.name)
    node.run("ovs-vsctl", "add-br", trunk, "--", "set", "bridge", trunk, "datapath_type=netdev")
    ids = [f"external_ids:iface-id={guest.port}", f"external_ids:attached-mac={json.dumps(guest.mac)}"]
    node.run("ovs-vsctl", "add-port", trunk, guest.tap, "--", "set", "interface", guest.tap, *ids)
    patch(node, trunk, ("tpi", "tpt"), guest.port, guest.mac, 7, NETWORK)
    patch(node, trunk, ("spi", "spt"), SUBPORT, subports_mac, 8, some_uuid("back"))


def test_an_approved_unplug_of_a_subport_leaves_the_trunks_parent(hv1, hv2):
    """The subport has moved from A's trunk to B's, and hv1 has kept its patch ports."""
    mac = "fa:16:3e:00:00:99" if CONTROL else A.mac
    boot_with_trunk(hv1, A, mac)
    boot_with_trunk(hv2, B, mac)
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        with setting_up():
            roll_call(site)
            assert (state(site, "port", A.port), state(site, "port", SUBPORT)) == ("live", "unknown")
        with pytest.raises(CommandFailed, match="no way to unplug"):
            site.carry_out("resolve", "port", SUBPORT, "--keep", "hv2")
        assert A.mac in virsh(hv1, "dumpxml", "--inactive", A.name)
