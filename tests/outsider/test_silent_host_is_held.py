"""A host that is silent at the hold returns, after a restart of every replica."""

import json
import subprocess
import sys
import uuid

from msgspec.structs import replace

from rollcall.agent.machines.processes import is_stopped
from rollcall.client.plans import PlanFile
from tests.outsider.cloud import Cloud, until


def test_a_real_agent_holds_only_the_daemon_and_only_until_the_unhold(tmp_path):
    (script := tmp_path / f"manager-{uuid.uuid4()}").write_text("input()")
    (other := tmp_path / "bystander").write_text("input()")

    def carry_out(*goal):
        cloud.cli("plan", *goal)
        shown = cloud.cli("approve", "plan.json", "--yes")
        cloud.cli("apply", "plan.json")
        return shown

    with (
        Cloud(tmp_path) as cloud,
        subprocess.Popen([sys.executable, script], stdin=subprocess.PIPE) as daemon,
        subprocess.Popen([sys.executable, other], stdin=subprocess.PIPE) as bystander,
    ):
        try:
            cloud.start(*cloud.replicas)
            cloud.add_agents({"dark": ("hypervisor", {})})
            cloud.kill("dark")
            config = tmp_path / "agents/dark/agent.toml"
            config.write_text(config.read_text().replace("legacy = []", f'legacy = ["{script.name}"]'))
            cloud.start_agent("dark")
            cloud.rebuild({})
            until(lambda: cloud.hosts_are("covered", "unfenced"))
            cloud.silence("dark")
            assert "a warrant for each host that does not answer: dark." in carry_out("hold")

            forged = PlanFile.load(tmp_path / "plan.json")
            forged.warrants = [replace(forged.warrants[0], signature=bytes(64))]
            forged.save(tmp_path / "forged.json")
            refusal = json.loads(cloud.cli("apply", "forged.json", "--json", codes=(4,)))
            assert refusal["code"] == "bad-signature" and not is_stopped(daemon.pid)

            for replica in cloud.replicas:
                cloud.kill(replica)
            cloud.start(*cloud.replicas)
            cloud.ready()
            cloud.start_agent("dark")
            until(lambda: is_stopped(daemon.pid))
            assert not is_stopped(bystander.pid)
            until(
                lambda: (
                    cloud.hosts_are("covered") and "nothing-to-do" in cloud.cli("plan", "hold", "--json", codes=(0, 3))
                )
            )
            carry_out("unhold", "--resume")
            cloud.cli("call")
            assert not is_stopped(daemon.pid) and "hold" in cloud.cli("plan", "hold")
        finally:
            daemon.kill()
            bystander.kill()
