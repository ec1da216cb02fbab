"""Domains as nova defines them, and orders as the store sends them."""

import uuid
from dataclasses import dataclass

from rollcall.model.tables import make_row, row_fields

NETWORK = "0b5c3a52-6f0e-4c4b-9d1a-7c2f5e8a9b10"
SUBNET = f"{NETWORK}-v4"

DOMAIN = """<domain type='{engine}'>
  <name>{name}</name><uuid>{vm}</uuid><memory unit='KiB'>65536</memory><vcpu>1</vcpu>
  <metadata>{metadata}</metadata>
  <os><type>hvm</type></os><features><acpi/></features>
  <devices>{devices}</devices>
</domain>"""
NOVA = """<nova:instance xmlns:nova="http://openstack.org/xmlns/libvirt/nova/{version}">
  <nova:package version="26.2.2"/>
  <nova:name>web &amp; é {number}</nova:name>
  <nova:creationTime>2026-01-05 12:00:00</nova:creationTime>
  <nova:flavor name="tiny">
    <nova:memory>64</nova:memory><nova:disk>1</nova:disk><nova:swap>0</nova:swap>
    <nova:ephemeral>0</nova:ephemeral><nova:vcpus>1</nova:vcpus>
  </nova:flavor>
  <nova:owner><nova:user uuid="u1">ada</nova:user><nova:project uuid="p1">shop</nova:project></nova:owner>
  {root}{ports}
</nova:instance>"""
PORTS = """<nova:ports><nova:port uuid="{port}">
  <nova:ip type="fixed" address="{ip}" ipVersion="4"/>
</nova:port></nova:ports>"""


def some_uuid(*seed):
    return str(uuid.uuid5(uuid.NAMESPACE_OID, repr(seed)))


@dataclass
class Guest:
    number: int

    def __post_init__(self):
        self.vm, self.port = some_uuid("vm", self.number), some_uuid("port", self.number)
        self.name = f"instance-{self.number:08x}"
        self.mac, self.ip = f"fa:16:3e:00:00:{self.number:02x}", f"10.1.0.{self.number}"
        self.tap = f"tap{self.port[:11]}"

    def xml(self, *, engine="qemu", version="1.1", image=True, disks="", interface=None):
        """`version` is that of nova's metadata, or None for a VM that no cloud owns."""
        ports = PORTS.format(port=self.port, ip=self.ip) if version == "1.1" else ""
        root = '<nova:root type="image" uuid="image-1"/>' if image else ""
        metadata = NOVA.format(version=version, number=self.number, ports=ports, root=root) if version else ""
        if interface is None:
            interface = f"""<interface type='ethernet'><mac address='{self.mac}'/><target dev='{self.tap}'/>
              <model type='virtio'/><mtu size='1450'/></interface>"""
        return DOMAIN.format(engine=engine, name=self.name, vm=self.vm, metadata=metadata, devices=disks + interface)


def rows(host, **tables):
    return {table: [make_row(table, fields | {"host": host}) for fields in listed] for table, listed in tables.items()}


def create_order(host, vm, ip, volume="", network=NETWORK, mac="02:00:00:00:01:01"):
    order = rows(
        host,
        vms=[{"vm": vm, "name": "<new> & 'ü'", "project": "p", "vcpus": "1", "ram_mb": "64", "power": "running"}],
        ports=[{"port": f"port of {vm}", "vm": vm, "network": network, "mac": mac}],
        ips=[{"subnet": f"{network}-v4", "ip": ip, "port": f"port of {vm}"}],
    )
    return order | (rows(host, attachments=[{"volume": volume, "vm": vm}]) if volume else {})


def as_created(order):
    """What libvirt reports of it, with no address filter: the order's rows, marked with what it cannot see."""
    unseen = {"vms": "name project", "ports": "ips", "ips": "port"}
    return {
        table: [make_row(table, row_fields(table, row) | {"unseen": unseen.get(table, "")}) for row in found]
        for table, found in order.items()
    }


def find(tables, table, **wanted):
    """The rows with these values, as dictionaries."""
    found = (row_fields(table, row) for row in tables.get(table, ()))
    return [fields for fields in found if wanted.items() <= fields.items()]


def one(tables, table, **wanted):
    (fields,) = find(tables, table, **wanted)
    return fields


def addresses(tables, **wanted):
    """Address -> (subnet, whether it is only held)."""
    return {each["ip"]: (each["subnet"], "witness" in each) for each in find(tables, "ips", **wanted)}


def causes(scan, table):
    """The first column of each row that left -> why."""
    return {row[0]: change.why for change in scan.changes for row in change.removed.get(table, ())}


# Runs a program as in a container that shares nothing with this machine, which other tests scan meanwhile.
APART = (
    "unshare",
    "--map-root-user",
    "--mount",
    "--net",
    "--uts",
    "sh",
    "-ec",
    'mount -t tmpfs own /run; exec "$@"',
    "sh",
)
