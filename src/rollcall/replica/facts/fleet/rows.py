"""The rows that describe the cloud itself, with names for their fields. Each is equal to the plain `Row`."""

from typing import NamedTuple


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


class LinkRow(NamedTuple):
    host: str
    peer: str
    attributes: str
