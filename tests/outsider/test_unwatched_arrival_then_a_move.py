"""A VM arrives while its destination's agent is down. It is seen to run there, to migrate again and to be deleted."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import SUBNET, guest, in_backup, roll_call, setting_up


def on(host):
    return guest("web", host, "10.1.0.5")


def runs_on(cloud, host):
    roll_call(cloud)
    until(lambda: (found := cloud.read(0, "read", kind="vm", id="web"))["state"] == "live" and found["host"] == host)


@pytest.mark.parametrize("is_down", [False, True])
def test_it_reads_absent_with_no_operator(tmp_path, is_down):
    machines = {"a": ("hypervisor", on("a")), "b": ("hypervisor", {}), "c": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, in_backup(on("a")) | {"subnets": [SUBNET]}, gap_s=3) as cloud:
        with setting_up():
            change(cloud, "a", {}, {"remove": on("a"), "why": "migrated", "migration": "m1"})
            if is_down:
                cloud.silence("b")
                with cloud.editing("b") as tables:
                    tables.update(on("b"))
                cloud.start_agent("b")
            else:
                change(cloud, "b", on("b"), {"add": on("b"), "migration": "m1"})
            runs_on(cloud, "b")
            change(cloud, "b", {}, {"remove": on("b"), "why": "migrated", "migration": "m2"})
            change(cloud, "c", on("c"), {"add": on("c"), "migration": "m2"})
            runs_on(cloud, "c")
            change(cloud, "c", {}, {"remove": on("c"), "why": "deleted"})
            roll_call(cloud)
        until(lambda: verdict(cloud, "vm", "web") == "absent", 12 if is_down else 60)


@pytest.mark.parametrize("restarts", [False, True])
def test_so_does_one_whose_destinations_agent_restarted_during_a_live_migration(tmp_path, restarts):
    machines = {"a": ("hypervisor", on("a")), "b": ("hypervisor", {})}
    coming = on("b") | {"vms": [on("b")["vms"][0] | {"power": "migrating-in"}]}
    with rebuilt(tmp_path, machines, in_backup(on("a")) | {"subnets": [SUBNET]}, gap_s=3) as cloud:
        with setting_up():
            change(cloud, "b", coming, {"add": coming, "migration": "m1"})
            roll_call(cloud)
            if restarts:
                cloud.silence("b")
                cloud.start_agent("b")
                until(lambda: cloud.hosts_are("covered"))
            change(cloud, "a", {}, {"remove": on("a"), "why": "migrated", "migration": "m1"})
            change(cloud, "b", on("b"))
            runs_on(cloud, "b")
            change(cloud, "b", {}, {"remove": on("b"), "why": "deleted"})
            roll_call(cloud)
        until(lambda: verdict(cloud, "vm", "web") == "absent", 12 if restarts else 60)
