"""Documents that only the operator's key can make: generations, approvals and revocations."""

import re
from typing import Annotated, Literal, TypeVar

import msgspec

from rollcall_v04.model.errors import BadInput, Forbidden
from rollcall_v04.model.tables import Tables

MAX_GENERATION = 2**63 - 1
MAX_HEARD_GENERATION = 2**62  # An agent's word counts up to here, so that no agent can use up the numbers above it.

# These never replace anything, so they need no approval.
Creating = Literal["create", "bind", "export"]
# These change something live. `unplug` removes a port, `unassign` takes an address off one, and `hold` and `unhold`
# act on legacy daemons.
Changing = Literal["stop", "delete", "detach", "unplug", "unassign", "unbind", "unexport", "hold", "unhold"]
Action = Creating | Changing


class Signed(msgspec.Struct, frozen=True):
    payload: bytes  # JSON of one of the documents below. Its tag names the kind and the format version.
    signature: bytes


class Generation(msgspec.Struct, frozen=True, tag="generation/1"):
    number: Annotated[int, msgspec.Meta(ge=0, le=MAX_GENERATION)]
    store: str
    signed_at: float  # Unix time.


class Approval(msgspec.Struct, frozen=True, omit_defaults=True, tag="approval/1"):
    """Permission for one agent process to do one thing, once."""

    plan: str
    step: int
    host: str
    boot: str
    action: Changing
    resource: str
    rows: Tables  # The resource on that host as the operator saw it: `rollcall_v04.model.actions.subject`.
    generation: int
    expires_at: float  # Unix time.
    kept: Tables = {}  # Of the side of a conflict that stays. The store sends the step only while that stands.
    steps: int = 0  # How many the plan has. The store takes all or none.
    drafted: int = 0  # The plan's log position.


class Revocation(msgspec.Struct, frozen=True, tag="revocation/1"):
    """For agents, gateways and clients, which must not take a server's word on whom to refuse."""

    serials: list[str]  # As in `tls.Identity`.


def canonical_serial(text: str) -> str:
    """As in `tls.Identity`, from any of the ways in which tools print one."""
    if not (found := re.fullmatch(r"(?:0x)?([0-9a-f]+)", text.strip().lower().replace(":", ""))):
        raise BadInput(f"{text[:80]!r} is not a serial number in hexadecimal", next_step="For a file, use --cert.")
    return found[1].lstrip("0") or "0"


Document = TypeVar("Document", Generation, Approval, Revocation)


def contents(signed: Signed, kind: type[Document]) -> Document:
    """Read a document without checking who signed it."""
    try:
        return msgspec.json.decode(signed.payload, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Forbidden(f"not a valid {kind.__name__.lower()}: {error}", code="bad-signature") from error
