"""A running guest has volume `a` through a target with a name of the site's own, so only tgt can tell."""

import pytest

from tests.machines.samples import Guest
from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import HV1, tgt, tgtadm
from tests.real.machines.test_tgt_corners import with_tgt

__all__ = ["tgt"]
A, B, TARGET = Guest(11), Guest(12), "iqn.2020-01.example:web-data"


def serve(node):
    tgtadm(node, "new", "target", "--tid", "9", "-T", TARGET)
    tgtadm(node, "new", "logicalunit", "--tid", "9", "--lun", "1", "-b", "/run/volumes/volume-a")
    tgtadm(node, "bind", "target", "--tid", "9", "--initiator-name", HV1)


def define(hv, node, more=""):
    server = f"<host name='{node.address}' port='3260'/><initiator><iqn name='{HV1}'/></initiator>"
    source = f"<source protocol='iscsi' name='{TARGET}/1'>{server}</source>"
    disk = f"<disk type='network'><driver type='raw'/>{source}<target dev='vda'/>{more}</disk>"
    virsh(hv, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=disk))


@pytest.mark.parametrize("restarts", [False, True])
def test_its_volume_goes_to_no_second_vm(hv1, tgt, restarts):
    serve(tgt)
    define(hv1, tgt)
    virsh(hv1, "start", A.name)
    boot(hv1, B)  # A new VM's port needs another on its network.
    with with_tgt(hv1, tgt) as site:
        with setting_up():
            roll_call(site)
            assert provision(site, volume="a").outcome == "refused"
            if restarts:
                tgt.stop("tgtd")
                tgt.start("tgtd", "tgtd", "-f", "--iscsi", f"portal={tgt.address}:3260")
                wait_for("tgtd", lambda: tgtadm(tgt, "show", "target") == "")
            roll_call(site)
            site.wait_until_covered()
            roll_call(site)
        outcome = provision(site, volume="a").outcome
        with setting_up():
            assert virsh(hv1, "domstate", A.name).strip() == "running"
            if outcome == "created":  # Once its target is back, the first guest logs in again.
                serve(tgt)
                wait_for("two writers", lambda: tgtadm(tgt, "show", "target").count("IP Address") == 2, 90)
        assert outcome == "refused"
