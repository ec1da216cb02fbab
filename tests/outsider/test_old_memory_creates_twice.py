"""An agent dies in a create, and comes back with an older copy of its memory. The VM has migrated meanwhile."""

import shutil
import signal

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import CONTROL, request_id, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


def test_a_create_that_an_old_memory_lacks_is_not_run_again(tmp_path):
    with Cloud(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        wish = {"vm": random_id("new"), "vcpus": 1, "ram_mb": 1, "subnet": "s", "host": a}
        with setting_up():
            cloud.start(*cloud.replicas)
            machines = {a: ("hypervisor", {}), b: ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}
            cloud.add_agents(machines, act_s=4)
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            (memory,) = (tmp_path / f"agents/{a}").rglob("memory")
            shutil.copy(memory, tmp_path / "older")
            request = wish["request"] = request_id(cloud)
            terms = ("--subnet", "s", "--vcpus", 1, "--ram-mb", 1, "--host", a, "--vm", wish["vm"])
            cloud.spawn("caller", "provision", *terms, "--request", request)
            until(lambda: cloud.tables(a).get("vms"))
            cloud.kill(a)
            cloud.signal(b, signal.SIGSTOP)
            with cloud.editing(a) as source, cloud.editing(b) as destination:
                destination.update({table: [cells | {"host": b} for cells in rows] for table, rows in source.items()})
                source.clear()
            if not CONTROL:
                shutil.copy(tmp_path / "older", memory)
            cloud.start_agent(a)

            def has_settled():
                answer = cloud.post(0, "provision", **wish)[1]
                return answer.get("outcome") in ("created", "refused") or "Nobody knows" in str(answer)

            until(has_settled, 120)
        assert [act["action"] for act in cloud.acts()].count("create") == 1, cloud.tables(a)
