"""See journal/bugs/queue-offers-an-empty-plan.md. In the control, the registrar's source has an `act`."""

import re
import shlex

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, roll_call, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
REGISTRAR = {"subnets": [SUBNET], "ips": [row("ips", "s", "10.1.0.5", "gone", "sw", "false")]}


class ReadOnly(Cloud):
    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        path.write_text(re.sub(r", act = \[[^]]*]", "", path.read_text()))
        super().start_agent(host, source)


def test_the_commands_for_leftovers_work(tmp_path):
    with (Cloud if CONTROL else ReadOnly)(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "sw": ("switch", REGISTRAR)})
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            (item,) = until(lambda: [each for each in cloud.read(0, "queue") if each["cause"] == "leftovers"])
        for line in item["commands"]:
            cloud.cli(*shlex.split(line)[1:])
