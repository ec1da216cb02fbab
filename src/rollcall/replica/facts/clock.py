"""How long things have lasted. `State.at` cannot say: it is the time of day of whoever proposed the last entry.

The leader's list of leases comes each second, with the time that has passed by its steady clock. This adds those up.
"""

from bisect import bisect_left

from rollcall.model.protocol.leases import Holders
from rollcall.replica.facts.state import State

KEPT_S = 600.0  # No age above this can be told from a greater one.


def tick(state: State, holders: Holders) -> None:
    """Moves the clock on by the time that this list of leases says has passed."""
    ticks = state.ticks
    ticks.append((state.index, now(state) + holders.elapsed_s + holders.leaderless_s))
    while len(ticks) > 1 and ticks[1][1] < ticks[-1][1] - KEPT_S:
        del ticks[0]


def now(state: State) -> float:
    """Returns the clock's time, in seconds.

    It starts from the time of day, since a snapshot with no ticks has its deadlines in that.
    """
    return state.ticks[-1][1] if state.ticks else state.at


def age_s(state: State, index: int) -> float:
    """Returns the age of the entry at this index. It may be a second too little."""
    place = bisect_left(state.ticks, index, key=lambda each: each[0])
    return now(state) - state.ticks[place][1] if place < len(state.ticks) else 0.0
