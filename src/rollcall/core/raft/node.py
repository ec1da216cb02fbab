"""One whole replica of the log, without I/O.

A driver feeds it events through the methods below, in any order, then calls `ready` and performs the result. Nothing
in a `Ready` need wait for anything else in it: messages that depend on the disk appear only after `disk_finished`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, Literal

from rollcall.core.raft import quorum
from rollcall.core.raft.disk import Adopt, Job, Stored, Trim
from rollcall.core.raft.feed import Feed
from rollcall.core.raft.member import Member
from rollcall.core.raft.messages import AskRead, Envelope, Forward, Snapshot
from rollcall.core.raft.raft import Raft
from rollcall.core.raft.tuning import Tuning
from rollcall.core.raft.waiting import waiting_for
from rollcall.protocol.log import (
    MAX_ENTRY_BYTES,
    Applied,
    AskIndex,
    Compact,
    FromStore,
    IndexIs,
    LogStatus,
    Propose,
    Subscribe,
    ToStore,
)

_MOST_READ_BATCHES = 10_000


@dataclass(slots=True)
class Ready:
    to_peers: list[Envelope] = field(default_factory=list)
    to_store: list[ToStore] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)  # Answer with `disk_finished`.
    adoptions: list[Adopt] = field(default_factory=list)  # Answer with `adopted`.


class Node:
    def __init__(self, stored: Stored, random: Random, path_of: Callable[[Snapshot], str], tuning: Tuning) -> None:
        self.member = Member(stored, random, tuning)
        self.raft = Raft(self.member)
        self._path_of = path_of
        self._clock: float | None = None
        self._feed: Feed | None = None
        self._told: LogStatus | None = None
        self._adoptions: list[Adopt] = []
        self._new_reads: list[int] = []
        self._reads: dict[int, list[int]] = {}  # The store's ids, by the token of their batch.
        self._token = 0

    def tick(self, clock: float) -> None:
        """Call every 10 to 50 ms."""
        if self._clock is not None:
            self.member.now += min(max(clock - self._clock, 0), self.member.tuning.longest_tick)
        self._clock = clock
        self.raft.tick()

    def from_peer(self, envelope: Envelope) -> None:
        """May raise `Diverged`, after which this node must not be used."""
        if envelope.to == self.member.id and envelope.sender in self.member.peers:
            self.raft.receive(envelope)

    def peer_lost(self, number: int) -> None:
        self.raft.lose(number)

    def from_store(self, message: FromStore) -> None:
        match message:
            case Propose():
                self._propose(message)
            case AskIndex():
                self._new_reads.append(message.id)
            case Applied() if self._feed:
                self._feed.on_applied(message.index)
                if self.raft.leading:
                    self.raft.leading.on_applied(message.index)
            case Subscribe():
                self.store_lost()
                self._feed = Feed(self.member, message.after, self._path_of)
            case Compact():
                # A snapshot that is of no use is taken over too, so that its file gets deleted.
                stamp = self.member.log.stamp_at(message.index) if message.index <= self.member.commit else None
                self._adoptions.append(Adopt(message.index, stamp or 0, message.path))

    def store_lost(self) -> None:
        self._feed = self._told = None
        self._new_reads, self._reads = [], {}

    def disk_finished(self, results: list[Any]) -> None:
        self.member.disk_trouble = ""
        self.member.jobs.finish(results)

    def disk_failed(self, reason: str) -> None:
        """The driver keeps trying the same jobs."""
        self.member.disk_trouble = reason

    def adopted(self, snapshot: Snapshot) -> None:
        member, log, leading = self.member, self.member.log, self.raft.leading
        newer = snapshot.index > (log.snapshot.index if log.snapshot else 0)
        if not newer or member.installing or log.stamp_at(snapshot.index) != snapshot.stamp:
            return
        base = log.back_from(snapshot.index, member.tuning.trailing_bytes)
        floor = log.back_from(snapshot.index, max(member.tuning.catch_up_bytes, snapshot.size))
        base = min([base, *(need for need in (leading.needs() if leading else []) if need >= floor)])
        in_use = leading.snapshots_in_use() if leading else []
        if self._feed and self._feed.restoring:
            in_use.append(self._feed.restoring)
        log.trim(snapshot, base)
        member.jobs.submit(Trim(snapshot, base, in_use))

    def override(self) -> str:
        """Lets any majority of running replicas go on with the best log among them. Says what will happen."""
        member = self.member
        present = member.present()
        if self.raft.leader is not None or quorum.warm(member.size, present.values()):
            raise NoOverride("the cluster has a quorum, so there is nothing to override")
        if len(present) < quorum.majority(member.size):
            raise NoOverride(
                f"only {len(present)} of {member.size} replicas are running and in touch; an override needs"
                f" {quorum.majority(member.size)}, so start more, with empty disks if need be"
            )
        if not member.state.cluster and not any(p.cluster for n, p in member.peers.items() if n in present):
            raise NoOverride("every disk here is empty and belongs to no cluster; only `rollcall init` makes one")
        member.override_until = member.now + member.tuning.override_lasts
        member.override_named = sorted(present)
        return f"Replicas {', '.join(map(str, member.override_named))} go on with the longest history among them."

    def status(self) -> LogStatus:
        member, leader = self.member, self.raft.leader
        role: Literal["leader", "follower", "candidate", "rejoining"] = "rejoining"
        if member.current:
            role = "leader" if self.raft.leading else "candidate" if leader is None else "follower"
        serving = member.current and leader is not None
        return LogStatus(member.id, role, member.term, leader, serving, waiting_for(member, leader))

    def ready(self) -> Ready:
        member = self.member
        self._ask_reads()
        self.raft.flush()
        ready = Ready(to_store=self._for_store(), adoptions=self._adoptions)
        needs = self.raft.leading.needs() if self.raft.leading else []
        member.log.evict(min([self._feed.sent if self._feed else member.commit, *needs]) + 1)
        ready.to_peers, ready.jobs = member.outbox, member.jobs.take()
        member.outbox, self._adoptions = [], []
        return ready

    def _propose(self, proposal: Propose) -> None:
        leader = self.raft.leader
        if leader is None or not self.member.current or len(proposal.data) > MAX_ENTRY_BYTES:
            return
        if self.raft.leading:
            self.raft.leading.propose(proposal.data, proposal.urgent)
        else:
            self.member.send(leader, Forward(proposal.data, proposal.urgent))

    def _ask_reads(self) -> None:
        ids, self._new_reads = self._new_reads, []
        if not ids or not self.member.current or (leader := self.raft.leader) is None:
            return
        self._token += 1
        self._reads[self._token] = ids
        self._reads.pop(self._token - _MOST_READ_BATCHES, None)
        if self.raft.leading:
            self.raft.leading.ask_read(leader, self._token)
        else:
            self.member.send(leader, AskRead(self._token))

    def _for_store(self) -> list[ToStore]:
        answers, self.raft.read_answers = self.raft.read_answers, []
        if self._feed is None:
            return []
        messages = self._feed.take()
        if (status := self.status()) != self._told:
            self._told = status
            messages.append(status)
        for answer in answers:
            messages += [IndexIs(read, answer.index) for read in self._reads.pop(answer.token, ())]
        return messages


class NoOverride(Exception):
    """Why an override was refused. Nothing was changed."""
