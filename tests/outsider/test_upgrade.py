"""From each release to this code, on real processes. The releases are taken from the repository's history."""

import base64
import contextlib
import json
import shutil
import signal
import time
from random import Random

import pytest

import rollcall
from rollcall.replica.formats.snapshot import MAGIC
from tests.outsider import releases
from tests.outsider.cloud import ORDER, Cloud, Load, slow, until, with_new_fields
from tests.outsider.estate import row
from tests.outsider.storm import RACKS, Storm
from tests.outsider.test_storm import FIRST, judge

pytestmark = slow
SUBNETS = [row("subnets", "wide", "n1", "10.1.0.0/16", "", ""), row("subnets", "reg", "n2", "10.2.0.0/16", "", "sw")]
HYPERVISORS = ["a", "b", "c", "d"]
RANGES = [("wide", "10.1"), ("reg", "10.2")]
WISH = {"request": "r", "vm": "new", "vcpus": 1, "ram_mb": 1, "subnet": "s2"}
VERDICT = ("state", "reason", "proof")  # These follow today's rules.
DISPUTES = {("vms", "v0"): "host name"}  # No release before 0.6.0 has this column.
latest = pytest.mark.parametrize("old", ["0.3.0"], indirect=True)
last_two = pytest.mark.parametrize("old", ["0.3.0", "0.4.0"], indirect=True)


@pytest.fixture(params=releases.COMMITS)
def old(request, tmp_path_factory):
    """The `src` folder of a release, ready to run."""
    return releases.build(request.param, tmp_path_factory.mktemp("release"))


def padded(random, prefix, host):
    """Enough that cannot be compressed to cause a snapshot."""
    labels = (base64.b64encode(random.randbytes(30_000)).decode() for _ in range(1250))
    return [row("vms", f"{prefix}{n}", host, "", "p", 1, 1, "running", labels=text) for n, text in enumerate(labels)]


def snapshots(cloud, replica):
    with contextlib.suppress(FileNotFoundError):  # One was being replaced.
        return {path.read_bytes()[:17] for path in (cloud.site / f"replica-{replica}/data/log").glob("*.snapshot")}


def released_cluster(cloud, old, snapshot):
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
    cloud.start(*cloud.replicas, source=old)
    cloud.add_agents(machines, source=old, act_s=0.05)
    until(lambda: cloud.hosts_are("connected"))
    with cloud.editing("d") as tables:
        tables["subnets"] = SUBNETS[:1]
    cloud.rebuild({"subnets": SUBNETS, "vms": padded(Random(1), "v", "a")[: None if snapshot else 3]}, source=old)
    with cloud.editing("c") as tables:
        for table in ("vms", "ports", "ips"):
            del tables[table][:100]
    cloud.cli("roster", "confirm", source=old)
    cloud.cli("call", source=old)
    until(lambda: not snapshot or all(snapshots(cloud, number) for number in cloud.replicas))


def stop(cloud):
    for name in [*cloud.replicas, *(cells["host"] for cells in cloud.hosts)]:
        if name in cloud.running:
            cloud.kill(name)


def upgrade(cloud):
    """As the changelog says."""
    stop(cloud)
    cloud.start(*cloud.replicas)
    for cells in cloud.hosts:
        cloud.start_agent(cells["host"])
    cloud.ready()
    until(lambda: cloud.hosts_are("covered"))


def all_live(exported):
    return all(("state", "live") in host for host in exported["hosts"]) and exported


def take_disputes(exported):
    found = {}
    for table, rows in exported.items():
        for cells in rows:
            if disputed := dict(cells).get("disputed"):
                found[table, dict(cells)["vm"]] = disputed
                cells.remove(("disputed", disputed))
    return found


def stored(cloud, replica, source=None, reaching=True):
    """Every row with its report, the history of some, and the audit log."""
    exported = cloud.export(replica, source)
    if source and reaching:  # A release shows the earlier side of v0's conflict while it cannot reach the later.
        exported = all_live(exported) or until(lambda: all_live(cloud.export(replica, source)))
    del exported["scopes"], exported["hosts"]
    assert take_disputes(exported) in ([{}, DISPUTES] if source else [DISPUTES])
    # Without blanks, since one row's attribute gives all the others an empty cell.
    tables = {
        name: {tuple(c for c in r if c[1] and c[0] not in VERDICT) for r in rows} for name, rows in exported.items()
    }
    tables["subnets"] = {tuple(c for c in r if c[0] != "report") for r in tables["subnets"]}  # That is the latest one.
    asked = [{"kind": "vm", "id": vm} for vm in ("v0", "v1", "v2", "v1999")]
    asked.append({"kind": "ip", "id": "10.1.0.3", "within": "wide"})
    fields = ("source", "fields", "current", "role", "session", "sequence", "index", "ended_index", "ended_why")
    claims = [cloud.read(replica, "explain", **query)["claims"] for query in asked]
    histories = [sorted(str([claim[name] for name in fields]) for claim in each) for each in claims]
    return tables, histories, cloud.read(replica, "audit", kind="decision")


