"""The commands of the manual, against real `rollcall server` processes and real agents on fake machines."""

import asyncio
import json
import os
import shlex
import signal
import subprocess
import sys
import threading

import psutil
import pytest
import uvloop

from rollcall.agent.driver import Agent
from rollcall.client import Client
from rollcall.common import config
from rollcall.model import requests
from rollcall.model.errors import Forbidden, Unavailable
from tests import live
from tests.agent.fakes import Machine, row
from tests.api.scripted import eventually, make_site

ROLLCALL = [sys.executable, "-m", "rollcall"]
HOSTS = "host,kind,rack,vcpus,ram_mb\nh1,hypervisor,r1,64,65536\nh2,hypervisor,r1,64,65536\ndark,hypervisor,r2,8,8192\n"
SUBNETS = "subnet,network,cidr,racks,registrar\nnear,n,10.0.0.0/24,r1,\nwide,n,10.1.0.0/24,,\n"


def machine(host, *vms):
    made = Machine(host, {"vms": [row("vms", vm=vm, host=host, vcpus=1, ram_mb=512, power="running") for vm in vms]})
    made.rows = {each for each in made.rows if each[0] != "hosts"}
    made.rows.add(("hosts", row("hosts", host=host, kind="hypervisor", rack="r1", vcpus=64, ram_mb=65536)))
    made.rows.add(("subnets", row("subnets", subnet="near", network="n", cidr="10.0.0.0/24", racks="r1")))
    return made


class Cluster:
    def __init__(self, folder):
        self.folder, self.site = folder, make_site(folder / "site", gateways=1)
        self.machines = {"h1": machine("h1", "web", "split"), "h2": machine("h2", "split")}
        self.servers, self._stopping = {}, threading.Event()
        self._agents = threading.Thread(target=lambda: uvloop.run(self._run_agents()))
        (folder / "backup").mkdir()
        (folder / "backup/hosts.csv").write_text(HOSTS)
        (folder / "backup/subnets.csv").write_text(SUBNETS)

    async def _run_agents(self):
        agents = []
        for host, each in self.machines.items():
            agents.append(
                Agent(config.load(self.site.write_agent(self.folder / host, host), config.AgentConfig), each, each)
            )
            agents[-1].start()
        await asyncio.to_thread(self._stopping.wait)
        for agent in agents:
            agent.kill()

    def __enter__(self):
        for number in range(3):
            self.start(number)
        self._agents.start()
        return self

    def __exit__(self, *_):
        self._stopping.set()
        self._agents.join()
        self.stop(*self.servers)

    def stop(self, *names):
        """Returns once all their processes have let go of the disks and the ports."""
        servers = [self.servers.pop(name) for name in names]
        live.send(servers)
        for server in servers:
            live.end(server)

    def start(self, number):
        with (self.folder / f"replica-{number}.log").open("a") as log:
            command = [*ROLLCALL, "server", "--config", self.site.server_config(number)]
            self.servers[number] = psutil.Popen(command, stderr=log, start_new_session=True)

    def restart(self, number):
        self.servers[number].terminate()
        self.servers[number].wait()
        self.start(number)

    def run(self, line, code=0):
        environment = os.environ | {"ROLLCALL_CONFIG": str(self.site.client_config()), "ROLLCALL_SITE": "site"}
        ran = subprocess.run(
            [*ROLLCALL, *shlex.split(line)], cwd=self.folder, env=environment, input="", capture_output=True, text=True
        )
        assert ran.returncode == code, ran.stdout + ran.stderr
        return ran.stdout

    def json(self, line, code=0):
        return json.loads(self.run(f"{line} --json", code))

    def client(self):
        return Client.from_file(self.site.client_config(), timeout_s=60)

    def rebuild(self):
        with self.client() as client:
            eventually(lambda: client.status(allow_stale=False).gateways == 3, 60)
        self.run("rebuild --backup backup --timeout 60")
        eventually(lambda: self.json("status")["hosts"].get("covered") == 2, 60)


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as running:
        running.rebuild()
        yield running


