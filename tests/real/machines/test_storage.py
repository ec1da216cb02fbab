"""Ceph RBD, and tgt with LVM, against the real programs."""

import json
import threading

import pytest

from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import NETWORK, create_order, find, one, rows
from tests.real.lab.ceph import start_ceph
from tests.real.lab.nodes import Node, wait_for
from tests.real.machines.guests import virsh
from tests.real.machines.remote import RemoteMachine

POOL = {"type": "rbd", "pool": "volumes", "clients": {"192.0.2.11": "hv1"}}
IQN = "iqn.2010-10.org.openstack:volume-"
HV1 = "iqn.2004-10.org.example:hv1"
SECRET, PASSWORD = "5c1a0a62-7d0e-4f0b-9d57-3f1f6f0c2a11", "a-chap-password"


def exports(machine):
    return {(export["volume"], export["client"]) for export in find(machine.whole(), "exports")}


def export(machine, volume, client):
    return rows(machine.host, exports=[{"volume": volume, "client": client}])


@pytest.fixture(scope="module")
def ceph():
    node = Node("ceph", 31).boot()
    start_ceph(node)
    for name in ("volume-a", "volume-b", "volume-c", "volume-d.deleted", "1234_disk"):
        node.run("rbd", "create", "--size", "1500M", f"volumes/{name}")
    yield node
    node.halt()


def test_watchers_are_exports_and_locks_are_not(ceph, hv1, hv2):
    ceph.run("rbd", "lock", "add", "volumes/volume-c", "left-by-a-dead-client")
    clients = {"first": hv1, "second": hv1, "unlisted": hv2, "cinder": ceph}
    for name, node in clients.items():
        node.start(name, "qemu-io", "-f", "raw", "rbd:volumes/volume-a", "-c", "sleep 600000")
    wait_for("the clients", lambda: ceph.run("rbd", "status", "volumes/volume-a").count("watcher=") == 4)
    with RemoteMachine(ceph, "storage", POOL) as machine:
        whole = machine.whole()
        assert exports(machine) == {("a", "hv1"), ("a", "192.0.2.12"), ("a", "ceph")}
        with pytest.raises(ActionFailed, match="has volume a open"):
            machine.act("unexport", export(machine, "a", "hv1"))
    for name, node in clients.items():
        node.stop(name)
    assert [(each["volume"], each["size_gb"]) for each in find(whole, "volumes")] == [(name, "2") for name in "abc"]


def test_an_image_that_is_being_moved_or_cannot_be_opened_blinds_no_pool(ceph):
    for name in ("moving", "broken", "binned"):
        ceph.run("rbd", "create", "--size", "8M", f"volumes/volume-{name}")
    ceph.run("rbd", "migration", "prepare", "volumes/volume-moving", "volumes/volume-moved")
    ceph.run("rbd", "trash", "move", "volumes/volume-binned")
    header = "rbd_header." + json.loads(ceph.run("rbd", "info", "--format=json", "volumes/volume-broken"))["id"]
    ceph.run("rados", "-p", "volumes", "setomapval", header, "size", "x")
    with RemoteMachine(ceph, "storage", POOL) as machine:
        volumes = {each["volume"]: each.get("unopened") for each in find(machine.whole(), "volumes")}
        assert volumes.pop("broken") and volumes == dict.fromkeys(["a", "b", "c", "moved"])
        assert ("broken", "ceph") in exports(machine)
    ceph.run("rbd", "migration", "abort", "volumes/volume-moved")
    ceph.run("rados", "-p", "volumes", "rm", header)
    for name in ("moving", "broken"):
        ceph.run("rbd", "rm", f"volumes/volume-{name}")


MIRROR = """
import time, rados, rbd
with rados.Rados(conffile="/etc/ceph/ceph.conf") as cluster, cluster.open_ioctx("volumes") as pool:
    watches = pool.watch("rbd_mirroring", lambda *_: None), rbd.Image(pool, "volume-mirrored")
    time.sleep(1000)
"""


def test_a_mirror_is_no_client_of_an_image_that_it_only_reads(ceph, hv2):
    image = "volumes/volume-mirrored"
    ceph.run("rbd", "mirror", "pool", "enable", "volumes", "image")
    ceph.run("rbd", "create", "--size", "8M", "--image-feature", "exclusive-lock,journaling", image)
    ceph.run("rbd", "mirror", "image", "enable", image, "journal")
    hv2.start("mirror", "/usr/bin/python3", "-c", MIRROR)
    wait_for("the mirror", lambda: "watcher=" in ceph.run("rbd", "status", image))
    with RemoteMachine(ceph, "storage", POOL) as machine:
        assert not find(machine.whole(), "exports", volume="mirrored")
        ceph.run("rbd", "mirror", "image", "demote", image)
        assert find(machine.whole(), "exports", volume="mirrored")
    ceph.run("rbd", "mirror", "image", "disable", "--force", image)
    ceph.run("rbd", "rename", image, "volumes/mirrored")
    hv2.stop("mirror")