def is_migrated(cloud, *replicas):
    return all(snapshots(cloud, number) == {MAGIC.strip()} for number in replicas or cloud.replicas)


@pytest.mark.parametrize("snapshot", [False, True])
def test_a_released_folder_opens_whole(tmp_path, old, snapshot):
    with Cloud(tmp_path, source=old) as cloud:
        released_cluster(cloud, old, snapshot)
        with Load(cloud, RANGES) as load:
            load.goes_on()
        cloud.cli("call", source=old)
        before = stored(cloud, 0, old)
        assert len(before[0]["vms"]) > 2000 and len(before[2]) > 2
        stop(cloud)
        cloud.start(*cloud.replicas)
        cloud.ready()
        assert [stored(cloud, number) for number in cloud.replicas] == [before] * 3
        until(lambda: is_migrated(cloud))
        upgrade(cloud)  # Now from its own snapshot.
        assert stored(cloud, 1) == before
        with Load(cloud, RANGES) as later:
            later.goes_on()
        load.judge()
        later.judge()
        assert not cloud.tracebacks()


@last_two
def test_crashes_during_the_migration_and_a_disk_from_before_it_lose_nothing(tmp_path, old):
    with Cloud(tmp_path, source=old) as cloud:
        released_cluster(cloud, old, snapshot=True)
        before = stored(cloud, 0, old)
        stop(cloud)
        shutil.copytree(
            data := cloud.site / "replica-2/data", tmp_path / "kept", ignore=shutil.ignore_patterns("*.sock")
        )
        for tenths in range(4, 24, 2):
            cloud.start(*cloud.replicas)
            time.sleep(tenths / 10)
            stop(cloud)
        upgrade(cloud)
        cloud.cli("provision", "--subnet", "reg", "--vcpus", 1, "--ram-mb", 1, "--name", "later")
        cloud.kill(2)
        shutil.rmtree(data)
        (tmp_path / "kept").rename(data)
        cloud.start(2)
        cloud.ready()
        after = stored(cloud, 2)
        assert after == stored(cloud, 0) and after[1:] == before[1:]
        (added,) = after[0]["vms"] ^ before[0]["vms"]
        assert ("name", "later") in added
        assert not cloud.tracebacks()


@latest
def test_a_conflict_keeps_both_sides_if_the_release_could_reach_only_one(tmp_path, old):
    with Cloud(tmp_path, source=old) as cloud:
        released_cluster(cloud, old, snapshot=False)
        later = until(lambda: cloud.get(0, "read", kind="vm", id="v0")[1].get("host"))
        cloud.kill(later)
        until(lambda: cloud.get(0, "read", kind="vm", id="v0")[1].get("host", later) != later)
        before = stored(cloud, 0, old, reaching=False)
        upgrade(cloud)
        after = stored(cloud, 0)
        (shown,), (replaced,) = after[0]["vms"] - before[0]["vms"], before[0]["vms"] - after[0]["vms"]
        assert {("vm", "v0"), ("host", later)} <= set(shown) and ("vm", "v0") in replaced
        before[0]["vms"] ^= {shown, replaced}
        assert after == before


@last_two
@pytest.mark.parametrize("part", ["rollcall-store", "rollcall-log"])
def test_so_do_single_processes_that_die_during_it_beside_an_empty_disk(tmp_path, old, part):
    with Cloud(tmp_path, source=old) as cloud:
        released_cluster(cloud, old, snapshot=True)
        before = stored(cloud, 0, old)
        stop(cloud)
        cloud.start(*cloud.replicas)
        for turn in range(6):
            time.sleep(0.2 * turn)
            until(lambda turn=turn: cloud.parts(turn % 3, part))[0].kill()
        until(lambda: [cloud.get(n, "replica")[1].get("serving") for n in cloud.replicas] == [True] * 3)
        cloud.kill(1)
        shutil.rmtree(cloud.site / "replica-1/data")
        cloud.start(1)
        cloud.ready()
        assert [stored(cloud, number) for number in cloud.replicas] == [before] * 3
        until(lambda: is_migrated(cloud))
        assert not cloud.tracebacks()


@pytest.mark.parametrize(
    ("old", "signs"), [("0.3.0", False), ("0.4.0", True), ("0.5.0", True), ("0.6.0", True)], indirect=["old"]
)
def test_the_released_commands_still_run(tmp_path, old, signs):
    with Cloud(tmp_path, source=old) as cloud:
        released_cluster(cloud, old, snapshot=False)
        upgrade(cloud)
        for command in ("call", "status", "hosts", "scopes", "queue", "diff", "audit", "explain vm v0", "list vm"):
            cloud.cli(*command.split(), source=old)
        has_eras = (old / "rollcall/model/request_ids.py").exists()
        cloud.cli(
            "provision", "--subnet", "reg", "--vcpus", 1, "--ram-mb", 1, source=old, codes=(0 if has_eras else 2,)
        )
        assert has_eras or "request-id-has-no-era" in cloud.log("cli")
        planner = old if signs else None  # Plans of a release before 0.4.0 are refused.
        cloud.cli("plan", "leftovers", "--out", "plan.json", source=planner)
        cloud.cli("approve", "plan.json", "--yes", "--count", 60, source=planner)
        assert json.loads(cloud.cli("apply", "plan.json", "--json", source=planner))["done"] == 60
        assert cloud.export(0, old) == cloud.export(1)
        assert not cloud.tracebacks()


