"""The leader's stream of entries, or of a snapshot, to one boot of one follower."""

from dataclasses import dataclass
from functools import partial

from rollcall.model.protocol.log import Opaque
from rollcall.replica.log.core.disk import ReadChunk
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Ack, Append, Chunk, ChunkAck, Record, Reject, Snapshot, StoreProgress


@dataclass(slots=True)
class Transfer:
    snapshot: Snapshot
    requested: int = 0  # Asked of the disk,
    sent: int = 0  # sent,
    written: int = 0  # and written by the follower.


class Progress:
    """A restarted follower gets a new one, since its disk may no longer hold what it acknowledged."""

    def __init__(self, member: Member, follower: int, after: int) -> None:
        self.member, self.follower = member, follower
        self.acked_at = member.now
        self.sent = after
        self.received = 0
        self.synced = 0
        self.round = 0
        self.store = StoreProgress()
        self.rejoin_at = 0
        self.told = (0, 0)  # What is committed, and what is released.
        self.transfer: Transfer | None = None
        self._term = member.term
        self._attempt = 0  # One lost append makes all behind it fail. Only the first refusal is acted on.
        self._probing = self._has_answered = False
        self._stream_from = after
        self._moved_at = self.awaited_at = member.now  # When more last arrived there; when its disk last had work.

    def on_ack(self, ack: Ack) -> None:
        self.acked_at, self.store, self._has_answered = self.member.now, ack.store, True
        if ack.received > self.received:
            self.received, self._moved_at = ack.received, self.member.now
        self.synced = max(self.synced, ack.synced)
        self.round = max(self.round, ack.round)
        if self.received >= self.sent and self.received:
            self.sent, self._probing = self.received, False
        if self.transfer and self.received >= self.transfer.snapshot.index:
            self.transfer = None

    def on_reject(self, reject: Reject) -> None:
        if reject.attempt != self._attempt:
            return
        log = self.member.log
        end = log.end_of(reject.stamp)
        agreed = reject.start - 1 if end is None else min(end, reject.index)
        self.sent = self._stream_from = min(max(agreed, self.received, reject.commit), log.last)
        self._attempt += 1
        self._probing = end is None and self.sent > self.received
        self.transfer = None
        self.probe()

    def on_chunk_ack(self, ack: ChunkAck) -> None:
        transfer = self.transfer
        if transfer is None or ack.attempt != self._attempt or ack.index != transfer.snapshot.index:
            return
        if ack.gap:
            self._attempt += 1
            self.transfer = Transfer(transfer.snapshot, ack.written, ack.written, ack.written)
        elif ack.written > transfer.written:
            transfer.written, self._moved_at = ack.written, self.member.now

    def watch(self) -> None:
        if self.received >= self.member.log.last:
            self._moved_at = self.member.now
        if self.synced < self.received:
            self.awaited_at = self.member.now

    def is_stalled(self) -> bool:
        """Whether it lacks entries, and has got none for longer than those on their way should take."""
        member, transfer = self.member, self.transfer
        if transfer:
            on_the_way = transfer.sent - transfer.written
        else:
            on_the_way = member.log.bytes_between(self.received or self._stream_from, self.sent)
        return member.now > self._moved_at + member.tuning.hung + on_the_way / member.tuning.least_bytes_per_s

    def only_answers(self) -> bool:
        """Whether it follows in this term, but its disk or its link keeps it from catching up."""
        return self._has_answered and (self.follower in self.member.stuck() or self.is_stalled())

    def probe(self) -> None:
        """An empty message behind all the others. Its refusal shows that something was lost, and resends no more."""
        if self.transfer:
            self.member.send(self.follower, Chunk(self._attempt, self.transfer.snapshot, self.transfer.sent, b""))
        elif self.member.log.base <= self.sent and (self.received < self.sent or not self.received):
            self._append([])

    def flush(self) -> None:
        log = self.member.log
        if self.transfer and self.transfer.snapshot.index < log.base:
            self.transfer = None  # The entries that would have to follow it are gone.
        if self.transfer is None and self.sent < log.base and log.snapshot:
            self._attempt += 1
            self.transfer = Transfer(log.snapshot)
        if self.transfer:
            return self._read_chunks(self.transfer)
        while self.sent < log.last and not self._probing and self._has_room():
            records = log.batch(self.sent + 1, log.last)
            if not records:
                return
            self._append([self._shortened(record) for record in records])

    def _has_room(self) -> bool:
        """A follower with a slow disk may run well ahead of it, so that its store is not held back."""
        log, tuning = self.member.log, self.member.tuning
        received, synced = (self.received, self.synced) if self.received else (self._stream_from, self._stream_from)
        on_the_way, unsynced = log.bytes_between(received, self.sent), log.bytes_between(synced, self.sent)
        return on_the_way < tuning.window_bytes and unsynced < tuning.unsynced_bytes

    def _shortened(self, record: Record) -> Record:
        """Without its payload, if the follower has that or can fetch it."""
        pool, ref = self.member.pool, record.ref
        if ref and (pool.holds(ref) or self.follower in pool.holders(ref)):
            return Record(record.stamp, record.kind, b"", ref)
        return record

    def _append(self, records: list[Record]) -> None:
        log = self.member.log
        self.member.send(self.follower, Append(self._attempt, self.sent, log.run_at(self.sent)[1], records, log.last))
        self.sent += len(records)

    def _read_chunks(self, transfer: Transfer) -> None:
        tuning = self.member.tuning
        while transfer.requested < min(transfer.snapshot.size, transfer.written + tuning.window_bytes):
            size = min(tuning.batch_bytes, transfer.snapshot.size - transfer.requested)
            job = ReadChunk(transfer.snapshot, transfer.requested, size)
            self.member.jobs.submit(job, partial(self._send_chunk, transfer))
            transfer.requested += size

    def _send_chunk(self, transfer: Transfer, data: Opaque) -> None:
        if transfer is self.transfer and self.member.term == self._term:
            self.member.send(self.follower, Chunk(self._attempt, transfer.snapshot, transfer.sent, data))
            transfer.sent += len(data)
