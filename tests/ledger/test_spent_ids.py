"""An id whose outcome has made room for newer ones never counts as new."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes, terms
from rollcall.replica.ledger import decisions
from tests.ledger.desk import ERA, Desk, host_row, new_id, rows, vm


@pytest.fixture
def desk(monkeypatch):
    for module, bound in [(outcomes, "MAX_CREATED"), (outcomes, "MAX_REFUSED"), (decisions, "MAX_DECIDED")]:
        monkeypatch.setattr(module, bound, 10)
    desk = Desk(rows(hosts=[host_row("a")], subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}]))
    desk.join("a")
    desk.settle()
    return desk


def assert_forgotten(desk, request):
    with pytest.raises(BadInput) as raised:
        terms.check(desk.world.state, request)
    assert raised.value.code == "request-forgotten"


def test_a_refused_request_makes_no_vm_however_late_it_is_repeated(desk):
    desk.report("a", holder := vm("holder", "a", ip="10.0.0.9"))
    assert desk.provision("web", request=f"{ERA}-first", ip="10.0.0.9").outcome == "refused"
    desk.report("a", removed=holder, why="deleted")
    for number in range(12):
        assert desk.provision(f"large-{number}", vcpus=10_000).outcome == "refused"
    desk.settle()
    desk.decide(requests.Release())
    desk.restart()
    repeat = desk.ask("web", request=f"{ERA}-first", ip="10.0.0.9")
    desk.run(3)
    assert desk.read("vm", new_id("web")) == "absent"
    assert_forgotten(desk, repeat)
    assert desk.provision("web", request=f"{ERA}-second", ip="10.0.0.9").outcome == "created"


def test_a_decision_counts_once_however_late_it_is_repeated(desk):
    decision = requests.Decision(id="first", what=requests.Release())
    desk.commit(entries.Decide("operator", decision))
    for _ in range(12):
        desk.decide(requests.Release())
    desk.restart()
    audited = len(desk.world.state.audit.decisions)
    desk.commit(entries.Decide("operator", decision))
    assert len(desk.world.state.audit.decisions) == audited and "first" in desk.world.effects.finished
    assert_forgotten(desk, decision)


def test_a_vm_id_is_not_given_out_again_when_all_else_of_that_vm_is_forgotten(desk):
    for number in range(12):
        made = desk.provision(f"web-{number}")
        keys = {"vms": (made.vm,), "ports": (made.port,), "ips": ("s", made.ip)}
        held = {table: [claim.row for claim in desk.world.claims.current(table, key)] for table, key in keys.items()}
        desk.report("a", removed=held, why="deleted")
    desk.settle()
    desk.forget(desk.world.state.index - 2)
    desk.restart()
    assert (
        not desk.world.claims.find("vms", (new_id("web-0"),))
        and new_id("web-0") not in desk.world.state.requests.created
    )
    assert desk.provision("web-0").problem.code == "vm-exists"
