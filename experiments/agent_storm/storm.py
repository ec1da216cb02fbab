"""Real agents and gateways over TLS on loopback, against a store that acknowledges everything at once.

It times the agents' and gateways' share of a rebuild, and runs the alternatives of journal/agent-storm.md.
Its store speaks the gateway protocol of commit ea8e48c, so check that out.
From the repository root: python -m experiments.agent_storm.storm --help
"""

import argparse
import asyncio
import functools
import gc
import os
import signal
import tempfile
import time
import uuid
from pathlib import Path

import psutil
import structlog
import uvloop

from rollcall.agent import driver
from rollcall.agent.memory import StateFile, write_memory
from rollcall.config import AgentConfig, GatewayConfig, split_address
from rollcall.core.agent import line
from rollcall.core.agent.memory import PAGE_BYTES, Memory, encode
from rollcall.gateway import process
from rollcall.model.signed import Generation, sign
from rollcall.net import listener, tls
from rollcall.net.link import Link
from rollcall.net.pki import Authority
from rollcall.protocol import gateway as wire
from rollcall.protocol.agent import Position, Report
from tests.agent.fakes import Machine, address, row, vm
from tests.agent.test_drivers import free_address, until


class Store:
    def __init__(self, generation):
        self.generation, self.index, self.round = generation, 1, 0
        self.gateways, self.open, self.opened, self.reports, self.answers = {}, set(), 0, 0, 0
        self.ordered = False

    def on_message(self, link, message):
        state = self.gateways.setdefault(message.gateway, [link, 0, 0])
        self.index += 1
        standings = []
        if isinstance(message, wire.Renew):
            state[1] = message.number
        elif isinstance(message, wire.Batch) and message.sequence == state[2] + 1:
            state[2] += 1
            for item in message.items:
                standings += self.apply(message.gateway, item)
        state[0] = link
        self.feed(message.gateway, standings)

    def apply(self, gateway, item):
        match item:
            case wire.Opened():
                self.opened += 1
                self.open.add((gateway, item.connection))
                return [wire.Standing(item.connection, self.index, b"n")] if self.ordered else []
            case wire.Closed():
                self.open.discard((gateway, item.connection))
            case wire.Answered():
                self.answers += len(item.connections)
            case wire.Said(connection, Report() as report):
                self.reports += 1
                return [wire.Standing(connection, report.session, b"", report.digest, report.sequence)]
        return []

    def feed(self, gateway, standings):
        link, renewed, sequence = self.gateways[gateway]
        position = Position(self.index, b"n")
        link.send(wire.Feed(gateway, position, 1, self.generation, renewed, sequence, self.round, standings))

    def order(self):
        self.index, self.ordered = self.index + 1, True
        for gateway in self.gateways:
            self.feed(gateway, [wire.Standing(number, self.index) for owner, number in self.open if owner == gateway])

    def call(self):
        self.round = self.index = self.index + 1
        for gateway in self.gateways:
            self.feed(gateway, [])


def hypervisor(host, number):
    vms = [vm(str(uuid.uuid4()), host) for _ in range(30)]
    ports = [row("ports", port=uuid.uuid4(), host=host, vm=vms[n % 30][0]) for n in range(75)]
    ips = [address(f"10.{number % 250}.{n // 250}.{n % 250}", ports[n % 75][0], host) for n in range(500)]
    return Machine(host, {"vms": vms, "ports": ports, "ips": ips})


def write_in_place(state, memory):
    """One copy and one flush, but a torn write leaves the agent with no memory."""
    descriptor = os.open(state._name, os.O_WRONLY)
    os.write(descriptor, encode(2, memory)[:PAGE_BYTES])
    os.fdatasync(descriptor)
    os.close(descriptor)


def write_by_rename(state, memory):
    """The usual way to replace a file. It is as safe as two slots, and slower."""
    write_memory(state._path.parent, memory)


def choose(variants):
    if "rename" in variants:
        StateFile.write = write_by_rename
    if "in-place" in variants:
        StateFile.write = write_in_place
    if "no-fsync" in variants:
        StateFile.write = lambda state, memory: None
    if "accept-all" in variants:
        listener.Policy = functools.partial(listener.Policy, accepts_per_turn=100_000, max_handshakes=100_000)
    if "fixed-patience" in variants:
        line.LONGEST_PATIENCE_S = line.FIRST_PATIENCE_S