@pytest.mark.parametrize("old", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"], indirect=True)
def test_a_released_agent_is_refused_with_the_upgrade_step(tmp_path, old):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.add_agents({"a": ("hypervisor", {})}, source=old)
        until(lambda: any("Install one version of Rollcall" in cloud.log(number) for number in cloud.replicas))
        assert not cloud.read(0, "hosts")


@pytest.mark.parametrize("old", [releases.LAST], indirect=True)
def test_agents_go_first_and_serve_the_last_releases_store(tmp_path, old):
    with Cloud(tmp_path, source=old) as cloud:
        released_cluster(cloud, old, snapshot=False)
        with Load(cloud, RANGES) as load:
            for cells in cloud.hosts:
                cloud.kill(cells["host"])
                cloud.start_agent(cells["host"])
                until(lambda cells=cells: version_of(cloud, cells["host"]) == rollcall.__version__)
                load.goes_on()
            for number in cloud.replicas:
                cloud.kill(number)
            cloud.start(*cloud.replicas)
            cloud.ready()
            load.goes_on()
        load.judge()
        assert {host["version"] for host in cloud.read(0, "hosts")} == {rollcall.__version__}
        assert not cloud.tracebacks() and "wire version" not in "".join(map(cloud.log, cloud.replicas))


def version_of(cloud, host):
    return cloud.read(0, "read", kind="host", id=host)["fields"].get("agent_version")


def vm_on(host, number):
    return {
        "vms": [row("vms", f"v{number}", host, "", "p", 1, 1, "running")],
        "ports": [row("ports", f"p{number}", host, f"v{number}", "n1", "")],
        "ips": [row("ips", "wide", f"10.1.0.{number}", f"p{number}", host, "false")],
    }


def beside_a_scrapped_host(cloud, old):
    """Rack r1's cables show that a host is gone, and r2 has none. Releases differ on whether r2 waits for it."""
    links = [row("links", "sw", "a")]
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"links": links})}
    cloud.start(*cloud.replicas, source=old)
    cloud.add_agents(machines, source=old, racks={"b": "r2"})
    hosts = [*cloud.hosts, row("hosts", "scrapped", "hypervisor", "r1", 8, 8192)]
    backup = {"hosts": hosts, "subnets": [row("subnets", "s2", "n", "10.2.0.0/24", "r2", "")]}
    cloud.rebuild(backup | {"ips": [row("ips", "s2", "10.2.0.9", "gone", "", "false")]}, source=old)


@pytest.mark.parametrize("old", ["0.1.0", "0.2.0"], indirect=True)
def test_what_the_release_granted_and_decided_stands_although_todays_rules_would_refuse(tmp_path, old):
    with Cloud(tmp_path, source=old) as cloud:
        beside_a_scrapped_host(cloud, old)
        granted = cloud.write(0, "provision", **WISH)
        assert granted["outcome"] == "created"
        cloud.cli("release", "--subnet", "s2", "10.2.0.9", source=old)
        cloud.cli("seal", "s2", source=old)
        audit = cloud.read(0, "audit", kind="decision")
        upgrade(cloud)
        assert [cloud.write(number, "provision", **WISH) for number in cloud.replicas] == [
            with_new_fields(WISH, granted)
        ] * 3
        assert cloud.read(0, "audit", kind="decision") == audit


@last_two
@pytest.mark.parametrize("seconds", [0.1, 12])
def test_a_store_that_the_release_left_in_mid_rebuild_is_finished_through_a_storm_of_faults(
    request, tmp_path, old, seconds
):
    """The longer wait leaves it a snapshot."""
    with Cloud(tmp_path, source=old) as cloud:
        cloud.start(*cloud.replicas, source=old)
        (storm := Storm(cloud, FIRST + int(seconds), old)).prepare()
        with storm.watching():
            storm.signal_agents(signal.SIGSTOP, list(RACKS)[:3])
            storm.order()
            cloud.kill("rebuild")
            time.sleep(seconds)
            stop(cloud)
            storm.source = None
            if request.node.callspec.params["old"] == "0.3.0":
                storm.recorded_from = time.monotonic()
            cloud.start(*cloud.replicas)
            for cells in cloud.hosts:
                cloud.start_agent(cells["host"])
            cloud.ready()
            if not cloud.read(0, "status")["backup_missing"]:  # So large a backup has another id now.
                storm.flags = ORDER[2:]
            storm.blow()
        judge(storm)
