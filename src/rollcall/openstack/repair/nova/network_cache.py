"""nova's own copy of each VM's ports. A hard reboot builds the domain from it, so a port missing here is unplugged."""

from collections.abc import Iterator

import msgspec

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.neutron.networks import TUNNELS, Subnet
from rollcall.openstack.repair.neutron.ports import Plugged, Ports
from rollcall.openstack.repair.nova.instances import GONE
from rollcall.openstack.repair.nova.order import in_order
from rollcall.openstack.repair.work import Topic, Work

Entry = dict[str, object]


class _Address(msgspec.Struct):
    address: str
    floating_ips: list["_Address"] = []


class _Subnet(msgspec.Struct):
    ips: list[_Address] = []


class _Network(msgspec.Struct):
    subnets: list[_Subnet] = []


class _Card(msgspec.Struct):
    id: str
    network: _Network | None = None


def repair_caches(work: Work, ports: Ports) -> None:
    _follow_addresses(work, ports)
    changed = ports.changed_vms & work.servers.keys()
    caches = (row for cell in work.databases.all("nova") for row in cell.rows(schema.InfoCache))
    before = {row.instance_uuid: row.network_info for row in caches if row.instance_uuid in changed}
    for vm in sorted(changed):
        old = {entry["id"]: entry for entry in msgspec.json.decode(before.get(vm) or "[]", type=list[Entry])}
        entries = [_entry(ports, port, old.pop(port.row.id, {})) for port in in_order(ports.plugged[vm])]
        entries += [_renumbered(ports, entry) for port, entry in old.items() if ports.is_still_of(str(port), vm)]
        work.script.about(f"nova's copy of the ports of VM {vm}")
        sql = work.writer(work.servers[vm].cell)
        sql.update("instance_info_caches", {"instance_uuid": vm}, {"network_info": entries})
    _repair_unreported(work, ports)


def _follow_addresses(work: Work, ports: Ports) -> None:
    """Since 2025.1, nova refreshes its copy only when neutron tells it of a change."""
    if work.northbound:
        now = {(each.port, each.inside, each.address) for each in work.northbound.floating_ips.values() if each.port}
    else:
        now = {
            (row.fixed_port_id, row.fixed_ip_address, row.floating_ip_address)
            for row in work.databases.one("neutron").rows(schema.FloatingIp)
            if row.fixed_port_id and (row.router_id, row.floating_ip_address) in ports.addresses.routed
        }
    for port, inside, outside in sorted(now):
        ports.floating.setdefault((port, inside), []).append(outside)
    cached, behind = set[tuple[str, str, str]](), set[str]()
    for port, ips in _cached_addresses(work):
        cached.update((port, fixed.address, each.address) for fixed in ips for each in fixed.floating_ips)
        if {fixed.address for fixed in ips} != {ip for _, ip in ports.addresses.of_port.get(port, ())}:
            behind.add(port)
    for port in behind.union(port for port, _, _ in now ^ cached) & ports.rows.keys():
        ports.renumbered.add(port)
        ports.changed_vms.add(ports.rows[port].device_id)


def _cached_addresses(work: Work) -> Iterator[tuple[str, list[_Address]]]:
    caches = (row.network_info for cell in work.databases.all("nova") for row in cell.current(schema.InfoCache))
    for card in (card for text in caches for card in msgspec.json.decode(text or "[]", type=list[_Card])):
        if card.network:
            yield card.id, [ip for subnet in card.network.subnets for ip in subnet.ips]


