"""How far the repair trusts the dump, column by column.

A value of the dump may be out of date. It stays only if that is harmless: it cannot destroy data, expose a VM or change
what runs. Any other is shown by a machine, or is given a safe value. journal/safe-by-default.md has the reasons.

A test fails on a column that is missing here, of any table that the repair reads or writes, or that a real dump fills.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import StrEnum

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.sql import Raw


class Driver(StrEnum):
    """neutron's, by its name in `ml2_port_binding_levels`."""

    OVS = "openvswitch"
    OVN = "ovn"


@dataclass(frozen=True, slots=True)
class Harmless:
    what: str
    is_missed: bool = False  # Users will notice that it is old, so the report says so.


@dataclass(frozen=True, slots=True)
class Shown:
    """The repair compares it with the machines, and corrects it or holds what differs.

    Under a driver that is not in `read_under`, no agent reads it, and `unread` counts it as different.
    A copy of OVN's northbound database shows all that OVN acts on.
    """

    what: str
    read_under: tuple[Driver, ...] = tuple(Driver)


@dataclass(frozen=True, slots=True)
class Safe:
    """No machine shows it, so the repair overwrites it. `safe_values` says in which rows."""

    kind: type[schema.Record]
    value: int | Raw | None
    key: tuple[str, ...]  # The columns that find the row again.
    effect: str  # A template, for the row's columns.
    named: tuple[str, str]  # For report.json: the kind of resource, and a template for its id.
    short_key: tuple[str, ...] = ()  # Enough in the dump itself, and faster for the server to plan by.


Treatment = Harmless | Shown | Safe
EVERY = "*"  # For a table of which the repair uses no column.
# These are harmless wherever a table does not name them.
BOOKKEEPING = ("id", "standard_attr_id", "created_at", "updated_at", "deleted_at")

FIXED = Harmless("What nobody can change once its row exists")
RENEWED = Harmless("What a service writes anew when it starts, or works out from other columns")
UNUSED = Harmless("History, and leftovers that nothing reads")
INERT = Harmless("What acts only on a deleted VM or in a migration, neither of which is left for a VM that runs")
ADVANCED = Harmless("Counters that the repair moves past any value that they may have reached")
FAILOVER = Harmless("Which side of a replicated volume backend is in use. Fail it over again", is_missed=True)
LABEL = Harmless("Names, descriptions, tags and metadata", is_missed=True)
FOR_LATER = Harmless("What only later requests use: flavors, types, quotas, pools, zones, groups", is_missed=True)
FOR_BOOT = Harmless("Key pairs and user data", is_missed=True)
LOCK = Harmless("Owners' locks. `--lock-all` locks every VM in its owner's name", is_missed=True)

VMS = Shown("VMs")
HARDWARE = Shown("VMs' hardware")
VOLUMES = Shown("volumes")
ATTACHMENTS = Shown("attachments")
HOSTS = Shown("hosts")
PORTS = Shown("ports")
ADDRESSES = Shown("addresses")
FIREWALLS = Shown("the rules and members of security groups")
NETWORKS = Shown("networks' MTUs and segments", (Driver.OVS,))
LINKS = Shown("which ports and networks are disabled", (Driver.OVS,))
PORT_SECURITY = Shown("which ports have port security, and which groups are stateless", (Driver.OVS,))
DHCP = Shown("which subnets have DHCP, and their gateways", (Driver.OVS,))
ROUTERS = Shown("routers, and their ports and routes", (Driver.OVS,))
DHCP_OPTIONS = Shown("subnets' DNS servers and routes", (Driver.OVS,))
FLOATING = Shown("floating IPs and port forwardings", (Driver.OVS,))
PREFIXES = Shown("the prefixes that subnet pools have given out")
QOS = Shown("QoS policies, and what they apply to", ())

