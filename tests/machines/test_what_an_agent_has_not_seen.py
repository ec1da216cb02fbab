"""Known faults of an agent that goes by what it has itself seen of a daemon."""

import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines import processes
from rollcall.agent.machines.legacy import Legacy


@pytest.fixture
def looping(tmp_path):
    """A supervisor that says when its daemon has ended, and starts it again at a line of input."""
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("import os; print(os.getpid(), flush=True); input()")
    command = ["sh", "-c", 'while "$@"; do echo ended; read line || exit; done', "sh", sys.executable, script]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, bufsize=0, **pipes) as loop:
        loop.name, loop.daemon = script.name, int(loop.stdout.readline())
        yield loop
        Legacy([script.name]).unhold()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/daemons-under-a-real-systemd.md")
def test_a_daemon_counts_in_its_first_pause_under_another_supervisor(looping):
    (legacy := Legacy([looping.name])).survey()
    looping.stdin.write(b"\n")
    looping.stdout.readline()
    assert legacy.survey().free == [looping.name]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/hold-freezes-migrating-guest.md")
def test_an_agent_that_has_restarted_can_take_its_hold_back(looping):
    Legacy([looping.name]).hold()
    Legacy([looping.name]).take_back()
    assert not processes.is_stopped(looping.daemon)
