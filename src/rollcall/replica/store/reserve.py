"""Has the hypervisor supply the memory of a rebuild while the agents connect, and hands it on in the storm.

A virtual machine's memory costs 3 s a GiB when it is first touched, and a real disaster is a first run. The guest may
also give free pages back within seconds. So the store holds them, and frees a few whenever it has taken a few: what
was freed last is what the kernel hands out next. See journal/a-reserve-of-memory.md.
"""

import contextlib
import mmap
from math import inf

import numpy as np
import psutil

from rollcall.common import room
from rollcall.replica import native
from rollcall.replica.columns.column import Column
from rollcall.replica.facts.state import State

BYTES_PER_AGENT = 150 << 10  # About what one of Larkspur's takes.
LEAST_BYTES = 128 << 20
PIECE_BYTES = 32 << 20
KEPT_S = 120.0  # After the order, if the rebuild does not settle.
_SHARE_OF_FREE = 3  # A drill has up to five replicas on one machine.
_AHEAD = 12  # This fraction is freed with the order, since the indexes are made at once. Later, a piece ahead will do.
_PIECES_AT_ONCE, _THREADS, _PAGE = 16, 4, 4096


class Reserve:
    def __init__(self) -> None:
        self._process = psutil.Process()
        self._pieces: list[mmap.mmap] = []
        self._errand: native.Errand | None = None
        self._coming: list[mmap.mmap] = []  # Threads are touching these.
        self._whole = self._least_used = 0  # In bytes, at the order: the reserve, and all else.
        self._ends_at, self._may_grow = inf, True

    @property
    def size(self) -> int:
        return len(self._pieces) * PIECE_BYTES

    @property
    def is_growing(self) -> bool:
        return self._errand is not None

    def resident_bytes(self) -> int:
        return int(self._process.memory_info().rss)

    def keep_up(self, state: State, now: float) -> None:
        """Call every few hundredths of a second."""
        if self._errand and self._errand.done:
            self._errand.wait()
            self._pieces += self._coming
            self._errand, self._coming = None, []
        if not state.epoch.ordered:
            self._grow(len(state.fleet.sources) * BYTES_PER_AGENT)
        elif self._pieces:
            self._spend(now, state.epoch.has_settled)
        Column.warm_bytes = self.size

    def _grow(self, wanted: int) -> None:
        if self._errand or not self._may_grow or wanted < max(LEAST_BYTES, self.size + PIECE_BYTES):
            return
        most = (room.free_bytes() + self.size) // (1 + _SHARE_OF_FREE)
        count = min((min(wanted, most) - self.size) // PIECE_BYTES, _PIECES_AT_ONCE)
        errand, pages = native.Errand(alive=(self._coming,)), PIECE_BYTES // _PAGE
        with contextlib.suppress(OSError):  # Then the storm only takes longer.
            for _ in range(count):
                piece = mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE)
                piece.madvise(mmap.MADV_DONTFORK)  # A child would keep the pages from being freed.
                piece.madvise(mmap.MADV_HUGEPAGE)
                self._coming.append(piece)
                errand.add(
                    "touch_pages", pages, np.frombuffer(piece, np.uint8).ctypes.data, grain=pages // _THREADS // 2
                )
        self._may_grow = bool(self._coming)
        if self._coming:
            self._errand = errand
            errand.start()

    def _spend(self, now: float, has_settled: bool) -> None:
        used = self.resident_bytes() - self.size
        if self._ends_at == inf:
            self._whole, self._least_used, self._ends_at = self.size, used, now + KEPT_S
        left = self._whole - max(self._whole // _AHEAD, used - self._least_used + PIECE_BYTES)
        if has_settled or now > self._ends_at:
            left = self.size - _PIECES_AT_ONCE * PIECE_BYTES
        while self._pieces and self.size > left:
            piece = self._pieces.pop()
            piece.madvise(mmap.MADV_DONTNEED)  # Unmapping it full would hold up the threads that take page faults.
            piece.close()
