"""After a restore from a copy made under `rebuild --observe`, only an agent's memory shows that VMs were made."""

import json

from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.small_cloud import SUBNET, request_id
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle
from tests.outsider.test_restored_store_refuses_made_vm import WISH


def test_a_request_waits_for_its_silent_host_and_is_then_told_of_its_vm(tmp_path):
    with Cloud(tmp_path) as cloud:

        def outcome():
            answer = json.loads(cloud.cli(*WISH, request, codes=(0, 3, 6)))
            assert answer["outcome"] != "refused"
            return (answer["problem"] or {}).get("code", answer["outcome"])

        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", {}) for host in "ab"})
        cloud.rebuild({"subnets": [SUBNET]}, "--observe")
        restart_the_store(cloud, copy)
        cloud.cli("rebuild", *ORDER)
        settle(cloud, 2)
        request = request_id(cloud)
        until(lambda: outcome() == "created")

        cloud.kill("a")
        restart_the_store(cloud, restore)
        cloud.cli("rebuild", *ORDER)
        settle(cloud, 1)
        until(lambda: outcome() == "vm-may-exist")

        cloud.start_agent("a")
        until(lambda: outcome() == "created")
        assert len(cloud.tables("a")["vms"]) == 1
