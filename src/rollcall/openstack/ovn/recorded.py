"""The wiring that neutron would write into OVN from its own database."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import repeat
from typing import TypeVar

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database
from rollcall.backup.openstack.protocols import PROTOCOLS
from rollcall.openstack.ovn import records, wiring
from rollcall.openstack.ovn.running import owners_routes, range_of

R = TypeVar("R")

NO_SERVER = {4: "0.0.0.0", 6: "::"}  # As a subnet's only DNS server, it has DHCP name none.
_PROTOCOLS = PROTOCOLS | dict.fromkeys(("0", "hopopt", "ip"), "0")
_WITH_PORTS = ("1", "6", "17", "58", "132")
_OVNS_NAMES = {
    (version, alias): name
    for version, names in wiring.DHCP_OPTIONS.items()
    for name, aliases in names.items()
    for alias in aliases.split()
}


def of_version(ips: Iterable[str], cidr: str) -> list[str]:
    """Return the addresses that have the IP version of this range."""
    return [ip for ip in ips if (":" in ip) == (":" in cidr)]


def _dns(servers: Iterable[str]) -> tuple[str, ...]:
    return tuple(ip for ip in servers if ip not in NO_SERVER.values())


class _Profile(msgspec.Struct, frozen=True):
    parent_name: str = ""
    tag: int = 0


class Recorded(wiring.Wiring):
    def __init__(self, neutron: Database, release: str) -> None:
        super().__init__()
        self._neutron, self.release = neutron, release
        self._without_dns: list[str] = []  # The subnets in `dhcp` that name no server.
        self.subnets = {row.id: row for row in neutron.rows(schema.Subnet)}
        self._allocations = grouped(neutron.rows(schema.IpAllocation), lambda row: row.port_id)
        self.policies = self._policies()
        self.policy_of = {row.holder: row.policy_id for kind in records.POLICY_BINDINGS for row in neutron.rows(kind)}
        self._read_networks()
        self._read_groups(has_address_sets=release != "Zed")
        self._read_ports()
        self._read_routers()
        self._read_floating_ips()
        del self._neutron, self._allocations  # They are larger than the rest, which may pass to another process.

    def use_default_dns(self, servers: Sequence[str]) -> None:
        """Give neutron's default servers, which no table has, to the subnets that name none."""
        for subnet in self._without_dns:
            dns = _dns(of_version(servers, self.subnets[subnet].cidr))
            self.dhcp[subnet] = msgspec.structs.replace(self.dhcp[subnet], dns=dns)

    def _policies(self) -> dict[str, wiring.Limits]:
        limits: dict[str, set[tuple[str, str, int]]] = {row.id: set() for row in self._neutron.rows(records.QosPolicy)}
        for row in self._neutron.rows(records.BandwidthLimit):
            values = {"rate": int(row.max_kbps or 0), "burst": int(row.max_burst_kbps or 0)}
            limits[row.qos_policy_id] |= {(row.direction, what, value) for what, value in values.items() if value}
        for marking in self._neutron.rows(records.DscpMarking):
            limits[marking.qos_policy_id].add(("egress", "dscp", int(marking.dscp_mark)))
        for minimum in self._neutron.rows(records.MinimumBandwidth):
            if minimum.direction == "egress":
                limits[minimum.qos_policy_id].add(("egress", "minimum", int(minimum.min_kbps)))
        return {policy: frozenset(each) for policy, each in limits.items()}

    def _limits(self, holder: str, network: str, *, is_port: bool = False) -> wiring.Limits:
        limits = self.policies.get(self.policy_of.get(holder) or self.policy_of.get(network, ""), frozenset())
        has_minimum = is_port and self.networks[network].segments
        return limits if has_minimum else frozenset(each for each in limits if each[1] != "minimum")

    def _read_networks(self) -> None:
        rows = self._neutron.rows
        segments = grouped((row for row in rows(schema.Segment) if row.physical_network), lambda row: row.network_id)
        for row in rows(records.Network):
            own = frozenset((each.id, each.physical_network, each.segmentation_id) for each in segments[row.id])
            self.networks[row.id] = wiring.Network(int(row.mtu), own, "1" in (row.vlan_transparent, row.qinq))
        servers = grouped(sorted(rows(schema.NameServer), key=lambda row: int(row.order)), lambda row: row.subnet_id)
        routes = grouped(rows(schema.SubnetRoute), lambda row: row.subnet_id)
        for subnet in self.subnets.values():
            if subnet.enable_dhcp == "1" and subnet.ipv6_address_mode != "slaac":
                own_routes = {(range_of(each.destination), each.nexthop) for each in routes[subnet.id]}
                if not servers[subnet.id]:
                    self._without_dns.append(subnet.id)
                self.dhcp[subnet.id] = wiring.Dhcp(
                    cidr=range_of(subnet.cidr),
                    gateway=subnet.gateway_ip,
                    dns=_dns(each.address for each in servers[subnet.id]),
                    routes=owners_routes(own_routes, subnet.gateway_ip),
                    is_stateless=subnet.ipv6_address_mode == "dhcpv6-stateless",
                )

    def _read_groups(self, *, has_address_sets: bool) -> None:
        """Without address sets, neutron ignores a rule's address group."""
        rows = self._neutron.rows
        self.groups = {row.id: wiring.Group(row.stateful != "0") for row in rows(schema.SecurityGroup)}
        entries = grouped(rows(schema.GroupAddress), lambda row: row.address_group_id)
        for group in rows(records.AddressGroup):
            ranges = frozenset(range_of(each.address) for each in entries[group.id])
            self.address_groups[group.id] = wiring.AddressGroup(ranges)
        for row in rows(schema.SecurityRule):
            version, protocol = row.ethertype[-1:], _PROTOCOLS.get(row.protocol.lower(), row.protocol)
            self.rules[row.id] = wiring.Rule(
                group=row.security_group_id,
                direction=row.direction,
                version=version,
                protocol={"4": "1", "6": "58"}[version] if protocol in ("1", "58") else protocol,
                first=row.port_range_min if protocol in _WITH_PORTS else "",
                last=row.port_range_max if protocol in _WITH_PORTS else "",
                remote_range=row.remote_ip_prefix and range_of(row.remote_ip_prefix),
                remote_group=row.remote_group_id,
                remote_address_group=row.remote_address_group_id if has_address_sets else "",
            )

    def _read_ports(self) -> None:
        rows = self._neutron.rows
        secured = {row.port_id for row in rows(schema.PortSecurity) if row.port_security_enabled == "1"}
        bindings = {row.port_id: row for row in rows(schema.Binding) if row.status == "ACTIVE"}
        pairs = grouped(rows(schema.AddressPair), lambda row: row.port_id)
        groups = grouped(rows(schema.GroupBinding), lambda row: row.port_id)
        options = grouped(rows(records.PortOption), lambda row: row.port_id)
        names = {row.port_id: row.dns_name for row in rows(records.PortName)}
        on_routers = set(self._neutron.column(records.RouterPort, "port_id"))
        lengths = {subnet.id: f"/{subnet.cidr.partition('/')[2]}" for subnet in self.subnets.values()}
        for row in rows(schema.Port):
            port, mac, is_trusted = row.id, row.mac_address.lower(), row.device_owner.startswith("network:")
            held = {each.ip_address: self.subnets[each.subnet_id] for each in self._allocations.get(port, ())}
            binding = bindings.get(port)
            profile = msgspec.json.decode(binding.profile, type=_Profile) if binding and binding.profile else _Profile()
            allowed = {(each.mac_address.lower(), each.ip_address) for each in pairs.get(port, ())}
            modes = [subnet.ipv6_address_mode for subnet in held.values()] if port in on_routers else ()
            has_pairs = allowed and port in secured and not is_trusted
            has_no_options = is_trusted or (port not in options and all(each.id in self.dhcp for each in held.values()))
            self.ports[port] = wiring.Port(
                network=row.network_id,
                mac=mac,
                addresses=frozenset([ip + lengths[subnet.id] for ip, subnet in held.items()]),
                enabled=row.admin_state_up != "0",
                secured=port in secured,
                pairs=frozenset(allowed - {(mac, ip) for ip in held} if has_pairs else ()),
                groups=frozenset(() if is_trusted else (each.security_group_id for each in groups.get(port, ()))),
                host=binding.host if binding else "",
                vnic_type=binding.vnic_type if binding else "normal",
                trunk=(profile.parent_name, profile.tag) if profile.parent_name else (),
                dhcp_options=frozenset(() if has_no_options else self._own_options(held, options.get(port, []))),
                dns_name=names.get(port, "").partition(".")[0] if row.device_id and held else "",
                limits=frozenset() if is_trusted else self._limits(port, row.network_id, is_port=True),
                advertises=next(filter(None, modes), ""),
            )

    def _own_options(
        self, held: dict[str, schema.Subnet], rows: list[records.PortOption]
    ) -> Iterator[tuple[int, str, str]]:
        served = {6 if ":" in ip else 4 for ip, subnet in held.items() if subnet.id in self.dhcp}
        for version in {6 if ":" in ip else 4 for ip in held}:
            own = {row.opt_name: row.opt_value for row in rows if int(row.ip_version) == version}
            if version not in served or own.get(wiring.NO_DHCP, "").lower() == "true":
                yield version, wiring.NO_DHCP, "true"
                continue
            for alias, value in own.items():
                if (name := _OVNS_NAMES.get((version, alias))) == "classless_static_route":
                    yield version, name, "{" + value.strip("{}") + "}"
                elif name:
                    yield version, name, value.strip('"')

    def _read_routers(self) -> None:
        ports = grouped(self._neutron.rows(records.RouterPort), lambda row: row.router_id)
        routes = grouped(self._neutron.rows(schema.Route), lambda row: row.router_id)
        extras = {row.router_id: row for row in self._neutron.rows(records.RouterExtras)}
        for row in self._neutron.rows(records.Router):
            extra = extras.get(row.id, records.RouterExtras(row.id))
            gateways = {row.gw_port_id}
            if extra.enable_default_route_ecmp == "1":
                gateways |= {each.port_id for each in ports[row.id] if each.port_type == wiring.GATEWAY}
            outside = (each for port in gateways for each in self._allocations.get(port, ()))
            self.routers[row.id] = wiring.Router(
                enabled=row.admin_state_up != "0",
                ports=frozenset(each.port_id for each in ports[row.id]),
                gateway=row.gw_port_id,
                snat=row.enable_snat != "0",
                exits=frozenset(filter(None, (self.subnets[each.subnet_id].gateway_ip for each in outside))),
                routes=frozenset((range_of(each.destination), each.nexthop) for each in routes[row.id]),
                probes=extra.enable_default_route_bfd == "1",
                limits=self._limits(row.id, self.ports[row.gw_port_id].network) if row.gw_port_id else frozenset(),
            )
        for provided in self._neutron.rows(records.RouterProvider):
            if provided.provider_name != "ovn":  # Its flavor gives it to another driver.
                self.routers.pop(provided.resource_id, None)

    def _read_floating_ips(self) -> None:
        forwardings = grouped(self._neutron.rows(schema.Forwarding), lambda row: row.floatingip_id)
        for row in self._neutron.rows(schema.FloatingIp):
            if row.router_id in self.routers and (row.fixed_port_id or forwardings[row.id]):
                self.floating_ips[row.id] = wiring.FloatingIp(
                    address=row.floating_ip_address,
                    router=row.router_id,
                    port=row.fixed_port_id,
                    inside=row.fixed_ip_address,
                    forwardings=frozenset[wiring.Forwarding]().union(*map(unrolled, forwardings[row.id])),
                    limits=self._limits(row.id, self.ports[row.floating_port_id].network),
                )


def unrolled(row: schema.Forwarding) -> set[wiring.Forwarding]:
    outer = range(int(row.external_port_start), int(row.external_port_end) + 1)
    inner = range(int(row.internal_port_start), int(row.internal_port_end) + 1)
    pairs = zip(outer, inner if len(inner) > 1 else repeat(inner.start), strict=False)
    return {wiring.Forwarding(row.protocol.lower(), row.internal_ip_address, *each, len(outer) > 1) for each in pairs}


def grouped(rows: Iterable[R], key: Callable[[R], str]) -> dict[str, list[R]]:
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups
