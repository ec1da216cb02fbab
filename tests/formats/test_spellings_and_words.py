"""What 0.3.0 stored in a spelling of its own, or only in its audit log, counts after the upgrade."""

import pytest

from rollcall.model import requests
from rollcall.replica.rules.verdicts import verdicts
from tests.formats.test_flights import ReleasedDesk, migrated
from tests.formats.test_formats import agents_return
from tests.ledger.desk import host_row, rows, vm
from tests.ledger.test_seals import SUBNET

IP = "10.0.0.5"


def released(*hosts, **backup):
    desk = ReleasedDesk(rows(hosts=map(host_row, ("a", *hosts)), subnets=[SUBNET]) | backup, roster=False)
    desk.join("a", rows(subnets=[SUBNET]))
    desk.settle()
    return desk


def upgraded(old):
    desk = agents_return(migrated(old))
    desk.decide(requests.Roster())
    desk.roll_call()
    return desk


@pytest.mark.parametrize("spelling", ["0xAB1", "0x0ab1", "0X0A:B1", " 0xab1", "ab1\n", "0a:b1"])
def test_a_serial_that_was_called_revoked_is(spelling):
    old = released()
    assert old.decide(requests.Revoke(serials=[spelling, "cert.pem"])).count == 2
    assert migrated(old).state.epoch.revoked == {"ab1"}


def mapped(tables):
    return tables | {"ips": [(row[0], f"::ffff:{row[1]}", *row[2:]) for row in tables["ips"]]}


def test_an_address_that_was_reported_in_its_ipv6_spelling_is_taken_until_its_agent_takes_it_back():
    old, guest = released(), vm("old", "a", ip=IP)
    old.report("a", mapped(guest))
    old.roll_call()
    old.world.catch_up()
    assert old.world.claims.find("ips", ("s", f"::ffff:{IP}"))
    desk = upgraded(old)
    assert desk.provision("new", ip=IP).problem.code == "ip-taken"
    desk.report("a", removed=guest, why="deleted")
    assert not desk.world.claims.count("ips")


def test_an_address_that_the_backup_had_in_its_ipv6_spelling_is_reserved():
    desk = upgraded(released(**mapped(vm("old", "a", ip=IP))))
    assert verdicts.judge(desk.world, "ips", ("s", IP)).state == "reserved"


@pytest.mark.parametrize("others", [0, 60])  # The audit log names 50 hosts at most.
def test_a_seal_waits_for_a_host_that_was_attested_and_readmitted(others):
    off = [*(f"hv{number}" for number in range(others)), "off"]
    old = released(*off)
    old.decide(requests.Attest(hosts=off))
    old.roll_call()
    assert old.decide(requests.Seal(subnets=["s"])).count == 1
    old.decide(requests.Readmit(hosts=off))
    desk = upgraded(old)
    for host in off[:-1]:
        desk.join(host)
    desk.roll_call()
    early = desk.provision("early", ip=IP)
    assert early.problem and early.problem.code == "subnet-blocked"
    desk.join("off", vm("old", "off", ip=IP))
    desk.roll_call()
    assert desk.provision("late", ip=IP).problem.code == "ip-taken"
    assert desk.provision("last", ip="10.0.0.6").proof == "sealed"
