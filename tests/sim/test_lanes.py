"""A store that is slow costs time, and no lease, session or wrong answer."""

import pytest

from tests.sim.estates import guest
from tests.sim.stage import rebuilt


def sessions(sim):
    return [agent.core.lines[0].session for agent in sim.agents.values()], [g.core.uplink.id for g in sim.gateways]


def stores_in_use(sim):
    return [gateway.uplinks[0].other.owner.name for gateway in sim.gateways]


def test_while_every_store_is_held_up_agents_keep_their_leases_and_there_is_no_election():
    sim = rebuilt([guest("v", "hv1"), guest("w", "hv2")])
    before, stores, term = sessions(sim), stores_in_use(sim), sim.leader().node.member.term
    for replica in sim.replicas:
        replica.store_stalled_until = sim.clock.now + 30
    sim.plane.delete("v", sim.agents["hv1"].box)
    for _ in range(29):
        sim.clock.run(1)
        assert all(agent.core.lines[0].session.lease_until > agent.steady for agent in sim.agents.values())
    sim.clock.run(8)
    assert (sim.read("vm", "v"), sim.read("vm", "w")) == ("absent", "live hv2")
    assert (sessions(sim), stores_in_use(sim), sim.leader().node.member.term) == (before, stores, term)


@pytest.mark.parametrize("number", range(3))
def test_one_store_that_hangs_loses_its_gateways_and_its_lead_and_gets_the_gateways_back(number):
    sim = rebuilt([guest("v", "hv1")])
    before, stores, hung = sessions(sim), stores_in_use(sim), sim.replicas[number]
    hung.store_stalled_until = sim.clock.now + 20
    sim.clock.run(5.5)
    assert number not in stores_in_use(sim) and sim.leader() is not hung
    sim.plane.delete("v", sim.agents["hv1"].box)
    sim.wait("the deletion to show", lambda: sim.read("vm", "v") == "absent", 5)
    sim.clock.run(20)
    assert (sessions(sim), stores_in_use(sim)) == (before, stores)