def test_an_operator_goes_from_the_rebuild_to_a_complete_cloud(cluster):
    generation = cluster.json("status")["generation"]
    assert cluster.json("rebuild --backup backup")["generation"] == generation
    cluster.run("doctor --backup backup")
    assert cluster.json("get vm web")["state"] == "live"
    assert cluster.json("explain vm split")["reading"]["reason"] == "conflict"
    assert "roster confirm" in cluster.json("provision --subnet near --vcpus 1 --ram-mb 512", 3)["problem"]["next_step"]
    cluster.run("roster confirm backup/hosts.csv")
    assert cluster.json("provision --subnet near --vcpus 1 --ram-mb 512")["ip"].startswith("10.0.0.")
    assert cluster.json("provision --subnet wide --vcpus 1 --ram-mb 512", code=3)["outcome"] == "refused"
    with_no_era = cluster.json("provision --subnet near --vcpus 1 --ram-mb 512 --request order-76", code=2)
    assert with_no_era["code"] == "request-id-has-no-era" and "rollcall request-id" in with_no_era["next_step"]
    order = f"provision --subnet near --vcpus 1 --request {cluster.json('status')['era']}-order-77 --ram-mb"
    made = cluster.json(f"{order} 512")
    assert cluster.json(f"{order} 1024", code=2)["code"] == "request-reused"
    assert cluster.json(f"{order} 512") == made
    assert [record["kind"] for record in cluster.json("audit") if "order-77" in record["why"]] == ["provision"]
    assert [record["kind"] for record in cluster.json("audit --limit 1")] == ["provision"]

    cluster.run("attest --rack r2 --why 'breakers are off'")
    cluster.run("provision --subnet wide --vcpus 1 --ram-mb 512")

    def offered():
        return [line for item in cluster.json("queue") for line in item["commands"] if "resolve vm split" in line]

    gently, keep_h1 = (line for line in eventually(offered, 90) if "--keep h1" in line)
    assert "--reversible" in gently
    plan = cluster.json(keep_h1.removeprefix("rollcall "))["file"]
    cluster.run(f"approve {plan} --yes")
    assert cluster.json(f"apply {plan}")["state"] == cluster.json(f"apply {plan}")["state"] == "done"
    changes = [(host, act) for host, each in cluster.machines.items() for act, _ in each.acts if act != "create"]
    assert changes == [("h2", "stop"), ("h2", "delete")]
    cluster.run("call")
    assert cluster.json("get vm split")["host"] == "h1"
    assert cluster.json("status")["cloud"] == "open"  # An attested host has still not answered.
    cluster.run("retire --host dark")
    assert cluster.json("call")["cloud"] == "complete"
    assert "breakers are off" in cluster.run("audit")


def test_one_plan_ends_a_class_of_conflicts_and_a_cursor_does_not_see_it(tmp_path):
    cluster, names = Cluster(tmp_path), [f"twin-{number:02}" for number in range(60)]
    for host, power in (("h1", "running"), ("h2", "stopped")):
        copies = (row("vms", vm=name, host=host, vcpus=0, ram_mb=0, power=power) for name in names)
        cluster.machines[host].rows.update(("vms", each) for each in copies)
    with cluster:
        cluster.rebuild()
        eventually(lambda: "have a stopped copy on another: 60" in cluster.run("queue"), 90)
        eventually(lambda: "VM split is on 2 hosts" in cluster.run("queue"), 90)
        assert "page 1 of 2. Next: rollcall queue --like stopped-duplicates --page 2" in cluster.run(
            "queue --like stopped-duplicates"
        )
        assert sum(item["cause"] == "conflict" for item in cluster.json("queue")) == 61
        assert len({r["id"] for r in cluster.json("list vm --all")["readings"]}) == 62
        pages = [cluster.json("list vm --state conflict --limit 25 --cursor start")]

        assert "delete a stopped VM, 60 times" in cluster.run("plan conflicts stopped-duplicates")
        assert "delete a stopped VM, 60 times" in cluster.run("approve plan.json --count 60")
        assert cluster.json("apply plan.json")["done"] == 60
        assert [(host, len(each.acts)) for host, each in cluster.machines.items()] == [("h1", 0), ("h2", 60)]
        cluster.run("call")
        assert [r["id"] for r in cluster.json("list vm --state conflict --all")["readings"]] == ["split"]

        while cursor := pages[-1]["next"]:
            pages.append(cluster.json(f"list vm --state conflict --limit 25 --cursor {cursor}"))
        assert sorted(r["id"] for page in pages for r in page["readings"]) == ["split", *names]
        assert {r["reason"] for page in pages for r in page["readings"]} == {"conflict"}


