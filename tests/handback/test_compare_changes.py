"""`compare` passes a right database, and fails it with one thing changed."""

import pytest

from rollcall.model import requests
from rollcall.model.tables import COLUMNS
from tests.handback.incident import SUBNET
from tests.handback.test_compare import SITE, findings, running
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.plain import PLACES, exported
from tests.ledger.test_reserved_on_plain_libvirt import reserve_and_build

LIMITED = SUBNET | {"gateway_ip": "10.0.0.1", "allocation_pools": "10.0.0.20-10.0.0.99"}
VM = {"vm": "v", "host": "a", "power": "running"}


@pytest.mark.parametrize(("is_listed", "is_reported"), [(True, False), (False, True), (True, True)])
@pytest.mark.parametrize(
    "wrong",
    [
        [LIMITED | {"gateway_ip": ""}],
        [LIMITED | {"allocation_pools": ""}],
        [LIMITED | {"allocation_pools": "10.0.0.20-10.0.0.100"}],
        [LIMITED, LIMITED | {"subnet": "another"}],
    ],
    ids=["no gateway", "no pool", "a wider pool", "a further subnet"],
)
def test_a_subnet_whoever_describes_it(is_listed, is_reported, wrong):
    hosts = [host_row("a")]
    desk = Desk(rows(hosts=hosts, subnets=[LIMITED] * is_listed))
    desk.join("a", rows(subnets=[LIMITED] * is_reported))
    desk.settle()
    assert findings(desk, rows(hosts=hosts, subnets=[LIMITED])) == {}
    assert list(findings(desk, rows(hosts=hosts, subnets=wrong))) == [f"subnet {wrong[-1]['subnet']}"]


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize(("kind", "right", "wrong"), [("single", "false", "true"), ("multi", "true", "false")])
def test_the_operators_word_on_a_volumes_kind_outranks_the_backup(kind, right, wrong, is_listed):
    def volume(**cells):
        return rows(volumes=[{"volume": "disk", "host": "a"} | cells])

    desk = running(volume(multiattach=wrong) if is_listed else {}, volume(unseen="multiattach"))
    desk.decide(requests.VolumeKind(kind=kind, volumes=["disk"]))
    assert findings(desk, SITE, volume(multiattach=right)) == {}
    assert findings(desk, SITE, volume(multiattach=wrong)) == {"volume disk": "unknown"}


@pytest.mark.parametrize("table", ["attachments", "ports"])
def test_nothing_matches_beside_a_vm_that_may_have_more(table):
    desk = running(rows(vms=[VM]), rows(vms=[VM | {"unsure": table}]))
    assert findings(desk, SITE, rows(vms=[VM])) == {"host a": "unknown"}


def test_a_reserved_address_must_be_on_its_own_port():
    desk = reserve_and_build()[0]
    tables = {
        t: [{name: row[name] for name in COLUMNS[t]} for row in exported(desk, t)] for t in ("vms", "ports", "ips")
    }
    assert findings(desk, PLACES, rows(**tables)) == {}
    (address,) = tables["ips"]
    address["port"] = "another customer's"
    assert findings(desk, PLACES, rows(**tables)) == {f"ip {address['ip']}": "unknown"}


def test_a_mac_is_the_same_in_capitals():
    def card(mac):
        return rows(vms=[VM], ports=[{"port": "p", "host": "a", "vm": "v", "mac": mac}])

    desk = running(card("FA:16:3E:00:00:0A"), card("fa:16:3e:00:00:0a"))
    assert findings(desk, SITE, card("FA:16:3E:00:00:0A")) == {}
    assert findings(desk, SITE, card("FA:16:3E:00:00:0B")) == {"port p": "changed"}
