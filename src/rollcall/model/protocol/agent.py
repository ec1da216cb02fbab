"""Agent <-> gateway. An agent may hold several links at once; each has its own session."""

import hashlib
from typing import NamedTuple

import msgspec

from rollcall.model.builds import Build
from rollcall.model.machine import Why
from rollcall.model.signed import Action, Signed
from rollcall.model.tables import Tables
from rollcall.model.travellers import Travels

PING_EVERY_S = 1.0
QUIET_AFTER_S = 4.0  # A gateway that hears nothing for this long reports the agent unreachable.
REDIAL_AFTER_S = 3.0  # An agent that hears nothing for this long looks for another gateway.
LAST_RESORT_AFTER_S = 10.0  # With no server found. Then addresses that replicas have left are tried too.
SLOT_BYTES = 64 << 10  # A larger report needs a slot.
MAX_REPORT_BYTES = 96 << 20
MAX_HOLDS = 4096
EMPTY_DIGEST = b""  # The digest of no rows. Digests are opaque to everyone but the agent.
MAX_NOTES, MAX_NOTE_BYTES = 1024, 256 << 10  # See `Keep`.
AWAITS_SIGNATURE = "it was booted, enrolled or restored after the generation was signed"  # As `Report.unfit`.


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Position(msgspec.Struct, frozen=True, array_like=True):
    """A committed log index, with the random nonce of the term that wrote it."""

    index: int = 0
    nonce: bytes = b""
    receipt: bytes = b""  # Only as an agent is told it: proof that the store said so.

    @property
    def mark(self) -> bytes:
        """Tells its history without giving the nonce away, which a store must know by itself."""
        return hashlib.sha256(b"position " + self.nonce).digest()[:8]


class Hello(Message, frozen=True):
    """Asks for a session. Sent again on the same link after `Reset`, blindness or lost events."""

    host: str  # Must be the name in the certificate.
    boot: str  # Random for each agent process.
    attempt: int  # Rises with every Hello of this process, on any link.
    generation: int  # The highest that it remembers; 0 with no memory.
    index: int  # Of the position that it remembers. The store must answer with the nonce.
    place: str = ""  # Where it runs. A restart has the same, and a copy on another machine does not.
    store: str = ""  # That `generation` was signed for, if it has kept the signature.
    key: str = ""  # The `key_mark` of the operator's key that it trusts.
    unix: int = 0  # Its time of day.
    mark: bytes = b""  # Of the position that it remembers.
    keyed_at: int = 0  # When its key was put with its credentials, in ns. A copy that is put back has a later time.
    record: str = ""  # The name of its record of steps, which changes whenever that may have lost one.


class Outcome(msgspec.Struct, frozen=True, array_like=True):
    command: str
    done: bool  # False: it changed nothing, and never will in this session; unless `reason` begins with `UNCERTAIN`.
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
    destination: str = ""


class Hold(NamedTuple):
    """A VM, or a port with no VM, that has lately left or arrived."""

    table: Travels
    id: str
    migration: str = ""  # Its id, if the machine knows it.
    number: int = 0  # Tells it from the same thing's other departures in this process.


class Holding(msgspec.Struct, frozen=True, array_like=True):
    """What may be on its way from this host. Each report has all of it, and `departures` have told the rows."""

    gap_s: float = 0
    is_unsure: bool = False  # It has not watched the machine for that long, so anything may be.
    holds: list[Hold] = []
    landings: list[Hold] = []  # Arrivals that have an id, and can no longer be aborted.
    earlier: list[Hold] = []  # Landings too old to end a hold, of which the store may yet need to hear.
    gap_is_assumed: bool = False  # Nobody has said that `gap_s` is long enough.

    @property
    def arrivals(self) -> list[Hold]:
        return self.earlier + self.landings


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
    version: int | None = None  # How many changes this process knows of.
    holding: Holding = Holding()
    # A create that was sent to this session or a later one made no VM, unless its outcome is saved or in the baseline.
    creates_from: int = 0
    unfit: str = ""  # Why it cannot carry out commands, if it cannot.
    # The id of a create that it will begin once this report is saved, if any.
    intent: str = ""
    made_up: bool = False  # Its process has seen rows with ids that are made up. See `rollcall.model.made_up`.
    notes: dict[str, str] = {}  # As in `Keep`: what has changed on its disk since the session's last report.
    # By action: the rows of steps that may yet take effect, if this session has not told of them.
    pending: dict[str, list[bytes]] = {}
    queue_listed_by: str = ""  # A digest of its sources, if they have said which steps those are.
    # In a baseline, and after a break: with this, the store has been told of every row that left in so long a time.
    watched_s: float | None = None


class Answer(Message, frozen=True):
    """A scan begun after the call found exactly what the store has acknowledged."""

    session: int
    round: int


class Waiting(Message, frozen=True):
    """The machine has changed since this report, and the news must wait until that is saved."""

    session: int
    sequence: int


