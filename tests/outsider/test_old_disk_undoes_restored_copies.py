"""Every replica is restored from its copy of `data`. After a later power cut, one disk is as before that restore."""

import pytest

from tests.outsider.cloud import Cloud
from tests.outsider.small_cloud import SUBNET, decide, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


def only_the_last(step):
    return lambda data, kept: kept.name == "copy-4" and step(data, kept.with_name("old-disk"))


@pytest.mark.parametrize("is_from_before", [False, True])
def test_one_old_disk_loses_no_decision(tmp_path, is_from_before):
    with Cloud(tmp_path, replicas=5) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {})})
            cloud.rebuild({"subnets": [SUBNET]})
            restart_the_store(cloud, copy)
            for _ in range(4):  # Its terms get ahead. tests/log/test_restored_copies.py makes sure of that.
                cloud.kill(leader := cloud.leader())
                cloud.start(leader)
                cloud.ready()

            def go_back(data, kept):
                if is_from_before:
                    only_the_last(copy)(data, kept)
                restore(data, kept)

            restart_the_store(cloud, go_back)
            cloud.advance()
            if not is_from_before:
                restart_the_store(cloud, only_the_last(copy))
            settle(cloud, 1)
            assert decide(cloud, "addsubnet", subnet="new", network="m", cidr="10.9.0.0/24").get("count") == 1
            restart_the_store(cloud, only_the_last(restore))
            audits = [str(cloud.read(number, "audit")) for number in cloud.replicas]
        assert all("Added subnet new" in audit for audit in audits), cloud.read(0, "status")["phase"]
