"""Leading for one term: ordering entries, committing them, readmitting replicas and confirming reads."""

from collections import deque
from typing import NamedTuple

from rollcall.core.raft import quorum
from rollcall.core.raft.history import OVERHEAD
from rollcall.core.raft.member import NEVER, Member
from rollcall.core.raft.messages import STAMP_BITS, Beat, Kind, ReadAt, Record, Snapshot, Standing
from rollcall.core.raft.progress import Progress
from rollcall.protocol.log import Opaque

_MOST_READS = 10_000


class _Read(NamedTuple):
    round: int
    asker: int
    token: int


class Leader:
    def __init__(self, member: Member, cold: bool, override: bool) -> None:
        self.member, self._override = member, override
        self.followers: dict[int, Progress] = {}
        self.own_reads: list[ReadAt] = []
        self._stamp = member.term << STAMP_BITS | member.random.getrandbits(STAMP_BITS)
        self._first = member.log.last + 1
        self._batch: list[Record] = []
        self._batch_bytes = 0
        self._round = 0
        self._reads: deque[_Read] = deque()
        self._beat_due = True
        self._synced, self._kept_up_at = member.log.synced, member.now
        self._applied, self._applied_at = 0, member.now  # By this replica's store.
        self.forwarded_at = NEVER
        self._add("cold" if cold else "lead", member.random.randbytes(16))
        self._rejoin_at = 0 if member.current else self._add_rejoin(member.id, member.boot)
        for number, peer in member.peers.items():
            if peer.boot:
                self.meet(number)
        # Only these opening entries may be committed by replicas that have not rejoined.
        self._cold_until = member.log.last + len(self._batch) if cold else 0

    def meet(self, number: int) -> None:
        """Starts afresh with a boot of a follower that this leader has not dealt with."""
        member, peer = self.member, self.member.peers[number]
        self.part_with(number)
        progress = self.followers[number] = Progress(member, number, member.log.last)
        if peer.standing is not Standing.CURRENT:
            progress.rejoin_at = self._add_rejoin(number, peer.boot)
        self._reads = deque(read for read in self._reads if read.asker != number)

    def part_with(self, number: int) -> None:
        if progress := self.followers.pop(number, None):
            progress.transfer = None

    def propose(self, data: Opaque, urgent: bool) -> None:
        member, log = self.member, self.member.log
        backlog = log.bytes_between(min(member.commit, log.synced), log.last) + self._batch_bytes
        if backlog < member.tuning.backlog_bytes * (2 if urgent else 1):
            self._add("data", data)

    def ask_read(self, asker: int, token: int) -> None:
        if len(self._reads) < _MOST_READS:
            self._reads.append(_Read(self._round + 1, asker, token))

    def heartbeat(self) -> None:
        self._beat_due = True
        for progress in self.followers.values():
            progress.probe()

    def has_quorum(self) -> bool:
        member = self.member
        since = member.now - member.tuning.silence
        heard = {number: p.rejoin_at for number, p in self.followers.items() if p.acked_at > since}
        heard[member.id] = self._rejoin_at
        if member.commit < self._cold_until and member.cold_quorum(self._standings(list(heard)), self._override):
            return True
        # One whose rejoin is committed counts here, as it will soon count everywhere.
        standings = self._standings(list(heard))
        able = [n for n, at in heard.items() if standings[n] is Standing.CURRENT or 0 < at <= member.commit]
        return len(able) >= quorum.majority(member.size)

    def watch_disk(self) -> None:
        """Followers can commit without this disk, but only until the backlog is full or one needs an older entry."""
        member, synced = self.member, self.member.log.synced
        if synced >= member.commit or synced != self._synced:
            self._synced, self._kept_up_at = synced, member.now
        elif member.now > self._kept_up_at + member.tuning.hung:
            member.disk_trouble = "a sync does not return"

    def on_applied(self, index: int) -> None:
        if index > self._applied:
            self._applied, self._applied_at = index, self.member.now

    def store_is_stuck(self) -> bool:
        """Only the leader's store places VMs and calls the roll. If every store is held up, no other would do."""
        member = self.member
        if self._applied >= member.commit:
            self._applied_at = member.now
        another_works = member.now < self.forwarded_at + member.tuning.silence
        return another_works and member.now > self._applied_at + member.tuning.store_hung

    def needs(self) -> list[int]:
        """For each follower in touch, the index after which it still needs entries."""
        since = self.member.now - self.member.tuning.silence
        in_touch = [progress for progress in self.followers.values() if progress.acked_at > since]
        return [p.transfer.snapshot.index if p.transfer else p.sent for p in in_touch]

    def snapshots_in_use(self) -> list[Snapshot]:
        return [progress.transfer.snapshot for progress in self.followers.values() if progress.transfer]

    def flush(self) -> None:
        member = self.member
        if self._batch:
            member.log.write(member.log.last + 1, self._batch)
            self._batch, self._batch_bytes = [], 0
        self._advance_commit()
        member.rejoin_if_reached(self._rejoin_at)
        self._answer_reads()
        if self._reads and self._reads[-1].round > self._round:
            self._round += 1
            self._beat_due = True
        for number, progress in self.followers.items():
            progress.flush()
            if self._beat_due or progress.told_commit < member.commit:
                progress.told_commit = member.commit
                member.send(number, Beat(member.commit, self._round, progress.rejoin_at, self._beat_due))
        self._beat_due = False

    def _add(self, kind: Kind, data: Opaque) -> int:
        self._batch.append(Record(self._stamp, kind, data))
        self._batch_bytes += len(data) + OVERHEAD
        return self.member.log.last + len(self._batch)

    def _add_rejoin(self, number: int, boot: int) -> int:
        return self._add("member", f"rejoin {number} {boot:x}".encode())

    def _standings(self, numbers: list[int]) -> dict[int, Standing]:
        member = self.member
        return {n: member.standing if n == member.id else member.peers[n].standing for n in numbers}

    def _advance_commit(self) -> None:
        member = self.member
        synced = {number: progress.synced for number, progress in self.followers.items()}
        synced[member.id] = member.log.synced
        if member.commit < self._cold_until:
            holders = self._standings([number for number, index in synced.items() if index >= self._cold_until])
            if member.cold_quorum(holders, self._override):
                member.commit = self._cold_until
        for index in sorted(set(synced.values()), reverse=True):
            if index <= member.commit or index < self._first:
                return
            if quorum.warm(member.size, self._standings([n for n, at in synced.items() if at >= index]).values()):
                member.commit = index

    def _answer_reads(self) -> None:
        member = self.member
        while self._reads and member.commit >= self._first:
            read = self._reads[0]
            # The asker was in this term after the read began, so its question is its confirmation.
            confirmed = [number for number, progress in self.followers.items() if progress.round >= read.round]
            if not quorum.warm(member.size, self._standings([member.id, read.asker, *confirmed]).values()):
                return
            self._reads.popleft()
            if read.asker == member.id:
                self.own_reads.append(ReadAt(read.token, member.commit))
            else:
                member.send(read.asker, ReadAt(read.token, member.commit))
