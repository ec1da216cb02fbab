"""Sessions are announced to agents in turn, since each answers with its whole baseline.

Thousands of baselines at once would fill the machine's link, and heartbeats and renewals would be lost among them. So
each baseline that arrives lets in the next, for as long as the store takes them. See journal/crowds.md.
"""

from collections.abc import Iterator

from rollcall.model.protocol.gateway import Standing

UNANSWERED, OVERDUE_S = 64, 1.0
# Real hosts may scan for seconds, and that must not set the pace. So all gateways together go at least this fast.
BURST, PER_S = 5000, 6000
AFTER_PAUSE_S = 0.05
SPARE_BYTES = 256 << 10  # Beyond the window. More would only wait at the gateway, and hosts' changes behind it.


class Door:
    def __init__(self, now: float) -> None:
        self.waiting: dict[int, Standing] = {}  # By peer, in order of arrival: its latest standing.
        self.gateways = 1
        self._unanswered: dict[int, float] = {}  # By peer, oldest first: since when.
        self._credit, self._at = float(BURST), now

    def answered(self, peer: int) -> None:
        self._unanswered.pop(peer, None)

    def admit(self, excess_bytes: int, now: float) -> Iterator[tuple[int, Standing]]:
        """`excess_bytes` is what the gateway holds, less what the store allows it to have on the way."""
        paused, unanswered = excess_bytes >= SPARE_BYTES, self._unanswered
        most = max(PER_S * AFTER_PAUSE_S if paused else BURST, self.gateways)
        self._credit, self._at = min(self._credit + (now - self._at) * PER_S, most), now
        while unanswered and unanswered[oldest := next(iter(unanswered))] + OVERDUE_S < now:
            del unanswered[oldest]
        while self.waiting and not paused and (self._credit >= self.gateways or len(unanswered) < UNANSWERED):
            self._credit = max(self._credit - self.gateways, 0.0)
            unanswered[peer := next(iter(self.waiting))] = now
            yield peer, self.waiting.pop(peer)
