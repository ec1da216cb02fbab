"""How old the store's word on each connection may be, and which have grown too old. All by this replica's clock.

A date says that every change before it is committed. That stays true, so a date that is late, repeated or inherited
from a list that never commits can only look too old.
"""

from math import inf

from rollcall.model.protocol.gateway import EVERY_CONNECTION, STALE_AFTER_S
from rollcall.model.protocol.leases import UNNAMED, Holders
from rollcall.model.protocol.log import Dates

UNKNOWN: Dates = ((-inf, (EVERY_CONNECTION,)),)


class Dated:
    """One gateway's connections."""

    __slots__ = ("_due_at", "dates", "is_inherited", "stale")

    def __init__(self, dates: Dates, *, is_inherited: bool = False) -> None:
        self.dates, self.is_inherited = dates, is_inherited
        self.stale: set[int] = set()  # As this leader's last list had them.
        self._due_at = -inf  # No other grows stale before then.

    def renew(self, dates: Dates) -> None:
        self.dates, self.is_inherited, self._due_at = dates, False, -inf

    def has_unlisted(self, now: float) -> bool:
        """Whether any is stale that the last list did not call so."""
        if now < self._due_at:
            return False
        if not self.stale_at(now) <= self.stale:
            return True
        self._due_at = min((date + STALE_AFTER_S for date, _ in self.dates if date + STALE_AFTER_S > now), default=inf)
        return False

    def stale_at(self, now: float) -> set[int]:
        return {number for date, numbers in self.dates if date + STALE_AFTER_S <= now for number in numbers}


def shifted(dates: Dates, seconds: float) -> Dates:
    return tuple((date + seconds, numbers) for date, numbers in dates)


def inherited(last: Holders, boot: int) -> dict[str, Dated]:
    """A list that arrived late is no younger for that: it says what this replica's clock showed before it was made."""
    listed_at = last.clocks.get(boot, -inf)
    known = {UNNAMED: UNKNOWN} | {name: shifted(dates, listed_at) for name, dates in last.dates.items()}
    return {name: Dated(dates, is_inherited=name != UNNAMED) for name, dates in known.items()}
