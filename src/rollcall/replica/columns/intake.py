"""Blocks on their way into the columns. Threads in C decompress, hash and link them while the rules go on.

A *parcel* is the blocks of one report, or one part of the backup. The parcels that have gathered go in as one *lot*.
Their rows take the next numbers, in order, but stay beyond the end that readers see until their owner moves it.
A few lots are under way at once, since some steps of each keep only one or two threads busy.
"""

from array import array
from collections import deque
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from rollcall.model import blocks
from rollcall.replica import native
from rollcall.replica.columns.column import Column
from rollcall.replica.columns.shelves import COUNTS, NUMBERS, Shelves

MOST_LOTS = 4
LOT_BYTES = 8 << 20  # Uncompressed. It bounds the scratch space, and how long a parcel waits for those behind it.
THREADED_BYTES = 64 << 10  # A smaller lot is done sooner than a thread would start.
_OVERLAPPED_BYTES = 1 << 20
_BYTES_PER_GRAIN = 128 << 10
ROWS_WITH, DISTINCT, SUM, COUNT, TALLY = range(5)  # See summary.c.
# In words, the sizes of the kernel's `Block` and `Parcel`.
_BLOCK, _PARCEL = 5 + 3 * COUNTS, 2 * COUNTS + 3
_PAGE_MAKERS = 16
_FAILED = 13  # In its `Lot`.


class Pick(NamedTuple):
    """One item of a parcel's summary."""

    kind: int
    table: str
    column: int = 0
    text: bytes = b""


class Parcel:
    __slots__ = ("blocks", "lot", "number", "sizes")

    def __init__(self, packed: Sequence[bytes]) -> None:
        self.blocks, self.sizes = packed, list(map(blocks.stated_size, packed))
        self.lot: Lot | None = None  # Once it is in the columns.
        self.number = 0


class _Labels:
    """The kernel's, and the errands that may be using them."""

    def __init__(self) -> None:
        self.fields, self.errands = array("Q", [0] * 4), deque[native.Errand]()

    def __del__(self) -> None:
        for errand in self.errands:
            errand.wait()
        native.free_labels(native.address(self.fields))


