"""Holds answers back after this replica's machine may have been frozen.

All clocks of a paused VM stand still, so it wakes with leases that look fresh. Only a caller's `Date`, or its own time
of day once that is set right, can show that time has passed. See journal/bugs/suspended-leader-reads-live.md.
"""

import time
from collections import deque
from email.utils import parsedate_to_datetime
from functools import lru_cache
from math import inf

from rollcall.model.errors import Unavailable
from rollcall.model.protocol.gateway import STALE_AFTER_S

LEAD_S = 5.0  # After a shorter freeze, a silent host still reads unreachable within the promised time.
_MOST_CLOCKS = 64


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Thaw:
    """A clock is known by when it says that this machine booted. A freeze makes every other one say a later time."""

    def __init__(self) -> None:
        self._at_the_start = time.time() - _now()
        self._later: deque[tuple[float, float]] = deque(maxlen=_MOST_CLOCKS)  # Each with when it was first seen.

    def admit(self, date: str) -> None:
        """Raises until all that the replica knew before it first met a clock so far ahead has run out."""
        own = self._first_seen(time.time())  # Its own may have been set right since, and that was then.
        if (left_s := (self._first_seen(_unix(date)) if date else own) + STALE_AFTER_S - _now()) > 0:
            raise Unavailable(
                "This replica's clock is or was behind, so its machine may have been frozen. It first hears its hosts.",
                code="clock-behind",
                next_step=f"Ask again in {left_s:.0f} s. If nothing was frozen, check both clocks.",
            )

    def _first_seen(self, unix: float) -> float:
        if (boot := unix - (now := _now())) <= self._at_the_start + LEAD_S:
            return -inf
        for known, since in self._later:
            if abs(known - boot) <= LEAD_S:
                return since
        self._later.append((boot, now))
        return now


@lru_cache(maxsize=16)
def _unix(date: str) -> float:
    """Returns the time in a `Date` header. One that is missing or unreadable shows nothing."""
    try:
        return parsedate_to_datetime(date).timestamp()
    except (ValueError, OverflowError):
        return -inf
