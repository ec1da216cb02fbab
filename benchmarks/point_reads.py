"""What a point read costs each process, and how long it takes: `python -m benchmarks.point_reads [RATE ...]`.

Three replicas with a small settled estate. Processes with an `AsyncClient` each read from the leader on a fixed
schedule, as in a drill, and each time is counted from when the read was due.
"""

import asyncio
import gc
import math
import multiprocessing
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.overload import HOSTS, write_estate
from rollcall.client.aio import AsyncClient
from rollcall.model.requests import Ref
from tests.faults import rig as rigs

SECONDS = 5
PER_PROCESS = 700


def cpu_s(processes):
    used = Counter()
    for process in processes:
        used[process.name().removeprefix("rollcall-")] += sum(process.cpu_times()[:2])
    return used


async def send(config, server, rate, began):
    took = []

    async def read(number, due):
        reading = await client.read(Ref(kind="vm", id=f"vm{number % HOSTS}"))
        assert reading.state == "live"
        took.append(time.monotonic() - due)

    async with AsyncClient.from_file(config).only(server) as client, asyncio.TaskGroup() as tasks:
        await client.connect(8)
        gc.freeze()
        before = time.process_time()
        for number in range(round(rate * SECONDS)):
            if (early_s := began + number / rate - time.monotonic()) > 0:
                await asyncio.sleep(max(early_s, 0.001))
            tasks.create_task(read(number, began + number / rate))
    return took, time.process_time() - before


def sender(*arguments):
    return uvloop.run(send(*arguments))


def measure(rig, leader, rate):
    processes, count, began = rig.processes(leader), math.ceil(rate / PER_PROCESS), time.monotonic() + SECONDS
    arguments = rig.cluster.client_config(), rig.cluster.replicas[leader].api, rate / count, began
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
        shares, before = [pool.submit(sender, *arguments) for _ in range(count)], cpu_s(processes)
        time.sleep(began - time.monotonic())
        idle, before = cpu_s(processes) - before, cpu_s(processes)
        took = [seconds for share in shares for seconds in share.result()[0]]
        used = cpu_s(processes) - before - idle + Counter(client=sum(share.result()[1] for share in shares))
    took.sort()
    costs = ", ".join(f"{name} {1e6 * used[name] / len(took):.0f}" for name in ("store", "log", "api", "client"))
    print(f"{rate}/s: p50 {1e3 * took[len(took) // 2]:.1f} ms, p99 {1e3 * took[-len(took) // 100]:.1f} ms; µs: {costs}")


def main():
    with (
        tempfile.TemporaryDirectory() as folder,
        rigs.running(write_estate(Path(folder)), Path("out/point-reads"), agents_per_process=100) as rig,
    ):
        rig.rebuild()
        leader = rig.roles()[0]
        for rate in map(int, sys.argv[1:] or [2000]):
            measure(rig, leader, rate)
        print("MiB resident:", {name: round(size) for name, size in rig.memory_mib(leader).items()})


if __name__ == "__main__":
    main()
