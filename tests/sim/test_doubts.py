"""The simulated operator abandons a provision only if a fault struck its create."""

from unittest.mock import patch

import pytest

from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.requests.state import Phase
from tests.sim.owed import Violation
from tests.sim.stage import acts, rebuilt, restart

ABANDONED = "abandoned, a provision in doubt"


def refusals_become_doubts():
    def doubt_instead(world, job, problem, refuse=jobs.refuse):
        return (
            Ruling(jobs._doubt(world, job, Phase.UNCERTAIN, "no reason"))
            if problem.code == "create-failed"
            else refuse(world, job, problem)
        )

    return patch.object(jobs, "refuse", doubt_instead)


@pytest.mark.parametrize("unrelated", ["nothing", "before", "after", "elsewhere"])
def test_a_doubt_that_no_fault_explains_is_caught(unrelated):
    sim = rebuilt()
    sim.agents["hv1"].actuator = "fails"
    if unrelated == "before":
        lose_disk(sim, "hv1")
        sim.clock.run(8)
    with refusals_become_doubts():
        request = sim.clients.provision(host="hv1", subnet="wide")
        sim.wait("the create", lambda: acts(sim).get("create"), step=0.002)
        if unrelated == "elsewhere":
            lose_disk(sim, "hv2")
        sim.wait("the doubt", lambda: sim.world.state.requests.jobs[request.vm].doubt)
        if unrelated == "after":
            lose_disk(sim, "hv1")
        with pytest.raises(Violation, match="progress"):
            sim.recover()
    assert not sim.counts[ABANDONED]


def lose_disk(sim, host):
    sim.agents[host].kill()
    sim.agents[host].swap_disk(None)
    sim.agents[host].start()


@pytest.mark.parametrize("fault", [restart, lose_disk])
def test_a_doubt_from_a_fault_in_its_create_is_abandoned(fault):
    sim = rebuilt()
    request = sim.clients.provision(host="hv1", subnet="wide")
    sim.wait("the create", lambda: acts(sim).get("create"), step=0.002)
    fault(sim, "hv1")
    sim.recover()
    assert sim.counts[ABANDONED] == 1 and sim.clients.answers[request.request].outcome == "uncertain"
