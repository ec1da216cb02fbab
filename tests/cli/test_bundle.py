"""A bundle, run by the shell as a host would, against real replicas."""

import ast
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import zipfile
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from rollcall.agent.bundle import build, install
from rollcall.client import Client
from rollcall.model.errors import BadInput, Unavailable
from tests import live
from tests.api.scripted import eventually, make_site

ROLLCALL = [sys.executable, "-m", "rollcall"]
PLAYBOOK = Path(__file__).parents[2] / "deploy/agents.yml"
ANSIBLE = shutil.which("ansible-playbook")
ODD = "../it's $odd"
HOSTS = ["h1", "h2", "h3", "a1", "a2", "service", "own", ODD]
TEMPLATE = """
[hypervisor]
sources = [{ type = "exec", gap_s = 0, command = ["echo", '{"vms": [{"vm": "on-{host}", "power": "running"}]}'] }]
"""


class Cloud:
    def __init__(self, folder):
        self.folder, self.site = folder, make_site(folder / "rollcall-site", gateways=1)
        self.client = Client.from_file(self.site.client_config())
        (folder / "hosts.csv").write_text("host,kind,rack\n" + "".join(f"{host},hypervisor,r1\n" for host in HOSTS))
        (folder / "sources.toml").write_text(TEMPLATE)

    def run(self, *command, **environment):
        environment = os.environ | {"ROLLCALL_PYTHON": os.path.realpath(sys.executable)} | environment
        options = {"cwd": self.folder, "env": environment, "stdin": subprocess.DEVNULL}
        return subprocess.run(command, capture_output=True, text=True, **options)

    def rollcall(self, line):
        return self.run(*ROLLCALL, *shlex.split(line))

    def install(self, line, bundle="agent.run", **environment):
        return self.run("sh", bundle, *shlex.split(line), **environment)

    def agents(self, under=""):
        def is_ours(arguments):
            return arguments[-3:-2] == ["-IS"] and arguments[-2].startswith(str(self.folder / under))

        found = live.everywhere(lambda each: is_ours(each.cmdline()))
        pids = {each.pid for each in found}  # A fork looks like its agent until it runs the scan's program.
        return live.those(found, lambda each: each.ppid() not in pids)

    def sees(self, kind, name):
        def found():
            ran = self.rollcall(f"get {kind} {shlex.quote(name)} --json")
            return ran.returncode == 0 and '"live"' in ran.stdout and ran.stdout

        return eventually(found, 60)


@contextmanager
def running(cloud):
    commands = [[*ROLLCALL, "server", "--config", cloud.site.server_config(number)] for number in range(3)]
    servers = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]

    def serving():
        with suppress(Unavailable):
            return cloud.client.status(allow_stale=False)

    try:
        eventually(serving, 60)
        yield
    finally:
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait()


@contextmanager
def with_bundle(folder):
    cloud = Cloud(folder)
    made = cloud.rollcall("enroll bundle --roster hosts.csv --template sources.toml --out agent.run")
    assert made.returncode == 0, made.stderr
    try:
        yield cloud
    finally:
        live.send(cloud.agents(), signal.SIGTERM)


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    with with_bundle(tmp_path_factory.mktemp("bundle")) as cloud, running(cloud):
        assert cloud.rollcall("rebuild").returncode == 0
        yield cloud


def test_it_is_small_private_and_holds_no_key_or_heavy_library(cloud):
    path = cloud.folder / "agent.run"
    assert path.stat().st_size < 30e6 and path.stat().st_mode & 0o077 == 0
    with zipfile.ZipFile(path) as archive:
        parts = {part for name in archive.namelist() for part in name.split("/")}
        assert not parts & {"numpy", "pyarrow", "aiohttp", "native", "libkernel.so", "key.pem"}
        assert b"PRIVATE KEY" not in archive.read("manifest.json")