def test_cinders_snapshots_are_listed_with_their_sizes(ceph):
    snapshot = "7602c6a3-1ecb-461b-95aa-27e7a0c63db8"
    for name in (f"snapshot-{snapshot}", "volume-e.clone_snap"):
        ceph.run("rbd", "snap", "create", f"volumes/volume-b@{name}")
    with RemoteMachine(ceph, "storage", POOL) as machine:
        assert one(machine.whole(), "volumes", volume="b")["snapshots"] == f"{snapshot},{1500 << 20}"
    ceph.run("rbd", "snap", "purge", "volumes/volume-b")


def test_the_collector_never_becomes_a_watcher(ceph):
    """Two collectors would see each other: one's own address reads as the storage node."""

    def watch(machine):
        seen.extend(volume for _ in range(10) for volume, _ in exports(machine) if volume != "a")

    seen = []
    with RemoteMachine(ceph, "storage", POOL) as first, RemoteMachine(ceph, "storage", POOL) as second:
        other = threading.Thread(target=watch, args=[second])
        other.start()
        watch(first)
        other.join()
    assert not seen
    assert json.loads(ceph.run("rbd", "status", "--format=json", "volumes/volume-b"))["watchers"] == []


def test_a_granted_volume_is_attached_to_a_new_vm(ceph, hv1):
    volumes = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{ceph.address}:6789"]}
    source = {"type": "libvirt", "volumes": volumes, "networks": {"br-int": NETWORK}}
    order = create_order("hv1", "v", "10.1.0.50", volume="b")
    with RemoteMachine(ceph, "storage", POOL) as storage, RemoteMachine(hv1, "hypervisor", source) as hypervisor:
        storage.scan()
        storage.act("export", export(storage, "b", "hv1"))
        assert export(storage, "b", "hv1")["exports"][0] in storage.whole()["exports"]
        hypervisor.act("create", order)
        assert "192.0.2.11" in ceph.run("rbd", "status", "volumes/volume-b")
        with pytest.raises(ActionFailed):
            storage.change("unexport", **export(storage, "b", "hv1"))
        hypervisor.change("detach", attachments=order["attachments"])
        assert ("b", "hv1") not in exports(storage)


def login(node, *how, value):
    secret = f"<secret><uuid>{SECRET}</uuid></secret>"
    virsh(node, "secret-define", "/dev/stdin", input=secret)
    virsh(node, "secret-set-value", SECRET, *how, "--file", "/dev/stdin", input=value)
    return {"user": "cinder", "secret": SECRET}


def test_an_image_in_rbd_is_not_given_as_raw(ceph, hv1):
    ceph.run("qemu-img", "create", "-f", "qcow2", "/run/image", "1G")
    ceph.run("rbd", "import", "/run/image", "volumes/image-q")
    volumes = {"protocol": "rbd", "source": "volumes/image-{volume}", "servers": [f"{ceph.address}:6789"]}
    volumes |= login(hv1, value=ceph.run("ceph-authtool", "--gen-print-key").strip())
    source = {"type": "libvirt", "volumes": volumes, "networks": {"br-int": NETWORK}}
    with RemoteMachine(hv1, "hypervisor", source) as hypervisor, pytest.raises(ActionFailed, match="a qcow2 image"):
        hypervisor.act("create", create_order("hv1", "q", "10.1.0.50", volume="q"))


def test_a_cluster_out_of_reach_is_blind(ceph, bare):
    bare.cut()
    with RemoteMachine(bare, "storage", POOL | {"timeout_s": 2}) as machine, pytest.raises(Blind, match="within 2 s"):
        machine.scan()
    with RemoteMachine(ceph, "storage", POOL | {"pool": "typo"}) as machine, pytest.raises(Blind, match="typo"):
        machine.scan()


@pytest.fixture
def tgt(bare):
    """Without device-mapper no logical volume is active, so plain files stand at their paths."""
    bare.run("truncate", "-s", "64M", "/run/disk")
    loop = bare.run("losetup", "--find", "--show", "/run/disk").strip()
    try:
        bare.run("mount", "-t", "tmpfs", "lab", "/etc/lvm")
        filters = f'devices {{ global_filter = ["a|^{loop}$|", "r|.*|"] obtain_device_list_from_udev = 0 }}'
        bare.path("/etc/lvm/lvm.conf").write_text(f"global {{ activation = 0 }}\n{filters}\n")
        bare.run("vgcreate", "cinder-volumes", loop)
        bare.run("mkdir", "/run/volumes")
        for name in ("volume-a", "volume-b", "_snapshot-1"):
            bare.run("lvcreate", "-an", "-Zn", "-L", "8M", "-n", name, "cinder-volumes")
            bare.run("truncate", "-s", "8M", f"/run/volumes/{name}")
        bare.start("tgtd", "tgtd", "-f", "--iscsi", f"portal={bare.address}:3260")
        wait_for("tgtd", lambda: tgtadm(bare, "show", "target") == "")
        yield bare
    finally:
        bare.run("losetup", "--detach", loop)


