"""A subnet whose network nothing shows may share it with an overlapping subnet that a dark host can use."""

import pytest

from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, rebuilt, setting_up

IP = "10.1.0.77"


@pytest.mark.parametrize("bare", ["s", "far"])
def test_an_address_of_a_dark_host_is_not_given_out(tmp_path, bare):
    """Both subnets are on the network n. The dark host's VM is newer than the backup."""
    rows = {"s": SUBNET | {"racks": "r1"}, "far": SUBNET | {"subnet": "far", "racks": "r2"}}
    if not CONTROL:
        rows[bare]["network"] = ""
    subnets = {"subnets": list(rows.values())}
    machines = {"a": ("hypervisor", subnets), "dark": ("hypervisor", guest("web", "dark", IP, "far"))}
    with setting_up(), rebuilt(tmp_path, machines, subnets, dark=["dark"], racks={"dark": "r2"}) as cloud:
        outcome = provision(cloud, ip=IP)["outcome"]
    assert outcome == "refused"
