"""An action's program outlives its agent, also when the agent is restarted to be upgraded."""

import sys

import pytest

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import latest, old, stop  # noqa: F401

pytestmark = slow
# The first action lasts until the file `go` appears, or two minutes.
GATE = 'if mkdir begun; then for _ in $(seq 1200); do [ -e go ] || sleep 0.1; done; "$@"; touch ended; else "$@"; fi'


class Gated(Cloud):
    def start_agent(self, host, source=None):
        (self.folder / "gate.sh").write_text(f"cd '{self.folder}'; {GATE}")
        path = self.folder / f"agents/{host}/agent.toml"
        python = f'act = ["{sys.executable}"'
        path.write_text(path.read_text().replace(python, f'act = ["sh", "{self.folder}/gate.sh", "{sys.executable}"'))
        super().start_agent(host, source)


def wait(holds):
    """A rig that hangs is no proof of the bug."""
    try:
        return until(holds)
    except AssertionError as error:
        raise TimeoutError from error


@latest
@pytest.mark.parametrize("upgraded", [True, False])
def test_a_create_that_is_under_way_is_not_run_again(tmp_path, old, upgraded):  # noqa: F811
    source, host = old if upgraded else None, f"hv-{random_id(str(tmp_path))}"  # Agents find actions by host name.
    wish = {"vm": random_id("new"), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    with Gated(tmp_path, source=source) as cloud:
        try:
            cloud.start(*cloud.replicas, source=source)
            cloud.add_agents({host: ("hypervisor", {})}, source=source)
            cloud.rebuild({"subnets": [row("subnets", "s", "n", "10.1.0.0/24", "", "")]}, source=source)
            cloud.cli("roster", "confirm", "roster/hosts.csv", source=source)
            wish["request"] = request_id(cloud)
            cloud.post(0, "provision", **wish)
            wait((tmp_path / "begun").exists)
            cloud.running[host].terminate()  # As its unit does, with KillMode=process.
            cloud.running.pop(host).wait()
            stop(cloud)
            cloud.start(*cloud.replicas)
            cloud.start_agent(host)
            cloud.ready()
            wait(lambda: cloud.hosts_are("blind") or cloud.acts())
        finally:
            (tmp_path / "go").touch()
        wait((tmp_path / "ended").exists)
        wait(lambda: cloud.post(0, "provision", **wish)[1].get("outcome") == "created")
        assert [act["action"] for act in cloud.acts()] == ["create"], cloud.tables(host)
