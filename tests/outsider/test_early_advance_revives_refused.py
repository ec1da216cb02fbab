"""See journal/bugs/early-advance-revives-refused.md. In the control, an agent objects before the epoch advances."""

import signal
import uuid

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore


def test_a_request_that_was_refused_makes_no_vm_after_a_restore(tmp_path):
    machines = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:

        def status():
            return cloud.get(0, "status")[1]

        with setting_up():
            wish["request"] = request_id(cloud)
            cloud.signal("sw", signal.SIGSTOP)
            cloud.give_up_on(wish, 0.5)
            until(lambda: status().get("provisioning"))
            restart_the_store(cloud, copy)
            cloud.signal("sw", signal.SIGCONT)
            assert provision(cloud, **wish)["outcome"] == "lapsed"  # It is not sent again after this.
            until(lambda: cloud.hosts_are("covered"))
            assert provision(cloud)["outcome"] == "created"  # So both agents remember the history that is lost.
            for host in machines:
                cloud.kill(host)
            restart_the_store(cloud, restore)
            assert status()["provisioning"] == 1
            if CONTROL:
                cloud.start_agent("a")
                until(lambda: status().get("phase") == "rolled-back")
            cloud.advance()
            for host in machines.keys() - cloud.running.keys():
                cloud.start_agent(host)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            until(lambda: status().get("provisioning") == 0)
        assert wish["vm"] not in [cells["vm"] for cells in cloud.tables("a")["vms"]]
