"""Host a is attested as off when the store is copied. It comes back, is asked for a VM, and is cut off at the restore.

If b outlasted the attestation, its word alone must do after a power cut. So then a must wait for b.
"""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import SUBNET, decide, provision, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

IP = "10.1.0.9"


@pytest.mark.parametrize(("b_was_off", "holder"), [("", "a"), ("before", "a"), ("after", "b")])
def test_no_address_is_given_twice(tmp_path, b_was_off, holder):
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {}), "b": ("hypervisor", {})})
            cloud.rebuild({"subnets": [SUBNET]})
            cloud.silence("a")
            if b_was_off == "before":
                cloud.silence("b")
            assert decide(cloud, "attest", hosts=["a"]).get("count") == 1
            if b_was_off == "after":
                cloud.silence("b")
            restart_the_store(cloud, copy)

            cloud.start_agent("a")
            assert decide(cloud, "readmit", hosts=["a"]).get("count") == 1
            if b_was_off:
                assert decide(cloud, "attest", hosts=["b"]).get("count") == 1
            cloud.cli("roster", "confirm")
            settle(cloud, 1 if b_was_off else 2)
            first = provision(cloud, vm="", host="a", ip=IP)

            cloud.kill("a")  # Any VM runs on.
            restart_the_store(cloud, restore)
            if b_was_off:
                cloud.start_agent("b")
            until(lambda: (now := cloud.read(0, "status"))["hosts"].get("covered") or now["phase"] == "rolled-back")
            cloud.advance()
            settle(cloud, 1)
            roll_call(cloud)
            answer = provision(cloud, vm="", host="b", ip=IP)
        assert [host for host in "ab" if cloud.tables(host).get("ips")] == [holder], (first, answer)
        assert [first["outcome"], answer["outcome"]] == ["created" if host == holder else "refused" for host in "ab"]
