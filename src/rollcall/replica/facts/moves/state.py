"""What is stored of where VMs and ports have been."""

import msgspec

from rollcall.model.tables import Key


class Stay(msgspec.Struct, array_like=True, gc=False):
    """A time that a VM, or a port with no VM, has spent on one host."""

    host: str
    seen: bool = False  # The host saw it begin.
    aliases: tuple[str, ...] = ()
    came_by: str = ""  # A migration's id.
    landed: bool = False  # It was more than `migrating-in`,
    ran: bool = False  # and more than a stopped definition.
    left: int = 0  # The index of the report that told of its end; 0 while it goes on.
    after: int = 0  # It left after the call with this index.
    why: str = ""
    left_by: str = ""
    destination: str = ""
    came: int = 0  # The report with this index showed that it had come, or had been started. 0: not recorded.
    came_after: int = 0  # That was after the call with this index. If it ended midway: its migration began after it.
    in_a_loss: bool = False  # A lost history may have been told of a migration. After a restore, it ended midway.
    dormant: bool = False  # Since `migrating-in` it has only been `stopped`, as an aborted migration's copy may be.


class Itinerary(msgspec.Struct, array_like=True):
    stays: list[Stay] = []  # Each host's are in order.
    marks: list[str] = []  # Of the passages that they come from, so that a repeat does not count twice.


class Moves(msgspec.Struct):
    itineraries: dict[str, dict[str, Itinerary]] = msgspec.field(default_factory=lambda: {"vms": {}, "ports": {}})
    bygone: dict[tuple[str, str], None] = {}  # Itineraries whose rows history has dropped, oldest first.
    vanished: dict[str, int] = {}  # By subnet: when one of its addresses last left a host. It may be on another.
    own_exports: dict[Key, int] = {}  # By volume and client: when the provision that made it was asked for.
