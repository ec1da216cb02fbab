"""See journal/bugs/stale-replica-answers-a-repeat.md."""

import signal

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, provision, rebuilt, request_id, setting_up

BEHIND = 2


def test_a_repeat_lists_no_address_that_has_gone_to_another_vm(tmp_path):
    with rebuilt(tmp_path, {"hv": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        wish = {"request": request_id(cloud), "vcpus": 1, "ram_mb": 1, "ports": [{"subnet": "s"}] * 2, "reserve": True}

        def repeat(replica, outcome):
            answer = cloud.post(replica, "provision", **wish)[1]
            return answer.get("outcome") == outcome and answer

        with setting_up():
            held = until(lambda: repeat(0, "reserved"))
            vm, (used, spare) = held["vm"], held["ports"]
            with cloud.editing("hv") as tables:
                tables["vms"] = [row("vms", vm, "hv", "", "p", 1, 1, "running")]
                tables["ports"] = [row("ports", used["port"], "hv", vm, "n", used["mac"])]
                tables["ips"] = [row("ips", "s", used["ip"], used["port"], "hv", "false")]
            until(lambda: repeat(BEHIND, "created"))
            # Its store hears nothing more, as behind a partition.
            cloud.parts(BEHIND, "rollcall-log")[0].send_signal(signal.SIGSTOP)
            until(lambda: cloud.post(0, "cancel", request=wish["request"])[1].get("outcome") == "created")
            until(lambda: provision(cloud, ip=spare["ip"])["outcome"] == "created")
            until(lambda: (repeat(0, "created") or {}).get("ports") == [used])
            _, answer = until(lambda: (found := cloud.post(BEHIND, "provision", **wish))[0] and found)
        assert spare["ip"] not in [port["ip"] for port in answer.get("ports", ())], answer
