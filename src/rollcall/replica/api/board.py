"""Counts that a replica's API processes share, so that its limits and metrics are the replica's and not one process's.

It is memory that the supervisor maps before it forks. Each process writes only its own slot, so there is no lock to be
left held, and reads everyone's. Totals outlast a process; what it had under way does not.
"""

import mmap
import time
from collections import defaultdict
from typing import get_args

from rollcall.model.service import Lane

STALLED_S = 1.0
_LANES = {lane: number for number, lane in enumerate(get_args(Lane))}
_BEAT, _FIRST_TOTAL = len(_LANES), len(_LANES) + 1
_NUMBERS, _NAME_BYTES = 4096, 128


class Board:
    def __init__(self, processes: int) -> None:
        self.processes = processes
        self._numbers = [memoryview(mmap.mmap(-1, 8 * _NUMBERS)).cast("d") for _ in range(processes)]
        self._names = [mmap.mmap(-1, _NAME_BYTES * _NUMBERS) for _ in range(processes)]

    def take(self, slot: int) -> "Board":
        """In the process that writes this slot from now on."""
        self._own, self._own_names = self._numbers[slot], self._names[slot]
        self._places = dict(self._named(slot))
        for place in _LANES.values():
            self._own[place] = 0
        self.beat()
        return self

    def beat(self) -> None:
        self._own[_BEAT] = time.monotonic()

    def all_beat(self) -> bool:
        return time.monotonic() < min(numbers[_BEAT] for numbers in self._numbers) + STALLED_S

    def enter(self, lane: Lane) -> float:
        """Returns how many are under way with this one. A process that has stalled keeps nobody out."""
        place, since = _LANES[lane], time.monotonic() - 5 * STALLED_S
        self._own[place] += 1
        return sum([numbers[place] for numbers in self._numbers if numbers is self._own or numbers[_BEAT] > since])

    def leave(self, lane: Lane) -> None:
        self._own[_LANES[lane]] -= 1

    def add(self, name: tuple[str, ...], amount: float = 1) -> None:
        if (place := self._places.get(name)) is None:
            text, place = "\t".join(name).encode(), _FIRST_TOTAL + len(self._places)
            if place == _NUMBERS or len(text) >= _NAME_BYTES:
                return
            start = place * _NAME_BYTES
            self._own_names[start + 1 : start + _NAME_BYTES] = text.ljust(_NAME_BYTES - 1, b"\0")
            self._own_names[start] = 1  # Last, so that nobody reads half a name.
            self._places[name] = place
        self._own[place] += amount

    def totals(self) -> dict[tuple[str, ...], float]:
        totals = defaultdict[tuple[str, ...], float](float)
        for slot, numbers in enumerate(self._numbers):
            for name, place in self._named(slot):
                totals[name] += numbers[place]
        return totals

    def _named(self, slot: int) -> list[tuple[tuple[str, ...], int]]:
        names, found = self._names[slot], []
        for place in range(_FIRST_TOTAL, _NUMBERS):
            if not names[start := place * _NAME_BYTES]:
                break
            found.append((tuple(names[start + 1 : start + _NAME_BYTES].rstrip(b"\0").decode().split("\t")), place))
        return found
