"""How one attempt at one replica ends."""

from dataclasses import dataclass
from typing import Any

import msgspec

from rollcall.model.errors import BadInput, Forbidden, Refused, RollcallError, Unavailable
from rollcall.model.views import Problem

SHED = 429
_ERRORS: dict[int, type[RollcallError]] = {403: Forbidden, 409: Refused, SHED: Unavailable, 503: Unavailable}


@dataclass(frozen=True, slots=True)
class Reply:
    status: int
    body: bytes
    retry_after: str = ""
    stream: Any = None  # In place of a body that is still to come.

    def error(self) -> RollcallError:
        kind = _ERRORS.get(self.status, BadInput if 400 <= self.status < 500 else RollcallError)
        try:
            found = msgspec.json.decode(self.body, type=Problem)
        except (msgspec.DecodeError, UnicodeError):
            return kind(f"HTTP {self.status}: {self.body[:200].decode(errors='replace')}")
        return kind(found.message, code=found.code, evidence=found.evidence, next_step=found.next_step)


@dataclass(frozen=True, slots=True)
class Failure:
    error: Exception
    sent: bool  # False only if the replica cannot have received the request.
