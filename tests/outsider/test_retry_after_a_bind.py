"""See journal/bugs/retry-after-a-bind.md. With `ROLLCALL_CONTROL=1` the second request has a new VM id."""

import re
import uuid

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


def test_a_silent_host_does_not_block_a_vm_that_this_store_has_refused(tmp_path):
    machines = {host: ("hypervisor", {}) for host in "abc"} | {"sw": ("switch", {"subnets": [SUBNET]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.silence("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(re.sub(r"act = \[[^]]*]", 'act = ["sh", "-c", "exit 3"]', config.read_text()))
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            cloud.kill("c")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent") == 1)
            first = provision(cloud, vm=(vm := str(uuid.uuid4())), host="a")
            assert first["outcome"] == "refused" and cloud.tables("sw").get("ips"), first
            second = provision(cloud, vm=str(uuid.uuid4()) if CONTROL else vm, host="b")
        assert second["outcome"] == "created", second
