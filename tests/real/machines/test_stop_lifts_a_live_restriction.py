"""`plan stop` and its way back, for a guest that an administrator has restricted while it ran."""

import contextlib
import re

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh

RESTRICTIONS = {
    "link": ("<filterref", "<link state='down'/><filterref", "state='down'"),
    "filter": ("filter='site'", "filter='quarantine'", "quarantine"),
}


@pytest.mark.parametrize("how", ["--persistent", "--live"])
@pytest.mark.parametrize("what", RESTRICTIONS)
def test_a_restricted_card_stays_so(hv1, what, how):
    old, new, sign = RESTRICTIONS[what]
    with setting_up():
        plain.wire(hv1)
        if "quarantine" not in virsh(hv1, "nwfilter-list"):
            virsh(hv1, "nwfilter-define", "/dev/stdin", input="<filter name='quarantine' chain='root'/>")
        vm = plain.boot(hv1, 1, plain.card(1, "10.1.0.11"))
        card = re.search("<interface.*</interface>", virsh(hv1, "dumpxml", vm), re.DOTALL)[0]
        virsh(hv1, "update-device", vm, "/dev/stdin", how, input=card.replace(old, new))
        assert sign in virsh(hv1, "dumpxml", vm)
    with plain.sealed(hv1, {}) as site, contextlib.suppress(CommandFailed):  # To refuse the stop is right as well.
        site.carry_out("plan", "stop", vm)
        plain.wait_until_complete(site)
        site.carry_out("plan", "start", vm)
    assert (virsh(hv1, "domstate", vm).strip(), sign in virsh(hv1, "dumpxml", vm)) == ("running", True)


@pytest.mark.parametrize("how", ["--persistent", "--live"])
def test_a_disk_that_was_made_read_only_stays_so(hv1, how):
    disk = "<disk type='file'><driver type='raw'/><source file='/run/evidence'/><target dev='sdb' bus='scsi'/></disk>"
    with setting_up():
        plain.wire(hv1)
        hv1.run("truncate", "--size=1M", "/run/evidence")
        vm = plain.boot(hv1, 1, f"<controller type='scsi' model='virtio-scsi'/>{disk}")
        virsh(hv1, "detach-disk", vm, "sdb", how)
        virsh(hv1, "attach-device", vm, "/dev/stdin", how, input=disk.replace("</disk>", "<readonly/></disk>"))
    with plain.sealed(hv1, {}) as site, contextlib.suppress(CommandFailed):
        site.carry_out("plan", "stop", vm)
        plain.wait_until_complete(site)
        site.carry_out("plan", "start", vm)
    assert (virsh(hv1, "domstate", vm).strip(), "<readonly/>" in virsh(hv1, "dumpxml", vm)) == ("running", True)
