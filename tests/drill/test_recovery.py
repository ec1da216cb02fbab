"""A recovery is not over before every agent has felt the fault."""

import time

from rollcall.drill.board import Field
from rollcall.drill.events import ReplicaFault
from rollcall.drill.monitor import Watch
from rollcall.drill.recovery import Recovery
from rollcall.drill.waiting import Clock
from rollcall.model.protocol.gateway import LEASE_S
from tests.drill.handmade import cloud, drill, row
from tests.drill.test_faults import fault

BOTH = frozenset("ab")


def killed_at_ten():
    """The store has been seen settled at once. Both agents have the best leases that it could have given before."""
    clock, watch = Clock(time.monotonic()), Watch(10, seen=10.05)
    before = {
        Field.IN_SESSION: True,
        Field.SESSION_SINCE: clock.origin,
        Field.LEASED_UNTIL: clock.origin + 9.99 + LEASE_S,
    }
    agents = {"a": dict(before), "b": dict(before)}

    def renew(host, session_since=0):
        agents[host] |= {Field.SESSION_SINCE: clock.origin + session_since, Field.LEASED_UNTIL: clock.origin + 30}

    return Recovery(ReplicaFault(0, 10, "kill_replica", 0), 10, watch, list(agents.items()), clock), watch, renew


def test_a_sighting_stands_once_every_reachable_agent_has_a_newer_lease():
    recovery, _, renew = killed_at_ten()
    renew("a")
    recovery.review(BOTH)
    assert recovery.timing()["settled_again_after_s"] is None
    recovery.review(frozenset("a"))
    assert recovery.timing()["settled_again_after_s"] == 0.05


def test_a_sighting_is_withdrawn_if_an_agent_turns_out_to_have_lost_its_session():
    recovery, watch, renew = killed_at_ten()
    renew("a")
    renew("b", session_since=12)
    recovery.review(BOTH)
    assert watch.seen is None and not recovery.over
    watch.seen = 12.1
    assert recovery.timing()["settled_again_after_s"] == 2.1


def test_agents_that_take_seconds_to_leave_a_paused_gateway_are_waited_for(tmp_path):
    live = cloud()  # Agents pick a gateway at random. With only its seven, one run in 17 would pause an idle one.
    live["hosts"] += [row("hosts", f"hv-{number}", "hypervisor", "r1", "32", "65536") for number in range(33)]
    out = drill(tmp_path, [fault(3, "pause_gateway", replica=0, seconds=12)], "--gateways", "1", live=live)
    assert out.timings["recoveries"][0]["settled_again_after_s"] > 2
