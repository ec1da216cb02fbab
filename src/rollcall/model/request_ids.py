"""The ids of a request for a VM, and of what it makes.

An *era* runs from one cold start of the store to the next. A request id of the form ERA-RANDOM may act only in that
era. Any other id is *chosen*, and says nothing of when it was first sent.
"""

import hashlib
import re

import msgspec

from rollcall.model.addresses import canonical_ip
from rollcall.model.requests import Provision

OUR_PORT = re.compile(r"\w{8}-\w{4}-8\w{3}-8\w{3}-\w{12}")  # As `port_for` makes them.
_WITH_ERA = re.compile("(era[0-9a-f]{16})-")


def era_name(nonce: bytes) -> str:
    return f"era{hashlib.sha256(nonce).hexdigest()[:16]}"


def era_of(request_id: str) -> str:
    """Empty for a chosen id."""
    return found[1] if (found := _WITH_ERA.match(request_id)) else ""


def canonical(request: Provision) -> Provision:
    return msgspec.structs.replace(request, ip=canonical_ip(request.ip.strip())) if request.ip else request


def _derive(what: str, request: Provision) -> bytes:
    """By field name and without defaults, so that a new field changes no earlier request's ids."""
    given = {name: value for name, value in msgspec.structs.asdict(request).items() if value}
    return hashlib.sha256(msgspec.msgpack.encode((what, given), order="sorted")).digest()[:16]


def vm_for(request: Provision) -> str:
    """The id that it names, or else one of its own. That is no random UUID, so another request must prove it free."""
    if request.vm:
        return request.vm
    digits = _derive("vm", canonical(request)).hex()
    return f"{digits[:8]}-{digits[8:12]}-8ca1-9{digits[17:20]}-{digits[20:]}"


def has_derived_vm(request: Provision) -> bool:
    return request.vm == vm_for(msgspec.structs.replace(request, vm=""))


def port_for(request: Provision) -> str:
    """So a port, or a binding to it, shows which request made it."""
    digits = _derive("port", request).hex()
    return f"{digits[:8]}-{digits[8:12]}-8{digits[13:16]}-8{digits[17:20]}-{digits[20:]}"
