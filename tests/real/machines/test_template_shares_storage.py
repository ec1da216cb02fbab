"""A template names writable storage otherwise than as a <disk>."""

import pytest

from tests.machines.samples import NETWORK
from tests.real.machines.cluster import Site
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import HV1, IQN, tgt, tgtadm

__all__ = ["tgt"]
FORMS = {
    "disk": "<disk type='network' device='lun'><driver type='raw'/>{}<target dev='sda' bus='scsi'/></disk>",
    "hostdev": "<hostdev mode='subsystem' type='scsi'>{}</hostdev>",
}


@pytest.mark.parametrize("form", ["disk", "hostdev"])
def test_two_vms_do_not_get_one_volume(hv1, tgt, form):
    tgtadm(tgt, "new", "target", "--tid", "4", "-T", f"{IQN}a")
    tgtadm(tgt, "new", "logicalunit", "--tid", "4", "--lun", "1", "-b", "/run/volumes/volume-a")
    tgtadm(tgt, "bind", "target", "--tid", "4", "--initiator-name", HV1)
    server = f"<host name='{tgt.address}' port='3260'/><initiator><iqn name='{HV1}'/></initiator>"
    device = FORMS[form].format(f"<source protocol='iscsi' name='{IQN}a/1'>{server}</source>")
    hv1.run("mkdir", "-p", "/run/templates")
    hv1.path("/run/templates/db.xml").write_text(f"<domain><devices>{device}</devices></domain>")
    storage = {"kind": "storage", "sources": [{"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}}]}
    with Site({hv1: hypervisor(networks={"br-int": NETWORK}, templates="/run/templates"), tgt: storage}) as site:
        roll_call(site)
        outcomes = [provision(site, template="db", project=project).outcome for project in ("ada", "bob")]
        assert tgtadm(tgt, "show", "target").count("IP Address") < 2, outcomes
