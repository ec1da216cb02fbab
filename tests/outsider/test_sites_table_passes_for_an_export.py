"""An address manager's table has columns `state`, `reason` and `source`. A printer missed its last ping sweep."""

import pytest

from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, provision, rebuilt

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sites-table-passes-for-an-export.md")


@pytest.mark.parametrize("column", ["comment", pytest.param("reason", marks=BUG)])
def test_each_of_its_addresses_is_held(tmp_path, column):
    printer = row("ips", "s", "10.1.0.5", "", "", "false") | {"state": "absent", "source": "by hand", column: "printer"}
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET], "ips": [printer]}) as cloud:
        assert provision(cloud, ip="10.1.0.5")["outcome"] == "refused"
