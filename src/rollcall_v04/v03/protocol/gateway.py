"""Gateway <-> store. A gateway attaches to any one replica's store process, and may move to another at any time.

Upwards go numbered batches, which the ledger applies once each and in order, so the gateway resends all that are not
acknowledged whenever it moves, the term changes or progress stops. Downwards goes state, not events: the first feed
after `Attach` has the standing of every connection, later ones have those that changed.
"""

import msgspec

from rollcall_v04.v03.protocol.agent import (
    Blinded,
    Declined,
    Hello,
    Message,
    Order,
    Position,
    Proof,
    Report,
)


class Opened(Message, frozen=True):
    """Each Hello gets a new connection number, never reused by this gateway."""

    connection: int
    hello: Hello
    serial: str  # Of the agent's certificate, for revocation.


class Closed(Message, frozen=True):
    connection: int


class Quiet(Message, frozen=True):
    """The agent fell silent, or spoke again, on a connection that stayed open."""

    connection: int
    quiet: bool


class Said(Message, frozen=True):
    """The gateway has validated every block of a report."""

    connection: int
    message: Report | Blinded | Declined | Proof


class Answered(Message, frozen=True):
    """Counts only for connections whose baseline is saved and whose session is older than the round."""

    round: int
    connections: list[int]


class Turned(Message, frozen=True):
    """The gateway turned something away (another host's name, a malformed report), for the audit log."""

    peer: str
    reason: str


Item = Opened | Closed | Quiet | Said | Answered | Turned


class Renew(Message, frozen=True):
    """The first one registers the gateway; send batches only once it is confirmed. Need not arrive in order."""

    gateway: str
    number: int  # From 1.
    seen: Position  # From the latest feed under this id. A store whose history lacks it expires the gateway.


class Batch(Message, frozen=True):
    gateway: str
    sequence: int  # From 1.
    items: list[Item]


class Standing(msgspec.Struct, frozen=True, array_like=True):
    connection: int
    session: int = 0  # 0: none yet. A new one may come without a new Hello, when the generation changes.
    proof: bytes = b""
    digest: bytes = b""  # Of the rows that the store holds now.
    saved: int = 0  # The last sequence saved in this session.
    round: int = 0  # The latest call to this agent in particular.
    challenge: int = 0
    orders: list[Order] = []  # Waiting for an outcome in this session.
    ended: str = ""  # Why the store has dropped this connection. Sent once: reset the agent.
    barred: bool = False  # With `ended`: its certificate is revoked, so close the link.
    heard: int | None = None  # For `Welcome`.
