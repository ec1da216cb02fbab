"""A type for the rows of each table, with names for the columns. Each row is equal to the plain tuple of its text."""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from rollcall.model.tables import Row, unpack_attributes


class HostRow(NamedTuple):
    host: str
    kind: str = ""
    rack: str = ""
    vcpus: str = ""
    ram_mb: str = ""
    attributes: str = ""


class SubnetRow(NamedTuple):
    subnet: str
    network: str
    cidr: str
    racks: str
    registrar: str
    attributes: str


class VmRow(NamedTuple):
    vm: str
    host: str
    name: str
    project: str
    vcpus: str
    ram_mb: str
    power: str
    attributes: str


class PortRow(NamedTuple):
    port: str
    host: str
    vm: str
    network: str
    mac: str
    attributes: str


class IpRow(NamedTuple):
    subnet: str
    ip: str
    port: str
    host: str
    shared: str
    attributes: str


class VolumeRow(NamedTuple):
    volume: str
    host: str
    size_gb: str
    project: str
    multiattach: str
    attributes: str


class AttachmentRow(NamedTuple):
    volume: str
    vm: str
    host: str
    attributes: str


class ExportRow(NamedTuple):
    volume: str
    host: str
    client: str
    attributes: str


class LinkRow(NamedTuple):
    host: str
    peer: str
    attributes: str


ROW_TYPES: dict[str, type[Row]] = {
    "hosts": HostRow,
    "subnets": SubnetRow,
    "vms": VmRow,
    "ports": PortRow,
    "ips": IpRow,
    "volumes": VolumeRow,
    "attachments": AttachmentRow,
    "exports": ExportRow,
    "links": LinkRow,
}
# By table: gives a whole plain row its type, with no call of Python.
TYPED: dict[str, Callable[[Row], Any]] = {table: partial(tuple.__new__, kind) for table, kind in ROW_TYPES.items()}


def may_hide_clients(volume: VolumeRow) -> bool:
    """Its exports do not show a client that has it closed, are lost when its server restarts, or are not listed."""
    return unpack_attributes(volume.attributes).get("exports") in ("open-only", "volatile", "unlisted")
