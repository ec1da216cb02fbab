"""See journal/bugs/second-row-drops-kept-back.md."""

import pytest

from tests.outsider.small_cloud import SUBNET, provision, rebuilt

LOW, HIGH = "10.1.0.1-10.1.0.4", "10.1.0.250-10.1.0.254"


@pytest.mark.parametrize("rows", ["one", "two"])
def test_no_address_is_given_out_that_any_row_keeps_back(tmp_path, rows):
    subnets = [SUBNET | {"kept_back": each} for each in ([LOW, HIGH] if rows == "two" else [f"{LOW} {HIGH}"])]
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": subnets}) as cloud:
        outcomes = [provision(cloud, ip=ip)["outcome"] for ip in ("10.1.0.2", "10.1.0.251", "10.1.0.9")]
    assert outcomes == ["refused", "refused", "created"]
