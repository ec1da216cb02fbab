"""Real processes, sockets, TLS and files."""

import asyncio
import functools
import itertools
import resource
import shutil
import signal
import subprocess
import zlib
from random import Random

import pytest

from rollcall.common.net import tls
from rollcall.common.net.pki import Authority
from rollcall.model.errors import BadInput
from rollcall.model.protocol.log import MAX_ENTRY_BYTES, AskIndex, Compact, Join, Propose, Subscribe
from rollcall.replica.log import admin
from rollcall.replica.log.core.waiting import OVERRIDE
from tests import live
from tests.log.processes import Cluster, Store, until

KEYS = (b"%24d" % number for number in itertools.count())


def in_loop(test):
    @functools.wraps(test)
    def run(**fixtures):
        asyncio.run(asyncio.wait_for(test(**fixtures), 240))

    return run


async def write(store):
    await store.write(key := next(KEYS))
    return key


async def is_held_up(request, seconds=3):
    task = asyncio.ensure_future(request)
    await asyncio.wait([task], timeout=seconds)
    return task.cancel()


def copy_disk(cluster, number, to):
    cluster.processes[number].send_signal(signal.SIGSTOP)
    shutil.rmtree(to, ignore_errors=True)
    live.copy_folder(cluster.data(number) / "log", to / "log")
    cluster.processes[number].send_signal(signal.SIGCONT)


async def restart(cluster, number, disk="kept", old=None):
    cluster.kill(number)
    if disk != "kept":
        shutil.rmtree(cluster.data(number))
    if disk == "old":
        shutil.copytree(old, cluster.data(number))
    await cluster.start(number)


@in_loop
async def test_one_replica_in_a_deep_folder_keeps_its_entries_and_its_lock(tmp_path):
    async with Cluster(tmp_path / ("deep" * 40), 1) as cluster:
        key = await write(cluster.stores[0])
        second = subprocess.run(cluster.command(0), capture_output=True, text=True, timeout=60)
        assert "another log process" in second.stderr
        cluster.processes[0].terminate()
        assert cluster.processes[0].wait(30) == 0
        await restart(cluster, 0)
        await until(lambda: key in cluster.stores[0].keys)
        assert cluster.stores[0].kinds.count("cold") == 2
        with pytest.raises(BadInput, match="nothing to override"):
            admin.override(cluster.data(0))


@pytest.mark.parametrize("way_out", ["return", "override"])
@pytest.mark.parametrize("disk", ["old", "empty"])
@in_loop
async def test_a_and_b_acknowledge_b_returns_with_a_bad_disk_and_a_is_down(tmp_path, disk, way_out):
    async with Cluster(tmp_path, 3, proxied=True) as cluster:
        a, b, c = cluster.roles()
        copy_disk(cluster, b, tmp_path / "old")
        cluster.cut(c)
        key = await write(cluster.stores[a])
        cluster.kill(a)
        await restart(cluster, b, disk, tmp_path / "old")
        cluster.cut(c, False)
        await until(lambda: all(s.status.waiting_for.startswith(f"replica {a}.") for s in cluster.stores.values()))
        assert OVERRIDE in cluster.stores[c].status.waiting_for
        assert await is_held_up(cluster.stores[c].read())
        if way_out == "override":
            assert "leads term" in await asyncio.to_thread(admin.override, cluster.data(b))
            key = await write(cluster.stores[c])
        await cluster.start(a)
        await until(lambda: all(key in store.keys for store in cluster.stores.values()))


