"""The wiring that the northbound database has. What neutron would overwrite, and cannot be read, is `unread`."""

import ipaddress
import re
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path
from socket import AF_INET, AF_INET6, inet_pton

import msgspec
from msgspec.structs import replace

from rollcall.model.errors import BadInput
from rollcall.model.northbound import REVISION, VOUCHED, Record, digest, mark, members
from rollcall.openstack.ovn import wiring
from rollcall.openstack.ovn.copy import HOW_TO_COPY, Tables, read_copy

_PROTOCOLS = {"tcp": "6", "udp": "17", "sctp": "132", "icmp4": "1", "icmp6": "58"}
_MATCH = re.compile(
    r"(?P<side>in|out)port == @\w+ && ip(?P<version>[46])"
    r"(?: && ip[46]\.(?:src|dst) == (?:(?P<range>[0-9a-f.:/]+)|\$pg_(?P<group>\w+)_ip[46]|\$ag_(?P<set>\w+)_ip[46]))?"
    r"(?: && (?:(?P<name>tcp|udp|sctp|icmp[46])|ip\.proto == (?P<number>\d+)))?"
    r"(?: && \w+\.dst == (?P<only>\d+))?"
    r"(?: && \w+\.(?:dst >=|type ==) (?P<first>\d+))?"
    r"(?: && \w+\.(?:dst <=|code ==) (?P<last>\d+))?"
)
_LENGTHS = {str(length): length for length in range(129)}
_PORT_TYPES = ("", "router", "localport", "virtual", "external")
_PORT_LIMITS = {"qos_max_rate": "rate", "qos_burst": "burst", "qos_min_rate": "minimum"}
# Read, or else only about where a gateway runs, which neutron changes at will, and about logging and liveness.
_KNOWN_TABLES = {*VOUCHED, "Logical_Router_Static_Route", "DNS", "HA_Chassis_Group", "Meter", "NB_Global"}


class About(msgspec.Struct, frozen=True, gc=False):
    """What OVN tells of a resource besides its wiring."""

    name: str = ""
    project: str = ""
    device: str = ""
    owner: str = ""
    mac: str = ""  # Of a floating IP.
    is_up: bool = False  # Of a port.


class Running(wiring.Wiring):
    def __init__(self, path: Path) -> None:
        super().__init__()
        self.about: dict[str, About] = defaultdict(About)
        self.unread: list[str] = []
        self.subnet_ids: dict[tuple[str, str], str] = {}  # By network and range, where some row links them.
        self.gateways: dict[tuple[str, str], str] = {}  # Likewise, those that routers' default routes name.
        # These have no IPv4 interface. With `ovn_router_indirect_snat` off, neutron writes them no rule for source NAT.
        self.idle_routers: set[str] = set()
        self.held: dict[tuple[str, str], dict[str, str]] = defaultdict(dict)  # By network and range, then by port.
        tables = read_copy(path)
        try:
            self.digest = digest(mark(table, row) for table in VOUCHED for row in tables[table].values())
            _Reader(self, tables).read()
        except (ValueError, LookupError) as error:
            raise BadInput(
                f"{path} has a row that neutron cannot have written: {error!r}", next_step=HOW_TO_COPY
            ) from error

    def project_of(self, ports: frozenset[str] | list[str]) -> str:
        """The one that all these ports have, if any."""
        projects = {self.about[port].project for port in ports} - {""}
        return projects.pop() if len(projects) == 1 else ""


