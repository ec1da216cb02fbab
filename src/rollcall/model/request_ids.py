"""The ids of a request for a VM, and of what it makes.

An *era* runs from one cold start of the store to the next. A request id of the form ERA-RANDOM may act only in that
era. Any other id is *chosen*, and says nothing of when it was first sent.
"""

import hashlib
import re

import msgspec

from rollcall.model.addresses import canonical_ip
from rollcall.model.requests import Provision
from rollcall.model.tables import unpack_attributes

# An attribute of each VM that a request makes: its first port and address. It keeps that when it loses them.
MADE_WITH = "made_with"
OUR_PORT = re.compile(r"\w{8}-\w{4}-8\w{3}-8\w{3}-\w{12}")  # As `port_for` makes them.
DERIVED_LENGTH, VERSION_AT = 36, 14  # A derived id is a UUID of version 8.
_MARKED = re.compile(r"\w{8}-(\w{4})-8\w{3}-[89](\w{3})-(\w{7})\w{5}")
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


def mark_of(request_id: str) -> str:
    """The digits that all ids derived from it share, whatever the terms."""
    return hashlib.sha256(msgspec.msgpack.encode(("mark", request_id))).hexdigest()[:14]


def mark_in(derived: str) -> str:
    """Empty for any other id."""
    return "".join(found.groups()) if (found := _MARKED.fullmatch(derived)) else ""


def _marked(digits: str, request: Provision, kind: str) -> str:
    """The mark is in the middle, since a tap's name comes from a port's first digits and its MAC from the last."""
    mark = mark_of(request.request)
    return f"{digits[:8]}-{mark[:4]}-8{kind}{mark[4:7]}-{mark[7:]}{digits[27:]}"


def vm_for(request: Provision) -> str:
    """The id that it names, or else one of its own. That is no random UUID, so another request must prove it free."""
    if request.vm:
        return request.vm
    return _marked(_derive("vm", canonical(request)).hex(), request, "ca1-9")


def has_derived_vm(request: Provision) -> bool:
    return request.vm == vm_for(msgspec.structs.replace(request, vm=""))


def port_for(request: Provision) -> str:
    """So a port, or a binding to it, shows which request made it."""
    digits = _derive("port", request).hex()
    return _marked(digits, request, f"{digits[13:16]}-8")


def made_with(attributes: str) -> tuple[str, str]:
    """A VM's first port and address. Both are empty if no request made it, or its machine has not kept them."""
    port, _, ip = unpack_attributes(attributes).get(MADE_WITH, "").partition(" ")
    return port, ip
