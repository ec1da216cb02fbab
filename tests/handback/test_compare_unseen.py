"""Mistakes of a reload in what no machine shows."""

import pytest

from rollcall.model.tables import COLUMNS
from tests.handback.incident import SUBNET
from tests.handback.test_compare import findings
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.plain import PLACES, cloud, exported, guest, listed
from tests.ledger.test_created_vm_after_the_hand_back import unfiltered
from tests.ledger.test_reserved_on_plain_libvirt import reserve_and_build
from tests.sim.truth import merged


def test_an_unseen_address_on_another_vm_is_a_finding():
    desk = cloud(backup := merged(listed(1), listed(2)), a=merged(guest(1, "a"), guest(2, "a")))
    swapped = [{"subnet": "front-v4", "ip": f"10.0.0.{n}", "port": f"port-{3 - n}"} for n in (1, 2)]
    assert findings(desk, PLACES, backup | rows(ips=swapped))


@pytest.mark.parametrize("mistake", [{"cidr": "10.0.0.0/23"}, {"gateway_ip": ""}, {"allocation_pools": ""}, None])
def test_a_subnet_that_only_the_backup_describes_must_be_the_same(mistake):
    hosts, subnet = [host_row("a")], SUBNET | {"gateway_ip": "10.0.0.1", "allocation_pools": "10.0.0.20-10.0.0.99"}
    desk = Desk(rows(hosts=hosts, subnets=[subnet]))
    desk.join("a")
    desk.settle()
    assert findings(desk, rows(hosts=hosts, subnets=[subnet | mistake] if mistake else []))


@pytest.mark.parametrize("is_reserved", [True, False])
@pytest.mark.parametrize("project", ["another", ""])
def test_a_new_vm_must_have_the_project_of_its_request(is_reserved, project):
    desk = reserve_and_build()[0] if is_reserved else cloud({}, a=unfiltered()[1])
    tables = {
        table: [{name: row[name] for name in COLUMNS[table]} for row in exported(desk, table)]
        for table in ("vms", "ports", "ips")
    }
    (vm,) = tables["vms"]
    assert findings(desk, PLACES, rows(**tables)) == {}
    vm["project"] = project
    assert findings(desk, PLACES, rows(**tables)) == {f"vm {vm['vm']}": "unknown"}
