"""From a release to this code. ROLLCALL_RELEASED names the `src` folder of a checkout of that release."""

import asyncio
import base64
import contextlib
import json
import os
import re
import shutil
import signal
import time
from random import Random

import pytest

from rollcall.client.aio import AsyncClient
from rollcall.model.requests import Ref
from tests.outsider.cloud import Cloud, Load, until
from tests.outsider.estate import row, write_tables
from tests.outsider.storm import RACKS, Storm
from tests.outsider.test_storm import FIRST, judge

OLD = os.environ.get("ROLLCALL_RELEASED")
pytestmark = pytest.mark.skipif(not OLD, reason="set ROLLCALL_RELEASED")
SUBNETS = [row("subnets", "wide", "n1", "10.1.0.0/16", "", ""), row("subnets", "reg", "n2", "10.2.0.0/16", "", "sw")]
HYPERVISORS = ["a", "b", "c", "d"]


def padded(random, prefix, host):
    """Enough that cannot be compressed to cause a snapshot."""
    labels = (base64.b64encode(random.randbytes(30_000)).decode() for _ in range(1250))
    return [row("vms", f"{prefix}{n}", host, "", "p", 1, 1, "running", labels=text) for n, text in enumerate(labels)]


def snapshots(cloud, replica):
    with contextlib.suppress(FileNotFoundError):  # One was being replaced.
        return {path.read_bytes()[:17] for path in (cloud.site / f"replica-{replica}/data/log").glob("*.snapshot")}


def released_cluster(cloud):
    machines = {host: ("hypervisor", {"vms": [], "ports": [], "ips": []}) for host in HYPERVISORS}
    for number in range(2000):
        host, vm, ip = HYPERVISORS[number % 4], f"v{number}", f"10.1.{number // 250}.{number % 250 + 1}"
        tables = machines[host][1]
        tables["vms"].append(row("vms", vm, host, f'ü,"{number}', "p", 1, 1, "running"))
        tables["ports"].append(row("ports", f"p{number}", host, vm, "n1", ""))
        tables["ips"].append(row("ips", "wide", ip, f"p{number}", host, "false"))
    machines["b"][1]["vms"].append(row("vms", "v0", "b", "twin", "p", 1, 1, "running"))
    leftovers = [row("ips", "reg", f"10.2.0.{n}", f"gone{n}", "sw", "false") for n in range(1, 61)]
    machines["sw"] = ("switch", {"subnets": SUBNETS[1:], "ips": leftovers})
    cloud.start(*cloud.replicas, source=OLD)
    cloud.add_agents(machines, source=OLD, act_s=0.05)
    until(lambda: cloud.hosts_are("connected"))
    with cloud.editing("d") as tables:
        tables["subnets"] = SUBNETS[:1]
    cloud.rebuild({"subnets": SUBNETS, "vms": padded(Random(1), "v", "a")}, source=OLD)
    with cloud.editing("c") as tables:
        for table in ("vms", "ports", "ips"):
            del tables[table][:100]
    cloud.cli("call", source=OLD)
    until(lambda: all(snapshots(cloud, number) for number in cloud.replicas))


def plan(cloud, source, *options):
    cloud.cli("plan", "leftovers", "--out", "plan.json", source=source)
    cloud.cli("approve", "plan.json", "--yes", "--count", 60, source=source)
    cloud.spawn("apply", "apply", "plan.json", "--json", *options, source=source)