def test_a_step_of_a_class_plan_lapses_if_its_copy_has_started_since(tmp_path):
    cluster = Cluster(tmp_path)
    running, stopped = (
        {host: ("vms", row("vms", vm="twin", host=host, power=power)) for host in cluster.machines}
        for power in ("running", "stopped")
    )
    cluster.machines["h1"].rows.add(running["h1"])
    cluster.machines["h2"].rows.add(stopped["h2"])
    with cluster:
        cluster.rebuild()
        eventually(lambda: "VM twin is on 2 hosts" in cluster.run("queue"), 90)
        cluster.run("plan conflicts stopped-duplicates")
        cluster.run("approve plan.json --yes")
        cluster.machines["h2"].change({"vms": [stopped["h2"][1]]}, {"vms": [running["h2"][1]]})
        assert cluster.json("apply plan.json", 1)["state"] == "failed"
        assert not cluster.machines["h2"].acts


def test_a_backup_is_replaced_only_when_the_operator_says_so(cluster):
    (cluster.folder / "backup/hosts.csv").write_text(HOSTS.replace("dark", "other"))
    (cluster.folder / "backup/epoch.txt").write_text(str(2**40))
    assert "--replace-backup" in cluster.run("rebuild --backup backup --json", code=3)
    assert cluster.json("rebuild --backup backup --replace-backup")["generation"] > 2**40
    assert [host["host"] for host in cluster.json("hosts")] == ["h1", "h2", "other"]


def test_a_revoked_client_is_refused_by_every_replica_and_audited(cluster):
    serial = cluster.json("enroll client leaver --role read --out leaver")["serial"]
    cluster.run("status --config leaver/client.toml")
    cluster.run(f"revoke {serial}")
    client = Client.from_file(cluster.folder / "leaver/client.toml")
    for server in client.config.servers:
        with client.only(server) as one, pytest.raises(Forbidden, match="revoked"):
            one.read(requests.Ref(kind="vm", id="web"))
    eventually(lambda: "leaver" in cluster.run("audit --kind turned-away"))


def test_a_join_token_works_against_a_running_server(cluster):
    (cluster.folder / "token").write_text(cluster.run("enroll token --host new"))
    assert cluster.json("enroll join --token-file token --host new --out new")["role"] == "agent"
    (cluster.folder / "other").write_text(cluster.run("enroll token --host new"))
    cluster.run("revoke --token token")
    assert cluster.json("enroll join --token-file token --out new", code=4)["code"] == "revoked-token"
    cluster.run("enroll join --token-file other --out new")


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_client_carries_on_when_its_replica_the_leader_stops(cluster, number):
    with cluster.client() as client:
        leader = client.status(allow_stale=False).replica.leader
        client.preferred = client.config.servers[leader]
        id = client.new_request_id()
        os.killpg(cluster.servers[leader].pid, number)
        wanted = requests.Provision(request=id, vm="new", vcpus=1, ram_mb=512, subnet="near")
        assert client.read(requests.Ref(kind="vm", id="new")).state != "live"
        first = client.provision(wanted)  # The agents may have lost their gateway, so a refusal is a right answer.
        assert first.outcome in ("created", "refused") and client.provision(wanted).outcome == first.outcome
    created = [act for each in cluster.machines.values() for act, _ in each.acts]
    assert created == ["create"] * (first.outcome == "created")


def test_without_a_quorum_status_is_stale_and_reads_are_unavailable(cluster):
    cluster.stop(1, 2)
    assert cluster.run("status", code=5).startswith("STALE")
    with Client.from_file(cluster.site.client_config(), timeout_s=2) as client, pytest.raises(Unavailable):
        client.read(requests.Ref(kind="vm", id="web"))
    for number in (1, 2):
        cluster.start(number)
    eventually(lambda: cluster.json("get vm web")["state"] == "live", 60)


def test_doctor_warns_of_a_renewed_certificate_until_the_server_is_restarted(tmp_path):
    cluster = Cluster(tmp_path)
    credentials, address = cluster.site.server_config(0).parent / "credentials", cluster.site.replicas[0].api

    def result():
        ran = subprocess.run(
            [*ROLLCALL, "doctor", "--json", "--config", cluster.site.client_config()], capture_output=True
        )
        found = {(each["check"], each["subject"]): each["result"] for each in json.loads(ran.stdout)}
        return found.get(("certificate", address))

    cluster.site.authority.issue(credentials, "replica", "0", days=10)
    with cluster:
        assert eventually(result, 60) == "warning"
        cluster.site.authority.issue(credentials, "replica", "0")
        assert eventually(result, 60) == "warning"
        cluster.restart(0)
        assert eventually(result, 60) == "ok"
