"""API processes and stores that die or stop under load. A client may be kept waiting, but is never misled."""

import asyncio
import itertools
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
import zstandard

from rollcall.client.aio import AsyncClient
from rollcall.model import requests
from rollcall.model.errors import Unavailable
from tests import live
from tests.faults.rig import until


def parts(rig, replica, name):
    supervisor, *below = rig.processes(replica)
    return live.those(below, lambda process: process.ppid() == supervisor.pid and process.name() == f"rollcall-{name}")


def subnet(number):
    return requests.AddSubnet(subnet=f"s{number}", network=f"n{number}", cidr="10.9.0.0/24")


@pytest.mark.parametrize("victims", [["api"], ["api", "store"]], ids="-and-".join)
def test_every_call_gets_its_own_right_answer_while_processes_are_killed(rig, victims):
    vms = {each.id: each.fields for each in rig.client.listing(requests.Filter(kind="vm", state="live")).readings}
    dice, numbers, added, reads = Random(1), itertools.count(), [], []
    assert len(vms) > 1

    async def read(client, done):
        while not done.is_set():
            reading = await client.read(requests.Ref(kind="vm", id=(vm := dice.choice(sorted(vms)))))
            assert reading.id == vm and reading.state in ("live", "unknown")
            assert reading.fields == vms[vm] or reading.state == "unknown"  # A killed store may cost a lease.
            reads.append(reading.state)

    async def write(client, done):
        while not done.is_set():
            await client.decide(subnet(number := next(numbers)), f"step {number}")
            added.append(f"subnet:s{number}")
            assert set(added) <= {view.scope for view in await client.scopes()}
            await asyncio.sleep(0.05)

    async def scene():
        done = asyncio.Event()
        async with AsyncClient.from_file(rig.cluster.client_config(), 60) as client, asyncio.TaskGroup() as tasks:
            for work in (write, *[read] * 8):
                tasks.create_task(work(client, done))
            for name in victims * (6 // len(victims)):
                await asyncio.sleep(0.7)
                live.send(parts(rig, client.config.servers.index(client.preferred), name))
            done.set()

    before = len(rig.client.audit("decision", 10_000))
    asyncio.run(scene())
    assert added and "live" in reads
    assert len(rig.client.audit("decision", 10_000)) == before + len(added)  # Each counted once, though sent again.
    for number in rig.roles():
        until(lambda number=number: len(parts(rig, number, "api")) == 2, "both API processes to be back")


def test_the_store_and_its_leases_outlast_its_api_processes(rig):
    leader = rig.roles()[0]
    before, store = rig.client.status(), parts(rig, leader, "store")
    live.send(parts(rig, leader, "api"))
    with rig.at(leader, 60) as client:
        after = client.status(allow_stale=False)
    assert (after.replica.term, after.hosts, parts(rig, leader, "store")) == (before.replica.term, before.hosts, store)


@pytest.mark.parametrize("name", ["store", "api"])
def test_calls_leave_a_replica_with_a_paused_process(rig, name):
    follower = rig.roles()[1]
    rig.client.preferred = rig.cluster.replicas[follower].api
    rig.client.timeout_s = 14  # Before the replica's own wait for a write would end.
    paused = parts(rig, follower, name)
    for process in paused:
        process.suspend()
    try:
        assert rig.client.decide(subnet(0)).index
        if name == "store":
            with rig.at(follower) as client:
                status = client.status()
            assert status.stale and not status.replica.serving and "its store" in status.replica.waiting_for
    finally:
        for process in paused:
            process.resume()
    with rig.at(follower, 60) as client:
        assert "subnet:s0" in {view.scope for view in client.scopes()}


@pytest.mark.parametrize("name", ["api", "store"])
def test_an_export_is_whole_or_an_error_whenever_a_process_dies(rig, name):
    def export():
        try:
            with rig.at(0, 60) as client:
                return b"".join(client.export())
        except Unavailable:
            return None

    with ThreadPoolExecutor(1) as pool:
        for delay_s in (0.05, 0.15, 0.3):
            assert names_in(until(export, "an export"))[-1] == "manifest.json"
            under_way = pool.submit(export)
            time.sleep(delay_s)
            live.send(parts(rig, 0, name))
            assert (got := under_way.result()) is None or names_in(got)[-1] == "manifest.json"


def names_in(export):
    with zstandard.ZstdDecompressor().stream_reader(export, read_across_frames=True) as plain:
        return tarfile.open(fileobj=plain, mode="r|").getnames()
