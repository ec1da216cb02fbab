"""`plan stop` and its way back, for a guest whose saved definition has one of its devices under another name."""

import pytest

from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh
from tests.real.machines.test_stop_loses_hot_plugged_devices import DISK, STORAGE

ACCESS = {"protocol": "file", "source": "/run/volume-{volume}"}
EDITS = {"none": ("", ""), "target": ("dev='vdb'", "dev='vdc'"), "mac": (plain.mac(1), plain.mac(2))}


@pytest.mark.parametrize("edit", ["none", "target", "mac"])
def test_it_runs_again_with_one_disk_and_one_card(hv1, bare, edit):
    plain.wire(hv1)
    hv1.run("truncate", "--size=1M", "/run/volume-data")
    vm = plain.boot(hv1, 1, DISK + plain.card(1, "10.1.0.11"))
    virsh(hv1, "define", "/dev/stdin", input=virsh(hv1, "dumpxml", "--inactive", vm).replace(*EDITS[edit]))
    with plain.sealed(hv1, {}, others={bare: STORAGE}, volumes=ACCESS) as site:
        if edit != "mac":
            site.carry_out("plan", "stop", vm)
            assert virsh(hv1, "domstate", vm).strip() == "shut off"
            site.carry_out("plan", "start", vm)
        else:
            with pytest.raises(CommandFailed, match="saved definition has"):
                site.carry_out("plan", "stop", vm)
    xml = virsh(hv1, "dumpxml", "--inactive", vm)
    assert (virsh(hv1, "domstate", vm).strip(), xml.count("<disk "), xml.count("<interface ")) == ("running", 1, 1)
