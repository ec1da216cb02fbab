"""The columns that we read of OpenStack's tables. One with a default may be missing from a dump.

Nothing that can hold a password is listed, but for `CellMapping.database_connection` and
both `connection_info`, which reach no output.
"""

import re
from typing import ClassVar

import msgspec


def _heads(nova: str, nova_api: str, placement: str, neutron: str, cinder: str) -> dict[str, set[str]]:
    """neutron has a second head, which has not moved since 2016."""
    own = {"nova": {nova}, "nova_api": {nova_api}, "placement": {placement}, "cinder": {cinder}}
    return own | {"neutron": {neutron, "5c85685d616d"}}


# The alembic heads of each release whose schema the repair has been tested on.
KNOWN_VERSIONS = {
    "Zed": _heads("ccb0fa1a2252", "b30f573d3377", "422ece571366", "5881373af7f5", "c92a3e68beed"),
    "2025.1": _heads("2903cd72dc14", "cdeec0c85668", "a082b8bb98d0", "ad80a9f07c5c", "9c74c1c6971f"),
    "2025.2": _heads("2903cd72dc14", "cdeec0c85668", "a082b8bb98d0", "d553edeb540f", "9c74c1c6971f"),
    "2026.1": _heads("2903cd72dc14", "cdeec0c85668", "a082b8bb98d0", "b1bca967e19d", "9c74c1c6971f"),
    "2026.2": _heads("ab450ba04102", "cdeec0c85668", "a082b8bb98d0", "c7f8d9e0f1a2", "9c74c1c6971f"),
}

CELL0 = "00000000-0000-0000-0000-000000000000"  # The cell of the VMs that were never scheduled.


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False):
    table: ClassVar[str]


class SoftDeleted(Record, frozen=True):
    deleted: str  # 0, or else 1 in cinder and the row's own id in nova.


class Version(Record, frozen=True):
    table = "alembic_version"
    version_num: str


class OldVersion(Record, frozen=True):
    """Before nova and cinder moved to alembic."""

    table = "migrate_version"
    version: str


class Service(SoftDeleted, frozen=True):
    """In nova and in cinder."""

    table = "services"
    host: str
    binary: str
    disabled: str = ""
    disabled_reason: str = ""
    uuid: str = ""
    availability_zone: str = ""
    forced_down: str = ""
    cluster_name: str = ""
    version: str = ""
    id: str = ""


# A nova cell.


class Instance(SoftDeleted, frozen=True):
    table = "instances"
    uuid: str
    host: str
    vm_state: str
    id: str = ""
    node: str = ""
    power_state: str = ""
    task_state: str = ""
    display_name: str = ""
    project_id: str = ""
    user_id: str = ""
    vcpus: str = ""
    memory_mb: str = ""
    root_gb: str = ""
    ephemeral_gb: str = ""
    instance_type_id: str = ""
    image_ref: str = ""
    availability_zone: str = ""
    locked_by: str = ""
    launched_at: str = ""
    config_drive: str = ""
    updated_at: str = ""


class InstanceExtra(SoftDeleted, frozen=True):
    table = "instance_extra"
    instance_uuid: str
    flavor: str = ""
    numa_topology: str = ""
    pci_requests: str = ""
    resources: str = ""


class ComputeNode(SoftDeleted, frozen=True):
    table = "compute_nodes"
    host: str
    hypervisor_hostname: str = ""
    hypervisor_type: str = ""
    uuid: str = ""
    vcpus: str = ""
    memory_mb: str = ""
    cpu_allocation_ratio: str = ""
    ram_allocation_ratio: str = ""


class BlockDevice(SoftDeleted, frozen=True):
    table = "block_device_mapping"
    instance_uuid: str
    volume_id: str
    id: str = ""
    attachment_id: str = ""
    device_name: str = ""
    disk_bus: str = ""
    delete_on_termination: str = ""
    source_type: str = ""
    destination_type: str = ""
    guest_format: str = ""
    volume_size: str = ""
    connection_info: str = ""


class SystemMetadata(SoftDeleted, frozen=True):
    table = "instance_system_metadata"
    instance_uuid: str
    key: str
    value: str
    created_at: str = ""


class Action(SoftDeleted, frozen=True):
    """A request that nova accepted for a VM."""

    table = "instance_actions"
    instance_uuid: str
    action: str
    created_at: str = ""


class InfoCache(SoftDeleted, frozen=True):
    table = "instance_info_caches"
    instance_uuid: str
    network_info: str


class Migration(SoftDeleted, frozen=True):
    table = "migrations"
    id: str
    uuid: str
    instance_uuid: str
    status: str
    migration_type: str


# nova_api.


class CellMapping(Record, frozen=True):
    table = "cell_mappings"
    id: str
    uuid: str
    database_connection: str

    @property
    def database(self) -> str:
        """Its name, or nothing if the URL is a template such as {path}. The rest of the URL holds a password."""
        named = re.search(r"/([\w$-]+)(?:\?[^@]*)?$", self.database_connection)
        return named[1] if named else ""


