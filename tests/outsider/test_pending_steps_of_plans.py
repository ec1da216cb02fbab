"""See journal/bugs/done-step-is-pending-again.md and journal/bugs/uncertain-link-up-is-forgotten.md."""

import json
import re
import sys

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, guest, roll_call, setting_up

# A link comes up only some time after its script has ended.
ACT = """
import json, os, sys
order, path = json.load(sys.stdin), sys.argv[1]
tables = json.load(open(path))
if power := {"start": "running", "stop": "stopped"}.get(order["action"]):
    tables["vms"][0]["power"] = power
with open(path + ".new", "w") as file:
    json.dump(tables, file)
os.replace(path + ".new", path)
with open(path + ".acts", "a") as file:
    print(json.dumps(order), file=file)
"""


class Planning(Cloud):
    def start_agent(self, host, source=None):
        path, script = self.folder / f"agents/{host}/agent.toml", self.folder / "act.py"
        script.write_text(ACT)
        if "actions = " not in (text := path.read_text()):
            act = json.dumps([sys.executable, "-IS", str(script), str(self.folder / f"{host}.json")])
            path.write_text(re.sub(r"act = \[[^]]*]", f'actions = ["start", "stop", "link-up"], act = {act}', text))
        super().start_agent(host, source)

    def begin(self, machines):
        self.start(*self.replicas)
        self.add_agents({host: ("hypervisor", tables) for host, tables in machines.items()})
        self.rebuild({"subnets": [SUBNET]})
        roll_call(self)

    def plan(self, *words):
        """What the last of the three commands said."""
        (plan := self.folder / "plan.json").unlink(missing_ok=True)
        said = self.cli("plan", *words, "--json", codes=range(8))
        if plan.exists():
            self.cli("approve", "plan.json", "--yes")
            said = self.cli("apply", "plan.json", "--json", codes=range(8))
        return said

    def did(self, action, host):
        return any((act["action"], act["host"]) == (action, host) for act in self.acts())


def stopped(vm, host):
    tables = guest(vm, host, "10.1.0.5")
    tables["vms"][0]["power"] = "stopped"
    return tables


def test_a_start_that_is_done_holds_up_no_rival(tmp_path):
    with Planning(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            cloud.begin({a: stopped("twin", a), b: stopped("twin", b)})
            until(lambda: '"done"' in cloud.plan("start", "twin", "--host", a) and cloud.did("start", a))
            cloud.silence(a)
            with cloud.editing(a) as tables:
                tables.update(stopped("twin", a))
            cloud.start_agent(a)
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            until(lambda: "may yet start" in cloud.plan("start", "twin", "--host", b) or cloud.did("start", b))
        assert cloud.did("start", b)


def test_no_rival_is_started_beside_a_link_that_may_yet_come_up(tmp_path):
    with Planning(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            first = guest("first", a, "10.1.0.5")
            cloud.begin({a: first | {"ports": [first["ports"][0] | {"link_down": "true"}]}, b: stopped("rival", b)})
            until(lambda: "step-uncertain" in cloud.plan("link-up", "port-first"))
            roll_call(cloud)
            until(lambda: "may-be-in-use" in cloud.plan("start", "rival") or cloud.did("start", b))
        assert not cloud.did("start", b)
