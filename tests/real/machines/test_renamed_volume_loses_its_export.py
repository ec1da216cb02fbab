"""A logical volume is renamed while tgt serves it to a running guest."""

import pytest

from tests.machines.samples import Guest
from tests.outsider.small_cloud import setting_up
from tests.real.machines.guests import boot
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import tgt, tgtadm
from tests.real.machines.test_tgt_corners import with_tgt

__all__ = ["tgt"]


@pytest.mark.parametrize("name", ["a", "shop-data"])
def test_it_goes_to_no_second_vm(hv1, tgt, name):
    boot(hv1, Guest(12))  # A new VM's port needs another on its network.
    with with_tgt(hv1, tgt) as site:
        with setting_up():
            roll_call(site)
            assert provision(site, volume="a").outcome == "created"
            if name != "a":
                tgt.run("lvrename", "cinder-volumes", "volume-a", f"volume-{name}")
                tgt.run("mv", "/run/volumes/volume-a", f"/run/volumes/volume-{name}")  # As udev does.
            roll_call(site)
        outcome = provision(site, volume=name).outcome
        assert (outcome, tgtadm(tgt, "show", "target").count("IP Address")) == ("refused", 1)
