"""A wrong clock or a certificate near its end is named. See journal/wrong-clocks.md."""

import re

import pytest

from rollcall.client import Client
from rollcall.client.calls import Call
from tests.outsider.cloud import until
from tests.outsider.test_expiry_ends_links import DAY_S, DECADES_S, clocked


def cold_start(cloud, ahead_s):
    for number in cloud.replicas:
        cloud.kill(number)
    cloud.set_clocks(ahead_s, 2)
    cloud.start(*cloud.replicas)


def test_a_cold_start_goes_on_beside_a_slow_clock_and_names_a_fast_one(tmp_path):
    with clocked(tmp_path) as cloud:
        cold_start(cloud, -400 * DAY_S)
        cloud.ready(0, 1)
        until(lambda: "clock of replica 2 is 9,600 hours behind" in str(cloud.get(0, "status")[1].get("notices")))
        cold_start(cloud, DECADES_S)
        for number in (0, 1):
            until(lambda n=number: "by the clock of" in cloud.get(n, "replica")[1].get("waiting_for", ""))
        said = cloud.cli("doctor", "--json", codes=(1,))
        assert "by the clock of" in said and not re.search("override|empty one", said)
        cloud.set_clocks(0, 2)
        cloud.ready()


def test_the_metrics_and_doctor_warn_of_every_role(tmp_path):
    with clocked(tmp_path) as cloud:
        cloud.kill("a")
        cloud.issue(tmp_path / "agents/a", "agent", "a", 3)
        cloud.start_agent("a")
        cloud.issue(cloud.site / "clients/read", "read", "late", 3)
        with Client.from_file(cloud.site / "clients/read/client.toml") as client:

            def metrics():
                replies = (client._send(each, Call("GET", "/metrics", bytes)) for each in client.config.servers)
                return b"".join(reply.body for reply in replies).decode()

            until(lambda: 'rollcall_first_expiry{name="a",role="agent"}' in metrics())
            until(lambda: re.search("agent a +warning", cloud.cli("doctor", codes=(0, 1))))
            found = metrics()
            ends = re.search(r'name="a",role="agent"} (\S+)', found)[1]
            assert float(ends) == pytest.approx(client.certificate_expires_at, abs=60)
        assert set(re.findall(r'_first_expiry{.*role="(\w+)"', found)) == {"agent", "gateway", "replica", "authority"}
        assert set(re.findall(r'_expiring_requests_total{client="(.*)"', found)) == {"rollcall://read/late"}
