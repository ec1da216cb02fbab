"""Finds how much the store can take, then offers five times that: `python -m benchmarks.overload [KIND ...]`.

The kinds are reads, pipelined reads, provisions, and agents' reports of ports or of ips, each against a new cluster of
three. Requests all go to the leader, from callers that ignore the retry hint. Exits with 1 unless the store holds up.
"""

import argparse
import asyncio
import json
import multiprocessing
import tempfile
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.line import Line
from rollcall.client import calls
from rollcall.common import config
from rollcall.common.net import tls
from rollcall.model.errors import Unavailable
from rollcall.model.machine import Change
from rollcall.model.requests import Filter, Provision, Ref
from rollcall.model.tables import make_row
from tests.drill import handmade
from tests.faults import rig as rigs

FACTOR = 5
KEPT_GOODPUT = 0.6  # Of the capacity, at least.
HOSTS, RACKS = 200, 5
CALLERS = 4  # Processes.
CONNECTIONS = 480  # Of each. Together they stay just under what a replica accepts.
AT_ONCE = {"reads": 96, "pipelined": 96, "provisions": 60}  # Of each, when finding the capacity.
WARM_UP_S = 3
READS_PIPELINED = 32


def write_estate(folder):
    """Hosts with endless room, and a large subnet with a registrar in each rack."""
    live = {"hosts": [], "subnets": [], "vms": []}
    for rack in range(RACKS):
        live["hosts"].append(handmade.row("hosts", f"sw{rack}", "switch", f"r{rack}", "", ""))
        live["subnets"].append(handmade.row("subnets", f"s{rack}", "n", f"10.{rack}.0.0/16", f"r{rack}", f"sw{rack}"))
    for host in range(HOSTS):
        live["hosts"].append(handmade.row("hosts", f"hv{host}", "hypervisor", f"r{host % RACKS}", "9" * 9, "9" * 9))
        live["vms"].append(handmade.vm(f"vm{host}", f"hv{host}"))
    return handmade.write_estate(folder, live, handmade.backup_of(live))


def request(kind, number, era=""):
    if kind != "provisions":
        return calls.read(Ref(kind="vm", id=f"vm{number % HOSTS}"))
    vm = str(uuid.uuid4())
    return calls.provision(Provision(request=f"{era}-{vm}", vm=vm, vcpus=1, ram_mb=1, subnet=f"s{number % RACKS}"))


async def call(kind, server, credentials, seconds, rate):
    """One process's answers a second. With `rate` it sends on schedule, on any connection that is free."""
    depth = READS_PIPELINED if kind == "pipelined" else 1
    lines = [Line(server, context) for context in [tls.context(credentials, server=False)] * CONNECTIONS]
    lines = lines[: CONNECTIONS if rate else AT_ONCE[kind]]
    free, counts, sent = lines * (depth if rate else 1), Counter(), 0
    for line in lines:
        await line.send(request("reads", 0))
    era = json.loads((await lines[0].send(calls.ERA)).body)
    start = time.monotonic() + WARM_UP_S

    async def send(line, number):
        reply = await line.send(request(kind, number, era))
        free.append(line)
        freed.set()
        if start < time.monotonic() < start + seconds:
            hinted = reply and reply.status == 429 and reply.retry_after
            counts["shed" if hinted else "no answer" if reply is None else f"status {reply.status}"] += 1

    freed = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        while (now := time.monotonic()) < start + seconds:
            due = int((now - start + WARM_UP_S) * rate) - sent if rate else len(free)
            counts["found no free connection"] += max(0, due - len(free)) * (now > start)
            for number in range(sent, sent + min(due, len(free))):
                tasks.create_task(send(free.pop(), number))
            sent += due
            freed.clear()
            await (asyncio.sleep(0.002) if rate else freed.wait())
    return {name: count / seconds for name, count in counts.items() if count}


def caller(*arguments):
    return uvloop.run(call(*arguments))


class Requests:
    def __init__(self, rig, kind):
        credentials = config.load(rig.cluster.client_config(), config.ClientConfig).credentials
        self.arguments = (kind, rig.cluster.replicas[rig.roles()[0]].api, credentials)

    def capacity(self, seconds):
        return self.offer(0, seconds)

    def offer(self, rate, seconds):
        with ProcessPoolExecutor(CALLERS, multiprocessing.get_context("spawn")) as pool:
            shares = [pool.submit(caller, *self.arguments, seconds, rate / CALLERS) for _ in range(CALLERS)]
            counts = sum((Counter(share.result()) for share in shares), Counter())
        return {"goodput": counts.pop("status 200", 0), **counts}


