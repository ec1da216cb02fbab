"""Neither the end of a script nor a hold harms a guest."""

import json
import os
import shlex
import shutil
import subprocess
import sys
import uuid

import psutil
import pytest

from rollcall.agent.machines import keeper, legacy, processes
from rollcall.agent.machines.hypervisor import qemu
from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import APART

ENDINGS = {
    "it fails": "exit 1",
    "it says that it changed nothing": "exit 3",
    "it is killed": "kill -9 $$",
    "it prints without end": "exec yes",
}


@pytest.mark.parametrize(
    "case",
    [(program, each) for program in ("firecracker", "unknown-monitor") for each in ENDINGS],
    ids=" ".join,
)
def test_a_guest_outlives_the_script_that_started_it(machine, tmp_path, case):
    program, ending = case
    (tmp_path / program).symlink_to(shutil.which("sleep"))
    # In namespaces of its own it is no guest of this machine, which other tests scan meanwhile.
    start = f"{shlex.join(APART)} {tmp_path / program} 600 & echo $! >{tmp_path}/pid"
    script = f"{start}; while grep -qv {program} /proc/$!/comm; do sleep 0.01; done; {ENDINGS[ending]}"
    host = machine({"type": "exec", "command": ["echo", "{}"], "act": ["sh", "-c", script], "act_timeout_s": 60})
    with pytest.raises((ActionFailed, TimeoutError, Blind)) as failure:
        host.act("stop", {})
    guest = int((tmp_path / "pid").read_text())
    assert processes.arguments_of(guest)
    psutil.Process(guest).kill()
    assert failure.errisinstance(ActionFailed if "nothing" in ending else TimeoutError)


def test_a_program_of_any_name_that_runs_a_machine_of_kvm_is_a_guest(monkeypatch):
    real = os.readlink
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as monitor:
        os.write(monitor.stdin.fileno(), b"\n")
        monitor.stdout.readline()
        vcpu = f"/proc/{monitor.pid}/fd/0"
        monkeypatch.setattr(os, "readlink", lambda path: "anon_inode:kvm-vcpu:0" if path == vcpu else real(path))
        monkeypatch.setattr(qemu.Path, "is_char_device", lambda _: True)
        (guest,) = (each for each in qemu.running() if each.pid == monitor.pid)
        assert keeper.has_kvm_machine(monitor.pid) and qemu.as_domain(guest, "h1").unread_cards


@pytest.mark.parametrize("begins", ["before the scan", "since the scan", "just before the signal"])
def test_no_daemon_stays_held_while_any_managers_vm_migrates(machine, tmp_path, monkeypatch, begins):
    def set_power(power):
        (tmp_path / "out").write_text(json.dumps({"vms": [{"vm": "web", "power": power}]}))

    name, hold = f"daemon-{uuid.uuid4()}", legacy.Legacy.hold
    monkeypatch.setattr(legacy, "_HOLD_WITHIN_S", 300)  # A busy machine is slow to stop a process.
    (tmp_path / name).write_text("import sys; print(flush=True); sys.stdin.read()")
    host = machine({"type": "exec", "command": ["cat", str(tmp_path / "out")], "timeout_s": 60}, legacy=[name])
    with subprocess.Popen([sys.executable, tmp_path / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as daemon:
        try:
            daemon.stdout.readline()
            set_power("migrating-out" if begins == "before the scan" else "running")
            host.scan()
            if begins == "since the scan":
                set_power("migrating-out")
            monkeypatch.setattr(legacy.Legacy, "hold", lambda self: (set_power("migrating-out"), hold(self)))
            with pytest.raises(ActionFailed, match="web is migrating"):
                host.act("hold", {})
            assert not processes.is_stopped(daemon.pid)
        finally:
            daemon.kill()
