"""The proposals that a leader has not ordered yet.

A small one is ordered at once. A large one waits until ordering it will hold up nothing else: the leader and one same
majority hold it and all earlier ones, and the disks have nearly finished those. Only its own stream waits with it.
"""

from collections import deque
from collections.abc import Iterator

from rollcall.model.protocol.log import Opaque
from rollcall.replica.log.core.history import OVERHEAD
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Forward, Ref
from rollcall.replica.log.core.spread import Spread


def _size(proposal: Forward) -> int:
    return OVERHEAD + (proposal.ref.size if proposal.ref else len(proposal.data))


class Intake:
    def __init__(self, member: Member, spread: Spread) -> None:
        self._member, self._spread = member, spread
        self._streams: dict[tuple[int, str], deque[Forward]] = {}
        self._bytes = 0
        self._uncommitted: deque[tuple[int, Ref]] = deque()  # By index.
        self._last_to_get: dict[bytes, float] = {}  # Since when a majority of the others has held what this one lacks.

    def add(self, sender: int, proposal: Forward) -> None:
        member, log = self._member, self._member.log
        backlog = log.bytes_between(min(member.commit, log.synced), log.last) + self._bytes
        if backlog < member.tuning.backlog_bytes * (2 if proposal.urgent else 1):
            self._streams.setdefault((sender, proposal.stream), deque()).append(proposal)
            self._bytes += _size(proposal)
            if proposal.ref:
                member.pool.expect(proposal.ref, None if sender == member.id else sender, member.now)

    def take(self, index: int) -> Iterator[tuple[Opaque, Ref | None]]:
        """What to write from `index` on. Streams take turns."""
        member, pool = self._member, self._member.pool
        while self._uncommitted and self._uncommitted[0][0] <= member.commit:
            self._uncommitted.popleft()
        room = member.tuning.ordering_bytes - member.log.bytes_between(member.commit, member.log.last)
        turns = deque(self._streams)
        while turns:
            stream = self._streams[key := turns.popleft()]
            data: Opaque | None = stream[0].data
            if ref := stream[0].ref:
                if self._spread.coming(ref) if not pool.holds(ref) else room <= 0 or not self._is_spread(ref):
                    continue
                data = pool.get(ref)
            self._bytes -= (size := _size(stream.popleft()))
            del self._streams[key]
            if stream:
                self._streams[key] = stream
                turns.append(key)
            if data is not None:  # Otherwise nobody is left who holds it.
                if ref:
                    self._uncommitted.append((index, ref))
                index, room = index + 1, room - size
                yield data, ref

    def lag(self) -> float:
        """For how long this replica has kept a proposal waiting that the others could have committed."""
        member, pool = self._member, self._member.pool
        refs = (proposal.ref for stream in self._streams.values() for proposal in stream if proposal.ref)
        late = [r.digest for r in refs if not pool.holds(r) and member.configuration.is_majority(pool.holders(r))]
        self._last_to_get = {digest: self._last_to_get.get(digest, member.now) for digest in late}
        return member.now - min(self._last_to_get.values(), default=member.now)

    def _is_spread(self, ref: Ref) -> bool:
        member, pool = self._member, self._member.pool
        if member.now > pool.known[ref.digest].arrived_at + member.tuning.patience:
            return True  # News may have been lost. Followers fetch whatever an entry names.
        holders = pool.holders(ref).intersection(*(pool.holders(earlier) for _, earlier in self._uncommitted))
        return member.configuration.is_majority({member.id, *holders})
