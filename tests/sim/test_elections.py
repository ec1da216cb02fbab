"""Elections do not keep a dead gateway's lease alive."""

from tests.sim.estates import guest
from tests.sim.stage import rebuilt


def test_a_dead_gateways_host_is_unreachable_although_no_term_outlasts_a_lease():
    sim = rebuilt([guest("v", "hv1")], replicas=5)
    sim.clock.run(7)
    name = sim.world.topology.agent("hv1").gateway
    others = sim.world.state.gateways.keys() - {name}
    next(gateway for gateway in sim.gateways if gateway.core.uplink.id == name).kill(silently=True)
    sim.agents["hv1"].kill()
    for _ in range(2):
        sim.clock.run(3.5)
        (leader := sim.leader()).kill()
        leader.start()
        sim.wait("a leader", sim.leader)
    sim.clock.run(3.5)
    assert sim.read("vm", "v").startswith("unknown unreachable")
    assert others and sim.world.state.gateways.keys() == others
