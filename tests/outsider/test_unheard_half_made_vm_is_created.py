"""A host's agent dies during a create, which has only defined its VM. That definition is moved to another host."""

import json
import signal
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, request_id, roll_call, setting_up
from tests.outsider.test_traceless_create_in_a_power_cut import FailingOnce


@pytest.mark.parametrize("is_heard", [True, False])
def test_a_power_cut_does_not_make_it_whole(tmp_path, is_heard):
    with FailingOnce(tmp_path) as cloud:
        a, b, order = f"a{cloud.port}", f"b{cloud.port}", tmp_path / "order"
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(dict.fromkeys((a, b), ("hypervisor", {"hosts": [{"starts": "last"}]})))
            cloud.rebuild({"subnets": [SUBNET]})
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1}
            wish |= {"subnet": "s", "host": a}
            try:
                until(lambda: cloud.give_up_on(wish, 0.1) or (order.exists() and order.read_text()))
                defined = json.loads(order.read_text())["rows"]["vms"][0] | {"power": "stopped"}
                with cloud.editing(a) as tables:
                    tables["vms"] = [defined]
                if not is_heard:
                    cloud.running[a].send_signal(signal.SIGSTOP)
            finally:
                (tmp_path / "order.over").touch()
            if is_heard:
                until(lambda: "it broke off" in str(cloud.read(0, "queue")))
            cloud.silence(a)
            for host, vms in ((a, []), (b, [defined | {"host": b}])):
                with cloud.editing(host) as tables:
                    tables["vms"] = vms
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(*cloud.replicas)
            cloud.ready()
            until(lambda: cloud.read(0, "status")["hosts"].get("covered") == 1)
            roll_call(cloud)
            answer = cloud.write(0, "provision", **wish)
        assert answer["outcome"] == "uncertain", (answer["host"], answer["ports"])
