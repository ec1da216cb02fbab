"""What is stored of standing by: following a cloud whose control plane is alive, to be ready for its loss.

A backup's files say when they were written, but not when the database was read. So a backup is taken to know only of
what happened before an earlier one came. That moment is the *cut*.
"""

import msgspec

from rollcall.model.views import Sample, Trial

MAX_ARRIVALS = 100
Name = tuple[str, str, str, str]  # Of a difference: its cause, kind, id and `within`.


class Arrival(msgspec.Struct, frozen=True, array_like=True):
    """When a backup became whole."""

    index: int
    at: float


class Aside(msgspec.Struct, array_like=True):
    who: str
    why: str
    seen: int  # The last index at which the difference is known to have been there.


class Standby(msgspec.Struct):
    since: int = 0  # Where in the log this spell began. 0: the store does not stand by.
    cut: int = 0
    arrivals: list[Arrival] = []  # From the cut on.
    aside: dict[Name, Aside] = {}
    samples: list[Sample] = []  # Oldest first.
    trial: Trial | None = None
    released: dict[str, int] = {}  # By table: how many rows of its backup the last incident had released.
    # The last spell's `since`, `cut`, `arrivals` and `trial`. A late hand-back returns to them.
    interrupted: tuple[int, int, list[Arrival], Trial | None] | None = None
