"""A provision in a range of IPv4-mapped addresses must end, or the range be refused."""

import uuid

from tests.outsider.small_cloud import CONTROL, SUBNET, rebuilt, request_id, setting_up

MANY_ENTRIES = 1000  # A provision takes a few dozen.


def test_a_provision_ends(tmp_path):
    cidr = "10.3.0.0/24" if CONTROL else "::ffff:10.3.0.0/120"
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "m"}
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            if "Added" not in cloud.cli("subnet", "add", "m", "--network", "m", "--cidr", cidr, codes=(0, 2, 3)):
                return
        wish["request"] = request_id(cloud)
        while cloud.post(0, "provision", **wish)[0] not in (200, 409):
            assert cloud.get(0, "status")[1].get("index", 0) < MANY_ENTRIES
