"""From an incident back to standby, and into the next. No word of the first counts months later."""

import pytest

from rollcall.model import requests
from tests.handback.incident import SUBNET, Incident
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.standby.nights import Nights
from tests.standby.test_readiness import ask

VOLUMES = rows(volumes=[{"volume": name, "host": "hv00", "unseen": "multiattach"} for name in ("data", "shared")])
RESERVED = rows(ips=[{"subnet": "s", "ip": "10.0.0.9"}])
LISTED = merged(VOLUMES, RESERVED, vm("shelved", "", "stopped", volume="data"))


class Cycle(Incident):
    begin, night, copy = Nights.begin, Nights.night, Nights.copy
    base = rows(hosts=[host_row("hv00"), host_row("hv01")], subnets=[SUBNET])

    def stand_by(self, *listed):
        self.hand_back()
        self.finish()
        for _ in range(3):
            self.night(*listed)
            self.work(3)

    def lose(self):
        self.begin(generation=self.next_generation())
        self.held = set(self.daemons)
        self.work(1)
        self.decide(requests.Roster())
        self.settle()


@pytest.fixture
def desk():
    desk = Cycle(hypervisors=2)
    desk.tell("hv00", merged(VOLUMES, vm("user", "hv00", volume="shared")))
    desk.stand_by(LISTED)
    desk.lose()
    return desk


def test_each_round_is_foretold_and_provisions(desk):
    for turn in range(3):
        assert desk.provision(f"vm-{turn}").outcome == "created"
        desk.stand_by(LISTED)
        assert ask(desk).ready and "rollcall plan hold" in ask(desk).forecast.steps
        desk.lose()


def test_what_the_database_still_keeps_is_reserved_again(desk):
    kept = ("ip", "10.0.0.9", "s"), ("attachment", "shelved", "data")
    desk.decide(requests.Release())
    desk.decide(requests.ReleaseVolumes(volumes=["data"]))
    assert [desk.read(*each) for each in kept] == ["absent"] * 2
    desk.stand_by(LISTED)
    desk.lose()
    assert [desk.read(*each) for each in kept] == ["reserved"] * 2


def test_a_volume_may_have_been_retyped(desk):
    desk.decide(requests.VolumeKind(kind="multi", volumes=["shared"]))
    assert desk.provision("second", volume="shared").outcome == "created"
    desk.stand_by(LISTED)
    desk.lose()
    assert desk.provision("third", volume="shared").outcome == "refused"


def test_an_added_range_that_the_database_never_took_may_have_gone_to_another_use(desk):
    desk.decide(requests.AddSubnet(subnet="extra", network="n", cidr="10.9.0.0/24"))
    desk.stand_by(LISTED)
    desk.lose()
    assert desk.provision("late", subnet="extra").problem.code == "subnet-unknown"


@pytest.mark.parametrize("attached", ["before", "later"])
@pytest.mark.parametrize("said", ["in the incident", "in standby"])
def test_a_vm_that_was_abandoned_keeps_the_volume_that_later_backups_give_it(desk, attached, said):
    desk.tell("hv00", rows(volumes=[{"volume": "own", "host": "hv00"}]))
    desk.tell("hv01", web := vm("web", "hv01", volume="own" * (attached == "before")))
    if said == "in standby":
        desk.stand_by(LISTED, web)
    desk.tell("hv01", removed=web, why="migrated")
    assert Desk.decide(desk, requests.Abandon(vm="web")).count
    shelved = merged(LISTED, rows(volumes=[{"volume": "own", "host": "hv00"}]), vm("web", "", "stopped", volume="own"))
    desk.night(shelved) if said == "in standby" else desk.stand_by(shelved)
    desk.lose()
    assert desk.read("attachment", "web", "own") == "reserved"
    assert desk.provision("rival", volume="own").outcome == "refused"
    desk.decide(requests.ReleaseVolumes(volumes=["own"]))
    assert desk.provision("heir", volume="own").outcome == "created"