class Reports:
    """Every hypervisor replaces ports or addresses, as container hosts do. Its VM's name counts how many so far.

    An address stays reserved until it is released, so with `ips` memory does grow.
    """

    def __init__(self, rig, table):
        self.rig, self.table, self.done, self.held = rig, table, 0, [[] for _ in range(HOSTS)]
        self.machines = [rig.site.files.machine(rig.site.plan.layout.machines.index(f"hv{n}")) for n in range(HOSTS)]

    def capacity(self, seconds):
        """The best goodput on the way up to a rate at which it plainly falls behind."""
        tried = [self.offer(rate := 6000, seconds)]
        while tried[-1]["goodput"] > 0.6 * rate:
            tried.append(self.offer(rate := 1.5 * rate, seconds))
        rigs.until(lambda: self.saved() == self.done * HOSTS, "the store to catch up")
        return max(tried, key=lambda counts: counts["goodput"])

    def offer(self, rate, seconds):
        began, before, offered = time.monotonic(), self.saved(), self.done
        for second in range(1, seconds + 1):
            self.replace(round(rate / HOSTS))
            time.sleep(max(0, began + second + (second == seconds) / 2 - time.monotonic()))
        saved, elapsed = self.saved() - before, time.monotonic() - began
        return {"goodput": saved / elapsed, "changed": (self.done - offered) * HOSTS / elapsed}

    def replace(self, count):
        numbers = range(self.done + 1, self.done + count + 1)
        for host, machine in enumerate(self.machines):
            removed = {self.table: self.held[host], "vms": [self.vm(host, self.done)]}
            self.held[host] = [self.row(f"hv{host}", number) for number in numbers]
            machine.append(
                Change(removed, {self.table: self.held[host], "vms": [self.vm(host, numbers[-1])]}, "deleted")
            )
        self.done += count

    def row(self, host, n):
        if self.table == "ports":
            return f"{host}-{n}", host, "", "n", "", ""
        return host, f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}", f"{host}-port", host, "false", ""

    def vm(self, host, count):
        return make_row("vms", handmade.vm(f"vm{host}", f"hv{host}") | ({"name": str(count)} if count else {}))

    def saved(self):
        listing = rigs.until(lambda: self.rig.client.listing(Filter(kind="vm")), "a listing")
        return sum(int(name) for each in listing.readings if (name := each.fields["name"]).isdecimal())


class Watch(threading.Thread):
    """An operator who keeps asking for the status meanwhile."""

    def __init__(self, rig):
        super().__init__(daemon=True)
        self.rig, self.stop = rig, threading.Event()
        self.terms, self.waits, self.reachable, self.memory = set(), [], [], []

    def run(self):
        while not self.stop.wait(0.5):
            began = time.monotonic()
            try:
                status = self.rig.client.status(allow_stale=False)
                self.terms.add(status.replica.term)
                self.reachable.append(status.hosts["fenced"])
            except Unavailable:
                self.reachable.append(0)
            self.waits.append(time.monotonic() - began)
            self.memory.append(max(sum(self.rig.memory_mib(number).values()) for number in range(3)))


def show(title, counts):
    print(f"{title}: " + ", ".join(f"{name} {rate:,.0f}/s" for name, rate in counts.items()), flush=True)


def holds_up(rig, kind, seconds):
    load, term = (Requests if kind in AT_ONCE else Reports)(rig, kind), rig.client.status().replica.term
    show(f"{kind} at capacity", capacity := load.capacity(seconds // 3))
    (watch := Watch(rig)).start()
    show(f"{kind} at {FACTOR} times that", got := load.offer(FACTOR * capacity["goodput"], seconds))
    watch.stop.set()
    watch.join()
    half, kept = len(watch.memory) // 2, got["goodput"] / capacity["goodput"]
    lost_leases = sum(rig.log(number).count("no lease: dropping") for number in range(3))
    print(f"  goodput {kept:.0%} of capacity, {max(watch.terms) - term} elections, {lost_leases} leases lost")
    print(
        f"  slowest status {max(watch.waits):.1f} s, at least {min(watch.reachable)} agents of {HOSTS + RACKS} current"
    )
    first, second = max(watch.memory[: half + 1]), max(watch.memory[half:])
    print(f"  largest replica {watch.memory[0]:.0f} MiB at first, then peaks of {first:.0f} and {second:.0f} by half")
    orderly = kind not in AT_ONCE or got.keys() - {"found no free connection"} == {"goodput", "shed"}
    return orderly and kept >= KEPT_GOODPUT and watch.terms == {term} and not lost_leases


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=["reads", "pipelined", "provisions", "ports", "ips"])
    parser.add_argument("--seconds", type=int, default=30, help="of overload")
    parser.add_argument("--logs", type=Path, default=Path("out/overload"))
    options, held = parser.parse_args(), []
    for kind in options.kinds:
        with (
            tempfile.TemporaryDirectory() as folder,
            rigs.running(write_estate(Path(folder)), options.logs / kind, agents_per_process=25) as rig,
        ):
            rig.rebuild()
            held.append(holds_up(rig, kind, options.seconds))
    raise SystemExit(not all(held))


if __name__ == "__main__":
    main()
