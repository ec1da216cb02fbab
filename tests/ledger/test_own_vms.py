"""VMs that the store has made are no evidence against its backup."""

from rollcall.model import requests
from rollcall.replica.rules.verdicts import foreign
from tests.ledger.desk import Desk, host_row, rows


def test_provisioning_into_an_emptied_cloud_does_not_make_its_backup_foreign():
    desk = Desk(rows(hosts=[host_row("a")], vms=[{"vm": f"old{n}", "host": "a"} for n in range(foreign.FEWEST_VMS)]))
    desk.connect("a")
    desk.report("a", rows(hosts=[host_row("a") | {"vcpus": "999"}]))
    desk.settle()
    desk.decide(requests.AddSubnet(subnet="s", network="n", cidr="10.0.0.0/24"))
    made = [desk.provision(f"new{n}", ram_mb=1).outcome for n in range(foreign.FEWEST_VMS + 5)]
    assert set(made) == {"created"} and not foreign.once_reported(desk.world)
