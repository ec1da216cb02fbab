"""See journal/bugs/retry-beside-a-silent-host.md. In the control, there is no power cut."""

import re
import uuid

from tests.outsider.small_cloud import CONTROL, provision, rebuilt, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, restart_the_store, settle


def test_a_host_that_falls_silent_later_does_not_block_a_vm_that_this_store_has_refused(tmp_path):
    machines = {host: ("hypervisor", {}) for host in "abc"} | {"sw": ("switch", {"subnets": [SUBNET]})}
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}

    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.silence("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(re.sub(r"act = \[[^]]*]", 'act = ["sh", "-c", "exit 3"]', config.read_text()))
            cloud.start_agent("a")
            settle(cloud, 4)
            assert provision(cloud, host="a", **wish)["outcome"] == "refused"
            if not CONTROL:
                restart_the_store(cloud, lambda *_: None)
            settle(cloud, 4)
            cloud.kill("c")
            settle(cloud, 3)
            second = provision(cloud, host="b", **wish)
        assert second["outcome"] == "created", second
