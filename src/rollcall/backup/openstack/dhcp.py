"""DHCP that has been switched off since the dump. neutron's agent would serve those subnets again."""

import ipaddress
from collections import defaultdict

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.evidence import Fact
from rollcall.backup.openstack.networks import Networks, Range, as_reported
from rollcall.backup.openstack.work import Topic, Work


def compare_dhcp(work: Work, networks: Networks) -> None:
    neutron, evidence = work.databases.one("neutron"), work.evidence
    ports = (port for port in neutron.rows(schema.Port) if port.device_owner == "network:dhcp")
    servers = {port.id for port in ports if port.device_id != "reserved_dhcp_port"}
    hosts = {fact["openstack_host"] or host: fact for host, fact in evidence.hosts.items()}
    sure = {host for host, fact in hosts.items() if fact.live and not {"ips", "ports"} & set(fact["unsure"].split())}
    host_of = {row.port_id: row.host for row in neutron.rows(schema.Binding) if row.port_id in servers}
    served_by: dict[str, set[str]] = defaultdict(set)  # In the dump. A server has an address in each of its subnets.
    for address in neutron.rows(schema.IpAllocation):
        if address.port_id in servers:
            served_by[address.subnet_id].add(host_of.get(address.port_id, ""))
    spaces: dict[str, list[Fact]] = defaultdict(list)
    for space in evidence.subnets.values():
        if space.reported and as_reported(space, "neutron_subnets"):
            spaces[space["network"]].append(space)
    reported = [port for port in evidence.ports.values() if port.reported]
    has_server = {port["network"] for port in reported if port["owner"] == "dhcp"}
    has_guests = {port["network"] for port in reported if port["vm"] and evidence.is_in_use(port)}
    for row in neutron.rows(schema.Subnet):
        range_, network = ipaddress.ip_network(row.cidr, strict=False), row.network_id
        if not (_would_be_listed(row, range_) and served_by[row.id] and served_by[row.id] <= sure):
            continue
        if own := spaces[network]:
            is_routed = len(networks.by_id[network].segments) > 1  # The export has only one server's list.
            if not is_routed and all(space.live and not _serves(space, range_) for space in own):
                work.change(Topic.CORRECTED, f"subnet {row.id} ({range_}) has DHCP no more")
                networks.sql.update("subnets", {"id": row.id}, {"enable_dhcp": 0})
        elif network in has_guests and network not in has_server:  # A host that was installed anew looks the same.
            why = f"they would serve {range_} again, unless DHCP is switched off for subnet {row.id} first"
            work.note(Topic.KEEP_STOPPED, f"the DHCP hosts of network {network}: {why}")


def _would_be_listed(row: schema.Subnet, range_: Range) -> bool:
    """Whether dnsmasq surely gets a range for it."""
    is_stateful = row.ipv6_address_mode == "dhcpv6-stateful" and range_.prefixlen >= 64
    return row.enable_dhcp == "1" and (range_.version == 4 or is_stateful)


def _serves(space: Fact, range_: Range) -> bool:
    return any(ipaddress.ip_network(cidr, strict=False).overlaps(range_) for cidr in space["cidrs"].split())
