"""Host a is attested as off when the store is copied. It comes back and gets a VM, and is cut off at the restore."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, decide, provision, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

IP = "10.1.0.9"


@pytest.mark.parametrize("b_was_off", [False, True])
def test_no_address_is_given_twice(tmp_path, b_was_off):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {})})
            cloud.rebuild({"subnets": [SUBNET]})
            cloud.silence("a")
            assert decide(cloud, "attest", hosts=["a"]).get("count") == 1
            if b_was_off:
                cloud.silence("b")
            restart_the_store(cloud, copy)

            cloud.start_agent("a")
            assert decide(cloud, "readmit", hosts=["a"]).get("count") == 1
            if b_was_off:
                assert decide(cloud, "attest", hosts=["b"]).get("count") == 1
            cloud.cli("roster", "confirm")
            settle(cloud, 1 if b_was_off else 2)
            assert provision(cloud, vm="", host="a", ip=IP)["outcome"] == "created"

            cloud.kill("a")  # Its VM runs on.
            restart_the_store(cloud, restore)
            if b_was_off:
                cloud.start_agent("b")
            until(lambda: (now := cloud.read(0, "status"))["hosts"].get("covered") or now["phase"] == "rolled-back")
            cloud.advance()
            settle(cloud, 1)
            roll_call(cloud)
            answer = provision(cloud, vm="", host="b", ip=IP)
        assert answer["outcome"] == "refused", [cloud.tables(host)["ips"] for host in "ab"]
