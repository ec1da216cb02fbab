"""See journal/bug-change-shows-late.md. In the control, the gateway is left alone."""

import contextlib
import signal
import socket
import threading
import time

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import rebuilt
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, setting_up, state

PROMISED_S = 10 + 1  # And the time that a commit takes.
ROUNDS = 6  # On a busy machine, a round may miss the moment.


@contextlib.contextmanager
def relay(port):
    """Yields its port, and an event without which nothing reaches the agent."""
    hears = threading.Event()
    hears.set()

    def pump(source, sink, gate):
        with contextlib.suppress(OSError), sink:
            while data := source.recv(1 << 16):
                if gate:
                    gate.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
                for way in ((near, far, None), (far, near, hears)):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        try:
            yield server.getsockname()[1], hears
        finally:
            hears.set()
            server.shutdown(socket.SHUT_RDWR)


def has(cloud, *vms):
    with cloud.editing("a") as tables:
        tables["vms"] = [guest(vm, "a", "")["vms"][0] for vm in vms]


def next_scan(cloud):
    scans = cloud.folder / "a.json.scans"
    before = scans.stat().st_size
    until(lambda: scans.stat().st_size > before)


def seconds_live_after_its_end(cloud, hears, vm):
    has(cloud, vm)
    until(lambda: state(cloud, "vm", vm) == "live")
    next_scan(cloud)
    has(cloud, vm, f"beside-{vm}")  # The agent will not hear that this is saved.
    time.sleep(2.6)
    hears.clear()
    next_scan(cloud)
    has(cloud, f"beside-{vm}")
    ended = last = time.monotonic()
    while True:
        if (asked := time.monotonic()) > ended + 6.5 and not CONTROL:
            cloud.signal("gw", signal.SIGSTOP)
        if state(cloud, "vm", vm) != "live":
            break
        last = asked
        time.sleep(0.05)
    cloud.signal("gw", signal.SIGCONT)
    hears.set()
    return last - ended


@pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="a known issue")
def test_a_change_shows_in_time_when_its_host_is_cut_off_and_then_its_gateway_hangs(tmp_path):
    machines = {"a": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, ["a"]) as cloud, relay(cloud.port + 7) as (port, hears):
        with setting_up():
            cloud.kill("a")
            config = tmp_path / "agents/a/agent.toml"
            text = config.read_text().replace("poll_s = 0.5\n", "")
            config.write_text(text.replace(f':{cloud.port + 7}"', f':{port}"'))
            cloud.start_agent("a")
        for number in range(ROUNDS):
            with setting_up():
                seconds = seconds_live_after_its_end(cloud, hears, f"web-{number}")
            assert seconds <= PROMISED_S
