"""The log's resident memory under small entries, and its CPU time in a storm, for each way to keep its heap."""

import random
import tempfile
from pathlib import Path

import psutil
import uvloop

from benchmarks.log import storm
from rollcall.protocol.log import Compact, Propose
from tests.log.processes import Cluster

NO_TRIM = "import rollcall.log.heap; rollcall.log.heap.trim = lambda: None\n"
M_MMAP_THRESHOLD = -3
WAYS = {
    "trim": "",
    "no trim": NO_TRIM,
    "fixed threshold": f"{NO_TRIM}import ctypes; ctypes.CDLL(None).mallopt({M_MMAP_THRESHOLD}, 128 << 10)\n",
}


def processes(cluster):
    return [psutil.Process(cluster.processes[number].pid) for number in cluster.roles()]


def cpu_s(cluster):
    return sum(sum(process.cpu_times()[:2]) for process in processes(cluster))


async def churn(cluster):
    sizes, unsaved, samples = random.Random(1), 0, []
    for turn in range(1, 8001):
        store = cluster.stores[turn % 3]
        for _ in range(49):
            size = int(sizes.choice([60, 60, sizes.expovariate(1 / 900)]))
            unsaved += size + 64
            store.link.send(Propose(bytes(24 + size)))
        await store.write(b"%24d" % turn, retry=5)
        if unsaved > 32 << 20:
            unsaved = 0
            for number, store in cluster.stores.items():
                (path := cluster.data(number) / "snapshot").write_bytes(bytes(9 << 20))
                store.link.send(Compact(store.index, str(path)))
        if turn % 500 == 0:
            samples.append([process.memory_info().rss >> 20 for process in processes(cluster)])
    for role, series in zip(("leader", "follower", "follower"), zip(*samples, strict=True), strict=True):
        print(f"{role} MiB:", *series)


async def main():
    for way, prelude in WAYS.items():
        print(f"-- {way}")
        with tempfile.TemporaryDirectory() as folder:
            async with Cluster(Path(folder) / "churn", 3, prelude=prelude) as cluster:
                await churn(cluster)
            async with Cluster(Path(folder) / "storm", 3, prelude=prelude) as cluster:
                before = cpu_s(cluster)
                await storm(cluster, 150)
                print(f"{cpu_s(cluster) - before:.1f} s of CPU")


if __name__ == "__main__":
    uvloop.run(main())
