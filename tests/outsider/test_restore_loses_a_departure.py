"""See journal/bugs/restore-loses-a-departure.md. In the controls, the agent is not restarted, and so tells it again."""

import json

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt, verdict
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, roll_call, same_request, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET as BOUND
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


def lose_a_departure(cloud, host, vm, hosts):
    """The VM leaves with a cause and an id, the store saves that, and is then restored from the earlier copy."""
    rows = {table: cloud.tables(host)[table] for table in ("vms", "ports", "ips")}
    change(cloud, host, {}, {"remove": rows, "why": "migrated", "migration": "m-1"})
    roll_call(cloud)
    until(lambda: verdict(cloud, "vm", vm) == "moving")
    if not CONTROL:
        cloud.kill(host)
        cloud.gap_s = LONG_GAP_S  # Not before, or the set-up would have to wait that long.
        cloud.start_agent(host)
    restart_the_store(cloud, restore)
    until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
    cloud.advance()
    settle(cloud, hosts)


def test_a_repeat_makes_no_second_vm_while_the_first_is_between_hosts_and_its_port_is_bound(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [BOUND]})}
    with rebuilt(tmp_path, machines, {"subnets": [BOUND]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 3)
            first = json.loads(cloud.cli(*same_request(cloud)))
            lose_a_departure(cloud, first["host"], first["vm"], 3)
            assert [cells["port"] for cells in cloud.tables("sw")["ips"]] == [first["port"]]
            second = json.loads(cloud.cli(*same_request(cloud), codes=(0, 3, 6)))
        assert not [host for host in "ab" if cloud.tables(host).get("vms")], (first, second)


def test_a_vm_whose_departure_was_lost_in_a_restore_is_not_absent(tmp_path):
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5")), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            lose_a_departure(cloud, "a", "web", 2)
            found = verdict(cloud, "vm", "web"), verdict(cloud, "ip", "10.1.0.5", "s"), verdict(cloud, "scope", "cloud")
        assert found[0] not in ("absent", "live"), found
