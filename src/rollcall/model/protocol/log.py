"""A replica's processes <-> its log process, over a Unix socket. The log never looks inside an entry.

The store subscribes. Any number of others join: they may propose and ask for read indexes, and get no entries.
"""

from typing import TYPE_CHECKING, Literal

import msgspec

from rollcall.model.protocol.agent import Message
from rollcall.model.replicas import Members
from rollcall.model.signed import Signed

MAX_ENTRY_BYTES = 128 << 20
HEAD_BYTES = 16  # Large proposals that differ only this near their start, as retries do, cross the network once.

# An entry's bytes inside the log process. Decoding gives a view of the frame: a copy of a large entry would stall it.
if TYPE_CHECKING:
    Opaque = bytes | memoryview
else:
    Opaque = memoryview

# Connections, by a time before which every change on their hosts is committed.
Dates = tuple[tuple[float, tuple[int, ...]], ...]


class Entry(msgspec.Struct, frozen=True, array_like=True):
    index: int
    term: int
    # lead: a term's first entry; `data` is its random nonce. cold: the same, after a cold start or an override.
    # data: a proposal. member: the log's own business, and the lists of `rollcall.model.protocol.leases`.
    kind: Literal["lead", "cold", "data", "member"]
    data: bytes  # In the store, that of a proposal may be a view.


OVERRIDDEN = b"override:"  # An override's cold entry has this before its nonce. 0.6.0 and earlier wrote none.


class Subscribe(Message, frozen=True):
    """The first message: send everything committed after this index, and say when each is released."""

    after: int


class Join(Message, frozen=True):
    """The first message of any process but the store."""


class Propose(Message, frozen=True):
    """Any replica takes proposals and forwards them to the leader.

    One may be dropped without notice (no leader, a new leader, overload) or commit twice. Those of one link and
    `stream` commit in order unless that happens. A small one waits for no large one of another stream. `urgent` ones
    are small, and are not shed under load.
    """

    data: Opaque
    urgent: bool = False
    stream: str = ""


class AskIndex(Message, frozen=True):
    """Asks for a read index. May go unanswered, so ask again."""

    id: int


class Renewal(msgspec.Struct, frozen=True, array_like=True):
    name: str
    at: float  # Unix time.
    data: bytes  # A small entry, if any, for the leader to add as it counts the renewal.
    number: int  # Rises from 1, in the order in which the holder sent them.
    dates: Dates = ()  # By the clock of the leader
    nonce: bytes = b""  # whose term has this nonce. Any other passes over them.


class RenewLease(Message, frozen=True):
    """May go unanswered, so ask again."""

    id: int
    renewal: Renewal


class Change(msgspec.Struct, frozen=True, array_like=True):
    """The log takes these on trust. Whoever passes them on has checked the signatures."""

    admissions: tuple[Signed, ...] = ()
    removals: tuple[Signed, ...] = ()
    zones: dict[int, str] = {}
    after: int = 0  # As in `ChangeMembers`.
    who: str = ""

    @property
    def only_asks(self) -> bool:
        return not (self.admissions or self.removals or self.zones)


class AskMembers(Message, frozen=True):
    """With a change, the leader answers once a quorum has saved it. That may go unanswered, so ask again."""

    id: int
    change: Change | None = None


class Applied(Message, frozen=True):
    """Flow control: the log keeps only a bounded number of bytes in flight beyond this index."""

    index: int
    ready: int = 0  # The store could soon have applied this far, and asks for no more bulk to be released. 0: any.


class Compact(Message, frozen=True):
    """`path`, on the log's file system, is a synced snapshot at `index`. The log takes the file over."""

    index: int
    path: str


class Echo(Message, frozen=True):
    """Sent straight back, to show that the log process runs."""


class Committed(Message, frozen=True):
    entries: list[Entry]  # Consecutive, and each is on a majority's disks.


class Released(Message, frozen=True):
    """Entries up to here may be applied. A read index may go no further, so a store must show no later one."""

    index: int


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


class LeaseRenewed(Message, frozen=True):
    id: int
    index: int  # Committed,
    nonce: bytes  # in the term whose first entry is this.
    since: int  # No entry of that term after this index has ended the lease.
    slow: bool  # This replica's store is far behind the others'.
    clock: float = 0.0  # The leader's.


class MembersAre(Message, frozen=True):
    id: int
    members: Members
    refusal: str = ""


class Presence(Message, frozen=True):
    """The voters, as one of them hears them."""

    replicas: int = 0
    silent: tuple[int, ...] = ()
    unready: tuple[int, ...] = ()  # Heard, but rejoining, unable to write or without a working store.
    can_fail: int = 0  # How many of the rest can go with a quorum and a working store left.
    change_waits_for: str = ""  # While the members are being changed.
    troubles: tuple[str, ...] = ()  # For people: refused links, wrong clocks, missing spares and crowded zones.


class LogStatus(Message, frozen=True):
    """Sent after `Subscribe` or `Join`, and whenever it changes."""

    replica: int
    role: Literal["leader", "follower", "candidate", "rejoining"]
    term: int
    leader: int | None
    serving: bool  # It has rejoined and knows a leader.
    waiting_for: str = ""  # For people: exactly what it lacks, and the override if there is one.
    presence: Presence = Presence()
    slow: bool = False  # Its link or its disk keeps it far behind the others. Work is better sent to them.


FromStore = Subscribe | Join | Propose | AskIndex | RenewLease | AskMembers | Applied | Compact | Echo
ToStore = Committed | Released | Restore | IndexIs | LogStatus | Echo
ToClient = IndexIs | LeaseRenewed | MembersAre | LogStatus
