"""See journal/bugs/detach-beside-a-dark-node.md. The storage node cannot see the volume's kind, as with RBD and tgt."""

import tempfile

import pytest

from tests.machines.samples import Guest
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.guests import virsh
from tests.real.machines.test_disks_by_other_names import DATA, file_disk
from tests.real.machines.test_images_misjudged import with_volumes_at
from tests.real.machines.test_plain_libvirt import roll_call, state

A, B = Guest(11), Guest(12)


@pytest.mark.parametrize("mark", ["", "<shareable/>"], ids=["unmarked", "one is shareable"])
def test_a_double_attachment_is_resolved_only_on_the_operators_word(hv1, bare, mark):
    folder = tempfile.mkdtemp()
    hv1.run("truncate", "-s", "1G", volume := f"{folder}/volume-{DATA}")
    disk = file_disk(volume, "raw")
    for guest, disks in ((A, disk.replace("</disk>", f"{mark}</disk>")), (B, disk)):
        virsh(hv1, "define", "/dev/stdin", input=guest.xml(version=None, interface="", disks=disks))
    with with_volumes_at(hv1, bare, f"{folder}/volume-{{volume}}", unseen="multiattach") as site:
        roll_call(site)
        assert state(site, "volume", DATA) == "unknown"
        with pytest.raises(CommandFailed, match="single-attach"):
            site.carry_out("resolve", "volume", DATA, "--keep", A.vm)
        if mark:
            site.carry_out("plan", "detach", B.vm, "--volume", DATA)
        else:
            site.ask("volume", "kind", "single", DATA)
            site.carry_out("resolve", "volume", DATA, "--keep", A.vm)
        roll_call(site)
        assert state(site, "volume", DATA) == "live"
