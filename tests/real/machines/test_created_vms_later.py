"""What a VM that Rollcall made has gained since. `ROLLCALL_CONTROL=1` omits the triggers."""

import uuid

import pytest

from rollcall.model.requests import Provision
from tests.machines.samples import NETWORK, SUBNET, Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.ceph import start_ceph
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import MAC, card, front, provision, roll_call

__all__ = ["front"]
A = Guest(11)


def with_ceph(hv, ceph, *volumes):
    start_ceph(ceph)
    for volume in volumes:
        ceph.run("rbd", "create", "--size", "1G", f"volumes/volume-{volume}")
    access = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{ceph.address}:6789"]}
    storage = {"kind": "storage", "sources": [{"type": "rbd", "pool": "volumes", "clients": {hv.address: hv.name}}]}
    return Site({hv: hypervisor(volumes=access), ceph: storage})


def rbd_disk(ceph, volume, bus="virtio"):
    source = f"<source protocol='rbd' name='volumes/volume-{volume}'><host name='{ceph.address}' port='6789'/></source>"
    return f"<disk type='network'><driver type='raw'/>{source}<target dev='sdb' bus='{bus}'/></disk>"


def test_a_suspended_vm_that_rollcall_made_keeps_a_volume_that_was_attached_live(hv1, bare):
    vm = str(uuid.uuid4())
    boot(hv1, A)  # A new VM's port needs another on its network.
    with with_ceph(hv1, bare, "data") as site:
        with setting_up():
            assert provision(site, vm=vm).outcome == "created"
            lasting = ["--config"] if CONTROL else []
            virsh(hv1, "attach-device", vm, "/dev/stdin", "--live", *lasting, input=rbd_disk(bare, "data", "scsi"))
            roll_call(site)
            assert provision(site, volume="data").outcome == "refused"
            virsh(hv1, "managedsave", vm)
            roll_call(site)
            outcome = provision(site, volume="data").outcome
            virsh(hv1, "start", vm)
        assert (outcome, bare.run("rbd", "status", "volumes/volume-data").count("watcher=")) == ("refused", 1)


@pytest.mark.usefixtures("front")
def test_an_address_that_the_arp_cache_shows_on_a_vm_that_rollcall_made_is_not_given_out(hv1):
    vm = str(uuid.uuid4())
    with Site({hv1: hypervisor(networks={"front": NETWORK})}) as site:
        with setting_up():
            if CONTROL:
                virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card()))
                virsh(hv1, "start", A.name)
            else:
                assert provision(site, vm=vm, ip="10.1.0.50").outcome == "created"
            mac = MAC if CONTROL else virsh(hv1, "domiflist", vm).split()[-1]
            # These guests have no system that could answer.
            hv1.run("ip", "neigh", "add", "10.1.0.60", "lladdr", mac, "dev", "virbr7", "nud", "reachable")
            roll_call(site)
        assert provision(site, ip="10.1.0.60").outcome == "refused"


def test_a_new_store_knows_a_vms_request_although_its_port_is_gone(hv1):
    boot(hv1, A)
    with Site({hv1: hypervisor()}) as site, site.client() as client:
        request = Provision(request=client.new_request_id(), vm=str(uuid.uuid4()), vcpus=1, ram_mb=16, subnet=SUBNET)
        first = wait_for("the VM", lambda: (told := client.provision(request)).outcome == "created" and told)
    virsh(hv1, "destroy", request.vm)  # These guests have no system that could let go of a card.
    kind = virsh(hv1, "domiflist", request.vm).split()[-4]
    virsh(hv1, "detach-interface", request.vm, kind, "--config")
    virsh(hv1, "start", request.vm)
    with Site({hv1: hypervisor()}) as site, site.client() as client:
        again = wait_for("an outcome", lambda: (told := client.provision(request)).outcome != "uncertain" and told)
        assert (again.outcome, again.port, again.ip) == ("created", first.port, first.ip)
