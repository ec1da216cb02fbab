"""neutron's networks and subnets: the dump's, and those that the machines show to be newer."""

import dataclasses
import ipaddress
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain, count

from msgspec.structs import replace

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database
from rollcall.model import dhcp
from rollcall.model.addresses import canonical_ip
from rollcall.model.ids import subnet_id
from rollcall.openstack.repair.entries import dumped, lost, made_safe, seen, withheld
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.sql import NOW, Columns, Raw, Writer
from rollcall.openstack.repair.work import Doubt, Topic, Work, derived_id

Range = ipaddress.IPv4Network | ipaddress.IPv6Network
Place = tuple[str, str, str]  # A segment's type, physical network and number.

# network_type: where ML2 records which segment numbers are taken
SEGMENT_TABLES = {
    "vxlan": ("ml2_vxlan_allocations", "vxlan_vni"),
    "geneve": ("ml2_geneve_allocations", "geneve_vni"),
    "gre": ("ml2_gre_allocations", "gre_id"),
    "vlan": ("ml2_vlan_allocations", "vlan_id"),
}
TUNNELS = ("vxlan", "geneve", "gre")
OVNS_OWN: Place = ("geneve", "", "")
_EUI_64 = b"\xff\xfe"  # Stands between the halves of a MAC, in the address that follows from it.


@dataclass(frozen=True, slots=True)
class Subnet:
    id: str
    network: str
    range: Range
    gateway: str
    ipam: str  # Its id in the tables that hand out addresses.
    is_stateless: bool = False  # Each address follows from a port's MAC, and none can be asked for.
    segment: str = ""  # Only on a routed network.

    def __hash__(self) -> int:
        return hash(self.id)  # A range's hash is slow.

    @property
    def space(self) -> str:
        return subnet_id(self.network, str(self.range))

    def __contains__(self, ip: str) -> bool:
        return ipaddress.ip_address(ip) in self.range

    def derives(self, ip: str, mac: str) -> bool:
        """Whether it is the address that a card with this MAC has here."""
        if not self.is_stateless:
            return False
        own = ipaddress.ip_address(ip).packed[8:]
        return own[3:5] == _EUI_64 and bytes([own[0] ^ 2, *own[1:3], *own[5:]]).hex(":") == mac.lower()


@dataclass(slots=True)
class Settings:
    """What a subnet's guests are told, as the repair has it so far."""

    has_dhcp: bool = False
    ipv6_mode: str = ""
    dns: list[str] = field(default_factory=list)
    routes: set[tuple[str, str]] = field(default_factory=set)


@dataclass(frozen=True, slots=True)
class Network:
    row: schema.Network
    segments: list[schema.Segment]

    def segment_of(self, port: Fact) -> schema.Segment | None:
        """A routed network has a segment for each group of hosts."""
        seen = [segment for segment in self.segments if _place(segment) == _place_seen(port)]
        return next(iter(seen or self.segments), None)


def unlinked(subnet: str) -> str:
    """What stands for a subnet's id in `ipamsubnets` while the whole subnet is withheld."""
    return "withheld" + subnet[8:]


def dumped_subnets(neutron: Database) -> Iterator[Subnet]:
    links = {row.neutron_subnet_id: row.id for row in neutron.rows(schema.IpamSubnet)}
    for row in neutron.rows(schema.Subnet):
        ipam = links.get(row.id) or links.get(unlinked(row.id), "")
        is_stateless = row.ipv6_address_mode in ("slaac", "dhcpv6-stateless")
        cidr = ipaddress.ip_network(row.cidr, strict=False)
        yield Subnet(row.id, row.network_id, cidr, row.gateway_ip, ipam, is_stateless, row.segment_id)


