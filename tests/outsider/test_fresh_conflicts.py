"""One report brings 15,000 conflicts. The store judges them at leisure, but no later answer may miss one."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from random import Random

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row
from tests.outsider.test_bulk import PATIENCE

pytestmark = slow
COUNT = 15_000
SUBNET = row("subnets", "s", "n", "10.1.0.0/16", "", "")


def address(number):
    return f"10.1.{number // 250}.{number % 250 + 1}"


def guests():
    numbers = range(COUNT)
    return {
        "vms": [row("vms", f"v{n}", "a", "", "p", 1, 1, "running") for n in numbers],
        "ports": [row("ports", f"p{n}", "a", f"v{n}", "n", "") for n in numbers],
        "ips": [row("ips", "s", address(n), f"p{n}", "a", "false") for n in numbers],
        "attachments": [row("attachments", f"d{n}", f"v{n}", "a") for n in numbers],
    }


def rivals():
    """In turn a copy of the VM, a second port with its address, and a second user of its volume."""
    copies = [row("vms", f"v{n}", "b", "", "p", 1, 1, "stopped") for n in range(0, COUNT, 3)]
    return {
        "vms": [*copies, *(row("vms", name, "b", "", "p", 1, 1, "running") for name in ("marker", "rival"))],
        "ports": [row("ports", "thief", "b", "", "n", "")],
        "ips": [row("ips", "s", address(n), "thief", "b", "false") for n in range(1, COUNT, 3)],
        "attachments": [row("attachments", f"d{n}", "rival", "b") for n in range(2, COUNT, 3)],
    }


def questions(number):
    ip, attachment = ("ip", address(number), "s"), ("attachment", f"v{number}", f"d{number}")
    return [[("port", f"p{number}", ""), ip, attachment, ("vm", f"v{number}", "")], [ip], [attachment]][number % 3]


def misses_none(cloud, replica):
    """Each replica is first asked in another way, since one answer may make it judge for the next."""

    def reads():
        for number in Random(replica).sample(range(COUNT), 30):
            for kind, name, within in questions(number):
                assert cloud.read(replica, "read", kind=kind, id=name, within=within)["state"] == "unknown"

    def scopes():
        for scope in ("rack:r1", "subnet:s", "cloud"):
            assert cloud.read(replica, "read", kind="scope", id=scope)["state"] != "complete"

    def lists():
        assert cloud.read(replica, "list", kind="ip", state="live", limit=1)["total"] <= COUNT // 3

    until(lambda: cloud.get(replica, "read", kind="vm", id="marker")[1].get("state") == "live")
    for ask in ([reads, scopes, lists] * 2)[replica:][:3]:
        ask()


def test_every_replica_and_one_with_an_empty_disk(tmp_path):
    volumes = [row("volumes", f"d{n}", "st", 1, "p", "false") for n in range(COUNT)]
    machines = {"a": ("hypervisor", guests()), "b": ("hypervisor", {}), "st": ("storage", {"volumes": volumes})}
    with Cloud(tmp_path, **PATIENCE) as cloud, ThreadPoolExecutor(3) as pool:
        cloud.start(*cloud.replicas)
        cloud.add_agents(machines, racks={"b": "r2"})
        cloud.rebuild({"subnets": [SUBNET]})
        until(lambda: cloud.get(0, "read", kind="scope", id="cloud")[1].get("state") == "complete")
        with cloud.editing("b") as tables:
            tables.update(rivals())
        list(pool.map(misses_none, [cloud] * 3, cloud.replicas))
        cloud.kill(victim := cloud.leader())
        shutil.rmtree(cloud.site / f"replica-{victim}/data")
        cloud.start(victim)
        misses_none(cloud, victim)
        assert not cloud.tracebacks()
