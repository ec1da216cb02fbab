"""The rows of neutron's from which its agent makes a port's firewall."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database
from rollcall.backup.openstack.protocols import PROTOCOLS
from rollcall.model.members import Range
from rollcall.openstack.firewall.rules import VIA, WORLD, Rule, peer_of, range_of, remote_of, version_of

IPIP = "ipip"  # It keeps its name, since the two firewalls take that for different protocols.
_HALVES = {"4": ("0.0.0.0/1", "128.0.0.0/1"), "6": ("::/1", "8000::/1")}  # An ipset cannot hold a `/0`.


@dataclass
class Places:
    """Which port has each address. Projects' ranges overlap, so an address means something only to a project."""

    networks: Mapping[str, str]  # Of every port.
    fixed: Callable[[str], Iterable[str]]  # A port's own addresses.
    pairs: dict[str, set[str]]  # By port, as peers.
    subnets: Iterable[tuple[str, Range]]  # Each with its network.
    near: Mapping[str, set[str]]  # By project, the networks on which its VMs are.

    def holders(self, project: str, peer: str) -> list[str]:
        """Return the ports that the project can mean by this, which have it as an address or as a pair."""
        by_network, near = self._holders.get(peer, {}), self.near.get(project, ())
        if found := [port for network in near for port in by_network.get(network, ())]:
            return found
        if "/" not in peer and any(range_of(peer).network_address in it for each in near for it in self._ranges[each]):
            return []
        return [port for ports in by_network.values() for port in ports]

    def is_vacant(self, project: str, peer: str) -> bool:
        """Return whether it is an address of one of the cloud's subnets, and no port has it."""
        if not peer or "/" in peer or peer.startswith(VIA) or self.holders(project, peer):
            return False
        ip = range_of(peer)
        return any(ip.supernet(new_prefix=bits) in self._all_ranges for bits in range(ip.prefixlen))

    @cached_property
    def _holders(self) -> dict[str, dict[str, list[str]]]:
        found: dict[str, dict[str, list[str]]] = defaultdict(dict)
        for port, network in self.networks.items():
            for peer in (*self.fixed(port), *self.pairs.get(port, ())):
                found[peer].setdefault(network, []).append(port)
        return found

    @cached_property
    def _ranges(self) -> dict[str, list[Range]]:
        found = defaultdict(list)
        for network, cidr in self.subnets:
            found[network].append(cidr)
        return found

    @cached_property
    def _all_ranges(self) -> set[Range]:
        return {cidr for cidrs in self._ranges.values() for cidr in cidrs}


class Tables:
    """Groups, their rules and their ports. A repair changes them here before it writes anything."""

    def __init__(self, neutron: Database, places: Places) -> None:
        self.places = places
        self.rules: dict[str, set[Rule]] = defaultdict(set)  # By group.
        self.ranges: dict[str, set[str]] = {}  # By address group, if a rule names it.
        for row in neutron.rows(schema.SecurityRule):
            self.rules[row.security_group_id].add(rule_of(row))
            if row.remote_address_group_id:
                self.ranges[row.remote_address_group_id] = set()
        for entry in neutron.rows(schema.GroupAddress):
            self.ranges.get(entry.address_group_id, set()).add(peer_of(entry.address))
        self.groups: dict[str, frozenset[str]] = defaultdict(frozenset)  # By port.
        self.ports: dict[str, set[str]] = defaultdict(set)  # By group.
        self._members: dict[str, dict[tuple[str, bool], frozenset[str]]] = defaultdict(dict)
        for binding in neutron.rows(schema.GroupBinding):
            if binding.port_id in places.networks:
                self.join(binding.port_id, binding.security_group_id)

    def join(self, port: str, group: str) -> None:
        """Put the port in the group."""
        self.groups[port] |= {group}
        self.ports[group].add(port)
        self._members.pop(group, None)

    def leave(self, port: str, group: str) -> None:
        """Take the port out of the group."""
        self.groups[port] -= {group}
        self.ports[group].discard(port)
        self._members.pop(group, None)

    def unpair(self, port: str, pair: str) -> None:
        """Take an allowed pair from the port."""
        self.places.pairs[port].discard(pair)
        for group in self.groups[port]:
            self._members.pop(group, None)

    def peers(self, port: str, version: str, *, is_hybrid: bool) -> frozenset[str]:
        """Return whom a rule admits because this port is in the group that it names."""
        own = [ip for ip in self.places.fixed(port) if version_of(ip) == version]
        found = {*own, *(pair for pair in self.places.pairs.get(port, ()) if version_of(pair) == version)}
        if WORLD[version] in found and is_hybrid:
            return frozenset(found - {WORLD[version]}).union(_HALVES[version])
        return frozenset(found).union(VIA + ip for ip in own if WORLD[version] in found)

    def members(self, group: str, version: str, *, is_hybrid: bool) -> frozenset[str]:
        """Return whom a rule admits by naming this group, or address group."""
        known = self._members[group]
        if (version, is_hybrid) not in known:
            ranges = frozenset(each for each in self.ranges.get(group, ()) if version_of(each) == version)
            ports = (self.peers(port, version, is_hybrid=is_hybrid) for port in self.ports.get(group, ()))
            known[version, is_hybrid] = ranges.union(*ports)
        return known[version, is_hybrid]


def rule_of(row: schema.SecurityRule) -> Rule:
    """Return the rule in one of neutron's rows."""
    version, name = row.ethertype[-1:], row.protocol.lower()
    protocol = name if name == IPIP else PROTOCOLS.get(name, name)
    group = row.remote_group_id or row.remote_address_group_id
    remote = f"@{group}" if group else remote_of(row.remote_ip_prefix)
    protocol = "58" if (version, protocol) == ("6", "1") else protocol
    return Rule(row.direction, version, protocol, row.port_range_min, row.port_range_max, remote)


def read_pairs(neutron: Database) -> dict[str, set[str]]:
    """Return each port's allowed pairs, as peers."""
    pairs = defaultdict(set)
    for row in neutron.rows(schema.AddressPair):
        pairs[row.port_id].add(peer_of(row.ip_address))
    return pairs


def read_places(neutron: Database, near: Mapping[str, set[str]]) -> Places:
    """Return the addresses as neutron's rows have them."""
    fixed = defaultdict(list)
    for row in neutron.rows(schema.IpAllocation):
        fixed[row.port_id].append(row.ip_address)
    networks = {port.id: port.network_id for port in neutron.rows(schema.Port)}
    subnets = [(subnet.network_id, range_of(subnet.cidr)) for subnet in neutron.rows(schema.Subnet)]
    return Places(networks, fixed.__getitem__, read_pairs(neutron), subnets, near)
