"""A caller whose clock is ahead waits once, and holds up nobody else."""

from email.utils import formatdate
from types import SimpleNamespace

import pytest

from rollcall.model.errors import Unavailable
from rollcall.replica.api import thaw

BOOT = 1_800_000_000


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(up=100, set_by=0, time=lambda: BOOT + clock.up + clock.set_by)
    monkeypatch.setattr(thaw, "time", clock)
    monkeypatch.setattr(thaw, "_now", lambda: clock.up)
    return clock


def is_answered(gate, clock, ahead_s):
    try:
        gate.admit(formatdate(BOOT + clock.up + ahead_s, usegmt=True))
    except Unavailable:
        return False
    return True


@pytest.mark.parametrize("is_set_right", [False, True])
def test_each_freeze_costs_one_wait(clock, is_set_right):
    gate = thaw.Thaw()
    for frozen_s in (15, 3600):
        clock.set_by = frozen_s * is_set_right
        assert not is_answered(gate, clock, frozen_s)
        clock.up += 9
        assert not is_answered(gate, clock, frozen_s - 1)
        clock.up += 1
        assert is_answered(gate, clock, frozen_s)


def test_a_caller_with_no_date_waits_once_the_replicas_own_clock_is_set_right(clock):
    gate, clock.set_by = thaw.Thaw(), 60
    with pytest.raises(Unavailable):
        gate.admit("")
    clock.up += 10
    gate.admit("")


def test_a_wild_clock_neither_delays_others_nor_hides_a_freeze(clock):
    gate = thaw.Thaw()
    assert not is_answered(gate, clock, 10**6)
    assert all(is_answered(gate, clock, ahead_s) for ahead_s in (-(10**6), 0, 4))
    gate.admit(""), gate.admit("soon"), gate.admit("Mon, 99 Jan 99999 00:00:00 GMT")
    clock.up += 60
    assert not is_answered(gate, clock, 30)
