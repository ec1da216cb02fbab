"""Keeps a drill's events in order. Several processes play them, and any one may be late for want of a core."""

import asyncio
import math
import mmap
import time
from array import array
from pathlib import Path

REPLICAS, OPERATOR, PARENTS = range(3)  # Their places. The agents' parents have one each.
_POLL_S = 0.001


class Progress:
    """For each player of changes, faults or awaited commands, the `at` of the next that it owes. It is shared."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with path.open("r+b") as file:
            self._owed = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")

    @classmethod
    def create(cls, path: Path, parents: int = 0) -> "Progress":
        path.write_bytes(array("d", [math.inf] * (PARENTS + parents)).tobytes())
        return cls(path)

    def owes(self, place: int, at: float = math.inf) -> None:
        self._owed[place] = at

    def _is_played_before(self, at: float) -> bool:
        return min(self._owed) >= at

    def wait_for_earlier(self, at: float) -> None:
        while not self._is_played_before(at):
            time.sleep(_POLL_S)

    async def earlier_played(self, at: float) -> None:
        while not self._is_played_before(at):
            await asyncio.sleep(_POLL_S)
