"""An action on real libvirt does no more, and no other, than was asked."""

import os
import signal
import sys

import pytest

from rollcall.agent.core.orders import for_actuator
from rollcall.agent.core.rows import Rows
from rollcall.model import builds
from rollcall.model.ids import as_uuid
from rollcall.model.machine import ActionFailed
from rollcall.model.protocol.agent import Order
from tests.machines.samples import NETWORK, Guest, create_order, one, rows
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import qemu_pids, virsh
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_plain_libvirt import front
from tests.sim.truth import merged

__all__ = ["front"]
A, B = Guest(11), Guest(12)
ORDER, NEW = create_order("hv1", "new", "10.1.0.50"), as_uuid("new")
FILES = {"protocol": "file", "source": "/run/volume-{volume}", "format": "raw"}
DAEMON = """import libvirt, signal, sys
connection = libvirt.open(sys.argv[2])
connection.lookupByName(sys.argv[1]).createWithFlags(libvirt.VIR_DOMAIN_START_AUTODESTROY * int(sys.argv[3]))
signal.pause()
"""


def agent(node, on="br-int", **source):
    source = {"type": "libvirt", "timeout_s": 60, "networks": {on: NETWORK}, "templates": "/run"} | source
    return RemoteMachine(node, "hypervisor", source, legacy=["cloud-agent"])


def from_template(node, text, order=ORDER):
    node.path("/run/linux.xml").write_text(f"<domain>{text}</domain>")
    return builds.attach(order, builds.Build(template="linux"))


@pytest.mark.parametrize("on", ["br-int", "untagged"])
def test_a_new_vm_on_a_bridges_untagged_network_gets_no_vlan(hv1, on):
    how = "<forward mode='bridge'/><bridge name='br-int'/><virtualport type='openvswitch'/>"
    virsh(hv1, "net-create", "/dev/stdin", input=f"<network><name>untagged</name>{how}</network>")
    with agent(hv1, on) as machine:
        machine.act("create", ORDER)
        assert one(machine.whole(), "ports")["network"] == NETWORK
    virsh(hv1, "net-destroy", "untagged")

    def is_dropped(frame):
        flow = f"in_port={virsh(hv1, 'domiflist', NEW).split()[0]},dl_dst=ff:ff:ff:ff:ff:ff{frame}"
        return hv1.run("ovs-appctl", "ofproto/trace", "br-int", flow).strip().endswith("actions: drop")

    assert is_dropped(",dl_vlan=20") and not is_dropped("")


@pytest.fixture
def tied(hv1):
    """Starts guest A so that it ends with its daemon's connection."""

    def start(devices="", uri="qemu:///system", is_tied=True):
        virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=devices))
        hv1.path("/run/cloud-agent").write_text(DAEMON)
        hv1.start("daemon", sys.executable, "/run/cloud-agent", A.name, uri, int(is_tied))
        wait_for("the guest", lambda: "running" in virsh(hv1, "domstate", A.name))

    yield start
    if A.name in virsh(hv1, "list"):
        virsh(hv1, "destroy", A.name)
    hv1.stop("daemon")


def test_no_daemon_is_held_whose_guest_would_end_with_its_connection(hv1, tied):
    tied()
    virsh(hv1, "create", "/dev/stdin", input=B.xml(version=None, interface=""))
    before = qemu_pids(B.vm)
    with agent(hv1) as machine:
        with pytest.raises(ActionFailed, match=f"would destroy VM {A.vm}"):
            machine.act("hold", {})
        assert machine.scan().legacy == ["cloud-agent"]
        virsh(hv1, "destroy", A.name)
        machine.act("hold", {})
        assert one(whole := machine.whole(), "hosts", held="cloud-agent") and one(whole, "vms", power="running")
    assert qemu_pids(B.vm) == before and "running (booted)" in virsh(hv1, "domstate", "--reason", B.name)


PINNED = "<shmem name='m'><model type='ivshmem-plain'/><size unit='M'>1</size></shmem>"  # It cannot migrate with this.


@pytest.mark.parametrize("uri", ["qemu:///system", "qemu+tcp://hv1/system"])
def test_nor_if_that_guest_could_not_migrate_anyway(hv1, tied, uri):
    tied(PINNED, uri)
    with agent(hv1) as machine, pytest.raises(ActionFailed, match=f"{A.vm}.*no_autodestroy"):
        machine.act("hold", {})


def test_a_connected_daemon_is_held_beside_its_plain_guest_and_an_older_one_that_cannot_migrate(hv1, tied):
    virsh(hv1, "create", "/dev/stdin", input=B.xml(version=None, interface=PINNED))
    hv1.run("truncate", "-s", "1M", "/run/local")
    tied("<disk type='file'><source file='/run/local'/><target dev='vdb'/></disk>", is_tied=False)
    virsh(hv1, "create", "/dev/stdin", input=Guest(13).xml(version=None, interface=""))
    with agent(hv1) as machine:
        machine.act("hold", {})
        assert one(machine.whole(), "hosts", held="cloud-agent")


