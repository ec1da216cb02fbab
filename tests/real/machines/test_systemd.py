"""Holding and releasing daemons under a real systemd. The daemons and guests are stand-ins."""

import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import one
from tests.real.lab.nodes import wait_for
from tests.real.lab.systemd import Booted
from tests.real.machines.remote import RemoteMachine

PYTHON, DAEMON, GUEST = "/usr/bin/python3", "/run/cinder-volume", "/run/firecracker"
IDLE = "import time; time.sleep(1e6)"
# It ends while its database is gone.
NEEDY = f"import os, sys, time; time.sleep(1); os.path.exists('/run/database') or sys.exit(2); {IDLE}"
CONTAINER = "/usr/bin/unshare --pid --fork --kill-child"


@pytest.fixture
def node():
    node = Booted("booted", 20).boot()
    node.run("cp", "/bin/sleep", GUEST)
    yield node
    node.halt()


@pytest.fixture
def agent(node):
    with RemoteMachine(node, "switch", {"type": "daemons"}) as machine:
        yield machine


def write(node, path, text, program=PYTHON):
    node.path(path).write_text(f"#!{program}\n{text}\n")
    node.path(path).chmod(0o755)
    return path


def script(node, text):
    return write(node, "/run/start", text, "/bin/bash")


def pids(node, start=f"{PYTHON} {DAEMON}"):
    return node.run("sh", "-c", f"pgrep -f '^{start}' || true").split()


def hold(node, agent):
    held = wait_for("the daemon", lambda: pids(node))
    agent.act("hold", {})
    assert not agent.scan().legacy
    return held


def is_replaced(node, held):
    return wait_for("a new daemon", lambda: set(pids(node)) - set(held), 20)


GUESTS = {
    "qemu": ("exec -a qemu-system-x86_64 sleep 1000", "qemu-system"),
    "another monitor": (f"exec {GUEST} 1000", GUEST),
    "a monitor with a title of its own": (f"exec -a web {GUEST} 1000", "web"),
    "an unknown monitor": ("exec -a own-vmm sleep 1000 <>/dev/net/tun", "own-vmm"),
    "a container": (f"exec {CONTAINER} bash -c 'exec -a tenant sleep 1000'", "tenant"),
}


@pytest.mark.parametrize("kind", GUESTS)
def test_no_daemon_is_killed_whose_script_would_take_a_guest_with_it(node, agent, kind):
    line, title = GUESTS[kind]
    write(node, DAEMON, IDLE)
    node.service("cloud", f"ExecStart={script(node, f'( ({line}) &); {DAEMON}; exit')}")
    guest, held = wait_for("the guest", lambda: pids(node, title)), hold(node, agent)
    with pytest.raises(ActionFailed, match=r"may end with cloud\.service"):
        agent.act("restart", {})
    assert (pids(node, title), pids(node)) == (guest, held)


@pytest.mark.parametrize("tie", ["PartOf", "BindsTo", "Requires"])
def test_nor_one_with_whose_service_a_guests_would_stop(node, agent, tie):
    node.service("cloud", f"ExecStart={write(node, DAEMON, IDLE)}")
    node.service("guest", f"ExecStart={GUEST} 1000", "KillMode=process", "[Unit]", f"{tie}=cloud.service")
    wait_for("the guest", lambda: pids(node, GUEST)), hold(node, agent)
    with pytest.raises(ActionFailed, match=r"may end with guest\.service"):
        agent.act("restart", {})


def test_nor_one_whose_container_has_a_guest(node, agent):
    write(node, DAEMON, IDLE)
    start = script(node, f"({GUEST} 1000 &); {DAEMON}; exit")
    node.service("engine", f"ExecStart={CONTAINER} {start}", "KillMode=process", "Restart=always")
    wait_for("the guest", lambda: pids(node, GUEST)), hold(node, agent)
    with pytest.raises(ActionFailed, match="may end with the container"):
        agent.act("restart", {})


def test_nor_one_that_is_a_guests_parent(node, agent):
    text = f"import subprocess; subprocess.run('setpriv --pdeathsig KILL {GUEST} 1000'.split())"
    node.service("cloud", f"ExecStart={write(node, DAEMON, text)}", "KillMode=process")
    wait_for("the guest", lambda: pids(node, GUEST)), hold(node, agent)
    with pytest.raises(ActionFailed, match="may end with its parent"):
        agent.act("restart", {})


def test_guests_that_systemd_spares_bar_nothing(node, agent):
    write(node, DAEMON, IDLE)
    start = script(node, f"mkdir /run/once && ({GUEST} 1000 &); {DAEMON}; exit")
    node.service("cloud", f"ExecStart={start}", "KillMode=process")
    node.service("cloud-guest", f"ExecStart={GUEST} 1000")
    held = hold(node, agent)
    guests = wait_for("the guests", lambda: len(found := pids(node, GUEST)) == 2 and found)
    agent.act("restart", {})
    assert is_replaced(node, held) and pids(node, GUEST) == guests


