"""Under OVN, neutron names its default DNS servers to a subnet that has none, unless the subnet refuses that."""

import pytest

from rollcall.openstack.repair.steps import write_repair
from tests.openstack.tenants import DUMP, IDS, Tenants
from tests.openstack.test_understood import statements

REFUSAL = "INTO `neutron`.`dnsnameservers`", "'0.0.0.0'"


def repair_without_servers(tmp_path, default, *subnets):
    cloud, ids = Tenants(tmp_path / "export"), [IDS[label] for label in subnets]
    cloud.change("hosts", {"host": "controller"}, default_dns=default)
    for row in cloud.ovn["DHCP_Options"].values():
        if dict(row["external_ids"][1]).get("subnet_id") in ids:
            row["options"][1] = [each for each in row["options"][1] if each[0] != "dns_server"]
    cloud.save()
    write_repair(cloud.folder, [DUMP], tmp_path / "out", northbound=cloud.copy)
    return [(tmp_path / "out" / name).read_text() for name in ("repair.sql", "report.txt")]


@pytest.mark.parametrize("subnets", [["quiet4"], ["green4"], ["quiet4", "blue4", "green4"]], ids=" ".join)
@pytest.mark.parametrize(("default", "must_refuse"), [("192.0.2.53", True), ("none", False), ("2001:db8::53", False)])
def test_a_subnet_that_names_none_refuses_the_default_if_there_is_one(tmp_path, default, must_refuse, subnets):
    """However many of the other subnets name none."""
    script, report = repair_without_servers(tmp_path, default, *subnets)
    assert [bool(statements(script, *REFUSAL, IDS[each])) for each in subnets] == [must_refuse] * len(subnets)
    assert "gets DNS server" not in report


def test_it_also_refuses_one_that_no_agent_can_read_and_the_report_says_so(tmp_path):
    script, report = repair_without_servers(tmp_path, "", "quiet4", "blue4", "green4")
    assert statements(script, *REFUSAL, IDS["quiet4"]) and f"Subnet {IDS['quiet4']} gets DNS server 0.0.0.0" in report
