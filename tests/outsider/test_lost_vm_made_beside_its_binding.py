"""See journal/bugs/lost-vm-made-beside-its-binding.md."""

import json
import uuid

from tests.outsider.cloud import until
from tests.outsider.scripted import LONG_GAP_S, change, rebuilt
from tests.outsider.small_cloud import CONTROL, roll_call, same_request, setting_up
from tests.outsider.test_restore_loses_a_departure import lose_a_departure
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, settle

MACHINES = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}


def creates(cloud):
    return [act["host"] for act in cloud.acts() if act["action"] == "create"]


def test_a_repeat_makes_no_second_vm_once_the_binding_of_the_first_has_changed(tmp_path):
    """In the control, the binding stays as it was."""
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 3)
            first = json.loads(cloud.cli(*same_request(cloud)))
            lose_a_departure(cloud, first["host"], first["vm"], 3)
            (binding,) = (tables := cloud.tables("sw"))["ips"]
            binding |= {} if CONTROL else {"chassis": "its-destination"}
            change(cloud, "sw", tables)
            roll_call(cloud)
            second = json.loads(cloud.cli(*same_request(cloud), codes=(0, 3, 6)))
        assert creates(cloud) == [first["host"]], (first, second)


def test_nor_does_a_repeat_to_a_new_store(tmp_path):
    """In the control, the VM has not left its host."""
    for name in ("lost", "new"):
        (tmp_path / name).mkdir()
    with setting_up(), rebuilt(tmp_path / "lost", MACHINES, {"subnets": [SUBNET]}) as cloud:
        command = (*same_request(cloud), "--vm", uuid.uuid4())
        first = json.loads(cloud.cli(*command))
        if not CONTROL:
            rows = {table: cloud.tables(first["host"])[table] for table in ("vms", "ports", "ips")}
            change(cloud, first["host"], {}, {"remove": rows, "why": "migrated", "migration": "m-1"})
            until(lambda: not any(cloud.tables(first["host"]).values()))
        machines = {host: (kind, cloud.tables(host)) for host, (kind, _) in MACHINES.items()}
        assert [cells["port"] for cells in machines["sw"][1]["ips"]] == [first["port"]]
    with rebuilt(tmp_path / "new", machines, {"subnets": [SUBNET]}, gap_s=LONG_GAP_S) as cloud:
        with setting_up():
            second = json.loads(cloud.cli(*command, codes=(0, 3, 6)))
        assert not creates(cloud), (first, second)
