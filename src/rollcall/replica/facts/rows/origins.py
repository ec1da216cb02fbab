"""The reports that rows refer to, by number.

Baselines are few. But as rows change, nearly every resource comes to have a report of its own, so these are packed.
"""

import struct
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from rollcall.replica.columns.column import Column, view
from rollcall.replica.facts.rows.state import Provenance

_PACKED = struct.Struct("<I5QdQ?3x")  # The fields of a `Provenance`, in whole 4-byte words.
RENUMBER_AT = 1 << 31


class Origins:
    def __init__(self, numbered: Iterable[tuple[int, Provenance]] = ()) -> None:
        """The numbers must ascend."""
        self._numbers, self._packed = array("I"), bytearray()
        self._newest: Provenance | None = None
        self._by_source: dict[int, bytes] | None = None  # Their numbers, from the first call of `of_source` on.
        for number, origin in numbered:
            self._numbers.append(number)
            self._packed += _PACKED.pack(*astuple(origin))

    def __len__(self) -> int:
        return len(self._numbers)

    def __getitem__(self, number: int) -> Provenance:
        place = bisect_left(self._numbers, number)
        if place == len(self) or self._numbers[place] != number:
            raise KeyError(number)
        return self._at(place)

    def _at(self, place: int) -> Provenance:
        return Provenance(*_PACKED.unpack_from(self._packed, place * _PACKED.size))

    def items(self) -> Iterator[tuple[int, Provenance]]:
        origins = (Provenance(*fields) for fields in _PACKED.iter_unpack(bytes(self._packed)))
        return zip(self._numbers.tolist(), origins, strict=True)

    def of_source(self, source: int) -> NDArray[np.uint32]:
        """Returns the numbers of this source's reports, ascending."""
        if self._by_source is None:
            sources = np.frombuffer(self._packed, np.uint32)[:: _PACKED.size // 4]
            order = np.argsort(sources, kind="stable")
            found, firsts = np.unique(sources[order], return_index=True)
            parts = np.split(np.frombuffer(self._numbers, np.uint32)[order], firsts[1:])
            self._by_source = {each: own.tobytes() for each, own in zip(found.tolist(), parts, strict=False)}
        return np.frombuffer(self._by_source.get(source, b""), np.uint32)

    def last_by(self, index: int) -> int:
        """Returns the number of the last report up to this index, which must not be older than the last renaming."""
        place = bisect_left(range(len(self)), True, key=lambda at: self._at(at).log_index > index)
        return self._numbers[place - 1] if place else 0

    @property
    def last(self) -> int:
        return self._numbers[-1] if len(self) else 0

    def add(self, origin: Provenance) -> int:
        """Returns its number, which the blocks of one report share."""
        if origin != self._newest:
            self._newest, numbers = origin, self._numbers
            numbers.append(numbers[-1] + 1 if numbers else 1)
            self._packed += _PACKED.pack(*astuple(origin))
            if (known := self._by_source) is not None:
                known[origin.source] = known.get(origin.source, b"") + numbers[-1:].tobytes()
        return self._numbers[-1]

    def keep(self, used: NDArray[np.uint32], references: Sequence[Column]) -> None:
        """Drops all reports but the `used` ones.

        The rest, and the columns that name them, are renumbered before numbers could run out.
        """
        kept = np.isin(np.frombuffer(self._numbers, np.uint32), used)
        numbers = np.frombuffer(self._numbers, np.uint32)[kept]
        if self.last > RENUMBER_AT:
            for column in references:
                view(column)[:] = numbers.searchsorted(view(column), "right")
            numbers = np.arange(1, len(numbers) + 1, dtype=np.uint32)
        self._newest = self._by_source = None
        self._numbers = array("I", numbers.astype(np.uint32).tobytes())
        self._packed = bytearray(np.frombuffer(self._packed, np.uint8).reshape(-1, _PACKED.size)[kept].tobytes())
