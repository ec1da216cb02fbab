"""What was made after the copy from which the store is restored stays owed."""

import pytest

from rollcall.model import requests
from tests.sim.estates import guest
from tests.sim.reader import Reader
from tests.sim.restores import copy_of_store, roll_back
from tests.sim.stage import acts, depart, is_stopped, rebuilt, refusal


@pytest.mark.parametrize(("subnet", "code"), [("flat", "subnet-blocked"), ("wide", "ip-taken")])
def test_a_dark_host_keeps_what_the_lost_history_gave_it(subnet, code):
    sim = rebuilt()
    assert sim.decide(requests.Seal(subnets=["flat"])).count == 1
    copy = copy_of_store(sim)
    made = sim.provision(host="hv1", subnet=subnet, volume="v1")
    sim.cut("hv1")
    roll_back(sim, *copy)
    assert is_stopped(sim, host="hv2")
    assert sim.promises.owed.is_owed(("vms", (made.vm,)))
    sim.operator.epoch(advance=True)
    sim.clock.run(12)
    assert sim.read("vm", made.vm) == "unknown unconfirmed"
    before = acts(sim)
    for terms, why in (({"subnet": subnet, "ip": made.ip}, code), ({"subnet": "wide", "volume": "v1"}, "volume-taken")):
        assert refusal(sim, host="hv2", **terms) == why and acts(sim) == before
    sim.recover()


@pytest.mark.parametrize("restored", [False, True], ids=["with a cut", "with a restore"])
def test_a_vm_that_the_store_never_saw_takes_its_address_on_its_flight(restored):
    """Its host's rows are then as the store has them, and a restarted agent knows nothing of how it came."""
    sim = rebuilt()
    copy = copy_of_store(sim)
    if not restored:
        sim.cut("hv1")
    sim.plane.create(guest("v", "hv1", "flat", "10.0.0.2"))
    sim.clock.run(1)
    (agent := sim.agents["hv1"]).kill()
    agent.lose_events()
    agent.start()
    sim.clock.run(1)
    depart(sim, "v", "hv1")
    sim.clock.run(2)
    if restored:
        roll_back(sim, *copy)
        sim.decide(requests.Epoch(generation=sim.operator.signed(sim.ask(Reader.status), advance=True)))
    sim.heal()
    sim.clock.run(8)
    assert (sim.read("vm", "v"), sim.read("ip", "10.0.0.2", "flat")) == ("unknown moving", "unknown moving")
    assert refusal(sim, ip="10.0.0.2") == "ip-taken"
