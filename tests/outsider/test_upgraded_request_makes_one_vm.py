"""`provision --request ID` makes one VM, also if 0.3.0 ran it first."""

import json

import pytest

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import random_id
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import SUBNETS, is_migrated, latest, old, upgrade  # noqa: F401

pytestmark = slow
WISH = ("provision", "--subnet", "wide", "--vcpus", 1, "--ram-mb", 1, "--json", "--request")


@latest
@pytest.mark.parametrize("restarted", [False, True])
def test_a_repeat_after_the_upgrade_makes_no_second_vm(tmp_path, old, restarted):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:

        def provision(*more):
            return json.loads(cloud.cli(*WISH, *more))["vm"]

        def vms():
            return {each["id"] for each in cloud.read(0, "list", kind="vm")["readings"]}

        cloud.start(*cloud.replicas, source=old)
        cloud.add_agents({"a": ("hypervisor", {})}, source=old)
        cloud.rebuild({"subnets": SUBNETS[:1]}, source=old)
        cloud.cli("roster", "confirm", source=old)
        first = json.loads(cloud.cli(*WISH, "order-77", source=old))["vm"]
        upgrade(cloud)
        if restarted:
            until(lambda: is_migrated(cloud))
            upgrade(cloud)
        cloud.cli(*WISH, "order-77", codes=(0, 2))
        assert vms() == {first}
        assert provision("order-77", "--vm", first) == first
        cloud.cli(*WISH, "order-77", codes=(2,))

        # New requests work, and can be repeated.
        ways = [(request_id(cloud),), (request_id(cloud), "--vm", random_id("new"))]
        assert vms() | {provision(*way) for way in ways * 2} == vms() and len(vms()) == 3
