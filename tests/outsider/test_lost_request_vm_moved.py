"""See journal/bugs/lost-request-vm-moved.md. In the control, the VM stays on the host that was asked for."""

import json

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, rebuilt, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

WISH = ("provision", "--subnet", "s", "--vcpus", 1, "--ram-mb", 1, "--json", "--host", "a", "--request")


def migrate(cloud):
    with cloud.editing("a") as source:
        moved = {table: source.pop(table) for table in ("vms", "ports", "ips")}
    with cloud.editing("b") as target:
        target |= {table: [cells | {"host": "b"} for cells in rows] for table, rows in moved.items()}


def test_a_lost_request_is_not_refused_while_its_vm_runs_on_another_host(tmp_path):
    holder, other = "ab" if CONTROL else "ba"
    with rebuilt(tmp_path, {host: ("hypervisor", {}) for host in "ab"}, {"subnets": [SUBNET]}) as cloud:

        def place(vm):
            seen = cloud.get(0, "read", kind="vm", id=vm)[1]
            return seen.get("state"), seen.get("host")

        def ended():
            again = json.loads(cloud.cli(*WISH, request, codes=(0, 3, 6)))
            return (again["problem"] or {}).get("code") != "unanswered" and again

        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            vm = json.loads(cloud.cli(*WISH, request := request_id(cloud)))["vm"]
            if not CONTROL:
                migrate(cloud)
            roll_call(cloud)
            until(lambda: place(vm) == ("live", holder))
            for host in "ab":  # The power cut that costs the store its disks. Only one host comes back.
                cloud.kill(host)
            restart_the_store(cloud, restore)
            cloud.start_agent(other)
            if not CONTROL:
                until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            settle(cloud, 1)
            answer = until(ended)
            assert [cells["vm"] for cells in cloud.tables(holder)["vms"]] == [vm]
        assert answer["outcome"] != "refused", answer
