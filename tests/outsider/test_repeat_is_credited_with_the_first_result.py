"""A start is uncertain, so its plan is run again. The first takes effect while the second is being queued."""

import json
import re

import pytest

from tests.outsider.cloud import Cloud, own_name, until
from tests.outsider.small_cloud import roll_call, setting_up
from tests.outsider.test_pending_steps_of_plans import Planning, stopped

# It hands each order to a manager. The second time, it ends only once the file `go` exists.
SCRIPT = 'if [ -e "$0.1" ]; then cat > "$0.2"; until [ -e go ]; do sleep 0.05; done; else cat > "$0.1"; fi'


class Queueing(Cloud):
    begin, plan = Planning.begin, Planning.plan

    def start_agent(self, host, source=None):
        path = self.folder / f"agents/{host}/agent.toml"
        act = f'actions = ["start"], act = {json.dumps(["sh", "-c", f"cd {self.folder}; {SCRIPT}", host])}'
        path.write_text(re.sub(r"act = \[[^]]*]", lambda _: act, path.read_text()))
        super().start_agent(host, source)

    def set_power(self, host, power):
        with self.editing(host) as tables:
            tables["vms"][0]["power"] = power


@pytest.mark.parametrize("lands_meanwhile", [False, True])
def test_no_rival_is_started_beside_a_queued_start(tmp_path, lands_meanwhile):
    with Queueing(tmp_path) as cloud:
        a, b = own_name("a"), own_name("b")
        with setting_up():
            cloud.begin({a: stopped("twin", a), b: stopped("twin", b)})
            until(lambda: "step-uncertain" in cloud.plan("start", "twin", "--host", a))
            roll_call(cloud)
            (tmp_path / "plan.json").unlink()
            cloud.cli("plan", "start", "twin", "--host", a)
            cloud.cli("approve", "plan.json", "--yes")
            cloud.spawn("again", "apply", "plan.json", "--json")
            until((tmp_path / f"{a}.2").exists)
            if lands_meanwhile:
                cloud.set_power(a, "running")
            (tmp_path / "go").touch()
            cloud.finish("again", range(8))
            for power in ("running", "stopped"):  # Its guest shuts down. The second start is still queued.
                cloud.set_power(a, power)
                roll_call(cloud)
            is_started = (tmp_path / f"{b}.1").exists
            until(lambda: "may yet start" in cloud.plan("start", "twin", "--host", b) or is_started())
        assert not is_started()
