"""A VM that changed state and left within one report of 0.3.0 had one stay on that host, not two."""

import sys

import pytest

from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import random_id, row
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import SUBNETS, latest, old, upgrade, vm_on  # noqa: F401

pytestmark = slow
both = pytest.mark.parametrize("upgraded", [True, False])
READ = """import fcntl, json, os, sys
with open(sys.argv[1] + ".lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    print(text := open(sys.argv[1]).read())
    tables = json.loads(text)
    if tables.pop("changes", None):
        with open(sys.argv[1] + ".new", "w") as file:
            json.dump(tables, file)
        os.replace(file.name, sys.argv[1])
"""


class Telling(Cloud):
    """Its machines list each change once, as the manual asks."""

    def start_agent(self, host, source=None):
        (script := self.folder / "read.py").write_text(READ)
        path = self.folder / f"agents/{host}/agent.toml"
        path.write_text(path.read_text().replace('["cat"', f'["{sys.executable}", "-IS", "{script}"'))
        super().start_agent(host, source)

    def begin(self, machines, source):
        self.start(*self.replicas, source=source)
        self.add_agents({host: ("hypervisor", tables) for host, tables in machines.items()}, source=source)
        self.rebuild({"subnets": SUBNETS[:1]}, source=source)
        self.cli("roster", "confirm", source=source)

    def leave(self, host, why, source, by_way_of=""):
        rows, steps = vm_on(host, 5), []
        if by_way_of:
            last = [row("vms", "v5", host, "", "p", 1, 1, by_way_of)]
            steps, rows = [{"remove": {"vms": rows["vms"]}, "add": {"vms": last}}], rows | {"vms": last}
        with self.editing(host) as tables:
            tables.clear()
            tables["changes"] = [*steps, {"remove": rows, "why": why}]
        self.settle(source)

    def settle(self, source=None):
        for _ in range(2):
            self.cli("call", source=source)

    def state(self):
        self.settle()
        return self.get(0, "read", kind="vm", id="v5")[1]["state"]


@latest
@both
def test_a_vm_that_migrated_quickly_and_is_deleted_later_is_absent(tmp_path, old, upgraded):  # noqa: F811
    source = old if upgraded else None
    with Telling(tmp_path, source=source) as cloud:
        cloud.begin({"a": vm_on("a", 5), "b": {}}, source)
        cloud.leave("a", "migrated", source, by_way_of="migrating-out")
        with cloud.editing("b") as tables:
            tables.update(vm_on("b", 5))
        cloud.settle(source)
        upgrade(cloud)
        cloud.leave("b", "deleted", None)
        assert cloud.state() == "absent"


@latest
@both
def test_a_copy_that_was_paused_and_deleted_is_no_arrival(tmp_path, old, upgraded):  # noqa: F811
    source = old if upgraded else None
    with Telling(tmp_path, source=source, gap_s=0 if upgraded else None) as cloud:
        cloud.begin({"a": vm_on("a", 5), "b": vm_on("b", 5), "c": {}}, source)
        cloud.leave("a", "migrated", source)  # It is on its way to c.
        cloud.leave("b", "deleted", source, by_way_of="paused")
        print("before the upgrade:", cloud.get(0, "read", kind="vm", id="v5")[1])
        upgrade(cloud)
        state = cloud.state()
        cloud.cli("release", "--subnet", "wide", "10.1.0.5", codes=(0, 3))
        wish = {
            "request": request_id(cloud),
            "vm": random_id("new"),
            "vcpus": 1,
            "ram_mb": 1,
            "subnet": "wide",
            "ip": "10.1.0.5",
        }
        assert (state, cloud.write(0, "provision", **wish)["outcome"]) == ("unknown", "refused")
