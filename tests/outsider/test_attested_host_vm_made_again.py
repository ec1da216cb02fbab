"""See journal/bugs/attested-host-vm-made-again.md. In the control, the store is restarted and not restored."""

import json

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, decide, rebuilt, same_request, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle


def test_a_repeated_request_makes_no_second_vm_while_the_host_of_the_first_is_attested(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {}), "b": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, 2)
            first = json.loads(cloud.cli(*same_request(cloud)))
            cloud.kill(first["host"])
            restart_the_store(cloud, (lambda *_: None) if CONTROL else restore)
            until(lambda: CONTROL or cloud.get(0, "status")[1].get("phase") == "rolled-back")
            cloud.advance()
            until(lambda: decide(cloud, "attest", hosts=[first["host"]]).get("count"))
            settle(cloud, 1)
            second = json.loads(cloud.cli(*same_request(cloud), codes=(0, 3, 6)))
        made = [host for host in "ab" if cloud.tables(host).get("vms")]
        assert made == [first["host"]] and second["outcome"] != "refused", (first, second)
