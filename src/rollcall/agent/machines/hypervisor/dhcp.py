"""Has libvirt's own DHCP server give a VM that Rollcall creates the address that it was promised."""

from collections.abc import Iterator
from ipaddress import IPv4Network, ip_address
from xml.etree.ElementTree import Element, fromstring, tostring

import libvirt

from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.model.ids import mac_for
from rollcall.model.machine import ActionFailed


def reserve(connection: libvirt.virConnect, domain: Domain) -> None:
    release(connection, domain)  # An earlier try may have left an entry.
    macs = {port["port"]: port["mac"] or mac_for(port["port"]) for port in domain.created["ports"]}
    for nic in (nic for nic in domain.nics if nic.leased):
        network = connection.networkLookupByName(nic.bridge)
        if not (servers := fromstring(network.XMLDesc()).findall("ip[dhcp]")):
            continue
        for ip in (row["ip"] for row in domain.created["ips"] if macs[row["port"]].lower() == nic.mac):
            if not any(_serves(server, ip) for server in servers):
                raise ActionFailed(f"the DHCP server of libvirt's network {nic.bridge} cannot be told to give out {ip}")
            _update(network, libvirt.VIR_NETWORK_UPDATE_COMMAND_ADD_LAST, Element("host", mac=nic.mac, ip=ip))


def release(connection: libvirt.virConnect, domain: Domain, mac: str = "") -> None:
    """Removes the entries of all its cards, or of one."""
    for network, host in entries(connection, domain, mac):
        _update(network, libvirt.VIR_NETWORK_UPDATE_COMMAND_DELETE, host)


def entries(
    connection: libvirt.virConnect, domain: Domain, mac: str = ""
) -> Iterator[tuple[libvirt.virNetwork, Element]]:
    """Those of a VM that Rollcall did not create are not ours."""
    for nic in domain.nics if domain.manager == "rollcall" else ():
        if nic.leased and mac.lower() in ("", nic.mac) and nic.bridge in connection.listNetworks():
            network = connection.networkLookupByName(nic.bridge)
            for host in fromstring(network.XMLDesc()).findall(f"ip/dhcp/host[@mac='{nic.mac}']"):
                yield network, host


def _serves(server: Element, ip: str) -> bool:
    """A DHCPv6 server does not know its clients by MAC."""
    if server.get("family") == "ipv6":
        return False
    mask = server.get("prefix") or server.get("netmask") or "24"
    return ip_address(ip) in IPv4Network(f"{server.get('address')}/{mask}", strict=False)


def _update(network: libvirt.virNetwork, command: int, host: Element) -> None:
    lasting = libvirt.VIR_NETWORK_UPDATE_AFFECT_CONFIG * network.isPersistent()
    section, flags = libvirt.VIR_NETWORK_SECTION_IP_DHCP_HOST, libvirt.VIR_NETWORK_UPDATE_AFFECT_LIVE | lasting
    network.update(command, section, -1, tostring(host, encoding="unicode"), flags)
