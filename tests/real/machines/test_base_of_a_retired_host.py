"""See journal/bugs/base-of-a-retired-host.md. With `ROLLCALL_CONTROL=1` the host is reinstalled but not retired."""

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_disks_by_other_names import DATA, file_disk, with_files
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)


@pytest.mark.usefixtures("mounted")
def test_a_base_is_free_once_its_host_is_retired_and_back_without_the_vm(hv1, bare):
    site, volume = with_files(hv1, bare)
    hv1.run("truncate", "-s", "1G", base := f"{MOUNT}/{DATA}")
    hv1.run("ln", "-sf", base, volume)
    hv1.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, top := f"{MOUNT}/volume-{some_uuid('top')}")
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=file_disk(top, "qcow2")))
    boot(hv1, B)  # A new VM's port needs another on its network.
    with site:
        with setting_up():
            roll_call(site)
            assert "rests on" in provision(site, volume=DATA).problem.message
            hv1.stop("agent")
            wait_for("the silence", lambda: site.ask("status")["hosts"].get("silent"))
            if not CONTROL:
                site.run("retire", "--host", hv1.name, "--yes")
            virsh(hv1, "undefine", A.name)
            site.start_agent(hv1, empty_disk=True)
            site.wait_until_covered()
            roll_call(site)
            assert state(site, "vm", B.vm) == "live"
        if not CONTROL:  # It gets no new VM until it is readmitted, but holds the base no longer.
            assert provision(site, volume=DATA).problem.code == "no-room"
            site.run("readmit", "--host", hv1.name)
        with setting_up():
            assert (plain := provision(site)).outcome == "created", plain
        answer = provision(site, volume=DATA)
        assert answer.outcome == "created", answer
