"""Real replicas and agents over a generated estate, as in a drill, but driven step by step by the caller."""

import asyncio
import contextlib
import json
import os
import time
from dataclasses import dataclass
from pathlib import Path

import psutil
from msgspec.structs import replace

from rollcall.client import Client, rebuild
from rollcall.common import config
from rollcall.drill import generate, sizing, stage
from rollcall.drill.estate import Estate
from rollcall.drill.events import ReplicaFault
from rollcall.drill.files import SiteFiles
from rollcall.drill.janitor import Janitor
from rollcall.drill.replicas import Replicas, free_addresses
from rollcall.drill.site import Site
from rollcall.model.errors import Unavailable
from rollcall.replica.server import layout

PATIENCE_S = 180


def until(condition, what, limit_s=PATIENCE_S):
    """The first true value of `condition`. A store without a quorum counts as not yet."""
    deadline = time.monotonic() + limit_s
    while True:
        with contextlib.suppress(Unavailable):
            if value := condition():
                return value
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {limit_s} s for {what}")
        time.sleep(0.05)


def write_estate(folder, preset, seed, scale=1.0):
    """A generated estate in which nothing happens by itself."""
    generate.write(folder, preset, seed, scale, "quiet")
    write_events(folder, [])
    return folder


def write_events(folder, events):
    (folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))


@dataclass
class Rig:
    estate: Estate
    janitor: Janitor
    cluster: layout.Site
    replicas: Replicas
    site: Site
    client: Client
    logs: Path

    def rebuild(self):
        return rebuild.rebuild(self.client, self.estate.backup, timeout_s=PATIENCE_S)

    def fault(self, name, replica, disk="keep"):
        asyncio.run(self.replicas.play(ReplicaFault(0, 0, name, replica, disk=disk), leader=-1))

    def at(self, replica, timeout_s=20):
        """A client that asks only this replica."""
        return self.client.only(self.cluster.replicas[replica].api, timeout_s)

    def roles(self):
        """The replicas, leader first, once all of them follow it."""

        def agreed():
            views = [self.view(number) for number in range(len(self.cluster.replicas))]
            one_leader = all(view.serving and view.leader == views[0].leader for view in views)
            return one_leader and sorted(range(len(views)), key=lambda number: number != views[0].leader)

        return until(agreed, "every replica to follow one leader")

    def view(self, replica):
        with self.at(replica) as client:
            return client.replica()

    def command(self, *arguments):
        """Runs the CLI as the operator. Returns its exit code and all that it printed."""
        environment = os.environ | {"ROLLCALL_CONFIG": str(self.cluster.client_config())}
        code, out, err = self.janitor.run("rollcall", list(arguments), PATIENCE_S, env=environment)
        return code, out + err

    def data(self, replica):
        return config.load(self.cluster.server_config(replica), config.ServerConfig).data

    def processes(self, replica):
        """The replica's supervisor and all below it."""
        wanted = str(self.cluster.server_config(replica))
        for child in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if wanted in child.cmdline():
                    return [child, *child.children(recursive=True)]
        return []

    def memory_mib(self, replica):
        """Resident, by process name. A short-lived fork shares its parent's pages, so it is left out."""
        sizes = {}
        if processes := self.processes(replica):
            for process in processes:
                with contextlib.suppress(psutil.Error):
                    if process.ppid() == processes[0].pid:
                        sizes[process.name()] = sizes.get(process.name(), 0) + process.memory_info().rss / 2**20
        return sizes

    def log(self, replica):
        return (self.logs / f"replica-{replica}.log").read_text()


@contextlib.contextmanager
def running(folder, logs, *, replicas=3, agents_per_process=100, gateways=None):
    """Yields once every agent is connected. No rebuild has been ordered."""
    estate = Estate(folder, replicas)
    logs.mkdir(parents=True, exist_ok=True)
    with free_addresses(replicas) as addresses, Janitor() as janitor:
        gateways = gateways or sizing.gateways_per_replica(len(estate.hosts), replicas)
        cluster = layout.init(janitor.folder / "store", addresses, gateways=gateways)
        files = SiteFiles(janitor.folder / "site")
        old = stage.old_controller(estate, cluster.authority)
        # A drill's agents give way to all other work, which on a busy machine would be one more fault.
        plan = replace(stage.write_site(estate, files, cluster, old, agents_per_process), niceness=0)
        files.write_plan(plan)
        site = Site(janitor, files, plan)
        servers = Replicas(janitor, {number: cluster.server_config(number) for number in range(replicas)}, logs)
        try:
            with Client.from_file(cluster.client_config(), timeout_s=60) as client:
                asyncio.run(servers.start(partitionable=False))
                until(lambda: client.status(allow_stale=False), "a quorum")
                asyncio.run(site.start())
                until(lambda: not site.unconnected(), "the agents to connect")
                yield Rig(estate, janitor, cluster, servers, site, client, logs)
        finally:
            servers.stop()
            files.copy_logs(logs / "agents.log")