@in_loop
async def test_an_empty_disk_gets_a_large_snapshot_without_an_election(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        a, b, _ = cluster.roles()
        state, store = Random(1).randbytes(40 << 20), cluster.stores[a]
        for _ in range(20):
            index = await store.write(next(KEYS) + state[: 4 << 20], retry=30)
        (path := cluster.data(a) / "new").write_bytes(state)
        store.link.send(Compact(index, str(path)))
        await until(lambda: not (cluster.data(a) / "log" / "000000000001.segment").exists())
        await restart(cluster, b, "empty")
        key = await write(store)
        await until(lambda: key in cluster.stores[b].keys)
        assert cluster.stores[b].restored == state
        assert len(store.terms) == 1


@in_loop
async def test_the_largest_entry_commits_through_a_follower_without_an_election(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        store = cluster.stores[cluster.roles()[1]]
        await store.write(next(KEYS).ljust(MAX_ENTRY_BYTES), retry=60)
        assert len(store.terms) == 1


@in_loop
async def test_a_request_before_the_subscription_does_not_cost_the_link(tmp_path):
    async with Cluster(tmp_path, 1) as cluster:
        store = Store()
        await asyncio.get_running_loop().create_unix_connection(
            lambda: store.link, admin.socket_address(cluster.data(0))
        )
        store.link.send(AskIndex(0))
        store.link.send(Subscribe(0))
        assert await write(store) in store.keys


@in_loop
async def test_other_processes_propose_and_read_beside_the_store(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        number, clients = cluster.roles()[1], [Store(), Store()]
        for client in clients:
            address = admin.socket_address(cluster.data(number))
            await asyncio.get_running_loop().create_unix_connection(lambda client=client: client.link, address)
            client.link.send(Join())
        await until(lambda: all(client.status.serving for client in clients))
        clients[0].link.send(Propose(key := next(KEYS)))
        await until(lambda: key in cluster.stores[number].keys)
        clients[0].link.send(AskIndex(1))
        clients[0].link.close()
        assert await clients[1].read(retry=60) >= cluster.stores[number].keys[key]
        assert not clients[1].keys
        await write(cluster.stores[number])


@in_loop
async def test_damage_is_set_aside_and_the_replica_rejoins(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        b = cluster.roles()[1]
        keys = {await write(cluster.stores[b]) for _ in range(20)}
        cluster.kill(b)
        with open(cluster.data(b) / "log" / "000000000001.segment", "r+b") as segment:
            segment.seek(200)
            segment.write(b"rot")
        await cluster.start(b)
        await until(lambda: keys <= cluster.stores[b].keys.keys())
        assert list(cluster.data(b).glob("log.aside-*"))


@in_loop
async def test_a_disk_that_takes_no_more_stops_acknowledgements_until_it_does(tmp_path):
    async with Cluster(tmp_path, 1) as cluster:
        store, pid = cluster.stores[0], cluster.processes[0].pid
        soft, hard = resource.prlimit(pid, resource.RLIMIT_FSIZE)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (100_000, hard))
        pending = asyncio.ensure_future(store.write(next(KEYS) + bytes(200_000), retry=600))
        await until(lambda: "cannot write" in store.status.waiting_for)
        assert await is_held_up(asyncio.shield(pending), 1)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (soft, hard))
        index = await pending
        await restart(cluster, 0)
        await until(lambda: index in cluster.stores[0].keys.values())


@in_loop
async def test_syncs_slower_than_the_election_timeout_cause_no_election(tmp_path):
    slow = tmp_path / "slow"
    prelude = (
        f"import os, time; sync = os.fsync; os.fsync = lambda f: (os.path.exists('{slow}') and time.sleep(3), sync(f))"
    )
    async with Cluster(tmp_path, 3, prelude=prelude) as cluster:
        term = cluster.stores[0].status.term
        slow.touch()
        await cluster.stores[0].write(next(KEYS), retry=60)
        assert {store.status.term for store in cluster.stores.values()} == {term}


@pytest.mark.parametrize(("role", "name"), [("operate", "1"), ("gateway", "1"), ("replica", "7"), ("replica", "0")])
@in_loop
async def test_only_another_replica_may_connect(tmp_path, role, name):
    async with Cluster(tmp_path, 3) as cluster:
        found = cluster.authority.issue(tmp_path / "caller", role, name)
        context = tls.context(tmp_path / "caller", server=False)
        _, writer = await asyncio.open_connection("127.0.0.1", cluster.ports[0], ssl=context)
        await until(lambda: f"refused {found.uri}" in (tmp_path / "0.out").read_text())
        await until(writer.is_closing)


@in_loop
async def test_another_authoritys_certificate_is_refused_and_logged(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        cluster.kill(1)
        Authority.create().issue(tmp_path / "foreign", "replica", "1")
        for name in ("cert.pem", "key.pem"):
            shutil.copy(tmp_path / "foreign" / name, tmp_path / "1" / "credentials")
        await cluster.start(1)
        await until(lambda: "refused a connection" in (tmp_path / "0.out").read_text())
        await write(cluster.stores[0])
        assert not cluster.stores[1].status.serving


@pytest.mark.parametrize("size", [3, 5])
@in_loop
async def test_nothing_acknowledged_is_lost_and_no_read_goes_back_under_faults(tmp_path, size):
    acknowledged, random = {}, Random(size)

    async def client(cluster):
        while True:
            store, key = random.choice(list(cluster.stores.values())), next(KEYS)
            known = max(acknowledged.values(), default=0)
            try:
                async with asyncio.timeout(1):
                    assert await store.read(retry=0.1) >= known
                    await store.write(key + bytes(random.choice([0, 0, 50_000])), retry=0.1)
                acknowledged[key] = store.keys[key]
            except TimeoutError:
                continue
            await asyncio.sleep(0.02)

    async def inflict(cluster, fault, number):
        if fault == "pause":
            cluster.processes[number].send_signal(signal.SIGSTOP)
            await asyncio.sleep(2.5)
            cluster.processes[number].send_signal(signal.SIGCONT)
        elif fault == "cut":
            cluster.cut(number)
            await asyncio.sleep(2.5)
            cluster.cut(number, False)
        else:
            await restart(cluster, number, fault, tmp_path / f"old-{number}")

    async with Cluster(tmp_path, size, proxied=True) as cluster, asyncio.TaskGroup() as tasks:
        clients = [tasks.create_task(client(cluster)) for _ in range(8)]
        for number in range(size):
            copy_disk(cluster, number, tmp_path / f"old-{number}")
        for fault, place in itertools.product(["kept", "old", "empty", "pause", "cut"], [0, 1]):
            await inflict(cluster, fault, cluster.roles()[place])
            await asyncio.gather(*(store.read() for store in cluster.stores.values()))
            target = len(acknowledged) + 30
            await until(lambda target=target: len(acknowledged) >= target)
        for task in clients:
            task.cancel()
        for number in range(size):
            cluster.kill(number)
        await asyncio.gather(*(cluster.start(number) for number in range(size)))
        await until(lambda: all(acknowledged.items() <= store.keys.items() for store in cluster.stores.values()))


@in_loop
async def test_bulk_arrives_intact_everywhere_though_its_proposers_and_leaders_fail(tmp_path):
    acknowledged, random = {}, Random(1)

    async def client(cluster):
        while True:
            data = next(KEYS) + random.randbytes(random.choice([20_000, 70_000, 700_000]))
            while await is_held_up(random.choice(list(cluster.stores.values())).write(data), 1):
                pass  # The same bytes go to another replica.
            acknowledged[data[:24]] = zlib.crc32(data)
            await asyncio.sleep(0.1)

    async with Cluster(tmp_path, 3) as cluster, asyncio.TaskGroup() as tasks:
        clients = [tasks.create_task(client(cluster)) for _ in range(6)]
        for disk, place in itertools.product(["kept", "empty"], [0, 1]):
            target = len(acknowledged) + 20
            await until(lambda target=target: len(acknowledged) >= target)
            await restart(cluster, cluster.roles()[place], disk)
            await cluster.serving()
        for task in clients:
            task.cancel()
        for number in range(3):
            cluster.kill(number)
        await asyncio.gather(*(cluster.start(number) for number in range(3)))
        await until(lambda: all(acknowledged.items() <= store.checksums.items() for store in cluster.stores.values()))
