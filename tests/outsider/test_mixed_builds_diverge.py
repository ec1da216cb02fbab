"""See journal/bug-mixed-builds-diverge.md. In the control, every replica is stopped before any is upgraded."""

import re
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, setting_up

EARLIER, IP = "031e453", "10.1.0.5"
WEB = guest("web", "a", IP, "t") | {"ips": [row("ips", "t", IP, "port-web", "a", "true", witness="true")]}
WISH = {"request": "r", "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s", "ip": IP}


@pytest.fixture
def earlier(tmp_path_factory):
    folder = tmp_path_factory.mktemp("build")
    archive = subprocess.check_output(["git", "-C", Path(__file__).parents[2], "archive", EARLIER])
    subprocess.run(["tar", "x", "-C", folder], input=archive, check=True)
    subprocess.run([sys.executable, folder / "hatch_build.py"], check=True)
    return folder / "src"


def outcome(cloud, replica):
    def final():
        answer = cloud.post(replica, "provision", **WISH)[1]
        is_final = answer.get("outcome") in ("created", "refused") or cloud.get(replica, "audit", kind="provision")[1]
        return is_final and answer.get("outcome")

    return until(final)


def replace(cloud, *replicas):
    for number in replicas:
        cloud.kill(number)
    cloud.start(*replicas)
    cloud.ready()


@slow
@pytest.mark.xfail(not CONTROL, strict=True, raises=AssertionError, reason="the earlier build is not refused")
def test_an_answer_given_during_an_upgrade_stands(tmp_path, earlier):
    with setting_up(), Cloud(tmp_path, source=earlier) as cloud:
        cloud.start(*cloud.replicas, source=earlier)
        cloud.add_agents({"a": ("hypervisor", WEB)}, source=earlier)
        cloud.rebuild({"subnets": [SUBNET, row("subnets", "t", "m", "10.1.0.0/24", "", "")]}, source=earlier)
        cloud.cli("roster", "confirm", source=earlier)
        (leader,) = until(lambda: [] if (found := cloud.leader()) is None else [found])
        config, gateway = tmp_path / "agents/a/agent.toml", f'gateways = ["127.0.0.1:{cloud.port + 10 * leader + 1}"]'
        cloud.kill("a")
        config.write_text(re.sub(r"gateways = \[[^]]*]", gateway, config.read_text()))
        cloud.start_agent("a", earlier)
        followers = [number for number in cloud.replicas if number != leader]
        for group in [cloud.replicas] if CONTROL else [[number] for number in followers]:
            replace(cloud, *group)
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("call", "--config", cloud.only(followers[0]))
        first = outcome(cloud, leader)
        replace(cloud, leader)
        last = outcome(cloud, leader)
    assert last == first