def _repair_unreported(work: Work, ports: Ports) -> None:
    """No host refreshes a shelved VM's copy, and deleting the VM unbinds or deletes each port in it."""
    changed = ports.changed_vms - work.servers.keys() - work.deleted.keys()
    for cell in work.databases.all("nova") if changed else ():
        for row in (row for row in cell.current(schema.InfoCache) if row.instance_uuid in changed):
            vm, sql = row.instance_uuid, work.writer(cell)
            old = {str(entry["id"]): entry for entry in msgspec.json.decode(row.network_info or "[]", type=list[Entry])}
            if renumbered := old.keys() & ports.renumbered:
                old |= {port: _renumbered(ports, old[port]) for port in renumbered}
                work.script.about(f"nova's copy of the ports of VM {vm}")
                sql.update("instance_info_caches", {"instance_uuid": vm}, {"network_info": list(old.values())})
            for port in [port for port in old if not ports.is_still_of(port, vm)]:
                work.change(Topic.CORRECTED, f"VM {vm} has port {port} no more")
                del old[port]
                sql.update("virtual_interfaces", {"uuid": port, "instance_uuid": vm, "deleted": 0}, GONE)
                sql.update("instance_info_caches", {"instance_uuid": vm}, {"network_info": list(old.values())})


def _renumbered(ports: Ports, entry: Entry) -> Entry:
    port, network = str(entry["id"]), entry.get("network")
    if port not in ports.renumbered or not isinstance(network, dict):
        return entry
    return entry | {"network": network | {"subnets": _subnets(ports, port)}}


def _subnets(ports: Ports, port: str) -> list[Entry]:
    held = ports.addresses.of_port.get(port, ())
    return [_subnet(ports, port, subnet, [ip for at, ip in held if at == subnet]) for subnet in dict(held)]


def _entry(ports: Ports, port: Plugged, old: Entry) -> Entry:
    network = ports.networks.by_id[port.row.network_id]
    segment = network.segment_of(port.fact) or schema.Segment("", "", "", "", "")
    details = msgspec.json.decode(port.binding.vif_details or "{}", type=Entry)
    meta = {"injected": False, "tenant_id": network.row.project_id, "mtu": int(network.row.mtu or 1500)}
    meta |= {"physical_network": segment.physical_network or None, "tunneled": segment.network_type in TUNNELS}
    subnets = _subnets(ports, port.row.id)
    bridge = details.get("bridge_name", "br-int")
    new: Entry = {
        "id": port.row.id,
        "address": port.row.mac_address,
        "type": port.binding.vif_type,
        "vnic_type": port.binding.vnic_type,
        "details": details,
        "devname": f"tap{port.row.id[:11]}",
        "ovs_interfaceid": port.row.id,
        "active": True,
        "profile": {},
        # Nothing tells whether nova or the user made the port, and nova deletes only its own with the VM.
        "preserve_on_delete": True,
        "delegate_create": True,
        "meta": {},
    }
    about = {"id": network.row.id, "bridge": bridge, "label": network.row.name, "subnets": subnets, "meta": meta}
    return new | old | {"address": port.row.mac_address, "network": about}


def _subnet(ports: Ports, port: str, subnet: Subnet, ips: list[str]) -> Entry:
    """nova tells the guest from this, in its metadata, whether to use DHCP, and else its DNS servers and routes."""

    def address(ip: str, kind: str) -> Entry:
        return {"address": ip, "type": kind, "version": 6 if ":" in ip else 4, "meta": {}}

    def fixed(ip: str) -> Entry:
        floating = [address(each, "floating") for each in ports.floating.get((port, ip), ())]
        return address(ip, "fixed") | {"floating_ips": floating}

    settings = ports.networks.settings[subnet.id]
    meta: Entry = {"enable_dhcp": settings.has_dhcp}
    if settings.ipv6_mode:
        meta["ipv6_address_mode"] = settings.ipv6_mode
    servers = (ip for _, ip in ports.work.evidence.dhcp_servers.get(subnet.network, ()) if ip in subnet)
    if settings.has_dhcp and (server := min(servers, default=subnet.gateway)):  # Zed goes by this alone.
        meta["dhcp_server"] = server
    return {
        "cidr": str(subnet.range),
        "version": subnet.range.version,
        "gateway": address(subnet.gateway, "gateway") if subnet.gateway else None,
        "ips": list(map(fixed, ips)),
        "dns": [address(ip, "dns") for ip in settings.dns],
        "routes": [
            {"cidr": cidr, "gateway": address(hop, "gateway"), "interface": None, "meta": {}}
            for cidr, hop in sorted(settings.routes)
        ],
        "meta": meta,
    }
