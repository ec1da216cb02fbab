"""The columns that only `verify` reads. A repair writes them without looking, and is spared their size."""

from typing import ClassVar

from rollcall.backup.openstack import schema
from rollcall.openstack.repair import inputs


class Instance(schema.Instance, frozen=True):
    os_type: str = ""


class BlockDevice(schema.BlockDevice, frozen=True):
    device_type: str = ""


class Interface(schema.SoftDeleted, frozen=True):
    table = "virtual_interfaces"
    id: str
    instance_uuid: str
    uuid: str
    address: str


class RequestSpec(schema.Record, frozen=True):
    table = "request_specs"
    instance_uuid: str
    spec: str


class HostMapping(schema.Record, frozen=True):
    table = "host_mappings"
    host: str
    cell_id: str


class Provider(schema.Provider, frozen=True):
    name: str = ""


class Consumer(schema.Record, frozen=True):
    table = "consumers"
    uuid: str


class BindingLevel(schema.BindingLevel, frozen=True):
    port_id: str = ""
    level: str = ""
    segment_id: str = ""


class Flat(schema.Record, frozen=True):
    """A row in which neutron notes that a segment is taken. Each type of segment has a table of them."""

    table = "ml2_flat_allocations"
    network_type: ClassVar[str] = "flat"
    physical_network: str = ""
    number: str = ""
    allocated: str = ""


class Vlan(Flat, frozen=True, rename={"number": "vlan_id"}):
    table, network_type = "ml2_vlan_allocations", "vlan"
    number: str = ""


class Vxlan(Flat, frozen=True, rename={"number": "vxlan_vni"}):
    table, network_type = "ml2_vxlan_allocations", "vxlan"
    number: str = ""


class Geneve(Flat, frozen=True, rename={"number": "geneve_vni"}):
    table, network_type = "ml2_geneve_allocations", "geneve"
    number: str = ""


class Gre(Flat, frozen=True, rename={"number": "gre_id"}):
    table, network_type = "ml2_gre_allocations", "gre"
    number: str = ""


class SubnetPool(schema.SubnetPool, frozen=True):
    max_prefixlen: str = ""


class Subport(schema.Record, frozen=True):
    table = "subports"
    port_id: str
    trunk_id: str
    segmentation_type: str
    segmentation_id: str


class Attachment(schema.Attachment, frozen=True):
    connector: str = ""


class Snapshot(schema.Snapshot, frozen=True):
    volume_size: str = ""


class Worker(schema.SoftDeleted, frozen=True):
    table = "workers"
    resource_type: str
    resource_id: str


SEGMENTS: tuple[type[Flat], ...] = (Flat, Vlan, Vxlan, Geneve, Gre)
TABLES: tuple[type[schema.Record], ...] = (
    *inputs.TABLES,
    *(BindingLevel, SubnetPool, Subport),
    *SEGMENTS,
    *(Instance, BlockDevice, Interface, RequestSpec, HostMapping, Provider, Consumer, Attachment, Snapshot, Worker),
)