KEEP_VOLUME = Safe(
    schema.BlockDevice,
    0,
    ("instance_uuid", "volume_id", "device_name", "disk_bus", "deleted"),
    "volume {volume_id} is kept when VM {instance_uuid} is deleted (delete_on_termination)",
    ("attachment", "{volume_id}/{instance_uuid}"),
    ("volume_id", "deleted", "delete_on_termination"),
)
NOT_FORCED_DOWN = Safe(
    schema.Service,
    0,
    ("host", "binary", "deleted"),
    "{binary} on {host} is not forced down, so no VM is evacuated while that host still answers",
    ("service", "{host}"),
)
NO_TRANSFER = Safe(
    schema.Transfer,
    1,
    ("id",),
    "volume {volume_id} cannot be accepted, taken back or deleted: its transfer may have been cancelled or accepted",
    ("transfer", "{id}"),
)
UNGROUPED = Safe(
    schema.Volume,
    None,
    ("id", "project_id"),
    "volume {id} is not in group {group_id}, which it may have left, so it is not deleted with that",
    ("volume", "{id}"),
)
NO_CONSISTENCY_GROUP = replace(UNGROUPED, effect=UNGROUPED.effect.replace("group_id", "consistencygroup_id"))
_NOBODY = Raw("CONCAT('withheld-', id)")  # An object can be shared with a project only once.
UNSHARED = [
    Safe(
        kind,
        _NOBODY,
        ("id",),
        what + " {object_id} is not shared with project {target_project}, since no VM shows that it still is",
        ("share", "{id}"),
    )
    for what, kind in (
        ("network", schema.NetworkShare),
        ("security group", schema.GroupShare),
        ("address group", schema.AddressGroupShare),
        ("address scope", schema.ScopeShare),
        ("subnet pool", schema.PoolShare),
        ("QoS policy", schema.QosShare),
    )
]

_Tables = dict[str, dict[Treatment, str]]


def _whole(treatment: Treatment, tables: str) -> _Tables:
    return {table: {treatment: EVERY} for table in tables.split()}


