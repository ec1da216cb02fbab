"""nova's and placement's records of the hosts that run VMs. No lock on a VM would make a wrong one safe."""

from collections.abc import Iterator

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.placement import Placement
from rollcall.openstack.repair.nova.resizes import own_flavor
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import columns


def host_of(work: Work, vm: Fact) -> str:
    """Return the name that OpenStack has for the VM's host."""
    return work.evidence.hosts.get(vm["host"], Fact())["openstack_host"] or vm["host"]


def unlike_their_hosts(work: Work) -> Iterator[str]:
    """Yield what would keep a host's nova-compute from starting, or have its room given away twice."""
    api, database = work.databases.one("nova_api"), work.databases.one("placement")
    placement, consumers = Placement(work), set(database.column(columns.Consumer, "uuid"))
    providers = {row.name: row.uuid for row in database.rows(columns.Provider)}
    cells_of_hosts = {row.host: row.cell_id for row in api.rows(columns.HostMapping)}
    cells_of_vms = {row.instance_uuid: row.cell_id for row in api.rows(schema.InstanceMapping)}
    for cell in work.databases.all("nova"):
        seen = ((row, work.evidence.vms.get(row.uuid, Fact())) for row in cell.current(schema.Instance))
        placed = {row.uuid: (row, vm) for row, vm in seen if vm.live and row.host == host_of(work, vm)}
        services = {row.host for row in cell.current(schema.Service) if row.binary == "nova-compute"}
        nodes = {(row.host, row.hypervisor_hostname): row.uuid for row in cell.current(schema.ComputeNode)}
        for host, (row, vm) in sorted({row.host: (row, vm) for row, vm in placed.values()}.items()):
            if host not in services:
                yield f"host {host}: it has VMs, and nova has no service for it"
            if cells_of_hosts.get(host) != (own := cells_of_vms.get(row.uuid)) and own:
                yield f"host {host}: its VMs are in cell {own}, and it is in {cells_of_hosts.get(host) or 'none'}"
            # A newer host has no provider yet, and under Zed no node either. Its nova-compute makes them.
            if (provider := providers.get(row.node)) not in (None, node := nodes.get((host, row.node))):
                yield f"host {host}: placement knows its node as {provider}, and nova as {node or 'none'}"
            elif not provider and node in providers.values():
                yield f"host {host}: placement has another name for its node {row.node}"
            elif not node and work.evidence.hosts[vm["host"]].as_reported("compute_id"):
                yield f"host {host}: it has VMs, and nova has no node for it"
        for extra in cell.current(schema.InstanceExtra):
            if (uuid := extra.instance_uuid) in placed and (flavor := own_flavor(extra)):
                row, vm = placed[uuid]
                is_its_size = (row.vcpus, row.memory_mb) == (vm["vcpus"], vm["ram_mb"])  # Or it is locked for that.
                for kind, amount in placement.misfits(vm, flavor.extra_specs or {}).items() if is_its_size else ():
                    yield f"VM {uuid}: it takes {amount} of {kind}, and placement counts another amount"
                if placement.has(uuid) and uuid not in consumers:
                    yield f"VM {uuid}: placement has its allocations, and no consumer"