class InstanceMapping(Record, frozen=True):
    table = "instance_mappings"
    instance_uuid: str
    cell_id: str
    queued_for_delete: str


class BuildRequest(Record, frozen=True):
    table = "build_requests"
    instance_uuid: str


class Flavor(Record, frozen=True):
    table = "flavors"
    id: str
    flavorid: str
    name: str
    vcpus: str
    memory_mb: str
    root_gb: str
    ephemeral_gb: str
    swap: str


class ExtraSpec(Record, frozen=True):
    table = "flavor_extra_specs"
    flavor_id: str
    key: str
    value: str


# placement.


class Provider(Record, frozen=True):
    table = "resource_providers"
    id: str
    uuid: str
    generation: str


class Inventory(Record, frozen=True):
    table = "inventories"
    resource_provider_id: str
    resource_class_id: str  # Standard classes have fixed ids: 0 is VCPU, and 1 is MEMORY_MB.
    total: str
    reserved: str
    allocation_ratio: str


class Allocation(Record, frozen=True):
    table = "allocations"
    consumer_id: str
    resource_provider_id: str
    resource_class_id: str
    used: str = ""


# neutron.


class Standard(Record, frozen=True):
    table = "standardattributes"
    revision_number: str
    updated_at: str
    id: str = ""


class Agent(Record, frozen=True):
    table = "agents"
    host: str
    agent_type: str
    configurations: str = ""
    admin_state_up: str = ""
    id: str = ""
    heartbeat_timestamp: str = ""


class RouterHost(Record, frozen=True, rename={"hosted": "router_id", "agent": "l3_agent_id"}):
    table = "routerl3agentbindings"
    hosted: str
    agent: str
    binding_index: str


class DhcpHost(RouterHost, frozen=True, rename={"hosted": "network_id", "agent": "dhcp_agent_id"}):
    table = "networkdhcpagentbindings"
    hosted: str
    agent: str


class Endpoint(Record, frozen=True):
    table = "ml2_vxlan_endpoints"
    ip_address: str
    host: str


class GreEndpoint(Endpoint, frozen=True):
    table = "ml2_gre_endpoints"


class GeneveEndpoint(Endpoint, frozen=True):
    table = "ml2_geneve_endpoints"


DECOYS_HOST = (
    "(decoys of Rollcall)"  # Of the rows that a hand-back adds to that table for a while. No host has this name.
)


class Server(Record, frozen=True):
    """A process of neutron's server that talks to OVN."""

    table = "ovn_hash_ring"
    hostname: str


class Network(Record, frozen=True):
    table = "networks"
    id: str
    admin_state_up: str
    name: str = ""
    project_id: str = ""
    mtu: str = ""


class NetworkShare(Record, frozen=True):
    table = "networkrbacs"
    id: str
    object_id: str
    target_project: str
    action: str
    project_id: str = ""


class Segment(Record, frozen=True):
    table = "networksegments"
    id: str
    network_id: str
    network_type: str
    physical_network: str
    segmentation_id: str


class WithheldSegment(Record, frozen=True):
    table = "rollcall_ml2_vxlan_allocations"  # Only an earlier repair makes it.
    vxlan_vni: str


class HeldService(Record, frozen=True):
    table = "rollcall_held_services"  # Only a hand-back makes it.
    id: str


OF_AN_UNSEEN_PORT = "groups"  # A kind of `Admission`.


class Admission(Record, frozen=True):
    table = "rollcall_admissions"  # Only an earlier repair makes it.
    kind: str
    subject: str
    value: str
    host: str = ""


class Subnet(Record, frozen=True):
    table = "subnets"
    id: str
    network_id: str
    cidr: str
    gateway_ip: str = ""
    ipv6_address_mode: str = ""
    ipv6_ra_mode: str = ""
    enable_dhcp: str = ""
    segment_id: str = ""
    subnetpool_id: str = ""


class SubnetPool(Record, frozen=True):
    table = "subnetpools"
    id: str
    ip_version: str
    min_prefixlen: str


class PoolPrefix(Record, frozen=True):
    table = "subnetpoolprefixes"
    subnetpool_id: str
    cidr: str


class SubnetRoute(Record, frozen=True):
    table = "subnetroutes"
    subnet_id: str
    nexthop: str
    destination: str = ""


class NameServer(Record, frozen=True):
    table = "dnsnameservers"
    subnet_id: str
    address: str
    order: str


class Pool(Record, frozen=True):
    table = "ipallocationpools"
    subnet_id: str
    first_ip: str
    last_ip: str


class IpamSubnet(Record, frozen=True):
    table = "ipamsubnets"
    id: str
    neutron_subnet_id: str


class IpamAllocation(Record, frozen=True):
    table = "ipamallocations"
    ipam_subnet_id: str
    ip_address: str


class Port(Record, frozen=True):
    table = "ports"
    id: str
    network_id: str
    mac_address: str
    device_id: str
    device_owner: str = ""
    admin_state_up: str = ""
    status: str = ""
    standard_attr_id: str = ""


class Binding(Record, frozen=True):
    table = "ml2_port_bindings"
    port_id: str
    host: str
    vif_type: str
    vnic_type: str
    vif_details: str
    profile: str
    status: str


