"""Nothing in the ledger grows while VMs are provisioned, move and are deleted, once its bounded tables have filled."""

from collections import Counter
from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.decide import history
from rollcall.replica.facts import audit, clock, deeds, facts
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.ledger import decisions
from tests import containers
from tests.ledger.desk import Desk, rows, vm

HOSTS = ["hv1", "hv2", "hv3", "hv4"]


class Churn:
    def __init__(self, seed):
        self.random, self.desk, self.guests = Random(seed), Desk(), {}
        self.packed = []
        for host in HOSTS:
            self.desk.join(host, rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/20"}]))
        self.desk.decide(requests.Roster())
        self.desk.settle()
        for number in range(8):
            self.guests[f"guest-{number}"] = (host := HOSTS[number % 4], ip := f"10.0.0.{number + 2}")
            self.desk.report(host, vm(f"guest-{number}", host, ip=ip))

    def migrate(self):
        name = self.random.choice(list(self.guests))
        old, ip = self.guests[name]
        new = self.random.choice([host for host in HOSTS if host != old])
        self.desk.report(old, removed=vm(name, old, ip=ip), why="migrated")
        self.desk.report(new, vm(name, new, ip=ip))
        self.guests[name] = (new, ip)

    def replace(self, name):
        host, ip = self.guests.pop(old := self.random.choice(list(self.guests)))
        self.desk.report(host, removed=vm(old, host, ip=ip), why="deleted")
        self.desk.report(host, vm(name, host, ip=ip))
        self.guests[name] = (host, ip)

    def provision(self, name):
        made, claims = self.desk.provision(name), self.desk.world.claims
        assert made.outcome == "created"
        self.desk.world.judge()
        keys = {"vms": (made.vm,), "ports": (made.port,), "ips": ("s", made.ip)}
        held = {table: [claim.row for claim in claims.current(table, key)] for table, key in keys.items()}
        self.desk.report(made.host, removed=held, why="deleted")
        assert self.desk.provision(f"{name}-too-large", vcpus=100).outcome == "refused"

    def audited(self):
        state = self.desk.state
        return Counter(record.kind for record in self.packed + state.audit.newest("", 10**6, state.index))

    def sample(self):
        """Does the chores of the store's driver first."""
        self.desk.run(0.3)
        ledger = self.desk.world
        ledger.effects = facts.Effects()
        self.packed += containers.take_packed(ledger.state.audit)
        ledger.judge()
        if ledger.claims.notes.forgotten > 50:
            ledger.claims.compact()
        return containers.sizes([ledger, self.desk._planner])


@pytest.fixture(autouse=True)
def small_bounds(monkeypatch):
    for module, bound in [(outcomes, "MAX_CREATED"), (outcomes, "MAX_REFUSED"), (decisions, "MAX_DECIDED")]:
        monkeypatch.setattr(module, bound, 10)
    monkeypatch.setattr(audit, "MAX_DECISIONS", 10)
    monkeypatch.setattr(facts, "MAX_DECISION_TIMES", 10)
    monkeypatch.setattr(audit, "MAX_PROVISIONS", 10)
    monkeypatch.setattr(deeds, "MAX_DEEDS", 10)
    monkeypatch.setattr(history, "KEPT_ROWS", 30)
    monkeypatch.setattr(history, "_STEP", 10)
    monkeypatch.setattr(clock, "KEPT_S", 10)


@pytest.mark.parametrize("seed", [1, 2])
def test_no_container_grows(seed):
    churn, samples = Churn(seed), []
    before = churn.audited()
    for turn in range(200):
        churn.migrate()
        churn.replace(f"replacement-{turn}")
        churn.provision(f"provisioned-{turn}")
        if turn % 4 == 0:
            churn.desk.decide(requests.Release())
        samples.append(churn.sample())
    assert samples[-1]["[].claims.notes.reports._packed"] and samples[-1]["[].state.requests.created"]
    assert containers.growing(samples).keys() == {"[].state.requests.spent_ids"}
    assert sum(map(len, churn.desk.world.state.requests.spent_ids.values())) <= 6 * (400 + 200 + 50)  # Six bytes an id.
    assert churn.audited() - before == {"provision": 400, "decision": 50}


def test_rows_that_were_needed_for_a_while_go_without_any_release():
    churn, samples = Churn(1), []
    before = churn.audited()
    for turn in range(600):
        churn.migrate()
        churn.replace(f"replacement-{turn}")
        samples.append(churn.sample())
    assert not containers.growing(samples) and churn.audited() == before


def test_a_row_keeps_its_report_through_compactions_and_restarts():
    churn, expected = Churn(1), {}
    for turn in range(60):
        churn.replace(name := f"replacement-{turn}")
        expected[name] = churn.desk.source(churn.guests[name][0]).last_report
        churn.sample()
        if turn % 7 == 0:
            churn.desk.restart()
        claims = churn.desk.world.claims
        for name in expected.keys() & churn.guests.keys():
            assert claims.provenance("vms", *claims.current("vms", (name,))) == expected[name]
    assert len(claims.notes.reports) < 60
