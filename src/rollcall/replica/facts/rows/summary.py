"""What a report says of hosts, subnets and capacity. It is all that the rules need of a report until they are asked."""

import msgspec

from rollcall.model.rows import HostRow, LinkRow, SubnetRow, VmRow
from rollcall.model.tables import COLUMNS, VALUE_SEPARATOR, Row
from rollcall.replica.columns.intake import COUNT, DISTINCT, ROWS_WITH, SUM, TALLY, Pick

_NO_ROWS = msgspec.Raw(msgspec.msgpack.encode([]))


class Summary(msgspec.Struct, array_like=True, gc=False):
    hosts: tuple[HostRow, ...] = ()
    subnets: msgspec.Raw = _NO_ROWS  # For `decode_subnets`.
    links: tuple[LinkRow, ...] = ()
    clients: tuple[str, ...] = ()  # Of its exports, each once.
    vms: int = 0
    vcpus: int = 0
    ram_mb: int = 0
    unsure_vms: tuple[VmRow, ...] = ()  # And any others that have that word among their attributes.
    migrating: tuple[Row, ...] = ()
    ordered: tuple[Row, ...] = ()  # See `ordered`.
    tallies: bytes = b""  # The kernel's `SubnetTally` for each subnet in which it has addresses.


PICKS = (  # One for each field.
    Pick(ROWS_WITH, "hosts"),
    Pick(ROWS_WITH, "subnets"),
    Pick(ROWS_WITH, "links"),
    Pick(DISTINCT, "exports", 2),
    Pick(COUNT, "vms"),
    Pick(SUM, "vms", 4),
    Pick(SUM, "vms", 5),
    Pick(ROWS_WITH, "vms", 7, b"unsure"),
    Pick(ROWS_WITH, "vms", 6, b"migrating"),
    Pick(ROWS_WITH, "ips", len(COLUMNS["ips"]), f"unseen{VALUE_SEPARATOR}port".encode()),
    Pick(TALLY, "ips", 0, f"witness{VALUE_SEPARATOR}true".encode()),  # Rows with this attribute are witnesses'.
)
decode = msgspec.msgpack.Decoder(Summary).decode
decode_subnets = msgspec.msgpack.Decoder(list[SubnetRow]).decode
