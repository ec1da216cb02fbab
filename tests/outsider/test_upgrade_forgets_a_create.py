"""A create's script hands its work to a manager and gives up waiting, while the replicas are stopped for an upgrade."""

import json
import re
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.outsider import machine, released
from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, request_id, roll_call, setting_up
from tests.outsider.test_upgrade import upgrade

IP = "10.1.0.9"
QUEUES = "cat > order; mv order order.json; for _ in $(seq 600); do test -e go || sleep 0.1; done; touch ended; exit 1"


class Queueing(released.Installed):
    """The first host's script leaves its order in a file, and waits."""

    def start_agent(self, host, source=None):
        if host == self.hosts[0]["host"]:
            path = self.folder / f"agents/{host}/agent.toml"
            script = f"cd {self.folder}; {QUEUES}"
            path.write_text(re.sub(r"act = \[[^]]*]", f"act = {json.dumps(['sh', '-c', script])}", path.read_text()))
        super().start_agent(host, source)


def wish_for(cloud, host):
    terms = {"vcpus": 1, "ram_mb": 1, "subnet": "s", "ip": IP, "host": host}
    return {"request": request_id(cloud), "vm": str(uuid.uuid4())} | terms


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_create_that_is_under_way_keeps_its_address(tmp_path, tmp_path_factory, upgraded):
    build = released.build(tmp_path_factory.mktemp("build")) if upgraded else None
    with ThreadPoolExecutor() as pool, Queueing(tmp_path, build) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(dict.fromkeys((a, b), ("hypervisor", {})))
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            pool.submit(cloud.post, 0, "provision", **(first := wish_for(cloud, a)))
            until((tmp_path / "order.json").exists)
            for number in cloud.replicas:
                cloud.kill(number)
            (tmp_path / "go").touch()
            until((tmp_path / "ended").exists)
            cloud.running[a].terminate()
            cloud.running[a].wait(60)
            cloud.installed = None
            upgrade(cloud)
            roll_call(cloud)
            told = cloud.write(0, "provision", **first)["outcome"]
            rival = cloud.write(0, "provision", **wish_for(cloud, b))["outcome"]
            machine.act(tmp_path / f"{a}.json", json.loads((tmp_path / "order.json").read_text()))
        holders = [host for host in (a, b) for cells in cloud.tables(host).get("ips", []) if cells["ip"] == IP]
        assert (told, rival, holders) == ("uncertain", "refused", [a])
