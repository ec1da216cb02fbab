"""Showing a parcel's rows to readers: the Python side of reveal.c. It is set up once for a whole lot."""

from array import array
from collections.abc import Iterator

from rollcall.replica import native
from rollcall.replica.columns.column import Column
from rollcall.replica.columns.intake import Lot
from rollcall.replica.columns.shelves import Shelves

UNLABELLED = -1


def each_tally(tallies: bytes) -> Iterator[tuple[int, int]]:
    """The label that the intake has given a subnet, and a code of its id."""
    cells = array("I", tallies)
    return zip(cells[::3], cells[1::3], strict=True)


class Revealer:
    """For one set of columns and its intake."""

    def __init__(self, columns: Shelves, subnets: Column, sieves: tuple[Column, Column]) -> None:
        self._columns, self._subnets, self._sieves = columns, subnets, sieves
        self.numbers = Column("I")  # By label: the subnet's number plus one, or 0.
        self._noted, self._claimed = Column("Q"), Column("Q")
        self._desk, self._address = array("Q", [0]), 0  # The kernel's `Desk`.
        self._lot: Lot | None = None
        self._layout = columns.layout

    def label(self, label: int, number: int) -> None:
        """The subnets' column may have grown too."""
        self.numbers.grow(max(0, label + 1 - len(self.numbers)))
        self.numbers[label], self._lot = number + 1, None

    def reveal(self, lot: Lot, parcel: int, source: int, report: int, status: int, binds: bytes | None) -> int:
        """Returns how many rows it has noted. If it lacks a subnet's number, it does nothing: UNLABELLED.

        `binds` says for each of the summary's subnets whether the source is its registrar."""
        if lot is not self._lot or self._columns.layout is not self._layout:
            self._set_up(lot)
        count: int = native.reveal(self._address, parcel, source, report, status, binds)
        return count

    def notes(self, count: int) -> "array[int]":
        return array("Q", native.bytes_at(self._noted.address, 8 * count))

    def claims(self) -> memoryview:
        """Of the last parcel. Each is a subnet's number, and in the low half the source."""
        return self._claimed.cells[: self._desk[0]]

    def rest(self) -> None:
        self._lot = None

    def _set_up(self, lot: Lot) -> None:
        columns, self._lot, self._layout = self._columns, lot, self._columns.layout
        self._noted.reserve(lot.size // 8)  # Two notes at most for a row, which has 16 bytes at least.
        self._claimed.grow(max(0, lot.size // 16 - len(self._claimed)))
        own = self._subnets, self._noted, self._claimed, *self._sieves, self.numbers
        fields = lot.address, native.address(columns.layout), native.address(columns.seen)
        self._desk = array("Q", (0, *fields, *(each.address for each in own), len(self.numbers)))
        self._address = native.address(self._desk)