def insert_resource(sql: Writer, table: str, row: Columns, revision: int) -> None:
    """Every resource of neutron's has a row of standard attributes."""
    about = {"resource_type": table, "created_at": NOW, "updated_at": NOW, "description": "Recovered by Rollcall"}
    # The server numbers the first. The rest count on from that, so that one statement can insert many.
    number = Raw(f"@first_attributes + {sql.script.resources}")
    if sql.script.resources:
        sql.insert("standardattributes", {"id": number, **about, "revision_number": revision})
    else:
        sql.insert("standardattributes", {**about, "revision_number": revision})
        sql.script.add("SET @first_attributes = LAST_INSERT_ID()")
    sql.script.resources += 1
    sql.insert(table, {**row, "standard_attr_id": number})


def delete_resource(sql: Writer, table: str, resource: str) -> None:
    sql.script.add(f"SET @attributes = {sql.select(table, 'standard_attr_id', {'id': resource}).sql}")
    sql.delete("standardattributes", {"id": Raw("@attributes")})  # The resource and the rest of it follow.


class Networks:
    def __init__(self, work: Work, revision: int) -> None:
        self.work, self.revision = work, revision
        database = work.databases.one("neutron")
        self.sql = work.writer(database)
        self.by_id = {row.id: Network(row, []) for row in database.rows(schema.Network)}
        self._users: dict[Place, str] = {}  # The network that has each segment.
        for segment in database.rows(schema.Segment):
            self.by_id[segment.network_id].segments.append(segment)
            self._users[_place(segment)] = segment.network_id
        self.links = {row.neutron_subnet_id: row.id for row in database.rows(schema.IpamSubnet)}
        self.subnets: dict[str, list[Subnet]] = defaultdict(list)  # By address space.
        self.deleted: set[str] = set()  # The dump's subnets whose place a newer one has.
        self.lost: list[Range] = []  # Newer subnets whose network nothing tells.
        for subnet in dumped_subnets(database):
            self.subnets[subnet.space].append(subnet)
        self.dumped: dict[str, list[Subnet]] = defaultdict(list)  # By network.
        for subnet in chain.from_iterable(self.subnets.values()):
            self.dumped[subnet.network].append(subnet)
        self.settings = {
            row.id: Settings(row.enable_dhcp != "0", row.ipv6_address_mode) for row in database.rows(schema.Subnet)
        }
        for server in sorted(database.rows(schema.NameServer), key=lambda row: int(row.order)):
            self.settings.get(server.subnet_id, Settings()).dns.append(canonical_ip(server.address))
        for route in database.rows(schema.SubnetRoute):
            self.settings.get(route.subnet_id, Settings()).routes.add((route.destination, route.nexthop))
        self._next_hops = {(row.subnet_id, row.nexthop) for row in database.rows(schema.SubnetRoute)}
        self._pools: dict[str, list[schema.Pool]] = defaultdict(list)
        for pool in database.rows(schema.Pool):
            self._pools[pool.subnet_id].append(pool)

    def subnet_of(self, network: str, ip: str) -> Subnet | None:
        return next((subnet for subnet in self.subnets.get(subnet_id(network, ip), ()) if ip in subnet), None)

    def repair(self) -> None:
        ports = defaultdict(list)
        for port in self.work.evidence.ports.values():
            if port.reported and port["network"]:
                ports[port["network"]].append(port)
        for network in sorted(ports.keys() & self.by_id.keys()):  # First, since a newer one may have its old segment.
            self._check_segments(self.by_id[network], ports[network])
        for network, plugged in sorted(ports.items()):
            if network not in self.by_id:
                self._add_network(network, plugged)
                if network in self.by_id:  # It was given one segment, and may have more.
                    self._check_segments(self.by_id[network], plugged)
            elif self.by_id[network].row.name == _name(network) and not self.by_id[network].row.project_id:
                self._give_owner(network, self._owner(plugged))
        for space in self.work.evidence.subnets.values():
            if space.reported:
                self._add_subnets(space, ports.get(space["network"], []))
                self._correct_network(space, ports.get(space["network"], []))
        for network in sorted(self.work.evidence.dhcp_servers.keys() & self.by_id.keys()):
            if len(self.by_id[network].segments) > 1:
                self._follow_servers(network, ports.get(network, []))

    def _follow_servers(self, network: str, ports: list[Fact]) -> None:
        """The export has one server's list of ranges, and neutron tells a server only of changes in its own segment."""
        for host, ip in sorted(self.work.evidence.dhcp_servers[network]):
            if subnet := self.subnet_of(network, ip):
                self._switch_on(subnet)
                continue
            why = f"the subnet of {ip}, which {host} serves, is not added, because the export lacks its range"
            guests = (each for port in ports if port["vm"] for each in self._addresses_in_use(port))
            if any((":" in each) == (":" in ip) and not self.subnet_of(network, each) for each in guests):
                self.work.keep_stopped(f"the DHCP hosts of network {network}: {why}", daemon="neutron-dhcp-agent")
            else:
                self.work.note(Topic.LOST, f"In network {network}, {why}.")

    def _addresses_in_use(self, port: Fact) -> list[str]:
        evidence = self.work.evidence
        held = evidence.addresses_by_port.get(port["port"], ()) if evidence.is_in_use(port) else ()
        return [each.ip for each in held if each.claimed]

    def _switch_on(self, subnet: Subnet) -> None:
        if not self.settings[subnet.id].has_dhcp:
            self.settings[subnet.id].has_dhcp = True
            self.work.change(Topic.CORRECTED, f"subnet {subnet.id} ({subnet.range}) has DHCP")
            self.sql.update("subnets", {"id": subnet.id}, {"enable_dhcp": 1})

    def _check_segments(self, network: Network, ports: list[Fact]) -> None:
        """neutron's agents wire every port anew from the database when they start."""
        name = network.row.id
        # OVN names no segment, and what is known of a stopped VM's may be old.
        told = [port for port in ports if port["network_type"] and _place_seen(port) != OVNS_OWN]
        wired = list(filter(self.work.evidence.is_in_use, told))
        seen, listed = set(map(_place_seen, wired)), set(map(_place, network.segments))
        if seen <= listed:
            return
        place = min(seen)
        is_renumbered = len(seen) == len(listed) == 1 and place[:2] == min(listed)[:2] and place[0] in SEGMENT_TABLES
        if is_renumbered and (place not in self._users or self._vacate(place, name)):
            self._renumber(network, place)
            return
        for port in wired:
            if _place_seen(port) not in listed:
                why = f"port {port['port']} is on {_spelled(_place_seen(port))}, which network {name} does not have"
                self.work.keep_stopped(f"{port['host']}: {why}", port["host"])
                self.work.doubt(port["vm"], Doubt.UNKNOWN, why)

    def _renumber(self, network: Network, place: Place) -> None:
        """The old number stays taken, since a host that we do not see may still be on it."""
        (old,) = network.segments
        self.work.change(Topic.CORRECTED, f"network {old.network_id} is on {_spelled(place)}")
        network.segments[0] = new = replace(old, segmentation_id=place[2])
        self._users.pop(_place(old), None)
        self._users[place] = old.network_id
        self.sql.update("networksegments", {"id": old.id}, {"segmentation_id": int(place[2])})
        self._allocate(new)

    def _add_network(self, network: str, ports: list[Fact]) -> None:
        port = next((port for port in ports if port["network_type"]), None)
        if port is None:
            self.work.note(
                Topic.LOST,
                f"Network {network} is not in the dump, and no machine tells its segment.",
                lost("network", network, exists=False),
            )
            return
        place = _place_seen(port)
        if place == OVNS_OWN:  # OVN numbers its tunnels itself, so neutron's number only has to be unused.
            place = next(each for number in count(1) if (each := ("geneve", "", str(number))) not in self._users)
        if port["network_type"] != "local" and place in self._users and not self._vacate(place, network):
            return
        project = self._owner(ports)
        mtu = next(filter(None, (each["mtu"] for each in ports)), "") or self._subnet_mtu(network)
        row = schema.Network(network, "1", _name(network), project, mtu)
        segment = schema.Segment(derived_id("segment", network), network, *place)
        self.by_id[network] = Network(row, [segment])
        self._users[place] = network
        self.work.change(Topic.ADDED, f"network {network}", seen("network", network, exists=True))
        owner = f"is given to project {project}, whose VMs are on it" if project else "has no owner"
        self.work.note(
            Topic.LOST,
            f"Network {network} {owner}. Its name, sharing and routers are lost.",
            lost("network", network, project_id=project),
        )
        columns = {"id": network, "name": row.name, "project_id": project, "mtu": int(mtu)}
        insert_resource(self.sql, "networks", {**columns, "status": "ACTIVE", "admin_state_up": 1}, self.revision)
        self.sql.insert("networksecuritybindings", {"network_id": network, "port_security_enabled": 1})
        self._add_segment(segment)

    def _vacate(self, place: Place, network: str) -> bool:
        """The segment has gone to a newer network, so the one that has it in the dump must have given it up."""
        rival = self._users[place]
        if any(port.reported and port["network"] == rival for port in self.work.evidence.ports.values()):
            self.work.note(Topic.LOST, f"Network {network} cannot have its segment: {rival} has it, and is in use.")
            return False
        self.work.change(
            Topic.LOST,
            f"Network {rival} has lost its segment to {network}. It was probably deleted.",
            made_safe("network", rival, network_type="local", segmentation_id=None),
        )
        segment = next(segment for segment in self.by_id[rival].segments if _place(segment) == place)
        nowhere = {"network_type": "local", "physical_network": None, "segmentation_id": None}
        self.sql.update("networksegments", {"id": segment.id}, nowhere)
        return True

    def _owner(self, ports: list[Fact]) -> str:
        owners = {server.project for port in ports if (server := self.work.servers.get(port["vm"]))}
        return owners.pop() if len(owners) == 1 else ""

    def _give_owner(self, network: str, project: str) -> None:
        """For a network that an earlier repair added while it could not see its VMs."""
        if project:
            self.work.change(Topic.CORRECTED, f"network {network} is given to project {project}, whose VMs are on it")
            self.sql.update("networks", {"id": network}, {"project_id": project})
            self.sql.update("subnets", {"network_id": network}, {"project_id": project})

    def _subnet_mtu(self, network: str) -> str:
        spaces = (self.work.evidence.subnets.get(subnet_id(network, sample), Fact()) for sample in (".", ":"))
        return next(filter(None, (space["mtu"] for space in spaces)), "1500")

    def _add_segment(self, segment: schema.Segment) -> None:
        physical, number = _allocation(segment)
        row = {"id": segment.id, "network_id": segment.network_id, "network_type": segment.network_type, **physical}
        insert_resource(self.sql, "networksegments", {**row, "segmentation_id": number}, self.revision)
        self._allocate(segment)

    def _allocate(self, segment: schema.Segment) -> None:
        physical, number = _allocation(segment)
        if segment.network_type in SEGMENT_TABLES:
            table, column = SEGMENT_TABLES[segment.network_type]
            self.sql.delete(table, {**physical, column: number})
            self.sql.insert(table, {**physical, column: number, "allocated": 1})
        elif segment.network_type == "flat":
            self.sql.insert("ml2_flat_allocations", physical, unless=physical)

    def _release(self, segment: schema.Segment) -> None:
        physical, number = _allocation(segment)
        if self._users.get(_place(segment)) != segment.network_id:  # A newer network has it.
            return
        if segment.network_type in SEGMENT_TABLES:
            table, column = SEGMENT_TABLES[segment.network_type]
            self.sql.update(table, {**physical, column: number}, {"allocated": 0})
        elif segment.network_type == "flat":
            self.sql.delete("ml2_flat_allocations", physical)

    def _add_subnets(self, space: Fact, ports: list[Fact]) -> None:
        ids = {cidr: uuid for uuid, _, cidr in (pair.partition("=") for pair in space["neutron_subnets"].split())}
        for cidr in space["cidrs"].split():
            range_ = ipaddress.ip_network(cidr, strict=False)
            overlapping = [each for each in self.subnets.get(space["subnet"], ()) if each.range.overlaps(range_)]
            if space["network"] not in self.by_id or any(each.range != range_ for each in overlapping):
                self.work.note(Topic.LOST, f"Range {cidr} of network {space['network']} has no place in the dump.")
                self._hold_ports_in(range_, ports if overlapping else [])
            elif overlapping:
                if space.live and f"={cidr} " in space.as_reported("neutron_subnets") + " ":  # DHCP serves it.
                    self._correct_subnet(overlapping[0], space)
            else:
                uuid = ids.get(cidr) or derived_id("subnet", space["network"], cidr)
                options, is_stateless = options_of(space).get(uuid), self._is_stateless(space, range_, ports)
                gateway = options.gateway if options else self._gateway_of(space, range_)
                ipam = derived_id("ipam", uuid)
                subnet = Subnet(uuid, space["network"], range_, gateway, ipam, is_stateless)
                subnet = dataclasses.replace(subnet, segment=self._segment_for(subnet, ports))
                self._add_subnet(subnet, "dhcpv6-stateless" * is_stateless, has_dhcp=True)

    def _segment_for(self, subnet: Subnet, ports: list[Fact]) -> str:
        """That of a newer subnet. On a routed network, no DHCP agent serves one that has none."""
        segments = {_place(each): each.id for each in self.by_id[subnet.network].segments}
        siblings = self.dumped.get(subnet.network, [])
        is_routed = any(each.segment for each in siblings)  # neutron gives one to all of its subnets, or to none.
        if not is_routed and (siblings or len(segments) <= 1):
            return ""
        servers = self.work.evidence.dhcp_servers.get(subnet.network, set())
        hosts = {host for host, ip in servers if ip in subnet}
        told = (port for port in ports if port["network_type"] and _place_seen(port) != OVNS_OWN)
        wired = [(port, segments.get(_place_seen(port), "")) for port in told if self.work.evidence.is_in_use(port)]
        found = {segment for port, segment in wired if any(ip in subnet for ip in self._addresses_in_use(port))}
        if not found:  # A server has addresses only in the subnets of its host's segment.
            found = {segment for port, segment in wired if port["host"] in hosts}
            found |= {each.segment for each in siblings for host, ip in servers if host in hosts and ip in each}
        if not found and not hosts:  # A server that nothing places may be on a newer segment.
            found = set(segments.values())
        segment = found.pop() if is_routed and len(found) == 1 else ""
        about = f"the DHCP hosts of network {subnet.network}: subnet {subnet.id} ({subnet.range})"
        if not segment:
            self.work.keep_stopped(
                f"{about} gets no segment. Set its `segment_id`, if it had one", daemon="neutron-dhcp-agent"
            )
        elif not hosts and any(port["owner"] == "dhcp" and own == segment for port, own in wired):
            self.work.keep_stopped(
                f"{about} gets DHCP, but its segment's server has no address in it", daemon="neutron-dhcp-agent"
            )
        return segment

    def _gateway_of(self, space: Fact, range_: Range) -> str:
        """That of a newer subnet, from a source that gives no options."""
        if named := _paired_gateway(space, range_):
            return named
        if inside := [ip for ip in space["gateways"].split() if ipaddress.ip_address(ip) in range_]:
            return inside[0]
        ranges = [ipaddress.ip_network(cidr, strict=False) for cidr in space["cidrs"].split()]
        named_ips = map(ipaddress.ip_address, space.as_reported("gateways").split())
        if outside := [str(ip) for ip in named_ips if not any(ip in each for each in ranges)]:
            why = f"the subnet for {range_} gets no gateway, but they may name {' or '.join(outside)}"
            self.work.keep_stopped(f"the DHCP hosts of network {space['network']}: {why}", daemon="neutron-dhcp-agent")
        return ""

    def _is_stateless(self, space: Fact, range_: Range, ports: list[Fact]) -> bool:
        """DHCP has the same range in either mode. But nobody chooses the address of neutron's own port."""
        if range_.version != 6 or range_.prefixlen != 64:
            return False
        evidence = self.work.evidence
        own = [ip for _, ip in evidence.dhcp_servers.get(space["network"], ())]
        own += [each["ip"] for each in evidence.metadata.get(space["subnet"], ())]
        guests = (evidence.addresses_by_port.get(port["port"], ()) for port in ports if port["vm"])
        for ips in (own, [each.ip for held in guests for each in held if each.claimed]):
            if inside := [ip for ip in map(ipaddress.ip_address, ips) if ip in range_]:
                return all(ip.packed[11:13] == _EUI_64 for ip in inside)
        return False

    def _hold_ports_in(self, range_: Range, ports: list[Fact]) -> None:
        """The subnet was made anew with another size. DHCP would give its guests the old one's mask, or nothing."""
        for port in ports:
            held = self.work.evidence.addresses_by_port.get(port["port"], ())
            if port["vm"] in self.work.servers and any(ipaddress.ip_address(each.ip) in range_ for each in held):
                why = f"port {port['port']} is in range {range_}, which network {port['network']} does not have"
                self.work.doubt(port["vm"], Doubt.UNKNOWN, why)
        if ports:
            why = f"they would stop serving range {range_}"
            self.work.keep_stopped(
                f"the DHCP hosts of network {ports[0]['network']}: {why}", daemon="neutron-dhcp-agent"
            )

    def _correct_network(self, space: Fact, ports: list[Fact]) -> None:
        """neutron's DHCP agent serves no network that is down, and tells guests the MTU."""
        network = self.by_id.get(space["network"])
        if not (network and space.live and space.as_reported("neutron_subnets")):
            return
        wanted = {"mtu": space.as_reported("mtu") or network.row.mtu}
        if any(port["owner"] == "dhcp" for port in ports):
            wanted["admin_state_up"] = "1"
        if changes := {name: int(value) for name, value in wanted.items() if getattr(network.row, name) != value}:
            self.work.change(Topic.CORRECTED, f"network {network.row.id}: {', '.join(changes)}")
            self.sql.update("networks", {"id": network.row.id}, changes)
            self.by_id[network.row.id] = Network(replace(network.row, **wanted), network.segments)

    def _own_servers(self, subnet: Subnet) -> set[str]:
        """As sources. A silent one's list may be older than the dump."""
        evidence = self.work.evidence
        hosts = (host for host, ip in evidence.dhcp_servers.get(subnet.network, ()) if ip in subnet)
        return {f"agent:{host}" for host in hosts if evidence.hosts.get(host, Fact()).live}

    def current_list(self, subnet: Subnet, space: Fact) -> Fact | None:
        """On a routed network `space` may be another segment's, whose server is told of no change in this subnet."""
        hosts = self._own_servers(subnet)
        if len(self.by_id[subnet.network].segments) <= 1 or not hosts:
            return space
        lists = (space, *self.work.evidence.dhcp_lists.get(subnet.space, ()))
        return next((each for each in lists if each["source"] in hosts), None)

    def _correct_subnet(self, subnet: Subnet, shown: Fact) -> None:
        about = f"subnet {subnet.id} ({subnet.range})"
        if not (space := self.current_list(subnet, shown)):
            why = f"{about} keeps gateway {subnet.gateway or 'none'}, but only another segment's server is read"
            self.work.keep_stopped(f"the DHCP hosts of network {subnet.network}: {why}", daemon="neutron-dhcp-agent")
            return
        servers = self.work.evidence.dhcp_servers.get(subnet.network, ())
        is_hearsay = len(self.by_id[subnet.network].segments) > 1 and bool(servers)
        if not is_hearsay:
            self._switch_on(subnet)
        if is_anothers := is_hearsay and not self._own_servers(subnet):
            self.work.note(
                Topic.UNCONFIRMED,
                f"the gateway of {about}: no server of its segment is read",
                dumped("subnet", subnet.id, "gateway_ip"),
            )
        listed = space.as_reported("gateways").split()
        # Among several ranges, a gateway outside this one may be another's, or the router of a single port.
        is_alone = len(space.as_reported("cidrs").split()) == 1
        named = [ip for ip in listed if ip in subnet] or (listed if is_alone and len(listed) == 1 else [])
        # For want of a gateway, DHCP names the next hop of a default route. It names none for IPv6.
        is_a_route = not subnet.gateway and all((subnet.id, ip) in self._next_hops for ip in named)
        if subnet.range.version == 6 or subnet.gateway in named or is_a_route:
            return
        if len(named) == 1 and not is_anothers:
            self._change_gateway(subnet, named[0])
        elif named or (subnet.gateway and subnet.gateway not in listed):
            why = f"{about} keeps gateway {subnet.gateway or 'none'}, but they name {' and '.join(named) or 'none'}"
            self.work.keep_stopped(f"the DHCP hosts of network {subnet.network}: {why}", daemon="neutron-dhcp-agent")

    def _change_gateway(self, subnet: Subnet, gateway: str) -> None:
        """A gateway is in no pool, or a VM could be given it."""
        was = f"not {subnet.gateway or 'none'} as in the dump. Its pools and routers may have changed too"
        self.work.change(Topic.LOST, f"Subnet {subnet.id} ({subnet.range}) has gateway {gateway or 'none'}, {was}.")
        self.sql.update("subnets", {"id": subnet.id}, {"gateway_ip": gateway or None})
        siblings = self.subnets[subnet.space]
        siblings[siblings.index(subnet)] = dataclasses.replace(subnet, gateway=gateway)
        if gateway:
            self._split_pool(subnet, gateway)

    def take_from_pools(self, subnet: Subnet, ip: str, why: str) -> None:
        """Keep neutron from choosing an address for another port once the one that has it is deleted."""
        about = f"{ip} is in no pool of subnet {subnet.id}: {why}"
        self.work.script.about(about)
        if not subnet.is_stateless and self._split_pool(subnet, ip):
            pools = sorted(self._pools[subnet.id], key=lambda pool: ipaddress.ip_address(pool.first_ip))
            spans = [[pool.first_ip, pool.last_ip] for pool in pools]
            self.work.note(Topic.HELD_ADDRESSES, about, withheld("subnet", subnet.id, allocation_pools=spans))

    def _split_pool(self, subnet: Subnet, ip: str) -> bool:
        """Leave the address out of the subnet's pools, and return whether one had it."""
        base = int(subnet.range.network_address)
        for pool in self._pools[subnet.id]:
            first, taken, last = (int(ipaddress.ip_address(each)) - base for each in (pool.first_ip, ip, pool.last_ip))
            if first <= taken <= last:
                self._pools[subnet.id].remove(pool)
                self.sql.delete("ipallocationpools", {"subnet_id": subnet.id, "first_ip": pool.first_ip})
                self.sql.delete("ipamallocationpools", {"ipam_subnet_id": subnet.ipam, "first_ip": pool.first_ip})
                for low, high in ((first, taken - 1), (taken + 1, last)):
                    if low <= high:
                        self._add_pool(subnet, str(subnet.range[low]), str(subnet.range[high]))
                return True
        return False

    def _add_subnet(self, subnet: Subnet, ipv6_mode: str, *, has_dhcp: bool) -> None:
        self.subnets[subnet.space].append(subnet)
        self.links[subnet.id], self.settings[subnet.id] = subnet.ipam, Settings(has_dhcp, ipv6_mode)
        self.work.change(Topic.ADDED, f"subnet {subnet.id} ({subnet.range})", seen("subnet", subnet.id, exists=True))
        project = self.by_id[subnet.network].row.project_id
        said = "has lost its name and pools."
        guessed: dict[str, object] = {"project_id": project, "allocation_pools": _pools(subnet)}
        if subnet.range.version == 6:
            guessed |= dict.fromkeys(("ipv6_address_mode", "ipv6_ra_mode"), ipv6_mode or None)
            said += " Its IPv6 modes are inferred from its addresses." if ipv6_mode else " It has no IPv6 mode."
        if not subnet.gateway:
            guessed["gateway_ip"] = None
            said += " It has no gateway: set one if it had."
        self.work.note(Topic.LOST, f"Subnet {subnet.id} ({subnet.range}) {said}", lost("subnet", subnet.id, **guessed))
        row = {
            "id": subnet.id,
            "name": "",
            "project_id": project,
            "network_id": subnet.network,
            "enable_dhcp": has_dhcp,
        }
        shape = {"ip_version": subnet.range.version, "cidr": str(subnet.range), "gateway_ip": subnet.gateway or None}
        # The mode of advertising acts only on a router, which cannot be added without it.
        modes = dict.fromkeys(("ipv6_address_mode", "ipv6_ra_mode") if ipv6_mode else (), ipv6_mode)
        segment = {"segment_id": subnet.segment} if subnet.segment else {}
        insert_resource(self.sql, "subnets", {**row, **shape, **modes, **segment}, self.revision)
        self.sql.insert("ipamsubnets", {"id": subnet.ipam, "neutron_subnet_id": subnet.id})
        for first, last in _pools(subnet):
            self._add_pool(subnet, first, last)

    def _add_pool(self, subnet: Subnet, first: str, last: str) -> None:
        pool = {"id": derived_id("pool", subnet.id, first), "first_ip": first, "last_ip": last}
        self._pools[subnet.id].append(schema.Pool(subnet.id, first, last))
        self.sql.insert("ipallocationpools", {**pool, "subnet_id": subnet.id})
        if subnet.ipam:
            self.sql.insert("ipamallocationpools", {**pool, "ipam_subnet_id": subnet.ipam})


