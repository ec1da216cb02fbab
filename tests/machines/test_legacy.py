import contextlib
import os
import signal
import subprocess
import sys
import uuid

import psutil
import pytest

from rollcall.agent.machines import daemon_names, legacy, processes
from rollcall.agent.machines.processes import Process
from rollcall.model.errors import BadInput
from rollcall.model.machine import ActionFailed
from tests.machines.samples import one
from tests.open_bugs import bug

DAEMON = """
import subprocess, sys, threading
threading.Thread(target=threading.Event().wait, daemon=True).start()
print(subprocess.Popen(["cat"]).pid, flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize(
    ("arguments", "name"),
    [
        (["/usr/bin/python3", "/usr/bin/nova-compute", "--config-file", "x"], "nova-compute"),
        (["/opt/venv/bin/python3.11", "-s", "/opt/venv/bin/nova-compute"], "nova-compute"),
        (["/usr/libexec/platform-python", "/usr/bin/neutron-l3-agent"], "neutron-l3-agent"),
        (["neutron-dhcp-agent (/usr/bin/python3 /usr/bin/neutron-dhcp-agent --debug)"], "neutron-dhcp-agent"),
        (["neutron-openvswitch-agent: worker (/usr/bin/python3 x)"], "neutron-openvswitch-agent"),
        (["tail", "-f", "/var/log/nova-compute"], "tail"),
        (["/usr/bin/python3", "/bin/privsep-helper", "--config-file", "/etc/nova-compute"], "privsep-helper"),
        (["qemu-system-x86_64", "-name", "nova-compute"], "qemu-system-x86_64"),
        (["python3"], ""),
        ([" "], ""),
    ],
)
def test_a_daemon_is_known_by_its_program(arguments, name):
    assert daemon_names.of_daemon(Process(1, arguments)) == {name} - {""}


JAVA = "java -Xmx2g -cp /usr/share/cloudstack-agent/lib/*:/etc/other --add-opens a/b=c com.cloud.agent.AgentShell start"


@pytest.mark.parametrize(
    ("line", "names"),
    [
        (JAVA, "cloudstack-agent com.cloud.agent.AgentShell AgentShell"),
        ("/usr/bin/java -Dx=y -jar /opt/node-agent.jar", "node-agent node-agent.jar"),
        ("jsvc.exec -user root -pidfile /run/a.pid -cp /a.jar org.example.Agent", "Agent"),
        ("ruby2.7 -I /lib /var/tmp/one/monitord-client.rb kvm", "monitord-client monitord-client.rb"),
        ("/usr/bin/perl -T /usr/bin/pvedaemon start", "pvedaemon"),
        ("python3 -W ignore -m site_agent.main", "site_agent.main"),
    ],
)
def test_or_by_what_that_interprets(line, names):
    found = daemon_names.of_daemon(Process(1, line.split()))
    assert found >= set(names.split()) and not found & {"start", "kvm", "root", "ignore"}


def test_a_name_that_no_process_can_have_is_refused():
    with pytest.raises(BadInput, match="java -jar"):
        legacy.Legacy(["java -jar agent.jar"])


@pytest.mark.parametrize("started_by", ["a service", "a shell script"])
def test_what_runs_under_a_name_with_no_daemon_in_it_is_neither_fenced_nor_signalled(monkeypatch, tmp_path, started_by):
    name, program = (f"daemon-{uuid.uuid4()}" for _ in range(2))
    (tmp_path / program).write_text("import os, sys; print(os.getpid(), flush=True); sys.stdin.read()")
    (script := tmp_path / (name if started_by == "a shell script" else "start")).write_text('"$@"; exit')
    command = ["sh", script, sys.executable, tmp_path / program]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        own = (launcher.pid, daemon := int(launcher.stdout.readline()))
        if started_by == "a service":
            monkeypatch.setattr(processes, "unit_of", lambda pid: f"{name}.service" if pid in own else "")
            monkeypatch.setattr(legacy, "_is_active", lambda _: True)
        assert legacy.Legacy([f"{name}.service"]).survey()[:2] == ([name], [])
        with pytest.raises(ActionFailed, match="add the daemon's program"):
            legacy.Legacy([name]).hold()
        assert not any(map(processes.is_stopped, own))
        both = legacy.Legacy([name, program])
        try:
            both.hold()
            assert both.survey()[:2] == ([], [program]) and processes.is_stopped(daemon)
        finally:
            both.unhold()


def test_a_hold_stops_only_the_daemon_and_outlasts_the_agent(machine, tmp_path):
    name = f"daemon-{uuid.uuid4()}"  # So that no process but this test's can match.
    (tmp_path / name).write_text(DAEMON)

    def agent():
        return machine({"type": "exec", "command": ["echo", "{}"], "timeout_s": 60}, legacy=[name])

    with subprocess.Popen([sys.executable, tmp_path / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as daemon:
        try:
            child = psutil.Process(int(daemon.stdout.readline()))
            assert agent().scan().legacy == [name]
            agent().act("hold", {})
            assert psutil.Process(daemon.pid).status() == psutil.STATUS_STOPPED
            assert child.status() != psutil.STATUS_STOPPED
            scan = agent().scan()
            assert not scan.legacy
            assert one(scan.whole, "hosts", held=name)
            agent().act("unhold", {})
            scan = agent().scan()
            assert scan.legacy == [name]
            assert "held" not in one(scan.whole, "hosts", unheld=name)
        finally:
            daemon.kill()


def test_taking_a_hold_back_wakes_only_what_it_stopped_even_with_input_waiting(machine, tmp_path):
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("print(flush=True); input(); input()")
    agent = machine({"type": "daemons"}, legacy=[script.name])
    with contextlib.ExitStack() as stack:
        daemons, pipes = [], dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
        for _ in range(2):
            daemons.append(daemon := stack.enter_context(subprocess.Popen([sys.executable, script], **pipes)))
            stack.callback(daemon.kill)
            daemon.stdout.readline()
            agent.act("hold", {})
            os.write(daemon.stdin.fileno(), b"libvirt's answer\n")
        agent.act("wake", {})
        assert [processes.is_stopped(each.pid) for each in daemons] == [True, False]


SCRIPT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/unsupervised-daemon-is-killed.md")


@pytest.mark.parametrize("parent", ["supervisor", "terminal", "systemd", pytest.param("script", marks=SCRIPT)])
def test_a_daemon_that_nothing_would_start_again_is_not_killed(tmp_path, monkeypatch, parent):
    monkeypatch.setattr(processes, "unit_of", lambda pid: "")
    (daemon := tmp_path / f"daemon-{uuid.uuid4()}").write_text("import os, signal; print(os.getpid()); signal.pause()")
    (shell := tmp_path / ("systemd" if parent == "systemd" else "sh")).symlink_to("/bin/sh")
    line = f"{sys.executable} -u {daemon}; " * (2 if parent == "supervisor" else 1) + "exit\n"
    command = [shell] if parent == "terminal" else [shell, "-c", line]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as launcher:
        try:
            launcher.stdin.write(line.encode())
            launcher.stdin.flush()
            pid, daemons = int(launcher.stdout.readline()), legacy.Legacy([daemon.name])
            daemons.survey()
            foreseen = daemons.foreseen_fault()
            daemons.hold()
            if parent in ("terminal", "systemd"):
                assert "nothing would start" in foreseen
                with pytest.raises(ActionFailed, match="nothing would start"):
                    daemons.restart()
                assert processes.is_stopped(pid)
            else:
                daemons.restart()
                assert not foreseen
                assert launcher.stdout.readline().strip() not in (b"", str(pid).encode())
        finally:
            os.killpg(launcher.pid, signal.SIGKILL)


@pytest.mark.parametrize("named", [2, bug(1, "unknown-daemon-reads-held")])
def test_a_host_reads_held_only_once_both_of_its_daemons_are(machine, tmp_path, named):
    names = [f"daemon-{uuid.uuid4()}" for _ in range(2)]
    agent = machine({"type": "exec", "command": ["echo", "{}"], "timeout_s": 60}, legacy=names[:named])
    with contextlib.ExitStack() as stack:
        pids = []
        for name in names:
            (tmp_path / name).write_text("import sys; print(flush=True); sys.stdin.read()")
            daemon = subprocess.Popen([sys.executable, tmp_path / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(daemon).stdout.readline()
            stack.callback(daemon.kill)
            pids.append(daemon.pid)
        agent.act("hold", {})
        assert agent.scan().legacy or all(map(processes.is_stopped, pids))
