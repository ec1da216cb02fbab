"""What a replica knows in every role: its term, its log, its standing and who else is there."""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from random import Random
from typing import Any

from msgspec import UNSET, msgpack
from msgspec.structs import replace

from rollcall.model.protocol import leases
from rollcall.replica.log.core import quorum
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import HUNG, Job, Jobs, OutsideJobs, Save, SaveOutside, Stored
from rollcall.replica.log.core.history import History
from rollcall.replica.log.core.messages import (
    Body,
    ColdStart,
    Envelope,
    Hello,
    Lineage,
    Record,
    Standing,
    StoreProgress,
)
from rollcall.replica.log.core.pool import Pool
from rollcall.replica.log.core.tuning import Tuning

NEVER = float("-inf")
_BOOTS_REMEMBERED = 4
_COLD_STARTS_REMEMBERED = 16


class Diverged(Exception):
    """An override gave up entries that this replica had committed. Its log must be set aside."""


@dataclass(slots=True)
class Chase:
    """Times how long one index takes to get to where another was."""

    goal: int = 0
    since: float = 0.0

    def lag(self, behind: int, ahead: int, now: float) -> float:
        if behind >= self.goal:
            self.goal, self.since = ahead, now
        return now - self.since


@dataclass(slots=True)
class Peer:
    boot: int = 0
    standing: Standing = Standing.EMPTY
    heard_at: float = NEVER
    hello: Hello | None = None
    kept: dict[int, int] = field(default_factory=dict)  # By boot.
    has_quorum: bool = False
    round_trip_s: float = 0  # Of the last `Hello` that it echoed. That includes a wait of up to one heartbeat there.
    cluster: str = ""
    stranger: str = ""  # Why its last message was refused.

    @property
    def rolled_back(self) -> bool:
        if self.hello is None or self.standing is not Standing.RESTARTED:
            return False
        return any(self.hello.found < kept for boot, kept in self.kept.items() if boot != self.boot)

    def greet(self, hello: Hello) -> None:
        self.hello = hello
        kept = max(hello.kept, self.kept.pop(self.boot, 0))
        earlier = [] if self.standing is Standing.CURRENT else list(self.kept.items())[-_BOOTS_REMEMBERED:]
        self.kept = dict([*earlier, (self.boot, kept)])


