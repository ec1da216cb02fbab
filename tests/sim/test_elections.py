"""Elections do not keep a dead gateway's lease alive."""

from tests.sim.estates import guest
from tests.sim.stage import rebuilt


def elect_twice(sim):
    for _ in range(2):
        sim.clock.run(3.5)
        (leader := sim.leader()).kill()
        leader.start()
        sim.wait("a leader", sim.leader)
    sim.clock.run(3.5)


def test_a_dead_gateways_host_is_unreachable_although_no_term_outlasts_a_lease():
    sim = rebuilt([guest("v", "hv1")], replicas=5)
    sim.clock.run(7)
    name = sim.world.topology.agent("hv1").gateway
    others = sim.world.state.fleet.gateways.keys() - {name}
    next(gateway for gateway in sim.gateways if gateway.core.uplink.id == name).kill(silently=True)
    sim.agents["hv1"].kill()
    elect_twice(sim)
    assert sim.read("vm", "v").startswith("unknown unreachable")
    assert others and sim.world.state.fleet.gateways.keys() == others


def test_so_it_is_if_every_gateway_is_dead():
    sim = rebuilt([guest("v", "hv1")], replicas=5)
    sim.clock.run(7)
    for gateway in sim.gateways:
        gateway.kill(silently=True)
    elect_twice(sim)
    assert not sim.world.state.fleet.gateways
