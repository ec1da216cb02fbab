"""Every replica restarts while a create's script runs. Its VM leaves for another host, and then the script fails."""

import json
import signal
import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.scripted import LONG_GAP_S
from tests.outsider.small_cloud import SUBNET, provision, request_id, roll_call, setting_up

IP = "10.1.0.9"
FAILS_ONCE = '[ -e "$0" ] && exec "$@"; cat > "$0"; until [ -e "$0.over" ]; do sleep 0.02; done; exit 1'


class FailingOnce(Cloud):
    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        words = json.dumps(["sh", "-c", FAILS_ONCE, str(self.folder / "order")])
        path.write_text(path.read_text().replace("act = [", f"act = {words[:-1]}, "))
        super().start_agent(host, source)


@pytest.mark.parametrize("restarted", [[], [0, 1, 2]])
def test_its_address_stays_held_while_its_vm_may_be_in_the_air(tmp_path, restarted):
    with FailingOnce(tmp_path, gap_s=LONG_GAP_S) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(dict.fromkeys((a, b), ("hypervisor", {"journal_s": LONG_GAP_S})))
            cloud.rebuild({"subnets": [SUBNET]})
            with cloud.editing(a) as tables:  # It only spared the wait after the agent's start.
                del tables["journal_s"]
            roll_call(cloud)
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1}
            wish |= {"subnet": "s", "host": a, "ip": IP}
            try:
                until(lambda: cloud.give_up_on(wish, 0.1) or (tmp_path / "order").exists())
                for number in restarted:
                    cloud.signal(number, signal.SIGKILL)
            finally:
                (tmp_path / "order.over").touch()
            for number in restarted:
                cloud.kill(number)
            cloud.start(*restarted)
            cloud.ready()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            roll_call(cloud)
            rival = provision(cloud, ip=IP, host=a)
            with cloud.editing(b) as tables:
                for table, rows in json.loads((tmp_path / "order").read_text())["rows"].items():
                    tables[table] = [cells | {"host": b} for cells in rows]
            roll_call(cloud)
            first = provision(cloud, **wish)
        assert (first["outcome"], rival["outcome"]) == ("created", "refused")
