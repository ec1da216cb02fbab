"""A host is dark through the whole recovery. Its old daemon is a real process, which only a hand-back may release."""

import subprocess
import sys
import uuid

import psutil

from tests.outsider.cloud import Cloud, until

# As a supervisor does, it starts the daemon again whenever that ends.
LOOP = 'while :; do "$0" "$1"; done'


def test_it_is_held_when_the_host_returns_in_standby_until_a_later_hand_back(tmp_path):
    (script := tmp_path / f"daemon-{uuid.uuid4()}").write_text("import signal; signal.pause()")

    def state():
        found = psutil.Process(cloud.running["loop"].pid).children()
        return found and (found[0].pid, found[0].status())

    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"lit": ("hypervisor", {}), "dark": ("hypervisor", {})})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        cloud.kill("dark")
        config = tmp_path / "agents/dark/agent.toml"
        config.write_text(config.read_text().replace("legacy = []", f'legacy = ["{script.name}"]'))
        cloud.running["loop"] = subprocess.Popen(["sh", "-c", LOOP, sys.executable, script], start_new_session=True)
        cloud.cli("rebuild", "--roster", "roster/hosts.csv", codes=(0, 1))
        assert "Left for later: dark" in cloud.hand_back()
        assert cloud.read(0, "status")["phase"] == "standby" and state()[1] != psutil.STATUS_STOPPED

        cloud.start_agent("dark")
        until(lambda: state()[1] == psutil.STATUS_STOPPED)
        held, _ = state()
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("compare", "handback/export", "--out", "signed.txt", codes=(0, 1))
        said = cloud.cli("handback", "--backup", "handback/export", "--accept", "signed.txt", "--watch", 1)
        pid, status = until(state)
        assert "Left for later" not in said and pid != held and status != psutil.STATUS_STOPPED
        assert not cloud.tracebacks()
