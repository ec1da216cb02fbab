"""A daemon counts, and its hold can be taken back, although this agent has not seen it run or held it."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines import legacy, processes
from rollcall.agent.machines.daemons import connections, restarting, shell, supervisors
from rollcall.agent.machines.legacy import Legacy
from rollcall.model.machine import ActionFailed
from tests.outsider.cloud import until

# Each says when its daemon has ended, and starts it again at a line of input.
SHELL = ["sh", "-c", 'while "$@"; do echo ended; read line || exit; done', "sh"]
OTHER = [
    sys.executable,
    "-c",
    "import subprocess, sys\nwhile 1: subprocess.run(sys.argv[1:]); print(flush=True); input()",
]
SECRETIVE = [*OTHER[:2], "import os\n" + OTHER[2].replace("sys.argv[1:]", "[sys.executable, os.environ['DAEMON']]")]
ANSWERS = """
import http.server, pathlib, socketserver, xmlrpc.client, json
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(pathlib.Path("answer").read_text())
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(xmlrpc.client.dumps((json.load(open("answer")),), methodresponse=True))
    def answer(self, text):
        self.wfile.write(b"HTTP/1.0 200 OK\\r\\n\\r\\n" + text.encode())
server = socketserver.UnixStreamServer(str(pathlib.Path("docker.sock").absolute()), Handler)
print(flush=True)
server.serve_forever()
"""


@pytest.fixture
def daemon(tmp_path):
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("import os; print(os.getpid(), flush=True); input()")
    return script


@pytest.fixture
def start(tmp_path):
    """Starts a supervisor, and returns it with its first line of output."""
    with contextlib.ExitStack() as stack:

        def start(*command, **options):
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
            options = {"bufsize": 0, "cwd": tmp_path, "start_new_session": True} | pipes | options
            process = stack.enter_context(subprocess.Popen(command, **options))
            stack.callback(os.killpg, process.pid, signal.SIGKILL)
            return process, process.stdout.readline()

        yield start


def pause(supervisor):
    supervisor.stdin.write(b"\n")
    supervisor.stdout.readline()


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_daemon_counts_in_its_first_pause_under_any_supervisor(start, daemon, tmp_path, monkeypatch, has_restarted):
    supervisor, _ = start(*SECRETIVE, env={"DAEMON": str(daemon)})
    (found := Legacy([daemon.name], tmp_path)).survey()
    pause(supervisor)
    found = Legacy([daemon.name], tmp_path) if has_restarted else found
    assert found.survey() == ([daemon.name], [], [daemon.name])
    monkeypatch.setattr(restarting, "_LONGEST_PAUSE_S", 0)
    assert not found.survey().free


def test_but_not_once_that_has_ended_too(start, daemon):
    supervisor, _ = start(*SECRETIVE, env={"DAEMON": str(daemon)})
    (found := Legacy([daemon.name])).survey()
    pause(supervisor)
    supervisor.kill()
    os.waitid(os.P_PID, supervisor.pid, os.WEXITED | os.WNOWAIT)
    assert not found.survey().free


@pytest.mark.parametrize("is_a_file", [False, True])
def test_a_shells_loop_tells_what_it_starts(start, daemon, tmp_path, is_a_file):
    (tmp_path / "keep-up").write_text(SHELL[2])
    pause(start(*(["sh", "keep-up"] if is_a_file else SHELL), sys.executable, daemon)[0])
    assert Legacy([daemon.name]).survey().restarting == [daemon.name]


@pytest.mark.parametrize(
    ("text", "is_started"),
    [
        ("while true; do /opt/paneld --serve >>log 2>&1; sleep 5; done", True),
        ("D='python3 /opt/paneld.py'\nuntil ${D}\ndo\n  sleep 1\ndone", True),
        ("for n in 1 2 3; do pgrep x || A=1 sudo -u panel \\\n paneld; done", True),
        ("paneld & while :; do sleep 9; done", False),
        ("while :; do pgrep paneld; tail /var/log/paneld; done # Or; paneld\npaneld", False),
    ],
)
def test_only_a_command_in_a_loop_counts(text, is_started):
    assert ("paneld" in shell.programs(text, only_in_loops=True)) == is_started


@pytest.mark.parametrize("wanted", ["u", "d"])
def test_runit_tells_by_its_files(start, daemon, tmp_path, wanted):
    (tmp_path / "run").write_text(f"#!/bin/sh\nexec chpst -u panel {daemon}\n")
    (tmp_path / "supervise").mkdir()
    (tmp_path / "supervise/status").write_bytes(bytes(17) + wanted.encode() + bytes(2))
    start("runsv", "-c", "echo; read line", executable="sh")
    assert Legacy([daemon.name]).survey().restarting == [daemon.name] * (wanted == "u")


@pytest.mark.parametrize(
    ("when", "is_due"), [("*/5 * * * *", True), ("@hourly", True), ("@reboot", False), ("#", False)]
)
def test_so_does_cron(start, daemon, tmp_path, monkeypatch, when, is_due):
    (tmp_path / "crontab").write_text(f"MAILTO=root\n{when} root pgrep -f {daemon.name} || {daemon}\n")
    monkeypatch.setattr(supervisors, "_CRONTABS", {str(tmp_path / "crontab")[1:]: 6})
    start("cron", "-c", "echo; read line", executable="sh")
    assert Legacy([daemon.name]).survey().restarting == [daemon.name] * is_due


@pytest.mark.parametrize(
    ("server", "state", "is_due"),
    [
        ("dockerd", ("restarting", "Restarting (1) 9 seconds ago"), True),
        ("dockerd", ("running", "Up Less than a second"), True),
        ("dockerd", ("running", "Up 2 days"), False),
        ("dockerd", ("exited", "Exited (0) 1 second ago"), False),
        ("supervisord", "BACKOFF", True),
        ("supervisord", "FATAL", False),
    ],
)
def test_docker_and_supervisord_are_asked(start, daemon, tmp_path_factory, server, state, is_due):
    folder = tmp_path_factory.mktemp("s")  # A socket's path is short.
    (folder / server).write_text(ANSWERS)
    job = {"name": "api", "group": "api", "command": f"python3 {daemon}", "statename": state}
    kolla = {"Id": "0" * 64, "Names": ["/" + daemon.name.replace("-", "_")], "Command": "dumb-init -- kolla_start"}
    answer = kolla | {"State": state[0], "Status": state[1]} if server == "dockerd" else job
    (folder / "answer").write_text(json.dumps([answer]))
    start(sys.executable, server, cwd=folder)
    found = Legacy([daemon.name])
    assert until(lambda: found.survey().restarting) == [daemon.name] if is_due else not found.survey().free


def test_an_agent_that_has_restarted_can_take_its_hold_back(start, daemon, tmp_path):
    pids = []
    for _ in range(2):
        pids.append(int(start(*SHELL, sys.executable, daemon)[1]))
        Legacy([daemon.name], tmp_path).hold()
    Legacy([daemon.name], tmp_path).take_back()
    assert list(map(processes.is_stopped, pids)) == [True, False]
    assert not Legacy([daemon.name], tmp_path).last_hold()


def test_a_held_daemon_shows_which_libvirts_it_was_calling(start, daemon, monkeypatch):
    with socket.create_server(("127.0.0.2", 0)) as libvirt, socket.create_server(("127.0.0.3", 0)) as database:
        monkeypatch.setattr(connections, "PORTS", libvirt.getsockname()[1:])
        dials = f"ends = [*map(socket.create_connection, {[libvirt.getsockname(), database.getsockname()]})]"
        daemon.write_text(f"import socket; {dials}; {daemon.read_text()}")
        start(*SHELL, sys.executable, daemon)
        (found := Legacy([daemon.name])).survey()
        assert found.calls() == []
        found.hold()
        found.survey()
        assert found.calls() == ["127.0.0.2"]


def test_one_that_has_lost_its_state_also_leaves_an_earlier_hold(start, daemon):
    pids = []
    for _ in range(2):
        pids.append(int(start(*SHELL, sys.executable, daemon)[1]))
        Legacy([daemon.name]).hold()
    Legacy([daemon.name]).take_back()
    assert list(map(processes.is_stopped, pids)) == [True, False]
    Legacy([daemon.name]).unhold()
    assert until(lambda: not any(map(processes.is_stopped, pids)))


@pytest.mark.parametrize(("command", "is_sure"), [(SHELL, True), (SECRETIVE, False)], ids=["a loop", "any parent"])
def test_a_hold_fails_only_for_a_daemon_that_is_sure_to_return(start, daemon, monkeypatch, command, is_sure):
    """One may have been stopped for good. Its host is still not fenced until that is known."""
    supervisor, _ = start(*command, *[sys.executable, daemon] * is_sure, env={"DAEMON": str(daemon)})
    (found := Legacy([daemon.name])).survey()
    pause(supervisor)
    monkeypatch.setattr(legacy, "_AWAIT_START_S", 0)
    with pytest.raises(ActionFailed, match="about to start") if is_sure else contextlib.nullcontext():
        found.hold()
    assert found.survey().free == [daemon.name]


@pytest.mark.parametrize("named", ["in its arguments", "in its script", "in its settings"])
def test_a_sites_own_supervisor_counts_before_the_agent_has_seen_its_daemon(start, daemon, tmp_path, named):
    (tmp_path / "own.py").write_text(OTHER[2].replace("sys.argv[1:]", repr([sys.executable, str(daemon)])))
    (tmp_path / "own.conf").write_text(f"{sys.executable} {daemon}")
    command = {
        "in its arguments": [*OTHER, sys.executable, daemon],
        "in its script": [sys.executable, "own.py"],
        "in its settings": [
            *OTHER[:2],
            OTHER[2].replace("sys.argv[1:]", "open(sys.argv[1]).read().split()"),
            "own.conf",
        ],
    }[named]
    pause(start(*command)[0])
    assert Legacy([daemon.name]).survey().free == [daemon.name]


def test_a_program_that_only_reads_the_daemons_file_does_not(start, daemon):
    start(sys.executable, "-c", "print(flush=True); input()", daemon)
    assert not Legacy([daemon.name]).survey().free


@pytest.mark.parametrize("state", ["kept", "lost"])
def test_a_hold_is_taken_back_whatever_has_become_of_the_agents_state(start, daemon, tmp_path, state):
    pid = int(start(*SHELL, sys.executable, daemon)[1])
    for name in ("kept", "lost"):
        (tmp_path / name).mkdir()
    Legacy([daemon.name], tmp_path / "kept").hold()
    with contextlib.suppress(ActionFailed):
        Legacy([daemon.name], tmp_path / state).take_back()
    assert not processes.is_stopped(pid)
