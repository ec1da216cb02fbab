"""What is stored of VMs and ports that may be between two hosts."""

import msgspec

from rollcall.model.protocol.agent import Hold
from rollcall.model.tables import Key
from rollcall.model.travellers import Traveller


class Held(msgspec.Struct, frozen=True, array_like=True):
    source: int
    hold: Hold
    after: int  # What went along ended after the call with this index.
    told: int  # The index of the first report that had it.


class Missing(msgspec.Struct, frozen=True, array_like=True):
    power: str  # Its last.
    host: str = ""  # What turns up here may be a second machine's twin.


class Wait(msgspec.Struct, frozen=True, array_like=True):
    """For whatever left a silent host just before it was attested or retired."""

    gap_s: float
    rack: str  # Empty: it may have stood in any.
    is_default: bool = False  # No hypervisor has said its `gap_s` yet.
    since: float | None = None  # By `clock`, its first tick after the decision.


class Moves(msgspec.Struct):
    holds: dict[Traveller, list[Held]] = {}  # Those that agents report, and no arrival has cancelled.
    missing: dict[Traveller, Missing] = {}  # Held with no time limit. See `holds.miss`.
    converted: int = 0  # What a release had in the air at this index is `missing`, and all else had arrived.
    traced: dict[str, tuple[int, int, str]] = {}  # The VMs that had a trace then, and when each had vanished.
    waits: dict[str, Wait] = {}  # By host.
    waited: int = 0  # When a wait, or a host's doubt, last ended.
    vanished: dict[str, int] = {}  # By subnet: when one of its addresses last left a host. It may be on another.
    own_exports: dict[Key, int] = {}  # By volume and client: when the provision that made it was asked for.
