"""What a DHCP server tells the guests of a subnet, as the attribute `dhcp_options` of a `subnets` row has it."""

from collections.abc import Mapping

import msgspec

from rollcall.model.tables import MAX_FIELD_BYTES


class Options(msgspec.Struct, frozen=True, omit_defaults=True):
    gateway: str = ""
    dns: tuple[str, ...] | None = None  # None if it names none, and empty if it says that there is none.
    routes: tuple[tuple[str, str], ...] = ()  # Its owner's, each a destination and a next hop.


def is_owners(route: tuple[str, str]) -> bool:
    """neutron adds the others by itself: to the gateway, the metadata service and the network's other subnets."""
    return route[0] not in ("0.0.0.0/0", "169.254.169.254/32") and route[1] != "0.0.0.0"


def pack(by_subnet: Mapping[str, Options]) -> str:
    """By neutron's id of the subnet. Too many to fit are left unread."""
    text = msgspec.json.encode(by_subnet, order="sorted")
    return text.decode() if by_subnet and len(text) <= MAX_FIELD_BYTES else ""


def unpack(text: str) -> dict[str, Options]:
    return msgspec.json.decode(text or "{}", type=dict[str, Options])
