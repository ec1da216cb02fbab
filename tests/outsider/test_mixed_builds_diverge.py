"""See journal/bugs/mixed-builds-diverge.md."""

import re
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, guest, setting_up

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
        return answer.get("outcome") in ("created", "refused") and answer["outcome"]

    return until(final)


def stance(cloud, replica):
    """Once it has met the others."""
    if "wire version" in cloud.log(replica):
        return "refused"
    return cloud.get(replica, "status")[1].get("stale") is False and "serves"


@slow
def test_an_answer_given_during_an_upgrade_stands(tmp_path, earlier):
    with setting_up(), Cloud(tmp_path, source=earlier) as cloud:
        cloud.start(*cloud.replicas, source=earlier)
        cloud.add_agents({"a": ("hypervisor", WEB)}, source=earlier)
        cloud.rebuild({"subnets": [SUBNET, row("subnets", "t", "m", "10.1.0.0/24", "", "")]}, source=earlier)
        cloud.cli("roster", "confirm", source=earlier)
        leader = cloud.leader()
        config, gateway = tmp_path / "agents/a/agent.toml", f'gateways = ["127.0.0.1:{cloud.port + 10 * leader + 1}"]'
        cloud.kill("a")
        config.write_text(re.sub(r"gateways = \[[^]]*]", gateway, config.read_text()))
        cloud.start_agent("a", earlier)
        until(lambda: cloud.hosts_are("covered"))
        follower = next(number for number in cloud.replicas if number != leader)
        cloud.kill(follower)
        cloud.start(follower)
        beside_the_earlier = until(lambda: stance(cloud, follower))
        first = outcome(cloud, leader)
        for name in [*cloud.replicas, "a"]:
            cloud.kill(name)
        cloud.start(*cloud.replicas)
        cloud.start_agent("a")
        cloud.ready()
        until(lambda: cloud.hosts_are("covered"))
        last = [outcome(cloud, number) for number in cloud.replicas]
    assert beside_the_earlier == "refused"
    assert last == [first] * len(last) == ["created"] * len(last)
