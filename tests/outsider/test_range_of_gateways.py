"""A subnet's routers share one address, and have one each: three in a row, in a column `gateway`."""

import pytest

from tests.outsider.small_cloud import SUBNET, provision, rebuilt

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/range-of-gateways.md")


@pytest.mark.parametrize("cell", ["10.1.0.1, 10.1.0.2, 10.1.0.3", pytest.param("10.1.0.1-10.1.0.3", marks=BUG)])
def test_none_of_them_is_given_out(tmp_path, cell):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET | {"gateway": cell}]}) as cloud:
        assert provision(cloud, ip="10.1.0.2")["outcome"] == "refused"
