"""A script builds a reserved VM with the answer's UUID and MAC, on a card that has no address filter."""

import pytest

from rollcall.model import requests
from rollcall.model.tables import COLUMNS
from rollcall.replica.queries import provisions
from tests.ledger.billing import listing
from tests.ledger.desk import rows
from tests.ledger.plain import SUBNET, card, cloud, exported, guest, mac, refusal, uuid
from tests.ledger.test_reservations import notes_due

IP = "10.0.0.9"


def reserve_and_build():
    desk = cloud({})
    request = desk.ask("web", reserve=True, vm=uuid(9), subnet=SUBNET, ip=IP, host="a", project="acme")
    desk.run(1)
    desk.report("a", notes=notes_due(desk), made_up=True)
    (port,) = provisions.answer(desk.world, request).ports
    desk.report("a", built := guest(9, "a", card(9).replace(mac(9), port.mac)), made_up=True)
    desk.run(3)
    if (outcome := provisions.answer(desk.world, request).outcome) != "created":
        raise RuntimeError(outcome)
    return desk, port, built


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/reserved-address-has-no-port.md")
def test_its_address_is_not_released_in_the_next_incident():
    first, _, built = reserve_and_build()
    reloaded = {
        table: [{name: row[name] for name in COLUMNS[table]} for row in exported(first, table)]
        for table in ("vms", "ports", "ips")
    }
    second = cloud(rows(**reloaded), a=built)
    second.decide(requests.Release())
    assert refusal(second, ip=IP)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/reserved-vm-loses-its-owner.md")
def test_billing_learns_its_owner_and_its_address():
    change = listing(reserve_and_build()[0].world)[uuid(9)]
    assert (change.project, [each.ip for each in change.addresses]) == ("acme", [IP])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/reserved-vm-loses-its-owner.md")
def test_the_port_that_its_request_names_does_not_read_absent():
    desk, port, _ = reserve_and_build()
    assert desk.read("port", port.port) != "absent"
