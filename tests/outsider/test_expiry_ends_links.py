"""Expiry ends open links, and a wild clock costs only its own machine. See journal/bugs/expired-agent-stays.md.

Certificates here last a day, and the clocks of chosen processes are put forward under them.
"""

import contextlib
import struct
import subprocess

import pytest

from rollcall.client import Client, calls
from rollcall.common.net import pki
from rollcall.model import requests
from tests.outsider.cloud import Cloud, Load, until
from tests.outsider.small_cloud import SUBNET, provision, roll_call, setting_up
from tests.outsider.test_replica_clocks_time_plans import SHIM

FOR_OPENSSL = """
time_t time(time_t *out) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return out ? *out = now.tv_sec : now.tv_sec;
}
"""
HERE = ["127.0.0.1"]
DAY_S = 86_400
DECADES_S = 30 * 365 * DAY_S


class Clocked(Cloud):
    """Each process has a clock of its own."""

    def spawn(self, name, *arguments, source=None):
        with pytest.MonkeyPatch.context() as patch:
            if name != "cli":
                if not (ahead := self.folder / f"{name}.ahead").exists():
                    ahead.write_bytes(bytes(8))
                patch.setenv("LD_PRELOAD", str(self.folder / "clock.so"))
                patch.setenv("CLOCK_AHEAD", str(ahead))
            super().spawn(name, *arguments, source=source)

    def set_clocks(self, ahead_s, *names):
        for name in names:
            with (self.folder / f"{name}.ahead").open("r+b", buffering=0) as file:
                file.write(struct.pack("q", ahead_s))

    def issue(self, folder, role, name, days):
        pki.Authority.load(self.site / "authority").issue(folder / "credentials", role, name, days=days, hosts=HERE)

    def refusals(self):
        return str(self.get(0, "audit", limit=1000)[1])


@contextlib.contextmanager
def clocked(folder, short_lived_replica=None):
    shim = (SHIM + FOR_OPENSSL).encode()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", folder / "clock.so", "-"], input=shim, check=True)
    with Clocked(folder) as cloud:
        with setting_up():
            if short_lived_replica is not None:
                cloud.issue(cloud.site / f"replica-{short_lived_replica}", "replica", str(short_lived_replica), 1)
            cloud.start(*cloud.replicas)
            cloud.add_agents({host: ("hypervisor", {}) for host in "ab"})
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
        yield cloud
        assert not cloud.tracebacks()


def silent_replicas(cloud, asked):
    return cloud.get(asked, "replica")[1].get("silent")


def silent_hosts(cloud):
    return cloud.get(0, "status")[1].get("hosts", {}).get("silent")


def test_an_expired_agent_is_dropped_with_the_cause_and_returns_when_renewed(tmp_path):
    with clocked(tmp_path) as cloud:
        with setting_up():
            cloud.kill("a")
            until(lambda: silent_hosts(cloud) == 1)
            cloud.issue(tmp_path / "agents/a", "agent", "a", 1)
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("covered"))
        cloud.set_clocks(2 * DAY_S, *cloud.running)
        until(lambda: silent_hosts(cloud) == 1 and "rollcall://agent/a expired at" in cloud.refusals())
        until(lambda: "expired" in cloud.log("a"))
        cloud.kill("a")
        cloud.issue(tmp_path / "agents/a", "agent", "a", 100)
        cloud.start_agent("a")
        until(lambda: cloud.hosts_are("covered"))


def test_an_expired_replica_is_dropped_with_the_cause_and_returns_when_renewed(tmp_path):
    """Its own clock stays, so it is the others that end the links."""
    with clocked(tmp_path, short_lived_replica=2) as cloud:
        cloud.set_clocks(2 * DAY_S, 0, 1, "a", "b")
        until(lambda: silent_replicas(cloud, 0) == [2] and "rollcall://replica/2 expired at" in cloud.log(0))
        until(lambda: provision(cloud)["outcome"] == "created")
        cloud.kill(2)
        cloud.issue(cloud.site / "replica-2", "replica", "2", 100)
        cloud.start(2)
        until(lambda: silent_replicas(cloud, 0) == [])


def test_an_expired_gateway_is_dropped_with_the_cause(tmp_path):
    with clocked(tmp_path) as cloud:
        with setting_up():
            address = f"127.0.0.1:{cloud.port + 9}"
            cloud.cli("enroll", "gateway", "gw", "--listen", address, "--processes", 1, "--out", "gw")
            cloud.issue(tmp_path / "gw", "gateway", "gw", 1)
            cloud.spawn("gw", "gateway", "--config", "gw/gateway.toml")
            cloud.kill("a")
            until(lambda: silent_hosts(cloud) == 1)
            lines = (path := tmp_path / "agents/a/agent.toml").read_text()
            start = lines.index("gateways = [")
            path.write_text(f'{lines[:start]}gateways = ["{address}"{lines[lines.index("]", start) :]}')
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("covered"))
        cloud.set_clocks(2 * DAY_S, *cloud.replicas)
        until(lambda: silent_hosts(cloud) == 1)
        assert any("rollcall://gateway/gw expired at" in cloud.log(number) for number in cloud.replicas)


def test_a_leader_with_a_wild_clock_costs_only_itself(tmp_path):
    with clocked(tmp_path) as cloud, Load(cloud, [("s", "10.1")]) as load:
        wild = cloud.leader()
        read = calls.read(requests.Ref(kind="vm", id="vm"))
        with Client.from_file(cloud.site / "clients/operate/client.toml", 60) as client:
            client.preferred = client.config.servers[wild]
            client.call(read)
            client.preferred = client.config.servers[wild]
            cloud.set_clocks(DECADES_S, wild)
            client.call(read)
        until(lambda: silent_replicas(cloud, (wild + 1) % 3) == [wild])
        load.goes_on()
        cloud.set_clocks(0, wild)
        until(lambda: silent_replicas(cloud, (wild + 1) % 3) == [])
        load.goes_on()
    load.judge()


def test_an_agent_with_a_wild_clock_costs_only_itself(tmp_path):
    with clocked(tmp_path) as cloud:
        cloud.set_clocks(DECADES_S, "a")
        until(lambda: silent_hosts(cloud) == 1 and "by the clock of" in cloud.log("a"))
        assert silent_replicas(cloud, 0) == []
        cloud.set_clocks(0, "a")
        until(lambda: cloud.hosts_are("covered"))
