"""A leftover export's removal is uncertain twice. The first takes effect, and the second is still queued."""

import json
import re

import pytest

from tests.outsider import machine
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, VOLUME, roll_call, setting_up
from tests.outsider.test_pending_steps_of_plans import Planning


class Queueing(Cloud):
    plan = Planning.plan

    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        act = json.dumps(["sh", "-c", f"(cat; echo) >> {self.folder}/orders"])
        path.write_text(re.sub(r"act = \[[^]]*]", f"act = {act}", path.read_text()))
        super().start_agent(host, source)


@pytest.mark.parametrize("first_lands", [False, True])
def test_a_step_that_was_uncertain_twice_stays_pending(tmp_path, first_lands):
    with Queueing(tmp_path) as cloud:
        with setting_up():
            node = {"volumes": [VOLUME], "exports": [row("exports", "v", "st", "a")]}
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "st": ("storage", node)})
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            for _ in range(2):
                until(lambda: "step-uncertain" in cloud.plan("leftovers"))
            first, _ = map(json.loads, filter(None, (tmp_path / "orders").read_text().splitlines()))
            if first_lands:
                machine.act(tmp_path / "st.json", first)
            roll_call(cloud)
            said = cloud.hand_back()
        assert "st may yet unexport volume v" in said
