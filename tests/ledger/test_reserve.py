"""A store holds a rebuild's memory once its agents connect, within what is free, and frees it as the ledger grows."""

import time

import pytest

from rollcall.common import room
from rollcall.model import blocks
from rollcall.replica.columns.column import Column
from rollcall.replica.columns.intake import Intake
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.state import State
from rollcall.replica.store import reserve

MIB = 1 << 20


class Store:
    def __init__(self, monkeypatch, agents, free=8 << 30, ordered=False):
        monkeypatch.setattr(Column, "warm_bytes", 0)
        monkeypatch.setattr(room, "free_bytes", lambda: free - self.reserve.size)
        monkeypatch.setattr(reserve.mmap, "MADV_HUGEPAGE", reserve.mmap.MADV_NORMAL)  # A kernel may lack them.
        self.state, self.used = State(), 0
        self.state.fleet.sources = {number: Source(number, str(number)) for number in range(agents)}
        self.state.epoch.ordered = ordered
        self.reserve = reserve.Reserve()
        self.reserve.resident_bytes = lambda: self.used + self.reserve.size

    def held_mib(self, now=0):
        self.reserve.keep_up(self.state, now)
        while self.reserve.is_growing:
            time.sleep(0.01)
            self.reserve.keep_up(self.state, now)
        assert Column.warm_bytes == self.reserve.size
        return self.reserve.size // MIB


@pytest.mark.parametrize(
    ("agents", "ordered", "free", "mib"),
    [
        (1000, False, 8 << 30, 128),
        (1000, False, 256 * MIB, 64),
        (1000, False, -1, 0),
        (200, False, 8 << 30, 0),
        (1000, True, 8 << 30, 0),
    ],
)
def test_it_is_held_until_the_order(monkeypatch, agents, ordered, free, mib):
    store = Store(monkeypatch, agents, free, ordered)
    assert store.held_mib() == store.held_mib(now=10_000) == mib


def test_it_is_freed_a_little_ahead_of_the_ledgers_growth(monkeypatch):
    store = Store(monkeypatch, 1800)
    assert store.held_mib() == 256
    store.state.epoch.ordered = True
    assert store.held_mib() == 224
    store.used += 100 * MIB
    assert store.held_mib() == 96
    store.used += 200 * MIB
    assert store.held_mib() == 0


@pytest.mark.parametrize("settles", [True, False])
def test_what_a_smaller_cloud_leaves_is_freed(monkeypatch, settles):
    store = Store(monkeypatch, 1000)
    store.held_mib()
    store.state.epoch.ordered = True
    assert store.held_mib()
    store.state.epoch.has_settled = settles
    assert store.held_mib(now=0 if settles else reserve.KEPT_S + 1) == 0


@pytest.mark.parametrize("foreseen", [300_000, 1 << 39])
def test_columns_that_take_it_hold_their_rows(monkeypatch, foreseen):
    monkeypatch.setattr(Column, "warm_bytes", 256 * MIB)
    columns, rows = Columns(), [("s", f"10.0.{n >> 8}.{n & 255}", f"p{n}", "", "false", "") for n in range(20_000)]
    columns.foresee({"ips": foreseen})
    intake = Intake(columns, ())
    intake.wait(intake.expect(blocks.encode({"ips": rows})))
    columns.reveal_all()
    assert columns.find("ips", rows[-1][:2]) == rows[-1:]