class Lot:
    def __init__(
        self,
        parcels: list[Parcel],
        columns: Shelves,
        picks: "array[int]",
        labels: _Labels,
        scratch: Column,
        before: "Lot | None",
    ) -> None:
        self.parcels, frames = parcels, [block for parcel in parcels for block in parcel.blocks]
        sizes = [size for parcel in parcels for size in parcel.sizes]
        self.size, count = sum(sizes), len(frames)
        columns.make_room(self.size)
        scratch.reserve(self.size)
        self._blocks, self._parcels = (
            array("Q", bytes(8 * _BLOCK * count)),
            array("Q", bytes(8 * _PARCEL * len(parcels))),
        )
        fields = (
            [address + 1 for address in native.addresses(frames)],  # After the format's byte.
            [len(frame) - 1 for frame in frames],
            sizes,
            [number for number, parcel in enumerate(parcels) for _ in parcel.sizes],
            accumulate(sizes[:-1], initial=scratch.address),
        )
        for place, values in enumerate(fields):
            self._blocks[place::_BLOCK] = array("Q", values)
        self._hints = np.empty(self.size * bool(columns.stamps), np.uint8)  # A hint is no larger than a row.
        self._job = array(
            "Q",
            [
                *map(native.address, (columns.next_layout, native.ZSTD, columns.filled, columns.linked, self._blocks)),
                *(count, native.address(self._parcels), len(parcels), scratch.address),
                *(self._hints.ctypes.data * bool(columns.stamps), native.address(picks), len(picks) // 4),
                native.address(labels.fields),
                *[0] * (1 + 3 * len(NUMBERS) + COUNTS),
            ],
        )
        self.address = job = native.address(self._job)
        grain = count * _BYTES_PER_GRAIN // (self.size + 1)
        indexes, shared = 2 * len(NUMBERS), self.size >= THREADED_BYTES
        self.errand = errand = native.Errand(alive=(columns, scratch, picks, frames))
        labels.errands.append(errand)
        self._labels, self.scratches = labels, [scratch]
        self._laid_out, self._linked = np.zeros(1, np.uint8), np.zeros(1, np.uint8)
        errand.add("open_blocks", count, job, grain=grain)
        if before:
            errand.add("await_flag", 1, before._laid_out)
        errand.add("lay_out", 1, job).add("raise_flag", 1, self._laid_out)
        errand.add("make_pages", _PAGE_MAKERS, job, grain=1 if self.size > _BYTES_PER_GRAIN else _PAGE_MAKERS)
        errand.add("fill_blocks", count, job, grain=grain)
        if before:
            errand.add("await_flag", 1, before._linked)
        errand.add("link_lot", indexes, job, grain=1 if shared else indexes).add("raise_flag", 1, self._linked)
        errand.add("meet_rows", count * bool(columns.stamps), job, grain=grain)
        errand.add("summarise", len(parcels), job, grain=len(parcels) * _BYTES_PER_GRAIN // (self.size + 1))
        errand.add("join_summaries", 1, job)
        self._summaries, self._starts = memoryview(b""), [0]

    def __del__(self) -> None:
        if hasattr(self, "errand"):
            self.errand.wait()
            native.free_summaries(self.address)

    @property
    def failed(self) -> bool:
        return bool(self._job[_FAILED])

    def collect_summaries(self) -> None:
        """Once the errand has succeeded."""
        self._starts = list(accumulate(self._parcels[2 * COUNTS + 1 :: _PARCEL], initial=0))
        self._summaries = memoryview(native.bytes_at(self._parcels[2 * COUNTS], self._starts[-1]))

    def summary(self, number: int) -> memoryview:
        return self._summaries[self._starts[number] : self._starts[number + 1]]


class Intake:
    def __init__(self, columns: Shelves, picks: Sequence[Pick]) -> None:
        """`picks` must last as long as the process."""
        self._columns, self._scratches = columns, list[Column]()
        self._picks, self._labels = array("Q"), _Labels()
        for pick, text in zip(picks, native.addresses([pick.text for pick in picks]), strict=True):
            self._picks.extend((pick.kind, NUMBERS[pick.table], pick.column, text))
        self._waiting: deque[tuple[list[Parcel], int]] = deque()  # The lots to come, and their sizes.
        self._lots: deque[Lot] = deque()
        self._largest = 0

    def expect(self, packed: Sequence[bytes]) -> Parcel:
        """There must be a block at least. Nothing starts until `pump` or `wait`."""
        parcel, waiting = Parcel(packed), self._waiting
        parcels, size = waiting.pop() if waiting and waiting[-1][1] < LOT_BYTES else ([], 0)
        parcels.append(parcel)
        waiting.append((parcels, size + sum(parcel.sizes)))
        return parcel

    def pump(self) -> bool:
        """Keep the threads busy, without waiting for them. Returns whether they have nothing left to do."""
        while self._lots and self._lots[0].errand.done:
            self._finish()
        while self._waiting and self._start():
            pass
        return not (self._lots or self._waiting)

    def rest(self) -> None:
        """Give the scratch space back."""
        if not self._lots and self._largest > THREADED_BYTES:
            self._scratches, self._largest = [], 0

    def wait(self, parcel: Parcel) -> Lot:
        while not parcel.lot:
            if self._lots:
                self._finish()
            elif not self._waiting:
                raise ValueError("these blocks were lost to an earlier failure")
            self.pump()
        return parcel.lot

    def _start(self) -> bool:
        """Returns whether it could. A lot that would be small waits for the others, and grows meanwhile."""
        if len(self._lots) >= MOST_LOTS:
            return False
        parcels, size = self._waiting[0]
        if self._lots and (size < min(_OVERLAPPED_BYTES, LOT_BYTES) or not self._columns.has_room(size)):
            return False
        self._waiting.popleft()
        before = self._lots[-1] if self._lots else None
        scratch = self._scratches.pop() if self._scratches else Column("B")
        self._lots.append(lot := Lot(parcels, self._columns, self._picks, self._labels, scratch, before))
        if before or lot.size >= THREADED_BYTES:
            lot.errand.start()
        else:
            lot.errand.perform()
            self._finish()
        return True

    def _finish(self) -> None:
        """The oldest."""
        lot = self._lots.popleft()
        self._labels.errands.popleft().wait()
        self._scratches.append(lot.scratches.pop())
        if lot.failed:
            raise ValueError("a block is damaged, or there was no memory to take it in")
        self._columns.adopt_indexes()
        lot.collect_summaries()
        lot.errand = native.Errand()  # It held on to the blocks.
        parcels, lot.parcels = lot.parcels, []
        for number, parcel in enumerate(parcels):
            parcel.lot, parcel.number = lot, number
        self._largest = max(self._largest, lot.size)