def tgtadm(node, operation, mode, *options):
    return node.run("tgtadm", "--lld", "iscsi", "--op", operation, "--mode", mode, *options)


def log_in(client, server, volume):
    target = f"portal={server.address}:3260,target={IQN}{volume},lun=1,initiator-name={HV1}"
    client.start("login", "qemu-io", "--image-opts", f"driver=iscsi,transport=tcp,{target}", "-c", "sleep 600000")
    wait_for("the login", lambda: "IP Address" in tgtadm(server, "show", "target"))


def watch_targets(node):
    return RemoteMachine(node, "storage", {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: "hv1"}})


def test_a_target_that_cinder_made(tgt, hv1):
    tgtadm(tgt, "new", "target", "--tid", "4", "-T", f"{IQN}a")
    tgtadm(tgt, "new", "logicalunit", "--tid", "4", "--lun", "1", "-b", "/run/volumes/volume-a")
    tgtadm(tgt, "bind", "target", "--tid", "4", "-I", "ALL")
    with watch_targets(tgt) as machine:
        assert [volume["volume"] for volume in find(machine.whole(), "volumes", size_gb="1")] == ["a", "b"]
        assert exports(machine) == {("a", "bare")}  # Attached to a VM that is stopped.
        log_in(hv1, tgt, "a")
        tgtadm(tgt, "unbind", "target", "--tid", "4", "-I", "ALL")  # The login outlives this.
        assert exports(machine) == {("a", "hv1")}
        with pytest.raises(ActionFailed, match="logged in"):
            machine.act("unexport", export(machine, "a", "hv1"))
        hv1.stop("login")
        tgt.stop("tgtd")
        with pytest.raises(Blind):
            machine.scan()


def test_a_target_that_rollcall_made_serves_a_new_vm(tgt, hv1):
    volumes = {"protocol": "iscsi", "source": IQN + "{volume}/1", "servers": [f"{tgt.address}:3260"], "initiator": HV1}
    source = {"type": "libvirt", "volumes": volumes, "networks": {"br-int": NETWORK}}
    order = create_order("hv1", "v", "10.1.0.50", volume="b")
    with watch_targets(tgt) as storage, RemoteMachine(hv1, "hypervisor", source) as hypervisor:
        storage.scan()
        with pytest.raises(ActionFailed, match="no initiator or address for hv9"):
            storage.act("export", export(storage, "b", "hv9"))
        storage.act("export", export(storage, "b", "hv1"))
        assert storage.whole()["exports"] == export(storage, "b", "hv1")["exports"]
        hypervisor.act("create", order)
        assert one(hypervisor.whole(), "attachments", volume="b")
        assert f"Initiator: {HV1}" in tgtadm(tgt, "show", "target")
        hypervisor.change("delete", vms=order["vms"])
        wait_for("the logout", lambda: "IP Address" not in tgtadm(tgt, "show", "target"))
        storage.change("unexport", **export(storage, "b", "hv1"))
        assert not exports(storage)


def test_an_image_behind_an_iscsi_login_is_not_given_as_raw(tgt, hv1):
    tgt.run("qemu-img", "create", "-f", "qcow2", "/run/volumes/volume-a", "1G")
    tgtadm(tgt, "new", "target", "--tid", "4", "-T", f"{IQN}a")
    tgtadm(tgt, "new", "logicalunit", "--tid", "4", "--lun", "1", "-b", "/run/volumes/volume-a")
    tgtadm(tgt, "bind", "target", "--tid", "4", "--initiator-name", HV1)
    tgtadm(tgt, "new", "account", "--user", "cinder", "--password", PASSWORD)
    tgtadm(tgt, "bind", "account", "--tid", "4", "--user", "cinder")
    volumes = {"protocol": "iscsi", "source": IQN + "{volume}/1", "servers": [f"{tgt.address}:3260"], "initiator": HV1}
    for access, refusal in (
        (volumes, "cannot be read"),
        (volumes | login(hv1, "--plain", value=PASSWORD), "a qcow2 image"),
    ):
        source = {"type": "libvirt", "volumes": access, "networks": {"br-int": NETWORK}}
        with RemoteMachine(hv1, "hypervisor", source) as hypervisor, pytest.raises(ActionFailed, match=refusal):
            hypervisor.act("create", create_order("hv1", "q", "10.1.0.50", volume="a"))
