"""See journal/bugs/change-shows-late.md. The clock is simulated."""

import pytest

from rollcall.gateway.core import core
from tests.sim.estates import guest
from tests.sim.stage import rebuilt
from tests.sim.stalls import poll_everywhere, scan_now

PROMISED_S = 10


def last_scan(sim):
    """The VM may have ended just after it."""
    return sim.agents["hv1"].box.scans[-1][0]


def seconds_stale_after_a_cut(hangs_after_s):
    sim, gateway = just_after_an_answer()
    sim.cut("hv1")
    changed_at = last_scan(sim)
    if hangs_after_s:
        sim.clock.run(hangs_after_s)
        gateway.paused_until = sim.clock.now + 30
    sim.wait("the host to read unreachable", lambda: not sim.read("vm", "v").startswith("live"))
    return sim.clock.now - changed_at


def test_a_change_shows_in_time_when_its_host_is_cut_off():
    assert seconds_stale_after_a_cut(0) <= PROMISED_S


def test_and_when_its_gateway_then_hangs():
    assert max(seconds_stale_after_a_cut(tenths / 10) for tenths in range(20, 40, 2)) <= PROMISED_S


def just_after_an_answer(**shape):
    sim = rebuilt([guest("v", "hv1"), guest("w", "hv2")], **shape)
    poll_everywhere(sim)
    sim.clock.run(3)
    (gateway,) = (end.other.owner for end in sim.agents["hv1"].ends.values())
    wait_for_an_answer(sim, gateway)
    while sim.clock.now < last_scan(sim) + 1.5:  # The last one before a scan has the oldest date.
        wait_for_an_answer(sim, gateway)
    return sim, gateway


def wait_for_an_answer(sim, gateway):
    (peer,) = (peer for peer in gateway.core.peers.values() if peer.host == "hv1")
    heard_at = peer.heard_at
    sim.wait("an answer to a ping", lambda: peer.heard_at != heard_at, step=0.01)


def hang_after_renewing(sim, gateway, seconds):
    """It renews now, whatever its rhythm was."""
    gateway.core.uplink._renew(gateway.steady)
    gateway.flush()
    sim.clock.run(0.05)
    gateway.paused_until = sim.clock.now + seconds


def seconds_stale(renews_after_s, hangs_for_s):
    sim, gateway = just_after_an_answer()
    sim.cut("hv1")
    changed_at = last_scan(sim)
    sim.clock.run(renews_after_s)
    hang_after_renewing(sim, gateway, hangs_for_s)
    sim.wait("the host to read unreachable", lambda: not sim.read("vm", "v").startswith("live"))
    return sim.clock.now - changed_at


@pytest.mark.parametrize("renews_after_s", [0.5, 1.4, 1.7, 3, 4.5])
def test_whenever_the_last_renewal_comes(renews_after_s):
    assert seconds_stale(renews_after_s, 30) <= PROMISED_S


@pytest.mark.parametrize(("renews_after_s", "hangs_for_s"), [(1.7, 4.5), (3, 3.5)])
def test_a_gateway_that_wakes_does_not_put_off_what_it_has_said(renews_after_s, hangs_for_s):
    assert seconds_stale(renews_after_s, hangs_for_s) <= PROMISED_S


@pytest.mark.parametrize("renews_after_s", [2.7, 3.5, 4.5])
def test_in_a_crowd_once_the_host_has_missed_a_ping(monkeypatch, renews_after_s):
    monkeypatch.setattr(core, "CROWD", 1)
    assert seconds_stale(renews_after_s, 30) <= PROMISED_S


def test_in_a_crowd_before_the_host_has_missed_a_ping(monkeypatch):
    monkeypatch.setattr(core, "CROWD", 1)
    assert seconds_stale(2.3, 30) <= PROMISED_S


def test_when_the_gateway_hangs_before_that_and_wakes_within_its_lease():
    assert seconds_stale(0.5, 5.5) <= PROMISED_S


@pytest.mark.parametrize("dies_after_s", [4, 5.5, 6.9])
def test_when_a_report_is_held_up_and_its_gateway_then_dies(dies_after_s):
    """See journal/bugs/unsaved-change-shows-late.md."""
    sim, gateway = just_after_an_answer(gateways=1)
    for replica in sim.replicas:
        replica.bulk_stalled_until = sim.clock.now + 30
    scan_now(sim.agents["hv1"])
    sim.plane.delete("v", sim.agents["hv1"].box)
    changed_at = sim.clock.now
    sim.clock.run(dies_after_s)
    gateway.kill(silently=True)
    sim.wait("the host to read unreachable", lambda: not sim.read("vm", "v").startswith("live"))
    assert sim.clock.now - changed_at <= PROMISED_S


def test_a_host_that_the_leader_has_called_quiet_comes_back_with_its_session():
    sim, gateway = just_after_an_answer(gateways=1)
    session = sim.agents["hv1"].core.lines[0].session
    sim.agents["hv1"].paused_until = sim.clock.now + 3.5
    sim.clock.run(3)
    hang_after_renewing(sim, gateway, 5.2)
    sim.clock.run(last_scan(sim) + PROMISED_S - sim.clock.now)
    assert gateway.paused_until > sim.clock.now
    assert sim.read("vm", "v").startswith("unknown") and sim.read("vm", "w") == "live hv2"
    sim.wait("the host to be back", lambda: sim.read("vm", "v") == "live hv1", 3)
    assert sim.agents["hv1"].core.lines[0].session is session


def stays_live(sim, seconds):
    until = sim.clock.now + seconds
    while sim.clock.now < until:  # Reads take time too.
        assert (sim.read("vm", "v"), sim.read("vm", "w")) == ("live hv1", "live hv2")
        sim.clock.run(0.05)


@pytest.mark.parametrize("crowd", [1, core.CROWD])
@pytest.mark.parametrize("renews_after_s", [0.1, 0.9, 1.9])
def test_hosts_that_answer_their_pings_have_the_whole_lease(monkeypatch, crowd, renews_after_s):
    monkeypatch.setattr(core, "CROWD", crowd)
    sim, gateway = just_after_an_answer(gateways=1)
    sim.clock.run(renews_after_s)
    hang_after_renewing(sim, gateway, 30)
    stays_live(sim, 6)


@pytest.mark.parametrize("trouble", ["none", "busy stores", "an election"])
def test_the_next_renewal_ends_a_doubt(trouble):
    sim, _ = just_after_an_answer(gateways=1)
    sim.agents["hv1"].paused_until = sim.clock.now + 3.8
    sim.clock.run(3.6)
    if trouble == "an election":
        sim.leader().paused_until = sim.clock.now + 4
    for replica in sim.replicas if trouble == "busy stores" else ():
        replica.store_stalled_until = sim.clock.now + 4
    sim.clock.run(4.5)
    stays_live(sim, 5)
    assert not any(source.resumed for source in sim.world.state.fleet.sources.values())
