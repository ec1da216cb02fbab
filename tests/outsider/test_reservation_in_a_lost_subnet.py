"""A restore loses an added subnet that has given out an address. Its range is added again under another id."""

import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, decide, provision, rebuilt, request_id, roll_call, setting_up
from tests.outsider.test_restored_standby_drops_a_reservation import restore

RANGE, IP = {"network": "n", "cidr": "10.9.0.0/24"}, "10.9.0.9"


@pytest.mark.parametrize("outcome", ["created", "reserved"])
def test_its_address_is_not_given_out_again(tmp_path, outcome):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.cli("snapshot", "save", "before")
            decide(cloud, "addsubnet", subnet="first", **RANGE)
            wish = {"request": request_id(cloud), "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1}
            wish |= {"subnet": "first", "ip": IP, "reserve": outcome == "reserved"}
            until(lambda: cloud.write(0, "provision", **wish)["outcome"] == outcome)
            restore(cloud, "before")
            cloud.advance()
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            assert len(cloud.read(0, "reservations")) == wish["reserve"]
            decide(cloud, "addsubnet", subnet="second", **RANGE)
            rival = provision(cloud, subnet="second", ip=IP)
        assert rival["outcome"] == "refused", rival
