"""A daemon's workers are held with it, whatever they are called."""

import contextlib
import os
import signal
import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines import legacy, processes
from rollcall.model.machine import ActionFailed

WAITS = "import os, sys; print(os.getpid(), flush=True); sys.stdin.read()"
NAMELESS, SCRIPT = f"[sys.executable, '-c', {WAITS!r}]", "[sys.executable, 'child.py']"


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts a daemon with one child, and returns its name and the child's process id."""
    monkeypatch.setattr(processes, "unit_of", lambda pid: "")
    (tmp_path / "child.py").write_text(WAITS)
    with contextlib.ExitStack() as stack:

        def start(child):
            (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text(
                f"import subprocess, sys; subprocess.run({child})"
            )
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            daemon = subprocess.Popen([sys.executable, script], cwd=tmp_path, start_new_session=True, **pipes)
            stack.enter_context(daemon)
            stack.callback(os.killpg, daemon.pid, signal.SIGKILL)
            stack.callback(legacy.Legacy([script.name]).unhold)
            return script.name, int(daemon.stdout.readline())

        yield start


@pytest.mark.parametrize(
    "child",
    [NAMELESS, SCRIPT, f"{NAMELESS}, start_new_session=True", f"['sh', '-c', '\"$@\"; exit', 'sh', *{NAMELESS}]"],
    ids=["as multiprocessing spawns it", "with a script", "in its own session", "through a shell"],
)
def test_a_worker_is_held_counted_and_killed_with_its_daemon(start, child):
    name, worker = start(child)
    (found := legacy.Legacy([name])).hold()
    assert processes.is_stopped(worker) and found.survey() == ([], [name], [])
    os.kill(worker, signal.SIGCONT)
    assert found.survey().free == [name]
    found.hold()
    found.restart()
    assert not processes.arguments_of(worker)


@pytest.mark.parametrize(
    "child",
    [
        f"{SCRIPT}, start_new_session=True",
        f"['qemu-system-x86_64', '-c', {WAITS!r}], executable=sys.executable",
        "['sh', '-c', 'echo $$; read line']",
    ],
    ids=["a service", "a guest", "another program"],
)
def test_what_else_it_has_started_runs_on(start, child):
    name, other = start(child)
    legacy.Legacy([name]).hold()
    assert not processes.is_stopped(other)


@pytest.mark.parametrize(("child", "is_held"), [(SCRIPT, False), (NAMELESS, True)], ids=["helper", "worker"])
def test_the_helpers_of_openstack_run_on(start, monkeypatch, child, is_held):
    name, pid = start(child)
    monkeypatch.setattr(legacy, "_OPENSTACK", (name,))
    legacy.Legacy([name]).hold()
    assert processes.is_stopped(pid) == is_held


def orphan(worker):
    os.kill(daemon := processes.parent_of(worker), signal.SIGKILL)
    os.waitid(os.P_PID, daemon, os.WEXITED | os.WNOWAIT)


@pytest.mark.parametrize("child", [NAMELESS, SCRIPT], ids=["nameless", "with a script"])
@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_worker_that_has_outlived_its_daemon_still_counts(start, tmp_path, child, has_restarted):
    name, worker = start(child)
    (found := legacy.Legacy([name], tmp_path)).survey()
    orphan(worker)
    found = legacy.Legacy([name], tmp_path) if has_restarted else found
    found._restarting.forget_ends()  # Or this process would pass for its supervisor.
    assert found.survey() == ([name], [], [])
    found.hold()
    assert processes.is_stopped(worker)
    found.restart()
    assert not processes.arguments_of(worker)


@pytest.mark.parametrize(
    ("child", "counts"),
    [
        (f"{NAMELESS}, env={{'SUPERVISOR_GROUP_NAME': __file__.split('/')[-1]}}", True),
        (f"{NAMELESS}, env={{'_': __file__}}", True),
        (f"[sys.executable, '-c', {WAITS!r} + '#' + repr(dict(main_path=__file__))]", True),
        (f"{SCRIPT}, env={{'_': __file__}}", False),
        (NAMELESS, True),
        (f"{NAMELESS}, cwd='/'", False),
    ],
    ids=["supervisord", "a shell", "a fork server", "a service", "no mark", "no trace"],
)
def test_so_does_one_that_no_agent_saw_with_it_if_it_bears_its_mark(start, child, counts):
    name, worker = start(child)
    orphan(worker)
    assert legacy.Legacy([name]).survey().free == [name] * counts


def test_one_with_only_a_trace_bars_the_hold_and_is_left_alone(start):
    name, worker = start(NAMELESS)
    orphan(worker)
    with pytest.raises(ActionFailed, match=f"process {worker} .* may be a worker of {name}"):
        legacy.Legacy([name]).hold()
    assert not processes.is_stopped(worker)


def test_a_worker_of_multiprocessing_remembers_its_daemon(tmp_path):
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text(
        "import multiprocessing, os, signal\n"
        "def work(): print(os.getpid(), flush=True); signal.pause()\n"
        "if __name__ == '__main__': multiprocessing.get_context('spawn').Process(target=work).start()"
    )
    options = {"cwd": "/", "env": {}, "start_new_session": True, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, script], **options) as daemon:
        try:
            orphan(int(daemon.stdout.readline()))
            assert legacy.Legacy([script.name]).survey().free == [script.name]
        finally:
            os.killpg(daemon.pid, signal.SIGKILL)
