"""See journal/bugs/nova-died-before-the-agent.md and journal/bugs/local-volume-reads-absent.md."""

import pytest

from tests.machines.samples import Guest, one
from tests.real.machines.guests import virsh
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_hypervisor import watch

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)


@pytest.mark.usefixtures("mounted")
def test_a_new_agent_lists_the_folders_that_a_dead_nova_left_on_shared_storage(hv1):
    hv1.run("mkdir", f"{MOUNT}/{A.vm}", f"{MOUNT}/{B.vm}", f"{MOUNT}/_base", f"{MOUNT}/{B.vm}_resize")
    log = f"<serial type='file'><source path='{MOUNT}/{B.vm}/console.log'/></serial>"
    virsh(hv1, "define", "/dev/stdin", input=B.xml(disks=log))
    with watch(hv1) as machine:
        host = one(machine.whole(), "hosts")
    assert (host["folders"].split(), host.get("unsure")) == (sorted([A.vm[:13], B.vm[:13]]), None)
    assert host["resizing"] == B.vm


@pytest.mark.parametrize(
    ("output", "omits"), [("{}", "deletions stopped volumes"), ('{"volumes": []}', "deletions stopped")]
)
def test_a_hypervisor_omits_volumes_unless_a_script_lists_them(hv1, output, omits):
    sources = {"type": "libvirt"}, {"type": "exec", "gap_s": 0, "command": ["echo", output]}
    with RemoteMachine(hv1, "hypervisor", *sources) as machine:
        assert one(machine.whole(), "hosts").get("omits") == omits
