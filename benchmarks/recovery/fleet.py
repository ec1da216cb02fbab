"""The simulated machines' agents, many to a process. They are real, and join from the bundle as `sh agent.run` does."""

import asyncio
import gc
import os
import threading
import time
import zipfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import get_context

import msgspec
import uvloop

from benchmarks.recovery import daemons
from benchmarks.recovery.machines import Hypervisor, StorageNode
from benchmarks.recovery.switches import Firewalls, NetworkNode, OvsHypervisor
from rollcall.agent.bundle import install
from rollcall.agent.bundle.manifest import Manifest
from rollcall.agent.driver import Agent, Savers
from rollcall.agent.machines import deltas, settings
from rollcall.agent.machines.network import default_dns, extensions
from rollcall.common import config, logs

AGENTS_PER_PROCESS = 350


class Fleet:
    def __init__(self, estate, folder, database_socket):
        """The machines exist after `wait`. None has an agent before `run`, and the dark ones never do."""
        hosts, context = estate.lit + estate.storage + estate.network_nodes, get_context("fork")
        count = -(-len(hosts) // AGENTS_PER_PROCESS)
        vms = defaultdict(list)
        for vm in estate.vms:
            for host in (vm.host, vm.volume.node) if vm.volume else (vm.host,):
                vms[host].append(vm)
        self.processes, self._pipes = [], []
        for number in range(count):
            ours, theirs = context.Pipe()
            share = {host: vms[host] for host in hosts[number::count]}
            arguments = estate, share, folder, database_socket, theirs
            self.processes.append(context.Process(target=_live, args=arguments, daemon=True))
            self.processes[-1].start()
            self._pipes.append(ours)
            theirs.close()

    def run(self, bundle):
        for pipe in self._pipes:
            pipe.send(bundle)
        self.wait()

    def wait(self):
        for pipe in self._pipes:
            pipe.recv()


def _live(estate, share, folder, database_socket, pipe):
    os.setsid()
    os.dup2(os.open(folder / "logs/fleet.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    logs.setup("agent")
    machines = dict(_simulated(estate, share, folder))
    deltas.LARGE_ROWS = 0  # Comparing an unchanged scan row by row would take four cores at Larkspur's size.
    # Each scan would read the settings of the lab's one neutron, which took ten cores at that size.
    default_dns.servers = extensions.loaded = lambda running: ""
    gc.freeze()
    gc.set_threshold(20_000, 10, 100)
    pipe.send("made")
    with zipfile.ZipFile(pipe.recv()) as bundle:
        manifest = msgspec.json.decode(bundle.read("manifest.json"), type=Manifest)
    files = {host: folder / "fleet" / host / "agent.toml" for host in machines}
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda host: install._configure(manifest, host, files[host]), files))
    own = [machine.daemon for machine in machines.values()]
    threading.Thread(target=daemons.report, args=[own, database_socket], daemon=True).start()
    uvloop.run(_serve(machines, files, pipe))


def _simulated(estate, share, folder):
    """Yields each host's name, and what stands in for its machine."""
    tunnels = [host.address for host in estate.hypervisors + estate.network_nodes]
    firewalls = None if estate.has_ovn else Firewalls(estate)
    for host, vms in share.items():
        if host in estate.storage:
            yield host.name, StorageNode(host, vms)
        elif host in estate.network_nodes:
            yield host.name, NetworkNode(host, estate, tunnels, folder)
        else:
            yield (
                host.name,
                OvsHypervisor(host, vms, tunnels, firewalls) if firewalls else Hypervisor(host, vms, tunnels),
            )


async def _serve(machines, files, pipe):
    agents, savers = [], Savers(2)
    for host, simulated in machines.items():
        own = config.load(files[host], config.AgentConfig)
        machine = simulated.machine(msgspec.convert(own.machine, settings.Machine))
        agents.append(Agent(own, machine, machine, savers=savers))
        agents[-1].start()
        await asyncio.sleep(0)
    hypervisors = [each for each in machines.values() if isinstance(each, Hypervisor)]
    threading.Thread(target=_ask_relay, args=[hypervisors], daemon=True).start()
    pipe.send("started")
    await asyncio.gather(*(agent.wait() for agent in agents))


def _ask_relay(hypervisors):
    while True:
        for hypervisor in hypervisors:
            hypervisor.ask_relay()
        time.sleep(1)
