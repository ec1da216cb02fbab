"""Another process's steady clock, as far as its messages show it.

A date is always given by the receiver's clock, and too early if anything. So no delay makes a thing look younger.
"""

from math import inf

CLOCK_SHARE = 0.95  # Of the time since a reading arrived. The rest allows for clocks that run at different rates.


class RemoteClock:
    __slots__ = ("read_at", "shown")

    def __init__(self) -> None:
        self.shown = -inf  # The least that it showed
        self.read_at = 0.0  # at this time, by our own clock.

    def note(self, shown: float, now: float) -> None:
        """If this reading came late, the earlier ones tell more."""
        self.shown, self.read_at = max(shown, self.least_at(now)), now

    def least_at(self, when: float) -> float:
        since_s = when - self.read_at
        return self.shown + min(since_s, since_s * CLOCK_SHARE)
