"""The disk of a VM that Rollcall has built is pointed at a volume of a faster pool, and keeps its serial."""

import re

import pytest

from rollcall.model.requests import Provision
from tests.machines.samples import NETWORK, SUBNET
from tests.outsider.small_cloud import setting_up
from tests.real.lab.ceph import ceph, start_ceph
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import POOL


@pytest.mark.parametrize("keeps_serial", [False, True])
def test_that_volume_goes_to_no_second_vm(hv1, bare, keeps_serial):
    start_ceph(bare)
    ceph(bare, "osd", "pool", "create", "fast", "8")
    for image in ("volumes/volume-old", "fast/volume-new"):
        bare.run("rbd", "create", "--size", "1G", image)
    volumes = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{bare.address}:6789"]}
    storage = {"kind": "storage", "sources": [POOL, POOL | {"pool": "fast"}]}
    with Site({hv1: hypervisor(volumes=volumes, networks={"br-int": NETWORK}), bare: storage}) as site:
        with setting_up():
            roll_call(site)
            made = provision(site, volume="old")
            assert made.outcome == "created", made
            virsh(hv1, "destroy", made.vm)
            xml = virsh(hv1, "dumpxml", made.vm).replace("volumes/volume-old", "fast/volume-new")
            virsh(hv1, "define", "/dev/stdin", input=xml if keeps_serial else re.sub("<serial>.*</serial>", "", xml))
            roll_call(site)
        with site.client() as client:
            assert client.reserve(Provision(vcpus=1, ram_mb=16, subnet=SUBNET, volume="new")).outcome == "refused"
