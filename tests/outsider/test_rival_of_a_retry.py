"""See journal/bugs/rival-of-a-retry.md."""

import re
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.outsider.cloud import own_name, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import provision, rebuilt, request_id, roll_call, setting_up

SLOW = own_name("b")
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
FIRST, SECOND = "10.1.0.5", "10.1.0.6"


def give_act(cloud, host, script):
    cloud.silence(host)
    config = cloud.folder / f"agents/{host}/agent.toml"
    config.write_text(re.sub(r"act = \[[^]]*]", f'act = ["sh", "-c", "{script}"]', config.read_text()))
    cloud.start_agent(host)


@pytest.mark.parametrize("is_a_retry", [True, False])
def test_a_store_that_has_lost_nothing_refuses_the_rival_of_an_open_request(tmp_path, is_a_retry):
    machines = {host: ("hypervisor", {}) for host in ("a", SLOW)} | {"sw": ("switch", {"subnets": [SUBNET]})}
    vm, begun, go = str(uuid.uuid4()), tmp_path / "begun", tmp_path / "go"
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud, ThreadPoolExecutor(1) as pool:
        with setting_up():
            give_act(cloud, "a", "exit 3")
            give_act(cloud, SLOW, f"touch {begun}; until [ -e {go} ]; do sleep 0.1; done; exit 3")
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            first = provision(cloud, vm=vm if is_a_retry else str(uuid.uuid4()), host="a", ip=FIRST)
            assert first["outcome"] == "refused" and cloud.tables("sw").get("ips"), first
            pool.submit(provision, cloud, vm=vm, host=SLOW, ip=SECOND)
            wish = {"request": request_id(cloud), "vm": vm, "vcpus": 2, "ram_mb": 1, "subnet": "s"}
            try:
                until(begun.exists)
                rival = until(lambda: cloud.post(0, "provision", **wish)[1].get("problem"))
            finally:
                go.touch()
        assert rival["code"] == "vm-exists", rival
