"""The payloads that a replica holds in memory, and what it knows of who else holds them.

A *payload* is the bytes of a large proposal. It is durable only inside its entry, so anything here may be forgotten at
any time: that costs a transfer or a proposal, and never an entry.
"""

import hashlib
from collections import Counter, OrderedDict
from dataclasses import dataclass, field

from rollcall.model.protocol.log import HEAD_BYTES, Opaque
from rollcall.replica.log.core.messages import Holding, Ref
from rollcall.replica.log.core.tuning import Tuning

_MOST_SENT = 1.2  # Times the bulk. A proposer that would send more by itself leaves it to the others.


def ref_to(data: Opaque) -> Ref:
    return Ref(hashlib.sha256(memoryview(data)[HEAD_BYTES:]).digest(), len(data), bytes(data[:HEAD_BYTES]))


@dataclass(slots=True, eq=False)
class Known:
    digest: bytes
    size: int
    at: float  # When it was last offered, needed or written.
    holders: set[int] = field(default_factory=set)  # Among the other replicas.
    data: Opaque | None = None
    turn: int | None = None  # The replica that should take it from its proposer first, and pass it on.
    spared: int | None = None  # A crowded proposer, which only that replica asks
    spared_until: float = 0.0  # until this time.
    own: bool = False  # It was proposed here, and is not written yet.
    asked: bool = False
    arrived_at: float = 0.0
    index: int = 0  # Of the entry that it was last written in.


