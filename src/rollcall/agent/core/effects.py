"""What the agent's state machine asks its driver to do, and the time that it is told."""

import msgspec

from rollcall.agent.core.memory import Memory
from rollcall.model.protocol.agent import FromAgent, Order
from rollcall.model.signed import Action
from rollcall.model.tables import Tables


class Now(msgspec.Struct, frozen=True):
    steady: float  # Never goes back. Leases and timeouts use it.
    unix: float  # Only ages signatures and dates the audit log.


class Dial(msgspec.Struct, frozen=True):
    """Answer with `connected`, or with `dial_failed` if it fails or takes longer than `timeout_s`.

    A connection that the link still has stays in use meanwhile. Close it before you call `connected`.
    """

    link: int
    address: str
    timeout_s: float
    others: tuple[str, ...] = ()  # Any of these will do instead, if it answers first. Tell `connected` which it was.


class StopDialling(msgspec.Struct, frozen=True):
    """Give up the link's dial, and tell the state machine nothing more about it."""

    link: int


class HangUp(msgspec.Struct, frozen=True):
    """Close the link's connection, and tell the state machine nothing more about it."""

    link: int
    reason: str


class Send(msgspec.Struct, frozen=True):
    link: int
    message: FromAgent


class Save(msgspec.Struct, frozen=True):
    """Replace the state file and fsync it, then answer with `saved`. At most one is outstanding."""

    memory: Memory
    creating: str = ""  # The VM whose first create will then ask for leave. The actuator must `expect` it beforehand.


class Look(msgspec.Struct, frozen=True):
    """Scan the machine, then answer with `scanned` or `scan_failed`. At most one `Look` or `Act` is outstanding."""

    rereads: bool = False  # First call the collector's `reread`, if it has one.


class Act(msgspec.Struct, frozen=True):
    """Run the actuator, then answer with `acted`. Or answer with `called_off`."""

    action: Action
    rows: Tables


class Judged(msgspec.Struct, frozen=True):
    """The verdict on one command, for the log. It needs no answer."""

    link: int
    order: Order
    accepted: bool
    reason: str


Effect = Dial | StopDialling | HangUp | Send | Save | Look | Act | Judged
