"""How a renewal dates a gateway's connections: most by one date, and those that lag each by its own."""

from math import floor, inf

from rollcall.model.clocks import RemoteClock
from rollcall.model.protocol.gateway import EVERY_CONNECTION, STALE_AFTER_S
from rollcall.model.protocol.leases import RUN_OUT_S
from rollcall.model.protocol.log import Dates

# A younger date outlasts the lease that comes with it. So one slow host costs its neighbours none of theirs.
LAGS_AFTER_S = STALE_AFTER_S - RUN_OUT_S
STEP_S = 0.1  # Each step that grows stale takes an entry.


def dates_for(leader: RemoteClock, connections: dict[int, float], now: float) -> Dates:
    common, lagging = now, dict[float, list[int]]()
    for number, date in connections.items():
        if date < now - LAGS_AFTER_S:
            step = floor(date / STEP_S) * STEP_S if date > now - STALE_AFTER_S else -inf
            lagging.setdefault(step, []).append(number)
        elif date < common:
            common = date
    steps = [*lagging.items(), (common, [EVERY_CONNECTION])]
    return tuple((leader.least_at(date), tuple(numbers)) for date, numbers in steps)
