"""See journal/bugs/create-never-begins-on-a-slow-link.md."""

import pytest

from tests.agent.test_outcomes import MAKE, started


@pytest.mark.parametrize("tenths", range(30, 66, 2))
def test_a_slow_host_either_makes_the_vm_or_says_that_it_takes_no_commands(tenths):
    world, agent = started()
    while agent.late_s < tenths / 10:
        agent.late_s = min(agent.late_s + 1, tenths / 10)
        world.run(4)
    world.run(60)
    world.store.order(MAKE)
    world.run(30)
    assert len(agent.machine.acts) == 1 or (tenths > 50 and agent.core.lines[0].session.unfit)
