"""Hosts with libvirt and no cloud, through a real store and agents. `ROLLCALL_CONTROL=1` omits the triggers."""

import json
import subprocess
import uuid

import pytest

from rollcall.model.ids import as_uuid
from rollcall.model.requests import Provision
from tests.machines.samples import NETWORK, SUBNET, Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.ceph import start_ceph
from tests.real.lab.hypervisor import start_libvirt
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site, seal_if_asked
from tests.real.machines.guests import boot, daemon, migrate, virsh, wait_until_ended
from tests.real.machines.test_agent import hypervisor

A, B = Guest(11), Guest(12)
MAC = "52:54:00:00:00:07"


@pytest.fixture
def front(hv1):
    """A libvirt network whose DHCP server keeps 10.1.0.77 for MAC."""
    dhcp = f"<dhcp><range start='10.1.0.100' end='10.1.0.110'/><host mac='{MAC}' ip='10.1.0.77'/></dhcp>"
    network = f"""<network><name>front</name><bridge name='virbr7'/><dns enable='no'/>
        <ip address='10.1.0.1' prefix='24'>{dhcp}</ip></network>"""
    virsh(hv1, "net-create", "/dev/stdin", input=network)
    yield
    virsh(hv1, "net-destroy", "front")


def card(mac=MAC, network="front"):
    return f"<interface type='network'><mac address='{mac}'/><source network='{network}'/></interface>"


def provision(site, **terms):
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 16, "subnet": SUBNET} | terms
    seal_if_asked(site)
    with site.client() as client:
        return client.provision(Provision(**wish))


def roll_call(site):
    for _ in range(2):
        site.run("call")


def state(site, *what):
    return site.ask("get", *what)["state"]


def test_a_plain_guest_leaves_provisioning_open(hv1, front):
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="" if CONTROL else card()))
    virsh(hv1, "start", A.name)
    with Site({hv1: hypervisor(networks={"front": NETWORK})}) as site:
        roll_call(site)
        assert provision(site, ip="10.1.0.50").outcome == "created"


def test_the_address_of_a_card_added_to_a_created_vm_is_not_free(hv1, front):
    with Site({hv1: hypervisor(networks={"front": NETWORK})}) as site:
        if CONTROL:
            virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=""))
            virsh(hv1, "start", A.name)
            vm = A.vm
        else:
            vm = str(uuid.uuid4())
            with setting_up():
                assert provision(site, vm=vm, ip="10.1.0.50").outcome == "created"
        virsh(hv1, "attach-device", as_uuid(vm), "/dev/stdin", "--live", "--config", input=card())
        roll_call(site)
        assert state(site, "ip", "10.1.0.77", "--subnet", SUBNET) != "absent"


def test_a_new_vm_gets_its_promised_address_on_a_libvirt_network_named_by_its_bridge(hv1, front):
    with Site({hv1: hypervisor(networks={"front" if CONTROL else "virbr7": NETWORK})}) as site:
        outcome = provision(site, ip="10.1.0.50").outcome
        assert outcome == "refused" or "10.1.0.50" in virsh(hv1, "net-dumpxml", "front")


def test_a_suspended_vm_keeps_the_address_of_a_card_that_was_plugged_in_live(hv1):
    boot(hv1, B)  # A new VM's port needs another on its network.
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=""))
    virsh(hv1, "start", A.name)
    routed = f"""<interface type='ethernet'><mac address='{MAC}'/><model type='virtio'/>
        <source><ip address='10.1.0.1' peer='10.1.0.77' prefix='32'/></source></interface>"""
    virsh(hv1, "attach-device", A.name, "/dev/stdin", "--live", input=routed)
    if not CONTROL:
        virsh(hv1, "managedsave", A.name)
    try:
        with Site({hv1: hypervisor()}) as site:
            outcome = provision(site, ip="10.1.0.77").outcome
    finally:
        if not CONTROL:
            virsh(hv1, "start", A.name)
    with setting_up():
        assert "10.1.0.77" in virsh(hv1, "dumpxml", A.name)
    assert outcome == "refused"


def test_the_volume_under_a_stopped_vms_overlay_is_not_given_out(hv1, bare):
    start_ceph(bare)
    bare.run("rbd", "create", "--size", "1G", "volumes/volume-data")
    server = [{"host": bare.address, "port": "6789"}]
    base = {"file": {"driver": "rbd", "pool": "volumes", "image": "volume-data", "server": server}}
    overlay = ("-f", "qcow2", "-u", "-F", "raw", "-b", f"json:{json.dumps(base)}", "/run/overlay", "1G")
    hv1.run("qemu-img", "create", *overlay)
    disk = "<disk type='file'><driver type='qcow2'/><source file='/run/overlay'/><target dev='vdb'/></disk>"
    boot(hv1, A, disks=disk)
    boot(hv1, B)
    volumes = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{bare.address}:6789"]}
    storage = {"kind": "storage", "sources": [{"type": "rbd", "pool": "volumes", "clients": {hv1.address: "hv1"}}]}
    with Site({hv1: hypervisor(volumes=volumes), bare: storage}) as site:
        with setting_up():
            assert "backing-store" in site.run("list", "attachment")
        if not CONTROL:
            virsh(hv1, "destroy", A.name)
        roll_call(site)
        assert provision(site, volume="data").outcome == "refused"


def test_a_vm_that_came_back_while_the_agent_was_down_is_no_leftover(hv1, hv2):
    boot(hv1, A)
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        subprocess.run(migrate(hv1, hv2, A), check=True)
        roll_call(site)
        if not CONTROL:
            hv1.stop("agent")
        subprocess.run(migrate(hv2, hv1, A), check=True)
        if CONTROL:
            roll_call(site)
            hv1.stop("agent")
        virsh(hv1, "destroy", A.name)  # With the next three lines, as at the host's reboot.
        daemon(hv1, "libvirtd").kill()
        wait_until_ended(hv1, "libvirtd")
        start_libvirt(hv1)
        site.start_agent(hv1)
        wait_for("the agent", lambda: site.run("call") and site.ask("status")["hosts"].get("covered") == 2)
        roll_call(site)
        assert site.ask("get", "vm", A.vm)["fields"]["power"] == "stopped"
