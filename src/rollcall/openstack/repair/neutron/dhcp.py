"""DHCP that has been switched off since the dump. neutron's agent would serve those subnets again."""

import ipaddress
from collections import defaultdict

from rollcall.backup.openstack import schema
from rollcall.model.ids import subnet_id
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.networks import Networks, Range
from rollcall.openstack.repair.work import Topic, Work


def compare_dhcp(work: Work, networks: Networks) -> None:
    neutron, evidence = work.databases.one("neutron"), work.evidence
    ports = (port for port in neutron.rows(schema.Port) if port.device_owner == "network:dhcp")
    servers = {port.id for port in ports if port.device_id != "reserved_dhcp_port"}
    hosts = {fact["openstack_host"] or host: fact for host, fact in evidence.hosts.items()}
    sure = {host for host, fact in hosts.items() if is_sure(fact)}
    host_of = {row.port_id: row.host for row in neutron.rows(schema.Binding) if row.port_id in servers}
    served_by: dict[str, set[str]] = defaultdict(set)  # In the dump. A server has an address in each of its subnets.
    for address in neutron.rows(schema.IpAllocation):
        if address.port_id in servers:
            served_by[address.subnet_id].add(host_of.get(address.port_id, ""))
    spaces: dict[str, list[Fact]] = defaultdict(list)
    for space in evidence.subnets.values():
        if space.reported and space.as_reported("neutron_subnets"):
            spaces[space["network"]].append(space)
    reported = [port for port in evidence.ports.values() if port.reported]
    has_server = {port["network"] for port in reported if port["owner"] == "dhcp"}
    has_guests = {port["network"] for port in reported if port["vm"] and evidence.is_in_use(port)}
    for row in neutron.rows(schema.Subnet):
        range_, network = ipaddress.ip_network(row.cidr, strict=False), row.network_id
        if not (_would_be_listed(row, range_) and served_by[row.id] and served_by[row.id] <= sure):
            continue
        own = spaces[network]
        if own and len(networks.by_id[network].segments) <= 1:
            if all(space.live and not _serves(space, range_) for space in own):
                _switch_off(work, networks, row)
        elif own or network in has_server:
            _compare_addresses(work, networks, row, {hosts[host]["host"] for host in served_by[row.id]})
        elif network in has_guests:
            _keep_stopped(work, row)
    _compare_ovn(work, networks)


def _compare_addresses(work: Work, networks: Networks, row: schema.Subnet, hosts: set[str]) -> None:
    """Goes by the servers' own addresses, where no list of ranges tells.

    The export has only one server's list, and neutron tells a server only of changes in its own segment. A server that
    is left with SLAAC subnets alone has no list.
    """
    evidence, range_ = work.evidence, ipaddress.ip_network(row.cidr, strict=False)
    servers = evidence.dhcp_servers.get(row.network_id, set())
    if not servers or any(ipaddress.ip_address(ip) in range_ for _, ip in servers):
        return
    if hosts <= {host for host, _ in servers}:
        _switch_off(work, networks, row)
        return
    ports = (port for port in evidence.ports.values() if port["network"] == row.network_id)
    guests = (port["port"] for port in ports if port.reported and port["vm"] and evidence.is_in_use(port))
    held = (each for port in guests for each in evidence.addresses_by_port.get(port, ()) if each.claimed)
    if any(ipaddress.ip_address(each.ip) in range_ for each in held):
        _keep_stopped(work, row)


def _compare_ovn(work: Work, networks: Networks) -> None:
    """With DHCP, a subnet loses its options and the metadata port's address. Options that no port has are not seen."""
    neutron, evidence = work.databases.one("neutron"), work.evidence
    ports = {port.id for port in neutron.rows(schema.Port) if port.device_owner == "network:distributed"}
    if not ports:
        return
    served = {address.subnet_id for address in neutron.rows(schema.IpAllocation) if address.port_id in ports}
    for row in neutron.rows(schema.Subnet):
        range_ = ipaddress.ip_network(row.cidr, strict=False)
        space = evidence.subnets.get(subnet_id(row.network_id, row.cidr), Fact())
        reporter = evidence.hosts.get(space["source"].removeprefix("agent:"), Fact())
        if not (row.id in served and row.enable_dhcp == "1" and range_.version == 4):
            continue
        if not (space.live and is_sure(reporter) and str(range_) in space.as_reported("cidrs").split()):
            continue
        has_options = any(each.endswith(f"={range_}") for each in space.as_reported("neutron_subnets").split())
        held = evidence.metadata.get(space["subnet"], ())
        if not has_options and not any(ipaddress.ip_address(each["ip"]) in range_ for each in held):
            _switch_off(work, networks, row)


def is_sure(host: Fact) -> bool:
    return host.live and not {"ips", "ports"} & set(host["unsure"].split())


def _switch_off(work: Work, networks: Networks, row: schema.Subnet) -> None:
    work.change(Topic.CORRECTED, f"subnet {row.id} ({row.cidr}) has DHCP no more")
    networks.sql.update("subnets", {"id": row.id}, {"enable_dhcp": 0})
    networks.settings[row.id].has_dhcp = False


def _keep_stopped(work: Work, row: schema.Subnet) -> None:
    """Its server has gone. A host that was installed anew looks the same."""
    why = f"they would serve {row.cidr} again, unless DHCP is switched off for subnet {row.id} first"
    work.keep_stopped(f"the DHCP hosts of network {row.network_id}: {why}", daemon="neutron-dhcp-agent")


def _would_be_listed(row: schema.Subnet, range_: Range) -> bool:
    """Whether dnsmasq surely gets a range for it. neutron keeps DHCP on in a subnet with SLAAC or stateless DHCP."""
    is_stateful = row.ipv6_address_mode == "dhcpv6-stateful" or not (row.ipv6_address_mode or row.ipv6_ra_mode)
    return row.enable_dhcp == "1" and (range_.version == 4 or (is_stateful and range_.prefixlen >= 64))


def _serves(space: Fact, range_: Range) -> bool:
    return any(ipaddress.ip_network(cidr, strict=False).overlaps(range_) for cidr in space["cidrs"].split())
