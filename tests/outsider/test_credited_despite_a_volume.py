"""See journal/bugs/credited-despite-a-volume.md."""

import signal
import time
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import VOLUME, provision, rebuilt, request_id, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle

MACHINES = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]}), "st": ("storage", {"volumes": [VOLUME]})}
TRIES = 3  # On a slow machine, the request may end before the VM is reported.


def answer_to_another_request(folder, makers_terms):
    """It comes before the VM's host has reported to the restored store, and is open through a power cut."""
    other = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    folder.mkdir()
    dark_at = []

    def wake_the_host(*_):
        dark_at.append(time.time())
        cloud.signal("a", signal.SIGCONT)

    with setting_up(), rebuilt(folder, MACHINES, {"subnets": [SUBNET], "volumes": [VOLUME]}) as cloud:
        restart_the_store(cloud, copy)
        settle(cloud, 3)
        maker = other | makers_terms | {"request": request_id(cloud)}
        assert provision(cloud, **maker)["outcome"] == "created"
        cloud.signal("a", signal.SIGSTOP)
        restart_the_store(cloud, restore)
        until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
        cloud.advance()
        other["request"] = request_id(cloud)
        cloud.give_up_on(other, 1)
        if not cloud.get(0, "status")[1].get("provisioning"):
            return None
        restart_the_store(cloud, wake_the_host)
        settle(cloud, 3)
        assert provision(cloud, **maker)["outcome"] == "created"
        told, again = provision(cloud, **other), provision(cloud, **other)
        its = [each for each in cloud.read(0, "audit", kind="provision") if other["request"] in each["why"]]
        was_refused = any(each["what"].startswith("Refused") and each["at"] < dark_at[-1] for each in its)
        creates = [act for act in cloud.acts() if act["action"] == "create"]
    assert told == again and not (told["host"] or told["ip"] or told["ports"]) and len(creates) == 1, (told, again)
    return told, was_refused


@pytest.mark.parametrize("terms", [{"ram_mb": 2}, {"volume": "v"}], ids=["size", "volume"])
def test_a_request_is_not_credited_with_a_lost_vm_that_has_other_terms(tmp_path, terms):
    answers = (answer_to_another_request(tmp_path / str(number), terms) for number in range(TRIES))
    if not (found := next(filter(None, answers), None)):
        raise RuntimeError("no request stayed open")
    told, was_refused = found  # Just before the power cut, since only its own era may refuse it.
    assert told["outcome"] == ("refused" if was_refused else "lapsed"), told
