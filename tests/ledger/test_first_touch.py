"""A store touches a rebuild's memory once its agents connect, within what is free, and keeps none of it."""

import time

import pytest

from rollcall.common import room
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.state import State
from rollcall.replica.store import first_touch


def fleet(agents):
    state = State()
    state.fleet.sources = {number: Source(number, str(number)) for number in range(agents)}
    return state


@pytest.mark.parametrize(
    ("agents", "ordered", "free", "touched"),
    [
        (1000, False, 8 << 30, 150_000 << 10),
        (1000, False, 512 << 20, 64 << 20),
        (1000, False, -1, 0),
        (200, False, 8 << 30, 0),
        (1000, True, 8 << 30, 0),
    ],
)
def test_it_is_done_once_before_the_order_and_given_back(monkeypatch, agents, ordered, free, touched):
    monkeypatch.setattr(room, "free_bytes", lambda: free)
    monkeypatch.setattr(first_touch.mmap, "MADV_HUGEPAGE", first_touch.mmap.MADV_NORMAL)  # A kernel may lack them.
    state, toucher = fleet(agents), first_touch.FirstTouch()
    state.epoch.ordered = ordered
    toucher.keep_up(state, 0)
    assert len((memory := toucher.memory) or b"") == touched

    deadline = time.monotonic() + 60
    while toucher.memory and time.monotonic() < deadline:
        time.sleep(0.01)
        toucher.keep_up(state, 10)
    assert toucher.memory is None and (memory is None or memory.closed)
