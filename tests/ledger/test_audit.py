"""See journal/bugs/audit-drops-records.md."""

from random import Random
from uuid import UUID

import pytest

from rollcall.model import requests
from rollcall.model.views import AuditRecord
from rollcall.replica.facts import audit
from tests.ledger.desk import Desk, host_row, rows
from tests.standby.nights import SUBNET

KEPT = ("decision", "members", "provision", "refused-command")


@pytest.fixture
def small_bounds(monkeypatch):
    for bound in ("MAX_DECISIONS", "MAX_REFUSALS", "MAX_PROVISIONS", "MAX_CHANGES"):
        monkeypatch.setattr(audit, bound, 30)


def test_every_record_outlasts_newer_ones_and_a_restart_and_the_newest_comes_last(small_bounds):
    desk = Desk(rows(hosts=[host_row("a")], subnets=[SUBNET]))
    desk.join("a")
    desk.settle()
    first = desk.state.audit.newest("", 100, desk.state.index)
    for _ in range(70):
        desk.decide(requests.Seal(subnets=["s"]))
    desk.provision("web")
    desk.restart()
    found = desk.state.audit.newest("", 100, desk.state.index)
    assert first and (found[: len(first)], len(found)) == (first, len(first) + 71)
    assert [record.kind for record in desk.state.audit.newest("", 1, desk.state.index)] == ["provision"]


@pytest.mark.parametrize("kind", ["", *KEPT])
def test_pages_give_each_record_in_order(small_bounds, kind):
    random, log, found, until = Random(1), audit.Audit(), [], 1000
    records = [AuditRecord(index=n, at=n, kind=random.choice(KEPT), who="me", what=str(n)) for n in range(1, 1000)]
    for record in records:
        log.add(record)
    while page := log.newest(kind, 17, until):
        found, until = page + found, page[0].index - 1
    assert found == [record for record in records if kind in ("", record.kind)]


@pytest.mark.parametrize("limit", [1, 7, 50])
def test_pages_get_past_an_entry_with_more_records_than_the_limit(small_bounds, limit):
    log, found, until = audit.Audit(), set(), 10
    for n in range(200):
        log.add(AuditRecord(index=1 + n // 20, at=0, kind="provision", who="me", what=str(n)))
    for _ in range(10):
        found.update(record.what for record in log.page("", limit, until))
        until = log.page("", limit, until)[0].index  # As the command advises.
    assert len(found) == 200


def test_a_flood_of_strangers_is_counted_and_pushes_out_no_refused_command(small_bounds):
    log, refused = audit.Audit(), AuditRecord(index=1, at=1, kind="refused-command", who="zombie", what="stop")
    log.add(refused)
    for number in range(2, 302):
        log.add(AuditRecord(index=number, at=1, kind="turned-away", who=f"stranger {number}", what="no certificate"))
    first, *others = log.newest("", 1000, 302)
    assert (first, sum(record.count for record in others)) == (refused, 300) and len(others) < 150


def test_an_older_provision_takes_under_a_hundred_bytes():
    random, log = Random(1), audit.Audit()
    for number in range(audit.MAX_PROVISIONS + 1):
        vm, request = (UUID(int=random.getrandbits(128)) for _ in range(2))
        what = f"Created VM {vm} on hv-{random.randrange(4000)}, with 10.0.{number // 256}.{number % 256} in subnet s"
        log.add(AuditRecord(index=number, at=random.random(), kind="provision", who="a", what=what, why=str(request)))
    (batch,) = log.older["provision"]
    assert len(batch.packed) < 100 * len(batch.records())
