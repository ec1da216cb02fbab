"""Gateway <-> replica. A gateway attaches to any one replica's front, and may move to another at any time.

It keeps two connections there. One carries only renewals and their answers. On the other, numbered batches go up, and
the ledger applies them once each and in order. Down comes state, not events: the first feed after `Attach` has the
standing of every connection, later ones have those that changed.
"""

import msgspec

from rollcall_v04.model.protocol.agent import (
    Blinded,
    Declined,
    Hello,
    Message,
    Order,
    Position,
    Proof,
    Report,
)

LEASE_S = 6.0  # Counted by the gateway from when it sent the renewal, and by the leader from when that arrived.


class Opened(Message, frozen=True):
    """Each Hello gets a new connection number, never reused by this gateway."""

    connection: int
    hello: Hello
    serial: str  # Of the agent's certificate, for revocation.
    # It inherits no other machine's rows. Unset only in logs from before that rule, and before `flights.ABORTED`.
    by_machine: bool = False
    timed: bool = False  # Its stays record when they began. Unset only in logs from before that.
    wary: bool = False  # Sets `Stay.wary`, `in_a_loss` and `dormant`. Likewise.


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
Doubts = tuple[tuple[float, tuple[int, ...]], ...]


class Renew(Message, frozen=True):
    """The ledger sees only those that say `logged` or `behind`. The first registers the gateway, and brings a feed."""

    gateway: str
    number: int
    seen: Position  # From the latest feed under this id. A store whose history lacks it expires the gateway.
    logged: bool = False
    # Connections for which the store must stop vouching, each with the number of the item that will say so in turn.
    behind: tuple[tuple[int, int], ...] = ()
    # Connections that have missed a ping, by the seconds after which they count as quiet if no other renewal has come.
    doubts: Doubts = ()


class Probe(Message, frozen=True):
    """Follows the batches before it through the log. Any of them that is not applied by then is lost."""

    gateway: str
    number: int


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
    quiet: bool = False  # One of `Renew.doubts` can make it so without the gateway's knowledge.
