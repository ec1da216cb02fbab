"""A create breaks off with its VM defined, but no port. Someone starts that VM, and after a power cut deletes it."""

import json
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, request_id, roll_call, setting_up
from tests.outsider.test_traceless_create_in_a_power_cut import FailingOnce


@pytest.mark.parametrize("power", ["stopped", "running"])
def test_its_deletion_does_not_make_it_whole(tmp_path, power):
    with FailingOnce(tmp_path) as cloud:
        host, order = f"a{cloud.port}", tmp_path / "order"
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({host: ("hypervisor", {"hosts": [{"starts": "last"}]})}, tells_once=True)
            cloud.rebuild({"subnets": [SUBNET]})
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
            try:
                until(lambda: cloud.give_up_on(wish, 0.1) or (order.exists() and order.read_text()))
                vm = json.loads(order.read_text())["rows"]["vms"][0]
                with cloud.editing(host) as tables:
                    tables["vms"] = [vm | {"power": "stopped"}]
            finally:
                (tmp_path / "order.over").touch()
            until(lambda: "it broke off" in str(cloud.read(0, "queue")))
            with cloud.editing(host) as tables:
                tables["vms"] = [vm | {"power": power}]
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(*cloud.replicas)
            cloud.ready()
            until(lambda: cloud.hosts_are("covered"))
            with cloud.editing(host) as tables:
                tables.update(vms=[], changes=[{"remove": {"vms": tables["vms"]}, "why": "deleted"}])
            roll_call(cloud)
            answer = cloud.write(0, "provision", **wish)
        assert answer["outcome"] != "created", answer["ports"]
