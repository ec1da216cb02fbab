"""A subnet is called full only once all of it has been searched."""

import pytest

from rollcall.replica.decide.provision import placement
from rollcall.replica.facts.requests import outcomes
from tests.ledger.desk import Desk, host_row, rows


@pytest.mark.parametrize(("step", "requests"), [(1, 1), (1, 2), (50, 3)])
def test_a_search_that_outlasts_a_requests_patience_finds_the_last_addresses(monkeypatch, step, requests):
    monkeypatch.setattr(placement, "_SWEEP_STEP", step)
    monkeypatch.setattr(placement, "_RANDOM_TRIES", 0)
    taken = [{"subnet": "s", "ip": f"10.0.{n // 256}.{n % 256}", "port": "old"} for n in range(1, 509)]
    subnets = [{"subnet": "s", "network": "n", "cidr": "10.0.0.0/23"}]
    desk = Desk(rows(hosts=[host_row("a")], subnets=subnets, ips=taken))
    desk.join("a")
    desk.settle()
    asked = [desk.ask(f"v{n}") for n in range(requests)]
    desk.run(30 if step == 1 else 5)
    answers = [outcomes.outcome(desk.world.state, request) for request in asked]
    expected = ["10.0.1.253", "10.0.1.254", "subnet-full"][:requests]
    assert sorted(answer.ip or answer.problem.code for answer in answers) == expected
