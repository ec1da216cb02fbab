"""How fast one gateway's batches are applied, which sizes its window."""

from collections import deque
from typing import NamedTuple

LEAST_S = 0.01


class _Start(NamedTuple):
    sequence: int
    at: float
    applied_bytes: int  # By then.


class Throughput:
    """Measured over the flight of the latest batch to be applied."""

    def __init__(self) -> None:
        self.bytes_per_s = 0.0
        self._applied_bytes = 0
        self._flights: deque[_Start] = deque()

    def on_sent(self, sequence: int, now: float) -> None:
        self._flights.append(_Start(sequence, now, self._applied_bytes))

    def on_applied(self, sequence: int, size: int, now: float) -> None:
        """`size` is of all the batches that this is the first news of."""
        self._applied_bytes += size
        while self._flights and self._flights[0].sequence <= sequence:
            start = self._flights.popleft()
            self.bytes_per_s = (self._applied_bytes - start.applied_bytes) / max(now - start.at, LEAST_S)
