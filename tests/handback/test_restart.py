"""Killing held daemons. Each has a name that no other process can have, and systemd is a stand-in."""

import signal
import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines import legacy, processes, programs
from rollcall.agent.machines.processes import Process
from rollcall.model.machine import ActionFailed


@pytest.fixture
def daemon(tmp_path, monkeypatch):
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("import sys; print(flush=True); sys.stdin.read()")
    with subprocess.Popen([sys.executable, script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.legacy, process.main, process.asked, process.guests = legacy.Legacy([script.name]), process.pid, [], []

        def systemctl(command, timeout_s):
            process.asked.append(command[1])
            return b"%d\n" % process.main

        monkeypatch.setattr(programs, "run", systemctl)
        monkeypatch.setattr(processes, "service_of", lambda pid: "unit" if pid in (process.pid, -1) else "")
        monkeypatch.setattr(processes, "find", lambda wanted: list(filter(wanted, process.guests)))
        yield process
        process.kill()


def test_a_held_daemon_is_killed_and_its_service_started_anew(daemon):
    daemon.legacy.hold()
    daemon.legacy.restart()
    assert daemon.wait(60) == -signal.SIGKILL and daemon.asked == ["show", "restart"]


def test_a_service_that_only_contains_it_is_left_alone(daemon):
    """As a container engine's does."""
    daemon.main = 1
    daemon.legacy.hold()
    daemon.legacy.restart()
    assert daemon.wait(60) == -signal.SIGKILL and daemon.asked == ["show"]


def test_one_that_runs_again_is_not_killed_twice(daemon):
    daemon.legacy.restart()
    daemon.stdin.close()
    assert daemon.wait(60) == 0 and not daemon.asked


def test_nothing_is_killed_if_a_guest_would_end_with_the_service(daemon):
    daemon.guests.append(Process(-1, ["/usr/bin/qemu-system-x86_64"]))
    daemon.legacy.hold()
    with pytest.raises(ActionFailed, match="--resume"):
        daemon.legacy.restart()
    daemon.legacy.unhold()
    daemon.stdin.close()
    assert daemon.wait(60) == 0
