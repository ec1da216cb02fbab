"""The longest gaps while the members change: `python -m benchmarks.members [PROVISIONS_PER_S] [READS_PER_S]`.

Real servers on loopback, a gateway and two agents. Requests come at a fixed rate, and wait for no earlier one.
"""

import asyncio
import itertools
import sys
import tempfile
import time
import uuid
from collections import Counter
from pathlib import Path

import structlog

from rollcall.client.aio import AsyncClient
from rollcall.model import requests
from rollcall.model.errors import RollcallError
from tests.cli.test_changing_members import Cluster

SETTLE_S = 3


class Load:
    def __init__(self, client):
        self.client, self.outcomes, self.addresses = client, Counter(), set()
        self.succeeded_at = {"provision": [], "read": []}
        self.tasks = set()

    async def provision(self):
        vm = str(uuid.uuid4())
        result = await self.client.provision(requests.Provision(request=vm, vm=vm, vcpus=1, ram_mb=1, subnet="large"))
        self.outcomes[result.problem.code if result.problem else result.outcome] += 1
        if result.outcome == "created":
            self.outcomes["address given twice"] += result.ip in self.addresses
            self.addresses.add(result.ip)
            self.succeeded_at["provision"].append(time.monotonic())

    async def read(self):
        self.outcomes[f"read {(await self.client.read(requests.Ref(kind='vm', id='web'))).state}"] += 1
        self.succeeded_at["read"].append(time.monotonic())

    async def count_failure(self, request):
        try:
            await request()
        except RollcallError as error:
            self.outcomes[f"{request.__name__} failed: {error.code}"] += 1

    async def keep_up(self, request, per_s):
        for due in itertools.count(time.monotonic(), 1 / per_s):
            await asyncio.sleep(due - time.monotonic())
            self.tasks.add(task := asyncio.create_task(self.count_failure(request)))
            task.add_done_callback(self.tasks.discard)

    async def measure(self, title, step):
        began = time.monotonic()
        await asyncio.to_thread(step)
        await asyncio.sleep(SETTLE_S)
        for kind, times in self.succeeded_at.items():
            moments = [began, *(at for at in times if at > began), time.monotonic()]
            title += f"; {kind} gap {max(b - a for a, b in itertools.pairwise(moments)):.2f} s"
        print(title, flush=True)


async def run(cluster, provisions_per_s=50.0, reads_per_s=200.0):
    def leader():
        return cluster.json("status")["replica"]["leader"]

    def move(number):
        cluster.change(f"replace {number} --host {cluster.host}")

    def follower():
        return min(set(cluster.voters()) - {leader()})

    async with AsyncClient.from_file(cluster.site.client_config("provision")) as client:
        load = Load(client)
        rates = {load.provision: provisions_per_s, load.read: reads_per_s}
        senders = [asyncio.create_task(load.keep_up(*each)) for each in rates.items()]
        await asyncio.sleep(1)
        await load.measure("no change", lambda: time.sleep(2))
        await load.measure("3 to 5", lambda: cluster.change(f"add --host {cluster.host} --host {cluster.host}"))
        await load.measure("a follower moves", lambda: move(follower()))
        await load.measure("the leader moves", lambda: move(leader()))
        await load.measure(
            "the two removed are killed", lambda: cluster.stop(*cluster.json("replicas list")["removed"])
        )
        for sender in senders:
            sender.cancel()
        await asyncio.gather(*load.tasks)
        print(dict(load.outcomes))


def main():
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        cluster.rebuild()
        asyncio.run(run(cluster, *map(float, sys.argv[1:])))


if __name__ == "__main__":
    main()
