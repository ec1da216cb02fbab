"""What it takes to know a repeat of a request that 0.4.0 or an earlier release has served."""

import hashlib
import uuid
from collections.abc import Iterable
from itertools import takewhile

from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from rollcall.model.errors import BadInput
from rollcall.model.requests import Provision
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.requests.state import Created
from rollcall.replica.facts.state import State

UNDECIDED = "made-before", "history-lost"  # Their saved problems that leave the outcome uncertain.


def port_for(vm: str) -> str:
    digits = xxh3_128_hexdigest(f"port of {vm}".encode())
    return f"{digits[:8]}-{digits[8:12]}-8{digits[13:16]}-8{digits[17:20]}-{digits[20:]}"


def vm_for(store: str, request: str) -> str:
    """As the command line of 0.4.0 derived it."""
    return str(uuid.UUID(bytes=hashlib.sha256(f"{store} {request}".encode(errors="replace")).digest()[:16], version=4))


def made_without_ids(state: State, request: Provision) -> list[tuple[str, Created]]:
    """The VMs that an unknown id may have made, under a release that kept no request ids. They are the oldest."""
    id, known = request.request, state.requests
    if id in known.open_terms or id in known.created_terms or id in known.refused or request.vm in known.created:
        return []
    return list(takewhile(lambda each: not each[1].by_request, known.created.items()))


def check_unlike(request: Provision, earlier: Iterable[tuple[str, Created]]) -> None:
    """Such a release drew a random VM id for a request that gave none, so its repeat differs in that alone."""
    for vm, made in earlier:
        if made.terms == terms.digest(replace(request, vm=vm)):
            message = (
                f"VM {vm} was made with these terms before the upgrade, when request ids were not kept."
                f" So {request.request} may have made it, or one like it. Nothing was changed."
            )
            next_step = "To repeat a request, give its VM's id with --vm. For a new VM, give a random UUID or a --name."
            raise BadInput(message, code="request-ambiguous", next_step=next_step)
