"""What is stored of the operator's decisions."""

from typing import Literal

import msgspec

from rollcall.model.requests import Decision, NoteRecovery, Rebuild
from rollcall.model.tables import Key
from rollcall.model.views import Decided, Problem
from rollcall.replica.facts.proofs import Proof


class Release(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An operator's last release of a subnet's reserved addresses."""

    index: int
    proof: Proof  # The last one for its reach, by then.
    round: int = 1 << 62  # The last call that those in its reach who can answer had answered.


class Chore(msgspec.Struct):
    """See `chores`."""

    kind: Literal[
        "grant",
        "seal",
        "release",
        "retire",
        "check-roster",
        "roster",
        "observed-roster",
        "rename",
        "match",
        "match-all",
    ]
    items: list[str]  # Subnets, hosts, the ids of sources, or pieces of a roster.
    next: int = 0
    done: list[str] = []  # Those on which it took effect.
    id: str = ""  # Of the decision that waits for it,
    who: str = ""
    why: str = ""
    racks: list[str] = []  # To be retired with the last slice.
    order: Rebuild | None = None  # It came with a roster, and is carried out with the last slice.
    secret: bytes = b""  # Of the decision's entry.
    observed: bool = False  # The roster is only to be looked at.

    @property
    def is_over(self) -> bool:
        return self.next >= len(self.items)


class Pending(msgspec.Struct):
    """A decision, or an order to rebuild, that the leader has yet to judge."""

    who: str
    serial: str  # Of the sender's certificate.
    secret: bytes  # Of its entry.
    decision: Decision | None = None
    order: Rebuild | None = None
    index: int = 0  # Of its entry. 0.5.0 saved none.


class Noted(msgspec.Struct):
    """The last word of `rollcall recover`, which counts only in its generation."""

    generation: int
    index: int
    at: float
    note: NoteRecovery
    repair: dict[str, bytes] = {}


class Operator(msgspec.Struct):
    """Numbers are the log positions at which a thing was said."""

    roster: bool = False  # The list of hosts is whole.
    attested: dict[str, bool] = {}  # Hosts said to be off. False once one has been heard from.
    once_attested: set[str] = set()
    barred: set[str] = set()  # Retired, and not readmitted. Should one come back, it gets no new VM.
    written_off: int = 0  # The last time that a host was attested or retired.
    sealed: dict[str, int] = {}  # Subnets of which the store is the only allocator.

    releases: dict[str, Release] = {}  # By subnet.
    released: dict[tuple[str, str], int] = {}  # Single addresses.
    spared: dict[str, set[str]] = {}  # By subnet: the addresses that something still held at its last release.
    unheard_at_release: dict[str, int] = {}  # By host: the last release that came before its first answer.
    listed_since: dict[Key, int] = {}  # Released rows of earlier backups, by subnet, address and port: when each came.
    abandoned: dict[str, int] = {}  # VMs that are not going to arrive,
    abandoned_ports: dict[str, int] = {}  # and ports that migrate with no VM.

    released_attachments: dict[tuple[str, str], int] = {}  # By volume and VM.
    volume_kinds: dict[str, Literal["single", "multi"]] = {}  # Of volumes whose node cannot tell.

    assigned: dict[str, tuple[str, str]] = {}  # By an item of the queue: who works on it, and a note.
    decided: dict[str, tuple[Decided | None, Problem | None]] = {}  # Each decision's outcome, by its id.
    decided_terms: dict[str, bytes] = {}  # A digest of its terms.
    spoken: dict[str, int] = {}  # By subject: the last decision on it, oldest first. See `lateness`.
    spoken_floor: int = 0  # Subjects before this index may have been dropped.
    chores: list[Chore] = []
    pending: dict[str, Pending] = {}  # By id, oldest first.
    leaps: dict[str, int] = {}  # How far repairs have made each counter of the database leap. It outlasts incidents.
    noted: Noted | None = None
    handed_back_at: float = 0.0  # When the last incident ended, in Unix time.

    def has_in_hand(self, id: str) -> bool:
        return id in self.pending or any(chore.id == id for chore in self.chores)
