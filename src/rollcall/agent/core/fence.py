"""The first two guards, epoch and continuity: whom the agent may obey, given what it remembers."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from rollcall.agent.core.effects import Now
from rollcall.agent.core.freshness import Freshness
from rollcall.agent.core.memory import MAX_PERMITS, Memory
from rollcall.model.errors import Forbidden
from rollcall.model.protocol.agent import MAX_NOTES, Declined, Position, Welcome
from rollcall.model.signed import (
    FRESH_FOR_S,
    MAX_HEARD_GENERATION,
    Generation,
    Signed,
    contents,
    past_generation,
    sign,
    verify,
)


class Trust(Enum):
    OBEY = auto()
    UNPROVEN = auto()  # No memory, and an old signature: it may be a zombie's. Report only.
    OBSERVER = auto()  # The store asks for no obedience. Report only.


@dataclass(frozen=True, slots=True)
class Admit:
    trust: Trust
    generation: int = 0
    store: str = ""
    is_astray: bool = False  # An observer, and not the store that the agent remembers.


@dataclass(frozen=True, slots=True)
class Decline:
    code: str


@dataclass(frozen=True, slots=True)
class AskAgain:
    """The memory has moved on since the Hello, so the answer proves too little. That is no fault of the store's."""


class Fence:
    def __init__(self, memory: Memory | None, operator: Ed25519PublicKey) -> None:
        self.memory = memory
        self.revision = 0  # Counts changes of `memory`.
        self.synced = 0  # The revision on disk,
        self.synced_notes = dict(memory.notes) if memory else {}  # and its notes.
        self._generation_revision = 0
        self._latest_session = 0  # Of the remembered generation.
        self.operator = operator
        self._ended: Sequence[Ed25519PublicKey] = ()
        self.later_keys: Sequence[Ed25519PublicKey] = ()  # Of this site. They are a reason to refuse, never to obey.
        self._recalled: list[Signed] = []
        self._from_kernel: list[Signed] = []  # Of this site. This host has checked them, maybe with a later key.
        self._floor = Generation(0, "", 0)
        self._signed_floor: Signed | None = None
        self.freshness = Freshness()

    def recall(self, signed: Signed | None) -> None:
        """A generation that this agent has obeyed, though its memory may be lost or older."""
        if signed and signed not in self._recalled:
            self._recalled.append(signed)
        floor = past_generation(signed, self.operator, self._ended)
        if signed and not floor and signed in self._from_kernel:
            said = contents(signed, Generation)
            floor = replace(said, number=min(said.number, MAX_HEARD_GENERATION))
        if floor and floor.number > self.generation:
            self._floor, self._signed_floor = floor, signed

    def trust(self, operator: Ed25519PublicKey, ended: Sequence[Ed25519PublicKey]) -> None:
        """The keys say which of the generations that it has recalled count, and how far."""
        self.operator, self._ended = operator, ended
        self._floor, self._signed_floor = Generation(0, "", 0), None
        for signed in self._recalled:
            self.recall(signed)

    def recall_from_kernel(self, signed: Signed | None) -> bool:
        """The last that this host obeyed in this boot. Returns whether that is later than all it knew of.

        Another site's has a number that says nothing here, but also a date."""
        known = self.generation
        with suppress(Forbidden):
            is_ours = any(past_generation(signed, key) for key in self.later_keys)
            if (
                signed
                and (is_ours or contents(signed, Generation).store == self._store)
                and signed not in self._from_kernel
            ):
                self._from_kernel.append(signed)
        self.recall(signed)
        with suppress(Forbidden):
            known_at = contents(self._signed, Generation).signed_at if self._signed else 0.0
            if signed and (last := contents(signed, Generation)).store != self._store and last.signed_at > known_at:
                self.freshness.superseded(last.signed_at)
                self.memory = self.memory and replace(self.memory, kernel="")
                return True
        return self.generation > known

    def recall_notes(self, notes: tuple[tuple[str, str], ...]) -> None:
        """Those on disk. They count even if the memory is lost."""
        self.synced_notes = dict(notes)
        self.memory = self.memory and replace(self.memory, notes=notes)

    @property
    def generation(self) -> int:
        return max(self._floor.number, self.memory.generation if self.memory else 0)

    @property
    def _store(self) -> str:
        return self.memory.store if self.memory and self.memory.generation == self.generation else self._floor.store

    @property
    def _signed(self) -> Signed | None:
        return self.memory.signed if self.memory and self.memory.generation == self.generation else self._signed_floor

    @property
    def signed_for(self) -> str:
        """The store that last showed it a generation to obey."""
        return self._store if self._signed else ""

    @property
    def generation_synced(self) -> bool:
        return self.synced >= self._generation_revision

    def judge(self, welcome: Welcome, asked: Memory | None, unix: float) -> Admit | Decline | AskAgain:
        """`asked` is the memory at the time of the Hello that this answers."""
        memory = self.memory
        self.freshness.welcomed(welcome.attempt, is_signed=welcome.generation is not None)
        if welcome.generation is None:
            rolled_back = asked is not None and _precedes(welcome.position, asked.position)
            is_astray = asked is not None and welcome.nonce != asked.position.nonce
            return Decline("continuity") if rolled_back else Admit(Trust.OBSERVER, is_astray=is_astray)
        try:
            offered = verify(welcome.generation, Generation, self.operator)
        except Forbidden:
            return Decline("continuity" if _has_lost_history(welcome, asked) else "bad-signature")
        store = self._store
        if offered.number < self.generation:
            return Decline("continuity" if offered.store == store else "older-generation")
        if store and offered.number == self.generation and offered.store != store:
            return Decline("other-store")
        if memory is None:
            # A signature from the far future means that this clock is wrong, and then it cannot tell old from new.
            fresh = abs(unix - offered.signed_at) <= FRESH_FOR_S
            return Admit(Trust.OBEY if fresh else Trust.UNPROVEN, offered.number, offered.store)
        if offered.number == memory.generation and (objection := self._check_continuity(welcome, asked, memory)):
            return objection
        return Admit(Trust.OBEY, offered.number, offered.store)

    def declining(self, welcome: Welcome, code: str, asked: Memory | None) -> Declined:
        return Declined(welcome.session, code, self.generation, asked.position if asked else Position(), self._signed)

    def adopt(self, admit: Admit, welcome: Welcome) -> None:
        memory = self.memory
        if memory is None or admit.generation > memory.generation:
            creates, since = (
                (memory.creates, memory.creates_from) if memory and memory.store == admit.store else ((), 0)
            )
            since = min(since or welcome.session, welcome.session)  # After a rollback, sessions' numbers come again.
            kept = creates, since, welcome.generation, memory.notes if memory else tuple(self.synced_notes.items())
            kernel = memory.kernel if memory else ""
            new = Memory(admit.generation, admit.store, welcome.position, welcome.term, *kept, kernel=kernel)
            self._remember(replace(new, released_at=self.released_at))
            self._generation_revision = self.revision
        elif not memory.creates_from:
            self._remember(replace(memory, creates_from=welcome.session))
        if self.memory and self.memory.signed != welcome.generation:
            self._remember(replace(self.memory, signed=welcome.generation))
        self._latest_session = welcome.session
        self.advance(welcome.term, welcome.position)

    def vouch(self, now: Now) -> bool:
        """Whether it may act for the store that it has just adopted."""
        if (memory := self.memory) and memory.signed and memory.kernel != self.freshness.kernel:
            if not self.freshness.accepts(contents(memory.signed, Generation), memory.kernel, now):
                return False
            self._remember(replace(memory, kernel=self.freshness.kernel))
        return True

    def advance(self, term: int, position: Position) -> None:
        """Only for what was said in the session that the agent obeys."""
        if (memory := self.memory) and (term > memory.term or position.index > memory.position.index):
            latest = position if position.index > memory.position.index else memory.position
            self._remember(replace(memory, position=latest, term=max(term, memory.term)))

    @property
    def creates(self) -> dict[str, bool | None]:
        return dict(self.memory.creates) if self.memory else {}

    def note_create(self, order: str, made: bool | None) -> None:
        if self.memory:
            self._remember(replace(self.memory, creates=tuple((self.creates | {order: made}).items())))

    def forget_create(self, order: str) -> None:
        if self.memory and order in self.creates:
            self._remember(
                replace(self.memory, creates=tuple(each for each in self.memory.creates if each[0] != order))
            )

    @property
    def permits(self) -> tuple[str, ...]:
        return self.memory.permits if self.memory else ()

    def note_permits(self, marks: list[str]) -> None:
        if self.memory:
            self._remember(replace(self.memory, permits=tuple(marks[-MAX_PERMITS:])))

    @property
    def released_at(self) -> tuple[int, int]:
        """Returns the generation and log position of the last release. A generation that it forgot may have had one."""
        remembered, forgotten = self.memory.released_at if self.memory else (0, 0), (self._floor.number, 0)
        return (
            remembered if self.memory and self.memory.generation >= self._floor.number else max(remembered, forgotten)
        )

    def note_release(self) -> None:
        """Notes that the daemons may be released now, which ends every earlier warrant."""
        if self.memory:
            self._remember(replace(self.memory, released_at=(self.memory.generation, self.memory.position.index)))

    @property
    def revocable(self) -> str:
        return self.memory.revocable if self.memory else ""

    def note_revocable(self, mark: str) -> bool:
        """Returns whether that changes anything."""
        if not self.memory or mark == self.memory.revocable:
            return False
        self._remember(replace(self.memory, revocable=mark))
        return True

    def keep(self, notes: dict[str, str]) -> bool:
        """Returns whether that changes anything."""
        if not self.memory:
            return False
        kept = tuple(each for each in (dict(self.memory.notes) | notes).items() if each[1])[:MAX_NOTES]
        if is_new := kept != self.memory.notes:
            self._remember(replace(self.memory, notes=kept))
        return is_new

    def _remember(self, memory: Memory) -> None:
        self.memory = memory
        self.revision += 1

    def _check_continuity(self, welcome: Welcome, asked: Memory | None, memory: Memory) -> Decline | AskAgain | None:
        named = asked is not None and asked.generation == memory.generation
        if asked is not None and named and welcome.nonce != asked.position.nonce:
            return Decline("continuity")
        proven = asked is not None and named and asked.position == memory.position
        # One term has one leader, so a later index under the same nonce implies the earlier one.
        implied = welcome.position == memory.position or _precedes(memory.position, welcome.position)
        return None if (proven or implied) and welcome.session > self._latest_session else AskAgain()


def rehearse() -> None:
    """A process's first check of a signature sets up the libraries. Do that while nobody waits."""
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    verify(sign(Generation(0, "", 0), key), Generation, key.public_key())


def _has_lost_history(welcome: Welcome, asked: Memory | None) -> bool:
    """By its own unchecked word. A copy from before the signing key was replaced has only the old key's signature."""
    with suppress(Forbidden):
        if asked and welcome.generation and (offered := contents(welcome.generation, Generation)).store == asked.store:
            is_same = offered.number == asked.generation
            return offered.number < asked.generation or (is_same and welcome.nonce != asked.position.nonce)
    return False


def _precedes(first: Position, second: Position) -> bool:
    return bool(first.nonce) and first.nonce == second.nonce and first.index < second.index
