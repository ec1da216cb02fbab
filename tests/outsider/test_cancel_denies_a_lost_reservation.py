"""A restore loses a reservation. Its caller cancels before the host that has the copy is back."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_reservation_that_was_denied_is_not_held(tmp_path, is_restored):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {})})
            cloud.rebuild({"subnets": [SUBNET]})
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            wish = {"request": request_id(cloud), "vcpus": 1, "ram_mb": 1, "subnet": "s", "host": "a"}
            until(lambda: cloud.write(0, "reserve", **wish).get("outcome") == "reserved")
            cloud.silence("a")
            restart_the_store(cloud, restore if is_restored else lambda *_: None)
            cloud.advance()
            answer = cloud.write(0, "cancel", request=wish["request"])
            cloud.start_agent("a")
            settle(cloud, 2)
            roll_call(cloud)
            held = [each["request"] for each in cloud.read(0, "reservations")]
        assert not (answer.get("code") == "no-such-reservation" and wish["request"] in held), answer
