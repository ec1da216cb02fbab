"""See journal/bugs/retry-long-after-a-restore.md. In the control, the store is restarted and not restored."""

import json
import re
import uuid

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle


def test_a_silent_host_does_not_block_a_vm_that_the_store_has_refused_since_every_host_reported(tmp_path):
    machines = {host: ("hypervisor", {}) for host in "abc"} | {"sw": ("switch", {"subnets": [SUBNET]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 4)
            assert provision(cloud)["outcome"] == "created"
            restart_the_store(cloud, (lambda *_: None) if CONTROL else restore)
            until(lambda: CONTROL or cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            cloud.silence("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(re.sub(r"act = \[[^]]*]", 'act = ["sh", "-c", "exit 3"]', config.read_text()))
            cloud.start_agent("a")
            settle(cloud, 4)
            cloud.kill("c")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent") == 1)
            first = provision(cloud, vm=(vm := str(uuid.uuid4())), host="a")
            assert first["outcome"] == "refused", first
            second = provision(cloud, vm=vm, host="b")
        assert second["outcome"] == "created", json.dumps(second)
