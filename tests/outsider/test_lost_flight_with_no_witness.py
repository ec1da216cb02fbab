"""See journal/bugs/wiped-host-hides-a-restore.md and journal/bugs/address-of-a-lost-flight.md."""

import json
import shutil

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, roll_call, same_request, setting_up
from tests.outsider.test_restore_loses_a_departure import lose_a_departure
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


def test_a_vm_that_left_a_host_whose_disk_was_then_wiped_is_not_absent_after_a_restore(tmp_path):
    """Only that host reports before the advance. In the control its agent runs on, and so objects."""
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5")), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            rows = {table: cloud.tables("a")[table] for table in ("vms", "ports", "ips")}
            change(cloud, "a", {}, {"remove": rows, "why": "migrated", "migration": "m-1"})
            roll_call(cloud)
            until(lambda: verdict(cloud, "vm", "web") == "moving")
            state = cloud.folder / "agents/a/state"
            cloud.kill("b")
            if not CONTROL:
                cloud.kill("a")
                shutil.rmtree(state)
            restart_the_store(cloud, restore)
            if CONTROL:
                until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            else:
                cloud.start_agent("a")
                settle(cloud, 1)
            cloud.advance()
            cloud.start_agent("b")
            settle(cloud, 2)
            found = verdict(cloud, "vm", "web")
        assert found == ("moving" if CONTROL else "unconfirmed")


def test_the_address_of_a_vm_that_a_lost_history_made_is_not_given_out_while_it_is_between_hosts(tmp_path):
    """The subnet has no registrar. In the control the agent is not restarted, and so tells of the departure again."""
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            first = json.loads(cloud.cli(*same_request(cloud)))
            lose_a_departure(cloud, first["host"], first["vm"], 2)
            another = ("provision", "--subnet", "s", "--vcpus", 1, "--ram-mb", 1, "--ip", first["ip"], "--json")
            second = json.loads(cloud.cli(*another, codes=(0, 3, 6)))
        assert second["outcome"] != "created", (first, second)
