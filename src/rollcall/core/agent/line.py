"""One link's timing: which gateway to dial, how long to wait for it, and when to ask again for a session."""

from enum import Enum, auto
from math import inf
from random import Random

from rollcall.core.agent.effects import Dial
from rollcall.core.agent.memory import Memory
from rollcall.core.agent.session import Session
from rollcall.protocol.agent import REDIAL_AFTER_S

# Refused dials are cheap for everyone, so their pause stays short. A handshake that is abandoned wastes the time of a
# gateway that may just be busy, so each one doubles the patience for the next.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 0.8
FIRST_PATIENCE_S, LONGEST_PATIENCE_S = 2.0, 16.0
LONGEST_HELLO_PAUSE_S = 2.0
FAULT_PAUSE_S, LONGEST_FAULT_PAUSE_S = 4.0, 60.0


class State(Enum):
    DOWN = auto()
    DIALLING = auto()
    UP = auto()


class Line:
    def __init__(self, number: int, addresses: list[str], random: Random, now: float) -> None:
        self.number = number
        self.addresses = random.sample(addresses, len(addresses))
        self.state = State.DOWN
        self.peer = ""
        self.spoke = False  # The gateway has said something on this connection.
        self.dial_at = now
        self.silent_at = inf
        self.hello_at = inf
        self.leave_at = inf  # When to give up on a store that was declined.
        self.attempt = 0  # Of the Hello that stands; 0 if none does.
        self.asked: Memory | None = None  # The memory that it spoke of.
        self.welcomed = 0  # The latest session offered in answer to it.
        self.session: Session | None = None
        self.acknowledged = ("", 0, 0)  # A store, its generation, and the inventory's version that it has saved.
        self.in_doubt: bytes | None = None  # The digest of a report whose session ended before it was acknowledged.
        self._random = random
        self._dials = 0
        self._up_at = inf
        self._pause_s, self._patience_s = FIRST_PAUSE_S, FIRST_PATIENCE_S
        self._hello_pause_s, self._fault_pause_s = 0.0, FAULT_PAUSE_S

    @property
    def wake_at(self) -> float:
        return min(self.dial_at, self.silent_at, self.hello_at, self.leave_at)

    def dial(self) -> Dial:
        self.state, self.dial_at = State.DIALLING, inf
        self._dials += 1
        address = self.addresses[self._dials % len(self.addresses)]
        return Dial(self.number, address, self._patience_s * self._random.uniform(1.0, 1.25))

    def up(self, peer: str, now: float) -> None:
        self.state, self.peer, self._up_at = State.UP, peer, now
        # A TLS client finishes first, so the gateway's half of the handshake may still be queued.
        self.silent_at = now + max(REDIAL_AFTER_S, self._patience_s)

    def heard(self, now: float) -> None:
        self.spoke, self.silent_at, self._patience_s = True, now + REDIAL_AFTER_S, FIRST_PATIENCE_S

    def down(self, stalled: bool, now: float) -> None:
        if self.spoke and now - self._up_at > LONGEST_PAUSE_S:
            self._pause_s = FIRST_PAUSE_S
        if stalled:
            self._patience_s = min(2 * self._patience_s, LONGEST_PATIENCE_S)
        self.dial_at = now + self._jitter(self._pause_s)
        self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)
        self.state, self.spoke, self.attempt = State.DOWN, False, 0
        self.silent_at = self.hello_at = self.leave_at = inf

    def ask_later(self, now: float, *, at_fault: bool = False) -> None:
        """The first Hello after a good session goes at once. Ones that lead nowhere slow down."""
        self.attempt = 0
        self.hello_at = now + self._jitter(FAULT_PAUSE_S if at_fault else self._hello_pause_s)
        self._hello_pause_s = min(max(2 * self._hello_pause_s, FIRST_PAUSE_S), LONGEST_HELLO_PAUSE_S)

    def declined(self, now: float) -> None:
        """The Hello stands, as the operator may yet advance that store's epoch. But another gateway may be ours."""
        self.leave_at = min(self.leave_at, now + self._jitter(self._fault_pause_s))
        self._fault_pause_s = min(2 * self._fault_pause_s, LONGEST_FAULT_PAUSE_S)

    def made_progress(self) -> None:
        self._hello_pause_s, self._fault_pause_s = 0.0, FAULT_PAUSE_S

    def _jitter(self, seconds: float) -> float:
        return seconds * self._random.uniform(0.5, 1.25)
