"""See journal/bugs/refused-after-its-vm-was-deleted.md."""

from tests.outsider.cloud import until
from tests.outsider.scripted import change, rebuilt, verdict
from tests.outsider.small_cloud import SUBNET, provision, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


def test_a_lost_request_is_not_refused_once_the_store_has_seen_its_vm(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {"subnets": [SUBNET]})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 1)
            request = request_id(cloud)
            first = provision(cloud, request=request, vm="web")
            assert first["outcome"] == "created"
            roll_call(cloud)
            restart_the_store(cloud, restore)
            until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            settle(cloud, 1)
            rows = {table: cloud.tables("a")[table] for table in ("vms", "ports", "ips")}
            change(cloud, "a", {"subnets": [SUBNET]}, {"remove": rows, "why": "deleted"})
            roll_call(cloud)
            until(lambda: verdict(cloud, "vm", "web") == "absent")
            second = provision(cloud, request=request, vm="web")
        assert second["outcome"] == "created", str(second)
