"""See journal/bug-named-host-shows-late.md. In the controls, the leader stays and the held renewals never arrive."""

import contextlib
import re
import signal
import socket
import threading
import time

import pytest

from rollcall.drill.replicas import free_addresses
from tests.outsider.cloud import ask, slow, until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, rebuilt, setting_up

PROMISED_S = 10 + 1  # And the time that a commit takes.
TRIES = 3  # On a busy machine a signal can come so late that the gateway has reported the silence itself.
READ = "/v1/read?kind=vm&id=web"

pytestmark = [slow, pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="the doubt is forgotten")]


class SlowLink:
    """Passes bytes on to a port, and holds them while `open` is clear."""

    def __init__(self, port):
        self.open, self._port = threading.Event(), port
        self.open.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._join, args=[self.listener.accept()[0]], daemon=True).start()

    def _join(self, near):
        with near, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._port)) as far:
            threading.Thread(target=self._copy, args=(far, near), daemon=True).start()
            self._copy(near, far)
            time.sleep(0.5)

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.open.wait()
                sink.sendall(data)


def set_addresses(path, key, *ports):
    addresses = ", ".join(f'"127.0.0.1:{port}"' for port in ports)
    path.write_text(re.sub(rf"{key} = \[[^]]*]", f"{key} = [{addresses}]", path.read_text()))


def roles(cloud):
    (leader,) = until(lambda: [] if (found := cloud.leader()) is None else [found])
    return leader, *(number for number in cloud.replicas if number != leader)


def delete_after_a_scan(cloud, gateway_port, reader):
    """Returns when. The next scan is due just after a ping."""
    config, scanned = cloud.folder / "agents/a/agent.toml", cloud.folder / "a.json.scanned"
    cloud.kill("a")
    set_addresses(config, "gateways", gateway_port)
    config.write_text(config.read_text().replace('["cat", ', '["sh", "-c", "cat $0; touch $0.scanned", '))
    cloud.start_agent("a")
    time.sleep(3)
    until(lambda: cloud.hosts_are("covered") and cloud.get(reader, "read", kind="vm", id="web")[1]["state"] == "live")
    time.sleep(3)
    scanned.unlink()
    until(scanned.exists)
    time.sleep(2.8)
    scanned.unlink(missing_ok=True)
    cloud.signal("a", signal.SIGSTOP)
    time.sleep(0.45)
    cloud.signal("a", signal.SIGCONT)
    until(scanned.exists)
    (cloud.folder / "a.json").write_text("{}")
    return time.monotonic()


def seconds_live(cloud, reader, deleted_at, faults):
    """Until the start of the last read that said so. `faults` are by seconds after the deletion."""
    faults = faults | {2.85: lambda: cloud.signal("a", signal.SIGSTOP)}
    timers = [threading.Timer(deleted_at + after_s - time.monotonic(), fault) for after_s, fault in faults.items()]
    for timer in timers:
        timer.start()
    last = 0
    with contextlib.closing(cloud.connect(reader)) as connection:
        while (asked_s := time.monotonic() - deleted_at) < 17:
            last = asked_s if ask(connection, READ)[1].get("state") == "live" else last
            time.sleep(0.05)
    for timer in timers:
        timer.join()
    print(f"The deleted VM read live for {last:.1f} s")
    return last


def gateway_dies_with_the_leader(cloud):
    leader, follower, reader = roles(cloud)
    victim = follower if CONTROL else leader
    deleted_at = delete_after_a_scan(cloud, cloud.port + 10 * victim + 1, reader)
    return seconds_live(cloud, reader, deleted_at, {6.2: lambda: cloud.signal(victim, signal.SIGKILL)})


def old_renewal_arrives_late(cloud):
    leader, follower, reader = roles(cloud)
    link = SlowLink(cloud.port + 10 * follower + 3)
    with link.listener, free_addresses(1) as (spare,):
        cloud.cli("enroll", "gateway", "gw", "--listen", spare.api, "--processes", 1, "--out", "gw")
        others = (cloud.port + 10 * number + 3 for number in (reader, leader))
        set_addresses(cloud.folder / "gw/gateway.toml", "stores", link.listener.getsockname()[1], *others)
        cloud.spawn("gw", "gateway", "--config", "gw/gateway.toml")
        deleted_at = delete_after_a_scan(cloud, spare.api.rpartition(":")[2], reader)
        faults = {2: link.open.clear, 6.2: lambda: cloud.signal("gw", signal.SIGKILL)}
        return seconds_live(cloud, reader, deleted_at, faults if CONTROL else faults | {8.8: link.open.set})


@pytest.mark.parametrize("story", [gateway_dies_with_the_leader, old_renewal_arrives_late])
def test_a_change_shows_in_time_on_a_host_that_has_missed_a_ping(tmp_path, story):
    for attempt in range(1 if CONTROL else TRIES):
        (folder := tmp_path / str(attempt)).mkdir()
        machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5"))}
        with setting_up(), rebuilt(folder, machines, {"subnets": [SUBNET]}) as cloud:
            stale_s = story(cloud)
        assert stale_s <= PROMISED_S
