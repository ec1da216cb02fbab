"""A held daemon is not woken while input waits for it. Each has a name that no other process can have."""

import io
import os
import socket
import struct
import subprocess
import sys
import uuid
from contextlib import ExitStack

import pytest

from rollcall.agent.machines import legacy, processes
from rollcall.model.machine import ActionFailed
from tests.outsider.test_partitions import first_readable

DAEMON = """
import os, signal, socket
(_, pipe), (other, pair) = os.pipe(), socket.socketpair()
os.write(pipe, b"its own"), pair.send(b"its own"), print(flush=True), signal.pause()
"""


def a_pipe(keep, folder):
    inlet, outlet = map(keep, map(io.FileIO, os.pipe(), "rw"))
    return inlet, lambda: outlet.write(b"delete")


def a_named_pipe(keep, folder):
    os.mkfifo(path := folder / "orders")
    return keep(io.FileIO(path, "r+")), lambda: path.write_text("delete")


def a_unix_socket(keep, folder):
    near, far = map(keep, socket.socketpair())
    return near, lambda: far.send(b"delete")


def a_port(keep, folder):
    server = keep(socket.create_server(("127.0.0.1", 0)))
    return server, lambda: keep(socket.create_connection(server.getsockname()))


def a_unix_port(keep, folder):
    (server := keep(socket.socket(socket.AF_UNIX))).bind(address := f"\0{uuid.uuid4()}")
    server.listen()
    return server, lambda: keep(socket.socket(socket.AF_UNIX)).connect(address)


def a_datagram(keep, folder):
    near, far = (keep(socket.socket(type=socket.SOCK_DGRAM)) for _ in "ab")
    near.bind(("127.0.0.1", 0))
    return near, lambda: far.sendto(b"delete", near.getsockname())


def a_broker(keep, folder, resets=False):
    server, connect = a_port(keep, folder)
    near, far = connect(), keep(server.accept()[0])

    def order():
        far.send(b"delete")
        if resets:
            far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            far.close()

    return near, order


def a_broker_that_gives_up(keep, folder):
    return a_broker(keep, folder, resets=True)


@pytest.mark.parametrize("has_order", [True, False])
@pytest.mark.parametrize(
    "way", [a_pipe, a_named_pipe, a_unix_socket, a_port, a_unix_port, a_datagram, a_broker, a_broker_that_gives_up]
)
def test_an_order_that_came_during_a_hold_is_not_carried_out(tmp_path, monkeypatch, way, has_order):
    monkeypatch.setattr(legacy, "_HOLD_WITHIN_S", 300)
    monkeypatch.setattr("rollcall.agent.machines.unread._SS_WITHIN_S", 300)
    monkeypatch.setattr("rollcall.agent.machines.unread.is_local_file", lambda path, _: path.endswith("/orders"))
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text(DAEMON)
    with ExitStack() as stack:
        end, order = way(stack.enter_context, tmp_path)
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "pass_fds": [end.fileno()]}
        daemon = stack.enter_context(subprocess.Popen([sys.executable, script], **streams))
        stack.callback(daemon.kill)
        daemon.stdout.readline()
        (held := legacy.Legacy([script.name])).hold()
        if has_order:
            order()
            first_readable(end)
            with pytest.raises(ActionFailed, match="may carry out an old order"):
                held.unhold()
        else:
            held.unhold()
        assert processes.is_stopped(daemon.pid) == has_order
