"""All that neutron writes into OVN and that bears on traffic, by neutron's ids.

`running` reads it from the northbound database and `recorded` from neutron's own. The repair writes their difference,
and `verify` requires that none is left. A field is None where OVN does not show it, so that any value gives the same.
"""

from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec

Limits = frozenset[tuple[str, str, int]]  # Each a direction; `rate`, `burst`, `minimum` or `dscp`; and its value.
Routes = frozenset[tuple[str, str]]  # Each a destination and a next hop.

GATEWAY, FLOATING, METADATA = "network:router_gateway", "network:floatingip", "network:distributed"
NO_DHCP = "dhcp_disabled"
# OVN's names of the options that a port can have, each with neutron's names.
DHCP_OPTIONS = {
    4: {
        "netmask": "netmask 1",
        "router": "router 3",
        "dns_server": "dns-server 6",
        "log_server": "log-server 7",
        "lpr_server": "lpr-server 9",
        "domain_name": "domain-name 15",
        "swap_server": "swap-server 16",
        "ip_forward_enable": "ip-forward-enable 19",
        "policy_filter": "policy-filter 21",
        "default_ttl": "default-ttl 23",
        "mtu": "mtu 26",
        "router_discovery": "router-discovery 31",
        "router_solicitation": "router-solicitation 32",
        "arp_cache_timeout": "arp-timeout 35",
        "ethernet_encap": "ethernet-encap 36",
        "tcp_ttl": "tcp-ttl 37",
        "nis_server": "nis-server 41",
        "tcp_keepalive_interval": "tcp-keepalive 38",
        "ntp_server": "ntp-server 42",
        "lease_time": "lease-time 51",
        "server_id": "server-id 54",
        "T1": "T1 58",
        "T2": "T2 59",
        "tftp_server": "tftp-server 66",
        "bootfile_name": "bootfile-name 67 tag:ipxe,bootfile-name tag:ipxe,67",
        "bootfile_name_alt": "bootfile-name-alt tag:!ipxe,bootfile-name tag:!ipxe,67",
        "domain_search_list": "domain-search 119",
        "classless_static_route": "classless-static-route 121",
        "tftp_server_address": "tftp-server-address 150",
        "path_prefix": "path-prefix 210",
        "wpad": "wpad 252",
        "ms_classless_static_route": "ms-classless-static-route 249",
        "next_server": "server-ip-address 255",
    },
    6: {
        "server_id": "server-id 2",
        "ia_addr": "ia-addr 5",
        "dns_server": "dns-server 23",
        "domain_search": "domain-search 24",
    },
}


class Part(msgspec.Struct, frozen=True, gc=False):
    def unlike(self, recorded: "Part | None") -> dict[str, Any]:
        """Of a part that runs, the fields that the recorded one must take."""
        if self == recorded:
            return {}
        shown = ((name, getattr(self, name)) for name in self.__struct_fields__)
        return {name: value for name, value in shown if value not in (None, getattr(recorded, name, None))}


class Network(Part, frozen=True):
    mtu: int | None
    segments: frozenset[tuple[str, str, str]]  # Those on a physical network: each an id, that network and any VLAN.
    passes_vlans: bool


class Dhcp(Part, frozen=True):
    """What a subnet's guests are told."""

    cidr: str
    gateway: str | None
    dns: tuple[str, ...] | None
    routes: Routes | None
    is_stateless: bool


class Port(Part, frozen=True):
    network: str
    mac: str | None
    addresses: frozenset[str] = frozenset()  # Each with its subnet's prefix length.
    enabled: bool = True
    secured: bool | None = None
    pairs: frozenset[tuple[str, str]] = frozenset()  # Each a MAC, and an address or range.
    groups: frozenset[str] = frozenset()
    host: str | None = None
    vnic_type: str | None = None
    trunk: tuple[str, int] | tuple[()] = ()  # Its parent port and its VLAN.
    dhcp_options: frozenset[tuple[int, str, str]] = frozenset()  # Its own, with the IP version and OVN's name.
    dns_name: str = ""
    limits: Limits = frozenset()
    advertises: str = ""  # The IPv6 address mode, on a router's port.


class Group(Part, frozen=True):
    stateful: bool | None


class Rule(Part, frozen=True):
    group: str
    direction: str
    version: str
    protocol: str  # Its number.
    first: str
    last: str
    remote_range: str
    remote_group: str
    remote_address_group: str


class AddressGroup(Part, frozen=True):
    addresses: frozenset[str]


class Router(Part, frozen=True):
    enabled: bool = True
    ports: frozenset[str] = frozenset()
    gateway: str = ""  # One of those.
    snat: bool | None = True
    exits: frozenset[str] = frozenset()  # The next hops of the default routes that the gateway gives it.
    routes: Routes = frozenset()
    probes: bool | None = False  # Its default routes are used only while their next hops answer BFD.
    limits: Limits = frozenset()


class Forwarding(NamedTuple):
    protocol: str
    inside: str
    outer_port: int
    inner_port: int
    is_in_a_range: bool


class FloatingIp(Part, frozen=True):
    """One that leads somewhere. OVN has nothing of any other."""

    address: str
    router: str
    port: str = ""
    inside: str = ""
    forwardings: frozenset[Forwarding] = frozenset()
    limits: Limits = frozenset()


@dataclass
class Wiring:
    networks: dict[str, Network] = field(default_factory=dict)
    dhcp: dict[str, Dhcp] = field(default_factory=dict)
    ports: dict[str, Port] = field(default_factory=dict)
    groups: dict[str, Group] = field(default_factory=dict)
    rules: dict[str, Rule] = field(default_factory=dict)
    address_groups: dict[str, AddressGroup] = field(default_factory=dict)
    routers: dict[str, Router] = field(default_factory=dict)
    floating_ips: dict[str, FloatingIp] = field(default_factory=dict)
    adrift: set[str] = field(default_factory=set)  # Subnets in `dhcp` that name no network, and that no port can be in.


_KINDS = {
    "networks": "network",
    "dhcp": "DHCP of subnet",
    "ports": "port",
    "groups": "security group",
    "rules": "rule",
    "address_groups": "address group",
    "routers": "router",
    "floating_ips": "floating IP",
}


def differences(running: Wiring, recorded: Wiring, plugged: Container[str] = ()) -> Iterator[str]:
    """`plugged` are the ports that guests have."""
    for kind, name in _KINDS.items():
        ours, theirs = getattr(running, kind), getattr(recorded, kind)
        for key in sorted(ours.keys() | theirs.keys()):
            if key not in theirs:
                if not (kind == "dhcp" and key in running.adrift):  # No traffic rests on one, and the report names it.
                    yield f"{name} {key}: OVN has it, and neutron does not"
            elif key in ours:
                for what, value in ours[key].unlike(theirs[key]).items():
                    other = getattr(theirs[key], what)
                    yield f"{name} {key}: {what} is {_spelled(value)} in OVN, and {_spelled(other)} in neutron"
            elif key in plugged or not _is_inert(theirs[key]):
                yield f"{name} {key}: neutron has it, and OVN does not"


def _is_inert(part: Part) -> bool:
    """Whether no traffic would change if neutron made it anew. Nobody else has a port's own addresses."""
    return isinstance(part, Network | AddressGroup) or (isinstance(part, Port) and not part.pairs)


def _spelled(value: object) -> str:
    return msgspec.json.encode(value, order="deterministic").decode()
