"""What replicas say to each other. Any message may be lost, repeated or late.

A *stamp* is a term with 32 random bits below it. Logs are matched by stamp, so two histories that reuse a term, as
they can after an override, are never mistaken for each other. A *boot* is the random number of one run of a replica.
"""

from enum import IntEnum
from typing import Literal

import msgspec

from rollcall.model.protocol.log import Change, Opaque, Renewal
from rollcall.model.replicas import Members
from rollcall.replica.log.core.configuration import Configuration, Version
from rollcall.replica.log.core.quorum import Standing as Standing

Kind = Literal["lead", "cold", "data", "member"]
NO_STORE = -1
STAMP_BITS = 32


def term_of(stamp: int) -> int:
    return stamp >> STAMP_BITS


class Ref(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Names a payload. The digest covers all but the head."""

    digest: bytes
    size: int
    head: bytes


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stamp: int
    kind: Kind
    data: Opaque  # In an `Append` it may be empty, with `ref` in its place. In a log it is always whole.
    ref: Ref | None = None


class Holding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    digest: bytes
    size: int
    offered: bool = False  # The sender is proposing it.
    turn: int | None = None
    crowded: bool = False  # The sender proposes so much of the bulk that the others should wait for that replica.


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    index: int
    stamp: int
    size: int
    checksum: int


class Override(msgspec.Struct, frozen=True, array_like=True):
    stamp: int  # Of the term that it began.
    clocks: dict[int, float]  # The replicas that took part, each with its own Unix time.
    empty: tuple[int, ...]  # Those of them that had lost their disks.
    gave_up: tuple[int, ...] = ()  # The stamps of the rival overrides that its operator chose to give up.
    is_a_restore: bool = False  # It was the cold start after a snapshot was restored.


class ColdStart(msgspec.Struct, frozen=True, array_like=True):
    index: int  # Of its entry. 0 for one of a log that a restored snapshot replaced.
    stamp: int


class Lineage(msgspec.Struct, frozen=True, array_like=True):
    """Where a log ends, and the overrides and cold starts that it went through."""

    last: tuple[int, int]
    overrides: tuple[Override, ...]
    cold_starts: tuple[int, ...] = ()  # The stamps of the last few, oldest first.


class _Body(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Hello(_Body, frozen=True):
    """Everyone tells everyone, with each heartbeat."""

    last: tuple[int, int]  # Stamp and index.
    found: int  # The last index on its disk when it started.
    kept: int  # Committed and synced there. A later boot that finds less was rolled back.
    rolled_back: list[int]  # Boots that the sender has caught that way.
    override: bool
    disk_trouble: str
    named: list[int] = []  # The replicas among which the sender's override promised to choose.
    slow: bool = False  # It was slow lately.
    pull_rate: float = 0  # How fast payloads have lately come to it while it waited for some, in bytes a second.
    has_quorum: bool = False  # It has rejoined, and hears a leader that has committed in its term.
    unheard: list[int] = []  # The replicas that it does not hear.
    unix_time: float = 0
    overrides: tuple[Override, ...] = ()  # As in `State`, here and below.
    store_works: bool = False  # Its store has caught up since it started, and does not hang.
    gives_up: tuple[Lineage, ...] = ()  # The logs that the sender's override was told to set aside.
    configured: Version = (0, 0)  # Of its configuration,
    recorded: Version = (0, 0)  # and of the last one that it has saved.
    clock: float = float("-inf")  # Its steady one.
    is_restored: bool = False  # And it has not rejoined since, so its overrides may lack that restore.
    cold_starts: tuple[int, ...] = ()  # As in `Lineage`.
    echoes: dict[int, float] = {}  # By boot: the `clock` in the last `Hello` that the sender has from it.
    round_trip_s: float = 0  # Until a majority of the voters has answered it.

    @property
    def lineage(self) -> Lineage:
        return Lineage(self.last, self.overrides, self.cold_starts)


class Configure(_Body, frozen=True):
    """To any replica that is not known to have it. It is the one message that counts from a stranger."""

    configuration: Configuration
    overrides: tuple[Override, ...]
    is_restored: bool = False  # The sender is back at a snapshot, and has met no leader since it started.


class AskChange(_Body, frozen=True):
    token: int
    change: Change


class Changed(_Body, frozen=True):
    token: int
    members: Members
    refusal: str


class Rehearse(_Body, frozen=True):
    """Could you save a configuration?"""

    token: tuple[int, int]


class Rehearsed(_Body, frozen=True):
    token: tuple[int, int]
    trouble: str  # Empty if it could.


class AskVote(_Body, frozen=True):
    term: int
    trial: bool  # A pre-vote, which changes nothing at the voter.
    last: tuple[int, int]
    overrides: tuple[Override, ...] = ()
    configured: Version = (0, 0)
    cold_starts: tuple[int, ...] = ()


class Vote(_Body, frozen=True):
    """Sent at once, and again when it is on the disk."""

    term: int
    trial: bool
    saved: bool = True


class Beat(_Body, frozen=True):
    commit: int
    round: int  # Echoed, to confirm the leader for reads.
    rejoin_at: int  # Where this boot's rejoin entry is, or 0.
    answer: bool
    released: int = 0
    overrides: tuple[Override, ...] = ()
    configured: Version = (0, 0)
    cold_starts: tuple[ColdStart, ...] | None = None  # 0.5.0 sends none.


class Append(_Body, frozen=True):
    attempt: int
    after: int
    after_stamp: int
    records: list[Record]
    leader_last: int


class StoreProgress(msgspec.Struct, frozen=True, array_like=True):
    """As in `Applied`."""

    applied: int = NO_STORE
    ready: int = 0
    busy_s: float = 0.0  # So far. Waiting for its index counts, and waiting for a release does not.


class Ack(_Body, frozen=True):
    received: int  # The log equals the leader's up to here,
    synced: int  # and is on disk up to here.
    round: int
    store: StoreProgress = StoreProgress()


class Reject(_Body, frozen=True):
    """The follower has `stamp` from `start` to `index`, and could not match the append."""

    attempt: int
    start: int
    index: int
    stamp: int
    commit: int = 0  # The logs agree up to here, unless an override parted them. The follower must find out which.


class Chunk(_Body, frozen=True):
    attempt: int
    snapshot: Snapshot
    offset: int
    data: Opaque


class ChunkAck(_Body, frozen=True):
    attempt: int
    index: int
    written: int
    gap: bool  # Go on from `written`.


class Forward(_Body, frozen=True):
    data: Opaque  # Empty if there is a `ref`.
    urgent: bool
    stream: str = ""
    ref: Ref | None = None


class Resign(_Body, frozen=True):
    """The leader has stopped leading, so nobody need wait for its silence."""


class Have(_Body, frozen=True):
    holdings: list[Holding]


class Want(_Body, frozen=True):
    number: int
    digests: list[bytes]


class Payload(_Body, frozen=True):
    digest: bytes
    data: Opaque


class Served(_Body, frozen=True):
    """Nothing more will come for any `Want` up to this one."""

    number: int
    lacking: list[bytes]


class AskRead(_Body, frozen=True):
    token: int
    renewal: Renewal | None = None


class ReadAt(_Body, frozen=True):
    token: int
    index: int
    lease: tuple[bytes, int, bool, float] | None = None  # For a renewal: the rest of `LeaseRenewed`.


Spreading = Have | Want | Payload | Served
Replicating = Beat | Append | Ack | Reject | Chunk | ChunkAck | Forward
Changing = Configure | AskChange | Changed | Rehearse | Rehearsed
Body = Hello | AskVote | Vote | Resign | AskRead | ReadAt | Replicating | Spreading | Changing


class Lane(IntEnum):
    """Each has a connection of its own, keeps its messages in order, and holds up no other."""

    CONTROL = 0
    ENTRIES = 1
    PAYLOADS = 2


_LANES = dict.fromkeys([Append, Chunk, Forward], Lane.ENTRIES) | dict.fromkeys([Payload, Served], Lane.PAYLOADS)


def lane_of(body: Body) -> Lane:
    return _LANES.get(type(body), Lane.CONTROL)


class Envelope(msgspec.Struct, frozen=True, array_like=True, tag=True):
    cluster: str  # Empty until an empty disk has met a leader.
    size: int  # As in `State`.
    sender: int
    boot: int
    standing: Standing
    term: int
    to: int
    to_boot: int
    body: Body
