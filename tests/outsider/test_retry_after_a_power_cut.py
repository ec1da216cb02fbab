"""See journal/bugs/retry-after-a-power-cut.md. In the control, the epoch is not advanced."""

import json
import re
import uuid

from tests.outsider.small_cloud import CONTROL, provision, rebuilt, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, restart_the_store, settle


def test_a_refused_vm_is_made_after_a_power_cut_and_an_advance_once_every_agent_was_back(tmp_path):
    machines = {host: ("hypervisor", {}) for host in "ab"} | {"sw": ("switch", {"subnets": [SUBNET]})}
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}

    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.silence("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(re.sub(r"act = \[[^]]*]", 'act = ["sh", "-c", "exit 3"]', config.read_text()))
            cloud.start_agent("a")
            settle(cloud, 3)
            assert provision(cloud, host="a", **wish)["outcome"] == "refused"
            restart_the_store(cloud, lambda *_: None)
            settle(cloud, 3)
            if not CONTROL:
                cloud.advance()
                settle(cloud, 3)
            second = provision(cloud, host="b", **wish)
        assert second["outcome"] == "created", json.dumps(second)
