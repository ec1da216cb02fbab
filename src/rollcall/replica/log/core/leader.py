"""Leading for one term: ordering entries, committing them, readmitting replicas and confirming reads."""

from collections import deque
from typing import NamedTuple

from rollcall.model.protocol.log import OVERRIDDEN, Opaque, Renewal
from rollcall.replica.log.core import overrides
from rollcall.replica.log.core.changes import Changes
from rollcall.replica.log.core.intake import Intake
from rollcall.replica.log.core.leases import Leases
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import (
    STAMP_BITS,
    AskChange,
    AskRead,
    Beat,
    Kind,
    ReadAt,
    Record,
    Ref,
    Snapshot,
    Standing,
)
from rollcall.replica.log.core.pace import Pace
from rollcall.replica.log.core.progress import Progress
from rollcall.replica.log.core.spares import Spares
from rollcall.replica.log.core.spread import Spread

_MOST_READS = 10_000


class _Read(NamedTuple):
    round: int
    asker: int
    token: int
    awaited: int  # It is answered only once this is committed, and with no lower index.
    since: int | None  # For a renewal.
    change: AskChange | None = None  # In place of a read.


class Leader:
    def __init__(self, member: Member, spread: Spread, spares: Spares, cold: bool, override: bool) -> None:
        self.member, self._override = member, override
        self.followers: dict[int, Progress] = {}
        self.intake = Intake(member, spread)
        self.own_reads: list[ReadAt] = []
        self._stamp = member.term << STAMP_BITS | member.random.getrandbits(STAMP_BITS)
        if override or member.state.is_restored:
            overrides.record(member, self._stamp, is_a_restore=not override)
        self._first = member.log.last + 1
        self._batch: list[Record] = []
        self._round = 0
        self._reads: deque[_Read] = deque()
        self._confirmed: deque[_Read] = deque()
        self._beat_due, self._began_at = True, member.now
        self._kept_up_at = member.now  # When this disk last had all that was committed.
        self.leases, self.pace = Leases(member, self._first, self._add), Pace(member)
        self.changes = Changes(member, spares, self._stamp, self._add)
        self._nonce = OVERRIDDEN * override + member.random.randbytes(16)
        self._add("cold" if cold else "lead", self._nonce)
        if not cold:  # A cold start ends every lease.
            self.leases.take_over()
        self._rejoin_at = 0 if member.current else self._add_rejoin(member.id, member.boot)
        for number, peer in member.peers.items():
            if peer.boot:
                self.meet(number)
        # Only these opening entries may be committed by replicas that have not rejoined.
        self._cold_until = member.log.last + len(self._batch) if cold else 0

    @property
    def is_opening(self) -> bool:
        """Whether it has yet to commit the entries that end a cold start."""
        return self.member.commit < self._cold_until

    def meet(self, number: int) -> None:
        """Starts afresh with a boot of a follower that this leader has not dealt with."""
        member, peer = self.member, self.member.peers[number]
        self.part_with(number)
        progress = self.followers[number] = Progress(member, number, member.log.last)
        if peer.standing is not Standing.CURRENT:
            progress.rejoin_at = self._add_rejoin(number, peer.boot)

    def part_with(self, number: int) -> None:
        if progress := self.followers.pop(number, None):
            progress.transfer = None
        self._reads = deque(read for read in self._reads if read.asker != number)
        self._confirmed = deque(read for read in self._confirmed if read.asker != number)

    def ask(self, asker: int, question: AskRead | AskChange) -> None:
        """A change's answer tells of the members, so it waits for a quorum to confirm this leader, as a read does."""
        if isinstance(question, AskRead):
            self.ask_read(asker, question.token, question.renewal)
        elif len(self._reads) < _MOST_READS:
            self._reads.append(_Read(self._round + 1, asker, question.token, 0, None, question))

    def ask_read(self, asker: int, token: int, renewal: Renewal | None = None) -> None:
        since = self.leases.renew(renewal, self._nonce) if renewal else None
        if (renewal or self.leases.admits_a_read()) and len(self._reads) < _MOST_READS:
            self._reads.append(_Read(self._round + 1, asker, token, self.leases.awaited, since))

    def heartbeat(self) -> None:
        self._beat_due = True
        if self.member.log.synced >= self.member.commit:
            self._kept_up_at = self.member.now
        for progress in self.followers.values():
            progress.probe()
            progress.watch()

    def has_quorum(self) -> bool:
        member = self.member
        since = member.now - member.tuning.silence
        heard = {number: p.rejoin_at for number, p in self.followers.items() if p.acked_at > since}
        heard[member.id] = self._rejoin_at
        # A cold start needs even the furthest voter, whose first answer may take longer than a silence.
        awaited = filter(member.hears, self.followers if member.now < self._began_at + member.tuning.hung else ())
        if self.is_opening and member.cold_quorum(member.standings({*heard, *awaited}), self._override):
            return True
        # One whose rejoin is committed counts here, as it will soon count everywhere.
        standings = member.standings(heard)
        able = [n for n, at in heard.items() if standings[n] is Standing.CURRENT or 0 < at <= member.commit]
        return member.configuration.is_majority(able)

    def disk_holds_others_up(self) -> bool:
        """Whether a majority's disks have done without this hung one, or waited for it, for long.

        Followers can commit without it, but only until the backlog is full or one needs an older entry.
        """
        member = self.member
        since = member.now - member.tuning.hung
        idle = [progress.follower for progress in self._in_touch() if progress.awaited_at < since]
        return self._kept_up_at < since or member.configuration.is_majority(idle)

    def unreached(self) -> list[int]:
        """The voters that answer but get no entries, if nothing can be committed without them."""
        configuration, stalled = self.member.configuration, self.stalled()
        reached = {self.member.id, *(progress.follower for progress in self._in_touch())}.difference(stalled)
        return [] if configuration.is_majority(reached) else [n for n in stalled if n in configuration.voting]

    def stalled(self) -> list[int]:
        return [progress.follower for progress in self._in_touch() if progress.is_stalled()]

    def _in_touch(self) -> list[Progress]:
        since = self.member.now - self.member.tuning.silence
        return [progress for progress in self.followers.values() if progress.acked_at > since]

    def can_be_spared(self) -> bool:
        """Whether a majority without this replica is in touch, can write, and has not been slow itself."""
        member = self.member
        peers = {progress.follower: member.peers[progress.follower] for progress in self._in_touch()}
        hellos = {n: peer.hello for n, peer in peers.items() if peer.standing is Standing.CURRENT and peer.hello}
        return member.configuration.is_majority([n for n, h in hellos.items() if not h.slow and not h.disk_trouble])

    def needs(self) -> list[int]:
        """For each follower in touch, the index after which it still needs entries."""
        return [p.transfer.snapshot.index if p.transfer else p.sent for p in self._in_touch()]

    def snapshots_in_use(self) -> list[Snapshot]:
        return [progress.transfer.snapshot for progress in self.followers.values() if progress.transfer]

    def flush(self) -> None:
        member = self.member
        since = member.now - 4 * member.tuning.heartbeat
        voting = member.configuration.voting  # A learner's store holds nobody up.
        in_touch = {n: each.store for n, each in self.followers.items() if each.acked_at > since and n in voting}
        self.pace.note(in_touch | {member.id: member.store})
        self._advance_commit()
        if member.commit >= self._first:
            member.released = max(member.released, self._first, self.pace.limit())
        for data, ref in self.intake.take(member.log.last + len(self._batch) + 1):
            self._add("data", data, ref)
        if self._batch:
            member.write(member.log.last + 1, self._batch)
            self._batch = []
        if member.recorded == member.configuration.version:
            member.rejoin_if_reached(self._rejoin_at)
        self._answer_reads()
        if self._reads and self._reads[-1].round > self._round:
            self._round += 1
            self._beat_due = True
        for number, progress in self.followers.items():
            progress.flush()
            if self._beat_due or progress.told != (member.commit, member.released):
                progress.told = (member.commit, member.released)
                passed = member.state.overrides, member.configuration.version, member.state.cold_starts
                beat = Beat(member.commit, self._round, progress.rejoin_at, self._beat_due, member.released, *passed)
                member.send(number, beat)
        self._beat_due = False

    def _add(self, kind: Kind, data: Opaque, ref: Ref | None = None) -> int:
        self._batch.append(Record(self._stamp, kind, data, ref))
        return self.member.log.last + len(self._batch)

    def _add_rejoin(self, number: int, boot: int) -> int:
        return self._add("member", f"rejoin {number} {boot:x}".encode())

    def _advance_commit(self) -> None:
        """An entry is committed once a majority's disks have it, and a quorum has it at least in memory.

        One that cannot take the entries that end a cold start need only have answered in this term. It then helps no
        earlier leader, and every later quorum includes one of that majority, or one that has rejoined since.
        """
        member = self.member
        synced = {number: progress.synced for number, progress in self.followers.items()}
        if (
            saved := member.configuration.reached_by_a_majority(synced | {member.id: member.log.synced})
        ) <= member.commit:
            return
        received = {number: min(progress.received, saved) for number, progress in self.followers.items()}
        received[member.id] = saved
        if self.is_opening and saved >= self._cold_until:
            holders = [number for number, index in received.items() if index >= self._cold_until]
            excused = [number for number, progress in self.followers.items() if progress.only_answers()]
            if member.cold_quorum(member.standings([*holders, *excused]), self._override):
                member.commit = self._cold_until
        for index in sorted(set(received.values()), reverse=True):
            if index <= member.commit or index < self._first:
                return
            if member.warm(member.standings(n for n, at in received.items() if at >= index)):
                member.commit = index

    def _answer_reads(self) -> None:
        member = self.member
        while self._reads and member.commit >= self._first:
            read = self._reads[0]
            # The asker was in this term after the read began, so its question is its confirmation.
            confirmed = [number for number, progress in self.followers.items() if progress.round >= read.round]
            if not member.warm(member.standings([member.id, read.asker, *confirmed])):
                break
            self._reads.popleft()
            if read.change:
                self.changes.asked.append((read.asker, read.change))
            elif read.since is not None:
                slow = read.asker in self.pace.slow or read.asker not in member.configuration.voting
                self._answer(read, (self._nonce, read.since, slow, member.clock))
            elif len(self._confirmed) < _MOST_READS:
                self._confirmed.append(read)
        while self._confirmed and self._confirmed[0].awaited <= member.commit:
            self._answer(self._confirmed.popleft(), None)

    def _answer(self, read: _Read, lease: tuple[bytes, int, bool, float] | None) -> None:
        answer = ReadAt(read.token, max(self.member.released, 0 if lease else read.awaited), lease)
        if read.asker == self.member.id:
            self.own_reads.append(answer)
        else:
            self.member.send(read.asker, answer)
