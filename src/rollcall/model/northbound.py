"""OVSDB's rows as plain values, and the digest by which an agent vouches for a copy of OVN's northbound database."""

import hashlib
from collections.abc import Iterable
from functools import reduce
from operator import xor
from typing import Any

Record = dict[str, Any]

SLOW = "is slow to answer"  # An agent says this of a server, in its reason for being blind or unsure.
REVISION = "neutron:revision_number"
# Each of neutron's edits adds or removes a row of these tables, or changes its revision or one of these maps.
VOUCHED = {
    **dict.fromkeys(("Logical_Switch", "Logical_Switch_Port", "DHCP_Options", "Port_Group", "ACL", "Address_Set"), ()),
    **dict.fromkeys(("Logical_Router", "Logical_Router_Port", "NAT"), ()),
    "Load_Balancer": ("vips",),
    "QoS": ("bandwidth", "action"),
}


def mark(table: str, row: Record) -> int:
    """A row's part in the digest. Only neutron's rows have one."""
    ids = row["external_ids"] if table in VOUCHED else {}
    if not any(key.startswith("neutron:") for key in ids):
        return 0
    state = (row["_uuid"], ids.get(REVISION), *(sorted(row[column].items()) for column in VOUCHED[table]))
    return int.from_bytes(hashlib.blake2b(repr(state).encode(), digest_size=16).digest())


def digest(marks: Iterable[int]) -> str:
    return f"{reduce(xor, marks, 0):032x}"


def members(value: Any) -> list[Any]:
    """A set's members. OVSDB writes a set of one as the bare member."""
    return value if isinstance(value, list) else [value]


def plain_row(row: Record) -> Record:
    return {column: _plain(value) if type(value) is list else value for column, value in row.items()}


def _plain(value: list[Any]) -> Any:
    kind, content = value
    if kind == "map":
        return dict(content)  # The maps that we read hold only text and numbers.
    if kind == "set":
        return [_plain(member) if type(member) is list else member for member in content] if content else []
    return content
