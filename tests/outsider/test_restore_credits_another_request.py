"""See journal/bugs/restore-credits-another-request.md. In the control, the second request has a new VM id."""

import signal
import uuid

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore

OTHER = row("subnets", "t", "m", "10.2.0.0/24", "", "")


def test_a_restore_does_not_swap_the_outcomes_of_two_requests_for_one_vm_id(tmp_path):
    machines = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}
    first = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    second = first | {"subnet": "t"} | ({"vm": str(uuid.uuid4())} if CONTROL else {})
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET, OTHER]}) as cloud:

        def status():
            return cloud.get(0, "status")[1]

        with setting_up():
            first["request"] = request_id(cloud)
            cloud.signal("sw", signal.SIGSTOP)
            cloud.give_up_on(first, 0.5)
            until(lambda: status().get("provisioning"))
            restart_the_store(cloud, copy)
            cloud.signal("sw", signal.SIGCONT)
            assert provision(cloud, **first)["outcome"] == "lapsed"
            second["request"] = request_id(cloud)
            until(lambda: cloud.hosts_are("covered"))
            assert provision(cloud, **second)["outcome"] == "created"
            restart_the_store(cloud, restore)
            until(lambda: status().get("phase") == "rolled-back")
            cloud.advance()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            until(lambda: status().get("provisioning") == 0)
            assert [cells["subnet"] for cells in cloud.tables("a")["ips"]] == ["t"]
            told = [
                until(lambda w=w: (a := cloud.post(0, "provision", **w)[1]).get("outcome") and a)
                for w in (first, second)
            ]
        assert told[0]["outcome"] != "created" and told[1]["outcome"] != "refused", told
