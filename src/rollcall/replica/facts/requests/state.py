"""What is stored of requests for VMs."""

import msgspec

from rollcall.model.protocol.agent import Order
from rollcall.model.requests import Provision


class Job(msgspec.Struct):
    """A VM being provisioned. With no `orders` it waits for the planner, and no command of it is in flight."""

    request: Provision
    ids: list[str]  # Every request that waits for it.
    asked: int
    generation: int
    tries: int = 0
    host: str = ""
    ip: str = ""
    proof: str = ""
    orders: list[tuple[str, Order]] = []  # By host; the first is in flight.
    exported: bool = False  # Its volume may be exported to `host` already.
    taken: list[str] = []  # Addresses that the registrar refused.
    bound_in: list[str] = []  # The overlapping subnets whose registrars bind `ip` as well.
    volume_ids: list[str] = []  # Every id of its volume.
    who: str = ""  # The first caller.
    left: list[str] = []  # Its bindings and exports, in words.
    doubt: str = ""  # Why nobody knows whether it made its VM. No order of it is then in flight.
    revived: bool = False  # It was open at a cold start, so a history that is lost may have carried it out.
    create_unheard: bool = False  # A create was sent, of which its agent had no record. An old disk has none either.
    revived_in: int = 0  # The generation at the first cold start at which it was open.
    rolled_back: bool = False  # It was revived in a store that then proved to be rolled back.
    had_leave: bool = False  # An agent has been let begin its create.
    wary: bool = False  # It allows for another request with its VM id in a lost history. Not in a log of 0.4.0.
    met_a_vm: bool = False  # A VM with its id had been reported when it was asked. History may drop that row since.
    heedful: bool = False  # It allows for a loss from before it was asked. Unset only in logs from before that rule.


class Choice(msgspec.Struct, array_like=True):
    """What the replica that took a request proposes for it. It is checked like the planner's, and tried once."""

    host: str
    ip: str
    call: list[str]  # Who must answer first. Each is struck off as it does.


class Created(msgspec.Struct, frozen=True, array_like=True, gc=False):
    terms: bytes  # A digest of what was asked for.
    host: str
    ip: str
    proof: str
    by_request: bool = False  # Its requests' ids are in `created_terms`. Versions before 0.4.0 kept none.
    after_a_loss: bool = False  # A lost history may have made it, and for another request.
    index: int = 0  # Of the entry that concluded it. 0 unless its job was `heedful`.
