"""What the ledger finds in the log. An entry is the byte of its format, then MessagePack of (time, entry).

Any entry may commit twice or late, so each is harmless when repeated and names what makes it void.
"""

from typing import Literal

import msgspec

from rollcall.model.protocol.agent import Message, Position
from rollcall.model.protocol.gateway import Batch, Probe, Renew, Turned
from rollcall.model.requests import Decision, Provision, Rebuild
from rollcall.model.signed import Signed
from rollcall.model.tables import Key
from rollcall.model.views import Sample
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.requests.state import Choice
from rollcall.replica.facts.standby import Name

FORMAT = b"\x05"
READABLE = (b"\x03", b"\x04", FORMAT)  # Each only adds fields and effects. `switches` has what else differs.
SECRET_BYTES = 16


class Begin(Message, frozen=True):
    id: str
    who: str
    order: Rebuild
    secret: bytes = b""  # Random. The store keeps the first that comes with a new generation.


class BackupPart(Message, frozen=True):
    backup: str
    number: int
    block: bytes


class Decide(Message, frozen=True):
    who: str
    decision: Decision
    secret: bytes = b""  # As in `Begin`.


class Ask(Message, frozen=True):
    request: Provision
    who: str = ""
    choice: Choice | None = None  # With it, this entry is a roll call too.
    judged_at: int = 0  # How far its replica had applied the log when it chose.
    may_be_a_repeat: bool = False  # Only up to format 4: its id has no era, and may not be refused yet.
    found: tuple[str, list[str]] | None = None  # The host and addresses of the VM that it made in another era.


class Cancel(Message, frozen=True):
    request: str
    who: str

    @property
    def id(self) -> str:
        """Returns the id that the cancel's sender waits for. No request's id has a NUL."""
        return f"cancel\0{self.request}"


class ByClient(Message, frozen=True):
    """Void if the certificate is revoked by now. The replica that took the request may not have known yet."""

    serial: str
    id: str  # What the client waits for.
    entry: Begin | BackupPart | Decide | Ask | Cancel


class Waited(Message, frozen=True):
    """Agents have had their time to vouch for the history before this cold start."""

    cold: int


class CallRound(Message, frozen=True):
    hosts: list[str] | None  # None: everyone. The round's number is this entry's index.
    for_seal: bool = False


class Warm(Message, frozen=True):
    generation: int


class Withdraw(Message, frozen=True):
    generation: int
    subnet: str
    trust: Literal["registrar", "reach"]
    evidence: str


class Overdue(Message, frozen=True):
    """See `decide.calls.laggards`."""

    sources: list[int]


class Trim(Message, frozen=True):
    table: str
    key: Key
    marks: list[int]  # See `dropped.mark`.
    is_last: bool  # The resource has no other claim.


class Trimmed(Message, frozen=True):
    """Ended rows that no verdict needed at this position."""

    at: Position
    trims: list[Trim]


class Judged(Message, frozen=True):
    """What the leader has decided, on the facts at this position. It is void if another was recorded since."""

    at: Position
    rulings: list[Ruling]


class Sampled(Message, frozen=True):
    sample: Sample
    gone: list[Name]  # Differences that are set aside, and were not there.


class BeginReceipts(Message, frozen=True):
    """For a generation that began under a release, and so without a secret."""

    secret: bytes


class Migrated(Message, frozen=True):
    """Does nothing. Being of this format, it ends the part of the log that a released version wrote."""


class Restored(Message, frozen=True):
    """Follows a snapshot that an operator restored, with what must not go back."""

    who: str
    snapshot: int = 0  # Its index. 0 in an entry that is proposed later.
    revoked: list[str] = msgspec.field(default_factory=list)
    revocations: list[Signed] = msgspec.field(default_factory=list)
    highest_generation: int = 0


Planned = Waited | CallRound | Warm | Withdraw | Overdue | Trimmed | Judged
Written = Begin | BackupPart | Decide | Ask | Cancel
Entry = Written | ByClient | Renew | Probe | Batch | Turned | BeginReceipts | Migrated | Restored | Sampled | Planned

_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(tuple[float, Entry])


def part_id(backup: str, number: int) -> str:
    return f"backup {backup} part {number}"


def encode(entry: Entry, at: float) -> bytes:
    return FORMAT + _encoder.encode((at, entry))


def decode(data: bytes) -> tuple[float, Entry]:
    if data[:1] not in READABLE:
        raise ValueError(f"the log holds an entry of format {data[:1].hex()}, which this version does not read")
    return _decoder.decode(memoryview(data)[1:])
