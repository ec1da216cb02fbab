"""A create has shown nothing so far, and the store then starts cold. See journal/bugs/restore-forgets-a-start.md."""

import pytest

from rollcall.drill.machine import effect
from rollcall.model import requests
from tests.sim.restores import copy_of_store
from tests.sim.stage import delete, refusal, restart
from tests.sim.test_pending_steps import IP, copied, restore, stall

TERMS = {"host": "hv2", "subnet": "flat", "ip": IP}


def interrupted(is_lost):
    sim, copy = copied()
    begun = stall(sim)
    request = sim.clients.provision("first", **TERMS | {"host": "hv1", "volume": "v1"})
    sim.wait("the create", lambda: begun)
    sim.clock.run(2)
    restart(sim, "hv1")
    restore(sim, copy if is_lost else copy_of_store(sim))
    return sim, request, begun[0]


@pytest.mark.parametrize("is_lost", [True, False], ids=["an earlier copy", "a later copy"])
def test_what_it_would_take_is_kept_until_it_is_abandoned(is_lost):
    sim, request, _ = interrupted(is_lost)
    sim.clients.ask(request)
    sim.clock.run(15)
    assert getattr(sim.clients.answers.get(request.request), "outcome", "uncertain") == "uncertain"
    assert refusal(sim, "first", host="hv2", subnet="flat") in ("vm-exists", "vm-in-progress")
    for terms in (TERMS, {"host": "hv2", "subnet": "flat", "volume": "v1"}):
        assert "rollcall abandon first" in sim.provision(**terms).problem.next_step
    assert refusal(sim, host="hv1", subnet="flat") == "created"
    assert sim.decide(requests.Abandon(vm="first")).count == 1
    restart(sim, "hv1")
    sim.clock.run(10)
    assert refusal(sim, **TERMS) == "created"


def test_its_address_goes_to_nobody_else_until_it_has_landed_and_gone():
    sim, _, create = interrupted(is_lost=True)
    assert refusal(sim, **TERMS) == "ip-taken"
    sim.truth.change(sim.truth.boxes["hv1"], effect("create", create.rows), "first")
    sim.clock.run(2)
    delete(sim, "first", "hv1")
    sim.clock.run(10)
    sim.decide(sim.operator.release("flat"))
    assert refusal(sim, **TERMS) == "created"
