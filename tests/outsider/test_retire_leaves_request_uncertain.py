"""A storage node dies while it exports a provision's volume, and is retired. No hypervisor was ever given an order."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import request_id


@pytest.mark.parametrize("fate", ["retired", "restarted"])
def test_a_request_that_reached_no_hypervisor_gets_an_outcome(tmp_path, fate):
    with Cloud(tmp_path) as cloud:
        host, node = f"hv{cloud.port}", f"st{cloud.port}"
        cloud.start(*cloud.replicas)
        volumes = [row("volumes", "v", node, 1, "p", "false")]
        cloud.add_agents({host: ("hypervisor", {"vms": []}), node: ("storage", {"volumes": volumes})}, act_s=3)
        cloud.rebuild({"subnets": [row("subnets", "s", "n", "10.1.0.0/24", "", "")]})
        request = request_id(cloud)
        wish = {"request": request, "vm": random_id("db"), "vcpus": 1, "ram_mb": 1, "subnet": "s", "volume": "v"}
        config = ("--subnet", "s", "--vcpus", 1, "--ram-mb", 1, "--volume", "v", "--vm", wish["vm"])
        cloud.spawn("caller", "provision", *config, "--request", request)
        until(cloud.acts)
        cloud.kill(node)
        cloud.kill("caller")
        if fate == "retired":
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))
            cloud.cli("retire", "--host", node, "--yes")
            until(lambda: cloud.get(0, "status")[1].get("provisioning") == 0)
            if [act["action"] for act in cloud.acts()] != ["export"]:
                pytest.fail("the hypervisor was given its order")
        else:
            cloud.start_agent(node)
            until(lambda: cloud.get(0, "status")[1].get("provisioning") == 0)

        answer = cloud.write(1, "provision", **wish)
        assert answer.get("outcome") in ("created", "refused"), answer
