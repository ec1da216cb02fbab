"""Holding the old daemons, beside a real guest and a second host in the same process table."""

import subprocess

import psutil
import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import Guest, one
from tests.real.machines.guests import boot, migrate, plug, qemu_pids, start_daemon, virsh
from tests.real.machines.remote import RemoteMachine

A = Guest(11)


def start_apart(node, name, *folders):
    """In a container that has only these folders of the node's /run. The first is the daemon's own."""
    binds = "".join(f"mkdir /var/lib/{each}; mount --bind /run/{each} /var/lib/{each}; " for each in folders)
    script = f'mount -t tmpfs own /var/lib; {binds} mount --rbind /var/lib /run; exec "$@"'
    return start_daemon(node, name, folders[0], "--mount", "--uts", "--net", "sh", "-ec", script, "sh")


def test_a_hold_reaches_only_this_machines_daemons(hv1):
    boot(hv1, A)
    plain = start_daemon(hv1, "nova-compute", "plain")
    in_container = start_daemon(hv1, "neutron-openvswitch-agent", "container", "--mount", "--uts")
    metadata = start_daemon(hv1, "neutron-metadata-agent", "metadata")
    everyone = [plain, in_container, metadata, psutil.Process(*qemu_pids(A.vm))]

    def stopped():
        return [each for each in everyone if each.status() == psutil.STATUS_STOPPED]

    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        elsewhere = start_apart(hv1, "neutron-l3-agent", "elsewhere")
        assert "neutron-l3-agent" in machine.scan().legacy
        with pytest.raises(ActionFailed, match="may serve another cloud"):
            machine.act("hold", {})
        assert not stopped() and elsewhere.status() != psutil.STATUS_STOPPED
        hv1.stop("elsewhere")
        before = machine.scan()
        assert before.legacy == ["neutron-openvswitch-agent", "nova-compute"]
        machine.act("hold", {})
    assert stopped() == [plain, in_container]

    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as restarted:
        scan = restarted.scan()
        assert not scan.legacy
        assert one(scan.whole, "hosts", held="neutron-openvswitch-agent nova-compute")
        assert scan.whole | {"hosts": []} == before.whole | {"hosts": []}
        start_daemon(hv1, "nova-compute", "respawned")
        assert restarted.scan().legacy == ["nova-compute"]
        restarted.act("unhold", {})
    assert not stopped()
    for name in ("plain", "container", "metadata", "respawned"):
        hv1.stop(name)


def test_a_container_with_nothing_of_the_hosts_but_libvirts_socket_is_part_of_it(hv1):
    daemon = start_apart(hv1, "nova-compute", "apart", "libvirt")
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        assert machine.scan().legacy == ["nova-compute"]
        machine.act("hold", {})
    assert daemon.status() == psutil.STATUS_STOPPED
    hv1.stop("apart")


def test_a_guest_of_an_unknown_monitor_that_has_a_tap_outlives_a_script_that_is_killed(bare):
    script = "sleep 600 3</dev/net/tun & echo $! >/run/pid; until [ -e /proc/$!/fd/3 ]; do sleep 0.1; done; kill -9 $$"
    source = {"type": "exec", "command": ["echo", "{}"], "act": ["sh", "-c", script]}
    with RemoteMachine(bare, "hypervisor", source) as machine, pytest.raises(TimeoutError):
        machine.act("stop", {})
    assert "sleep" in bare.run("sh", "-c", "cat /proc/$(cat /run/pid)/cmdline")


def test_a_hold_during_a_hard_reboot_leaves_the_host_unsure(hv1):
    folder = f"/run/instances/{A.vm}"
    hv1.run("mkdir", "-p", folder)
    boot(hv1, A, disks=f"<serial type='file'><source path='{folder}/console.log'/></serial>")
    start_daemon(hv1, "nova-compute", "rebooting")
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        assert one(machine.whole(), "hosts", needs_witness=A.port)
        virsh(hv1, "destroy", A.name)
        virsh(hv1, "undefine", A.name)
        machine.act("hold", {})
        assert A.vm in one(machine.whole(), "hosts", unsure="attachments ips ports vms")["unsure_why"]
        hv1.run("rm", "-r", folder)
        assert "unsure" not in one(machine.whole(), "hosts")
        machine.act("unhold", {})
    hv1.stop("rebooting")


def test_so_does_a_nova_that_dies_in_one(hv1):
    folder = f"/run/instances/{A.vm}"
    hv1.run("mkdir", "-p", folder)
    boot(hv1, A, disks=f"<serial type='file'><source path='{folder}/console.log'/></serial>")
    start_daemon(hv1, "nova-compute", "dying")
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        machine.scan()
        virsh(hv1, "destroy", A.name)
        virsh(hv1, "undefine", A.name)
        assert "unsure" not in one(machine.whole(), "hosts")
        hv1.stop("dying")
        assert A.vm in one(machine.whole(), "hosts", unsure="attachments ips ports vms")["unsure_why"]
        hv1.run("rm", "-r", folder)
        assert "unsure" not in one(machine.whole(), "hosts")


def test_a_new_agent_finds_the_folder_inside_novas_container(hv1):
    daemon = start_daemon(hv1, "nova-compute", "contained", "--mount")
    inside = f"mount -t tmpfs none /var/lib; mkdir -p /var/lib/nova/instances/{A.vm}"
    subprocess.run(["nsenter", "--mount", "--target", str(daemon.pid), "sh", "-ec", inside], check=True)
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        machine.act("hold", {})
        assert A.vm in one(machine.whole(), "hosts", unsure="attachments ips ports vms")["unsure_why"]
        machine.act("unhold", {})
    hv1.stop("contained")


def test_the_folder_of_a_vm_that_migrated_away_leaves_the_host_sure(hv1, hv2):
    folder = f"/run/instances/{A.vm}"
    for node in (hv1, hv2):
        node.run("mkdir", "-p", folder)
    boot(hv1, A, disks=f"<serial type='file'><source path='{folder}/console.log'/></serial>")
    plug(hv2, A)
    start_daemon(hv1, "nova-compute", "source")
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        machine.scan()
        subprocess.run(migrate(hv1, hv2, A, "--persistent", "--undefinesource"), check=True)
        machine.act("hold", {})
        assert "unsure" not in one(machine.whole(), "hosts", held="nova-compute")
        machine.act("unhold", {})
    hv1.stop("source")
