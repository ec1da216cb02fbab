"""Late messages cost only time, so an override works on links that are quick enough for any other election."""

import contextlib
import queue
import socket
import threading
import time

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.outsider.test_override import override
from tests.outsider.test_sick_disk_blocks_restart import goes_on, view

LOG_PORT = 2
ONE_WAY_S = 0.35


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class SlowLinks(contextlib.ExitStack):
    """Carries all that the logs say to each other, whole and in order, `delay_s` late."""

    def __init__(self, cloud):
        super().__init__()
        self.delay_s = 0
        for target in cloud.replicas:
            real = cloud.port + 10 * target + LOG_PORT
            server = self.enter_context(socket.create_server(("127.0.0.1", 0)))
            self.callback(server.shutdown, socket.SHUT_RDWR)
            background(self._accept, server, real)
            for number in set(cloud.replicas) - {target}:
                path = cloud.site / f"replica-{number}/server.toml"
                before, after = path.read_text().split(f'log = "127.0.0.1:{real}"')
                path.write_text(f'{before}log = "127.0.0.1:{server.getsockname()[1]}"{after}')

    def _accept(self, server, real):
        with contextlib.suppress(OSError):
            while True:
                background(self._carry, server.accept()[0], real)

    def _carry(self, near, real):
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", real)) as far:
            background(self._pump, far, near)
            self._pump(near, far)

    def _pump(self, source, sink):
        line = queue.SimpleQueue()
        background(self._deliver, line, sink)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                line.put((time.monotonic() + self.delay_s, data))
        line.put(None)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _deliver(self, line, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)


def test_an_override_works_when_a_round_trip_takes_700_ms(tmp_path):
    """In the control the third replica returns instead, over the same links."""
    with Cloud(tmp_path) as cloud, SlowLinks(cloud) as links:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(0, 1)
            until(lambda: all(view(cloud, n).get("waiting_for", "").startswith("replica 2.") for n in (0, 1)))
            links.delay_s = ONE_WAY_S
            time.sleep(2)
            if CONTROL:
                cloud.start(2)
            else:
                override(cloud, 0, codes=(0, 6))
        assert goes_on(cloud, 0), (cloud.log("cli"), view(cloud, 0))
