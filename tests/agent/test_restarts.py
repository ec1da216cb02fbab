"""Real agent processes that are ended while their scripts run."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
import uvloop

from rollcall.model.protocol.agent import Blinded, Order, Report
from tests import live
from tests.agent.fakes import vm
from tests.agent.test_drivers import running, until

AWAIT_GO = "touch began; until test -e go; do sleep 0.05; done"
CREATE = """echo '{"vms": [{"vm": "new", "vcpus": 1, "ram_mb": 512, "power": "running"}]}' >next; mv next rows"""
# It stays in the script's process group, and keeps writing to the script's output.
GUEST = "sh -c 'echo $$ >guest.pid; while echo out && echo err >&2; do echo >>beats; sleep 0.05; done' &"


class Host:
    def __init__(self, site, act, command="cat rows", timeout_s=120):
        self.site, self.folder, self.name = site, site.folder, f"hv-{secrets.token_hex(4)}"
        (self.folder / "rows").write_text("{}")
        (self.folder / "agent.toml").write_text(f"""
            host = "{self.name}"
            gateways = ["{site.address}"]
            credentials = "{site.credentials("agent", self.name)}"
            [machine]
            kind = "hypervisor"
            legacy = []
            [[machine.sources]]
            type = "exec"
            command = {json.dumps(["sh", "-c", command])}
            act = {json.dumps(["sh", "-c", act])}
            timeout_s = {timeout_s}
            act_timeout_s = {timeout_s}
        """)
        self.start()

    def start(self):
        command = [sys.executable, "-m", "rollcall", "agent", "--config", "agent.toml"]
        self.agent = subprocess.Popen(command, cwd=self.folder)

    def end(self, number=signal.SIGKILL):
        self.agent.send_signal(number)
        self.agent.wait()

    async def create(self):
        await until(self.baselines)
        self.site.store.order(Order("make", "create", "new", {"vms": [vm("new", self.name)]}), self.name)
        self.site.feed()

    async def wrote(self, name):
        path = self.folder / name
        await until(lambda: path.exists() and (not name.endswith(".pid") or path.read_text()))
        return name.endswith(".pid") and psutil.Process(int(path.read_text()))

    async def guest_runs(self):
        await self.wrote("beats")
        beats = (self.folder / "beats").stat().st_size
        await until(lambda: (self.folder / "beats").stat().st_size > beats + 5)

    def baselines(self):
        return [report for report in self.site.store.logged(Report) if report.sequence == 1]

    def has_vm(self):
        return ("vms", vm("new", self.name)) in self.site.store.rows[self.name]


def has_ended(process):
    with suppress(psutil.NoSuchProcess):
        return not process.cmdline()
    return True


@pytest.fixture
def play(tmp_path):
    async def in_site(script, **settings):
        async with running(tmp_path) as site:
            host = Host(site, **settings)
            try:
                await script(host)
            finally:
                host.end()

    yield lambda script, **settings: uvloop.run(in_site(script, **settings))
    (tmp_path / "go").touch()
    for path in tmp_path.glob("*.pid"):
        with suppress(psutil.Error):
            if (process := psutil.Process(int(path.read_text()))).cwd() == str(tmp_path):
                process.kill()


@pytest.mark.parametrize("disk", ["kept", "emptied"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_a_restarted_agent_gives_no_baseline_while_an_earlier_action_runs(play, number, disk):
    async def script(host):
        await host.create()
        await host.wrote("began")
        host.end(number)
        if disk == "emptied":
            shutil.rmtree(host.folder / "state")
        host.start()
        await until(lambda: len(host.baselines()) > 1 or host.site.store.logged(Blinded))
        assert len(host.baselines()) == 1
        (host.folder / "go").touch()
        await until(lambda: len(host.baselines()) > 1)
        assert host.has_vm()

    play(script, act=f"{AWAIT_GO}; echo nearly; echo there >&2; {CREATE}")


def test_an_action_keeps_its_time_limit_when_its_agent_has_gone(play):
    async def script(host):
        await host.create()
        step = await host.wrote("step.pid")
        host.end()
        host.start()
        await until(lambda: len(host.baselines()) > 1)
        assert has_ended(step) and not host.has_vm()

    # `timeout` leaves the script's process group.
    play(script, act=f"timeout 600 sh -c 'echo $$ >step.pid; {AWAIT_GO}'; {CREATE}", timeout_s=5)


def test_an_action_ends_when_every_process_of_rollcall_is_killed(play):
    async def script(host):
        await host.create()
        step = await host.wrote("step.pid")
        (keeper,) = live.below(host.agent.pid, lambda each: "keeper.py" in " ".join(each.cmdline()))
        host.end()
        keeper.kill()
        await until(lambda: has_ended(step))
        host.start()
        await until(lambda: len(host.baselines()) > 1)
        assert not host.has_vm()

    play(script, act=f"sh -c 'echo $$ >step.pid; {AWAIT_GO}'; {CREATE}")


@pytest.mark.parametrize("agent", ["running", "paused", "killed"])
def test_a_guest_outlives_its_action_and_the_agent(play, agent):
    async def script(host):
        await host.create()
        await host.wrote("began")
        if agent == "paused":
            os.kill(host.agent.pid, signal.SIGSTOP)
        elif agent == "killed":
            host.end()
        (host.folder / "go").touch()
        await until(host.has_vm if agent == "running" else lambda: "new" in (host.folder / "rows").read_text())
        host.end()
        host.start()
        await until(lambda: len(host.baselines()) > 1)
        assert host.has_vm()
        await host.guest_runs()

    play(script, act=f"{AWAIT_GO}; {GUEST} {CREATE}")


def test_a_scan_ends_with_its_agent(play):
    async def script(host):
        step = await host.wrote("step.pid")
        host.end()
        await until(lambda: has_ended(step))

    play(script, act="true", command=f"sleep 1; sh -c 'echo $$ >step.pid; {AWAIT_GO}'; cat rows")
