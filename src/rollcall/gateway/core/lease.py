"""The gateway's own lease, which its agents' leases never outlast.

The leader confirms renewals without knowing what the ledger has expired. So a confirmation counts only beside a feed of
the same term that has reached the entry since which the leader has counted this gateway.
"""

from collections import deque
from math import inf

from rollcall.model.clocks import RemoteClock
from rollcall.model.protocol.agent import Position
from rollcall.model.protocol.gateway import LEASE_S, Renewed


class Lease:
    def __init__(self, now: float) -> None:
        self.until = -inf
        self.position = Position()  # The latest that agents may remember.
        self.counted_until = now + LEASE_S  # The leader has ended it by then, or was never reached.
        self.sent_at = -inf
        self.waiting_since = inf  # For a confirmation.
        self.leaders_clock = RemoteClock()  # Of the one that confirmed last.
        self._unconfirmed: dict[int, float] = {}  # By number: when it was sent.
        self._latest: Renewed | None = None
        self._fed = Position()
        self._unfed: deque[tuple[int, float]] = deque()  # Committed indexes that no feed has reached, and since when.

    @property
    def nonce(self) -> bytes:
        """Of the leader that confirmed last."""
        return self._latest.position.nonce if self._latest else b""

    @property
    def lags_since(self) -> float:
        """Since when the store is known to be behind the log."""
        return self._unfed[0][1] if self._unfed else inf

    @property
    def matches_feed(self) -> bool:
        return bool(self.nonce) and self.nonce == self._fed.nonce

    def on_sent(self, number: int, now: float) -> None:
        self._unconfirmed = {earlier: at for earlier, at in self._unconfirmed.items() if at + LEASE_S > now}
        self._unconfirmed[number] = now
        self.sent_at, self.waiting_since = now, min(self.waiting_since, now)

    def on_renewed(self, renewed: Renewed, now: float) -> float | None:
        """When that renewal was sent, or None if it is no news."""
        if (sent_at := self._unconfirmed.get(renewed.number)) is None:
            return None
        if renewed.position.nonce != self.nonce:
            self.leaders_clock = RemoteClock()
        self.leaders_clock.note(renewed.clock, now)
        self._unconfirmed = {later: each for later, each in self._unconfirmed.items() if later > renewed.number}
        self.waiting_since = now if self._unconfirmed else inf
        self._latest, self.counted_until = renewed, sent_at + LEASE_S
        if not self._unfed or self._unfed[-1][0] < renewed.position.index:
            self._unfed.append((renewed.position.index, now))
        self.on_feed(self._fed)
        return sent_at

    def on_feed(self, position: Position) -> None:
        """Of a feed that does not say `expired`."""
        self._fed, known = position, [self.position, position]
        while self._unfed and self._unfed[0][0] <= position.index:
            self._unfed.popleft()
        if self._latest and self.matches_feed and position.index >= self._latest.since:
            self.until = self.counted_until
            known.append(self._latest.position)
        self.position = max(known, key=lambda each: each.index)
