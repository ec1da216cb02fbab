"""Names that every source, and the reader of a database dump, derive alone and must agree on."""

import hashlib
import ipaddress
import re
import uuid
from collections.abc import Iterable

UUID = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}"
# The lost database went on counting after the dump. Domains and daemons on the machines still hold those numbers.
LEAP = 100_000
_DERIVED = re.compile(f"(?=.{{14}}8){UUID}")  # Of version 8. See `request_ids`.


def subnet_id(network: str, address_or_cidr: str) -> str:
    """One address space for each network and IP version.

    A hypervisor sees a port's network and address but never its subnet. Ranges on one network cannot overlap, so this
    gives each address exactly one key, also in a range that is newer than the backup.
    """
    return f"{network}-v{6 if ':' in address_or_cidr else 4}"


def main_cidr(cidrs: Iterable[str]) -> str:
    """The range that a subnet's row shows, of a network's ranges of one IP version: the lowest.

    neutron stores `::/64` for a prefix that is yet to be delegated. No address of that works, so it comes last.
    """
    ranges = sorted((ipaddress.ip_network(cidr, strict=False) for cidr in cidrs), key=ipaddress.get_mixed_type_key)
    return str(min(ranges, key=lambda each: each.network_address.is_unspecified))


def as_uuid(identifier: str) -> str:
    """For systems that take only UUIDs. Rollcall's ids are any text."""
    is_one = re.fullmatch(UUID, identifier)
    return identifier if is_one else str(uuid.uuid5(uuid.NAMESPACE_URL, f"urn:rollcall:{identifier}"))


def vm_for(store: str, request: str) -> str:
    """The same on every run, yet as random as the store's id: no VM from before this store can have it."""
    return str(uuid.UUID(bytes=hashlib.sha256(f"{store} {request}".encode(errors="replace")).digest()[:16], version=4))


def mac_for(port: str) -> str:
    """A locally administered address for a new port. Its registrar and its hypervisor each derive it."""
    own = bytes.fromhex(port[-10:]) if _DERIVED.fullmatch(port) else hashlib.sha256(port.encode()).digest()[:5]
    return "02:" + own.hex(":")


def folder_mark(vm: str) -> str:
    """How a host's `folders` names a VM. If two have one mark, a deleted one may read `unknown` needlessly."""
    return vm[:13] if re.fullmatch(UUID, vm) else ""
