"""One whole replica of the log, without I/O.

A driver feeds it events through the methods below, in any order, then calls `ready` and performs the result. It keeps
the promises first. Nothing else in a `Ready` need wait: messages that depend on the disk appear only after
`disk_finished`.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from random import Random
from typing import Any, Literal

from rollcall.model.protocol.log import (
    MAX_ENTRY_BYTES,
    Applied,
    AskIndex,
    AskMembers,
    Change,
    Compact,
    FromStore,
    IndexIs,
    Join,
    LeaseRenewed,
    LogStatus,
    MembersAre,
    Propose,
    Renewal,
    RenewLease,
    Subscribe,
    ToClient,
    ToStore,
)
from rollcall.replica.log.core import overrides, quorum, roll
from rollcall.replica.log.core.disk import Adopt, Job, OutsideJob, Overtook, Stored, Trim
from rollcall.replica.log.core.feed import Feed
from rollcall.replica.log.core.member import Chase, Member
from rollcall.replica.log.core.messages import (
    AskChange,
    AskRead,
    Changed,
    Envelope,
    Forward,
    ReadAt,
    Ref,
    Snapshot,
    StoreProgress,
)
from rollcall.replica.log.core.overrides import NoOverride
from rollcall.replica.log.core.pool import ref_to
from rollcall.replica.log.core.raft import Raft
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.core.waiting import choice, waiting_for

_MOST_READ_BATCHES = 10_000
STORE = 0  # The store's number among the local clients.


@dataclass(slots=True)
class Ready:
    to_peers: list[Envelope] = field(default_factory=list)
    to_store: list[ToStore] = field(default_factory=list)
    to_clients: list[tuple[int, ToClient]] = field(default_factory=list)  # For those that joined.
    jobs: list[Job] = field(default_factory=list)  # Answer with `disk_finished`.
    outside_jobs: list[OutsideJob] = field(default_factory=list)  # Answer with `member.outside.finish`.
    adoptions: list[Adopt] = field(default_factory=list)  # Answer with `adopted`.
    promises: bytes = b""  # For the marker. Empty if no later process may resume from this one.


class Node:
    def __init__(self, stored: Stored, random: Random, path_of: Callable[[Snapshot], str], tuning: Tuning) -> None:
        self.member = Member(stored, random, tuning)
        self.raft = Raft(self.member)
        self._path_of = path_of
        self._clock: float | None = None
        self._feed: Feed | None = None
        self._loading: Chase | None = Chase()  # Until this store has caught up.
        self._told: dict[int, LogStatus | None] = {}  # By client.
        self._adoptions: list[Adopt] = []
        self._spared: list[Snapshot] = []  # Older than the log's, but in use when that was adopted.
        self._new_reads: list[tuple[int, int]] = []  # A client, and its id for the read.
        self._reads: dict[int, list[tuple[int, int]]] = {}  # By the token of their batch.
        self._token = 0
        self._asking_members: list[tuple[int, int]] = []
        self._status_at: object = None
        self._status = self.status()

    def tick(self, clock: float) -> None:
        """Call every 10 to 50 ms."""
        if self._clock is not None:
            member, store = self.member, self.member.store
            member.now += (passed_s := min(max(clock - self._clock, 0), member.tuning.longest_tick))
            if store.applied < (member.commit if 0 < store.ready <= store.applied else member.released):
                member.store = StoreProgress(store.applied, store.ready, store.busy_s + passed_s)
        self._clock = self.member.clock = clock
        if self.member.listed_by is None:
            self.member.listed_by = clock
        self._watch_store()
        self._remove_spared()
        self.raft.tick()

    def from_peer(self, envelope: Envelope) -> None:
        """May raise `Diverged`, after which this node must not be used."""
        if envelope.to == self.member.id != envelope.sender:
            self.raft.receive(envelope)

    def peer_lost(self, number: int) -> None:
        self.raft.lose(number)

    def from_client(self, client: int, message: FromStore) -> None:
        """The driver numbers those that join from 1, and uses no number twice."""
        match message:
            case Propose():
                self.propose(client, message)
            case AskIndex():
                self._new_reads.append((client, message.id))
            case RenewLease():
                self._ask([(client, message.id)], message.renewal)
            case AskMembers(change=None):
                self._asking_members.append((client, message.id))
            case AskMembers():
                self._ask([(client, message.id)], message.change)
            case Join():
                self._told[client] = None

    def propose(self, client: int, proposal: Propose, ref: Ref | None = None) -> None:
        """A driver may work out `ref_to(proposal.data)` itself, on another thread."""
        member, leader, data = self.member, self.raft.leader, proposal.data
        if leader is None or not member.current or len(data) > MAX_ENTRY_BYTES:
            return
        forward = Forward(data, proposal.urgent, f"{client} {proposal.stream}")
        if len(data) >= member.tuning.payload_bytes and member.peers:
            ref = ref or ref_to(data)
            if not member.pool.offer(ref, data, member.quick_peers(), member.now):
                return
            forward = Forward(b"", forward.urgent, forward.stream, ref)
        if self.raft.leading:
            self.raft.leading.intake.add(member.id, forward)
        else:
            member.send(leader, forward)

    def client_lost(self, client: int) -> None:
        self._told.pop(client, None)

    def from_store(self, message: FromStore) -> None:
        match message:
            case Propose() | AskIndex():
                self.from_client(STORE, message)
            case Applied() if self._feed:
                self._feed.on_applied(message.index)
                self.member.store = StoreProgress(message.index, message.ready, self.member.store.busy_s)
            case Subscribe():
                self.store_lost()
                self._feed = Feed(self.member, message, self._path_of)
                self._told[STORE], self.member.store = None, StoreProgress(message.after)
            case Compact():
                # A snapshot that is of no use is taken over too, so that its file gets deleted.
                stamp = self.member.log.stamp_at(message.index) if message.index <= self.member.commit else None
                self._adoptions.append(Adopt(message.index, stamp or 0, message.path))

    def store_lost(self) -> None:
        self._feed, self.member.store = None, StoreProgress()
        self._loading, self.member.store_works = Chase(), False
        self.client_lost(STORE)
        for reads in [self._new_reads, *self._reads.values()]:  # The next store will use the same ids.
            reads[:] = [read for read in reads if read[0] != STORE]

    def disk_finished(self, results: list[Any]) -> None:
        if not any(isinstance(result, Overtook) for result in results):
            self.member.disk_trouble, self.member.disk_moved_at = "", self.member.now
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
        log.trim(snapshot, base)
        self._spared = self._snapshots_in_use()
        member.jobs.submit(Trim(snapshot, base, self._spared))

    def _snapshots_in_use(self) -> list[Snapshot]:
        sent = self.raft.leading.snapshots_in_use() if self.raft.leading else []
        return [*sent, self._feed.restoring] if self._feed and self._feed.restoring else sent

    def _remove_spared(self) -> None:
        if self._spared and not (self.member.installing or self._snapshots_in_use()):
            self._spared, log = [], self.member.log
            if log.snapshot:
                self.member.jobs.submit(Trim(log.snapshot, log.base, []))

    def override(self, keep_own: bool = False) -> str:
        """Lets any majority of running replicas go on with the best log among them. Says what will happen.

        It chooses between rival logs only with `keep_own`, which has this one's rivals set aside.
        """
        member, configuration = self.member, self.member.configuration
        if not member.votes:
            raise NoOverride(f"replica {member.id} has no vote; run this on the machine of one that has")
        present, logs = member.present(), overrides.present_logs(member)
        split = overrides.need_a_choice(member, logs)
        ours = [peer for n, peer in member.peers.items() if n in present and not overrides.is_apart(member, peer.hello)]
        led = self.raft.leader is not None or any(peer.has_quorum for peer in ours)
        if led or (member.warm(present) and not split):
            raise NoOverride("the cluster has a quorum, so there is nothing to override")
        for half in configuration.halves:
            if (running := len(half.intersection(present))) < quorum.majority(len(half)):
                raise NoOverride(
                    f"only {running} of {len(half)} replicas are running and in touch; an override needs"
                    f" {quorum.majority(len(half))}, so start more, with empty disks if need be"
                )
        named = sorted(member.in_touch())
        if not member.state.cluster and not any(p.cluster for n, p in member.peers.items() if n in named):
            raise NoOverride("every disk here is empty and belongs to no cluster; only `rollcall init` makes one")
        rivals = overrides.rivals_of(member, logs) if split and keep_own else {}
        if overrides.need_a_choice(member, {number: log for number, log in logs.items() if number not in rivals}):
            raise NoOverride(choice(member) + ". This replica's log is part of more than one" * keep_own)
        member.override_until = member.clock + member.tuning.override_lasts
        member.override_named, member.override_gives_up = named, tuple(rivals.values())
        aside = "".join(f"Replica {number} sets its log aside. " for number in sorted(rivals))
        return f"{aside}Replicas {', '.join(map(str, named))} go on with the longest history among them."

    def status(self) -> LogStatus:
        member, leader = self.member, self.raft.leader
        role: Literal["leader", "follower", "candidate", "rejoining"] = "rejoining"
        if member.current:
            role = "leader" if self.raft.leading else "candidate" if leader is None else "follower"
        serving = member.current and leader is not None
        awaited, slow = waiting_for(self.raft), self.raft.slow
        return LogStatus(member.id, role, member.term, leader, serving, awaited, roll.presence(member), slow)

    def _watch_store(self) -> None:
        """A new store has caught up once it reaches what was released only a moment before. Under load it may never
        reach what is released now."""
        member, chase = self.member, self._loading
        if chase and member.has_quorum and member.store.applied >= chase.goal:
            recent = chase.goal and member.now - chase.since <= member.tuning.silence
            chase.goal, chase.since = member.released if chase.goal else member.commit, member.now
            if recent or member.store.applied >= chase.goal:
                self._loading = None
        member.store_works = not self._loading and self.raft.store_moves

    def ready(self) -> Ready:
        member = self.member
        self._ask_reads()
        self.raft.flush()
        ready = Ready(to_store=self._feed.take() if self._feed else [], adoptions=self._adoptions)
        for client, message in self._for_clients():
            if client == STORE and not isinstance(message, LeaseRenewed | MembersAre):
                ready.to_store.append(message)
            else:
                ready.to_clients.append((client, message))
        needs = self.raft.leading.needs() if self.raft.leading else []
        member.log.evict(min([self._feed.sent if self._feed else member.commit, *needs]) + 1)
        ready.to_peers, ready.jobs, ready.outside_jobs = member.outbox, member.jobs.take(), member.outside.take()
        member.outbox, self._adoptions = [], []
        if (member.current or member.is_intact) and not member.disk_full:
            ready.promises = member.promises
        return ready

    def _ask_reads(self) -> None:
        following = self.raft.following
        if following and self.raft.leader is not None and not following.matches:
            del self._new_reads[:-_MOST_READ_BATCHES]
            return  # An index in the leader's history says nothing to a store that may have applied another.
        ids, self._new_reads = self._new_reads, []
        self._ask(ids, None)

    def _ask(self, ids: list[tuple[int, int]], about: Renewal | Change | None) -> None:
        if not ids or not self.member.current or (leader := self.raft.leader) is None:
            return
        self._token += 1
        self._reads[self._token] = ids
        self._reads.pop(self._token - _MOST_READ_BATCHES, None)
        ask = AskChange(self._token, about) if isinstance(about, Change) else AskRead(self._token, about)
        if self.raft.leading:
            self.raft.leading.ask(leader, ask)
        else:
            self.member.send(leader, ask)

    def _for_clients(self) -> Iterator[tuple[int, ToClient]]:
        answers, self.raft.answers = self.raft.answers, []
        now = self.member.now, self.member.term, self.member.standing, self.raft.leader
        if now != self._status_at:  # The rest of it can wait for the next tick.
            self._status_at, self._status = now, self.status()
        status = self._status
        for client, told in self._told.items():
            if told != status:
                self._told[client] = status
                yield client, status
        for answer in answers:
            for client, read in self._reads.pop(answer.token, ()):
                if client in self._told:
                    yield client, _for_client(read, answer)
        asking, self._asking_members = self._asking_members, []
        yield from (
            (client, MembersAre(id, roll.members(self.member))) for client, id in asking if client in self._told
        )


def _for_client(id: int, answer: ReadAt | Changed) -> ToClient:
    if isinstance(answer, Changed):
        return MembersAre(id, answer.members, answer.refusal)
    return LeaseRenewed(id, answer.index, *answer.lease) if answer.lease else IndexIs(id, answer.index)
