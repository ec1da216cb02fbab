"""A Python that was built for an old C library, as conda-forge's are."""

import os
import signal
import subprocess
import sys
import uuid

from rollcall.agent.machines import processes


def test_a_host_is_read_and_held_without_the_calls_that_it_lacks(machine, monkeypatch, tmp_path):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    monkeypatch.delattr(signal, "pidfd_send_signal", raising=False)
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("print(flush=True); input()")
    agent = machine({"type": "exec", "command": ["echo", "{}"], "timeout_s": 60}, legacy=[script.name])
    with subprocess.Popen([sys.executable, script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as daemon:
        try:
            daemon.stdout.readline()
            assert agent.scan().legacy == [script.name]
            agent.act("hold", {})
            assert processes.is_stopped(daemon.pid)
        finally:
            daemon.kill()