STARTS = {
    "itself": DAEMON,
    "runuser": f"/usr/sbin/runuser -u nobody -- {DAEMON}",
    "su": f"/usr/bin/su nobody -s /bin/sh -c {DAEMON}",
    "a script": "/run/start",
}


@pytest.mark.parametrize("restart", ["always", "no"])
@pytest.mark.parametrize("way", STARTS)
def test_a_released_daemon_is_started_anew(node, agent, way, restart):
    write(node, DAEMON, IDLE), script(node, f"{STARTS['runuser']}; exit")
    node.service("cloud", f"ExecStart={STARTS[way]}", f"Restart={restart}")
    held = hold(node, agent)
    agent.act("restart", {})
    assert is_replaced(node, held) and not list(node.path("/run/systemd/system").glob("*.d/*"))


def test_a_wrapper_is_woken_with_its_daemon(node, agent):
    write(node, DAEMON, IDLE)
    node.service("cloud", f"ExecStart={STARTS['runuser']}", "Restart=always")
    held = hold(node, agent)
    wait_for("runuser to stop", lambda: "T" in node.run("ps", "-o", "stat=", node.show("cloud", "MainPID")))
    agent.act("unhold", {})
    node.run("kill", *held)
    assert is_replaced(node, held)


@pytest.mark.parametrize(
    ("unit", "start"),
    [("cinder-volume", "/run/start"), ("kolla-cinder_volume-container", "/run/start"), ("cloud", DAEMON)],
)
def test_a_daemon_between_two_starts_is_free_until_it_is_held(node, agent, unit, start):
    write(node, DAEMON, NEEDY), script(node, f"exec {DAEMON}")
    node.service(unit, f"ExecStart={start}", "Restart=always", "RestartSec=4")
    wait_for("its end", lambda: node.show(unit, "SubState") == "auto-restart")
    assert agent.scan().legacy == ["cinder-volume"]
    agent.act("hold", {})
    assert not agent.scan().legacy and "T" in node.run("ps", "-o", "stat=", *pids(node))


def test_also_one_that_systemd_has_forked_and_not_yet_executed(node, agent):
    node.run("mkfifo", "/run/output")  # Opening it blocks, as a busy machine would.
    node.service("cloud", f"ExecStart={write(node, DAEMON, IDLE)}", "StandardOutput=file:/run/output")
    wait_for("the fork", lambda: node.show("cloud", "SubState") == "running")
    assert not pids(node) and agent.scan().legacy == ["cinder-volume"]
    node.run("sh", "-c", "(sleep 2; cat /run/output) >/dev/null 2>&1 &")
    agent.act("hold", {})
    assert not agent.scan().legacy and "T" in node.run("ps", "-o", "stat=", *pids(node))


def test_also_one_that_waits_for_another_unit(node, agent):
    node.service("database", "Type=oneshot", "ExecStart=/bin/sleep 1000")
    node.service("cloud", f"ExecStart={write(node, DAEMON, IDLE)}", "[Unit]", "After=database.service")
    assert one(agent.whole(), "hosts")["restarting"] == "cinder-volume"
    node.run("systemctl", "stop", "cloud")
    assert not agent.scan().legacy


def test_also_one_that_a_script_keeps_starting(node, agent):
    write(node, DAEMON, NEEDY)
    node.service("loop", f"ExecStart={script(node, f'while :; do {DAEMON}; sleep 2; done')}")
    seen = set()
    wait_for("two lives", lambda: (seen.update(pids(node)), agent.scan(), len(seen) > 1)[2])
    wait_for("a pause", lambda: not pids(node))
    assert agent.scan().legacy == ["cinder-volume"]
    node.run("systemctl", "stop", "loop")
    assert not agent.scan().legacy


def test_another_service_between_two_starts_is_no_daemon(node, agent):
    node.service("cinder-volume-exporter", "ExecStart=/bin/false", "Restart=always", "RestartSec=1000")
    wait_for("its end", lambda: node.show("cinder-volume-exporter", "SubState") == "auto-restart")
    assert not agent.scan().legacy


FINISHES_ITS_WORK = """
import os, signal, time
signal.signal(signal.SIGTERM, lambda *_: os._exit(os.mkdir("/run/finished") or 0))
open("/run/ready", "w")
time.sleep(1e6)
"""


@pytest.mark.parametrize("is_held", [True, False])
@pytest.mark.parametrize("verb", ["restart", "stop"])
def test_systemd_wakes_no_held_daemon_to_stop_it(node, agent, verb, is_held):
    node.service("cloud", f"ExecStart={write(node, DAEMON, FINISHES_ITS_WORK)}")
    wait_for("its handler", node.path("/run/ready").exists)
    held = hold(node, agent)
    if not is_held:
        node.run("kill", "-CONT", *held)
    node.run("systemctl", verb, "cloud")
    assert node.path("/run/finished").exists() != is_held
