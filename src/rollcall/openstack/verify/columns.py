"""The columns that only `verify` reads. A repair writes them without looking, and is spared their size."""

from rollcall.backup.openstack import schema
from rollcall.openstack.repair import steps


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


class Attachment(schema.Attachment, frozen=True):
    connector: str = ""


class Snapshot(schema.Snapshot, frozen=True):
    volume_size: str = ""


class Worker(schema.SoftDeleted, frozen=True):
    table = "workers"
    resource_type: str
    resource_id: str


TABLES: tuple[type[schema.Record], ...] = (
    *steps.TABLES,
    *(Instance, BlockDevice, Interface, RequestSpec, HostMapping, Provider, Consumer, Attachment, Snapshot, Worker),
)
