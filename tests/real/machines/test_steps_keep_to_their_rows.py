"""An approved step changes what it names and nothing else, or fails with nothing changed."""

import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import Guest
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_plain_libvirt import roll_call
from tests.real.machines.test_storage import HV1, RemoteMachine, export, exports, rows, tgt, tgtadm, watch_targets
from tests.real.machines.test_target_with_two_units import DATA, ROOT, serve
from tests.real.machines.test_tgt_corners import with_tgt

__all__ = ["tgt"]
A = Guest(11)


def test_the_agent_refuses_to_unplug_a_subport_with_its_parents_mac(hv1):
    boot(hv1, A)
    subport = {"port": "sub", "vm": A.vm, "mac": A.mac, "trunk_parent": A.port}
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine, pytest.raises(ActionFailed, match="subport"):
        machine.act("unplug", rows("hv1", ports=[subport]))
    assert A.mac in virsh(hv1, "dumpxml", "--inactive", A.name)


def test_the_agent_leaves_an_access_list_that_two_volumes_share(tgt):
    serve(tgt, ROOT, 1, 1)
    serve(tgt, DATA, 1, 2)
    with watch_targets(tgt) as machine:
        machine.scan()
        with pytest.raises(ActionFailed, match="several volumes"):
            machine.act("unexport", export(machine, DATA, "hv1"))
        assert exports(machine) == {(ROOT, "hv1"), (DATA, "hv1")}
        tgtadm(tgt, "unbind", "target", "--tid", 1, "--initiator-name", HV1)
        with pytest.raises(ActionFailed, match="several volumes"):
            machine.act("export", export(machine, DATA, "hv1"))
        assert not exports(machine)


def test_a_running_vm_on_an_open_target_is_deleted(hv1, tgt):
    disk = serve(tgt, ROOT, 1, 1)
    tgtadm(tgt, "unbind", "target", "--tid", 1, "--initiator-name", HV1)
    tgtadm(tgt, "bind", "target", "--tid", 1, "-I", "ALL")
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=disk))
    virsh(hv1, "start", A.name)
    with with_tgt(hv1, tgt) as site:
        roll_call(site)
        site.carry_out("plan", "delete", A.vm)
        wait_for("the logout", lambda: "IP Address" not in tgtadm(tgt, "show", "target"))
        roll_call(site)
        site.carry_out("plan", "leftovers")
    assert "ALL" not in tgtadm(tgt, "show", "target")
