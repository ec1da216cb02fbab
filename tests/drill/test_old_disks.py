"""The drill copies a disk only while its replica stands still, so that no file is renamed under the copy."""

import signal
import subprocess
import threading

from rollcall.agent.machines.processes import is_stopped
from rollcall.drill import replicas
from rollcall.drill.janitor import signal_group
from rollcall.replica.server import layout


def test_the_copy_waits_for_a_replica_that_is_slow_to_stop(tmp_path, monkeypatch):
    def late(group, number):
        threading.Timer(0.3 * (number == signal.SIGSTOP), signal_group, (group, number)).start()

    store, stood_still = replicas.Replicas(None, {0: layout.init(tmp_path / "site").server_config(0)}, tmp_path), []
    with subprocess.Popen(["sleep", "600"], process_group=0) as server:
        store._running[0] = server
        monkeypatch.setattr(replicas, "signal_group", late)
        monkeypatch.setattr(replicas.shutil, "copytree", lambda *_, **__: stood_still.append(is_stopped(server.pid)))
        try:
            store.keep_old_disks()
        finally:
            server.kill()
    assert stood_still == [True]