class Pool:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self.known: OrderedDict[bytes, Known] = OrderedDict()  # Oldest first, like the sets below.
        self.wanted: dict[Known, None] = {}  # Lacking, and likely to be ordered.
        self.needed: dict[Known, None] = {}  # Lacking, and the log waits for them.
        self.news: list[Holding] = []  # For every other replica.
        self.changed = False  # There may be something new to ask for.
        self._written: OrderedDict[Known, None] = OrderedDict()  # Kept a while, for retries and for slower replicas.
        self._held_bytes = self._written_bytes = self._own_bytes = 0
        self._offered_here = self._offered = 0.0  # Bytes lately proposed, here and anywhere.
        self._turns: Counter[int | None] = Counter()  # Bytes that each has yet to take first.

    @property
    def has_room(self) -> bool:
        return self._held_bytes - self._written_bytes < self._tuning.pool_bytes

    def get(self, ref: Ref) -> Opaque | None:
        known = self.known.get(ref.digest)
        if known is None or (data := known.data) is None:
            return None
        return data if data[:HEAD_BYTES] == ref.head else ref.head + memoryview(data)[HEAD_BYTES:]

    def holds(self, ref: Ref) -> bool:
        return (known := self.known.get(ref.digest)) is not None and known.data is not None

    def holders(self, ref: Ref) -> set[int]:
        return known.holders if (known := self.known.get(ref.digest)) else set()

    def offer(self, ref: Ref, data: Opaque, peers: list[int], now: float) -> bool:
        """Takes a local proposal, unless too many wait already."""
        if self._own_bytes >= self._tuning.backlog_bytes and not self.holds(ref):
            self._forget_until(now - self._tuning.kept_for)
            if self._own_bytes >= self._tuning.backlog_bytes:
                return False
        known = self._touch(ref.digest, ref.size, now)
        self._hold(known, data, now)
        self._set_written(known, False)
        self._set_own(known, True)
        takers = [] if known.holders else peers
        self._set_turn(known, min(takers, key=self._turns.__getitem__, default=None))
        self._note_offer(ref.size, here=True)
        crowded = self._offered_here * len(peers) > _MOST_SENT * self._offered + self._tuning.pull_bytes
        self.news.append(Holding(ref.digest, ref.size, True, known.turn, crowded))
        return True

    def hear(self, holder: int, holding: Holding, now: float) -> None:
        known = self.known.get(holding.digest)
        if known is None or holding.offered:
            known = self._touch(holding.digest, holding.size, now)
            self._set_written(known, False)
            if known.data is None:
                self.wanted[known] = None
        known.holders.add(holder)
        if holding.offered:
            self._set_turn(known, holding.turn)
            self._note_offer(holding.size, here=False)
            known.spared, known.spared_until = holder if holding.crowded else None, now + self._tuning.spared_for
        if known.turn in known.holders:
            self._set_turn(known, None)
        self.changed |= known.data is None

    def expect(self, ref: Ref, holder: int | None, now: float) -> None:
        """It is about to be written."""
        known = self._touch(ref.digest, ref.size, now)
        self._set_written(known, False)
        if holder is not None:
            known.holders.add(holder)
        if known.data is None and known.holders:
            self.wanted[known] = None
            self.changed = True

    def need(self, ref: Ref) -> None:
        """Fetch it before anything that is only wanted, and even if there is no room."""
        if (known := self.known.get(ref.digest)) and known.data is None and known.holders and known not in self.needed:
            self.needed[known] = None
            self.changed = True

    def receive(self, digest: bytes, data: Opaque, now: float) -> None:
        if (known := self.known.get(digest)) and known.data is None and len(data) == known.size:
            self._hold(known, data, now)
            self.news.append(Holding(digest, known.size))

    def written(self, index: int, ref: Ref, data: Opaque, now: float) -> None:
        known = self._touch(ref.digest, ref.size, now)
        known.index = index
        self._hold(known, data, now)
        self._set_own(known, False)
        self._set_written(known, True)
        self.changed |= bool(self.wanted)
        while self._written_bytes > self._tuning.kept_bytes:
            self.drop(next(iter(self._written)))

    def let_go(self, applied: int, peers: int) -> None:
        """Of those that no retry is likely to bring again, and that nobody will ask for. Warm memory is then reused."""
        while self._written_bytes > self._tuning.spare_bytes:
            if (known := next(iter(self._written))).index > applied or len(known.holders) < peers:
                return
            self.drop(known)

    def part_with(self, holder: int) -> None:
        for digest in self.known:
            self.lacks(holder, digest)

    def lacks(self, replica: int, digest: bytes) -> None:
        if known := self.known.get(digest):
            known.holders.discard(replica)
            if not known.holders:
                self._stop_fetching(known)

    def expire(self, now: float) -> None:
        while self._written and (known := next(iter(self._written))).at < now - self._tuning.kept_for:
            self.drop(known)
        self._forget_until(now - self._tuning.known_for)

    def drop(self, known: Known) -> None:
        """Lets go of its bytes."""
        self._set_written(known, False)
        self._set_own(known, False)
        if known.data is not None:
            known.data = None
            self._held_bytes -= known.size

    def _note_offer(self, size: int, here: bool) -> None:
        fading = 0.5 ** (size / self._tuning.pull_bytes / 2)
        self._offered = self._offered * fading + size
        self._offered_here = self._offered_here * fading + size * here

    def _forget_until(self, then: float) -> None:
        while self.known:
            known = next(iter(self.known.values()))
            if known.at >= then and len(self.known) <= self._tuning.known_payloads:
                return
            self.drop(known)
            self._set_turn(known, None)
            self._stop_fetching(known)
            del self.known[known.digest]

    def _touch(self, digest: bytes, size: int, now: float) -> Known:
        known = self.known.pop(digest) if digest in self.known else Known(digest, size, now)
        self.known[digest], known.at = known, now
        return known

    def _hold(self, known: Known, data: Opaque, now: float) -> None:
        if known.data is None:
            self._held_bytes += known.size
            known.arrived_at = now
        known.data = data
        self._stop_fetching(known)

    def _stop_fetching(self, known: Known) -> None:
        self.wanted.pop(known, None)
        self.needed.pop(known, None)

    def _set_written(self, known: Known, written: bool) -> None:
        self._written_bytes += known.size * (written - (known in self._written))
        self._written.pop(known, None)
        if written:
            self._written[known] = None

    def _set_own(self, known: Known, own: bool) -> None:
        self._own_bytes += known.size * (own - known.own)
        known.own = own

    def _set_turn(self, known: Known, turn: int | None) -> None:
        self._turns[known.turn] -= known.size
        self._turns[turn] += known.size
        known.turn = turn
