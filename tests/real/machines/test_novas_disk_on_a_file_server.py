"""`ROLLCALL_CONTROL=1` keeps the VM's own disk on its host."""

import pytest

from tests.outsider.small_cloud import CONTROL
from tests.real.machines.test_disks_by_other_names import DATA, is_given_out
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_images_misjudged import overlay_on, with_volumes_at

__all__ = ["mounted"]


@pytest.mark.usefixtures("mounted")
def test_the_base_of_a_stopped_vms_own_disk_is_not_given_out(hv1, bare):
    site = with_volumes_at(hv1, bare, f"{MOUNT}/volume-{{volume}}")
    hv1.run("truncate", "-s", "1G", volume := f"{MOUNT}/volume-{DATA}")
    assert not is_given_out(site, hv1, overlay_on(hv1, volume, "/run/disk" if CONTROL else f"{MOUNT}/disk"))