def test_agents_share_one_copy_and_a_second_run_starts_only_the_dead(cloud):
    line = f"--dir shared --host h1 --host h2 --host {shlex.quote(ODD)}"
    assert cloud.install(line).stdout.count("Started") == 3
    for host in ("h1", "h2", ODD):
        cloud.sees("vm", f"on-{host}")
    assert sorted(path.name[:5] for path in (cloud.folder / "shared").iterdir()) == ["code-", "hosts"]
    assert 'rack = "r1"' in (cloud.folder / "shared/hosts/h1/agent.toml").read_text()
    dead, *others = cloud.agents("shared")
    dead.send_signal(signal.SIGKILL)
    eventually(lambda: len(cloud.agents("shared")) == 2)
    assert cloud.install(line).stdout.count("Started") == 1
    assert set(others) < set(cloud.agents("shared"))
    (key := cloud.folder / "shared/hosts/h1/credentials/key.pem").write_text("")
    assert "Started: h1" in cloud.install(line).stdout and key.read_text()
    assert cloud.install(line + " --stop").returncode == 0 and not cloud.agents("shared")


def test_a_host_newer_than_the_roster_is_told_the_one_command(cloud):
    refused = cloud.install("--dir new --host newer")
    assert refused.returncode and not cloud.agents("new")
    command = refused.stderr.partition("for it: rollcall ")[2].replace("KIND RACK", "hypervisor r9")
    assert cloud.rollcall(command).returncode == 0
    assert cloud.install("--dir new --host newer", "new.run").returncode == 0
    cloud.sees("vm", "on-newer")


def test_the_libvirt_source_runs_from_the_bundle_even_if_the_hosts_library_will_not_do(cloud):
    try:
        build._libvirt_files()
    except BadInput:
        pytest.skip("needs python3-libvirt")
    vm = "11111111-2222-3333-4444-555555555555"
    domain = f"<name>web</name><uuid>{vm}</uuid><memory>8192</memory><os><type>hvm</type></os>"
    (cloud.folder / "node.xml").write_text(f"<node><domain type='test'>{domain}</domain></node>")
    source = f'{{ type = "libvirt", uri = "test://{cloud.folder}/node.xml" }}'
    (cloud.folder / "libvirt.toml").write_text(f"[hypervisor]\nsources = [{source}]")
    assert cloud.rollcall("enroll bundle --add kvm hypervisor r1 --template libvirt.toml --out kvm.run").returncode == 0
    assert (cloud.folder / "kvm.run").stat().st_size < 60e6
    (cloud.folder / "broken").mkdir()
    (cloud.folder / "broken/libvirt.so.0").write_text("")
    ran = cloud.install("--dir kvm --host kvm", "kvm.run", LD_LIBRARY_PATH=str(cloud.folder / "broken"))
    assert ran.returncode == 0 and "web" in cloud.sees("vm", vm), ran.stderr
    (agent,) = cloud.agents("kvm")
    mapped = {each.path for each in agent.memory_maps() if ".so" in each.path}
    assert mapped and all(path.startswith(str(cloud.folder / "kvm")) for path in mapped)
    code = next((cloud.folder / "kvm").glob("code-*"))
    sources = [path for path in (code / "rollcall/agent/machines").rglob("*.py") if path.stem != "ceph_probe"]
    modules = [".".join(path.relative_to(code).with_suffix("").parts) for path in sources]
    script = f"import sys; sys.path.insert(0, {str(code)!r}); import {', '.join(modules)}"
    assert cloud.run(sys.executable, "-IS", "-c", script).stderr == ""


def test_the_bundles_own_python_runs_an_agent_and_is_started_once(cloud):
    line = "--dir own --host own --bundled-python"
    assert "Started" in cloud.install(line).stdout and cloud.sees("vm", "on-own")
    (agent,) = cloud.agents("own")
    assert agent.exe().startswith(str(cloud.folder / "own/python-"))
    assert "Already running" in cloud.install(line).stdout
    assert cloud.install("--dir own --host own --stop").returncode == 0 and not cloud.agents("own")


