"""What neutron's rows must say of each port that a guest has, and what no switch or DHCP server would show."""

from collections.abc import Iterator

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.networks import unlinked
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import columns


def _guests_ports(work: Work) -> tuple[dict[str, Fact], dict[str, schema.Port]]:
    """Return the ports of the usable VMs, as their hosts and as neutron have them."""
    instances = (row for cell in work.databases.all("nova") for row in cell.current(schema.Instance))
    usable = {row.uuid for row in instances if row.vm_state != "error"}
    seen = {port: fact for port, fact in work.evidence.ports.items() if fact.live and fact["vm"] in usable}
    rows = work.databases.one("neutron").rows(schema.Port)
    return seen, {row.id: row for row in rows if row.id in seen and not seen[row.id].is_subport}


def unlike_their_guests(work: Work) -> Iterator[str]:
    """Yield what would have neutron give a guest's port or segment to another, or unbind it."""
    neutron, (seen, rows) = work.databases.one("neutron"), _guests_ports(work)
    networks = {row.network_id for row in rows.values()}
    segments = {row.id: row for row in neutron.rows(schema.Segment) if row.network_id in networks}
    levels = {
        (row.port_id, row.host, segments[row.segment_id].network_id)
        for row in neutron.rows(columns.BindingLevel)
        if row.segment_id in segments and row.level == "0"
    }
    bindings = (row for row in neutron.rows(schema.Binding) if row.status == "ACTIVE")
    hosts = {row.port_id: row.host for row in bindings if row.vif_type not in ("unbound", "binding_failed")}
    for port, row in sorted(rows.items()):
        if row.device_id != seen[port]["vm"]:
            yield f"port {port}: VM {seen[port]['vm']} has it, and neutron gives it to {row.device_id or 'nobody'}"
        if (port, hosts.get(port), row.network_id) not in levels:
            yield f"port {port}: {seen[port]['host']} has it, and neutron has bound it to no segment"
    taken = {
        (kind.network_type, row.physical_network, row.number)
        for kind in columns.SEGMENTS
        for row in neutron.rows(kind)
        if row.allocated != "0"
    }
    kinds = {kind.network_type for kind in columns.SEGMENTS}
    for each in segments.values():
        place = each.network_type, each.physical_network, each.segmentation_id
        if each.network_type in kinds and place not in taken:
            yield f"network {each.network_id}: it is on {' '.join(filter(None, place))}, which neutron counts as free"


def free_addresses(work: Work) -> Iterator[str]:
    """Yield the guests' addresses that neutron could give out. A subnet with no `ipamsubnets` has another allocator."""
    neutron, (_, ports) = work.databases.one("neutron"), _guests_ports(work)
    links = {row.neutron_subnet_id: row.id for row in neutron.rows(schema.IpamSubnet)}
    held = {
        (ipam, row.ip_address): row.port_id
        for row in neutron.rows(schema.IpAllocation)
        if row.port_id in ports and (ipam := links.get(row.subnet_id) or links.get(unlinked(row.subnet_id)))
    }
    for row in neutron.rows(schema.IpamAllocation):
        held.pop((row.ipam_subnet_id, row.ip_address), None)
    yield from (f"port {port}: it has {ip}, which neutron counts as free" for (_, ip), port in sorted(held.items()))