class Pong(Message, frozen=True):
    """Answers a ping. It may also follow a scan unasked, with a later date."""

    stamp: float  # The agent's monotonic clock.
    as_of: float | None = None  # By the clock of `Ping.sent`. Its reports so far hold every change before then.


class Blinded(Message, frozen=True):
    """Ends the session. The agent says Hello when it can see again."""

    reason: str


class Declined(Message, frozen=True):
    """Refuses a `Welcome`. Codes: older-generation, other-store, continuity, bad-signature."""

    session: int
    code: str
    generation: int
    position: Position = Position()  # That its Hello named.
    signed: Signed | None = None  # The generation that it remembers.
    unproven: bool = False  # The gateway's verdict on those two, which it passes on in their place.
    succession: Signed | None = None  # The root's latest word on the signing key that this host has seen.


class Offer(Message, frozen=True):
    session: int
    size: int


class Recall(Message, frozen=True):
    """Asks for the rows that the store holds, when the agent does not know the digest in `Welcome`."""

    session: int


class ChallengeReply(Message, frozen=True, tag="Proof"):
    challenge: int


class Welcome(Message, frozen=True):
    """Grants a session, which replaces any earlier one on this link. Sessions rise within a store."""

    attempt: int  # Of the Hello that it answers.
    session: int
    generation: Signed | None  # None: the store only observes. Report, but remember nothing and obey nothing.
    term: int
    nonce: bytes  # The store's nonce at the index that Hello named; empty if its history lacks that index.
    position: Position
    digest: bytes  # Of the rows that the store holds for this agent.
    heard: int | None = None  # The version of this process's last saved report: 0 if none, None if unknown.
    reread: int = 0  # As in `Call`, since a new session answers the calls before it.


class Ping(Message, frozen=True):
    """Sent every second or two on every link, and at once when a lease is needed."""

    session: int  # 0 if it renews nothing.
    stamp: float  # The least that the agent's clock showed when this was sent.
    lease_s: float  # Obey until `stamp + lease_s`. Never longer than what is left of the gateway's own lease.
    term: int
    position: Position
    skips_next: bool = False  # The next comes a second later than usual, which is no silence.
    crowd: int = 0  # Agents at this gateway. What they would all do at one moment, they spread over a time to match.
    sent: float | None = None  # By the gateway's clock.
    warrant: Signed | None = None  # While this host is left for later. It needs no session or lease.


class Saved(Message, frozen=True):
    session: int
    sequence: int


class Call(Message, frozen=True):
    session: int
    round: int
    position: Position | None = None  # To be synced first. An agent that cannot save answers anyway.
    reread: int = 0  # The last round that an operator called. At a new one, the agent reads again all that it keeps.


class Slot(Message, frozen=True):
    session: int


class Held(Message, frozen=True):
    session: int
    digest: bytes
    blocks: list[bytes]


class Keep(Message, frozen=True):
    """The store's notes of this host's reservations, which must outlast a restore of the store. The agent does not
    read them. Repeated until a report has them."""

    session: int
    notes: dict[str, str]  # By name. An empty one is to be dropped.


def changes_of_notes(old: dict[str, str], new: dict[str, str]) -> dict[str, str]:
    return {name: new.get(name, "") for name in old | new if old.get(name) != new.get(name)}


class Challenge(Message, frozen=True):
    """Answer with `ChallengeReply`, with or without a session: two processes that both do are clones."""

    challenge: int


class Reset(Message, frozen=True):
    """The session is over. Say Hello again; after a pause if `error` says that the agent was at fault."""

    error: str = ""


class Order(msgspec.Struct, frozen=True, array_like=True):
    """What a command asks for. Its id is the same every time it is sent, and repeating it succeeds."""

    id: str
    action: Action
    resource: str  # The VM, address or volume, as people name it.
    rows: Tables
    approval: Signed | None = None
    again: bool = False  # Of a create: an agent that has died may have begun it on this host.
    build: Build | None = None


class Command(Message, frozen=True):
    """Repeated until a report has its outcome. One refused for its epoch, session or lease gets no outcome."""

    session: int
    generation: int
    term: int
    position: Position
    order: Order


class Revoking(Message, frozen=True):
    """Signed revocations, admissions and removals: from a replica to its gateways, and on to their agents.

    Neither core sees it. A kind of document that the receiver does not know is passed over.
    """

    documents: list[Signed]


class Prolonged(Message, frozen=True):
    """This agent's certificate with a later end. Neither core sees it, nor the answer."""

    certificate: bytes  # In DER,
    issuer: bytes  # as is the agents' authority's.
    expires_at: float


class Kept(Message, frozen=True):
    """That certificate is on its disk."""


FromAgent = Hello | Report | Answer | Waiting | Pong | Blinded | Declined | Offer | Recall | ChallengeReply
ToAgent = Welcome | Ping | Saved | Call | Slot | Held | Keep | Challenge | Reset | Command
FromAgentLink = FromAgent | Kept
ToAgentLink = ToAgent | Revoking | Prolonged
