"""See journal/bugs/released-nova-erases-base-images.md."""

import fcntl
import hashlib
import json
import os
import shutil
import sys
import time
from pathlib import Path

import psutil
import pytest

from rollcall.model.machine import ActionFailed
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import start_daemon
from tests.real.machines.remote import RemoteMachine

INSTANCES, NOVA = "/var/lib/nova/instances", 4242
IMAGES = {image: hashlib.sha1(image.encode()).hexdigest() for image in ("of-a-dark-host", "of-a-newer-vm")}


def age(root, *hosts):
    """As it is two days after these hosts' last tasks."""
    then = time.time() - 2 * 86_400
    for folder in ("_base", "locks"):
        (root / folder).mkdir(parents=True, exist_ok=True)
    (root / "compute_nodes").write_text(json.dumps(dict.fromkeys(hosts, then)))
    for name in IMAGES.values():
        (root / "_base" / name).touch()
    for path in (root, *root.rglob("*")):
        os.utime(path, (then, then))
        os.chown(path, NOVA, NOVA)


def left_by_nova(node, known=("hv2,of-a-dark-host",)):
    node.run("/usr/bin/python3", "-I", Path(__file__).with_name("cache_task.py"), INSTANCES, *known)
    return {image for image, name in IMAGES.items() if node.path(f"{INSTANCES}/_base/{name}").exists()}


@pytest.fixture
def agent(bare):
    daemon = start_daemon(bare, "nova-compute", "nova")
    with RemoteMachine(bare, "switch", {"type": "daemons"}) as machine:
        machine.daemon = daemon
        yield machine
    bare.stop("nova")


@pytest.mark.parametrize("action", ["hold", "restart", "unhold"])
def test_nova_keeps_the_images_of_hosts_that_stay_held_or_dark(bare, agent, action):
    if action != "hold":
        agent.act("hold", {})
    age(root := bare.path(INSTANCES), "hv1", "hv2")
    agent.act(action, {})
    assert {path.stat().st_uid for path in root.rglob("*")} == {NOVA}
    assert left_by_nova(bare) == IMAGES.keys()
    users, now = json.loads((root / "compute_nodes").read_text()), time.time()
    assert users["hv1"] <= now < users["hv2"] and (root / "_base" / IMAGES["of-a-dark-host"]).stat().st_mtime <= now


def renew(node):
    tick = "from rollcall.agent.machines.hypervisor import image_cache as i; i._RENEW_EVERY_S = 0; i.Renewal().tick()"
    node.run(sys.executable, "-c", f"{tick}; import threading; [each.join() for each in threading.enumerate()[1:]]")


def two_days_pass(root):
    for path in (root / "_base").iterdir():
        os.utime(path, (then := path.stat().st_mtime - 2 * 86_400, then))


def test_also_one_whose_last_user_that_nova_knows_is_deleted_until_the_dark_host_is_back(bare, agent):
    age(root := bare.path(INSTANCES), "hv1", "hv2")
    agent.act("hold", {}), agent.act("restart", {})
    for is_back in (False, True):
        assert left_by_nova(bare, [f"hv1,{image}" for image in IMAGES]) == IMAGES.keys()
        if is_back:
            (root / "compute_nodes").write_text(json.dumps(dict.fromkeys(("hv1", "hv2"), time.time())))
        renew(bare)
        two_days_pass(root)
        assert left_by_nova(bare, []) == (set() if is_back else IMAGES.keys())


def test_also_in_a_container_under_novas_own_user(bare):
    age(root := bare.path("/var/lib/nova/own/instances"), "hv1", "hv2")
    bare.path("/run/nova-compute").write_text("import signal; signal.pause()")
    line = f"setpriv --reuid {NOVA} --regid {NOVA} --clear-groups /usr/bin/python3 /run/nova-compute"
    bare.start("nova", "unshare", "-m", "sh", "-ec", f"mount --bind /var/lib/nova/own /var/lib/nova; exec {line}")
    wait_for("nova", lambda: bare.run("pgrep", "-u", NOVA, "python3"))
    with RemoteMachine(bare, "switch", {"type": "daemons"}) as machine:
        machine.act("hold", {})
    bare.stop("nova")
    dates = [*json.loads((root / "compute_nodes").read_text()).values(), *map(os.path.getmtime, root.glob("_base/*"))]
    assert len(dates) == 4 and min(dates) > time.time()


def test_also_where_nova_has_stopped_and_only_another_daemon_is_held(bare):
    age(bare.path(INSTANCES), "hv1", "hv2")
    start_daemon(bare, "neutron-openvswitch-agent", "neutron")
    with RemoteMachine(bare, "hypervisor", {"type": "daemons"}) as machine:
        machine.act("hold", {})
    bare.stop("neutron")
    assert left_by_nova(bare) == IMAGES.keys()


def test_a_cache_that_no_other_host_uses_is_cleared_as_usual(bare, agent):
    age(bare.path(INSTANCES), "hv1")
    agent.act("hold", {}), agent.act("restart", {})
    assert not left_by_nova(bare)


def test_but_not_of_an_image_that_a_disk_rests_on_whose_vm_nova_lacks(bare, agent):
    age(root := bare.path(INSTANCES), "hv1")
    (root / "newer").mkdir()
    base = f"{INSTANCES}/_base/{IMAGES['of-a-newer-vm']}"
    bare.run("qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", base, f"{INSTANCES}/newer/disk", "1M")
    renew(bare)
    assert os.path.getmtime(bare.path(base)) < time.time() - 86_400
    agent.act("hold", {}), agent.act("restart", {})
    assert left_by_nova(bare, []) == {"of-a-newer-vm"}
    two_days_pass(root)
    renew(bare)
    assert left_by_nova(bare, []) == {"of-a-newer-vm"}
    shutil.rmtree(root / "newer")
    (root / "locks/rollcall-keeps-bases").unlink()


def test_nova_stays_held_while_that_cannot_be_done(bare, agent):
    agent.act("hold", {})
    age(root := bare.path(INSTANCES), "hv1", "hv2")
    with (root / "locks/nova-storage-registry-lock").open("a") as lock:
        os.fchown(lock.fileno(), NOVA, NOVA)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        with pytest.raises(ActionFailed, match="could erase base images"):
            agent.act("restart", {})
    assert agent.daemon.status() == psutil.STATUS_STOPPED