class _Reader:
    def __init__(self, into: Running, tables: Tables) -> None:
        self.into, self.tables = into, tables
        self.groups_of: dict[str, list[str]] = defaultdict(list)  # By the UUID of a port's row.
        self.limits: dict[str, set[tuple[str, str, int]]] = defaultdict(set)  # By port, router or floating IP.
        self.router_ports = {row["name"].removeprefix("lrp-"): row for row in tables["Logical_Router_Port"].values()}
        self.subnets = {
            ids["subnet_id"]: row
            for row in tables["DHCP_Options"].values()
            if "subnet_id" in (ids := row["external_ids"]) and "port_id" not in ids
        }

    def read(self) -> None:
        self._read_groups()
        self._read_limits()
        for subnet, row in self.subnets.items():
            self.into.dhcp[subnet] = _dhcp(row)
            if network := row["external_ids"].get("neutron:network_id"):
                self.into.subnet_ids[network, range_of(row["cidr"])] = subnet
        for row in self._neutrons("Logical_Switch", "network_name"):
            self._read_network(row["name"].removeprefix("neutron-"), row)
        for row in self._neutrons("Logical_Router", "router_name"):
            self._read_router(row["name"].removeprefix("neutron-"), row)
        self._find_adrift()
        if any((nat["type"], nat["logical_ip"]) == ("snat", "0.0.0.0/0") for nat in self.tables["NAT"].values()):
            self.into.idle_routers.clear()  # That setting is on.
        for table in sorted(self.tables.keys() - _KNOWN_TABLES):
            for row in self.tables[table].values():
                if any(key.startswith("neutron:") for key in row.get("external_ids", ())):
                    self._cannot_read(table, row)

    def _find_adrift(self) -> None:
        into = self.into
        if unlinked := into.dhcp.keys() - set(into.subnet_ids.values()):
            unnamed = {cidr for _, cidr in into.held.keys() - into.subnet_ids.keys()}
            into.adrift = {subnet for subnet in unlinked if into.dhcp[subnet].cidr not in unnamed}

    def _neutrons(self, table: str, key: str) -> list[Record]:
        return [row for row in self.tables[table].values() if f"neutron:{key}" in row["external_ids"]]

    def _follow(self, table: str, references: object) -> list[Record]:
        return [self.tables[table][uuid] for uuid in members(references)]

    def _cannot_read(self, table: str, row: Record, *columns: str) -> None:
        self.into.unread.append(" ".join((table, row["_uuid"], *(f"{name}={row[name]}" for name in columns))))

    def _read_groups(self) -> None:
        into, key = self.into, "security_group_id"
        for row in self._neutrons("Address_Set", "address_group_id"):
            group = row["external_ids"]["neutron:address_group_id"]
            other_family = into.address_groups[group].addresses if group in into.address_groups else frozenset()
            into.address_groups[group] = wiring.AddressGroup(
                other_family.union(map(range_of, members(row["addresses"])))
            )
        groups = {row["external_ids"][f"neutron:{key}"]: row for row in self._neutrons("Port_Group", key)}
        for group, row in groups.items():
            for port in members(row["ports"]):
                self.groups_of[port].append(group)
            acls = self._follow("ACL", row["acls"])
            is_stateful = any(acl["action"] == "allow-related" for acl in acls)
            into.groups[group] = wiring.Group(is_stateful if acls else None)
            for acl in acls:
                rule_id, rule = acl["external_ids"].get("neutron:security_group_rule_id"), _rule(group, acl["match"])
                if not (rule_id and rule and acl["action"] == ("allow-related" if is_stateful else "allow-stateless")):
                    self._cannot_read("ACL", acl, "action", "match")
                # One that names a deleted group matches nothing.
                elif (not rule.remote_group or rule.remote_group in groups) and (
                    not rule.remote_address_group or rule.remote_address_group in into.address_groups
                ):
                    into.rules[rule_id] = rule
        for row in self.tables["Port_Group"].values():
            is_known = f"neutron:{key}" in row["external_ids"] or row["name"] == "neutron_pg_drop"
            if not is_known and row["ports"] and row["acls"]:
                self._cannot_read("Port_Group", row, "name")

    def _read_limits(self) -> None:
        for row in self.tables["QoS"].values():
            ids, port = row["external_ids"], re.match(r'(?:in|out)port == "([^"]+)"', row["match"])
            holder = ids.get("neutron:fip_id") or ids.get("neutron:router_id")
            if not port or not (holder or port[0] == row["match"]):
                self._cannot_read("QoS", row, "match")
                continue
            direction = "egress" if row["direction"] == "from-lport" else "ingress"
            values = row["bandwidth"] | row["action"]
            self.limits[holder or port[1]] |= {(direction, what, value) for what, value in values.items()}

    def _read_network(self, network: str, row: Record) -> None:
        ids, ports = row["external_ids"], self._follow("Logical_Switch_Port", row["ports"])
        segments = frozenset(
            (each["name"].removeprefix("provnet-"), each["options"]["network_name"], str(each["tag"] or ""))
            for each in ports
            if each["type"] == "localnet"
        )
        mtu = int(ids["neutron:mtu"]) if "neutron:mtu" in ids else None
        self.into.networks[network] = wiring.Network(mtu, segments, row["other_config"].get("vlan-passthru") == "true")
        self.into.about[network] = About(ids["neutron:network_name"])
        for acl in self._follow("ACL", row["acls"]):
            self._cannot_read("ACL", acl, "action", "match")
        records = (each for dns in self._follow("DNS", row["dns_records"]) for each in dns["records"].items())
        names = {ip: name for name, ips in records if "." not in name for ip in ips.split()}
        for port in ports:
            if REVISION in port["external_ids"]:
                self._read_port(network, port, self._addresses(port, ports), names)

    def _addresses(self, row: Record, neighbours: list[Record]) -> frozenset[str]:
        if peer := self.router_ports.get(row["name"]):
            return frozenset(members(peer["networks"]))
        if row["type"] != "virtual" or "neutron:vnic_type" in row["external_ids"]:
            return frozenset(_cidrs(row))
        # Zed, which writes no vnic_type, ends the list at the virtual address. Only port security has the rest.
        ranges = {ipaddress.ip_network(cidr, strict=False) for port in neighbours for cidr in _cidrs(port)}
        allowed = (ip for entry in members(row["port_security"]) for ip in entry.split()[1:] if "/" not in ip)
        rest = {f"{ip}/{each.prefixlen}" for ip in allowed for each in ranges if ipaddress.ip_address(ip) in each}
        return frozenset(_cidrs(row)) | rest.difference(*map(_cidrs, neighbours))

    def _read_port(self, network: str, row: Record, addresses: frozenset[str], dns_names: dict[str, str]) -> None:
        port, ids, options = row["name"], row["external_ids"], row["options"]
        keys = ("port_name", "project_id", "device_id", "device_owner")
        name, project, device, owner = (ids.get(f"neutron:{key}", "") for key in keys)
        about = self.into.about[port] = About(name, project, device, owner, is_up=row["up"] is True)
        for address in addresses:
            self.into.held[network, range_of(address)][port] = address.partition("/")[0]
        if row["type"] not in _PORT_TYPES:
            self._cannot_read("Logical_Switch_Port", row, "name", "type")
        peer = self.router_ports.get(port)
        ips = sorted(address.partition("/")[0] for address in addresses)
        # Since 2026.2 a pair with a MAC of its own is there a second time, after this word.
        allowed = [entry.split() for entry in members(row["port_security"]) if not entry.startswith("VRRPv3")]
        entries = [entry.split() for entry in members(row["addresses"]) if ":" in entry]
        macs = [mac for mac, *own in entries if bool(own) == bool(ips)]
        mac = peer["mac"] if peer else macs[0] if len(macs) == 1 else None
        limits = self.limits.get(port, set()) | {
            ("egress", what, int(options[option]) // 1000)
            for option, what in (_PORT_LIMITS.items() if self.into.networks[network].segments else ())
            if options.get(option, "0") != "0"
        }
        is_trusted, is_plain = about.owner.startswith("network:"), not (row["type"] or row["parent_name"])
        host = options.get("requested-chassis", "")  # It names two during a migration.
        self.into.ports[port] = wiring.Port(
            network=network,
            mac=mac and mac.lower(),
            addresses=addresses,
            enabled=row["enabled"] is not False,
            secured=None if is_trusted else bool(allowed),
            pairs=frozenset((at.lower(), ip) for at, *rest in allowed for ip in rest if at != mac or ip not in ips),
            groups=frozenset(self.groups_of.get(row["_uuid"], ())),
            host=host if host and is_plain and "," not in host else None,
            vnic_type=ids.get("neutron:vnic_type") or None,
            trunk=(row["parent_name"], row["tag"]) if row["parent_name"] else (),
            dhcp_options=frozenset(() if is_trusted else self._own_options(network, row, addresses)),
            dns_name=next(filter(None, map(dns_names.get, ips)), "") if about.device else "",
            limits=frozenset(limits),
            advertises=peer["ipv6_ra_configs"].get("address_mode", "").replace("_", "-") if peer else "",
        )

    def _own_options(self, network: str, row: Record, addresses: frozenset[str]) -> Iterator[tuple[int, str, str]]:
        for version in {6 if ":" in address else 4 for address in addresses}:
            if not row[f"dhcpv{version}_options"]:
                yield version, wiring.NO_DHCP, "true"
            for own in self._follow("DHCP_Options", row[f"dhcpv{version}_options"]):
                subnet = own["external_ids"].get("subnet_id")
                if subnet not in self.subnets:
                    self._cannot_read("DHCP_Options", own, "cidr")
                    continue
                self.into.subnet_ids[network, self.into.dhcp[subnet].cidr] = subnet
                usual = self.subnets[subnet]["options"]
                for name, value in own["options"].items() - usual.items():
                    if name == "classless_static_route" and name in usual:  # A port's routes follow its subnet's.
                        value = value.replace(f"{usual[name][:-1]}, ", "{", 1)
                    if name != "server_mac":
                        yield version, name, value.strip('"')

    def _read_router(self, router: str, row: Record) -> None:
        into = self.into
        peers = {each["name"].removeprefix("lrp-"): each for each in self._follow("Logical_Router_Port", row["ports"])}
        for port in sorted(port for port in peers if port not in into.ports):  # A difference would walk all ports.
            self._cannot_read("Logical_Router_Port", peers.pop(port), "name")
        for port, peer in peers.items():
            subnets, ranges = peer["external_ids"].get("neutron:subnet_ids", "").split(), members(peer["networks"])
            if len(subnets) == len(ranges) == 1:
                into.subnet_ids[into.ports[port].network, range_of(ranges[0])] = subnets[0]
        gateway = min((port for port in peers if into.about[port].owner == wiring.GATEWAY), default="")
        exits, routes, probes = set(), set(), False
        for route in self._follow("Logical_Router_Static_Route", row["static_routes"]):
            if route["policy"] == "src-ip" or route.get("route_table"):
                self._cannot_read("Logical_Router_Static_Route", route, "ip_prefix", "nexthop")
            elif gateway and "neutron:is_ext_gw" in route["external_ids"]:
                exits.add(hop := route["nexthop"])
                probes |= bool(route.get("bfd"))
                for cidr in map(range_of, into.ports[gateway].addresses):
                    if ipaddress.ip_address(hop) in ipaddress.ip_network(cidr):
                        into.gateways[into.ports[gateway].network, cidr] = hop
            else:
                routes.add((range_of(route["ip_prefix"]), route["nexthop"]))
        with_v4 = {port for port in peers if any("." in address for address in into.ports[port].addresses)}
        translates = any(nat["type"] == "snat" for nat in self._follow("NAT", row["nat"]))
        if with_v4 == {gateway}:
            into.idle_routers.add(router)
        into.about[router] = About(row["external_ids"]["neutron:router_name"], into.project_of(list(peers)))
        into.routers[router] = wiring.Router(
            enabled=row["enabled"] is not False,
            ports=frozenset(peers),
            gateway=gateway,
            snat=translates if translates or gateway in with_v4 else None,
            exits=frozenset(exits),
            routes=frozenset(routes),
            probes=probes if exits else None,
            limits=frozenset(self.limits.get(router, ())),
        )
        self._read_floating_ips(router, row)

    def _read_floating_ips(self, router: str, row: Record) -> None:
        found = self.into.floating_ips
        for nat in self._follow("NAT", row["nat"]):
            ids = nat["external_ids"]
            if floating := ids.get("neutron:fip_id"):
                port, limits = ids["neutron:fip_port_id"], frozenset(self.limits.get(floating, ()))
                found[floating] = wiring.FloatingIp(nat["external_ip"], router, port, nat["logical_ip"], limits=limits)
                self.into.about[floating] = About(mac=ids.get("neutron:fip_external_mac", ""))
            elif nat["type"] != "snat":
                self._cannot_read("NAT", nat, "external_ip", "logical_ip")
        for balancer in self._follow("Load_Balancer", row["load_balancer"]):
            # Any other balancer is Octavia's, which has a database of its own.
            if named := re.fullmatch(r"pf-floatingip-(.{36})-([a-z]+)(-\d+)?", balancer["name"]):
                for outer, inner in balancer["vips"].items():
                    (address, outer_port), (inside, inner_port) = outer.split(":"), inner.split(":")
                    new = wiring.Forwarding(named[2], inside, int(outer_port), int(inner_port), bool(named[3]))
                    limits = frozenset(self.limits.get(named[1], ()))
                    own = found.get(named[1]) or wiring.FloatingIp(address, router, limits=limits)
                    found[named[1]] = replace(own, forwardings=own.forwardings | {new})


def range_of(address: str) -> str:
    """Millions of addresses lie in a few thousand ranges, and `ipaddress` is slow."""
    ip, _, length = address.partition("/")
    try:
        packed = inet_pton(AF_INET6 if ":" in ip else AF_INET, ip)
        free = len(packed) * 8 - _LENGTHS[length]
        return _range(len(packed), int.from_bytes(packed) >> free << free, length)
    except (OSError, ValueError, KeyError):  # It has no prefix length, or is no address.
        return str(ipaddress.ip_network(address, strict=False))


@lru_cache(maxsize=1 << 16)
def _range(size: int, first: int, length: str) -> str:
    return f"{ipaddress.ip_address(first.to_bytes(size))}/{length}"


def _cidrs(port: Record) -> list[str]:
    return str(port["external_ids"].get("neutron:cidrs", "")).split()


def _dhcp(row: Record) -> wiring.Dhcp:
    cidr, options = range_of(row["cidr"]), row["options"]
    servers = tuple(_listed(options.get("dns_server", "")))
    if ":" in cidr:
        return wiring.Dhcp(cidr, None, servers, None, options.get("dhcpv6_stateless") == "true")
    if not options:  # neutron has no address to serve it from.
        return wiring.Dhcp(cidr, "", None, None, False)
    gateway, words = options.get("router", ""), _listed(options.get("classless_static_route", ""))
    routes = zip(map(range_of, words[::2]), words[1::2], strict=True)
    return wiring.Dhcp(cidr, gateway, servers, owners_routes(set(routes), gateway), False)


def owners_routes(routes: set[tuple[str, str]], gateway: str) -> wiring.Routes:
    """Without those that neutron adds by itself."""
    return frozenset(each for each in routes if each[0] != "169.254.169.254/32" and each != ("0.0.0.0/0", gateway))


def _listed(value: str) -> list[str]:
    return re.findall(r"[^{}, ]+", value)


def _rule(group: str, match: str) -> wiring.Rule | None:
    if not (found := _MATCH.fullmatch(match)):
        return None
    part = found.groupdict("")
    return wiring.Rule(
        group=group,
        direction="ingress" if part["side"] == "out" else "egress",
        version=part["version"],
        protocol=_PROTOCOLS.get(part["name"], part["number"]),
        first=part["only"] or part["first"],
        last=part["only"] or part["last"],
        remote_range=part["range"] and range_of(part["range"]),
        remote_group=part["group"].replace("_", "-"),
        remote_address_group=part["set"].replace("_", "-"),
    )
