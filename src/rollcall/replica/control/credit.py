"""How much more of the log a store offers to take. The leader releases no bulk beyond that.

A read waits for all that is released. So a store offers only entries that are indexed already, and as many as it
expects to apply in a short time. The log cannot tell that from their size: a backup's part costs a hundredth of what as
many bytes of reports do. See journal/what-a-read-waits-for.md.
"""

from collections import deque
from itertools import islice

from rollcall.model.protocol import gateway
from rollcall.model.requests import Roster, is_being_read
from rollcall.replica.facts import entries
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.facts import Expected
from rollcall.replica.ledger import prefetch
from rollcall.replica.rules.world import World

# Less would leave the store idle while the leader hears of its progress. Links are more crowded in a large fleet.
LEAST_S, MOST_S, HOSTS_PER_S = 0.06, 0.2, 200_000
REPORT_WEIGHT = 6  # Against any other item of a batch.
MOST_LAG_S = 0.2  # Of the way to the leader and back. A longer wait is for a slower store.
_LAG_KEPT = 0.8  # With each answer.
_REMEMBERED_S = 0.3  # Of work.
_MOST_ENTRIES = 1000


def weight(expected: Expected | None) -> int:
    if not (expected and isinstance(expected.entry, gateway.Batch)):
        return 1
    if not expected.weight:
        items = expected.entry.items
        expected.weight = 1 + len(items) + (REPORT_WEIGHT - 1) * sum(isinstance(item, gateway.Said) for item in items)
    return expected.weight


class Credit:
    def __init__(self) -> None:
        self._weight, self._spent_s = 1000.0, 0.03
        self._offers: deque[tuple[int, float]] = deque(maxlen=_MOST_ENTRIES)  # Those not yet released, and when.
        self.lag_s = 0.0

    def note_offer(self, index: int, now: float) -> None:
        if not self._offers or index > self._offers[-1][0]:
            self._offers.append((index, now))

    def note_release(self, index: int, now: float) -> None:
        """Times the last offer that this answers. The store goes on working meanwhile, so it offers that much more."""
        offered_at = None
        while self._offers and self._offers[0][0] <= index:
            offered_at = self._offers.popleft()[1]
        if offered_at is not None:
            self.lag_s = _LAG_KEPT * self.lag_s + (1 - _LAG_KEPT) * min(now - offered_at, MOST_LAG_S)

    def note(self, weight: int, spent_s: float) -> None:
        """An entry has been applied, this long after the last, with whatever else the thread did in between.

        One long step says little of the next."""
        spent_s = min(spent_s, LEAST_S)
        kept = _REMEMBERED_S / (_REMEMBERED_S + spent_s)
        self._weight, self._spent_s = kept * self._weight + weight, kept * self._spent_s + spent_s

    def offer(self, world: World) -> tuple[int, bool]:
        """The last index, and whether it will grow without any entry being applied or received."""
        seconds = min(max(len(world.topology.hosts) / HOSTS_PER_S, LEAST_S), MOST_S) + self.lag_s
        room, index = seconds * self._weight / self._spent_s, world.state.index
        if not prefetch.is_ready(world):
            return index, True
        came: set[int] = set()
        for place, expected in enumerate(islice(world.expected, _MOST_ENTRIES)):
            if expected and expected.last:
                if not expected.last.lot:
                    return index, True
            elif expected and _may_finish_backup(world, prefetch.written(expected.entry), came) and place:
                break
            if room <= 0 and place > 1:
                break
            room, index = room - weight(expected), index + 1
        return index, False


def _may_finish_backup(world: World, entry: entries.Entry, came: set[int]) -> bool:
    """Such an entry waits until all the parts before it are indexed, and only the next can be asked about that."""
    state = world.state
    if isinstance(entry, entries.BackupPart) and parts.wanted(state, entry.backup, entry.number):
        came.add(entry.number)
        return state.backup.missing <= came and not is_being_read(state.backup.id)
    if isinstance(entry, entries.Decide) and isinstance(entry.decision.what, Roster):
        return entry.decision.what.order is not None
    return isinstance(entry, entries.Begin)
