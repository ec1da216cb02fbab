"""A host whose messages come very late is not vouched for, although they keep coming."""

from rollcall.model.protocol.gateway import Quiet
from tests.agent.fakes import guest
from tests.agent.world import World


def slowed_to(seconds):
    world = World()
    node = world.add_agent(guest("web"))
    world.run(2)
    for delay in range(1, seconds + 1):
        node.late_s = delay
        world.run(1.5)
    world.run(10)
    return world, node


def test_a_link_that_grows_slow_with_no_gap_makes_its_host_quiet_until_it_recovers():
    world, node = slowed_to(12)
    assert [item.quiet for item in world.store.logged(Quiet)][-1:] == [True]
    node.late_s = 0
    world.run(14)
    assert not world.store.logged(Quiet)[-1].quiet


def test_a_few_seconds_late_is_not_quiet():
    assert not slowed_to(5)[0].store.logged(Quiet)
