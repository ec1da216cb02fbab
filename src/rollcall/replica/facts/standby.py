"""What is stored of standing by: following a cloud whose control plane is alive, to be ready for its loss.

A backup's files say when they were written, but not when the database was read. So a backup is taken to know only of
what happened before an earlier one came. That moment is the *cut*.
"""

import msgspec

MAX_ARRIVALS = 100


class Arrival(msgspec.Struct, frozen=True, array_like=True):
    """When a backup became whole."""

    index: int
    at: float


class Standby(msgspec.Struct):
    since: int = 0  # Where in the log this spell began. 0: the store does not stand by.
    cut: int = 0
    arrivals: list[Arrival] = []  # From the cut on.
