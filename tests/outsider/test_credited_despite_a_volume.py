"""See journal/bugs/credited-despite-a-volume.md."""

import signal
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import VOLUME, provision, rebuilt, request_id, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle

MACHINES = {"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]}), "st": ("storage", {"volumes": [VOLUME]})}
TRIES = 3  # On a slow machine, the request may end before the VM is reported.


def answer_to_another_request(folder, makers_terms):
    """It comes before the VM's host has reported to the restored store, and is open through a power cut."""
    other = {"request": "other", "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    folder.mkdir()
    with setting_up(), rebuilt(folder, MACHINES, {"subnets": [SUBNET], "volumes": [VOLUME]}) as cloud:
        restart_the_store(cloud, copy)
        settle(cloud, 3)
        assert provision(cloud, **other | makers_terms | {"request": "maker"})["outcome"] == "created"
        cloud.signal("a", signal.SIGSTOP)
        restart_the_store(cloud, restore)
        until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
        cloud.advance()
        other["request"] = request_id(cloud)
        cloud.give_up_on(other, 1)
        if not cloud.get(0, "status")[1].get("provisioning"):
            return None
        restart_the_store(cloud, lambda *_: cloud.signal("a", signal.SIGCONT))
        settle(cloud, 3)
        assert provision(cloud, **other | makers_terms | {"request": "maker"})["outcome"] == "created"
        return provision(cloud, **other)


@pytest.mark.parametrize("terms", [{"ram_mb": 2}, {"volume": "v"}], ids=["size", "volume"])
def test_a_request_is_not_credited_with_a_lost_vm_that_has_other_terms(tmp_path, terms):
    answers = (answer_to_another_request(tmp_path / str(number), terms) for number in range(TRIES))
    if not (told := next(filter(None, answers), None)):
        raise RuntimeError("no request stayed open")
    assert told["outcome"] in ("lapsed", "refused"), told
