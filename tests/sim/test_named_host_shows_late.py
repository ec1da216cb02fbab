"""See journal/bugs/named-host-shows-late.md. The clock is simulated."""

import pytest

from rollcall.gateway.core.effects import ProbeStore, Submit
from rollcall.model.protocol.gateway import LEASE_S, Renew
from tests.sim.test_change_shows_late import (
    PROMISED_S,
    hang_after_renewing,
    just_after_an_answer,
    last_scan,
    stays_live,
    wait_for_an_answer,
)

DIES_AFTER_S, DELIVERS_AFTER_S = 3.35, 5.95  # From the host's last message.


def hang(sim):
    sim.agents["hv1"].paused_until = sim.clock.now + 60
    return last_scan(sim)


def seconds_stale(sim, changed_at):
    """Until the end of the last read that said `live`. It reads on, since a host could come back."""
    last = sim.clock.now
    while sim.clock.now < changed_at + 20:
        last = sim.clock.now if sim.read("vm", "v").startswith("live") else last
        sim.clock.run(0.05)
    return last - changed_at


@pytest.mark.parametrize("victim", ["follower", "leader"])
def test_the_gateway_dies_with_a_replica(victim):
    sim, gateway = just_after_an_answer(gateways=1)
    changed_at, leader = hang(sim), sim.leader()
    sim.clock.run(DIES_AFTER_S)
    gateway.kill()
    (leader if victim == "leader" else next(each for each in sim.replicas if each is not leader)).kill()
    assert seconds_stale(sim, changed_at) <= PROMISED_S


@pytest.mark.parametrize("delivers", [False, True])
def test_the_gateway_leaves_a_stalled_link_and_dies(delivers):
    sim, gateway = just_after_an_answer(gateways=1)
    link = (gateway.name, gateway.uplinks[0].other.owner.name)
    sim.network.cut.add(link)
    wait_for_an_answer(sim, gateway)
    changed_at = hang(sim)
    sim.clock.run(DIES_AFTER_S)
    gateway.kill()
    sim.clock.run(DELIVERS_AFTER_S - DIES_AFTER_S)
    if delivers:
        sim.network.cut.remove(link)
    assert seconds_stale(sim, changed_at) <= PROMISED_S


def test_the_gateway_dies_before_it_has_left_the_stalled_link():
    """Nothing has overtaken its last renewal."""
    sim, gateway = just_after_an_answer(gateways=1)
    changed_at, link = hang(sim), (gateway.name, gateway.uplinks[0].other.owner.name)
    sim.clock.run(DIES_AFTER_S - 1.3)
    sim.network.cut.add(link)
    sim.clock.run(1.3)
    gateway.kill()
    sim.clock.run(DELIVERS_AFTER_S - DIES_AFTER_S)
    sim.network.cut.remove(link)
    assert seconds_stale(sim, changed_at) <= PROMISED_S


def test_a_host_that_answers_again_outlasts_an_election_and_a_stall_of_its_gateway():
    """To the new leader, this looks like a gateway that has died with the old one."""
    sim, gateway = just_after_an_answer(gateways=1)
    sim.agents["hv1"].paused_until = sim.clock.now + 3.5
    sim.clock.run(DIES_AFTER_S)
    hang_after_renewing(sim, gateway, 4)
    sim.leader().kill()
    stays_live(sim, 10)


def renewals_of(sim, gateway, seconds):
    """All that it sends meanwhile, each with the kind of its effect."""
    sent, take = [], gateway.core.take_effects

    def watched():
        for effect in (effects := take()):
            if isinstance(effect, ProbeStore):
                sent.append((ProbeStore, effect.renew))
            elif isinstance(effect, Submit) and isinstance(effect.message, Renew):
                sent.append((Submit, effect.message))
        return effects

    gateway.core.take_effects = watched
    sim.clock.run(seconds)
    return sent


def deliver(sim, renew):
    store = sim.leader().store
    store.front.on_gateway(next(sim.ids), renew, store.wall)
    store.flush()


@pytest.mark.parametrize("kind", [Submit, ProbeStore])
def test_an_overtaken_renewal_does_not_prolong_a_dead_gateways_lease(kind):
    sim, gateway = just_after_an_answer(gateways=1)
    sim.network.cut.add((gateway.name, 0))  # It moves, and then probes its first store.
    old = next(renew for each, renew in renewals_of(sim, gateway, 10) if each is kind)
    gateway.kill()
    sim.clock.run(4)
    deliver(sim, old)
    sim.clock.run(LEASE_S + 1 - 4)
    assert sim.read("vm", "v").startswith("unknown")
