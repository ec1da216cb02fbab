"""Has the hypervisor supply the memory of a rebuild while the agents connect, and not in the storm.

A virtual machine's page costs several times as much the first time that anything touches it, and a real disaster is a
first run. Memory that was touched and freed is what the kernel hands out next. See journal/the-rebuild-in-0.5.0.md.
"""

import contextlib
import mmap

import numpy as np

from rollcall.common import room
from rollcall.replica import native
from rollcall.replica.facts.state import State

BYTES_PER_AGENT = 150 << 10  # Somewhat less than one of Larkspur's takes.
LEAST_BYTES = 128 << 20
GROWTH = 1.5  # All is touched again for a fleet that has grown by this factor, or that has stopped growing.
CALM_S = 1.0
_THREADS = 2
_PAGE, _PIECE_PAGES = 4096, 8192


class FirstTouch:
    def __init__(self) -> None:
        self.memory: mmap.mmap | None = None  # While it is being touched.
        self._errand, self._stop = native.Errand(), np.zeros(1, np.uint8)
        self._wanted, self._grew_at, self._touched = 0, 0.0, 0

    def keep_up(self, state: State, now: float) -> None:
        if (wanted := len(state.fleet.sources) * BYTES_PER_AGENT) != self._wanted:
            self._wanted, self._grew_at = wanted, now
        self._stop[0] = state.epoch.ordered
        if self.memory and self._errand.done:
            self._errand.wait()
            self.memory.close()
            self.memory = None
        is_due = wanted >= self._touched + LEAST_BYTES and (
            wanted > GROWTH * self._touched or now > self._grew_at + CALM_S
        )
        if is_due and not (self.memory or state.epoch.ordered):
            self._touched = wanted
            with contextlib.suppress(OSError):  # Then the storm only takes longer.
                self._start(min(wanted, room.free_bytes() // 8))  # A drill has up to five replicas on one machine.

    def _start(self, size: int) -> None:
        if (pieces := size // _PAGE // _PIECE_PAGES) <= 0:
            return
        memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_HUGEPAGE)  # Freeing small pages would hold the store up.
        address, errand = np.frombuffer(memory, np.uint8).ctypes.data, native.Errand(alive=(memory,))
        for piece in range(pieces):
            at = address + piece * _PIECE_PAGES * _PAGE
            errand.add("touch_pages", _PIECE_PAGES, at, grain=_PIECE_PAGES // _THREADS // 2).add(
                "stop_if", 1, self._stop
            )
        errand.add("drop_pages", 1, address, size).start()
        self.memory, self._errand = memory, errand
