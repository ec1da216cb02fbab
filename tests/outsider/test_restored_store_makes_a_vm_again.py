"""See journal/bugs/restored-store-makes-a-vm-again.md."""

import json
import shutil

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, rebuilt, roll_call, same_request, setting_up

SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


def restart_the_store(cloud, with_each_folder):
    for number in cloud.replicas:
        cloud.kill(number)
    for number in cloud.replicas:
        with_each_folder(cloud.site / f"replica-{number}/data", cloud.folder / f"copy-{number}")
    cloud.start(*cloud.replicas)
    cloud.ready()


def copy(data, kept):
    shutil.copytree(data, kept, ignore=shutil.ignore_patterns("*.sock"))


def restore(data, kept):
    shutil.rmtree(data)
    kept.rename(data)


def settle(cloud, hosts):
    until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == hosts)
    roll_call(cloud)


def test_a_repeated_request_makes_no_second_vm_while_the_registrar_binds_the_first(tmp_path):
    """In the control, the first VM's host answers."""
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 3)
            first = json.loads(cloud.cli(*same_request(cloud)))
            if not CONTROL:
                cloud.kill(first["host"])
            restart_the_store(cloud, restore)
            until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            settle(cloud, 3 if CONTROL else 2)
            second = json.loads(cloud.cli(*same_request(cloud), codes=(0, 3, 6)))
        made = [host for host in "ab" if cloud.tables(host).get("vms")]
        assert made == [first["host"]] and second["outcome"] != "refused", (first, second)