_NOVA: _Tables = {
    "instances": {
        VMS: "uuid deleted host node vm_state power_state task_state launched_at",
        INERT: "deleted_at cleaned",
        HARDWARE: "vcpus memory_mb root_gb ephemeral_gb instance_type_id image_ref config_drive os_type",
        FIXED: "project_id user_id launch_index reservation_id root_device_name default_ephemeral_device "
        "default_swap_device ephemeral_key_uuid shutdown_terminate disable_terminate",
        RENEWED: "compute_id progress terminated_at launched_on hidden",
        FOR_BOOT: "key_name key_data user_data",
        LABEL: "display_name display_description hostname access_ip_v4 access_ip_v6",
        FOR_LATER: "availability_zone auto_disk_config",
        LOCK: "locked locked_by",
        UNUSED: "internal_id cell_name kernel_id ramdisk_id vm_mode architecture",
    },
    "instance_extra": {
        HARDWARE: "deleted flavor numa_topology pci_requests resources",
        INERT: "migration_context",
        FIXED: "instance_uuid",
        RENEWED: "vcpu_model device_metadata",
        FOR_BOOT: "keypairs",
        FOR_LATER: "trusted_certs",
        UNUSED: "vpmems",
    },
    "instance_system_metadata": {HARDWARE: "key value deleted", FIXED: "instance_uuid"},
    "instance_metadata": {LABEL: "key value deleted", FIXED: "instance_uuid"},
    "instance_info_caches": {PORTS: "network_info deleted", FIXED: "instance_uuid"},
    "virtual_interfaces": {PORTS: "uuid address instance_uuid deleted", LABEL: "tag", UNUSED: "network_id"},
    "block_device_mapping": {
        KEEP_VOLUME: "delete_on_termination",
        ATTACHMENTS: "volume_id deleted device_name device_type disk_bus attachment_id connection_info",
        HARDWARE: "volume_size",  # nova reads only a local disk's.
        FIXED: "uuid instance_uuid source_type destination_type snapshot_id image_id boot_index guest_format no_device "
        "volume_type encrypted encryption_secret_uuid encryption_format encryption_options",
        LABEL: "tag",
    },
    "migrations": {
        VMS: "status",
        FIXED: "uuid instance_uuid migration_type source_compute source_node dest_compute dest_node dest_host "
        "dest_compute_id old_instance_type_id new_instance_type_id cross_cell_move user_id project_id",
        UNUSED: "deleted hidden memory_total memory_processed memory_remaining "
        "disk_total disk_processed disk_remaining",
    },
    "services": {
        NOT_FORCED_DOWN: "forced_down",
        HOSTS: "host deleted",
        FIXED: "uuid binary topic",
        RENEWED: "report_count last_seen_up version",
        FOR_LATER: "disabled disabled_reason",
    },
    "compute_nodes": {
        HOSTS: "host hypervisor_hostname deleted",
        FIXED: "uuid service_id hypervisor_type",
        RENEWED: "vcpus memory_mb local_gb vcpus_used memory_mb_used local_gb_used hypervisor_version cpu_info "
        "disk_available_least free_ram_mb free_disk_gb current_workload running_vms host_ip supported_instances "
        "pci_stats metrics extra_resources stats numa_topology mapped "
        "cpu_allocation_ratio ram_allocation_ratio disk_allocation_ratio",
    },
    **_whole(LABEL, "tags"),
    "instance_actions": {
        FIXED: "instance_uuid action",
        UNUSED: "request_id user_id project_id start_time finish_time message deleted",
    },
    **_whole(UNUSED, "instance_actions_events instance_id_mappings s3_images security_groups"),
}
_NOVA_API: _Tables = {
    "cell_mappings": {FIXED: "uuid", FOR_LATER: "name disabled transport_url database_connection"},
    "instance_mappings": {VMS: "instance_uuid cell_id queued_for_delete", FIXED: "project_id user_id"},
    "build_requests": {VMS: "instance_uuid", FIXED: "project_id instance block_device_mappings tags"},
    "request_specs": {HARDWARE: "spec", FIXED: "instance_uuid"},
    "flavors": {
        FIXED: "flavorid name vcpus memory_mb root_gb ephemeral_gb swap vcpu_weight rxtx_factor",
        FOR_LATER: "disabled is_public",
        LABEL: "description",
    },
    "flavor_extra_specs": {FOR_LATER: "flavor_id key value"},  # A VM has its own copy.
    "host_mappings": {HOSTS: "cell_id host"},
}
_PLACEMENT: _Tables = {
    "allocations": {VMS: "consumer_id resource_provider_id resource_class_id used"},
    "consumers": {VMS: "uuid", ADVANCED: "generation", FIXED: "project_id user_id consumer_type_id"},
    "resource_providers": {HOSTS: "uuid name", ADVANCED: "generation", FIXED: "root_provider_id parent_provider_id"},
    "projects": {FIXED: "external_id"},
    "users": {FIXED: "external_id"},
    "inventories": {
        RENEWED: "resource_provider_id resource_class_id total reserved min_unit max_unit step_size allocation_ratio"
    },
    **_whole(RENEWED, "resource_classes resource_provider_traits traits"),
}
_NEUTRON: _Tables = {
    "standardattributes": {FIXED: "resource_type", RENEWED: "revision_number", LABEL: "description"},
    "ovn_revision_numbers": {FIXED: "resource_uuid resource_type", RENEWED: "revision_number"},
    "ovn_hash_ring": {RENEWED: "node_uuid group_name hostname"},
    "agents": {
        HOSTS: "admin_state_up configurations heartbeat_timestamp load",
        FIXED: "agent_type binary topic host",
        RENEWED: "started_at availability_zone resource_versions resources_synced",
        LABEL: "description",
    },
    "routerl3agentbindings": {HOSTS: "router_id l3_agent_id binding_index"},
    "networkdhcpagentbindings": {HOSTS: "network_id dhcp_agent_id binding_index"},
    "ml2_vxlan_endpoints": {HOSTS: "ip_address host", FIXED: "udp_port"},
    "ml2_gre_endpoints": {HOSTS: "ip_address host"},
    "ml2_geneve_endpoints": {HOSTS: "ip_address host"},
    "networks": {
        NETWORKS: "mtu",
        LINKS: "admin_state_up",
        FIXED: "project_id vlan_transparent qinq availability_zone_hints",
        RENEWED: "status",
        LABEL: "name",
    },
    "networksegments": {
        NETWORKS: "network_type physical_network segmentation_id",
        FIXED: "network_id is_dynamic segment_index",
        LABEL: "name",
    },
    "networksecuritybindings": {FOR_LATER: "network_id port_security_enabled"},
    **{each.kind.table: {each: "target_project", FIXED: "object_id project_id action"} for each in UNSHARED},
    "ml2_flat_allocations": {NETWORKS: "physical_network"},
    "ml2_vlan_allocations": {NETWORKS: "physical_network vlan_id allocated"},
    "ml2_vxlan_allocations": {NETWORKS: "vxlan_vni allocated"},
    "ml2_geneve_allocations": {NETWORKS: "geneve_vni allocated"},
    "ml2_gre_allocations": {NETWORKS: "gre_id allocated"},
    "subnets": {
        DHCP: "enable_dhcp gateway_ip",
        FIXED: "project_id network_id ip_version cidr ipv6_ra_mode ipv6_address_mode segment_id",
        PREFIXES: "subnetpool_id",
        LABEL: "name",
        UNUSED: "in_use",
    },
    "subnetpools": {
        FIXED: "project_id ip_version",
        FOR_LATER: "default_prefixlen min_prefixlen max_prefixlen default_quota is_default shared address_scope_id",
        RENEWED: "hash",
        LABEL: "name",
    },
    "subnetpoolprefixes": {PREFIXES: "subnetpool_id cidr"},
    "subnetroutes": {DHCP_OPTIONS: "subnet_id destination nexthop"},
    "dnsnameservers": {DHCP_OPTIONS: "subnet_id address order"},
    "ipallocationpools": {FOR_LATER: "subnet_id first_ip last_ip"},
    "ipamallocationpools": {FOR_LATER: "ipam_subnet_id first_ip last_ip"},
    "ipamsubnets": {FIXED: "neutron_subnet_id"},
    "ipamallocations": {ADDRESSES: "ipam_subnet_id ip_address status"},
    "ipallocations": {ADDRESSES: "network_id subnet_id ip_address port_id"},
    "allowedaddresspairs": {ADDRESSES: "port_id ip_address mac_address"},
    "ports": {
        PORTS: "mac_address device_id device_owner status",
        LINKS: "admin_state_up",
        FIXED: "project_id network_id",
        RENEWED: "ip_allocation",
        LABEL: "name",
    },
    "ml2_port_bindings": {PORTS: "port_id host vif_type vnic_type profile vif_details status"},
    "ml2_port_binding_levels": {PORTS: "port_id host level driver segment_id"},
    "portsecuritybindings": {PORT_SECURITY: "port_id port_security_enabled"},
    "securitygroups": {PORT_SECURITY: "stateful", FIXED: "project_id", LABEL: "name"},
    "securitygroupportbindings": {FIREWALLS: "port_id security_group_id"},
    "securitygrouprules": {
        FIREWALLS: "id security_group_id direction ethertype protocol port_range_min port_range_max remote_ip_prefix "
        "remote_group_id remote_address_group_id",
        FIXED: "project_id",
    },
    "address_associations": {Shown("address groups", (Driver.OVS,)): "address_group_id address"},
    "address_groups": {FIXED: "project_id", LABEL: "name"},
    "portdnses": {
        LABEL: "dns_name dns_domain current_dns_name current_dns_domain previous_dns_name previous_dns_domain",
        FIXED: "port_id",
    },
    "default_security_group": {FIXED: "project_id security_group_id"},
    "routers": {
        ROUTERS: "admin_state_up gw_port_id enable_snat",
        FIXED: "project_id flavor_id",
        RENEWED: "status",
        LABEL: "name",
    },
    "routerroutes": {ROUTERS: "router_id destination nexthop"},
    "floatingips": {
        FLOATING: "fixed_port_id fixed_ip_address router_id",
        FIXED: "project_id floating_ip_address floating_network_id floating_port_id",
        RENEWED: "status last_known_router_id",
    },
    "portforwardings": {
        FLOATING: "floatingip_id protocol internal_neutron_port_id internal_ip_address internal_port_start "
        "internal_port_end external_port_start external_port_end"
    },
    **_whole(ROUTERS, "routerports router_extra_attributes"),
    **_whole(Shown("ports' own DHCP options", ()), "extradhcpopts"),
    **_whole(QOS, "qos_policies qos_bandwidth_limit_rules qos_minimum_bandwidth_rules qos_dscp_marking_rules"),
    **_whole(QOS, " ".join(f"qos_{holder}_policy_bindings" for holder in ("port", "network", "fip", "router_gw"))),
    **_whole(Shown("the VLANs of trunks' subports", ()), "trunks subports"),
    **_whole(Shown("routers' conntrack helpers and NDP proxies", ()), "conntrack_helpers ndp_proxies"),
    **_whole(Shown("local IPs", ()), "local_ips"),
    **_whole(FOR_LATER, "externalnetworks securitygroupdefaultrules"),
    **_whole(RENEWED, "provisioningblocks"),
    **_whole(FIXED, "network_subnet_lock providerresourceassociations"),
}
_CINDER: _Tables = {
    "volumes": {
        VOLUMES: "deleted host size status attach_status _name_id encryption_key_id project_id multiattach",
        FIXED: "snapshot_id source_volid availability_zone shared_targets use_quota provider_id provider_geometry",
        RENEWED: "provider_location provider_auth service_uuid cluster_name replication_status "
        "replication_extended_status replication_driver_data",
        UNGROUPED: "group_id",
        NO_CONSISTENCY_GROUP: "consistencygroup_id",
        # cinder refuses to delete a volume that seems to be migrating.
        FOR_LATER: "volume_type_id bootable migration_status",
        LABEL: "display_name display_description",
        UNUSED: "ec2_id user_id scheduled_at launched_at terminated_at previous_status",
    },
    "volume_attachment": {
        ATTACHMENTS: "deleted volume_id instance_uuid attached_host attach_mode attach_status "
        "connection_info connector",
        UNUSED: "mountpoint attach_time detach_time",
    },
    "volume_admin_metadata": {ATTACHMENTS: "volume_id key value deleted"},
    "snapshots": {
        VOLUMES: "id volume_id volume_size",
        FIXED: "project_id user_id volume_type_id encryption_key_id cgsnapshot_id group_snapshot_id use_quota "
        "provider_location provider_id provider_auth",
        FOR_LATER: "deleted status",  # One that has gone is only listed.
        LABEL: "display_name display_description",
        UNUSED: "progress scheduled_at",
    },
    "transfers": {
        NO_TRANSFER: "deleted",
        FIXED: "volume_id display_name salt crypt_hash expires_at no_snapshots source_project_id",
        UNUSED: "destination_project_id accepted",
    },
    "services": {
        FIXED: "uuid host binary topic",
        RENEWED: "deleted report_count modified_at availability_zone cluster_name rpc_current_version "
        "object_current_version",
        FOR_LATER: "disabled disabled_reason frozen",
        FAILOVER: "replication_status active_backend_id",
    },
    "volume_types": {FOR_LATER: "deleted name qos_specs_id is_public", LABEL: "description"},
    "quota_usages": {RENEWED: "deleted project_id resource in_use reserved until_refresh race_preventer"},
    "workers": {VOLUMES: "deleted resource_type", FIXED: "resource_id status service_id race_preventer"},
    **_whole(FOR_LATER, "volume_glance_metadata"),  # A VM has its own copy.
    **_whole(FOR_LATER, "group_types group_type_specs quota_classes reservations"),
}
_OWN = {"nova": _NOVA, "nova_api": _NOVA_API, "placement": _PLACEMENT, "neutron": _NEUTRON, "cinder": _CINDER}
SERVICES: dict[str, _Tables] = {
    service: {**tables, "alembic_version": {FIXED: "version_num"}} for service, tables in _OWN.items()
}

