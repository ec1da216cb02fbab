"""What the ledger finds in the log. Format 3 is a version byte, then MessagePack of (time, entry).

Any entry may commit twice or late, so each is harmless when repeated and checks its own conditions when applied.
"""

from typing import Literal

import msgspec

from rollcall.model.protocol.agent import Message
from rollcall.model.protocol.gateway import Batch, Probe, Renew, Turned
from rollcall.model.requests import Decision, Provision, Rebuild
from rollcall.model.signed import Signed
from rollcall.model.views import Problem
from rollcall.replica.facts.requests.state import Choice, Phase

FORMAT = b"\x03"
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
    judged_at: int = 0  # How far its replica had applied the log when it chose,
    may_be_a_repeat: bool = False  # and when it found that the request may not be refused yet.


class ByClient(Message, frozen=True):
    """Void if the certificate is revoked by now. The replica that took the request may not have known yet."""

    serial: str
    id: str  # What the client waits for.
    entry: Begin | BackupPart | Decide | Ask


class Reserve(Message, frozen=True):
    vm: str
    asked: int
    tries: int
    host: str
    ip: str


class Refuse(Message, frozen=True):
    vm: str
    asked: int
    tries: int
    problem: Problem


class Confirm(Message, frozen=True):
    """Reports have settled a job that was in doubt."""

    vm: str


class Resolve(Message, frozen=True):
    """The reports end a job that this era does not carry out. It is void if the job or the era has changed."""

    era: str
    vm: str
    asked: int
    tries: int
    phase: Phase
    host: str = ""  # Where its VM was found, if it was.
    ip: str = ""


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


class Forget(Message, frozen=True):
    before: int


class Continue(Message, frozen=True):
    """Apply one more slice of the work in hand, if there is any."""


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


Planned = Reserve | Refuse | Confirm | Resolve | Waited | CallRound | Warm | Withdraw | Overdue | Forget | Continue
Written = Begin | BackupPart | Decide | Ask
Entry = Written | ByClient | Renew | Probe | Batch | Turned | BeginReceipts | Migrated | Restored | Planned

_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(tuple[float, Entry])


def part_id(backup: str, number: int) -> str:
    return f"backup {backup} part {number}"


def encode(entry: Entry, at: float) -> bytes:
    return FORMAT + _encoder.encode((at, entry))


def decode(data: bytes) -> tuple[float, Entry]:
    if data[:1] != FORMAT:
        raise ValueError(f"the log holds an entry of format {data[:1].hex()}, which this version does not read")
    return _decoder.decode(memoryview(data)[1:])
