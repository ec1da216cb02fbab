"""What a replica knows in every role: its term, its log, its standing and who else is there."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from random import Random
from typing import Any

from msgspec.structs import replace

from rollcall.core.raft import quorum
from rollcall.core.raft.disk import Jobs, Save, Stored
from rollcall.core.raft.history import History
from rollcall.core.raft.messages import Body, Envelope, Hello, Standing
from rollcall.core.raft.tuning import Tuning

NEVER = float("-inf")
_BOOTS_REMEMBERED = 4


class Diverged(Exception):
    """An override gave up entries that this replica had committed. Its log must be set aside."""


@dataclass(slots=True)
class Peer:
    boot: int = 0
    standing: Standing = Standing.EMPTY
    heard_at: float = NEVER
    hello: Hello | None = None
    kept: dict[int, int] = field(default_factory=dict)  # By boot.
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
        self.id, self.size = self.state.replica, self.state.size
        self.boot = random.getrandbits(62) + 1
        self.standing = Standing.EMPTY if self.state.empty else Standing.RESTARTED
        self.jobs = Jobs()
        self.log = History(stored, self.jobs, tuning)
        self.found = self.log.last
        self.commit = self.log.base
        self.peers = {number: Peer() for number in range(self.size) if number != self.id}
        self.outbox: list[Envelope] = []
        self.now = 0.0
        self.last_boot_seen_at = 0.0
        self.override_until = NEVER
        self.override_named: list[int] = []  # Those present when the override was given.
        self.saving = 0  # Changes of `state` that are not yet synced.
        self.installing = False  # The disk is swapping the log for a snapshot, so the log must not change.
        self.disk_trouble = ""
        self._rejoined = False

    @property
    def term(self) -> int:
        return self.state.term

    @property
    def current(self) -> bool:
        return self.standing is Standing.CURRENT

    def send(self, to: int, body: Body) -> None:
        state, boot = self.state, self.peers[to].boot
        self.outbox.append(
            Envelope(state.cluster, self.size, self.id, self.boot, self.standing, state.term, to, boot, body)
        )

    def save(self, then: Callable[[], None] = lambda: None, **changes: Any) -> None:
        def saved(_: None) -> None:
            self.saving -= 1
            then()

        self.state = replace(self.state, **changes)
        self.saving += 1
        self.jobs.submit(Save(self.state), saved)

    def rejoin_if_reached(self, index: int) -> None:
        """`index` holds this boot's rejoin entry, so the log up to it has all that earlier boots promised."""

        def rejoined() -> None:
            self.standing = Standing.CURRENT

        if not self._rejoined and 0 < index <= min(self.commit, self.log.synced):
            self._rejoined = True
            if self.state.empty:
                self.save(rejoined, empty=False)
            else:
                rejoined()

    def hello(self) -> Hello:
        caught = [peer.boot for peer in self.peers.values() if peer.rolled_back]
        kept = min(self.commit, self.log.synced)
        override = self.now < self.override_until
        named = self.override_named if override else []
        return Hello(self.log.position, self.found, kept, caught, override, self.disk_trouble, named)

    def present(self) -> dict[int, Standing]:
        """This replica, and those heard lately."""
        since = self.now - self.tuning.silence
        heard = {number: peer.standing for number, peer in self.peers.items() if peer.heard_at > since}
        return heard | {self.id: self.standing}

    def hellos(self) -> list[Hello]:
        return [hello for number in self.present() if number != self.id and (hello := self.peers[number].hello)]

    def overridden(self) -> bool:
        return self.now < self.override_until or any(hello.override for hello in self.hellos())

    def override_among(self) -> set[int]:
        """The replicas whose entries an override must keep. One that it named stays here if it falls silent."""
        return set(self.present()).union(*(hello.named for hello in [self.hello(), *self.hellos()]))

    def rolled_back(self, members: Collection[int]) -> list[int]:
        caught = {boot for hello in [self.hello(), *self.hellos()] for boot in hello.rolled_back}
        boots = {number: peer.boot for number, peer in self.peers.items()} | {self.id: self.boot}
        return [number for number in members if boots[number] in caught]

    def cold_quorum(self, members: dict[int, Standing], override: bool) -> bool:
        if override:
            return len(members) >= quorum.majority(self.size)
        return quorum.cold(self.size, members.values(), len(self.rolled_back(members)))
