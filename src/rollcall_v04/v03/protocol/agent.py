"""Agent <-> gateway. An agent may hold several links at once; each has its own session."""

from typing import Literal

import msgspec

from rollcall_v04.model.signed import Action, Signed
from rollcall_v04.v03.model.tables import Tables

Why = Literal["", "migrated", "deleted", "detached"]


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Position(msgspec.Struct, frozen=True, array_like=True):
    """A committed log index, with the random nonce of the term that wrote it."""

    index: int = 0
    nonce: bytes = b""


class Hello(Message, frozen=True):
    """Asks for a session. Sent again on the same link after `Reset`, blindness or lost events."""

    host: str  # Must be the name in the certificate.
    boot: str  # Random for each agent process.
    attempt: int  # Rises with every Hello of this process, on any link.
    generation: int  # The highest that it remembers; 0 with no memory.
    index: int  # Of the position that it remembers. The store must answer with the nonce.


class Outcome(msgspec.Struct, frozen=True, array_like=True):
    command: str
    done: bool  # False: it changed nothing, and never will in this session.
    reason: str = ""


class Rejection(msgspec.Struct, frozen=True, array_like=True):
    """Commands that a guard refused, from any sender, for the audit log. Like ones are counted together."""

    at: float
    sender: str
    generation: int
    action: str
    resource: str
    reason: str
    count: int = 1


class Departure(msgspec.Struct, frozen=True, array_like=True):
    why: Why
    blocks: list[bytes]
    # No report of this process with a lower `version` told of it. 0: an earlier process may have, or it does not say.
    version: int = 0


class Report(Message, frozen=True):
    """The difference between the rows with digest `base` and a scan. At most one is unacknowledged per session.

    Sequence 1 is the session's baseline: from a scan begun after `Welcome`, against the digest that it named.
    """

    session: int
    sequence: int
    base: bytes
    digest: bytes
    round: int = 0  # The highest call heard before the scan began.
    added: list[bytes] = []
    removed: list[bytes] = []
    # Oldest first: rows that left since `base` and are not back, with the cause. It has those of `removed` whose
    # cause is known, and every row that came and went (for a first report: that the machine remembers leaving).
    departures: list[Departure] = []
    outcomes: list[Outcome] = []  # Of commands that ended before the scan began.
    rejections: list[Rejection] = []
    obeys: bool = True  # False: no memory, and the generation's signature is over a day old.
    legacy: list[str] = []
    version: int | None = None  # How many changes this process knows of. 0.2.0 neither sends it nor passes it on.


class Blinded(Message, frozen=True):
    """Ends the session. The agent says Hello when it can see again."""

    reason: str


class Declined(Message, frozen=True):
    """Refuses a `Welcome`. Codes: older-generation, other-store, continuity, bad-signature."""

    session: int
    code: str
    generation: int


class Proof(Message, frozen=True):
    challenge: int


class Order(msgspec.Struct, frozen=True, array_like=True):
    """What a command asks for. Its id is the same every time it is sent, and repeating it succeeds."""

    id: str
    action: Action
    resource: str  # The VM, address or volume, as people name it.
    rows: Tables
    approval: Signed | None = None
