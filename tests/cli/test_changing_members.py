"""`rollcall replicas`, against real servers, a real gateway and real agents, while clients read and provision."""

import asyncio
import shutil
import threading
import uuid
from contextlib import contextmanager

import psutil
import pytest

from rollcall.agent.driver import Agent
from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from rollcall.common import config
from rollcall.common.net.directory import Directory
from rollcall.model import requests
from rollcall.model.errors import Forbidden
from rollcall.model.replicas import Addresses
from rollcall.model.signed import Admission, Removal, sign
from rollcall.replica.server import layout
from tests.agent.fakes import row
from tests.api.scripted import eventually
from tests.cli import test_real_cluster
from tests.cli.test_real_cluster import ROLLCALL


class Cluster(test_real_cluster.Cluster):
    """The agent of h2 uses a gateway with a machine of its own."""

    def __init__(self, folder):
        super().__init__(folder)
        for host, machine in self.machines.items():
            roomy = row("hosts", host=host, kind="hypervisor", rack="r1", vcpus=100_000, ram_mb=65536)
            machine.rows = {each for each in machine.rows if each[0] != "hosts"} | {("hosts", roomy)}
        self.host, port = config.split_address(self.site.replicas[0].api)
        gateway = f"{self.host}:{port + 9}"
        self.gateway = self.site.write_gateway(folder / "gateway", "g", gateway, processes=1)
        self.agents = {
            "h1": self.site.write_agent(folder / "h1", "h1"),
            "h2": self.site.write_agent(folder / "h2", "h2", [gateway]),
        }

    async def _run_agents(self):
        machines = self.machines
        agents = [Agent(config.load(self.agents[h], config.AgentConfig), machines[h], machines[h]) for h in machines]
        for agent, machine in zip(agents, machines.values(), strict=True):
            machine.told = None
            agent.start()
        await asyncio.to_thread(self._stopping.wait)
        for agent in agents:
            agent.kill()

    def __enter__(self):
        self.start_gateway()
        return super().__enter__()

    def start_gateway(self):
        with (self.folder / "gateway.log").open("a") as log:
            command = [*ROLLCALL, "gateway", "--config", self.gateway]
            self.servers["gateway"] = psutil.Popen(command, stderr=log, start_new_session=True)

    def restart_agents(self):
        self._stopping.set()
        self._agents.join()
        self._stopping, self._agents = (
            threading.Event(),
            threading.Thread(target=asyncio.run, args=[self._run_agents()]),
        )
        self._agents.start()

    def rebuild(self):
        with self.client() as client:
            eventually(lambda: client.status(allow_stale=False).gateways == 4, 60)
        self.run("rebuild --backup backup --timeout 60")
        self.await_agents()
        self.run("roster confirm backup/hosts.csv")
        self.run("subnet add large --network large --cidr 10.64.0.0/16 --rack r1")

    def await_agents(self):
        with self.client() as client:
            eventually(lambda: client.status(allow_stale=False).hosts.get("covered") == 2, 60)

    def change(self, line):
        """Returns the new replicas' numbers, once they vote."""
        numbers = self.json(f"replicas {line} --gateways 1")["replicas"]
        for number in numbers:
            self.start(number)
        self.run("replicas wait --timeout 60")
        return numbers

    def voters(self):
        return [each["replica"] for each in self.json("replicas wait")["members"] if each["role"] == "voter"]


class Load:
    """One client that provisions, and reads what was acknowledged, from before the first change to after the last."""

    def __init__(self, path, names_vms=True):
        self.path, self.names_vms, self.ending = path, names_vms, False
        self.outcomes, self.wrong = {}, []

    async def run(self):
        async with AsyncClient.from_file(self.path, timeout_s=60) as client:
            await asyncio.gather(self._provision(client), self._read(client))

    async def _provision(self, client):
        while True:
            id, era = str(uuid.uuid4()), (await client.status(allow_stale=False)).era
            vm = id if self.names_vms else ""
            wanted = requests.Provision(request=f"{era}-{id}", vm=vm, vcpus=1, ram_mb=1, subnet="large")
            while (result := await client.provision(wanted)).outcome == "uncertain":
                if (await client.status(allow_stale=False)).era != era:
                    break  # It was open through a power cut, so it now waits for the dark host.
            self.outcomes[vm or result.vm] = result
            if self.ending:
                return
            await asyncio.sleep(0.3)

    async def _read(self, client):
        while not self.ending:
            for vm in self.created()[-3:]:
                if (reading := await client.read(requests.Ref(kind="vm", id=vm))).state not in ("live", "unknown"):
                    self.wrong.append(reading)
            await asyncio.sleep(0.01)

    def created(self):
        return [vm for vm, result in list(self.outcomes.items()) if result.outcome == "created"]

    def goes_on(self):
        before = len(self.created())
        eventually(lambda: len(self.created()) > before, 60)


@contextmanager
def loaded(cluster, power_cuts=0, **how):
    """Each power cut may leave one request open, and nothing else may."""
    load, failures = Load(cluster.site.client_config("provision"), **how), []

    def run():
        try:
            asyncio.run(load.run())
        except Exception as error:
            failures.append(error)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield load
    finally:
        load.ending = True
        thread.join()
        assert not failures and not load.wrong
    assert sum(result.outcome == "uncertain" for result in load.outcomes.values()) <= power_cuts
    made = [rows for machine in cluster.machines.values() for action, rows in machine.acts if action == "create"]
    assert len({rows["ips"][0][:2] for rows in made}) == len(made), "an address was given twice"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as running:
        running.rebuild()
        yield running


