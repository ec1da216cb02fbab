"""Moves the ledger's columns into huge pages, on another thread, so that a fork holds the store up only briefly."""

import numpy as np

from rollcall.replica import native
from rollcall.replica.rules.world import World
from rollcall.replica.store import child

_GROWTH_BYTES = 16 << 20  # Of a pool of strings, which is about a quarter of its columns.
_MANY_SOURCES = 2000
_AT_ONCE = 64  # Huge pages: about a quarter of a second.


def provide_for(world: World) -> None:
    """A large ledger's objects go into huge pages too. See journal/the-storm-on-many-machines.md."""
    if len(world.state.fleet.sources) >= _MANY_SOURCES:
        native.use_huge_arenas()


def gathering(stretches: list[int]) -> native.Errand:
    return native.Errand().add("gather_pages", len(stretches), np.array(stretches, np.uint64), grain=len(stretches))


class HugePages:
    """Without a `Reserve`, asking for them from the start is a third slower: see journal/row-index.md."""

    def __init__(self) -> None:
        self._errand: native.Errand | None = None
        self._gathered: list[tuple[int, int]] = []
        self._left: list[int] = []

    def keep_up(self, world: World) -> None:
        """A little at each call, and nothing while a child shares the pages, since it would keep the old ones."""
        if child.alive or (self._errand and not self._errand.done):
            return
        sides = world.claims.columns, world.backup.columns
        extent = [(columns.pool.address, len(columns.pool) // _GROWTH_BYTES) for columns in sides]
        if extent != self._gathered:
            self._gathered, self._left = extent, [*sides[0].stretches(), *sides[1].stretches()]
        if self._left:
            self._errand, self._left = gathering(self._left[:_AT_ONCE]), self._left[_AT_ONCE:]
            self._errand.start()
