"""Two plans stop one VM, and its host's script queues both. The first takes effect."""

import json
import re

import pytest

from tests.outsider.cloud import Cloud, own_name, until
from tests.outsider.small_cloud import SUBNET, decide, guest, roll_call, setting_up


class Queueing(Cloud):
    """Its script ends once the file `go` exists."""

    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        script = f"(cat; echo) >> {self.folder}/orders; until test -e {self.folder}/go; do sleep 0.05; done"
        path.write_text(re.sub(r"act = \[[^]]*]", f"act = {json.dumps(['sh', '-c', script])}", path.read_text()))
        super().start_agent(host, source)

    def orders(self):
        return [json.loads(line) for line in (self.folder / "orders").read_text().split("\n")[:-1] if line]


@pytest.mark.parametrize("at_once", [False, True])
def test_a_step_that_was_uncertain_twice_stays_pending(tmp_path, at_once):
    with Queueing(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({(a := own_name("a")): ("hypervisor", guest("web", a, "10.1.0.5"))})
            cloud.rebuild({"subnets": [SUBNET]})
            for name in (plans := ("first", "second")):
                roll_call(cloud)
                cloud.cli("plan", "stop", "web")
                cloud.cli("approve", "plan.json", "--yes")
                (tmp_path / "plan.json").rename(tmp_path / name)
            if at_once:
                for name in plans:
                    cloud.spawn(name, "apply", name, "--json")
                until(lambda: str(cloud.read(0, "audit")).count("Applied plan") == 2)
                decide(cloud, "rollcall")  # By its outcome, the store has sent both steps.
            (tmp_path / "go").touch()
            for name in plans:
                if not at_once:
                    cloud.spawn(name, "apply", name, "--json")
                assert "step-uncertain" in cloud.finish(name, range(8))
            assert len(cloud.orders()) == 2
            with cloud.editing(a) as tables:
                tables["vms"][0]["power"] = "stopped"
            roll_call(cloud)
            said = cloud.hand_back()
        assert f"{a} may yet stop VM web" in said
