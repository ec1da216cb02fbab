"""A create's script fails after its VM has left for another host. Then every replica is restarted."""

import json
import re
import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.scripted import LONG_GAP_S
from tests.outsider.small_cloud import SUBNET, request_id, roll_call, setting_up


class Failing(Cloud):
    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        act = json.dumps(["sh", "-c", f"cat > {self.folder}/order.json; exit 1"])
        path.write_text(re.sub(r"act = \[[^]]*]", f"act = {act}", path.read_text()))
        super().start_agent(host, source)


@pytest.mark.parametrize("restarted", [[0], [0, 1, 2]])
def test_a_request_does_not_lapse_while_its_vm_may_be_in_the_air(tmp_path, restarted):
    with Failing(tmp_path, gap_s=LONG_GAP_S) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(dict.fromkeys((a, b), ("hypervisor", {"journal_s": LONG_GAP_S})))
            cloud.rebuild({"subnets": [SUBNET]})
            with cloud.editing(a) as tables:  # It only spared the wait after the agent's start.
                del tables["journal_s"]
            roll_call(cloud)
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1}
            wish |= {"subnet": "s", "host": a}
            until(lambda: "would not create" in str(cloud.write(0, "provision", **wish)))
            for number in restarted:
                cloud.kill(number)
            cloud.start(*restarted)
            cloud.ready()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            roll_call(cloud)
            meanwhile = cloud.write(0, "provision", **wish)
            with cloud.editing(b) as tables:
                for table, rows in json.loads((tmp_path / "order.json").read_text())["rows"].items():
                    tables[table] = [cells | {"host": b} for cells in rows]
            until(lambda: cloud.write(0, "provision", **wish)["outcome"] == "created")
        assert meanwhile["outcome"] == "uncertain", meanwhile
