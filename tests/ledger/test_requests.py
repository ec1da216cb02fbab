"""One request, one outcome; VM ids that a caller chose; provisions in the audit log."""

import uuid

import msgspec
import pytest

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.replica.facts import audit, entries
from rollcall.replica.facts.requests import outcomes, terms
from tests.ledger.desk import ERA, vm
from tests.ledger.test_addresses import WIDE, cloud, described, refusal

BOUND = described(WIDE | {"registrar": "sw"})


@pytest.mark.parametrize("other", [{"ram_mb": 2048}, {"vm": str(uuid.UUID(int=7, version=4))}, {"name": "x"}])
@pytest.mark.parametrize("first", ["under way", "created", "refused", "created for another request"])
def test_other_terms_under_a_request_id_are_an_error_that_changes_nothing(first, other):
    desk = cloud(described(WIDE))
    if first == "created for another request":
        desk.provision("v")
    request = desk.ask("v", vcpus=99 if first == "refused" else 2)
    desk.run(1, obey=first != "under way")
    desk.restart()
    before = msgspec.msgpack.encode(desk.world.state)
    desk.commit(entries.Ask(changed := msgspec.structs.replace(request, **other)))
    then = msgspec.msgpack.decode(before, type=type(desk.world.state))
    assert desk.world.state == msgspec.structs.replace(then, index=then.index + 1)
    desk.run(1)
    with pytest.raises(BadInput, match="other terms"):
        outcomes.outcome(desk.world.state, changed)
    desk.commit(entries.Ask(request))
    assert outcomes.outcome(desk.world.state, request).outcome == (
        "created" if first in ("under way", "created") else "refused"
    )
    assert desk.world.claims.count("vms") == (first != "refused")


@pytest.mark.parametrize("id", ["web-7", str(uuid.uuid5(uuid.NAMESPACE_DNS, "web-7")), str(uuid.UUID(int=7))])
def test_a_chosen_vm_id_is_refused_while_a_hypervisor_is_silent_even_if_attested(id):
    desk = cloud({}, dark=["dark"], sw=BOUND)
    problem = desk.provision("", vm=id).problem
    assert (problem.code, problem.evidence) == ("vm-id-unproven", ["no answer from dark"])
    assert refusal(desk) is None
    desk.decide(requests.Attest(hosts=["dark"]))
    assert refusal(desk, vm=id) == "vm-id-unproven"
    desk.decide(requests.Retire(hosts=["dark"]))
    assert refusal(desk, vm=id) is None


def test_a_chosen_vm_id_waits_for_every_hypervisor_to_answer_after_the_request():
    desk = cloud({}, sw=BOUND)
    request, slow = desk.ask("", vm="web-7", host="a"), desk.connections.pop("b")
    desk.run(3)
    desk.connections["b"] = slow
    desk.report("b", vm("web-7", "b"))
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).problem.code == "vm-exists"


def test_a_decisions_id_keeps_its_terms_too():
    desk = cloud({}, dark=["dark", "other"])
    first, second = (requests.Decision(id="d", what=requests.Attest(hosts=[host])) for host in ("dark", "other"))
    for decision in (first, second):
        desk.commit(entries.Decide("operator", decision))
    terms.check(desk.world.state, first)
    with pytest.raises(BadInput, match="other terms"):
        terms.check(desk.world.state, second)
    assert list(desk.world.state.operator.attested) == ["dark"]


def test_provisions_are_audited_once_and_push_out_no_decision(monkeypatch):
    monkeypatch.setattr(audit, "MAX_PROVISIONS", 10)
    desk = cloud(described(WIDE))
    state, decisions = desk.world.state, list(desk.world.state.audit.decisions)
    request = requests.Provision(request=f"{ERA}-q1", vm="web", vcpus=1, ram_mb=1, subnet="s", ip="10.0.0.9", host="a")
    for _ in range(2):
        desk.commit(entries.Ask(request, "scheduler"))
        desk.run(1)
    (record,) = state.audit.provisions
    assert (record.who, record.why) == ("scheduler", f"request {ERA}-q1")
    assert record.what == "Created VM web on a, with 10.0.0.9 in subnet s"
    for _ in range(15):
        refusal(desk, ip="10.0.0.9")
    assert len(state.audit.provisions) == 10 and state.audit.provisions[-1].what.endswith(": ip-taken")
    assert state.audit.decisions == decisions
