"""Our log and etcd in turn, beneath the same store protocol: `python -m experiments.etcd_log.compare --help`."""

import argparse
import asyncio
import contextlib
import gc
import os
import resource
import shutil
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from benchmarks import log as bench
from benchmarks.peers.workload import Workload
from benchmarks.store_share import Store
from experiments.variant import start_replicas_with
from rollcall.drill.janitor import Janitor
from tests.log.processes import Cluster, until


class EtcdCluster(Cluster):
    async def configure(self, number):
        await super().configure(number)
        credentials = self.folder / str(number) / "credentials"
        shutil.rmtree(credentials)
        self.authority.issue(credentials, "replica", str(number), hosts=["127.0.0.1"])  # etcd checks addresses.

    def command(self, number):
        return [
            part.replace("rollcall.log.process", "experiments.etcd_log.adapter") for part in super().command(number)
        ]


def _family(process):
    return [psutil.Process(process.pid), *psutil.Process(process.pid).children()]


def _kill(cluster, number):
    family = _family(cluster.processes[number])
    for process in reversed(family):
        process.kill()
    cluster.kill(number)


async def latency(kind, folder):
    async with kind(folder, 3) as cluster:
        await bench.small(cluster)


async def failover(kind, folder):
    async with kind(folder, 3) as cluster:
        for _ in range(3):
            await asyncio.sleep(1)
            leader, follower, _ = cluster.roles()
            began = time.perf_counter()
            _kill(cluster, leader)
            await cluster.stores[follower].write(next(bench.KEYS), retry=0.01)
            print(f"leader killed: writes resume in {time.perf_counter() - began:.3f} s")
            await cluster.start(leader)
            await cluster.serving()


async def rollback(kind, folder):
    """A write is on the leader and one follower. That follower's disk goes back, and the leader dies."""
    async with kind(folder, 3) as cluster:
        leader, witness, absent = cluster.roles()
        await cluster.stores[leader].write(next(bench.KEYS))
        await asyncio.sleep(0.3)
        _kill(cluster, absent)
        family = _family(cluster.processes[witness])
        for process in family:
            process.suspend()
        old = shutil.copytree(cluster.data(witness), folder / "old", ignore=shutil.ignore_patterns("*.sock", "*:0"))
        for process in family:
            process.resume()
        await cluster.stores[leader].write(key := next(bench.KEYS))
        _kill(cluster, leader)
        _kill(cluster, witness)
        await asyncio.sleep(0.3)
        shutil.rmtree(cluster.data(witness))
        old.rename(cluster.data(witness))
        await asyncio.gather(cluster.start(witness), cluster.start(absent))
        print(f"without the leader: {await _look(cluster.stores[absent], key)}", end="; ")
        await cluster.start(leader)
        print(f"once it is back: {await _look(cluster.stores[absent], key)}")


async def _look(store, key):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(8):
            await store.write(next(bench.KEYS))
            index = await store.read()
            await until(lambda: store.index >= index)
            return "the write is there" if key in store.keys else "serves, and the acknowledged write is LOST"
    return "refuses to serve"


def storm(estate, repeats):
    gc.disable()
    store, usual = Store(Workload(estate)), Janitor.start
    for _ in range(repeats):
        for name in ("ours", "etcd"):
            Janitor.start = usual
            if name == "etcd":
                start_replicas_with("experiments.etcd_log")
            before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            result = store.run()
            cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
            stages = ", ".join(f"{stage} {at:.2f}" for stage, at in result.stages.items())
            answers = result.wrong or f"{result.checked} right"
            print(f"{name}: {stages}, done {result.seconds:.2f}; CPU {cpu:.1f} s; {answers}; {_load()}", flush=True)


def _load():
    return f"load {os.getloadavg()[0]:.0f}"


def main():
    cases = {case.__name__: case for case in (latency, failover, rollback)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=[*cases, "storm"])
    parser.add_argument("--estate", type=Path, help="for the storm")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if options.case == "storm":
        return storm(options.estate, options.repeats)
    for _ in range(options.repeats):
        for name, kind in (("ours", Cluster), ("etcd", EtcdCluster)):
            print(f"== {name}, {_load()}", flush=True)
            with tempfile.TemporaryDirectory() as folder:
                uvloop.run(cases[options.case](kind, Path(folder)))


if __name__ == "__main__":
    main()
