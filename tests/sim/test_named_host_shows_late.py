"""See journal/bug-named-host-shows-late.md. The clock is simulated."""

import pytest

from tests.sim.test_change_shows_late import POLL_S, PROMISED_S, just_after_an_answer

DIES_AFTER_S, DELIVERS_AFTER_S = 3.35, 5.95  # From the host's last message.
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-named-host-shows-late.md")


def hang(sim):
    sim.agents["hv1"].paused_until = sim.clock.now + 60
    return sim.clock.now


def seconds_stale(sim, hung_at):
    """Until the end of the last read that said `live`. It reads on, since a host could come back."""
    last = sim.clock.now
    while sim.clock.now < hung_at + 17:
        last = sim.clock.now if sim.read("vm", "v").startswith("live") else last
        sim.clock.run(0.05)
    return POLL_S + last - hung_at


@pytest.mark.parametrize("victim", ["follower", pytest.param("leader", marks=OPEN)])
def test_the_gateway_dies_with_a_replica(victim):
    sim, gateway = just_after_an_answer(gateways=1)
    hung_at, leader = hang(sim), sim.leader()
    sim.clock.run(DIES_AFTER_S)
    gateway.kill()
    (leader if victim == "leader" else next(each for each in sim.replicas if each is not leader)).kill()
    assert seconds_stale(sim, hung_at) <= PROMISED_S


@pytest.mark.parametrize("delivers", [False, pytest.param(True, marks=OPEN)])
def test_the_gateway_leaves_a_stalled_link_and_dies(delivers):
    sim, gateway = just_after_an_answer(gateways=1)
    (peer,) = (peer for peer in gateway.core.peers.values() if peer.host == "hv1")
    link, asked_at = (gateway.name, gateway.uplinks[0].other.owner.name), peer.asked_at
    sim.network.cut.add(link)
    sim.wait("the next answer", lambda: peer.asked_at != asked_at, step=0.01)
    hung_at = hang(sim)
    sim.clock.run(DIES_AFTER_S)
    gateway.kill()
    sim.clock.run(DELIVERS_AFTER_S - DIES_AFTER_S)
    if delivers:
        sim.network.cut.remove(link)
    assert seconds_stale(sim, hung_at) <= PROMISED_S
