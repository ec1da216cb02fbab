"""A script describes a subnet, and keeps 10.1.0.9 back."""

import pytest

from tests.outsider.small_cloud import SUBNET, provision, rebuilt, roll_call, setting_up


@pytest.mark.parametrize("kept", ["10.1.0.8-10.1.0.15", "10.1.0.8/29", "10.1.0.9,10.1.0.10"])
def test_it_is_not_given_out(tmp_path, kept):
    machines = {"a": ("hypervisor", {"vms": []}), "b": ("switch", {"subnets": [SUBNET]})}
    with rebuilt(tmp_path, machines, {}) as cloud:
        with setting_up():
            with cloud.editing("b") as tables:
                tables["subnets"] = [SUBNET | {"kept_back": kept}]
            roll_call(cloud)
            outcome = provision(cloud, ip="10.1.0.9")["outcome"]
        assert outcome == "refused"
