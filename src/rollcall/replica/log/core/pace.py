"""The leader's view of how far each store has applied. It releases entries by that, and finds the slow stores.

A read waits for all that is released. So bulk that the stores are not ready for is held back, though it goes on being
spread, committed and indexed. Each store says how far it is ready. Senders hear of an entry only once it is applied, so
this is their credit too.
"""

from bisect import bisect_left, bisect_right
from collections import deque
from functools import partial
from math import inf
from statistics import median_high, median_low

from rollcall.replica.log.core.member import Chase, Member
from rollcall.replica.log.core.messages import NO_STORE, StoreProgress

BACKLOG_S = 0.1  # The stores are given as much as they apply in this time,
RATE_S = 0.2  # at their rate over this time. They apply in bursts.
# Some entries take far longer than their size says. For this long after one was overdue, they are counted as well.
COUNT_FOR_S, LEAST_ENTRIES = 2.0, 2
OVERDUE_S = 0.8  # At 0.3 s every hiccup began the counting, and the stores stood idle for a quarter of a storm.
# Machines differ, and every store must apply everything. So the faster ones are kept idle for some multiple of the time
# that they are busy, and this long at a time. That holds a store that is up to three times as slow.
IDLE_PER_BUSY, PATIENCE_S = 2, 3.0
ADVANCE_S = 0.2  # Of that, before any is earned.


class _Trail:
    """What a value was some time ago."""

    def __init__(self, seconds: float) -> None:
        self.past, self._seconds = 0, seconds
        self._since: deque[tuple[float, int]] = deque()

    def note(self, value: int, now: float) -> None:
        if value != (self._since[-1][1] if self._since else self.past):
            self._since.append((now, value))
        while self._since and self._since[0][0] <= now - self._seconds:
            self.past = self._since.popleft()[1]


class Pace:
    def __init__(self, member: Member) -> None:
        self.slow: dict[int, float] = {}  # By replica: since when. It stays so until it has caught up.
        self._member = member
        self._applied: dict[int, int] = {}
        self._median = 0
        self._just_now, self._lately = _Trail(RATE_S), _Trail(member.tuning.slow_store)
        self._chase = Chase(since=member.now)  # Of the median store, after the best.
        self._overdue = _Trail(max(OVERDUE_S, 3 * member.tuning.heartbeat))  # Of what is released.
        self._stores: dict[int, StoreProgress] = {}
        self._earned_s: dict[int, float] = {}  # Each store's patience.
        self._noted_at, self._patience_s, self._counting_until = member.now, 0.0, 0.0

    def note(self, stores: dict[int, StoreProgress]) -> None:
        """By replica, for all that are in touch."""
        member, now = self._member, self._member.now
        self._earn(stores, now - self._noted_at)
        self._overdue.note(member.released, now)
        self._noted_at, self._stores = now, stores
        self._applied = applied = {number: store.applied for number, store in stores.items()}
        ranked = sorted((index for index in applied.values() if index != NO_STORE), reverse=True) or [0]
        # Even a majority of stores that hang must not hold up one that works.
        if self._chase.lag(ranked[(len(ranked) - 1) // 2], ranked[0], now) > member.tuning.store_hung:
            ranked, self._patience_s = ranked[:1], 0.0
        self._median = ranked[(len(ranked) - 1) // 2]
        self._just_now.note(self._median, now)
        self._lately.note(self._median, now)
        self.slow = {
            number: self.slow.get(number, now)
            for number, index in applied.items()
            if self._is_slow(number, max(index, 0))
        }

    def _earn(self, stores: dict[int, StoreProgress], passed_s: float) -> None:
        """News of a store comes in lumps, so its patience may be a heartbeat in debt."""
        member, earned = self._member, {}
        at_rest = all(store.applied in (NO_STORE, member.commit) for store in stores.values())
        least_s = ADVANCE_S if at_rest else -member.tuning.heartbeat
        for number, store in stores.items():
            if store.applied != NO_STORE:
                busy_s = max(store.busy_s - self._stores.get(number, store).busy_s, 0)
                earned_s = self._earned_s.get(number, least_s) + (1 + IDLE_PER_BUSY) * busy_s - passed_s
                earned[number] = min(max(earned_s, least_s), PATIENCE_S)
        self._earned_s, self._patience_s = earned, max(median_low(earned.values() or [0]), 0)

    def _is_slow(self, number: int, applied: int) -> bool:
        if number in self.slow:
            return applied < self._just_now.past
        return applied < self._lately.past and not (self._patience_s and self._is_awaited(number))

    def _is_awaited(self, number: int) -> bool:
        """Not a store that is down or slow, nor one behind a slow link or disk."""
        hello = self._member.peers[number].hello if number in self._member.peers else None
        return self._applied[number] != NO_STORE and number not in self.slow and not (hello and hello.slow)

    def limit(self) -> int:
        """How far to release: a little beyond what the slowest sound store has applied."""
        member, log, saved = self._member, self._member.log, self._member.commit
        sound = [index for number, index in self._applied.items() if self._is_awaited(number)]
        if not sound:
            return saved
        slowest = min(sound) if self._patience_s else self._median
        if slowest < self._overdue.past:
            self._counting_until = member.now + COUNT_FOR_S
        if member.now < self._counting_until:
            saved = min(saved, slowest + LEAST_ENTRIES + max(self._median - self._just_now.past, 0))
        recent = log.bytes_between(self._just_now.past or self._median, self._median)
        room = max(member.tuning.pace_bytes, recent * BACKLOG_S / RATE_S)
        entries, first, size = range(saved + 1), min(slowest, saved), partial(log.bytes_between, slowest)
        awaited = [store for number, store in self._stores.items() if self._is_awaited(number)]
        if all(store.ready for store in awaited):  # Bytes would mislead: the backup's parts cost next to nothing.
            room = inf
        offers = [store.ready or saved for store in awaited]
        ready = min(offers) if self._patience_s else max(median_high(offers), self._median)
        unasked = bisect_right(entries, member.tuning.unasked_bytes, first, key=size) - 1
        return min(bisect_left(entries, room, first, saved, key=size), max(ready, unasked))

    def own_store_lags(self) -> bool:
        """Only the leader's store places VMs and calls the roll. If every store is held up, no other would do."""
        member = self._member
        return member.now > self.slow.get(member.id, member.now) + member.tuning.slow_store