class Member:
    def __init__(self, stored: Stored, random: Random, tuning: Tuning) -> None:
        self.random, self.tuning = random, tuning
        self.state = stored.state
        self.id, self.configuration = self.state.replica, self.state.configuration
        self.recorded = stored.recorded  # Of the last one that is in the `members_file`.
        self.boot = random.getrandbits(62) + 1
        self.standing = Standing.EMPTY if self.state.empty else Standing.RESTARTED
        self.jobs, self.outside = Jobs[Job](), OutsideJobs()
        self.log = History(stored, self.jobs, tuning)
        self.state = replace(self.state, cold_starts=tuple(filter(self._went_through, self.state.cold_starts)))
        self.pool = Pool(tuning)
        self.found = self.log.last
        self.commit = self.log.base
        self.released = 0  # Of what is committed, what the stores may apply. See `pace`.
        self.peers = {number: Peer() for number in self.configuration.numbers if number != self.id}  # With learners.
        self.outbox: list[Envelope] = []
        self.now = 0.0
        self.clock = 0.0  # Unlike `now`, it counts this process's own stalls.
        self.unix_time = 0.0  # The driver sets it. Only an override goes by it.
        # The driver sets these too, by replica. They are only told to people.
        self.refusals: dict[int, str] = {}  # Why there is no link to it, although it is up.
        self.hours_ahead: dict[int, int] = {}  # Its clock, against this one's.
        # By `clock`, the log's last list of leases is no newer. Set at the next tick, since the last may be long ago.
        self.listed_by: float | None = None
        self.last_list = b""  # That this process has written. A new leader inherits its dates.
        self.store = StoreProgress()
        self.store_works = False  # As in `Hello`.
        self.last_boot_seen_at = 0.0
        self.has_quorum = False
        self.override_until = NEVER  # By `clock`.
        self.override_named: list[int] = []  # Those present when the override was given.
        self.override_gives_up: tuple[Lineage, ...] = ()
        self.saving = 0  # Changes of `state` that are not yet synced.
        self.installing = False  # The disk is swapping the log for a snapshot, so the log must not change.
        self.disk_trouble = ""
        self.disk_moved_at = 0.0  # When it last finished a job, or had none.
        self.slow_at = NEVER  # When it was last far behind the others.
        self.pull_rate = 0.0
        self._rejoined = False
        self.is_intact = False  # Its disk had all the `promises` of its last process. The driver sets it at the start.
        self._encoded = self.state, msgpack.encode(self.state)
        if self.recorded < self.configuration.version:
            self._record(self.configuration)

    @property
    def term(self) -> int:
        return self.state.term

    @property
    def current(self) -> bool:
        return self.standing is Standing.CURRENT

    @property
    def belongs(self) -> bool:
        """False once it is removed, and for a newcomer that has yet to hear of its admission."""
        return len(self.peers) < len(self.configuration.replicas)

    @property
    def votes(self) -> bool:
        return self.id in self.configuration.voting

    @property
    def is_alone(self) -> bool:
        return self.configuration.voting == {self.id}

    @property
    def lineage(self) -> Lineage:
        return Lineage(self.log.position, self.state.overrides, tuple(each.stamp for each in self.state.cold_starts))

    @property
    def promises(self) -> bytes:
        """All that its messages may have vouched for, whether synced or not."""
        if self._encoded[0] is not self.state:
            self._encoded = self.state, msgpack.encode(self.state)
        return msgpack.encode((self.log.position, self.recorded)) + self._encoded[1]

    @property
    def disk_full(self) -> bool:
        return self.disk_trouble not in ("", HUNG)

    @property
    def was_slow(self) -> bool:
        return self.now < self.slow_at + self.tuning.slow_lasts

    def send(self, to: int, body: Body) -> None:
        state, boot = self.state, self.peers[to].boot if to in self.peers else 0
        self.outbox.append(
            Envelope(state.cluster, state.size, self.id, self.boot, self.standing, state.term, to, boot, body)
        )

    def broadcast(self, body: Body) -> None:
        for number in self.peers:
            self.send(number, body)

    def _went_through(self, start: ColdStart) -> bool:
        return start.index < self.log.base or self.log.stamp_at(start.index) == start.stamp

    def note_cold_starts(self, starts: Iterable[ColdStart]) -> None:
        if (kept := tuple(starts)[-_COLD_STARTS_REMEMBERED:]) != self.state.cold_starts:
            self.save(cold_starts=kept)

    def write(self, first: int, records: list[Record]) -> None:
        cuts = first <= self.log.last
        if new := [ColdStart(index, each.stamp) for index, each in enumerate(records, first) if each.kind == "cold"]:
            self.note_cold_starts([*self.state.cold_starts, *new])
        self.log.write(first, records)
        if cuts:
            self.note_cold_starts(filter(self._went_through, self.state.cold_starts))
        for index, record in enumerate(records, first):
            if record.ref:
                self.pool.written(index, record.ref, record.data, self.now)
            elif record.kind == "member" and leases.is_list(record.data):
                self.listed_by, self.last_list = None, bytes(record.data)

    def save(self, then: Callable[[], None] = lambda: None, **changes: Any) -> None:
        def saved(_: None) -> None:
            self.saving -= 1
            then()

        self.state = replace(self.state, **changes)
        self.saving += 1
        self.jobs.submit(Save(self.state), saved)

    def configure(self, configuration: Configuration) -> None:
        self.configuration = configuration
        self.peers = {number: self.peers.get(number) or Peer() for number in configuration.numbers if number != self.id}
        self.save(lambda: self._record(configuration), changed=configuration)

    def _record(self, configuration: Configuration) -> None:
        def recorded(_: None) -> None:
            self.recorded = configuration.version
            self.broadcast(self.hello())

        self.outside.submit(SaveOutside(configuration), recorded)

    def rejoin_if_reached(self, index: int) -> None:
        """`index` holds this boot's rejoin entry, so the log up to it has all that earlier boots promised."""

        def rejoined() -> None:
            self.standing = Standing.CURRENT

        if not self._rejoined and 0 < index <= min(self.commit, self.log.synced):
            self._rejoined = True
            if self.state.empty or self.state.is_restored:
                self.save(rejoined, empty=False, restored_over=UNSET)
            else:
                rejoined()

    def resume_if_needed(self) -> None:
        """An intact replica goes on as if it had only paused, if those that stayed up cannot readmit it.

        Where a cold start is possible, or nobody stayed up, that decides instead. See journal/resuming.md.
        """
        if self.current or not self.is_intact or self.now < self.last_boot_seen_at + self.tuning.resume_after:
            return
        present = self.present()
        writing = {number: present[number] for number in present.keys() - set(self.stuck())}
        can_go_on = self.warm(writing) if self.warm(present) else self.cold_quorum(present, self.overridden())
        if Standing.CURRENT in writing.values() and not (can_go_on or self.rolled_back([self.id])):
            self.standing = Standing.CURRENT

    def hello(self) -> Hello:
        caught = [peer.boot for peer in self.peers.values() if peer.rolled_back]
        kept = min(self.commit, self.log.synced)
        override = self.clock < self.override_until
        named = self.override_named if override else []
        return Hello(
            self.log.position,
            self.found,
            kept,
            caught,
            override,
            self.disk_trouble,
            named,
            self.was_slow,
            self.pull_rate,
            self.has_quorum,
            [number for number in self.peers if not self.hears(number)],
            self.unix_time,
            self.state.overrides,
            self.store_works,
            self.override_gives_up if override else (),
            self.configuration.version,
            self.recorded,
            self.clock,
            self.state.is_restored,
            self.lineage.cold_starts,
            {peer.boot: peer.hello.clock for peer in self.peers.values() if peer.hello},
            self.round_trip_s(),
        )

    def round_trip_s(self) -> float:
        """Returns how long the voters that it needs for a majority take to answer, or 0 if too few are heard."""
        voting = self.configuration.voting
        times = sorted(peer.round_trip_s for n, peer in self.peers.items() if n in voting and self.hears(n))
        needed = quorum.majority(len(voting)) - (self.id in voting)
        return times[needed - 1] if 0 < needed <= len(times) else 0

    def present(self) -> dict[int, Standing]:
        """This replica, and the voters that it has heard lately."""
        voting = self.configuration.voting
        return self.standings([*(n for n in self.peers if n in voting and self.hears(n)), self.id])

    def in_touch(self) -> list[int]:
        """Those whose logs count in a recovery. Without a running quorum, so do the logs of spares and learners."""
        present = self.present()
        return list(present) if self.warm(present) else [*filter(self.hears, self.peers), self.id]

    def standings(self, numbers: Iterable[int]) -> dict[int, Standing]:
        return {number: self.standing if number == self.id else self.peers[number].standing for number in numbers}

    def hears(self, number: int, within: float | None = None) -> bool:
        return self.peers[number].heard_at > self.now - (within or self.tuning.silence)

    def quick_peers(self) -> list[int]:
        """The voters that are heard, have rejoined, and have not been slow lately."""
        heard = {n: self.peers[n] for n, its in self.present().items() if n != self.id and its is Standing.CURRENT}
        return [number for number, peer in heard.items() if not (peer.hello and peer.hello.slow)]

    def stuck(self) -> list[int]:
        """The peers that are present, and cannot write."""
        return [n for n in self.present() if n != self.id and (hello := self.peers[n].hello) and hello.disk_trouble]

    def with_working_stores(self) -> set[int]:
        """Of those that are heard."""
        told = {n for n, peer in self.peers.items() if self.hears(n) and peer.hello and peer.hello.store_works}
        return told | {self.id} if self.store_works else told

    def hellos(self) -> list[Hello]:
        return [hello for number in self.present() if number != self.id and (hello := self.peers[number].hello)]

    def overridden(self) -> bool:
        return self.clock < self.override_until or any(hello.override for hello in self.hellos())

    def override_among(self) -> set[int]:
        """The replicas whose entries an override must keep. One that it named stays here if it falls silent."""
        return set(self.in_touch()).union(*(hello.named for hello in [self.hello(), *self.hellos()]))

    def rolled_back(self, members: Collection[int]) -> list[int]:
        caught = {boot for hello in [self.hello(), *self.hellos()] for boot in hello.rolled_back}
        boots = {number: peer.boot for number, peer in self.peers.items()} | {self.id: self.boot}
        return [number for number in members if boots.get(number) in caught]

    def warm(self, members: Mapping[int, Standing]) -> bool:
        halves = self.configuration.halves
        return all(quorum.warm(len(half), [members[n] for n in half if n in members]) for half in halves)

    def cold_quorum(self, members: Mapping[int, Standing], override: bool) -> bool:
        if override:
            return self.configuration.is_majority(members)
        parts = ((len(half), half.intersection(members)) for half in self.configuration.halves)
        return all(quorum.cold(size, [members[n] for n in part], len(self.rolled_back(part))) for size, part in parts)