# These have databases of their own, which no machine shows. They come back as dumped.
UNREPAIRED = {
    "keystone": "users, passwords, roles and application credentials. Any that was revoked since the dump works again. "
    "Revoke it again, or have `rollcall backup merge` take that from binary logs",
    "glance": "images, and whom they are shared with. Newer images are not listed, and deleted ones are. "
    "A share that was ended is back, so end it again",
}
# By kind, the resources that no machine shows, so that newer ones are lost without a name.
UNSHOWN = {
    "server": "VMs that are shelved, or on a host that has not reported",
    "attachment": "Volumes' attachments to such VMs",
    "floatingip": "Floating IPs that lead nowhere",
}
UNSHOWN_WITHOUT_OVN = {
    "port": "Ports that are on no host, or on one that has not reported",
    "security-group": "Security groups as such: a host shows only the rules of its ports",
    "security-group-rule": "Which group a rule is in, and rules that no running port has",
}
# By kind of resource, the fields of which report.json may speak, under the names that the APIs give them.
FIELDS = {
    kind: fields.split()
    for kind, fields in {
        "server": "host vm_state power_state locked flavor image instance_name addresses",
        "service": "status forced_down",
        "volume": "status project_id volume_type multiattach group_id consistencygroup_id attached_by_project",
        "attachment": "host delete_on_termination",
        "snapshot": "status project_id",
        "transfer": "deleted",
        "share": "target_project",
        "network": "project_id network_type segmentation_id",
        "subnet": "project_id free_addresses allocation_pools gateway_ip dns_nameservers ipv6_address_mode "
        "ipv6_ra_mode",
        "address": "is_free",
        "port": "project_id device_id mac_address admin_state_up status fixed_ips allowed_address_pairs "
        "security_groups port_security_enabled",
        "security-group": "project_id rules stateful",
        "security-group-rule": "",
        "address-group": "project_id",
        "router": "project_id enable_snat",
        "floatingip": "project_id port_id fixed_ip_address router_id status floating_port_id",
    }.items()
}


def entries() -> Iterator[tuple[str, str, list[str], Treatment]]:
    """Each treatment with its service, table and columns."""
    for service, tables in SERVICES.items():
        for table, treatments in tables.items():
            for treatment, columns in treatments.items():
                yield service, table, columns.split(), treatment
