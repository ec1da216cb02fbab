"""Following one leader for one term."""

from collections import deque
from functools import partial

from msgspec.structs import replace

from rollcall.replica.log.core.disk import Install, WriteChunk
from rollcall.replica.log.core.member import Chase, Diverged, Member
from rollcall.replica.log.core.messages import (
    Ack,
    Append,
    Beat,
    Chunk,
    ChunkAck,
    ColdStart,
    Record,
    Reject,
    Snapshot,
    term_of,
)
from rollcall.replica.log.core.spread import Spread


class Follower:
    def __init__(self, member: Member, leader: int, spread: Spread) -> None:
        self.member, self.leader, self._spread = member, leader, spread
        self.heard_at = member.now
        self.resigned = False
        self._parked: deque[Append] = deque()  # The first of them waits for a payload.
        self._chase = Chase()
        self._received = 0  # The log is known to equal the leader's up to here.
        self._leader_commit = self._leader_released = 0
        self._rejoin_at = 0
        self._round = 0
        self._configured = (0, 0)  # The version of the leader's configuration.
        self._overrides = member.state.overrides  # The leader's.
        self._cold_starts: tuple[ColdStart, ...] | None = None  # Likewise, from its first heartbeat on.
        self._acked = (0, member.standing)
        self._acked_received = 0
        self._answer = False
        self._told = member.store
        self._incoming: Snapshot | None = None
        self._offset = 0

    @property
    def matches(self) -> bool:
        """Whether all that is committed here is known to be in the leader's log."""
        return self._received >= self.member.commit

    def on_beat(self, beat: Beat) -> None:
        self._leader_commit = max(self._leader_commit, beat.commit)
        self._leader_released = max(self._leader_released, beat.released)
        self._round = max(self._round, beat.round)
        self._rejoin_at = self._rejoin_at or beat.rejoin_at
        self._configured = max(self._configured, beat.configured)
        self._answer |= beat.answer
        self._overrides, self._cold_starts = beat.overrides, beat.cold_starts
        self._learn_cold_starts()

    def _learn_cold_starts(self) -> None:
        """A snapshot does not show those that it covers."""
        if self._cold_starts is not None and self._received:
            own = [each for each in self.member.state.cold_starts if each.index > self._received]
            self.member.note_cold_starts([each for each in self._cold_starts if each.index <= self._received] + own)

    def on_append(self, append: Append) -> None:
        member, parked = self.member, self._parked
        for index, record in enumerate(append.records, append.after + 1):
            if record.ref and not record.data and index > self._received and member.log.stamp_at(index) != record.stamp:
                member.pool.expect(record.ref, self.leader, member.now)
                member.pool.need(record.ref)
        if parked and not parked[-1].records:
            parked.pop()  # A probe, which this one can stand for.
        parked.append(append)
        self._unpark()

    def on_chunk(self, chunk: Chunk) -> None:
        member, snapshot = self.member, chunk.snapshot
        if member.installing:
            return
        if self._holds(snapshot.index, snapshot.stamp):
            self._received = max(self._received, snapshot.index)
            self._answer = True
            return
        if snapshot.index < member.log.base:
            return self._reject(chunk.attempt, snapshot.index)
        if snapshot != self._incoming:
            self._incoming, self._offset = snapshot, 0
        if chunk.offset != self._offset:
            return member.send(self.leader, ChunkAck(chunk.attempt, snapshot.index, self._offset, gap=True))
        self._offset += len(chunk.data)
        ack = ChunkAck(chunk.attempt, snapshot.index, self._offset, gap=False)
        member.jobs.submit(WriteChunk(chunk.offset, chunk.data), partial(self._written, member.term, ack))
        if self._offset >= snapshot.size:
            member.installing = True
            member.jobs.submit(Install(snapshot), partial(self._installed, snapshot))

    def flush(self) -> None:
        member = self.member
        self._unpark()
        if self._overrides != member.state.overrides and term_of(member.log.position[0]) == member.term:
            member.save(overrides=self._overrides)
        member.commit = max(member.commit, min(self._leader_commit, self._received))
        member.released = max(member.released, min(self._leader_released, member.commit))
        if self._rejoin_at <= self._received and self._configured <= member.recorded:
            member.rejoin_if_reached(self._rejoin_at)
        synced = min(self._received, member.log.synced)
        told, store = self._told, member.store
        news = told.applied < store.applied or told.ready != store.ready
        self._answer |= news and member.released < member.commit  # It may be awaited.
        self._answer |= member.log.bytes_between(max(told.applied, 0), store.applied) >= member.tuning.told_bytes
        self._answer |= 4 * member.log.bytes_between(self._acked_received, self._received) > member.tuning.window_bytes
        if self._answer or self._acked != (synced, member.standing):
            self._answer, self._acked, self._acked_received = False, (synced, member.standing), self._received
            self._told = store
            member.send(self.leader, Ack(self._received, synced, self._round, store))

    def lag(self) -> float:
        """How far this log is behind what the others have committed, in seconds."""
        return self._chase.lag(self._received, self._leader_commit, self.member.now)

    def _unpark(self) -> None:
        while self._parked:
            if rest := self._take(self._parked.popleft()):
                return self._parked.appendleft(rest)
        return None

    def _take(self, append: Append) -> Append | None:
        """Writes entries only whole. Gives back those from the first whose payload is still on its way."""
        member, records = self.member, append.records
        if member.installing:
            return None
        if not self._received and append.leader_last < member.commit:
            raise Diverged(f"the leader's log ends at {append.leader_last}, but {member.commit} was committed here")
        if not self._holds(append.after, append.after_stamp):
            self._reject(append.attempt, append.after)
            return None
        done = 0
        while done < len(records) and self._holds(append.after + done + 1, records[done].stamp):
            done += 1
        if whole := self._whole(records[done:]):
            member.write(append.after + done + 1, whole)
            done += len(whole)
        reached = append.after + done
        self._received = max(self._received, reached)
        self._answer |= not records
        if done == len(records):
            return None
        if (ref := records[done].ref) and self._spread.coming_to_follow(ref, self.leader):
            stamp = records[done - 1].stamp if done else append.after_stamp
            return replace(append, after=reached, after_stamp=stamp, records=records[done:])
        self._reject(append.attempt, reached)  # The leader will send it again, whole if need be.
        return None

    def _whole(self, records: list[Record]) -> list[Record]:
        for count, record in enumerate(records):
            if record.ref and not record.data:
                if (data := self.member.pool.get(record.ref)) is None:
                    return records[:count]
                records[count] = replace(record, data=data)
        return records

    def _holds(self, index: int, stamp: int) -> bool:
        if index <= self._received:
            return True
        mine = self.member.log.stamp_at(index)
        if mine is not None and mine != stamp and index <= self.member.commit:
            raise Diverged(f"the leader's entry {index} differs from the one committed here")
        return mine == stamp

    def _reject(self, attempt: int, wanted: int) -> None:
        member = self.member
        index = max(min(wanted, member.log.last), member.commit)
        start, stamp = member.log.run_at(index)
        member.send(self.leader, Reject(attempt, max(start, member.commit + 1), index, stamp, member.commit))

    def _written(self, term: int, ack: ChunkAck, _: None) -> None:
        if self.member.term == term:
            self.member.send(self.leader, ack)

    def _installed(self, snapshot: Snapshot, intact: bool) -> None:
        member = self.member
        member.installing, self._incoming = False, None
        if intact:
            member.log.reset(snapshot)
            member.listed_by = None
            member.commit = self._received = snapshot.index
            member.note_cold_starts(each for each in member.state.cold_starts if each.index <= snapshot.index)
            self._learn_cold_starts()