def test_the_unpacker_keeps_to_an_old_python():
    tree = ast.parse((build.HERE / "unpack.py").read_text(), feature_version=(3, 6))
    notes = [getattr(node, name, None) for node in ast.walk(tree) for name in ("annotation", "returns")]
    assert not any(isinstance(note, ast.Subscript | ast.BinOp) for note in notes)


def test_a_host_without_the_python_or_a_whole_file_is_refused(cloud):
    assert "needs Python 3.6" in cloud.install("--dir none --host h3", ROLLCALL_PYTHON="false").stderr
    data = (cloud.folder / "agent.run").read_bytes()
    (cloud.folder / "cut.run").write_bytes(data[:-1000])
    assert "not whole" in cloud.install("--dir none --host h3", "cut.run").stderr
    assert not (cloud.folder / "none").exists()
    (cloud.folder / "bad.run").write_bytes(data[:3_000_000] + bytes(100) + data[3_000_100:])
    assert "damaged" in cloud.install("--dir none --host h3", "bad.run").stderr
    assert cloud.install("--dir none --host h3").returncode == 0
    cloud.sees("vm", "on-h3")


@pytest.mark.parametrize(
    ("options", "cause"),
    [("", "--roster"), ("--add s toaster r1", "toaster")],
)
def test_a_bundle_that_could_not_start_every_host_is_not_made(cloud, options, cause):
    assert cause in cloud.rollcall(f"enroll bundle {options} --out no.run").stderr
    assert not (cloud.folder / "no.run").exists()


def test_the_service_is_restarted_only_after_a_change(cloud, tmp_path, monkeypatch):
    (tmp_path / "systemctl").write_text(f'#!/bin/sh\necho "$1" >> {tmp_path}/calls\n')
    (tmp_path / "systemctl").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(install, "STATE", tmp_path / "state")
    monkeypatch.setattr(install, "UNIT", tmp_path / install.UNIT.name)
    manifest = zipfile.Path(cloud.folder / "agent.run", "manifest.json").read_bytes()
    for _ in range(2):
        install.main(manifest, Path("/opt/code"), ["service"], background=False, stop=False)
    assert (tmp_path / "calls").read_text().split() == ["daemon-reload", "enable", "restart", "enable", "is-active"]
    unit = install.UNIT.read_text()
    assert f"-IS /opt/code {tmp_path}/state/agent.toml\n" in unit and "KillMode=process" in unit


@pytest.mark.skipif(not ANSIBLE, reason="needs ansible-core")
def test_the_playbook_starts_every_host_and_changes_nothing_the_second_time(cloud):
    hosts = {name: {"rollcall_dir": str(cloud.folder / "by ansible" / name)} for name in ("a1", "a2", "third")}
    hosts["third"]["rollcall_host"] = "service"
    shared = {"ansible_connection": "local", "rollcall_bundle": str(cloud.folder / "agent.run")}
    (cloud.folder / "inventory.json").write_text(json.dumps({"all": {"hosts": hosts, "vars": shared}}))
    for changed in (1, 0):
        home = {"ANSIBLE_HOME": str(cloud.folder / "ansible"), "ANSIBLE_REMOTE_TMP": str(cloud.folder / "ansible")}
        ran = cloud.run(ANSIBLE, "-i", "inventory.json", PLAYBOOK, LC_ALL="C.UTF-8", **home)
        assert ran.returncode == 0 and ran.stdout.count(f"changed={changed}") == 3, ran.stdout + ran.stderr
    for host in ("a1", "a2", "service"):
        cloud.sees("vm", f"on-{host}")


