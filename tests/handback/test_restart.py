"""Killing held daemons. Each has a name that no other process can have. A real systemd is in tests/real."""

import signal
import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines import legacy, processes, programs
from rollcall.agent.machines.daemons import systemd
from rollcall.model.machine import ActionFailed


@pytest.fixture
def daemon(tmp_path, monkeypatch):
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("import sys; print(flush=True); sys.stdin.read()")
    with subprocess.Popen([sys.executable, script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.legacy = legacy.Legacy([script.name])
        monkeypatch.setattr(processes, "unit_of", lambda pid: "")
        yield process
        process.kill()


def test_a_held_daemon_is_killed(daemon):
    daemon.legacy.hold()
    daemon.legacy.restart()
    assert daemon.wait(60) == -signal.SIGKILL


def test_one_that_runs_again_is_not_killed_twice(daemon):
    daemon.legacy.restart()
    daemon.stdin.close()
    assert daemon.wait(60) == 0


def test_nothing_is_killed_if_systemd_does_not_say_what_would_end_with_it(daemon, monkeypatch, tmp_path):
    def hang(*_):
        raise programs.ProgramFailed("systemctl did not finish")

    daemon.legacy.hold()
    monkeypatch.setattr(processes, "unit_of", lambda pid: "cloud.service")
    monkeypatch.setattr(systemd, "_RUN", tmp_path)
    monkeypatch.setattr(programs, "run", hang)
    with pytest.raises(ActionFailed, match="no daemon was killed"):
        daemon.legacy.restart()
    assert daemon.poll() is None
