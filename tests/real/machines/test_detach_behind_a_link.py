"""See journal/bugs/detach-behind-a-link.md. `ROLLCALL_CONTROL=1` names the volume by its own path."""

import contextlib

from tests.machines.samples import Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.guests import virsh
from tests.real.machines.test_disks_by_other_names import DATA, file_disk, with_files
from tests.real.machines.test_plain_libvirt import roll_call, state

A, B = Guest(11), Guest(12)


def test_a_plan_can_end_the_double_attachment_of_a_volume_behind_a_link(hv1, bare):
    site, volume = with_files(hv1, bare)
    hv1.run("ln", "-s", volume, link := "/var/lib/libvirt/linked.img")
    for guest, path in ((A, volume if CONTROL else link), (B, volume)):
        virsh(hv1, "define", "/dev/stdin", input=guest.xml(version=None, interface="", disks=file_disk(path, "raw")))
    with site:
        with setting_up():
            roll_call(site)
            assert state(site, "volume", DATA) == "unknown"
            site.run("volume", "kind", "single", DATA)
        for keep in (B, A):
            with contextlib.suppress(CommandFailed):
                site.carry_out("resolve", "volume", DATA, "--keep", keep.vm)
        roll_call(site)
        assert state(site, "volume", DATA) == "live"