def test_a_rolling_upgrade_under_load_loses_nothing(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        released_cluster(cloud)
        with Load(cloud, [("wide", "10.1"), ("reg", "10.2")]) as load:
            load.goes_on()
            plan(cloud, OLD)
            for number in cloud.replicas:
                cloud.kill(number)
                cloud.start(number)
                cloud.ready()
                load.goes_on()
                cloud.cli("provision", "--subnet", "reg", "--vcpus", 1, "--ram-mb", 1, source=OLD)
                if number == 0:
                    assert json.loads(cloud.finish("apply"))["done"] == 60
                    with cloud.editing("sw") as tables:
                        tables["ips"] += [row("ips", "reg", f"10.2.1.{n}", f"x{n}", "sw", "false") for n in range(60)]
                    cloud.cli("call")
                    cloud.cli("call")
                    (tmp_path / "plan.json").unlink()
                    plan(cloud, None)  # A new client, which must not ask the old replicas for what they lack.
                    assert json.loads(cloud.finish("apply"))["done"] == 60
            cloud.kill("a")
            cloud.start_agent("a")
            load.goes_on()
        load.judge()
        for command in ("status", "hosts", "scopes", "queue", "diff", "audit", "explain vm v0", "list vm", "call"):
            cloud.cli(*command.split(), source=OLD)
        exports = [cloud.export(number, source) for number, source in enumerate([OLD, None, None])]
        assert exports[0] == exports[1] == exports[2]
        live = {cells["vm"] for cells in map(dict, exports[0]["vms"]) if cells["state"] == "live"}
        assert live == {cells["vm"] for host in HYPERVISORS for cells in cloud.tables(host)["vms"]} - {"v0"}
        assert not cloud.tracebacks()


def test_a_client_that_knows_one_upgraded_replica_sends_nothing_that_the_others_cannot_read(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        released_cluster(cloud)
        cloud.kill(0)
        cloud.start(0)
        cloud.ready()
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("call")
        plan(cloud, None, "--config", cloud.only(0), "--timeout", 20)
        assert json.loads(cloud.finish("apply"))["done"] == 60
        assert not cloud.tracebacks()


def test_gateways_and_agents_of_either_release_work_through_an_upgrade_of_all_replicas_at_once(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        released_cluster(cloud)
        for host, port, its_gateway, itself in (("a", 7, OLD, None), ("sw", 8, None, OLD)):
            address, config = f"127.0.0.1:{cloud.port + port}", tmp_path / f"agents/{host}/agent.toml"
            cloud.cli("enroll", "gateway", f"gw-{host}", "--listen", address, "--out", f"gw-{host}", source=OLD)
            cloud.spawn(f"gw-{host}", "gateway", "--config", f"gw-{host}/gateway.toml", source=its_gateway)
            config.write_text(re.sub(r"gateways = \[[^]]*]", f'gateways = ["{address}"]', config.read_text()))
            cloud.kill(host)
            cloud.start_agent(host, itself)
        with Load(cloud, [("reg", "10.2")]) as load:
            load.goes_on()
            cloud.cli("provision", "--subnet", "reg", "--host", "a", "--vcpus", 1, "--ram-mb", 1)
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(*cloud.replicas)
            load.goes_on()
            until(lambda: cloud.hosts_are("covered"))
            cloud.cli("provision", "--subnet", "reg", "--host", "a", "--vcpus", 1, "--ram-mb", 1, source=OLD)
        load.judge()
        for source in (OLD, None):
            cloud.cli("rebuild", "--backup", "backup", source=source)
        assert not cloud.tracebacks()


def views(cloud, replica):
    asked = [("explain", {"kind": "vm", "id": vm}) for vm in ("v0", "v1", "v2", "v1999")]
    asked += [("explain", {"kind": "ip", "id": "10.1.0.3", "within": "wide"}), ("audit", {}), ("hosts", {})]
    asked += [("scopes", {}), ("search", {"text": "twin"})]
    answers = [cloud.get(replica, route, **query)[1] for route, query in asked]
    for answer in answers[:5]:
        del answer["reading"]["index"]
    for reading in answers[-1] if isinstance(answers[-1], list) else answers[-1]["readings"]:
        del reading["index"]
    diff = cloud.get(replica, "diff", limit=1)[1]
    return answers, diff["totals"], diff["projects"], cloud.export(replica)


def test_old_and_new_replicas_give_the_same_answers_from_one_log(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        released_cluster(cloud)
        with Load(cloud, [("wide", "10.1"), ("reg", "10.2")]) as load:
            load.goes_on()
        cloud.kill(0)
        cloud.start(0)
        cloud.ready()
        cloud.kill(1)
        shutil.rmtree(cloud.site / "replica-1/data")
        cloud.start(1)  # It is sent the old snapshot.
        cloud.ready()
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("call")
        assert views(cloud, 0) == views(cloud, 2)
        assert views(cloud, 1) == views(cloud, 2)
        assert not cloud.tracebacks()


def test_an_old_replica_that_is_sent_a_new_snapshot_serves_nothing_until_it_is_upgraded(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        released_cluster(cloud)
        old = until(lambda: snapshots(cloud, 2))
        for number in (0, 1):
            cloud.kill(number)
            cloud.start(number)
            cloud.ready()
        cloud.kill(2)
        with cloud.editing("d") as tables:
            tables["vms"] += padded(Random(2), "w", "d")
        until(lambda: all((found := snapshots(cloud, number)) and found.isdisjoint(old) for number in (0, 1)))
        shutil.rmtree(cloud.site / "replica-2/data")
        cloud.start(2, source=OLD)
        until(lambda: "a format that this version does not read" in cloud.log(2))
        with Load(cloud, [("wide", "10.1"), ("reg", "10.2")]) as load:
            load.goes_on()
            assert cloud.get(2, "read", kind="vm", id="w1")[0] != 200
            cloud.kill(2)
            cloud.start(2)
            cloud.ready()
            load.goes_on()
        load.judge()
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("call")
        assert cloud.export(2) == cloud.export(0)


def upgrade(cloud, *replicas):
    for number in replicas:
        cloud.kill(number)
        cloud.start(number)
        cloud.ready(number)


def vm_on(host, number):
    return {
        "vms": [row("vms", f"v{number}", host, "", "p", 1, 1, "running")],
        "ports": [row("ports", f"p{number}", host, f"v{number}", "n1", "")],
        "ips": [row("ips", "wide", f"10.1.0.{number}", f"p{number}", host, "false")],
    }


def beside_a_scrapped_host(cloud):
    """Rack r1's cables show that a host is gone, and r2 has none. Releases differ on whether r2 waits for it."""
    links = [row("links", "sw", "a")]
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"links": links})}
    cloud.start(*cloud.replicas, source=OLD)
    cloud.add_agents(machines, source=OLD, racks={"b": "r2"})
    hosts = [*cloud.hosts, row("hosts", "scrapped", "hypervisor", "r1", 8, 8192)]
    backup = {"hosts": hosts, "subnets": [row("subnets", "s2", "n", "10.2.0.0/24", "r2", "")]}
    cloud.rebuild(backup | {"ips": [row("ips", "s2", "10.2.0.9", "gone", "", "false")]}, source=OLD)


WISH = {"request": "r", "vm": "new", "vcpus": 1, "ram_mb": 1, "subnet": "s2"}


def test_a_request_that_the_release_granted_is_still_granted(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        beside_a_scrapped_host(cloud)
        granted = cloud.post(0, "provision", **WISH)[1]
        assert granted["outcome"] == "created"
        upgrade(cloud, *cloud.replicas)
        assert [cloud.post(number, "provision", **WISH)[1] for number in cloud.replicas] == [granted] * 3


def test_decisions_that_the_release_acknowledged_still_hold(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        beside_a_scrapped_host(cloud)
        cloud.cli("release", "--subnet", "s2", "10.2.0.9", source=OLD)
        cloud.cli("seal", "s2", source=OLD)
        audit = cloud.get(0, "audit", kind="decision")[1]
        upgrade(cloud, *cloud.replicas)
        until(lambda: cloud.hosts_are("covered"))
        assert cloud.get(0, "audit", kind="decision")[1] == audit
        assert cloud.post(0, "provision", **WISH, ip="10.2.0.9")[1]["outcome"] == "created"


def test_replicas_of_both_releases_agree_on_a_request_that_their_rules_judge_differently(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        beside_a_scrapped_host(cloud)
        upgrade(cloud, follower := (cloud.leader() + 1) % 3)
        until(lambda: cloud.hosts_are("covered"))
        answer = cloud.post(cloud.leader(), "provision", **WISH)[1]
        assert cloud.post(follower, "provision", **WISH)[1] == answer


def test_replicas_of_both_releases_agree_on_a_decision_that_an_upgraded_one_took_in(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        beside_a_scrapped_host(cloud)
        upgrade(cloud, follower := (cloud.leader() + 1) % 3)
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("release", "--subnet", "s2", "10.2.0.9", "--config", cloud.only(follower), codes=(0, 3))
        answer = cloud.post(cloud.leader(), "provision", **WISH, ip="10.2.0.9")[1]
        upgrade(cloud, *cloud.replicas)
        assert cloud.post(follower, "provision", **WISH, ip="10.2.0.9")[1]["outcome"] == answer["outcome"]


def test_every_replica_takes_up_the_new_rules_although_the_last_took_a_snapshot_while_it_was_old(tmp_path):
    def states():
        return [cloud.get(number, "read", kind="scope", id="subnet:s2")[1].get("state") for number in cloud.replicas]

    with Cloud(tmp_path, source=OLD) as cloud:
        beside_a_scrapped_host(cloud)
        upgrade(cloud, 0, 1)
        with cloud.editing("a") as tables:
            tables["vms"] = padded(Random(1), "v", "a")
        until(lambda: snapshots(cloud, 2))
        upgrade(cloud, 2)
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("call")
        until(lambda: states()[0] == "blocked", 10)
        assert states() == ["blocked"] * 3


def test_an_address_that_the_release_freed_after_a_retirement_stays_granted(tmp_path):
    """Releases differ on whether a VM that migrated to a host that was then retired is still moving."""
    with Cloud(tmp_path, source=OLD) as cloud:
        cloud.start(*cloud.replicas, source=OLD)
        cloud.add_agents({"a": ("hypervisor", vm_on("a", 5)), "b": ("hypervisor", {})}, source=OLD)
        cloud.rebuild({"subnets": SUBNETS[:1]}, source=OLD)
        with cloud.editing("b") as tables:
            tables.update(vm_on("b", 5))
        cloud.cli("call", source=OLD)
        cloud.kill("b")
        with cloud.editing("a") as tables:
            tables.clear()
            tables["changes"] = [{"remove": vm_on("a", 5), "why": "migrated"}]
        until(lambda: cloud.get(0, "status")[1]["rows"]["vms"] == 1)
        with cloud.editing("a") as tables:
            tables.clear()
        for command in ("call", "retire --host b", "call", "release --subnet wide 10.1.0.5"):
            cloud.cli(*command.split(), source=OLD)
        wish = WISH | {"subnet": "wide", "ip": "10.1.0.5"}
        granted = cloud.post(0, "provision", **wish)[1]
        assert granted["outcome"] == "created"
        upgrade(cloud, *cloud.replicas)
        assert cloud.post(0, "provision", **wish)[1] == granted


def test_an_epoch_advances_under_readers_while_only_one_replica_is_upgraded(tmp_path):
    """One agent has never been able to report, as is usual in a large fleet."""
    with Cloud(tmp_path, source=OLD) as cloud:
        cloud.start(*cloud.replicas, source=OLD)
        machines = {"a": ("hypervisor", {}), "blind": ("hypervisor", {"nonsense": []})}
        cloud.add_agents(machines | {"sw": ("switch", {"subnets": SUBNETS[1:]})}, source=OLD)
        write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": SUBNETS[1:]})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected", "blind"))
        cloud.cli("rebuild", "--backup", "backup", source=OLD)
        upgrade(cloud, 0)
        with Load(cloud, [("reg", "10.2")]) as load:
            load.goes_on()
            cloud.cli("epoch", "advance", source=OLD)
            cloud.cli("call", source=OLD)
            load.goes_on()
        load.judge()
        assert not cloud.tracebacks()


@pytest.mark.parametrize("seconds", [0.1, 12])
def test_a_store_that_the_release_left_in_mid_rebuild_is_finished_through_a_storm_of_faults(tmp_path, seconds):
    """The longer wait leaves it a snapshot. The agents and the client stay old."""
    with Cloud(tmp_path, source=OLD) as cloud:
        cloud.start(*cloud.replicas, source=OLD)
        (storm := Storm(cloud, FIRST + int(seconds), OLD)).prepare()
        with storm.watching():
            storm.signal_agents(signal.SIGSTOP, late := list(RACKS)[:3])
            storm.order()
            cloud.kill("rebuild")
            time.sleep(seconds)
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(*cloud.replicas)
            cloud.ready()
            storm.signal_agents(signal.SIGCONT, late)
            storm.blow()
        judge(storm)


@pytest.mark.parametrize("upgraded", ["leader", "follower", "followers"])
def test_a_rebuild_that_is_ordered_in_mid_upgrade_loses_nothing(tmp_path, upgraded):
    with Cloud(tmp_path, source=OLD) as cloud:
        cloud.start(*cloud.replicas, source=OLD)
        (storm := Storm(cloud, FIRST)).prepare()
        first = [(cloud.leader() + step) % 3 for step in (1, 2)][: 1 + (upgraded == "followers")]
        upgrade(cloud, *first)
        while upgraded == "leader" and (leader := cloud.leader()) not in first:
            if leader is not None:
                cloud.kill(leader)
                cloud.start(leader, source=OLD)
            cloud.ready()
        with storm.watching():
            storm.order()
            time.sleep(15)
            upgrade(cloud, *(old := [number for number in cloud.replicas if number not in first]))
            cloud.finish("rebuild", codes=(0, 5, 6))
            for number in old:  # They may have stopped at entries that they cannot read.
                (tmp_path / f"{number}.log").write_text("")
            storm.settle()
        judge(storm)


def test_new_agents_report_to_a_store_whose_replicas_come_back_upgraded_from_each_fault(tmp_path):
    with Cloud(tmp_path, source=OLD) as cloud:
        cloud.start(*cloud.replicas, source=OLD)
        (storm := Storm(cloud, FIRST + 2)).prepare()
        with storm.watching():
            storm.blow()
            upgrade(cloud, *cloud.replicas)
            storm.settle()
        judge(storm)


def test_a_client_that_pipelines_gets_its_own_answers_from_replicas_of_either_release(tmp_path):
    answered = []

    async def read(client, number, faults):
        while not faults.done():
            reading = await client.read(Ref(kind="vm", id=f"v{number}"))
            assert (reading.id, reading.host) == (f"v{number}", HYPERVISORS[number % 4])
            answered.append(number)

    def goes_on():
        wanted = len(answered) + 3000
        until(lambda: len(answered) > wanted)

    def blow():
        goes_on()
        for number in cloud.replicas:
            cloud.signal(number, signal.SIGSTOP)
            goes_on()
            cloud.kill(number)
            cloud.start(number)
            cloud.ready()
            goes_on()

    async def script():
        async with AsyncClient.from_file(cloud.site / "clients/read/client.toml", 30) as client:
            faults = asyncio.create_task(asyncio.to_thread(blow))
            await asyncio.gather(faults, *(read(client, number, faults) for number in range(1000, 1300)))

    with Cloud(tmp_path, source=OLD) as cloud:
        released_cluster(cloud)
        asyncio.run(script())
        print(f"{len(answered)} reads")
        assert not cloud.tracebacks()
