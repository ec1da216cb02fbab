"""The reports that rows refer to, by number.

Baselines are few. But as rows change, nearly every resource comes to have a report of its own, so these are packed.
"""

import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator

from msgspec.structs import astuple

from rollcall_v04.v03.ledger.column import Column
from rollcall_v04.v03.ledger.state import Provenance

_PACKED = struct.Struct("<I5Qd")  # The fields of a `Provenance`.


class Origins:
    def __init__(self, numbered: Iterable[tuple[int, Provenance]] = ()) -> None:
        """The numbers must ascend."""
        self._numbers, self._packed = Column("I"), Column("B")
        for number, origin in numbered:
            self._append(number, _PACKED.pack(*astuple(origin)))

    def __len__(self) -> int:
        return len(self._numbers)

    def __getitem__(self, number: int) -> Provenance:
        place = bisect_left(self._numbers.cells, number)
        if place == len(self) or self._numbers[place] != number:
            raise KeyError(number)
        return Provenance(*_PACKED.unpack_from(self._packed.cells, place * _PACKED.size))

    def items(self) -> Iterator[tuple[int, Provenance]]:
        origins = (Provenance(*fields) for fields in _PACKED.iter_unpack(self._packed.cells.tobytes()))
        return zip(self._numbers.cells.tolist(), origins, strict=True)

    @property
    def last(self) -> int:
        return self._numbers[-1] if len(self) else 0

    def add(self, origin: Provenance) -> int:
        """Returns its number, which the blocks of one report share."""
        packed = _PACKED.pack(*astuple(origin))
        if self._packed.cells[-_PACKED.size :] != packed:
            self._append(self.last + 1, packed)
        return self.last

    def _append(self, number: int, packed: bytes) -> None:
        self._numbers[self._numbers.grow(1)] = number
        at = self._packed.grow(len(packed))
        self._packed.cells[at:] = packed
