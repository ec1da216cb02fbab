"""What the ledger finds in the log. Format 1 is a version byte, then MessagePack of (time, entry).

Any entry may commit twice or late, so each is harmless when repeated and checks its own conditions when applied.
"""

from typing import Literal

import msgspec
from msgspec.structs import replace

from rollcall_v04.v03.ledger.state import FIRST_RULES, RULES
from rollcall_v04.v03.model.requests import Decision, Provision, Rebuild
from rollcall_v04.v03.model.views import Problem
from rollcall_v04.v03.protocol.agent import Message
from rollcall_v04.v03.protocol.gateway import Batch, Renew, Turned

FORMAT = b"\x01"
UPGRADED, ALL_UPGRADED = -1, -2


class Begin(Message, frozen=True):
    id: str
    who: str
    order: Rebuild
    rules: int = FIRST_RULES  # Its writer's, which `encode` fills in. Versions before 0.3.0 skip it.


class BackupPart(Message, frozen=True):
    backup: str
    number: int
    block: bytes


class WaitingPart(BackupPart, frozen=True):
    """It waits for `AdmitBackup`. Versions before 0.3.0 logged a `BackupPart`, which counts at once."""


class Decide(Message, frozen=True):
    who: str
    decision: Decision


class Ask(Message, frozen=True):
    request: Provision


class ByClient(Message, frozen=True):
    """Void if the certificate is revoked by now. The replica that took the request may not have known yet."""

    serial: str
    id: str  # What the client waits for.
    entry: Begin | BackupPart | WaitingPart | Decide | Ask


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


class CallRound(Message, frozen=True):
    hosts: list[str] | None  # None: everyone. The round's number is this entry's index.


class Expire(Message, frozen=True):
    gateway: str
    renewed: int  # Void if the gateway has renewed since.


class Warm(Message, frozen=True):
    """With `UPGRADED` as its generation, it only says that a replica has the present rules, and with `ALL_UPGRADED`
    that they now apply. Versions before 0.3.0 pass over that, where an entry of a new kind would stop them."""

    generation: int
    replica: int = 0


class Withdraw(Message, frozen=True):
    generation: int
    subnet: str
    trust: Literal["registrar", "reach"]
    evidence: str


class Forget(Message, frozen=True):
    before: int


class Pace(Message, frozen=True):
    """From now on, first reports wait for `Admit`."""


class AdmitBackup(Message, frozen=True):
    pass


class Admit(Message, frozen=True):
    through: int  # A ticket of the lobby.


Planned = Admit | AdmitBackup | Reserve | Refuse | CallRound | Expire | Warm | Withdraw | Forget
Written = Begin | BackupPart | WaitingPart | Decide | Ask
Entry = Written | ByClient | Renew | Batch | Turned | Pace | Planned

_decoder = msgspec.msgpack.Decoder(tuple[float, Entry])


def _with_rules(entry: Entry) -> Entry:
    if isinstance(entry, ByClient):
        return replace(entry, entry=_with_rules(entry.entry))
    return replace(entry, rules=RULES) if isinstance(entry, Begin) else entry


def decode(data: bytes) -> tuple[float, Entry]:
    if data[:1] != FORMAT:
        raise ValueError(f"the log holds an entry of format {data[:1].hex()}, written by a later version")
    return _decoder.decode(memoryview(data)[1:])
