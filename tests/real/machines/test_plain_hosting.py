"""New VMs in a plain libvirt cloud whose hosts differ, as an independent tester (a model) met them."""

import uuid

import pytest

from rollcall.agent.machines.hypervisor.template import domain_name
from rollcall.model.machine import ActionFailed
from tests.machines.samples import DOMAIN, NETWORK, create_order, one, some_uuid
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_hypervisor import watch
from tests.real.machines.test_plain_cloud import write

OLD, MAC = some_uuid("tagged guest"), "52:54:00:00:00:01"


def site_of(nodes, source, **backup):
    site = Site({node: {"kind": "hypervisor", "sources": [{"type": "libvirt"} | source]} for node in nodes})
    hosts = [{"host": node.name, "kind": "hypervisor", "rack": "r1"} for node in nodes]
    write(site, {"hosts": hosts, "subnets": [{"subnet": "s", "network": NETWORK, "cidr": "10.1.0.0/24"}]} | backup)
    return site


def provision(site, *terms):
    """Its outcome, or why it failed."""
    try:
        answer = site.ask("provision", "--subnet", "s", "--vcpus", 1, "--ram-mb", 16, "--vm", uuid.uuid4(), *terms)
    except CommandFailed as error:
        return str(error)
    return answer["outcome"]


def test_no_vm_is_placed_on_a_host_that_lacks_the_bridge(hv1, hv2):
    """One bundle gives every host the same `networks`. Placement spreads VMs, so hv2 gets its turn."""
    hv1.run("ip", "link", "add", "br-only", "up", "type", "bridge")
    with site_of((hv1, hv2), {"networks": {"br-only": NETWORK}}) as site:
        site.seal()
        assert {provision(site) for _ in range(8)} == {"created"}


def test_each_host_wires_a_new_vm_to_the_bridge_that_it_has(hv1):
    hv1.run("ip", "link", "add", "br-new", "up", "type", "bridge")
    with watch(hv1, networks={"br-old": NETWORK, "br-new": NETWORK, "idle": "other"}) as machine:
        virsh(hv1, "net-define", "/dev/stdin", input="<network><name>idle</name></network>")
        assert one(machine.whole(), "hosts")["creates_on"] == NETWORK
        machine.act("create", create_order("hv1", "new", "10.1.0.50"))
        virsh(hv1, "net-undefine", "idle")
    assert "master br-new" in hv1.run("ip", "link")


def test_a_libvirt_network_puts_a_new_vm_on_a_tagged_vlan(hv1):
    hv1.run("ovs-vsctl", "add-br", "br-vlans", "--", "set", "bridge", "br-vlans", "datapath_type=netdev")
    wiring = "<bridge name='br-vlans'/><virtualport type='openvswitch'/><vlan><tag id='30'/></vlan>"
    network = f"<network><name>vlan30</name><forward mode='bridge'/>{wiring}</network>"
    virsh(hv1, "net-create", "/dev/stdin", input=network)
    with site_of((hv1,), {"networks": {"vlan30": NETWORK}}) as site:
        site.seal()
        assert provision(site) == "created"
    assert hv1.run("ovs-vsctl", "--bare", "--columns=name", "find", "port", "tag=30").count("tap") == 1


def test_a_qcow2_volume_is_given_only_on_the_operators_word(hv1):
    hv1.run("qemu-img", "create", "-f", "qcow2", "/run/volume-data", "1G")
    access, networks = {"protocol": "file", "source": "/run/volume-{volume}"}, {"br-int": NETWORK}
    order = create_order("hv1", "new", "10.1.0.50", volume="data")
    with watch(hv1, volumes=access, networks=networks) as machine, pytest.raises(ActionFailed, match="`format`"):
        machine.act("create", order)
    with watch(hv1, volumes=access | {"format": "qcow2"}, networks=networks) as machine:
        machine.act("create", order)
        assert machine.whole()["attachments"] == order["attachments"]
    assert "1073741824" in virsh(hv1, "domblkinfo", domain_name("new"), "sda")


def test_a_new_vm_joins_a_vlan_on_the_operators_word_and_not_on_the_backups(hv1):
    """The guest on VLAN 20 may have been moved there since the backup, from the network that this gives it."""
    hv1.run("ovs-vsctl", "add-br", "br-trunk", "--", "set", "bridge", "br-trunk", "datapath_type=netdev")
    wiring = "<source bridge='br-trunk'/><virtualport type='openvswitch'/><vlan><tag id='20'/></vlan>"
    card = f"<interface type='bridge'><mac address='{MAC}'/>{wiring}</interface>"
    xml = DOMAIN.format(engine="qemu", name="old", vm=OLD, metadata="", devices=card)
    virsh(hv1, "create", "/dev/stdin", input=xml)
    vms, ports = [{"vm": OLD, "host": "hv1"}], [{"port": "nic-1", "vm": OLD, "network": NETWORK, "mac": MAC}]
    with watch(hv1) as machine, pytest.raises(ActionFailed, match="BRIDGE:TAG"):
        machine.act("create", create_order("hv1", "new", "10.1.0.50"))
    networks = {"br-elsewhere:20": NETWORK, "br-trunk:20": NETWORK, "br-trunk:21": "other", "br-trunk": "untagged"}
    with site_of((hv1,), {"networks": networks}, vms=vms, ports=ports) as site:
        site.seal()
        assert provision(site) == "created"
    assert len(hv1.run("ovs-vsctl", "--bare", "--columns=name", "find", "port", "tag=20").split()) == 2
    hv1.run("ovs-vsctl", "add-port", "br-trunk", "gw20", "tag=20", "--", "set", "interface", "gw20", "type=internal")
    hv1.run("ip", "address", "add", "10.1.0.254/24", "dev", "gw20")
    with watch(hv1, networks=networks) as machine:
        assert [port[3] for port in machine.whole()["ports"]] == [NETWORK, NETWORK]
        assert one(machine.whole(), "ips", ip="10.1.0.254", role="gateway")
