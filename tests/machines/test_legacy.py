import subprocess
import sys
import uuid

import psutil
import pytest

from rollcall.agent.machines.legacy import daemon_name
from rollcall.agent.machines.processes import Process
from tests.machines.samples import one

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
    assert daemon_name(Process(1, arguments)) == name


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
            assert "held" not in one(scan.whole, "hosts")
        finally:
            daemon.kill()
