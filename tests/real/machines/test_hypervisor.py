"""The libvirt source against real libvirtd, QEMU and Open vSwitch."""

import contextlib
import os
import signal
import subprocess
import sys
from itertools import groupby

import pytest

from rollcall.agent.machines.processes import is_stopped
from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import (
    NETWORK,
    SUBNET,
    Guest,
    addresses,
    as_created,
    causes,
    create_order,
    find,
    one,
    some_uuid,
)
from tests.real.lab.hypervisor import start_libvirt
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import allow, boot, daemon, migrate, plug, qemu_pids, virsh, wait_until_ended
from tests.real.machines.remote import RemoteMachine

A, B, C = Guest(11), Guest(12), Guest(13)


def watch(node, **source):
    usual = {"type": "libvirt", "shutdown_s": 0.5, "neutron_removed": True}
    return RemoteMachine(node, "hypervisor", usual | source, poll_s=3600)


def power(scan, guest):
    return next((vm["power"] for vm in find(scan.whole, "vms", vm=guest.vm)), None)


def throttle(node):
    """Or a migration's copy takes about a second, and may fall between two scans."""
    node.run("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "400kbit", "burst", "4k", "latency", "1s")


def test_an_agent_installed_afterwards_sees_everything_and_changes_nothing(hv1):
    boot(hv1, A)
    allow(hv1, A, A.ip, "10.1.0.200", "10.9.0.0/24", "fe80::f816:3eff:fe00:b")
    plug(hv1, B)  # A stale nova-compute did this. B is not here.
    boot(hv1, C)
    hv1.run("ovs-vsctl", "set", "port", C.tap, "tag=4095")
    state = ("sh", "-c", "virsh -c qemu:///system dumpxml instance-0000000b; ovs-ofctl --no-stats dump-flows br-int")
    before = hv1.run(*state), qemu_pids(A.vm), hv1.run("ovs-vsctl", "list", "port")

    with watch(hv1) as machine:
        scan = machine.scan()
        assert machine.scan() == scan
        assert not machine.stale()

    assert (hv1.run(*state), qemu_pids(A.vm), hv1.run("ovs-vsctl", "list", "port")) == before
    assert not (scan.changes or scan.lost_events or scan.legacy)
    assert one(scan.whole, "vms", vm=A.vm, power="running", name="web & é 11", domain=A.name, project="p1", ram_mb="64")
    assert "physical_network" not in one(scan.whole, "ports", port=A.port, network=NETWORK, mac=A.mac, segment="77")
    assert one(scan.whole, "ports", cut_off="true")["port"] == C.port
    assert addresses(scan.whole) == {A.ip: (SUBNET, False), C.ip: (SUBNET, False), "10.1.0.200": (SUBNET, True)}
    assert not find(scan.whole, "ports", port=B.port)
    assert one(scan.whole, "hosts", ghost_ports=B.port, node="hv1")


def test_a_stopped_vm_whose_switch_port_is_gone_holds_its_address_in_every_subnet(hv1):
    virsh(hv1, "define", "/dev/stdin", input=A.xml())
    with watch(hv1) as machine:
        whole = machine.whole()
    assert one(whole, "vms", power="stopped")
    assert one(whole, "ports", port=A.port, network="")
    assert addresses(whole) == {A.ip: ("*", True)}


def test_a_cloud_port_with_no_known_address_blinds_the_host(hv1):
    boot(hv1, A, version="1.0")
    with watch(hv1) as machine:
        with pytest.raises(Blind, match=A.port):
            machine.scan()
        allow(hv1, A, A.ip)
        assert addresses(machine.whole()) == {A.ip: (SUBNET, False)}


def test_vms_that_no_cloud_owns_are_recorded_and_their_addresses_held(hv1):
    boot(hv1, A)
    by_hand = f"""<interface type='bridge'><mac address='{B.mac}'/><source bridge='br-int'/><model type='virtio'/>
        <virtualport type='openvswitch'/><vlan><tag id='7'/></vlan></interface>"""
    virsh(hv1, "create", "/dev/stdin", input=B.xml(version=None, interface=by_hand))
    hv1.run("ip", "neighbour", "replace", "192.0.2.99", "lladdr", B.mac, "dev", "eth0")
    hv1.start(
        *("stray", "qemu-system-x86_64", "-name", "stray", "-m", "0.125G", "-smp", "2", "-nodefaults"),
        *("-display", "none", "-device", f"virtio-net,mac={C.mac}"),
    )
    with watch(hv1) as machine:
        stray = wait_for("the stray guest", lambda: find(machine.whole(), "vms", launcher="other"))[0]
        hv1.run("ip", "neighbour", "delete", "192.0.2.99", "dev", "eth0")
        whole = machine.whole()
    hv1.stop("stray")
    assert one(whole, "vms", vm=B.vm, manager="none", name=B.name)
    assert one(whole, "ports", vm=B.vm, network=NETWORK)
    assert addresses(whole)["192.0.2.99"] == (SUBNET, True)
    assert (stray["name"], stray["vcpus"], stray["ram_mb"]) == ("stray", "2", "128")
    assert one(whole, "ports", vm=stray["vm"], mac=C.mac, addresses="unknown")


def test_events_give_causes_and_what_came_and_went(hv1):
    boot(hv1, A)
    boot(hv1, C)
    with watch(hv1) as machine:
        machine.scan()
        virsh(hv1, "destroy", A.name)
        virsh(hv1, "undefine", A.name)
        boot(hv1, B)
        virsh(hv1, "undefine", B.name)
        virsh(hv1, "destroy", B.name)
        virsh(hv1, "undefine", C.name)  # It runs on.
        assert machine.stale()
        scan = machine.scan()
        assert causes(scan, "vms") == {A.vm: "deleted", B.vm: "deleted"}
        assert {row[1] for change in scan.changes for row in change.removed.get("ips", ())} == {A.ip, B.ip}
        assert power(scan, C) == "running"
        assert not scan.lost_events
        os.kill(*qemu_pids(C.vm), signal.SIGKILL)
        wait_for("the guest's process to end", lambda: not qemu_pids(C.vm))  # The signal only starts that.
        assert causes(machine.scan(), "vms") == {C.vm: ""}


def test_a_domain_that_was_never_defined_is_only_powered_off_by_a_destroy(hv1):
    boot(hv1, A)
    xml = virsh(hv1, "dumpxml", "--inactive", A.name)
    virsh(hv1, "destroy", A.name)
    virsh(hv1, "undefine", A.name)
    hv1.path("/run/transient.xml").write_text(xml)
    virsh(hv1, "create", "/run/transient.xml")
    with watch(hv1) as machine:
        machine.scan()
        virsh(hv1, "destroy", A.name)
        scan = machine.scan()
        assert causes(scan, "vms") == {A.vm: ""} and not scan.lost_events


def test_a_live_migration_is_never_at_rest_on_both_hosts_or_on_neither(hv1, hv2):
    boot(hv1, A)
    plug(hv2, A)
    with watch(hv1) as source, watch(hv2) as target:
        scans = [(source.scan(), target.scan())]
        throttle(hv1)
        with subprocess.Popen(migrate(hv1, hv2, A, "--persistent", "--undefinesource")) as migration:
            while migration.poll() is None and not find(scans[-1][0].whole, "links", via="migration"):
                scans.append((source.scan(), target.scan()))
            hv1.run("tc", "qdisc", "delete", "dev", "eth0", "root")
            while migration.poll() is None:
                scans.append((source.scan(), target.scan()))
        assert migration.returncode == 0
        scans.append((source.scan(), target.scan()))

    left = [phase for phase, _ in groupby(power(scan, A) for scan, _ in scans)]
    came = [phase for phase, _ in groupby(power(scan, A) for _, scan in scans)]
    assert (left, came) == (["running", "migrating-out", None], [None, "migrating-in", "running"])
    assert [found for scan, _ in scans if (found := causes(scan, "vms"))] == [{A.vm: "migrated"}]
    assert [change.destination for scan, _ in scans for change in scan.changes if change.why] == [hv2.address]
    assert {link["peer"] for scan, _ in scans for link in find(scan.whole, "links", via="migration")} == {hv2.address}
    assert not any(scan.lost_events for pair in scans for scan in pair)
    assert addresses(scans[-1][1].whole) == {A.ip: (SUBNET, False)}


def test_a_vm_that_passes_through_between_two_scans_is_reported(hv1, hv2):
    boot(hv1, A)
    with watch(hv2) as machine:
        machine.scan()
        subprocess.run(migrate(hv1, hv2, A, "--persistent", "--undefinesource"), check=True)
        subprocess.run(migrate(hv2, hv1, A, "--persistent", "--undefinesource"), check=True)
        scan = machine.scan()
    assert power(scan, A) is None
    assert causes(scan, "vms") == {A.vm: "migrated"}
    assert causes(scan, "ports") == {A.port: "migrated"}
    assert scan.changes[-1].destination == hv1.address


def test_an_aborted_migration_is_no_move_and_no_time_to_hold_nova(hv1, hv2):
    boot(hv1, A)
    throttle(hv1)
    with watch(hv1) as source, watch(hv2) as target, subprocess.Popen(migrate(hv1, hv2, A)) as migration:
        wait_for("the migration", lambda: power(target.scan(), A) == "migrating-in")
        assert power(source.scan(), A) == "migrating-out"
        for machine in (source, target):
            with pytest.raises(ActionFailed, match="is migrating"):
                machine.act("hold", {})
        virsh(hv1, "domjobabort", A.name)
        migration.wait()
        hv1.run("tc", "qdisc", "delete", "dev", "eth0", "root")
        assert power(source.scan(), A) == "running"
        assert wait_for("the copy to go", lambda: causes(target.scan(), "vms")) == {A.vm: ""}


def test_the_definition_that_a_migration_leaves_behind_is_not_a_stopped_vm(hv1, hv2):
    boot(hv1, A)
    subprocess.run(migrate(hv1, hv2, A), check=True)
    with watch(hv1) as machine:
        assert one(machine.whole(), "vms", power="migrating-out", leftover="true")
        machine.act("hold", {})
        machine.change("delete", vms=[(A.vm,)])
        assert causes(machine.scan(), "vms") == {A.vm: "migrated"}
    assert len(qemu_pids(A.vm)) == 1


def test_a_hung_or_dead_libvirt_is_blind_and_its_return_is_a_new_baseline(hv1):
    boot(hv1, A)
    with watch(hv1) as machine:
        whole = machine.whole()
        libvirtd = daemon(hv1, "libvirtd")
        libvirtd.suspend()
        wait_for("every thread to stop", lambda: is_stopped(libvirtd.pid))  # The signal only starts that.
        with pytest.raises(Blind):
            machine.scan()
        libvirtd.kill()
        with pytest.raises(Blind):
            machine.scan()
        wait_until_ended(hv1, "libvirtd")
        start_libvirt(hv1)
        scan = machine.scan()
    assert (scan.whole, scan.lost_events) == (whole, True)


@pytest.mark.parametrize("is_migrating", [False, True])
def test_a_guest_that_holds_its_job_lock_does_not_blind_its_host(hv1, hv2, is_migrating):
    for guest in (A, B):
        boot(hv1, guest)
    throttle(hv1)
    (qemu,) = qemu_pids(A.vm)
    with watch(hv1) as machine:
        if is_migrating:
            stuck = subprocess.Popen(migrate(hv1, hv2, A))
            wait_for("the migration", lambda: find(machine.whole(), "links", via="migration"))
        os.kill(qemu, signal.SIGSTOP)
        try:
            if not is_migrating:
                stuck = subprocess.Popen(hv1.command("virsh", "-c", "qemu:///system", "suspend", A.name))
                wait_for("the lock", lambda: "occupied" in virsh(hv1, "domcontrol", A.name))
            with watch(hv1) as newcomer:
                scans = [each.scan() for each in (machine, newcomer) * 4]
        finally:
            os.kill(qemu, signal.SIGKILL)
            hv1.run("tc", "qdisc", "delete", "dev", "eth0", "root")
        stuck.wait()
    expected = "migrating-out" if is_migrating else "running"
    assert {(power(scan, A), power(scan, B)) for scan in scans} == {(expected, "running")}
    wait_for("the copy to go", lambda: not qemu_pids(A.vm))


SAME_FROM_FILES = """
import libvirt, sys
from rollcall.agent.machines.hypervisor import definitions, domain
for each in libvirt.openReadOnly("qemu:///system").listAllDomains():
    for flags in (0, libvirt.VIR_DOMAIN_XML_INACTIVE):
        saved = definitions.from_file(each.name(), each.UUIDString(), at_next_boot=bool(flags))
        told, read = (domain.parse(text, "running") for text in (each.XMLDesc(flags), saved))
        assert told == read, (told, read)
"""


def test_libvirts_files_describe_a_guest_as_libvirt_does(hv1):
    """A later libvirt gives no XML while a guest holds its job lock."""
    virsh(hv1, "net-create", "/dev/stdin", input="<network><name>own</name><bridge name='own0'/></network>")
    hv1.run("qemu-img", "create", "-q", "-f", "qcow2", "/run/base", "1M")
    hv1.run("qemu-img", "create", "-q", "-f", "qcow2", "-F", "qcow2", "-b", "/run/base", "/run/top")
    disk = "<disk type='file'><driver type='qcow2'/><source file='/run/top'/><target dev='vdz'/></disk>"
    card = "<interface type='network'><source network='own'/><model type='virtio'/></interface>"
    boot(hv1, A, disks=disk + card)
    hv1.run(sys.executable, "-c", SAME_FROM_FILES)
    virsh(hv1, "net-destroy", "own")


def test_a_departure_is_told_though_the_scan_that_saw_it_failed(hv1):
    boot(hv1, A)
    with watch(hv1) as machine:
        machine.scan()
        virsh(hv1, "destroy", A.name)
        virsh(hv1, "undefine", A.name)
        boot(hv1, B, version="1.0")
        with pytest.raises(Blind, match=B.port):
            machine.scan()
        allow(hv1, B, B.ip)
        assert causes(machine.scan(), "vms") == {A.vm: "deleted"}
        assert not machine.scan().changes


def test_a_rescued_or_suspended_vm_keeps_the_volumes_that_it_will_get_back(hv1):
    volume, folder = some_uuid("volume"), "/var/lib/nova/a"
    hv1.run("mkdir", "-p", folder)
    hv1.run("truncate", "-s", "1M", f"{folder}/disk.rescue", "/run/data")
    disk = "<disk type='file'><source file='{}'/><target dev='vdb' bus='virtio'/>{}</disk>"
    data = disk.format("/run/data", f"<serial>{volume}</serial>")
    boot(hv1, A, disks=disk.format(f"{folder}/disk.rescue", ""))
    boot(hv1, B, disks=data)
    virsh(hv1, "define", "/dev/stdin", input=B.xml())  # Only the running guest has the disk now.
    virsh(hv1, "managedsave", B.name)
    with watch(hv1) as machine:
        whole = machine.whole()
        assert one(whole, "vms", vm=A.vm, rescued="true", unsure="attachments")
        assert one(whole, "hosts", unsure="attachments", cannot="unassign")
        hv1.path(f"{folder}/unrescue.xml").write_text(A.xml(disks=data))
        whole = machine.whole()
    virsh(hv1, "managedsave-remove", B.name)
    assert one(whole, "vms", vm=B.vm, power="stopped", saved="true")
    assert {each["vm"] for each in find(whole, "attachments", volume=volume)} == {A.vm, B.vm}
    assert not any("unsure" in row for table in ("hosts", "vms") for row in find(whole, table))


def test_under_the_hybrid_firewall_flows_overrule_stale_metadata(hv1):
    boot(hv1, A)
    number = hv1.run("ovs-vsctl", "get", "interface", A.tap, "ofport").strip()
    hv1.run("ovs-ofctl", "add-flow", "br-int", f"table=24,arp,in_port={number},arp_spa=10.1.0.99,actions=normal")
    with watch(hv1) as machine:
        assert addresses(machine.whole()) == {A.ip: (SUBNET, True), "10.1.0.99": (SUBNET, False)}


def test_a_libvirt_that_has_forgotten_a_running_guest_is_blind(hv1):
    boot(hv1, A)
    daemon(hv1, "libvirtd").kill()
    wait_until_ended(hv1, "libvirtd")
    hv1.path(f"/run/libvirt/qemu/{A.name}.xml").unlink()
    start_libvirt(hv1)
    assert virsh(hv1, "domstate", A.name).strip() == "shut off"
    with watch(hv1) as machine, pytest.raises(Blind, match=f"runs domain {A.vm}"):
        machine.scan()
    os.kill(*qemu_pids(A.vm), signal.SIGKILL)


def test_another_hosts_libvirt_is_blind(hv1, hv2):
    boot(hv2, A)
    with watch(hv1, uri="qemu+tcp://hv2/system") as machine, pytest.raises(Blind, match="no QEMU process"):
        machine.scan()


def test_a_hung_switch_is_blind(hv1):
    boot(hv1, A)
    with watch(hv1, timeout_s=1) as machine:
        for name in ("ovsdb-server", "ovs-vswitchd"):
            daemon(hv1, name).suspend()
            with pytest.raises(Blind, match="did not finish"):
                machine.scan()
            daemon(hv1, name).resume()


def test_create_detach_stop_and_delete(hv1):
    boot(hv1, A)
    hv1.run("truncate", "-s", "1M", "/run/volume-data.1")
    order = create_order("hv1", "new vm/1", "10.1.0.50", volume="data.1")
    with watch(hv1, volumes={"protocol": "file", "source": "/run/volume-{volume}"}) as machine:
        machine.act("create", order)
        whole = machine.whole()
        assert all(set(as_created(order)[table]) <= set(whole[table]) for table in order)
        assert hv1.run("ovs-vsctl", "--bare", "--columns=name", "find", "port", "tag=7").count("tap") == 2
        with pytest.raises(ActionFailed, match="exists"):
            machine.act("create", order)

        machine.change("detach", attachments=order["attachments"])
        scan = machine.scan()
        assert causes(scan, "attachments") == {"data.1": "detached"}
        machine.change("stop", vms=order["vms"])
        whole = machine.whole()
        assert one(whole, "vms", vm="new vm/1", power="stopped")
        assert as_created(order)["ips"][0] in whole["ips"]
        assert "attachments" not in whole

        machine.change("delete", vms=order["vms"])
        scan = machine.scan()
    assert causes(scan, "vms") == {"new vm/1": "deleted"}
    assert [vm["power"] for vm in find(scan.whole, "vms")] == ["running"]
    assert hv1.path("/run/volume-data.1").exists()


@pytest.mark.parametrize(
    ("order", "message"),
    [
        (create_order("hv1", "v", "10.1.0.50", network="elsewhere"), "names no bridge"),
        (create_order("hv1", "v", "10.1.0.50", volume="missing"), "could not start"),
        (create_order("hv1", "v", "10.1.0.50", volume="../x"), "cannot be part of a path"),
    ],
)
def test_a_failed_create_leaves_nothing(hv1, order, message):
    boot(hv1, A)
    with watch(hv1, volumes={"protocol": "file", "source": "/run/volume-{volume}"}) as machine:
        before = machine.whole()
        with pytest.raises(ActionFailed, match=message):
            machine.act("create", order)
        scan = machine.scan()
    assert (scan.whole, scan.changes, scan.lost_events) == (before, [], False)


def test_stopping_a_transient_vm_keeps_it(hv1):
    boot(hv1, A)
    virsh(hv1, "undefine", A.name)
    with watch(hv1) as machine:
        machine.change("stop", vms=[(A.vm,)])
        assert power(machine.scan(), A) == "stopped"


def test_a_guest_that_keeps_its_disk_keeps_its_attachment(hv1):
    volume = some_uuid("volume")
    hv1.run("truncate", "-s", "1M", "/run/disk")
    disk = f"""<disk type='file'><source file='/run/disk'/><target dev='vdb' bus='virtio'/>
        <serial>{volume}</serial></disk>"""
    boot(hv1, A, disks=disk)
    with watch(hv1) as machine:
        with pytest.raises(TimeoutError):
            machine.change("detach", attachments=[(volume, A.vm)])
        assert one(machine.whole(), "attachments", volume=volume, device="vdb")
    assert volume not in virsh(hv1, "dumpxml", "--inactive", A.name)


def test_unplugging_a_stopped_vms_port(hv1):
    boot(hv1, A)
    order = create_order("hv1", "v", "10.1.0.50", mac="")
    with watch(hv1) as machine:
        machine.act("create", order)
        machine.change("stop", vms=order["vms"])
        machine.change("unplug", ports=order["ports"])
        scan = machine.scan()
    assert causes(scan, "ports") == {"port of v": "detached"}
    assert list(addresses(scan.whole)) == [A.ip]


def test_a_restarted_agent_waits_for_its_predecessors_call(hv1):
    boot(hv1, A)
    with watch(hv1, shutdown_s=6) as first:  # The guest ignores the request, so the call takes that long.
        first.begin("stop", {"vms": first.whole()["vms"]})
        wait_for("the call", lambda: first.runs("calls import main"))
        first.kill()
    with watch(hv1) as restarted:

        def scanned():
            with contextlib.suppress(Blind):
                return restarted.scan()

        assert power(wait_for("a first scan", scanned), A) == "stopped"
