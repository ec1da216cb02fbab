"""Store <-> its own replica's log process, over a Unix socket. The log never looks inside an entry."""

from typing import TYPE_CHECKING, Literal

import msgspec

from rollcall.protocol.agent import Message

MAX_ENTRY_BYTES = 128 << 20

# An entry's bytes inside the log process. Decoding gives a view of the frame: a copy of a large entry would stall it.
if TYPE_CHECKING:
    Opaque = bytes | memoryview
else:
    Opaque = memoryview


class Entry(msgspec.Struct, frozen=True, array_like=True):
    index: int
    term: int
    # lead: a term's first entry; `data` is its random nonce. cold: the same, after a cold start or an override.
    # data: a proposal. member: the log's own business, which the store skips.
    kind: Literal["lead", "cold", "data", "member"]
    data: bytes


class Subscribe(Message, frozen=True):
    """The first message: send everything committed after this index."""

    after: int


class Propose(Message, frozen=True):
    """Any replica takes proposals and forwards them to the leader.

    One may be dropped without notice (no leader, a new leader, overload) or commit twice. Those from one store commit
    in order unless that happens. `urgent` ones are small, and are not shed under load.
    """

    data: Opaque
    urgent: bool = False


class AskIndex(Message, frozen=True):
    """Asks for a read index. May go unanswered, so ask again."""

    id: int


class Applied(Message, frozen=True):
    """Flow control: the log keeps only a bounded number of bytes in flight beyond this index."""

    index: int


class Compact(Message, frozen=True):
    """`path`, on the log's file system, is a synced snapshot at `index`. The log takes the file over."""

    index: int
    path: str


class Committed(Message, frozen=True):
    entries: list[Entry]  # Consecutive, and each is on a majority's disks.


class Restore(Message, frozen=True):
    """Replace all state with this snapshot, whose checksum the log has verified. Later entries follow.

    The file has exactly the bytes that a store once handed to `Compact`, and stays until `Applied` reaches `index`.
    """

    index: int
    path: str


class IndexIs(Message, frozen=True):
    """A read that began before the matching `AskIndex` is linearizable once this index is applied."""

    id: int
    index: int


class LogStatus(Message, frozen=True):
    """Sent after `Subscribe`, and whenever it changes."""

    replica: int
    role: Literal["leader", "follower", "candidate", "rejoining"]
    term: int
    leader: int | None
    serving: bool  # It has rejoined and knows a leader.
    waiting_for: str = ""  # For people: exactly what it lacks, and the override if there is one.


FromStore = Subscribe | Propose | AskIndex | Applied | Compact
ToStore = Committed | Restore | IndexIs | LogStatus
