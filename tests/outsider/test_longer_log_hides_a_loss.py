"""A busy leader is cut off, and the others go on. They are then lost, and the old leader's longer log is kept."""

import contextlib
import json
import shutil
import signal

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, decide, provision, request_id, roll_call, setting_up
from tests.outsider.test_override import awaits_an_override, override
from tests.outsider.test_override_on_slow_links import SlowLinks

ORDER = {"vcpus": 1, "ram_mb": 1, "subnet": "new"}


def cut_off_while_busy(cloud, links, leader, callers):
    """It logs each caller's request, and no other replica gets any."""
    era = request_id(cloud)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(cloud.connect(leader))) for _ in range(callers)]
        for each in connections:
            each.connect()
        links.delay_s = 3600
        for number, each in enumerate(connections):
            body = json.dumps(ORDER | {"request": f"{era}-{number}", "subnet": "none"})
            each.request("POST", "/v1/provision", body, {"Content-Type": "application/json"})
        until(lambda: cloud.get(leader, "replica")[1].get("role", "leader") != "leader")
        cloud.kill(leader)
    links.delay_s = 0


@pytest.mark.parametrize("callers", [0, 300])
def test_a_refused_request_makes_no_vm(tmp_path, callers):
    with Cloud(tmp_path) as cloud, SlowLinks(cloud) as links:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {})})
            cloud.rebuild({"subnets": [SUBNET]})
            cut_off_while_busy(cloud, links, leader := cloud.leader(), callers)
            cloud.ready(*(others := [number for number in cloud.replicas if number != leader]))
            until(lambda: cloud.hosts_are("covered"))
            order = ORDER | {"request": f"{cloud.read(others[0], 'era')}-77"}
            until(lambda: cloud.write(others[0], "provision", **order)["outcome"] == "refused")

            cloud.signal("a", signal.SIGSTOP)
            for number in others:
                cloud.kill(number)
                shutil.rmtree(cloud.site / f"replica-{number}/data")
            cloud.start(*cloud.replicas)
            until(lambda: awaits_an_override(cloud, leader, unheard=False))
            override(cloud, leader)
            cloud.ready()
            cloud.advance()
            cloud.signal("a", signal.SIGCONT)
            until(lambda: cloud.hosts_are("covered"))
            decide(cloud, "addsubnet", subnet="new", network="m", cidr="10.9.0.0/24")
            roll_call(cloud)
            assert provision(cloud, subnet="new")["outcome"] == "created"
            again = cloud.write(0, "provision", **order)
        assert again["outcome"] != "created", again
