"""What libvirt's actions say of themselves is true."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollcall.model import builds
from rollcall.model.machine import AGAIN, ActionFailed, HalfDone
from rollcall.model.tables import make_row, row_fields
from tests.machines.samples import NETWORK, Guest, as_created, create_order, some_uuid
from tests.real.lab.hypervisor import start_libvirt
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, daemon, start_daemon, virsh, wait_until_ended
from tests.real.machines.remote import RemoteMachine

A = Guest(11)
ORDER = create_order("hv1", "v", "10.1.0.50")


def watch(node, **source):
    usual = {"type": "libvirt", "shutdown_s": 0.5, "neutron_removed": True}
    return RemoteMachine(node, "hypervisor", usual | source, poll_s=3600)


def names(node):
    return virsh(node, "list", "--all", "--name").split()


def test_nothing_is_detached_from_a_suspended_vm(hv1):
    volume = some_uuid("volume")
    hv1.run("truncate", "-s", "1M", "/run/disk")
    disk = f"<disk type='file'><source file='/run/disk'/><target dev='vdb'/><serial>{volume}</serial></disk>"
    boot(hv1, A, disks=disk)
    virsh(hv1, "managedsave", A.name)
    with watch(hv1) as machine, pytest.raises(ActionFailed, match="suspended"):
        machine.change("detach", attachments=[(volume, A.vm)])
    virsh(hv1, "managedsave-remove", A.name)
    assert volume in virsh(hv1, "dumpxml", "--inactive", A.name)


def test_libvirts_dhcp_server_gives_a_new_vm_its_promised_address(hv1):
    network = """<network><name>front</name><bridge name='virbr7'/><dns enable='no'/>
        <ip address='10.1.0.1' prefix='24'><dhcp><range start='10.1.0.100' end='10.1.0.110'/></dhcp></ip></network>"""
    virsh(hv1, "net-create", "/dev/stdin", input=network)
    with watch(hv1, networks={"front": NETWORK}) as machine:
        with pytest.raises(ActionFailed, match="DHCP"):
            machine.act("create", create_order("hv1", "w", "10.1.1.50"))
        machine.act("create", ORDER)
        assert "10.1.0.50" in virsh(hv1, "net-dumpxml", "front")
        machine.change("delete", vms=ORDER["vms"])
    assert "10.1.0.50" not in virsh(hv1, "net-dumpxml", "front")
    virsh(hv1, "net-destroy", "front")


@pytest.mark.parametrize("away_s", [0, 22])
def test_a_create_leaves_no_domain_if_libvirtd_restarts_before_it_has_started(hv1, away_s):
    boot(hv1, A)
    hook = hv1.path("/etc/libvirt/hooks/qemu")
    hook.parent.mkdir(exist_ok=True)
    hook.write_text(
        '#!/bin/sh\n[ "$2" != prepare ] || { touch /run/preparing; while [ -e /run/preparing ]; do sleep 0.1; done; }\n'
    )
    hook.chmod(0o755)
    daemon(hv1, "libvirtd").send_signal(signal.SIGHUP)  # It looks for hooks again.
    try:
        with watch(hv1) as machine, ThreadPoolExecutor() as pool:
            create = pool.submit(machine.act, "create", ORDER)
            wait_for("the start to begin", hv1.path("/run/preparing").exists)
            daemon(hv1, "libvirtd").kill()
            hv1.path("/run/preparing").unlink()
            wait_until_ended(hv1, "libvirtd")
            time.sleep(away_s)
            start_libvirt(hv1)
            with pytest.raises(ActionFailed, match="could not start"):
                create.result()
    finally:
        hook.unlink()
    assert names(hv1) == [A.name]


def test_a_create_leaves_no_domain_if_a_new_libvirtd_has_yet_to_end_its_half_started_qemu(hv1):
    boot(hv1, A)
    gate = "<arg value='-chardev'/><arg value='socket,id=gate,path=/run/gate,server=on,wait=on'/>"
    options = f"<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>{gate}</commandline>"
    hv1.path("/run/gated.xml").write_text(f"<domain>{options}</domain>")

    def has_a_client():
        return hv1.run("ss", "-Hx", "src", "/run/libvirt/libvirt-sock")

    with watch(hv1, templates="/run") as machine, ThreadPoolExecutor() as pool, socket.socket(socket.AF_UNIX) as opener:
        create = pool.submit(machine.act, "create", builds.attach(ORDER, builds.Build("gated")))
        wait_for("QEMU to wait", hv1.path("/run/gate").exists)
        daemon(hv1, "libvirtd").kill()
        wait_until_ended(hv1, "libvirtd")
        start_libvirt(hv1)
        wait_for("the create to ask again", lambda: create.done() or has_a_client())
        opener.connect(str(hv1.path("/run/gate")))
        with pytest.raises(ActionFailed, match="could not start"):
            create.result()
    assert names(hv1) == [A.name]


def test_a_link_or_a_start_whose_saved_half_fails_is_half_done(hv1):
    boot(hv1, A)
    virsh(hv1, "autostart", A.name)
    with watch(hv1) as machine:
        machine.change("stop", vms=[(A.vm,)])
        hv1.run("mount", "--bind", "-o", "ro", "/etc/libvirt/qemu", "/etc/libvirt/qemu")
        try:
            with pytest.raises(HalfDone, match="autostart"):
                machine.change("start", vms=[(A.vm,)])
            with pytest.raises(HalfDone, match="saved definition"):
                machine.change("link-down", ports=[(A.port,)])
        finally:
            hv1.run("umount", "/etc/libvirt/qemu")
    assert virsh(hv1, "domif-getlink", A.name, A.mac).split()[1] == "down"


def test_a_reboot_resets_a_running_guest_in_its_own_qemu(hv1):
    boot(hv1, A)
    before = virsh(hv1, "domid", A.name)
    with watch(hv1) as machine, ThreadPoolExecutor(1) as pool:
        event = pool.submit(virsh, hv1, "event", A.name, "reboot", "--timeout", "60")
        wait_for("the reset", lambda: machine.change("reboot", vms=[(A.vm,)]) or event.done())
        assert "events received: 1" in event.result() and virsh(hv1, "domid", A.name) == before
        virsh(hv1, "suspend", A.name)
        with pytest.raises(ActionFailed, match="does not run"):
            machine.change("reboot", vms=[(A.vm,)])


def again(order, how):
    return order | {"vms": [make_row("vms", row_fields("vms", order["vms"][0]) | {AGAIN: how})]}


def test_a_create_that_is_ordered_again_does_not_make_a_vm_that_has_run(hv1):
    boot(hv1, A)
    order = create_order("hv1", "came and went", "10.1.0.51")
    with watch(hv1) as machine:
        machine.expect("came and went")
        machine.act("create", again(order, "make"))
        assert as_created(order)["vms"][0] in machine.whole()["vms"]
        machine.change("delete", vms=order["vms"])
    with watch(hv1) as machine, pytest.raises(TimeoutError, match="has run"):
        machine.act("create", again(order, "make"))
    assert names(hv1) == [A.name]


def test_no_vm_is_created_where_a_held_neutron_agent_would_cut_it_off(hv1):
    boot(hv1, A)
    start_daemon(hv1, "neutron-openvswitch-agent", "neutron")
    with watch(hv1) as machine:
        machine.scan()
        machine.act("hold", {})
        with pytest.raises(ActionFailed, match="neutron"):
            machine.act("create", ORDER)
        machine.act("unhold", {})
    hv1.stop("neutron")
    assert names(hv1) == [A.name]


def test_no_vm_is_created_where_a_neutron_agent_that_is_started_later_would_cut_it_off(hv1):
    boot(hv1, A)
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
        with pytest.raises(ActionFailed, match="neutron_removed"):
            machine.act("create", ORDER)
        assert names(hv1) == [A.name]


@pytest.mark.parametrize("link", ["patch-tun", "int-br-ex"])
def test_no_vm_is_created_on_neutrons_bridge_while_that_has_no_guest(hv1, link):
    hv1.run("ovs-vsctl", "add-port", "br-int", link, "--", "set", "interface", link, "type=patch", "options:peer=far")
    with watch(hv1, networks={"br-int": NETWORK}) as machine, pytest.raises(ActionFailed, match="neutron"):
        machine.act("create", ORDER)
    assert names(hv1) == []
