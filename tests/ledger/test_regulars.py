"""A fleet so large that some host is always on its way back from a short silence."""

import pytest

from rollcall.model.protocol import gateway
from rollcall.replica.decide.planner import is_covered, is_settled
from tests.ledger.desk import Desk, host_row, rows, vm

HOSTS = [f"hv{number}" for number in range(300)]


def fleet(joined=HOSTS):
    desk = Desk(rows(hosts=[host_row(host) for host in HOSTS]) | vm("gone", "hv0"))
    for host in joined:
        desk.join(host)
    desk.roll_call()
    return desk


def blink(desk, host):
    desk.send(gateway.Quiet(desk.connections[host], True), gateway.Quiet(desk.connections[host], False))


def redial(desk, host):
    desk.cut(host)
    desk.connect(host)


def return_fully(desk, host):
    redial(desk, host)
    desk.report(host)


@pytest.mark.parametrize("come_back", [blink, redial, return_fully])
def test_a_few_that_come_back_leave_it_settled_but_many_do_not(come_back):
    desk = fleet()
    for host in HOSTS[:3]:
        come_back(desk, host)
    assert is_settled(desk.world) and not is_covered(desk.world)
    come_back(desk, HOSTS[3])
    assert not is_settled(desk.world)


@pytest.mark.parametrize("come_back", [blink, redial])
def test_nothing_is_absent_meanwhile(come_back):
    desk = fleet()
    desk.settle()
    assert desk.read("vm", "gone") == "absent"
    come_back(desk, "hv7")
    assert desk.read("vm", "gone").startswith("unknown")


def test_a_host_that_was_never_covered_is_waited_for_until_everyone_has_answered_after_its_report():
    desk = fleet(HOSTS[1:])
    desk.connect("hv0")
    assert not is_settled(desk.world)
    desk.report("hv0", rows(hosts=[host_row("hv0")]))
    assert not is_settled(desk.world)
    desk.roll_call(*HOSTS[:-1])
    assert not is_settled(desk.world)
    desk.roll_call()
    assert is_settled(desk.world)


def test_the_first_settling_needs_no_moment_without_a_return():
    desk = fleet()
    for host in HOSTS[:20]:
        blink(desk, host)
        desk.run(0.05)
    assert desk.world.state.epoch.has_settled


def test_returns_from_silence_seldom_wake_the_whole_fleet():
    desk, calls = fleet(), set()
    desk.run(1)
    for host in HOSTS[:30]:
        blink(desk, host)
        desk.run(0.1)
        calls.add(desk.world.state.fleet.round)
    assert 3 <= len(calls) <= 5
