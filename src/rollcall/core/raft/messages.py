"""What replicas say to each other. Any message may be lost, repeated or late.

A *stamp* is a term with 32 random bits below it. Logs are matched by stamp, so two histories that reuse a term, as
they can after an override, are never mistaken for each other. A *boot* is the random number of one run of a replica.
"""

from enum import IntEnum
from typing import Literal

import msgspec

from rollcall.protocol.log import Opaque

Kind = Literal["lead", "cold", "data", "member"]
STAMP_BITS = 32


def term_of(stamp: int) -> int:
    return stamp >> STAMP_BITS


class Standing(IntEnum):
    EMPTY = 0  # Its disk was empty or set aside, and it has not rejoined since.
    RESTARTED = 1  # Its disk may be an old copy.
    CURRENT = 2  # It has rejoined during this boot.


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stamp: int
    kind: Kind
    data: Opaque


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    index: int
    stamp: int
    size: int
    checksum: int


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


class AskVote(_Body, frozen=True):
    term: int
    trial: bool  # A pre-vote, which changes nothing at the voter.
    last: tuple[int, int]


class Vote(_Body, frozen=True):
    term: int
    trial: bool


class Beat(_Body, frozen=True):
    commit: int
    round: int  # Echoed, to confirm the leader for reads.
    rejoin_at: int  # Where this boot's rejoin entry is, or 0.
    answer: bool


class Append(_Body, frozen=True):
    attempt: int
    after: int
    after_stamp: int
    records: list[Record]
    leader_last: int


class Ack(_Body, frozen=True):
    received: int  # The log equals the leader's up to here,
    synced: int  # and is on disk up to here.
    round: int


class Reject(_Body, frozen=True):
    """The follower has `stamp` from `start` to `index`, and could not match the append."""

    attempt: int
    start: int
    index: int
    stamp: int


class Chunk(_Body, frozen=True):
    attempt: int
    snapshot: Snapshot
    offset: int
    data: bytes


class ChunkAck(_Body, frozen=True):
    attempt: int
    index: int
    written: int
    gap: bool  # Go on from `written`.


class Forward(_Body, frozen=True):
    data: Opaque
    urgent: bool


class AskRead(_Body, frozen=True):
    token: int


class ReadAt(_Body, frozen=True):
    token: int
    index: int


Body = Hello | AskVote | Vote | Beat | Append | Ack | Reject | Chunk | ChunkAck | Forward | AskRead | ReadAt
# These travel in order on a connection of their own, so that they never hold up a heartbeat or a vote.
BULK = (Append, Chunk, Forward)


class Envelope(msgspec.Struct, frozen=True, array_like=True, tag=True):
    cluster: str  # Empty until an empty disk has met a leader.
    size: int
    sender: int
    boot: int
    standing: Standing
    term: int
    to: int
    to_boot: int
    body: Body
