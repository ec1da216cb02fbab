"""From the last release to this code. ROLLCALL_RELEASED names the `src` folder of a checkout of that release."""

import base64
import contextlib
import json
import os
import re
import shutil
from random import Random

import pytest

from tests.outsider.cloud import Cloud, Load, until
from tests.outsider.estate import row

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
    until(lambda: all(snapshots(cloud, number) == {b"rollcall ledger 1"} for number in cloud.replicas))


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
        for number in (0, 1):
            cloud.kill(number)
            cloud.start(number)
            cloud.ready()
        cloud.kill(2)
        with cloud.editing("d") as tables:
            tables["vms"] += padded(Random(2), "w", "d")
        until(lambda: snapshots(cloud, 0) == snapshots(cloud, 1) == {b"rollcall ledger 2"})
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
