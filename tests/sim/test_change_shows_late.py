"""See journal/bug-change-shows-late.md. The clock is simulated."""

import pytest

from rollcall.agent.machines.settings import Machine
from tests.sim.estates import guest
from tests.sim.stage import rebuilt

PROMISED_S = 10 + 1  # And the time that a commit takes.
POLL_S = Machine(kind="hypervisor", sources=[]).poll_s  # The VM may have ended unseen so long before the cut.


def seconds_live_after_the_cut(hangs_after_s):
    sim = rebuilt([guest("v", "hv1")])
    (gateway,) = (end.other.owner for end in sim.agents["hv1"].ends.values())
    sim.cut("hv1")
    cut_at = sim.clock.now
    if hangs_after_s:
        sim.clock.run(hangs_after_s)
        gateway.paused_until = sim.clock.now + 30
    sim.wait("the host to read unreachable", lambda: not sim.read("vm", "v").startswith("live"))
    return sim.clock.now - cut_at


def test_a_change_shows_in_time_when_its_host_is_cut_off():
    assert POLL_S + seconds_live_after_the_cut(0) <= PROMISED_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-change-shows-late.md")
def test_and_when_its_gateway_then_hangs():
    assert POLL_S + max(seconds_live_after_the_cut(tenths / 10) for tenths in range(20, 40, 2)) <= PROMISED_S
