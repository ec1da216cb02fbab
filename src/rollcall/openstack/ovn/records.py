"""The columns that we read only for what neutron writes into OVN."""

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.schema import Record


class Network(schema.Network, frozen=True):
    vlan_transparent: str = ""
    qinq: str = ""


class Router(schema.Router, frozen=True):
    gw_port_id: str = ""
    project_id: str = ""


class Forwarding(schema.Forwarding, frozen=True):
    id: str = ""


class AddressGroup(Record, frozen=True):
    table = "address_groups"
    id: str


class PortOption(Record, frozen=True):
    table = "extradhcpopts"
    port_id: str
    opt_name: str
    opt_value: str
    ip_version: str


class PortName(Record, frozen=True):
    table = "portdnses"
    port_id: str
    dns_name: str


class Trunk(Record, frozen=True):
    table = "trunks"
    id: str
    port_id: str


class RouterPort(Record, frozen=True):
    table = "routerports"
    router_id: str
    port_id: str
    port_type: str = ""


class RouterExtras(Record, frozen=True):
    table = "router_extra_attributes"
    router_id: str
    enable_default_route_ecmp: str = ""
    enable_default_route_bfd: str = ""


class RouterProvider(Record, frozen=True):
    table = "providerresourceassociations"
    provider_name: str
    resource_id: str


class QosPolicy(Record, frozen=True):
    table = "qos_policies"
    id: str
    project_id: str


class BandwidthLimit(Record, frozen=True):
    table = "qos_bandwidth_limit_rules"
    qos_policy_id: str
    direction: str
    max_kbps: str
    max_burst_kbps: str


class MinimumBandwidth(Record, frozen=True):
    table = "qos_minimum_bandwidth_rules"
    qos_policy_id: str
    direction: str
    min_kbps: str


class DscpMarking(Record, frozen=True):
    table = "qos_dscp_marking_rules"
    qos_policy_id: str
    dscp_mark: str


class PortPolicy(Record, frozen=True, rename={"holder": "port_id"}):
    table = "qos_port_policy_bindings"
    holder: str
    policy_id: str


class NetworkPolicy(PortPolicy, frozen=True, rename={"holder": "network_id"}):
    table = "qos_network_policy_bindings"
    holder: str


class FloatingPolicy(PortPolicy, frozen=True, rename={"holder": "fip_id"}):
    table = "qos_fip_policy_bindings"
    holder: str


class RouterPolicy(PortPolicy, frozen=True, rename={"holder": "router_id"}):
    table = "qos_router_gw_policy_bindings"
    holder: str


POLICY_BINDINGS = (PortPolicy, NetworkPolicy, FloatingPolicy, RouterPolicy)
TABLES: tuple[type[Record], ...] = (
    *(Network, Router, Forwarding, AddressGroup, PortOption, PortName, Trunk, RouterPort, RouterProvider),
    *(RouterExtras, QosPolicy, BandwidthLimit, MinimumBandwidth, DscpMarking, *POLICY_BINDINGS),
)
