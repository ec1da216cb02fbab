"""A stopped plain guest has an RBD volume as a device of its host, with a serial of the site's own."""

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.real.lab.ceph import start_ceph
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call

A, B = Guest(11), Guest(12)


@pytest.mark.parametrize("serial", ["disk-1", some_uuid("a serial")])
def test_its_volume_goes_to_no_second_vm(hv1, bare, serial):
    start_ceph(bare)
    bare.run("rbd", "create", "--size", "1G", "volumes/volume-data")
    source = "<source dev='/dev/rbd/volumes/volume-data'/>"  # As `rbd map` names it. A hook maps it at the start.
    disk = f"<disk type='block'><driver type='raw'/>{source}<target dev='vda'/><serial>{serial}</serial></disk>"
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=disk))
    boot(hv1, B)  # A new VM's port needs another on its network.
    volumes = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{bare.address}:6789"]}
    storage = {"kind": "storage", "sources": [{"type": "rbd", "pool": "volumes", "clients": {hv1.address: "hv1"}}]}
    with Site({hv1: hypervisor(volumes=volumes), bare: storage}) as site:
        roll_call(site)
        assert provision(site, volume="data").outcome == "refused"