def fork(work, *arguments):
    if pid := os.fork():
        return pid
    try:
        signal.alarm(240)
        work(*arguments)
    finally:
        os._exit(1)


def run_agents(folder, authority, numbers, gateways, ready, go):
    agents = []
    for number in numbers:
        host = f"hv{number}"
        authority.issue(folder / host, "agent", host)
        write_memory(folder / host, Memory(9, "old", Position(5, b"x")), sync=False)
        config = AgentConfig(credentials=folder / host, host=host, gateways=gateways, state=folder / host)
        machine = hypervisor(host, number)
        agents.append(driver.Agent(config, machine, machine))
    gc.freeze()
    os.write(ready, b".")
    os.read(go, 1)

    async def serve():
        for agent in agents:
            agent.start()
        await agents[0].wait()

    uvloop.run(serve())


def cpu_s(pids):
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


async def measure(store, store_address, context, size, agents, gateways, go):
    await asyncio.get_running_loop().create_server(
        lambda: Link(wire.FromGateway, wire.MAX_FRAME_BYTES, store.on_message),
        *split_address(store_address),
        ssl=context,
    )
    await until(lambda: len(store.gateways) >= len(gateways))

    async def phase(name, begin, ended):
        before, started = (cpu_s(agents), cpu_s(gateways)), time.monotonic()
        begin()
        await until(lambda: ended(time.monotonic() - started) or time.monotonic() > started + 40, 90)
        took = time.monotonic() - started
        spent = [(after - earlier) * 1000 / size for after, earlier in zip(map(cpu_s, (agents, gateways)), before)]  # noqa: B905
        print(f"{name}: {took:.2f} s; CPU ms per agent: {spent[0]:.2f} its own, {spent[1]:.2f} the gateway's", end="")
        print(f"; {len(store.open)} connected after {store.opened} Hellos", flush=True)
        await asyncio.sleep(1)

    await phase("connect", lambda: os.write(go, bytes(len(agents))), lambda _: len(store.open) >= size)
    if len(store.open) < size:
        return
    await phase("baseline", store.order, lambda _: store.reports >= size)
    await phase("roll call", store.call, lambda _: store.answers >= size)
    await phase("idle", lambda: None, lambda waited: waited >= 5)
    for name, pid in (("agent process", agents[0]), ("gateway", gateways[0])):
        one = psutil.Process(pid)
        print(f"one {name}: {one.memory_full_info().uss / 2**20:.1f} MiB of its own, {one.num_threads()} threads")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=4200)
    parser.add_argument("--per-process", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=6)
    parser.add_argument("variants", nargs="*", help="rename, in-place, no-fsync, accept-all, fixed-patience")
    options = parser.parse_args()
    choose(options.variants)
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(40))
    authority, children = Authority.create(), []
    store_address, gateway_address = free_address(), free_address()
    (hear_ready, ready), (hear_go, go) = os.pipe(), os.pipe()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        authority.issue(folder / "replica", "replica", "0")
        gc.freeze()
        try:
            for start in range(0, options.agents, options.per_process):
                numbers = range(start, min(start + options.per_process, options.agents))
                children.append(fork(run_agents, folder, authority, numbers, [gateway_address], ready, hear_go))
            agents = list(children)
            for _ in agents:
                os.read(hear_ready, 1)
            config = GatewayConfig(
                credentials=folder / "replica", stores=[store_address], listen_agents=gateway_address
            )
            children += [fork(process.run, config) for _ in range(options.gateways)]
            store = Store(sign(Generation(100, "ours", time.time()), authority.operator_key))
            context = tls.context(folder / "replica", server=True)
            uvloop.run(measure(store, store_address, context, options.agents, agents, children[len(agents) :], go))
        finally:
            for pid in children:
                os.kill(pid, signal.SIGKILL)
            for pid in children:
                os.waitpid(pid, 0)


if __name__ == "__main__":
    main()
