"""A leftover export's removal is uncertain. A VM on that client is then given the volume, which is multi-attach."""

import json

import pytest

from tests.outsider import machine
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, VOLUME, provision, roll_call, setting_up
from tests.outsider.test_pending_steps_of_plans import Planning
from tests.outsider.test_uncertain_bind_is_forgotten import QUEUES_THE_FIRST


class SlowOnce(Cloud):
    plan = Planning.plan

    def start_agent(self, host, source=None):
        if host == "st":
            path = self.folder / "agents/st/agent.toml"
            words = json.dumps(["sh", "-c", QUEUES_THE_FIRST, str(self.folder / "order.json")])
            path.write_text(path.read_text().replace("act = [", f"act = {words[:-1]}, "))
        super().start_agent(host, source)

    def carry_out(self):
        machine.act(self.folder / "st.json", json.loads((self.folder / "order.json").read_text()))
        roll_call(self)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_vm_that_was_created_keeps_its_volume(tmp_path, is_late):
    with SlowOnce(tmp_path) as cloud:
        with setting_up():
            node = {"volumes": [VOLUME | {"multiattach": "true"}], "exports": [row("exports", "v", "st", "a")]}
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "st": ("storage", node)})
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            until(lambda: "step-uncertain" in cloud.plan("leftovers"))
            if not is_late:
                cloud.carry_out()
            is_created = provision(cloud, volume="v", host="a")["outcome"] == "created"
            if is_late:
                cloud.carry_out()
        assert bool(cloud.tables("st")["exports"]) == is_created
