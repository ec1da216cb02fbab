"""Gateway <-> replica. A gateway attaches to any one replica's front, and may move to another at any time.

It keeps two connections there. One carries only renewals and their answers. On the other, numbered batches go up, and
the ledger applies them once each and in order. Down comes state, not events: the first feed after `Attach` has the
standing of every connection, later ones have those that changed.
"""

import msgspec

from rollcall.model.protocol.agent import (
    Blinded,
    ChallengeReply,
    Declined,
    Held,
    Hello,
    Message,
    Order,
    Position,
    Prolonged,
    Report,
    Revoking,
)
from rollcall.model.protocol.log import Dates
from rollcall.model.signed import Signed
from rollcall.model.views import Expiry

LEASE_S = 6.0  # Counted by the gateway from when it sent the renewal, and by the leader from when that arrived.
RENEW_EVERY_S = 1.0
STALE_AFTER_S = 9.7  # A host whose date is this old reads unreachable. The rest of 10 s is for clocks' rates.
EVERY_CONNECTION = 0  # Among dates: no connection is older, unless it is named.
MAX_FRAME_BYTES = 128 << 20
STORE_SOCKET = "feeds.sock"  # In the data folder, for the front.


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
    message: Report | Blinded | Declined | ChallengeReply


class Answered(Message, frozen=True):
    """Counts only for connections whose baseline is saved and whose session is older than the round."""

    round: int
    connections: list[int]


class Turned(Message, frozen=True):
    """The gateway turned something away (another host's name, a malformed report), for the audit log."""

    peer: str
    reason: str
    serial: str = ""  # Of an agent's certificate, if its link was closed.


Item = Opened | Closed | Quiet | Said | Answered | Turned


class Attach(Message, frozen=True):
    gateway: str  # Random. A gateway whose lease has expired starts again under a new one.
    after: int  # The index of the latest feed under this id. The store sends none until it has applied that far.


class Expiring(Message, frozen=True):
    """Every few seconds: the agent's certificate that ends first. The front adds the gateway's. It is not logged."""

    certificates: list[Expiry]


class Certify(Message, frozen=True):
    """Asks to renew the certificate that an agent showed in its handshake. A refusal gets no answer."""

    peer: int
    certificate: bytes  # In DER.


class Certified(Message, frozen=True):
    peer: int
    prolonged: Prolonged


class Renew(Message, frozen=True):
    """The ledger sees only those that say `logged`. The first registers the gateway, and brings a feed."""

    gateway: str
    number: int
    seen: Position  # From the latest feed under this id. A store whose history lacks it expires the gateway.
    logged: bool = False
    dates: Dates = ()  # By the clock of the leader
    nonce: bytes = b""  # that last confirmed one.


class Probe(Message, frozen=True):
    """Follows the batches before it through the log. Any of them that is not applied by then is lost."""

    gateway: str
    number: int


class Batch(Message, frozen=True):
    gateway: str
    sequence: int  # From 1.
    items: list[Item]


class Fetch(Message, frozen=True):
    """Passes on a `Recall`. Not logged, so ask again after moving."""

    connection: int
    session: int


class Standing(msgspec.Struct, frozen=True, array_like=True):
    connection: int
    session: int = 0  # 0: none yet. A new one may come without a new Hello, when the generation changes.
    nonce: bytes = b""
    digest: bytes = b""  # Of the rows that the store holds now.
    saved: int = 0  # The last sequence saved in this session.
    round: int = 0  # The latest call to this agent in particular.
    challenge: int = 0
    orders: list[Order] = []  # Waiting for an outcome in this session.
    ended: str = ""  # Why the store has dropped this connection. Sent once: reset the agent.
    barred: bool = False  # With `ended`: its certificate is revoked, so close the link.
    heard: int | None = None  # For `Welcome`.
    quiet: bool = False  # A date that grows too old can make it so without the gateway's knowledge.
    notes: dict[str, str] = {}  # For `Keep`.
    warrant: Signed | None = None  # For `Ping`.


class Feed(Message, frozen=True):
    gateway: str
    position: Position
    term: int
    generation: Signed | None
    probed: int  # The highest probe applied.
    sequence: int  # The last batch applied.
    round: int  # The latest call to everyone. It counts for sessions older than itself.
    standings: list[Standing]
    whole: bool = False  # A connection opened by batch `sequence` or earlier that it does not list has ended.
    expired: bool = False  # Reset every agent and start again under a new id.
    gateways: int = 0  # How many hold a lease, and so share the store's time.
    secret: bytes = b""  # For receipts. No agent may learn it.
    sync_from: int = 0  # Agents sync a position from this index on before they answer a call.
    reread: int = 0  # For `Call.reread`.


class Fetched(Message, frozen=True):
    connection: int
    held: Held


class Renewed(Message, frozen=True):
    """A quorum has confirmed the leader that took this renewal."""

    number: int
    position: Position  # Committed.
    since: int  # No entry of that term after this index has ended the lease.
    slow: bool = False  # This replica is far behind the others.
    taken: int = 0  # The last of this gateway's batches that has reached the front.
    clock: float = 0.0  # The leader's.


class Pending(Message, frozen=True):
    """An earlier renewal is still unconfirmed, though this replica hears its leader: the network is congested."""


class NoQuorum(Message, frozen=True):
    """This replica has no leader, or is not serving: try another if that lasts."""


class Watch(Message, frozen=True):
    """From a front to its store: say which certificates are revoked, now and whenever that changes."""


class Revoked(Message, frozen=True):
    serials: list[str]


FromGateway = Attach | Renew | Batch | Probe | Fetch | Expiring | Certify
ToGateway = Feed | Fetched | Renewed | Pending | NoQuorum | Revoking | Certified
ToStore = Attach | Fetch | Expiring | Certify
FromFront = ToStore | Watch
