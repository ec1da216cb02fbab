"""See journal/bug-late-host-stays-reachable.md. In the control, no scan fails."""

import contextlib
import queue
import re
import socket
import threading
import time

import pytest

from tests.outsider.cloud import slow, until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, rebuilt, setting_up, state

DELAY_S = 10.5


class Link:
    """To a port. What goes there is `delay_s` late, and nothing passes once it is `cut`."""

    def __init__(self, port):
        self.delay_s, self.cut, self._port = 0, False, port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self.listener]
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        for each in self._sockets:
            each.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self._port))
                self._sockets += [near, far]
                for source, sink in ((near, far), (far, near)):
                    held = queue.Queue()
                    threading.Thread(target=self._take, args=(source, held, sink is far), daemon=True).start()
                    threading.Thread(target=self._give, args=(held, sink), daemon=True).start()

    def _take(self, source, held, is_late):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                held.put((time.monotonic() + self.delay_s * is_late, data))
        held.put(None)

    def _give(self, held, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(held.get, None):
                time.sleep(max(due - time.monotonic(), 0))
                if not self.cut:
                    sink.sendall(data)


@slow
@pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="the new connection is never called quiet")
def test_a_host_on_a_slow_link_reads_unreachable_once_it_is_cut_off(tmp_path):
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5"))}
    config, machine = tmp_path / "agents/a/agent.toml", tmp_path / "a.json"
    with (
        setting_up(),
        rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud,
        contextlib.closing(Link(cloud.port + 1)) as link,
    ):
        cloud.kill("a")
        until(lambda: cloud.hosts_are("silent"))
        gateways = f'gateways = ["127.0.0.1:{link.listener.getsockname()[1]}"]'
        config.write_text(re.sub(r"gateways = \[[^]]*]", gateways, config.read_text()))
        cloud.start_agent("a")
        until(lambda: cloud.hosts_are("covered"))
        link.delay_s = DELAY_S
        until(lambda: cloud.hosts_are("silent"))
        if not CONTROL:
            tables = machine.read_text()
            machine.write_text("not JSON")
            time.sleep(10)
            machine.write_text(tables)
        deadline = time.monotonic() + 4 * DELAY_S
        until(lambda: state(cloud, "vm", "web") == "live" or time.monotonic() > deadline)
        link.cut = True
        machine.write_text("{}")
        time.sleep(20)
        found = state(cloud, "vm", "web")
    assert found == "unknown"
