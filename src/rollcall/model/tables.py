"""The tables of the estate format, and the row that carries them everywhere.

A row is a tuple of text: the table's columns in order, then one more field with any further attributes.
Rows are canonical (see `make_row`), so two rows say the same thing exactly when they are equal.
"""

import ipaddress
from collections.abc import Callable, Iterator, Mapping
from itertools import chain, count, takewhile

from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput

Row = tuple[str, ...]
Key = tuple[str, ...]
Tables = dict[str, list[Row]]

COLUMNS: dict[str, tuple[str, ...]] = {
    "hosts": ("host", "kind", "rack", "vcpus", "ram_mb"),
    "subnets": ("subnet", "network", "cidr", "racks", "registrar"),
    "vms": ("vm", "host", "name", "project", "vcpus", "ram_mb", "power"),
    "ports": ("port", "host", "vm", "network", "mac"),
    "ips": ("subnet", "ip", "port", "host", "shared"),
    "volumes": ("volume", "host", "size_gb", "project", "multiattach"),
    "attachments": ("volume", "vm", "host"),
    "exports": ("volume", "host", "client"),
    "links": ("host", "peer"),
}
# How many leading columns name the resource. They may not be empty.
KEY_WIDTH = {table: 2 if table in ("ips", "attachments") else 1 for table in COLUMNS}
ANY_SUBNET = "*"  # For an address whose network its host cannot tell. It is then free in no subnet.
LIVE_ONLY = ("exports", "links")
KINDS = ("hypervisor", "switch", "storage")
POWERS = ("running", "paused", "stopped", "migrating-in", "migrating-out")

MAX_FIELD_BYTES = 65_536
ANY_NETWORK, NO_NETWORK = "*", "-"  # In a hypervisor's `creates_on`, in place of a list.
# NUL ends a string in a block; the other two separate attributes. No value may hold them.
ATTRIBUTE_SEPARATOR, VALUE_SEPARATOR = "\x1e", "\x1f"
RESERVED_CHARACTERS = "\0" + ATTRIBUTE_SEPARATOR + VALUE_SEPARATOR
_PART = "_part"

_BOOLEANS = dict.fromkeys(("true", "t", "1", "yes", "y"), "true") | dict.fromkeys(
    ("false", "f", "0", "no", "n", ""), "false"
)


def _boolean(text: str) -> str:
    if (value := _BOOLEANS.get(text.strip().lower())) is None:
        raise BadInput(f"{text!r} is not true or false")
    return value


def _count(text: str) -> str:
    digits = text.strip()
    if digits and not (digits.isascii() and digits.isdigit() and len(digits) <= 12):
        raise BadInput(f"{text!r} is not a whole number of at most 12 digits")
    return digits and str(int(digits))


def _cidr(text: str) -> str:
    try:
        return str(ipaddress.ip_network(text.strip(), strict=False))
    except ValueError:
        raise BadInput(f"{text!r} is not a CIDR range") from None


def _one_of(choices: tuple[str, ...]) -> Callable[[str], str]:
    def choose(text: str) -> str:
        if (value := text.strip().lower()) and value not in choices:
            raise BadInput(f"{text!r} is not one of {', '.join(choices)}")
        return value

    return choose


# Each returns the canonical spelling of a value or raises BadInput. Other columns are opaque text.
CANONICAL: dict[str, Callable[[str], str]] = {
    "ip": lambda text: canonical_ip(text.strip()),
    "cidr": _cidr,
    "racks": lambda text: " ".join(check_text(text).split()),
    "kind": _one_of(KINDS),
    "power": _one_of(POWERS),
    "shared": _boolean,
    "multiattach": _boolean,
    "vcpus": _count,
    "ram_mb": _count,
    "size_gb": _count,
}


def check_text(text: str) -> str:
    if len(text) > MAX_FIELD_BYTES or (not text.isprintable() and any(c in text for c in RESERVED_CHARACTERS)):
        raise BadInput(f"{text[:40]!r} holds NUL, U+001E or U+001F, or is over {MAX_FIELD_BYTES} characters")
    return text


def pack_attributes(attributes: Mapping[str, str]) -> str:
    pairs = sorted((name, value) for name, value in attributes.items() if value)
    return ATTRIBUTE_SEPARATOR.join(check_text(name) + VALUE_SEPARATOR + check_text(value) for name, value in pairs)


def unpack_attributes(packed: str) -> dict[str, str]:
    pairs = (pair.partition(VALUE_SEPARATOR) for pair in packed.split(ATTRIBUTE_SEPARATOR) if pair)
    return {name: value for name, _, value in pairs}


def spread(name: str, words: str) -> dict[str, str]:
    """A list that is too long for one attribute goes on in `NAME_part2` and so on."""
    parts, names = {}, _part_names(name)
    while len(words) > MAX_FIELD_BYTES and (end := words.rfind(" ", 0, MAX_FIELD_BYTES)) > 0:
        parts[next(names)], words = words[:end], words[end + 1 :]
    return parts | {next(names): words}


def gathered(fields: Mapping[str, str], name: str) -> list[str]:
    """The words of a list that may be `spread`."""
    return " ".join(takewhile(bool, (fields.get(part, "") for part in _part_names(name)))).split()


def first_part(name: str) -> str:
    return name.partition(_PART)[0]


def _part_names(name: str) -> Iterator[str]:
    return chain([name], (f"{name}{_PART}{number}" for number in count(2)))


def make_row(table: str, fields: Mapping[str, str]) -> Row:
    """Build the canonical row. Missing columns are empty; further ones become attributes."""
    columns = COLUMNS[table]
    values = [CANONICAL.get(column, check_text)(fields.get(column, "")) for column in columns]
    if not all(values[: KEY_WIDTH[table]]):
        raise BadInput(f"a row of {table} needs {' and '.join(columns[: KEY_WIDTH[table]])}")
    return (*values, pack_attributes({name: value for name, value in fields.items() if name not in columns}))


def row_fields(table: str, row: Row) -> dict[str, str]:
    """The inverse of `make_row`."""
    fields = dict(zip(COLUMNS[table], row, strict=False))
    return fields | {name: value for name, value in unpack_attributes(row[-1]).items() if name not in fields}


def row_key(table: str, row: Row) -> Key:
    return row[: KEY_WIDTH[table]]
