"""Reports that remove rows take turns.

The ledger adds rows in bulk, but ends them one by one. A window of bytes would let in minutes of that work, and
every read would queue behind it. So such reports wait here, outside the log's order.
"""

from rollcall.gateway.core.peer import Arrival
from rollcall.model import blocks

BUDGET_BYTES = 128 << 10  # Uncompressed. Some 2,000 rows, or a tenth of a second of the ledger's time.


class Backlog:
    def __init__(self) -> None:
        self.waiting: dict[int, tuple[Arrival, int]] = {}  # By peer, in order of arrival, with its weight.
        self._admitted: dict[int, int] = {}

    def defers(self, peer: int, arrival: Arrival) -> bool:
        report = arrival.report
        parts = [*report.removed, *(block for left in report.departures for block in left.blocks)]
        if weight := sum(map(blocks.stated_size, parts)):
            self.waiting[peer] = (arrival, weight)
        return bool(weight)

    def admit(self) -> dict[int, Arrival]:
        """Each counts until `release`. The last may go beyond the budget, or a large one would never get in."""
        admitted, used = {}, sum(self._admitted.values()) if self.waiting else 0
        while self.waiting and used < BUDGET_BYTES:
            peer = next(iter(self.waiting))
            admitted[peer], self._admitted[peer] = self.waiting.pop(peer)
            used += self._admitted[peer]
        return admitted

    def release(self, peer: int) -> None:
        self.waiting.pop(peer, None)
        self._admitted.pop(peer, None)