class BindingLevel(Record, frozen=True):
    table = "ml2_port_binding_levels"
    host: str
    driver: str


class IpAllocation(Record, frozen=True):
    table = "ipallocations"
    network_id: str
    ip_address: str
    port_id: str
    subnet_id: str = ""


class AddressPair(Record, frozen=True):
    table = "allowedaddresspairs"
    port_id: str
    ip_address: str
    mac_address: str = ""


class DefaultSecurityGroup(Record, frozen=True):
    table = "default_security_group"
    project_id: str
    security_group_id: str


class SecurityGroup(Record, frozen=True):
    table = "securitygroups"
    id: str
    project_id: str
    stateful: str = "1"
    standard_attr_id: str = ""


class GroupShare(NetworkShare, frozen=True):
    table = "securitygrouprbacs"


class AddressGroupShare(NetworkShare, frozen=True):
    table = "addressgrouprbacs"


class ScopeShare(NetworkShare, frozen=True):
    table = "addressscoperbacs"


class PoolShare(NetworkShare, frozen=True):
    table = "subnetpoolrbacs"


class QosShare(NetworkShare, frozen=True):
    table = "qospolicyrbacs"


class SecurityRule(Record, frozen=True):
    table = "securitygrouprules"
    id: str
    security_group_id: str
    direction: str
    ethertype: str
    protocol: str
    port_range_min: str
    port_range_max: str
    remote_ip_prefix: str
    remote_group_id: str
    remote_address_group_id: str = ""
    standard_attr_id: str = ""


class GroupAddress(Record, frozen=True):
    table = "address_associations"
    address_group_id: str
    address: str


class PortSecurity(Record, frozen=True):
    table = "portsecuritybindings"
    port_id: str
    port_security_enabled: str


class GroupBinding(Record, frozen=True):
    table = "securitygroupportbindings"
    port_id: str
    security_group_id: str


class FloatingIp(Record, frozen=True):
    table = "floatingips"
    floating_ip_address: str
    floating_port_id: str
    fixed_port_id: str
    fixed_ip_address: str
    router_id: str
    id: str = ""
    floating_network_id: str = ""


class Forwarding(Record, frozen=True):
    table = "portforwardings"
    floatingip_id: str
    protocol: str
    internal_neutron_port_id: str
    internal_ip_address: str
    external_port_start: str = ""
    external_port_end: str = ""
    internal_port_start: str = ""
    internal_port_end: str = ""


class Router(Record, frozen=True):
    table = "routers"
    id: str
    admin_state_up: str
    enable_snat: str


class Route(Record, frozen=True):
    table = "routerroutes"
    router_id: str
    destination: str
    nexthop: str


# cinder.


class Volume(SoftDeleted, frozen=True, rename={"name_id": "_name_id"}):
    table = "volumes"
    id: str
    host: str
    size: str
    attach_status: str
    status: str = ""
    project_id: str = ""
    multiattach: str = ""
    name_id: str = ""  # After a migration, the backend knows the volume by this id.
    volume_type_id: str = ""
    updated_at: str = ""
    encryption_key_id: str = ""  # The key's name in the key manager, which is no secret.
    group_id: str = ""
    consistencygroup_id: str = ""


class Attachment(SoftDeleted, frozen=True):
    table = "volume_attachment"
    volume_id: str
    instance_uuid: str
    attach_status: str
    id: str = ""
    attached_host: str = ""
    attach_mode: str = ""
    connection_info: str = ""


class Snapshot(SoftDeleted, frozen=True):
    table = "snapshots"
    id: str
    volume_id: str


class Transfer(SoftDeleted, frozen=True):
    table = "transfers"
    id: str
    volume_id: str


class VolumeType(SoftDeleted, frozen=True):
    table = "volume_types"
    id: str
    name: str


class VolumeNote(SoftDeleted, frozen=True):
    table = "volume_admin_metadata"
    volume_id: str
    key: str
    value: str
    created_at: str = ""
    updated_at: str = ""


# What every database of a service has. The first is the one by which it is known.
OF_SERVICE: dict[str, tuple[type[Record], ...]] = {
    "nova": (Instance, ComputeNode, BlockDevice, Service, SystemMetadata, InfoCache, Migration, InstanceExtra),
    "nova_api": (InstanceMapping, CellMapping, BuildRequest, Flavor, ExtraSpec),
    "placement": (Provider, Allocation),
    "neutron": (
        *(IpAllocation, Port, Subnet, Pool, AddressPair, BindingLevel, Agent, Standard, Network, Segment, IpamSubnet),
        *(IpamAllocation, Binding, DefaultSecurityGroup, SecurityGroup, SecurityRule, GroupBinding, FloatingIp),
        *(NetworkShare, GroupShare),
    ),
    "cinder": (Attachment, Volume, Service, VolumeType, VolumeNote, Transfer, Snapshot),
}
TABLES = [
    kind
    for base in (Record, SoftDeleted, NetworkShare, RouterHost, Endpoint)
    for kind in base.__subclasses__()
    if kind is not SoftDeleted
]
