"""OpenStack's own dump against what runs."""

import pytest

from rollcall.backup.openstack import convert
from tests.handback.test_compare import findings, running
from tests.ledger.desk import rows
from tests.openstack.samples import DUMP, read_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/compare-misses-dhcp-ports.md")
def test_a_dhcp_port_that_the_dump_has_is_no_finding(tmp_path):
    convert([DUMP], out := tmp_path / "out")
    tables = {path.stem: read_table(out, path.stem) for path in out.glob("*.csv")}
    of_vms = {row["port"] for row in tables["ports"] if row["vm"]}
    (port,) = {row["port"] for row in tables["ips"]} - of_vms - {""}
    desk = running({}, rows(ports=[{"port": port, "host": "a", "owner": "dhcp"}]))
    assert findings(desk, rows(**tables)).get(f"port {port}") != "created"
