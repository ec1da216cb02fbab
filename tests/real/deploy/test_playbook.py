"""deploy/site.yml on servers with a real systemd. `make test-playbook` runs these in order, on one site."""

import json
import os
import shutil
import subprocess
import sys
import urllib.parse
import urllib.request
import zipfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil
import pytest

from tests.real.lab.nodes import CommandFailed, lab_folder, wait_for
from tests.real.lab.systemd import Server

DEPLOY = Path(__file__).parents[3] / "deploy"
REPLICAS = ("r0", "r1", "r2")
NIGHTLY = ("r0", "db")  # One is a replica too, and one is not.
SOURCES = """[hypervisor]
legacy = []
sources = [{ type = "exec", gap_s = 0, command = ["echo", '{"vms": [{"vm": "on-{host}", "power": "running"}]}'] }]
"""
# In place of ssh, whose last two arguments are the host and the command.
ENTER = '#!/bin/bash\nexec nsenter --target "${@: -2:1}" --all env HOME=/root sh -c "${@: -1}"\n'
BACKUP = "/var/backups/last night's 100%"


class Site:
    def __init__(self, home):
        self.home, self.nodes = home, {}
        for number, name in enumerate((*REPLICAS, "hv", "db"), 20):
            self.nodes[name] = Server(name, number).boot()
        shutil.copytree(os.environ["ROLLCALL_WHEELS"], home / "wheels")
        (home / "hosts.csv").write_text("host,kind,rack\nhv,hypervisor,r1\n")
        (home / "sources.toml").write_text(SOURCES)
        (home / "enter").write_text(ENTER)
        (home / "enter").chmod(0o755)
        self._env = os.environ | {"PWD": str(home), "LC_ALL": "C.UTF-8", "ANSIBLE_HOME": str(home / "ansible")}
        self._env |= {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "ANSIBLE_PIPELINING": "1"}

    def _run(self, *command):
        options = {"cwd": self.home, "env": self._env, "stdin": subprocess.DEVNULL}
        ran = subprocess.run(command, capture_output=True, text=True, **options)
        if ran.returncode:
            raise CommandFailed(f"{ran.stdout[-5000:]}{ran.stderr[-3000:]}")
        return ran.stdout

    def ask(self, *arguments):
        return json.loads(self._run("rollcall", *arguments, "--json"))

    def play(self, *options):
        """Returns the number of changes."""
        hosts = {name: {"ansible_host": str(node._init.pid)} for name, node in self.nodes.items()}
        hosts = {name: own | {"rollcall_address": self.nodes[name].address} for name, own in hosts.items()}
        shared = {"ansible_ssh_executable": str(self.home / "enter"), "ansible_ssh_transfer_method": "piped"}
        shared |= {"ansible_user": "root", "ansible_python_interpreter": "/usr/bin/python3"}
        shared |= {"rollcall_python": "/usr/bin/python3", "rollcall_prometheus_user": "root"}
        shared |= {"rollcall_standby_options": ["--backup", BACKUP], "rollcall_readiness_options": ["--no-provision"]}
        groups = {"replicas": REPLICAS, "agents": ["hv"], "nightly": NIGHTLY, "monitoring": ["hv"]}
        inventory = {f"rollcall_{name}": {"hosts": dict.fromkeys(names)} for name, names in groups.items()}
        (self.home / "inventory.json").write_text(json.dumps(inventory | {"all": {"hosts": hosts, "vars": shared}}))
        recap = self._run("ansible-playbook", "-i", "inventory.json", DEPLOY / "site.yml", *options)
        return sum(int(word[8:]) for word in recap.partition("PLAY RECAP")[2].split() if word.startswith("changed="))

    def starts(self):
        return [self.nodes[each].show("rollcall-server", "MainPID") for each in REPLICAS]

    def releases(self):
        """Returns the folders of the programs that are running as replicas now."""
        lines = (each.info["cmdline"] or [] for each in psutil.process_iter(["cmdline"]))
        return {line[0] for line in lines if line[2:3] == ["server"] and line[0].startswith("/opt/")}

    def wait_for_the_vm(self):
        wait_for("the VM", lambda: self.ask("get", "vm", "on-hv")["state"] == "live")


@pytest.fixture(scope="module")
def site():
    (home := lab_folder() / "operator").mkdir()
    site = Site(home)
    yield site
    for node in site.nodes.values():
        node.halt()


