"""A controller's daemon begins a migration between two other hosts just as it is held."""

import json
import subprocess
import sys
import uuid

import pytest

from rollcall.agent.machines.processes import is_stopped
from tests.outsider.cloud import Cloud, until

# The guest migrates for as long as the daemon is stopped, so no report from before the signal shows it.
HYPERVISOR = """
import json, sys
is_held = open(f"/proc/{sys.argv[1]}/stat").read().rpartition(") ")[2][0] == "T"
print(json.dumps({"vms": [{"vm": "web", "manager": "none", "power": sys.argv[2] if is_held else "running"}]}))
"""


def reconfigure(cloud, host, edit):
    cloud.kill(host)
    config = cloud.folder / f"agents/{host}/agent.toml"
    config.write_text(edit(config.read_text()))
    cloud.start_agent(host)


@pytest.mark.parametrize("power", ["migrating-out", "running"])
def test_the_daemon_stays_held_only_if_no_guest_migrates(tmp_path, power):
    (script := tmp_path / f"manager-{uuid.uuid4()}").write_text("input()")
    (probe := tmp_path / "hypervisor.py").write_text(HYPERVISOR)
    with Cloud(tmp_path) as cloud, subprocess.Popen([sys.executable, script], stdin=subprocess.PIPE) as daemon:
        try:
            cloud.start(*cloud.replicas)
            cloud.add_agents({"hv": ("hypervisor", {}), "control": ("switch", {})})
            old, new = (
                json.dumps(list(map(str, words)))
                for words in (["cat", tmp_path / "hv.json"], [sys.executable, "-IS", probe, daemon.pid, power])
            )
            reconfigure(cloud, "hv", lambda text: text.replace(old, new))
            reconfigure(cloud, "control", lambda text: text.replace("legacy = []", f'legacy = ["{script.name}"]'))
            cloud.rebuild({})
            until(lambda: cloud.hosts_are("covered"))
            cloud.cli("plan", "hold"), cloud.cli("approve", "plan.json", "--yes")
            cloud.cli("apply", "plan.json", codes=(0,) if power == "running" else (1,))
            assert is_stopped(daemon.pid) == (power == "running")
        finally:
            daemon.kill()
