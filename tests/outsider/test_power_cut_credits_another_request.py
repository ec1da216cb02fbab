"""See journal/bugs/power-cut-credits-another-request.md."""

import signal
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import provision, rebuilt, request_id, setting_up
from tests.outsider.test_restore_credits_another_request import OTHER
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle

TRIES = 4  # On a slow machine, the request may have ended before the power is cut.


def outcome(cloud, wish):
    def final():
        answer = cloud.post(0, "provision", **wish)[1]
        return answer.get("outcome") and (answer["problem"] or {}).get("code") != "unanswered" and answer

    return until(final)


def ask_through_a_power_cut(cloud, wish):
    """Gives it a new id. After a cold start, a request stays open for 6 s while an agent is silent."""
    cloud.signal("sw", signal.SIGSTOP)
    restart_the_store(cloud, lambda *_: None)
    wish["request"] = request_id(cloud)
    cloud.give_up_on(wish, 2.5)
    restart_the_store(cloud, lambda *_: None)
    cloud.signal("sw", signal.SIGCONT)
    settle(cloud, 2)


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_power_cut_after_a_restore_does_not_swap_the_outcomes_of_two_requests(tmp_path, power_cut):
    machines = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}
    maker = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "t"}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET, OTHER]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            maker["request"] = request_id(cloud)
            assert provision(cloud, **maker)["outcome"] == "created"
            restart_the_store(cloud, restore)
            until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            settle(cloud, 2)
            for _ in range(TRIES if power_cut else 1):
                other = maker | {"request": request_id(cloud), "subnet": "s", "ram_mb": 2}
                if power_cut:
                    ask_through_a_power_cut(cloud, other)
                if (told := outcome(cloud, other))["outcome"] == "created":
                    break
            repeated = outcome(cloud, maker)
            assert [cells["subnet"] for cells in cloud.tables("a")["ips"]] == ["t"]
        assert told["outcome"] != "created" and repeated["outcome"] != "refused", (told, repeated)