def test_it_installs_a_standby_and_then_changes_nothing(site):
    assert site.play()
    assert not list(site.home.glob("rollcall-site/*replica-*")), "a replica's folder must not be kept"
    for node in map(site.nodes.get, NIGHTLY):
        (folder := node.path(BACKUP)).mkdir(parents=True)
        shutil.copy(site.home / "hosts.csv", folder)
        (folder / "vms.csv").write_text("vm,host,power\non-hv,hv,running\n")
        assert node.show("rollcall-nightly.timer", "ActiveState") == "active"
        wait_for("a night that passes", lambda node=node: not node.run("systemctl", "start", "rollcall-nightly"))
    assert site.ask("status")["phase"] == "standby"
    site.wait_for_the_vm()
    started = site.starts(), site.nodes["hv"].show("rollcall-agent", "MainPID")
    assert site.play() == site.play("--limit", "hv") == 0
    assert started == (site.starts(), site.nodes["hv"].show("rollcall-agent", "MainPID"))


def test_prometheus_scrapes_every_replica_and_answers_the_dashboard(site):
    node = site.nodes["hv"]
    settings = "global: {scrape_interval: 1s}\nrule_files: [/etc/prometheus/rollcall/alerts.yml]\n"
    node.path("/run/prometheus.yml").write_text(settings + node.path("/etc/prometheus/rollcall/scrape.yml").read_text())
    node.service(
        "watcher", "ExecStart=/usr/bin/prometheus --config.file=/run/prometheus.yml --storage.tsdb.path=/run/db"
    )

    def query(expression):
        url = f"http://{node.address}:9090/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        with urllib.request.urlopen(url, timeout=30) as answer:
            return json.load(answer)["data"]["result"]

    wait_for("three replicas", lambda: len(query("rollcall_serving == 1")) == 3)
    panels = json.loads(node.path("/etc/grafana/rollcall/dashboard.json").read_text())["panels"]
    for panel in panels:
        if panel["title"] == "Last repair verified":  # None has been tried here.
            assert query(panel["targets"][0]["expr"]) == []
        else:
            wait_for(panel["title"], lambda panel=panel: query(panel["targets"][0]["expr"]))
    node.run("systemctl", "stop", "watcher")


def test_an_upgrade_stops_every_replica_before_it_starts_one_and_keeps_the_store(site):
    before, agent = site.ask("status"), site.nodes["hv"].show("rollcall-agent", "MainPID")
    began = site.starts()
    (wheel,) = site.home.glob("wheels/rollcall-*.whl")
    whole = wheel.read_bytes()
    wheel.write_bytes(whole[:1000])
    with pytest.raises(CommandFailed, match="Install them"):
        site.play()
    assert site.starts() == began, "a release that cannot be installed must stop nothing"

    wheel.write_bytes(whole)
    with zipfile.ZipFile(wheel, "a") as archive:
        archive.comment = b"another release"
    with ThreadPoolExecutor(1) as pool:
        played, seen = pool.submit(site.play), [site.releases()]
        while wait([played], 0.05).not_done:
            seen.append(site.releases())
        played.result()
    assert max(map(len, seen)) == 1 and len(set.union(*seen)) == 2
    assert (now := site.ask("status"))["store"] == before["store"] and now["backup"] == before["backup"]
    assert site.nodes["hv"].show("rollcall-agent", "MainPID") != agent
    began_at = "ExecMainStartTimestampMonotonic"
    replicas_at = min(int(site.nodes[each].show("rollcall-server", began_at)) for each in REPLICAS)
    assert int(site.nodes["hv"].show("rollcall-agent", began_at)) < replicas_at, "agents go first"
    site.wait_for_the_vm()


def test_a_machine_that_replaces_a_replica_catches_up(site):
    site.nodes["r1"].halt()
    site.nodes["r1"] = Server("r1", 21).boot()
    site.play()
    wait_for("three working replicas", lambda: "3 of 3 working" in site._run("rollcall", "status"))
    assert site.ask("status")["backup"]


def test_it_removes_nothing_during_an_incident_and_keeps_the_data_afterwards(site):
    site.ask("rebuild", "--roster", "hosts.csv")
    with pytest.raises(CommandFailed, match="An incident is open"):
        site.play("-e", "rollcall_state=absent")
    assert site.nodes["hv"].show("rollcall-agent", "ActiveState") == "active"
    site.ask("handback")
    site.ask("handback", "--backup", "handback/export", "--watch", "0")
    assert site.play("-e", "rollcall_state=absent")
    for node in site.nodes.values():
        assert not node.run(
            "sh", "-c", "pgrep -a '^rollcall|^python'; ls -d /opt/rollcall* /etc/systemd/system/rollcall*; true"
        )
    assert any(site.nodes["r0"].path("/var/lib/rollcall/data").iterdir())
