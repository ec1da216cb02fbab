"""A create with a multi-attach volume is queued on a host. The volume's other user there is then deleted."""

import json

import pytest

from tests.outsider import machine
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, request_id, setting_up
from tests.outsider.test_pending_steps_of_plans import Planning
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle
from tests.outsider.test_uncertain_bind_is_forgotten import QUEUES_THE_FIRST


class SlowOnce(Cloud):
    plan = Planning.plan

    def start_agent(self, host, source=None):
        if host == "a":
            path = self.folder / "agents/a/agent.toml"
            words = json.dumps(["sh", "-c", QUEUES_THE_FIRST, str(self.folder / "order.json")])
            path.write_text(path.read_text().replace("act = [", f"act = {words[:-1]}, "))
        super().start_agent(host, source)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_vm_that_was_created_has_its_export(tmp_path, is_restored):
    with SlowOnce(tmp_path) as cloud:
        with setting_up():
            node = {"volumes": [VOLUME | {"multiattach": "true"}], "exports": [row("exports", "v", "st", "a")]}
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", guest("old", "a", "10.1.0.5", volume="v")), "st": ("storage", node)})
            cloud.rebuild({"subnets": [SUBNET]})
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            wish = {"request": request_id(cloud), "vcpus": 1, "ram_mb": 1, "subnet": "s", "volume": "v"}
            until(lambda: cloud.give_up_on(wish, 1) or "uncertain-provisions" in str(cloud.read(0, "queue")))
            restart_the_store(cloud, restore if is_restored else lambda *_: None)
            cloud.advance()
            settle(cloud, 2)
            until(lambda: cloud.plan("delete", "old") and not cloud.tables("a")["vms"])
            machine.act(tmp_path / "a.json", json.loads((tmp_path / "order.json").read_text()))
            settle(cloud, 2)
            until(lambda: cloud.write(0, "provision", **wish)["outcome"] == "created")
        assert cloud.tables("st")["exports"]
