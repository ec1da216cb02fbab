"""Under OVN, a subnet whose DHCP names no DNS server. neutron names its default, unless the subnet refuses that."""

import pytest

from rollcall.openstack.repair.steps import write_repair
from tests.openstack.samples import section
from tests.openstack.tenants import DUMP, IDS, Tenants
from tests.openstack.test_understood import statements


def repair_without_servers(tmp_path, *subnets):
    cloud, ids = Tenants(tmp_path / "export"), [IDS[label] for label in subnets]
    for row in cloud.ovn["DHCP_Options"].values():
        if dict(row["external_ids"][1]).get("subnet_id") in ids:
            row["options"][1] = [each for each in row["options"][1] if each[0] != "dns_server"]
    cloud.save()
    write_repair(cloud.folder, [DUMP], tmp_path / "out", northbound=cloud.copy)
    return [(tmp_path / "out" / name).read_text() for name in ("repair.sql", "report.txt")]


@pytest.mark.parametrize("subnet", ["quiet4", "green4"], ids=["in the dump", "newer"])
def test_it_goes_on_naming_none_and_the_report_says_so(tmp_path, subnet):
    script, report = repair_without_servers(tmp_path, subnet)
    assert statements(script, "INTO `neutron`.`dnsnameservers`", IDS[subnet], "'0.0.0.0'")
    assert f"Subnet {IDS[subnet]} gets DNS server 0.0.0.0" in report and "default DNS servers for IPv4" not in report


def test_if_no_subnet_shows_a_default_the_report_says_that_none_is_assumed(tmp_path):
    script, report = repair_without_servers(tmp_path, "quiet4", "blue4", "green4")
    assert not statements(script, "`dnsnameservers`", "'0.0.0.0'") and not statements(
        script, "`dnsnameservers`", "'::'"
    )
    kept = "".join(section(report, "Kept as in the dump"))
    assert "default DNS servers for IPv4" in kept and "default DNS servers for IPv6" in kept
