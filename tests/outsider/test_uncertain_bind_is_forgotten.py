"""A registrar's script hands its first bind on and ends well. That bind takes effect later."""

import json

import pytest

from tests.outsider import machine
from tests.outsider.cloud import Cloud
from tests.outsider.estate import row
from tests.outsider.small_cloud import provision, roll_call, setting_up

SUBNET, IP = row("subnets", "s", "n", "10.1.0.0/24", "", "sw"), "10.1.0.9"
QUEUES_THE_FIRST = 'if [ -e "$0" ]; then exec "$@"; else cat > "$0"; fi'


class SlowOnce(Cloud):
    def start_agent(self, host, source=None):
        if host == "sw":
            path = self.folder / "agents/sw/agent.toml"
            words = json.dumps(["sh", "-c", QUEUES_THE_FIRST, str(self.folder / "order.json")])
            path.write_text(path.read_text().replace("act = [", f"act = {words[:-1]}, "))
        super().start_agent(host, source)

    def carry_out(self):
        machine.act(self.folder / "sw.json", json.loads((self.folder / "order.json").read_text()))
        roll_call(self)


@pytest.mark.parametrize("is_late", [False, True])
def test_no_rival_is_given_its_address(tmp_path, is_late):
    with SlowOnce(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})})
            cloud.rebuild({"subnets": [SUBNET]})
            assert provision(cloud, ip=IP)["problem"]["code"] == "bind-failed"
            if not is_late:
                cloud.carry_out()
            rival = provision(cloud, ip=IP)
            if is_late:
                cloud.carry_out()
            reading = cloud.read(0, "read", kind="ip", id=IP, within="s")
        assert len(cloud.tables("sw")["ips"]) == 1, (rival["outcome"], reading["state"], reading["reason"])
