"""An API process <-> its own replica's store, over a Unix socket. Each frame holds all that one turn of a loop made."""

from typing import Literal

import msgspec

from rollcall.model import errors
from rollcall.model.protocol.agent import Message
from rollcall.model.requests import Ref
from rollcall.model.views import Problem, ReplicaView

SOCKET = "store.sock"
MAX_FRAME_BYTES = 1 << 31
PIECE_BYTES = 256 << 10  # A longer answer goes in pieces, so that reads can pass between them.
PIECES_AHEAD = 8
_KINDS = (errors.Revoked, errors.Forbidden, errors.BadInput, errors.Refused, errors.Unavailable, errors.RollcallError)

CATCH_UP_S = 2.0  # The longest that the API holds a handshake for its store. A client's timeouts must allow for it.


class Ask(Message, frozen=True):
    id: int
    method: str  # Of `Service`.
    arguments: bytes


class Asks(Message, frozen=True):
    reads: list[tuple[int, Ref]]  # Point reads, which share one wait for the log.
    others: list[Ask]
    taken: list[int]  # One piece of each of these answers was passed on, so another may come.
    dropped: list[int]  # Nobody waits for these any more.


# piece: more follows. end: the answer is whole with this. failed: a `Failed`, which voids any pieces before it.
Kind = Literal["piece", "end", "failed"]


class Answers(Message, frozen=True):
    """What it says of the replica is at least as new as its answers. One comes ten times a second, even if empty."""

    pid: int
    replica: ReplicaView | None  # If it changed.
    revoked: list[str]  # Serials that this link has not been told of.
    answers: list[tuple[int, Kind, bytes]]  # Each is already what the HTTP client gets.


class Failed(Message, frozen=True):
    kind: int
    problem: Problem

    @classmethod
    def of(cls, error: errors.RollcallError) -> "Failed":
        kind = next(number for number, kind in enumerate(_KINDS) if isinstance(error, kind))
        return cls(kind, Problem.of(error))

    def error(self) -> errors.RollcallError:
        return _KINDS[self.kind](**msgspec.structs.asdict(self.problem))
