"""What was made after the copy from which the store is restored is owed again in the next generation."""

import pytest

from rollcall.model import requests
from tests.sim.chaos import roll_back
from tests.sim.stage import acts, copy_of_store, is_stopped, rebuilt


@pytest.mark.parametrize(("subnet", "code"), [("flat", "subnet-blocked"), ("wide", "ip-taken")])
def test_a_dark_host_keeps_what_the_lost_history_gave_it(subnet, code):
    sim = rebuilt()
    assert sim.decide(requests.Seal(subnets=["flat"])).count == 1
    copy = copy_of_store(sim)
    made = sim.provision(host="hv1", subnet=subnet, volume="v1")
    sim.cut("hv1")
    roll_back(sim, *copy)
    assert is_stopped(sim, host="hv2")
    assert not sim.promises.owed.is_owed(("vms", (made.vm,)))
    sim.operator.epoch(advance=True)
    sim.clock.run(12)
    assert sim.promises.owed.is_owed(("vms", (made.vm,)))
    assert sim.read("vm", made.vm) == "unknown unconfirmed"
    before = acts(sim)
    for terms, why in (({"subnet": subnet, "ip": made.ip}, code), ({"subnet": "wide", "volume": "v1"}, "volume-taken")):
        answer = sim.provision(host="hv2", **terms)  # It may repeat a lost request, whose VM has moved to hv1.
        assert (answer.outcome, answer.problem.code) == ("uncertain", "history-lost")
        assert answer.problem.evidence[0].startswith(f"{why}: ") and acts(sim) == before
    sim.recover()
