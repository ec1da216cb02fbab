"""A running VM has an RBD image open that the pool's agent leaves out."""

import pytest

from tests.machines.samples import Guest
from tests.outsider.small_cloud import setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import roll_call, state
from tests.real.machines.test_storage import POOL, ceph

__all__ = ["ceph"]
A = Guest(11)


@pytest.mark.parametrize("volume", ["db.main", "db.base", "trashed"])
def test_its_volume_is_not_absent(hv1, ceph, volume):
    ceph.run("rbd", "create", "--size", "1G", image := f"volumes/volume-{volume}")
    source = f"<source protocol='rbd' name='{image}'><host name='{ceph.address}' port='6789'/></source>"
    boot(hv1, A, disks=f"<disk type='network'><driver type='raw'/>{source}<target dev='vda'/></disk>")
    if volume == "trashed":
        ceph.run("rbd", "trash", "mv", image)
    with Site({hv1: hypervisor(), ceph: {"kind": "storage", "sources": [POOL]}}) as site:
        with setting_up():
            roll_call(site)
            assert virsh(hv1, "domstate", A.name).strip() == "running"
        assert state(site, "volume", volume) != "absent"
        assert ("in_trash" in str(site.ask("get", "volume", volume))) == (volume == "trashed")
