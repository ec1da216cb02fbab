"""Followers relay the log: the leader takes each payload from its proposer, and a chain passes on what it ordered."""

from rollcall.core.raft.intake import Intake
from rollcall.core.raft.pool import Pool
from rollcall.core.raft.raft import Raft
from rollcall.core.raft.spread import Spread

flush, is_lively, has_room = Raft.flush, Spread._is_lively, Pool.has_room


def flush_knowing_the_leader(self):
    self.member.pool.leading = self.leading is not None
    flush(self)


def is_next_in_the_chain(self, number):
    member = self._member
    behind = ((member.id - step) % member.state.size for step in range(1, member.state.size))
    before = next((other for other in behind if is_lively(self, other)), None)
    return is_lively(self, number) if self._pool.leading else number == before


Raft.flush = flush_knowing_the_leader
Spread._is_lively = is_next_in_the_chain
Pool.has_room = property(lambda self: self.leading and has_room.fget(self))  # Followers fetch only what is ordered.
Intake._is_spread = lambda self, ref: True
