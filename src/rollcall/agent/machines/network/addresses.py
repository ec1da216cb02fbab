"""Addresses as the network's programs write them."""

import ipaddress
import re
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from socket import AF_INET, AF_INET6, inet_pton

from rollcall.agent.machines import settings
from rollcall.agent.machines.source import Reading
from rollcall.model import dhcp
from rollcall.model.addresses import canonical_ip, pool_ends
from rollcall.model.errors import BadInput
from rollcall.model.ids import main_cidr, subnet_id
from rollcall.model.tables import MAX_FIELD_BYTES, RESERVED_CHARACTERS, spread

_RESERVED = re.compile(f"[{RESERVED_CHARACTERS}]")


def addresses_in(words: Iterable[str]) -> Iterator[str]:
    """The words that are one address that a subnet could hand out. MACs, names, ranges and link-local ones are not."""
    for word in words:
        try:
            ip = canonical_ip(word.strip("[]").removesuffix("/128" if ":" in word else "/32"))
        except BadInput:
            continue
        if ip not in ("0.0.0.0", "::") and not ip.startswith(("fe80:", "169.254.169.254")):
            yield ip


def own_addresses_in(words: Iterable[str]) -> Iterator[str]:
    """Of a port, where a prefix length gives the size of its network, and makes no range."""
    return addresses_in(word.partition("/")[0] for word in words)


def mentioned_in(texts: Iterable[str], *, with_spans: bool = True) -> Iterator[str]:
    """Each address in settings of any syntax, but for ranges with a prefix length. `FIRST..LAST` is `FIRST-LAST`.

    A tenant's text gives no spans, or it could keep back all of a shared subnet.
    """
    for word in (word for text in texts for word in re.findall(r"[\w:./]+", text) if "." in word or ":" in word):
        ends = list(addresses_in(word.split("..")))
        if with_spans and len(ends) == 2 and pool_ends(span := "-".join(ends)):
            yield span
        else:  # Perhaps as in `NAME:ADDRESS` or `ADDRESS:PORT`.
            yield from ends or addresses_in(word.split(":"))


def legible(text: str) -> str:
    """A tenant's text, as a row can hold it."""
    return _RESERVED.sub("\ufffd", text[:MAX_FIELD_BYTES])


@dataclass(frozen=True, order=True)
class Range:
    """What neutron calls a subnet."""

    cidr: str
    id: str = ""
    gateway: str = ""
    options: dhcp.Options | None = field(default=None, compare=False)  # If its server's are read.

    def __contains__(self, ip: str) -> bool:
        return ipaddress.ip_address(ip) in self._network

    @cached_property
    def _network(self) -> ipaddress.IPv4Network | ipaddress.IPv6Network:
        return ipaddress.ip_network(self.cidr, strict=False)


def canonical_cidr(text: str) -> str:
    return str(ipaddress.ip_network(text, strict=False))


def networks_of(masks: Iterable[str]) -> set[str]:
    """Each is `ADDRESS/LENGTH`. A switch has thousands in one range, so only one of each range is parsed in full."""

    def prefix(mask: str) -> Hashable:
        address, _, length = mask.partition("/")
        try:
            packed = inet_pton(AF_INET6 if ":" in address else AF_INET, address)
            return len(packed), length, int.from_bytes(packed) >> 8 * len(packed) - int(length)
        except (OSError, ValueError):
            return mask

    return set(map(canonical_cidr, {prefix(mask): mask for mask in masks}.values()))


def add_subnets(
    reading: Reading, described: settings.Witness, network: str, ranges: set[Range], mtu: str, kept: set[str]
) -> None:
    """`kept` are the addresses, and the spans `FIRST-LAST`, that the server has a use for though no port has them."""
    for subnet in {subnet_id(network, each.cidr) for each in ranges}:
        own = sorted(each for each in ranges if subnet_id(network, each.cidr) == subnet)
        fields = {
            "subnet": subnet,
            "network": network,
            "cidr": main_cidr(each.cidr for each in own),
            "racks": " ".join(described.racks),
            "registrar": described.registrar_for(reading.host),
            "cidrs": " ".join(dict.fromkeys(each.cidr for each in own)),
            "neutron_subnets": " ".join(f"{each.id}={each.cidr}" for each in own if each.id),
            "gateways": " ".join(dict.fromkeys(each.gateway for each in own if each.gateway)),
            "dhcp_options": dhcp.pack({each.id: each.options for each in own if each.id and each.options}),
            "mtu": mtu,
        }
        gateways = {each.gateway for each in own}
        inside = (word for word in kept - gateways if "-" in word or any(word in each for each in own))
        reading.add("subnets", fields | spread("kept_back", " ".join(sorted(inside))))


def add_witnessed(reading: Reading, described: settings.Witness, subnet: str, ip: str, **attributes: str) -> None:
    """A binding if the operator made this source the subnet's registrar, and else only a witness's word.

    The subnet's row must be there already: without one, the store would take a binding for a port's claim.
    """
    if described.is_registrar(reading.host) and subnet in reading.subnets:
        reading.add("ips", {"subnet": subnet, "ip": ip} | attributes)
    else:
        reading.hold(subnet, ip, **attributes | {"cannot": ""})
