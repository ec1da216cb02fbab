"""A reservation outlasts its hand-back, and is cancelled in the next incident."""

import uuid

import pytest

from tests.outsider.small_cloud import SUBNET, provision, rebuilt, request_id, roll_call, setting_up

IP = "10.1.0.9"


@pytest.mark.parametrize("is_handed_back", [False, True])
def test_a_cancel_that_is_refused_frees_nothing(tmp_path, is_handed_back):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            request, terms = request_id(cloud), {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
            cloud.write(0, "provision", request=request, ip=IP, reserve=True, **terms)
            if is_handed_back:
                cloud.hand_back()
                cloud.cli("rebuild", "--roster", "roster/hosts.csv")
            assert provision(cloud, ip=IP)["problem"]["code"] == "ip-taken"
            cloud.cli("reservation", "cancel", request, codes=range(8))
            roll_call(cloud)
            is_freed = provision(cloud, ip=IP)["outcome"] == "created"
        assert is_freed != ("no-such-reservation" in cloud.log("cli"))