def options_of(space: Fact) -> dict[str, dhcp.Options]:
    return dhcp.unpack(space.as_reported("dhcp_options"))


def _paired_gateway(space: Fact, range_: Range) -> str:
    """Agents list gateways in the order of the ranges, each once. So the lists pair up if they are equally long."""
    ranges = [ipaddress.ip_network(cidr, strict=False) for cidr in space.as_reported("cidrs").split()]
    gateways = space.as_reported("gateways").split()
    if len(ranges) != len(gateways) or range_ not in ranges:
        return ""
    paired = gateways[ranges.index(range_)]
    inside = [ip for ip in gateways if ipaddress.ip_address(ip) in range_]
    return paired if paired in inside or not inside else ""


def _name(network: str) -> str:
    return f"recovered-{network[:8]}"


def _place(segment: schema.Segment) -> Place:
    return segment.network_type, segment.physical_network, segment.segmentation_id


def _place_seen(port: Fact) -> Place:
    return port["network_type"], port["physical_network"], port["segment"]


def _spelled(place: Place) -> str:
    return " ".join(filter(None, place))


def _allocation(segment: schema.Segment) -> tuple[dict[str, str], int | None]:
    physical = {"physical_network": segment.physical_network} if segment.physical_network else {}
    return physical, int(segment.segmentation_id) if segment.segmentation_id else None


def _pools(subnet: Subnet) -> list[tuple[str, str]]:
    """As neutron makes them by default: every host address but the gateway."""
    base = int(subnet.range.network_address)
    first, last = 1, subnet.range.num_addresses - (2 if subnet.range.version == 4 else 1)
    gateway = int(ipaddress.ip_address(subnet.gateway)) - base if subnet.gateway and subnet.gateway in subnet else 0
    spans = ((first, min(gateway - 1, last)), (gateway + 1, last))
    return [(str(subnet.range[low]), str(subnet.range[high])) for low, high in spans if low <= high]
