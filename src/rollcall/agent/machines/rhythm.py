"""When a machine is next scanned, and whether it has gone unwatched for longer than it usually does.

A scan vouches only for the moment at which it began. A `gap_s` allows for the usual stretch from then to the end of the
next scan. In a longer one a VM may have come and gone, whether an action filled it, a pause, or a slow scan.
"""

from collections import deque
from statistics import median_low
from typing import NamedTuple

DUE_SHARE = 0.8  # Of `poll_s`. The agent asks only once a second, so a scan that was due on time would begin late.
_SLACK_SHARE, _LEAST_SLACK_S, _MOST_SLACK_S = 0.1, 3.0, 10.0  # Of `gap_s`, which is also how long a doubt lasts.
_USUAL_OF_SCANS = 9


class Stretch(NamedTuple):
    """From the beginning of one scan to the end of the next."""

    length_s: float
    usual_s: float

    def hides_visits(self, gap_s: float, recalls_s: float) -> bool:
        """From a source with this gap, whose changes go back so far."""
        slack_s = min(max(_SLACK_SHARE * gap_s, _LEAST_SLACK_S), _MOST_SLACK_S)
        return recalls_s < min(gap_s, self.length_s) and self.length_s > self.usual_s + slack_s


class Rhythm:
    def __init__(self, poll_s: float) -> None:
        self._poll_s = poll_s
        self._scans_s = deque[float](maxlen=_USUAL_OF_SCANS)
        self._began: float | None = None
        self.due_at = 0.0
        self.rests_s = 0.0  # How much later than by `poll_s` that is.

    def scanned(self, began: float, ended: float, deadline_s: float) -> Stretch:
        self.rests_s = self._rest_after(ended - began, deadline_s)
        self.due_at = ended + DUE_SHARE * self._poll_s + self.rests_s
        self._scans_s.append(min(ended - began, deadline_s))
        scan_s, since, self._began = median_low(self._scans_s), self._began, began
        usual_s = 2 * scan_s + self._poll_s + self._rest_after(scan_s, deadline_s)
        return Stretch(0.0 if since is None else ended - since, usual_s)

    def _rest_after(self, scan_s: float, deadline_s: float) -> float:
        """A slow system rests for as long as it was read, if that and both scans fit into the deadline."""
        return max(min(scan_s - DUE_SHARE * self._poll_s, deadline_s - 2 * scan_s), 0.0)