def test_a_revoked_bundle_enrols_nobody(cloud):
    made = cloud.rollcall("enroll bundle --add late hypervisor r1 --template sources.toml --out leaked.run")
    assert made.returncode == cloud.rollcall("revoke --token leaked.run").returncode == 0
    assert "revoked" in cloud.install("--dir leaked --host late", "leaked.run").stderr and not cloud.agents("leaked")


def test_a_host_whose_bundle_was_revoked_comes_back_with_a_new_one(tmp_path):
    def status():
        return json.loads(cloud.rollcall("hosts --json").stdout or "[{}]")[0].get("status")

    with with_bundle(tmp_path) as cloud, running(cloud):
        assert cloud.rollcall("rebuild").returncode == cloud.install("--dir d --host h1").returncode == 0
        cloud.sees("vm", "on-h1")
        assert cloud.rollcall("revoke --token agent.run").returncode == 0
        eventually(lambda: status() == "silent", 60)
        assert cloud.rollcall("enroll bundle --roster hosts.csv --template sources.toml --out new.run").returncode == 0
        assert "Started: h1" in cloud.install("--dir d --host h1", "new.run").stdout
        eventually(lambda: status() == "covered", 60)


def test_a_new_bundle_replaces_a_certificate_whose_revocation_only_the_store_knows(tmp_path):
    """While the store is down it upgrades the agent all the same, and says what it could not do."""

    def succeeds(line):
        ran = cloud.rollcall(line)
        assert ran.returncode == 0, ran.stderr

    def install(bundle, options=""):
        ran = cloud.install(f"--dir d --host h1 {options}", bundle)
        assert ran.returncode == 0, ran.stderr
        return ran.stdout

    with with_bundle(tmp_path) as cloud:
        with running(cloud):
            succeeds("rebuild")
            install("agent.run")
            cloud.sees("vm", "on-h1")
            install("agent.run", "--stop")
            succeeds("enroll client elsewhere --role operate --signing-key --out elsewhere")
            succeeds("revoke --token agent.run --config elsewhere/client.toml")
        succeeds("enroll bundle --roster hosts.csv --template sources.toml --out new.run")
        first, second = install("new.run"), install("new.run")
        assert "Started: h1" in first and "Already running: h1" in second
        install("new.run", "--stop")  # Or a gateway would tell it of the revocation.
        with running(cloud):
            install("new.run")
            eventually(lambda: '"covered"' in cloud.rollcall("hosts --json").stdout, 60)
        assert "keeps its certificate" in first and "keeps its certificate" not in install("new.run")


def test_a_leaked_signing_key_is_replaced_by_the_steps_that_the_command_prints(tmp_path):
    def succeeds(line):
        ran = cloud.rollcall(line)
        assert ran.returncode == 0, ran.stderr

    def host():
        return json.loads(cloud.rollcall("hosts --json --config new/client.toml").stdout or "[{}]")[0]

    with with_bundle(tmp_path) as cloud:
        with running(cloud):
            succeeds("rebuild")
            assert cloud.install("--dir d --host h1").returncode == 0
            cloud.sees("vm", "on-h1")
        succeeds("enroll signing-key")
        for number in range(3):
            shutil.copy(
                tmp_path / "rollcall-site/authority/operator.pub",
                cloud.site.server_config(number).parent / "credentials",
            )
        succeeds("enroll client new --role operate --signing-key --out new")
        with running(cloud):
            assert "did not sign" in cloud.rollcall("epoch advance").stderr
            assert "did not sign" in cloud.install("--dir d --host h2").stderr
            succeeds("epoch renew --config new/client.toml")
            succeeds("enroll bundle --roster hosts.csv --template sources.toml --out new.run")
            assert "Started: h1" in cloud.install("--dir d --host h1", "new.run").stdout
            trusted = (tmp_path / "d/hosts/h1/credentials/operator.pub").read_text()
            assert trusted == (tmp_path / "new/credentials/operator.pub").read_text()
            succeeds("epoch advance --config new/client.toml")
            eventually(lambda: host().get("status") == "covered", 60)
