"""Churns a settled cloud against three real replicas, and samples their memory and disk: `python -m benchmarks.soak`.

VMs migrate, are deleted and are replaced, clients provision and read, and an operator releases addresses now and then.
Prints one JSON line for each sample, then a summary. Exits with 1 after a wrong answer or a traceback.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import sys
import tempfile
import time
from collections import Counter, deque
from itertools import pairwise
from pathlib import Path

import msgspec
import psutil
import uvloop

from rollcall.client.aio import AsyncClient
from rollcall.drill import events
from rollcall.drill.conductor import LAG_S
from rollcall.drill.generate import churn
from rollcall.drill.generate.cloud import Cloud
from rollcall.drill.generate.planted import Planted
from rollcall.drill.generate.presets import Size
from rollcall.drill.generate.stage import Stage
from rollcall.model.errors import Unavailable
from rollcall.model.requests import Provision, Ref, Release
from tests.faults import rig as rigs

SEED = 1
STEP_S = 0.5
PROVISIONED_LIFE_S = 30
RELEASE_EVERY_S = 300
SPARE_S = 1


class AllBusy(Exception):
    """Every VM of the cast is changing or being read, because the store is far behind."""


class Soak:
    def __init__(self, rig, client, size):
        self.rig, self.client = rig, client
        self.stage = stage = Stage(Cloud(size, SEED, hidden_hosts=False), SEED)
        Planted(stage)  # Keeps the VMs with planted conflicts out of the cast.
        self.idle = stage.cast(stage.cloud.vm_live, size.vms // 4)  # Unchanged for longer than the store may lag.
        self.deleted = deque(maxlen=10_000)
        self.machines = {host: number for number, host in enumerate(rig.site.plan.layout.machines)}
        self.subnets = [row["subnet"] for row in stage.tables.subnet_rows[:-2] if row["racks"]]
        self.counts, self.wrong, self.samples = Counter(), [], []
        self.began = time.monotonic()

    async def play(self, write):
        """Carry out what `write` puts on the stage, then wait until the store must know of it."""
        write()
        lines, self.stage.events = map(msgspec.json.encode, self.stage.events), []
        began = time.monotonic()
        for event in events.parse(lines, [], None).on_hosts:
            await asyncio.sleep(began + event.at - time.monotonic())
            self.rig.site.files.machine(self.machines[event.host]).append(event.change)
            self.counts["rows ended"] += sum(map(len, event.change.removed.values()))
        await asyncio.sleep(LAG_S + SPARE_S)

    @contextlib.contextmanager
    def guest(self):
        if not self.idle:
            raise AllBusy
        at = self.stage.random.randrange(len(self.idle))
        self.idle[at], self.idle[-1] = self.idle[-1], self.idle[at]
        guest = self.idle.pop()
        try:
            yield guest
        finally:
            self.idle.append(guest)

    async def migrate(self):
        with self.guest() as guest:
            await self.play(lambda: churn.migrate(self.stage, guest, 0, STEP_S))
        self.counts["migrated"] += 1

    async def replace(self):
        """Delete a VM, then give its addresses to a new one."""
        with self.guest() as guest:
            await self.play(lambda: churn.delete(self.stage, guest, 0, STEP_S))
            self.deleted.append(guest.id)
            ids = {old: self.stage.new_id() for old in (guest.id, *(port["port"] for port in guest.rows["ports"]))}
            guest.exports = []
            guest.rows = {
                table: [{column: ids.get(value, value) for column, value in row.items()} for row in guest.rows[table]]
                for table in ("vms", "ports", "ips")
            }
            await self.play(lambda: churn.create(self.stage, guest, 0, STEP_S))
        self.counts["replaced"] += 1

    async def provision(self):
        vm, subnet = self.stage.new_id(), self.stage.random.choice(self.subnets)
        made = await self.client.provision(Provision(vm=vm, vcpus=1, ram_mb=512, subnet=subnet))
        self.counts[f"provision {made.outcome} {made.problem.code if made.problem else ''}".strip()] += 1
        if made.outcome != "created":
            return
        await self.check(vm, made.host)
        await asyncio.sleep(PROVISIONED_LIFE_S)
        ip = {"subnet": subnet, "ip": made.ip, "port": made.port, "host": made.host}
        rows = {"ips": [ip, *self.stage.bindings([ip])]}
        for kind, name in (("vm", vm), ("port", made.port)):
            rows[f"{kind}s"] = [(await self.client.read(Ref(kind=kind, id=name))).fields]
        await self.play(lambda: self.stage.change(0, remove=rows, why="deleted"))
        self.deleted.append(vm)

    async def read(self):
        if self.deleted and self.stage.random.random() < 0.3:
            return await self.check(self.stage.random.choice(self.deleted), None)
        with self.guest() as guest:
            await self.check(guest.id, self.stage.name(guest.host))

    async def check(self, vm, host):
        """`host` is None for a VM that is gone. Unknown is never wrong, but it is counted."""
        reading = await self.client.read(Ref(kind="vm", id=vm))
        self.counts[f"read {reading.state} {reading.reason}".strip()] += 1
        if reading.state != "unknown" and (reading.host if reading.state == "live" else None) != host:
            self.wrong.append(f"{self.now()} s: VM {vm} is on {host}, but reads {reading.state} on {reading.host}")
            print(self.wrong[-1], file=sys.stderr)

    async def release(self):
        await self.client.decide(Release(), "routine")

    async def sample(self):
        sample = {"s": self.now()}
        for number in range(3):
            memory = await asyncio.to_thread(self.rig.memory_mib, number)
            memory["memory_mib"] = sum(memory.values())
            memory |= await asyncio.to_thread(self.heaps_mib, number)
            disk, snapshots = self.disk(number)
            sample[f"replica {number}"] = {name: round(mib) for name, mib in memory.items()} | {
                "disk_mib": round(disk / 2**20),
                "snapshots": snapshots,
            }
        self.samples.append(sample)
        status = await self.client.status()
        store = {"index": status.index, "term": status.replica.term, "rows": sum(status.rows.values())}
        store |= {"conflicts": status.conflicts, "moving": status.moving, "wrong": len(self.wrong)}
        print(json.dumps(sample | store | self.counts), flush=True)

    def heaps_mib(self, number):
        """The part of each process that is malloc's main heap. The ledger's columns and small objects lie outside."""
        sizes = Counter()
        for supervisor in self.rig.processes(number)[:1]:
            for process in supervisor.children():
                with contextlib.suppress(psutil.Error):
                    heap = sum(area.rss for area in process.memory_maps() if area.path == "[heap]")
                    sizes[f"{process.name()} heap"] += heap / 2**20
        return sizes

    def disk(self, number):
        size, snapshots = 0, []
        for path in self.rig.data(number).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                size += path.stat().st_size
                snapshots += [path.name] * ("snap" in path.name)
        return size, snapshots

    def now(self):
        return round(time.monotonic() - self.began)

    async def attempt(self, act):
        try:
            await act()
        except Unavailable:
            self.counts[f"{act.__name__} unavailable"] += 1
        except AllBusy:
            self.counts[f"{act.__name__} found no idle VM"] += 1

    async def run(self, seconds, rates):
        async def repeat(act, rate):
            for number in range(int(seconds * rate)):
                await asyncio.sleep(self.began + number / rate - time.monotonic())
                tasks.create_task(self.attempt(act))

        self.began = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for act, rate in rates.items():
                tasks.create_task(repeat(act, rate))

    def summary(self):
        """The figures saw up and down between compactions, so each quarter of the run gives its median and range.

        The first quarter includes the time before the ledger's history has filled.
        """
        count = len(self.samples)
        quarters = [self.samples[count * n // 4 : count * (n + 1) // 4] for n in range(4)]
        for replica in (f"replica {number}" for number in range(3)):
            for figure in sorted({name for sample in self.samples for name in sample[replica]} - {"snapshots"}):
                values = [[sample[replica].get(figure, 0) for sample in quarter] for quarter in quarters if quarter]
                spans = ", ".join(f"{statistics.median(each):.0f} ({min(each)} to {max(each)})" for each in values)
                steps = ", ".join(f"{new - old:+.0f}" for old, new in pairwise(map(statistics.median, values)))
                print(f"{replica} {figure} by quarter: {spans}; steps {steps}")
            print(f"{replica} snapshots: {len({name for s in self.samples for name in s[replica]['snapshots']})}")
        print(json.dumps(self.counts), f"{len(self.wrong)} wrong answers", *self.wrong[:20], sep="\n")


async def soak(rig, options):
    async with AsyncClient.from_file(rig.cluster.client_config()) as client:
        run = Soak(rig, client, Size.of("larkspur", options.scale))
        rates = {run.migrate: options.changes / 2, run.replace: options.changes / 2, run.provision: options.provisions}
        rates |= {run.read: options.reads, run.release: 1 / RELEASE_EVERY_S, run.sample: 1 / options.sample}
        await run.run(options.minutes * 60, rates)
        run.summary()
        return run.wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--scale", type=float, default=1, help="of Larkspur")
    parser.add_argument("--changes", type=float, default=20, help="migrations and replacements a second")
    parser.add_argument("--provisions", type=float, default=5, help="a second")
    parser.add_argument("--reads", type=float, default=50, help="a second")
    parser.add_argument("--sample", type=float, default=15, help="seconds between samples")
    parser.add_argument("--logs", type=Path, default=Path("out/soak"))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        estate = rigs.write_estate(Path(folder), "larkspur", SEED, options.scale)
        with rigs.running(estate, options.logs, gateways=2) as rig:
            rig.rebuild()
            wrong = uvloop.run(soak(rig, options))
            raise SystemExit(bool(wrong) or any("Traceback" in rig.log(number) for number in range(3)))


if __name__ == "__main__":
    main()
