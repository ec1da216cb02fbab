"""The ids of a request for a VM, and of what it makes.

An *era* runs from one cold start of the store to the next. A request id of the form ERA-RANDOM may act only in that
era. Any other id says nothing of when it was first sent, so it never acts. Releases up to 0.6.0 served such ids.
"""

import hashlib
import re

import msgspec

from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.requests import MAX_DEVICES, Port, Provision
from rollcall.model.tables import unpack_attributes

# An attribute of each VM that a request makes: its first port and its addresses. It keeps that when it loses them.
MADE_WITH = "made_with"
OUR_PORT = re.compile(r"\w{8}-\w{4}-8\w{3}-8\w{3}-\w{12}")  # As `port_for` makes them.
DERIVED_LENGTH, VERSION_AT = 36, 14  # A derived id is a UUID of version 8.
_MARKED = re.compile(r"\w{8}-(\w{4})-8\w{3}-[89](\w{3})-(\w{7})\w{5}")
_WITH_ERA = re.compile("(era[0-9a-f]{16})-")


def era_name(nonce: bytes) -> str:
    return f"era{hashlib.sha256(nonce).hexdigest()[:16]}"


def era_of(request_id: str) -> str:
    """Returns the era that the id names, or an empty text."""
    return found[1] if (found := _WITH_ERA.match(request_id)) else ""


def canonical(request: Provision) -> Provision:
    """Its first port and volume are in the single fields, so either way to give them has the same ids."""
    ports = [Port(subnet=each.subnet, ip=each.ip and canonical_ip(each.ip.strip())) for each in request.all_ports]
    (first, *ports), (volume, *volumes) = ports or [Port(subnet="")], request.all_volumes or [""]
    return msgspec.structs.replace(
        request, subnet=first.subnet, ip=first.ip, ports=tuple(ports), volume=volume, volumes=tuple(volumes)
    )


def check(request: Provision) -> None:
    """What no one field's type can say."""
    ports, volumes = canonical(request).all_ports, request.all_volumes
    if not (ports and all(port.subnet for port in ports)):
        raise BadInput("Object missing required field `subnet`", next_step="Give that, or a list of `ports`.")
    if max(len(ports), len(volumes)) > MAX_DEVICES:
        raise BadInput(f"A VM may have {MAX_DEVICES} ports and {MAX_DEVICES} volumes at most.")
    if request.reserve and request.build:
        raise BadInput("A reservation builds nothing, so it takes no template, root disk or payload.")
    for names in ([port.ip for port in ports if port.ip], volumes):
        if twice := [name for name in names if names.count(name) > 1]:
            raise BadInput(f"{twice[0]} is asked for twice.")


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


def port_for(request: Provision, place: int = 0) -> str:
    """So a port, or a binding to it, shows which request made it."""
    digits = _derive(f"port {place}" if place else "port", request).hex()
    return _marked(digits, request, f"{digits[13:16]}-8")


def further_ports(request: Provision) -> list[str]:
    return [port_for(request, place) for place in range(1, len(request.all_ports))]


def made_with(attributes: str) -> tuple[str, str]:
    """A VM's first port, and its addresses with spaces between. Empty if no request made it, or nothing kept them."""
    port, _, ip = unpack_attributes(attributes).get(MADE_WITH, "").partition(" ")
    return port, ip
