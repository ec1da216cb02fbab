"""The machines change between a plan's approval and its `apply`, and the leader is replaced by an empty disk."""

import shutil
import signal
import time

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row

pytestmark = slow
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


def guest(vm, host):
    return {
        "vms": [row("vms", vm, host, "", "p", 1, 1, "running")],
        "ports": [row("ports", f"p-{vm}", host, vm, "n", "")],
        "ips": [row("ips", "s", "10.1.0.5", f"p-{vm}", host, "false")],
    }


def approved(cloud, machines, *draft):
    cloud.start(*cloud.replicas)
    cloud.add_agents(machines)
    cloud.rebuild({"subnets": [SUBNET]})
    cloud.cli("call")
    cloud.cli(*draft)
    cloud.cli("approve", "plan.json", "--yes")
    cloud.kill(leader := cloud.leader())
    shutil.rmtree(cloud.site / f"replica-{leader}/data")
    cloud.start(leader)
    cloud.ready()
    until(lambda: cloud.hosts_are("covered"))


def test_a_binding_stays_if_its_vm_has_come_to_a_host_that_is_slow_to_say_so(tmp_path):
    switch = {"subnets": [SUBNET], "ips": guest("late", "sw")["ips"]}
    with Cloud(tmp_path) as cloud:
        approved(cloud, {"a": ("hypervisor", {}), "sw": ("switch", switch)}, "plan", "leftovers")
        cloud.signal("a", signal.SIGSTOP)
        with cloud.editing("a") as tables:
            tables.update(guest("late", "a"))
        cloud.spawn("apply", "apply", "plan.json")
        time.sleep(7)  # Long enough for the host to count as silent.
        cloud.signal("a", signal.SIGCONT)
        cloud.finish("apply", codes=(1, 3))
        assert not cloud.acts()
        assert not cloud.tracebacks()


def test_the_last_copy_stays_if_the_one_to_be_kept_has_gone(tmp_path):
    machines = {host: ("hypervisor", {"vms": guest("twin", host)["vms"]}) for host in "ab"}
    machines["sw"] = ("switch", {"subnets": [SUBNET]})
    with Cloud(tmp_path) as cloud:
        approved(cloud, machines, "resolve", "vm", "twin", "--keep", "a")
        with cloud.editing("a") as tables:
            tables.clear()
        cloud.cli("call")
        cloud.cli("apply", "plan.json", codes=(1, 3))
        assert not cloud.acts()
        assert not cloud.tracebacks()
