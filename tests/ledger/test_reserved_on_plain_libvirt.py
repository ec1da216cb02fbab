"""A script builds a reserved VM with the answer's UUID and MAC, on a card that has no address filter."""

import pytest

from rollcall.model import blocks, requests
from rollcall.model.tables import COLUMNS, make_row
from rollcall.replica.facts.rows import renaming
from rollcall.replica.queries import accounts, diff, provisions, search
from tests.handback.test_compare import findings
from tests.ledger.billing import listing
from tests.ledger.desk import rows
from tests.ledger.plain import (
    PLACES,
    SUBNET,
    card,
    cloud,
    exported,
    fields,
    guest,
    listed,
    load,
    mac,
    refusal,
    states,
    uuid,
)
from tests.ledger.test_reservations import notes_due

IP = "10.0.0.9"


def reserve_and_build(backup=None):
    desk = cloud(backup or {})
    desk.decide(requests.Release())
    request = desk.ask("web", reserve=True, vm=uuid(9), subnet=SUBNET, ip=IP, host="a", project="acme")
    desk.run(1)
    desk.report("a", notes=notes_due(desk), made_up=True)
    (port,) = provisions.answer(desk.world, request).ports
    desk.report("a", built := guest(9, "a", card(9).replace(mac(9), port.mac)), made_up=True)
    desk.run(3)
    if (outcome := provisions.answer(desk.world, request).outcome) != "created":
        raise RuntimeError(outcome)
    return desk, port, built


def test_its_address_is_not_released_in_the_next_incident():
    first, _, built = reserve_and_build()
    reloaded = {
        table: [{name: row[name] for name in COLUMNS[table]} for row in exported(first, table)]
        for table in ("vms", "ports", "ips")
    }
    second = cloud(rows(**reloaded), a=built)
    second.decide(requests.Release())
    assert refusal(second, ip=IP)


def test_billing_learns_its_owner_and_its_address():
    change = listing(reserve_and_build()[0].world)[uuid(9)]
    assert (change.project, [each.ip for each in change.addresses]) == ("acme", [IP])


def test_the_port_that_its_request_names_does_not_read_absent():
    desk, port, _ = reserve_and_build()
    assert desk.read("port", port.port) != "absent"


def reserved(desk):
    request = desk.ask("web", reserve=True, vm=uuid(9), subnet=SUBNET, ip=IP, host="a", project="acme")
    desk.run(1)
    desk.report("a", notes=(notes := notes_due(desk)), made_up=True)
    (port,) = provisions.answer(desk.world, request).ports
    return port, notes


def test_every_view_has_its_owner_and_its_port():
    desk, port, _ = reserve_and_build()
    assert states(desk, "vm", project="acme") == {uuid(9): "live"}
    assert states(desk, "port") == {port.port: "live"}
    assert [(row["project"], row["from_request"]) for row in exported(desk, "vms")] == [("acme", "project")]
    assert [(row["ip"], row["port"], row["state"]) for row in exported(desk, "ips")] == [(IP, port.port, "reserved")]
    (account,) = accounts.accounts(desk.world).accounts
    assert (account.project, {each.id for each in account.changes}) == ("acme", {uuid(9), port.port, IP})
    assert [(each.id, each.state) for each in search.search(desk.world, IP)][:1] == [(IP, "reserved")]


@pytest.mark.parametrize("is_heard", [False, True])
@pytest.mark.parametrize("has_its_mac", [False, True])
def test_the_export_ties_the_address_to_the_card_that_may_have_it(has_its_mac, is_heard):
    port, _ = reserved(desk := cloud({}))
    built = guest(9, "a", card(9).replace(mac(9), port.mac if has_its_mac else mac(9)))
    heard = [make_row("ips", {"subnet": SUBNET, "ip": IP, "host": "a", "witness": "true"})]
    desk.report("a", built | ({"ips": heard} if is_heard else {}), made_up=True)
    desk.run(3)
    assert [row["port"] for row in exported(desk, "ips")] == [row["port"] for row in exported(desk, "ports")]


def test_a_restored_store_joins_the_vm_when_its_reserved_host_answers_late():
    port, notes = reserved(cloud({}))
    desk = cloud({}, b=(built := guest(9, "b", card(9).replace(mac(9), port.mac))))
    desk.report("a", notes=notes, made_up=True)
    desk.run(3)
    assert (fields(desk, "vm", uuid(9))["project"], states(desk, "port")) == ("acme", {port.port: "live"})
    told = blocks.decode(renaming.as_agent_has_them(desk.world, desk.source("b")))
    assert {table: told[table] for table in built} == built
    desk.report("b", removed=built, made_up=True)
    assert not desk.world.claims.current("vms", (uuid(9),)) and not desk.world.claims.current("ports", (port.port,))


def test_a_later_backup_outranks_the_request():
    desk, port, _ = reserve_and_build()
    load(desk, listed(9, port={"mac": port.mac}, project="buyer"), name="later")
    assert (fields(desk, "vm", uuid(9))["project"], states(desk, "port")) == ("buyer", {"port-9": "live"})


@pytest.mark.parametrize("on_port", ["its own", "", "another"])
def test_a_database_must_have_the_address_on_its_card(on_port):
    desk, port, _ = reserve_and_build()
    own = rows(
        vms=[
            {
                "vm": uuid(9),
                "host": "a",
                "name": "i-9",
                "project": "acme",
                "vcpus": "1",
                "ram_mb": "64",
                "power": "running",
            }
        ],
        ports=[{"port": port.port, "host": "a", "vm": uuid(9), "network": "front", "mac": port.mac}],
        ips=[{"subnet": SUBNET, "ip": IP, "port": port.port if on_port == "its own" else on_port}],
    )
    assert set(findings(desk, PLACES, own)) == (set() if on_port == "its own" else {f"ip {IP}"})


@pytest.mark.parametrize("was_anothers", [False, True])
def test_the_diff_and_its_owners_report_have_its_address_on_its_card(was_anothers):
    gone = listed(9, "gone", project="bolt") if was_anothers else {}
    desk, port, _ = reserve_and_build(gone)
    for project in ("", "acme"):
        whole = diff.diff(desk.world, project, 10)
        (change,) = (each for each in whole.differences if each.kind == "ip")
        assert (change.id, change.project, change.after["port"]) == (IP, "acme", port.port)
        assert whole.totals["ip"] == {"changed" if was_anothers else "created": 1}
        pages = [diff.diff(desk.world, project, 1, at).differences for at in range(len(whole.differences) + 1)]
        assert pages == [*([each] for each in whole.differences), []]
    told = {each.project: [change.id for change in each.changes] for each in accounts.accounts(desk.world).accounts}
    assert IP in told["acme"]


@pytest.mark.parametrize("was_anothers", [False, True])
def test_the_diff_doubts_its_address_when_a_read_does(was_anothers):
    desk, _, _ = reserve_and_build(listed(9, "gone", project="bolt") if was_anothers else {})
    desk.cut("a")
    assert [(each.id, each.state) for each in search.search(desk.world, IP)][:1] == [(IP, "unknown")]
    whole = diff.diff(desk.world, "", 10)
    assert [each.change for each in whole.differences if each.kind == "ip"] == ["unknown"]
    assert whole.totals["ip"] == {"unknown": 1}
