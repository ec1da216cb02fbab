"""See journal/bugs/rival-after-a-power-cut.md."""

import json
import re
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, rebuilt, request_id, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import restart_the_store, settle


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_request_for_the_vm_id_of_an_open_one_is_refused(tmp_path, power_cut):
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "subnet": "s"}

    def ask(request, ram_mb, *codes):
        answer = cloud.post(0, "provision", request=request, ram_mb=ram_mb, **wish)[1]
        return (answer.get("problem") or {}).get("code") in codes and answer

    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.silence("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(re.sub(r"act = \[[^]]*]", 'act = ["true"]', config.read_text()))  # So it stays open.
            cloud.start_agent("a")
            settle(cloud, 1)
            first = request_id(cloud)
            until(lambda: "Nobody knows" in json.dumps(ask(first, 1, "unanswered")))
            if power_cut:
                cloud.kill("a")  # Or the first would lapse.
                restart_the_store(cloud, lambda *_: None)
            second = until(lambda: ask(request_id(cloud), 2, "vm-exists"))
        assert second["outcome"] == "refused", json.dumps(second)
