"""See journal/bugs/target-with-two-units.md. `ROLLCALL_CONTROL=1` gives each volume a target of its own."""

import contextlib

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.guests import virsh
from tests.real.machines.test_plain_libvirt import roll_call, state
from tests.real.machines.test_storage import HV1, tgt, tgtadm
from tests.real.machines.test_tgt_corners import with_tgt

__all__ = ["tgt"]
A = Guest(11)
ROOT, DATA = some_uuid("root"), some_uuid("data")


def serve(node, volume, target, unit):
    """Returns the disk that reaches it."""
    name, path = f"iqn.2020-01.org.example:store{target}", f"/run/volumes/volume-{volume}"
    node.run("lvcreate", "-an", "-Zn", "-L", "8M", "-n", f"volume-{volume}", "cinder-volumes")
    node.run("truncate", "-s", "8M", path)
    if unit == 1:
        tgtadm(node, "new", "target", "--tid", target, "-T", name)
        tgtadm(node, "bind", "target", "--tid", target, "--initiator-name", HV1)
    tgtadm(node, "new", "logicalunit", "--tid", target, "--lun", unit, "-b", path)
    server = f"<host name='{node.address}' port='3260'/><initiator><iqn name='{HV1}'/></initiator>"
    source = f"<source protocol='iscsi' name='{name}/{unit}'>{server}</source><serial>{volume}</serial>"
    return f"<disk type='network'><driver type='raw'/>{source}<target dev='vd{'ab'[volume == DATA]}'/></disk>"


def starts(node):
    with contextlib.suppress(CommandFailed):
        virsh(node, "start", A.name)
        virsh(node, "destroy", A.name)
        return True
    return False


@pytest.mark.parametrize("goal", ["leftovers", "detach"])
def test_ending_one_volumes_export_leaves_the_other_on_its_target(hv1, tgt, goal):
    root, data = serve(tgt, ROOT, 1, 1), serve(tgt, DATA, *((2, 1) if CONTROL else (1, 2)))
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=root + data * (goal == "detach")))
    with with_tgt(hv1, tgt) as site:
        with setting_up():
            assert starts(hv1)
            roll_call(site)
            assert state(site, "volume", ROOT) == "live"
            plan, terms = site.folder / "plan.json", (A.vm, "--volume", DATA) if goal == "detach" else ()
            with contextlib.suppress(CommandFailed):  # A refusal does no harm.
                site.run("plan", goal, *terms, "--out", plan)
                assert ROOT not in plan.read_text()
                site.run("approve", plan, "--yes")
                site.run("apply", plan)
        assert starts(hv1), tgtadm(tgt, "show", "target")
