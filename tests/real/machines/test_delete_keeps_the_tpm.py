"""See journal/bugs/delete-erases-the-tpm.md."""

import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import Guest
from tests.real.machines.guests import virsh
from tests.real.machines.remote import RemoteMachine

A = Guest(11)
TPM = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>"


@pytest.mark.parametrize("how", ["define", "create"])
def test_a_deleted_vms_tpm_keeps_its_state(hv1, how):
    hv1.run("mkdir", "-p", folder := f"/var/lib/libvirt/swtpm/{A.vm}/tpm2")
    hv1.run("touch", f"{folder}/secret")
    hv1.run("chmod", "777", folder)
    virsh(hv1, how, "/dev/stdin", input=A.xml(version=None, interface="", disks=TPM))
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        machine.change("delete", vms=machine.whole()["vms"])
    assert A.name not in virsh(hv1, "list", "--all")
    assert "secret" in hv1.run("find", "/var/lib/libvirt")


@pytest.mark.parametrize("how", ["define", "create"])
def test_a_delete_can_be_undone(hv1, how):
    """See journal/bugs/last-copy-removed.md."""
    virsh(hv1, how, "/dev/stdin", input=A.xml(version=None, interface=""))
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        vms, kept = machine.whole()["vms"], "/run/agent-state/deleted-1"
        hv1.run("sh", "-c", f"rm -rf {kept} && mkdir -p /run/agent-state && touch {kept}")
        with pytest.raises(ActionFailed, match="definition cannot be kept"):
            machine.change("delete", vms=vms)
        assert machine.whole()["vms"] == vms
        hv1.run("rm", kept)
        machine.change("delete", vms=vms)
        assert not machine.whole().get("vms")
        virsh(hv1, how, f"{kept}/{A.vm}/domain.xml")
        assert machine.whole()["vms"] == vms