def test_three_grow_to_five_and_all_three_are_moved_or_removed_under_load(cluster):
    host = cluster.host
    with loaded(cluster) as load:
        load.goes_on()
        assert cluster.change(f"add --host {host} --host {host}") == [3, 4]
        assert cluster.voters() == [0, 1, 2, 3, 4]
        assert "5 of 5 working; 2 more can fail" in cluster.run("status")
        load.goes_on()
        leader = cluster.json("status")["replica"]["leader"]
        moved = leader if leader < 3 else 0
        assert cluster.change(f"replace {moved} --host {host} --zone east") == [5]
        load.goes_on()
        others = [number for number in range(3) if number != moved]
        cluster.stop(moved, others[0])
        cluster.run(f"replicas remove {others[0]} {others[1]}")
        assert cluster.voters() == [3, 4, 5]
        load.goes_on()
        cluster.stop(others[1])
        load.goes_on()

    # No address in any config file of a client, an agent or the gateway leads anywhere now.
    cluster.stop("gateway", 3, 4, 5)
    cluster.restart_agents()
    cluster.start_gateway()
    for number in (3, 4, 5):
        cluster.start(number)
    cluster.await_agents()
    with Client.from_file(cluster.site.client_config("provision"), timeout_s=60) as client:
        assert {client.read(requests.Ref(kind="vm", id=vm)).state for vm in load.created()} == {"live"}
    assert len({load.outcomes[vm].ip for vm in load.created()}) == len(load.created())
    assert sum(len(machine.acts) for machine in cluster.machines.values()) == len(load.created())
    findings = cluster.json("doctor")
    assert [each["detail"] for each in findings if each["check"] == "members"] == ["3 voters"]
    assert sum(each["check"] == "replica" for each in findings) == 3


def test_old_copies_of_the_first_replicas_start_no_second_cluster(cluster):
    data = [cluster.site.server_config(number).parent / "data" for number in range(3)]
    cluster.stop(0, 1, 2)
    for number, folder in enumerate(data):
        shutil.copytree(folder, folder.with_name("copy"), ignore=shutil.ignore_patterns("*.sock"))
        cluster.start(number)
    cluster.run("replicas wait")
    assert cluster.change(f"replace 2 --host {cluster.host}") == [3]
    cluster.stop(0, 1, 2, 3)
    for number, folder in enumerate(data):
        shutil.rmtree(folder)
        folder.with_name("copy").rename(folder)
        cluster.start(number)

    def waiting_for(number):
        with cluster.client().only(cluster.site.replicas[number].api, 60) as one:
            return one.replica().waiting_for

    eventually(lambda: waiting_for(0).startswith("replica 3.") and "was removed" in waiting_for(2), 60)
    cluster.start(3)
    assert cluster.voters() == [0, 1, 3]


def test_a_change_that_cannot_finish_is_shown_and_can_be_taken_back(cluster):
    assert "at least 3 voters" in cluster.json("replicas remove 1", code=3)["message"]
    assert "no replica 9" in cluster.json("replicas remove 9", code=2)["message"]
    port = config.split_address(cluster.site.replicas[1].api)[1]
    assert "has the address" in cluster.json(f"replicas add --host {cluster.host} --port {port}", code=2)["message"]
    forged = sign(Admission(7, Addresses.on(cluster.host, 1)), layout.pki.Authority.create().operator_key)
    with cluster.client() as client, pytest.raises(Forbidden):
        client.change_members([forged])

    in_the_way = cluster.site.server_config(1).parent / "credentials/members.new"
    eventually(lambda: "3 of 3 working" in cluster.run("status"), 60)
    in_the_way.mkdir()
    assert "replica 1 to be able to write" in cluster.json(f"replicas add --host {cluster.host}", code=3)["message"]
    in_the_way.rmdir()

    assert cluster.json(f"replicas add --host {cluster.host}")["replicas"] == [3]
    assert "replica 3 to start" in cluster.json("replicas wait --timeout 0", code=6)["message"]
    eventually(lambda: "replica 3 to start" in cluster.run("status"))
    assert {each["result"] for each in cluster.json("doctor") if each["check"] == "members"} == {"warning"}
    assert "3 of 3 working" in cluster.run("status")
    assert "no longer needed: 3" in cluster.run("replicas remove 3")
    cluster.run("enroll replica 3 --out again", code=2)
    assert cluster.json(f"replicas add --host {cluster.host}")["replicas"] == [4]


def test_a_newcomers_folder_can_be_made_again_after_the_signing_key_was_replaced(tmp_path):
    site = layout.init(tmp_path / "site")
    site.changes.learn([sign(Admission(3, Addresses.on("new"), "east"), site.authority.operator_key)])
    layout.succession.replace_operator_key(tmp_path / "site/authority")
    layout.Site.load(tmp_path / "site").write_replica(tmp_path / "again", 3)
    assert Directory(tmp_path / "again/credentials").admitted == {3: Addresses.on("new")}


def test_the_directory_needs_the_operators_signature_but_no_order(tmp_path):
    site = layout.init(tmp_path / "site")
    key, credentials = site.authority.operator_key, site.client_config().parent / "credentials"
    first, second, third = (each.api for each in site.replicas)
    said = [Admission(3, Addresses.on("d")), Removal(3, Addresses.on("d")), Removal(0, site.replicas[0])]
    said += [Admission(4, site.replicas[0]), Removal(1, site.replicas[1]), Admission(5, Addresses.on("f"))]
    assert not Directory(credentials).learn(
        [sign(Removal(2, site.replicas[2]), layout.pki.Authority.create().operator_key)]
    )
    for document in reversed(said):
        assert Directory(credentials).learn([sign(document, key)])
    with Client.from_file(site.client_config()) as client:
        assert client.config.servers == [first, third, "f:7400"]
        assert client.only(second).config.servers == [second]