def test_a_hung_guest_that_may_be_tied_is_named_and_the_operators_word_settles_it(hv1, tied):
    tied(is_tied=False)
    os.kill(qemu := qemu_pids(A.vm)[0], signal.SIGSTOP)
    try:
        with agent(hv1, timeout_s=20) as machine:
            for _ in range(2):
                with pytest.raises(ActionFailed, match=f"{A.vm}.*hangs"):
                    machine.act("hold", {})
                assert one(machine.whole(), "vms", power="running")
        with agent(hv1, no_autodestroy=True) as machine:
            machine.act("hold", {})
            assert one(machine.whole(), "hosts", held="cloud-agent")
    finally:
        os.kill(qemu, signal.SIGCONT)


SECOND_PORT = rows(
    "hv1",
    ports=[{"port": "six", "vm": "new", "network": NETWORK, "mac": "02:00:00:00:01:02"}],
    ips=[{"subnet": f"{NETWORK}-v6", "ip": "fd00::50", "port": "six"}],
)
UEFI = "<os><type>hvm</type><loader readonly='yes' type='pflash'>/run/fd</loader><nvram template='/run/fd'/></os>"
NO_START = (
    "<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>"
    "<arg value='-device'/><arg value='no-such-device'/></commandline>"
)


@pytest.mark.parametrize(
    ("template", "order"),
    [
        ("", merged(ORDER, SECOND_PORT)),
        (UEFI + NO_START, ORDER),
        ("<cpu><numa><cell id='0' cpus='0' memory='512' unit='MiB'/></numa></cpu>", ORDER),
    ],
    ids=["its second address cannot be served", "it has NVRAM and cannot start", "it would have another size"],
)
@pytest.mark.usefixtures("front")
def test_a_create_that_cannot_be_as_ordered_leaves_nothing(hv1, template, order):
    hv1.run("truncate", "-s", "128k", "/run/fd")
    before = virsh(hv1, "net-dumpxml", "front")
    with agent(hv1, "front") as machine, pytest.raises(ActionFailed):
        machine.act("create", from_template(hv1, template, order))
    assert not virsh(hv1, "list", "--all").strip() and virsh(hv1, "net-dumpxml", "front") == before
    assert not list(hv1.path("/var/lib/libvirt/qemu/nvram").iterdir())


def test_all_of_a_new_vms_disks_are_on_one_kind_of_controller(hv1):
    hv1.run("truncate", "-s", "1M", *(f"/run/volume-{number}" for number in range(16)))
    attachments = [{"volume": str(number), "vm": "new"} for number in range(16)]
    with agent(hv1, volumes=FILES) as machine:
        machine.act("create", ORDER | rows("hv1", attachments=attachments))
    controllers = [line for line in virsh(hv1, "dumpxml", NEW).splitlines() if "<controller type='scsi'" in line]
    assert controllers and all("virtio-scsi" in line for line in controllers)


def test_two_new_vms_can_have_one_multi_attach_volume(hv1):
    hv1.run("truncate", "-s", "1M", "/run/volume-both")
    quoted = rows("st1", volumes=[{"volume": "both", "multiattach": "true"}])
    with agent(hv1, volumes=FILES) as machine:
        for guest in (A, B):
            given = create_order("hv1", guest.vm, guest.ip, volume="both", mac=guest.mac)
            machine.act("create", for_actuator(Order("1", "create", guest.vm, given | quoted), given, Rows()))
    assert len(virsh(hv1, "list", "--name").split()) == 2


@pytest.mark.usefixtures("front")
def test_a_deleted_vm_can_be_put_back_with_its_address_and_snapshots(hv1):
    names = [f"day-{number}" for number in range(12)]
    with agent(hv1, "front", root_disks={"images": "/run", "folder": "/run"}) as machine:
        machine.act("create", builds.attach(ORDER, builds.Build(root_gb=1)))
        virsh(hv1, "destroy", NEW)
        for name in names:
            virsh(hv1, "snapshot-create-as", NEW, name)
        machine.change("delete", vms=ORDER["vms"])
    folder = hv1.path(f"/run/agent-state/deleted-1/{NEW}")
    virsh(hv1, "define", "/dev/stdin", input=(folder / "domain.xml").read_text())
    for file in sorted(folder.glob("snapshot-*.xml")):
        virsh(hv1, "snapshot-create", "--redefine", NEW, "/dev/stdin", input=file.read_text())
    virsh(hv1, "net-update", "front", "add", "ip-dhcp-host", (folder / "dhcp-0-front.xml").read_text())
    assert virsh(hv1, "snapshot-list", "--name", "--topological", NEW).split() == names
    assert "10.1.0.50" in virsh(hv1, "net-dumpxml", "front")
    virsh(hv1, "undefine", "--snapshots-metadata", NEW)
