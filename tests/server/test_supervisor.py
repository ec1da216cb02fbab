import contextlib
import os
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from rollcall.common import config
from rollcall.model.errors import BadInput, Refused
from rollcall.replica.server import run
from tests import live
from tests.api.scripted import eventually, make_site

PROGRAM = """
import signal, time
from rollcall.replica.server import supervisor
from rollcall.replica.server.supervisor import Child

def stubborn():
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    print("ready", flush=True)
    time.sleep(120)

supervisor.logs.setup("test")
supervisor.STOP_TIMEOUT_S = 0.5
supervisor.supervise([Child("calm", lambda: time.sleep(120)), Child("deaf", stubborn), Child("broken", lambda: 1 / 0)])
"""


def child(parent, name):
    return next(iter(live.below(parent.pid, lambda each: each.name() == f"rollcall-{name}")), None)


@pytest.fixture
def supervisor():
    command = [sys.executable, "-c", PROGRAM]
    with psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True) as process:
        try:
            assert process.stdout.readline() == b"ready\n"
            yield process
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


def test_a_killed_child_is_restarted_alone_and_in_the_same_group(supervisor):
    calm, deaf = (eventually(lambda name=name: child(supervisor, name)) for name in ("calm", "deaf"))
    calm.kill()
    eventually(lambda: child(supervisor, "calm") not in (None, calm))
    assert not live.has_ended(deaf) and os.getpgid(child(supervisor, "calm").pid) == supervisor.pid


def test_it_survives_a_pause(supervisor):
    os.killpg(supervisor.pid, signal.SIGSTOP)
    eventually(lambda: supervisor.status() == psutil.STATUS_STOPPED)
    os.killpg(supervisor.pid, signal.SIGCONT)
    test_a_killed_child_is_restarted_alone_and_in_the_same_group(supervisor)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_no_child_outlives_the_supervisor(supervisor, number):
    children = [eventually(lambda name=name: child(supervisor, name)) for name in ("calm", "deaf")]
    supervisor.send_signal(number)
    assert supervisor.wait(30) == (0 if number == signal.SIGTERM else -number)
    eventually(lambda: not live.those(children))


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(run, "LOCK_WAIT_S", 0.05)
    monkeypatch.setattr(run.logs, "setup", lambda name: None)
    return config.load(make_site(tmp_path / "site").server_config(1), config.ServerConfig)


def test_gateways_prefer_their_own_store(server):
    assert run.own_gateway(server).stores == [server.peers[number].store for number in (1, 2, 0)]
    server.listen_store = "0.0.0.0:7403"
    assert run.own_gateway(server).stores[0] == "127.0.0.1:7403"


def test_a_second_server_on_one_folder_is_refused(server):
    with run.exclusive(server.data), pytest.raises(Refused, match="is using"):
        run.run_server(server)


def test_a_port_in_use_is_named_at_once(server):
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(BadInput, match="cannot listen on"):
        server.listen_log = f"127.0.0.1:{taken.getsockname()[1]}"
        run.run_server(server)
