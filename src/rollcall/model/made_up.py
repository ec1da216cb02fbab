"""Ids that a source made up because its machine does not know the cloud's own.

A row names such columns in its `made_up` attribute. The store keeps the row under the backup's ids if it can tell
which those are, and notes each id that it replaced in `reported_COLUMN`. So the agent's row can always be had back.
"""

from collections.abc import Mapping
from itertools import chain

from rollcall.model.tables import (
    ATTRIBUTE_SEPARATOR,
    COLUMNS,
    VALUE_SEPARATOR,
    Row,
    Tables,
    pack_attributes,
    unpack_attributes,
)

MADE_UP = "made_up"
CARD = "card"  # The `card_id` of the row's port, if the port's own id is not that.
# Quoted paths. The row is unsure of attachments only because nothing tells which volumes these are.
UNNAMED_DISKS = "unnamed_disks"
GUESSED = "?"  # In a host's `bases`, before a serial that alone names its disk's volume. No quoted id starts so.
FILE = "file"  # A volume's path below its shared folder, which is the same wherever that is mounted.
FILES = "files"  # Of a hypervisor: the last parts of its VMs' disks' paths, quoted.
ANY_FILE = "*"  # Among those: a disk may be a link to a file of any name.
_DOUBTS = ("unsure", "unsure_why")
# The columns that may be made up, each with its place.
ID_COLUMNS = {
    table: {column: COLUMNS[table].index(column) for column in columns}
    for table, columns in {
        "hosts": (),
        "vms": ("vm",),
        "ports": ("port", "vm"),
        "ips": ("subnet", "port"),
        "attachments": ("volume", "vm"),
    }.items()
}
_REPORTED = "reported_"
_PUNCTUATION = str.maketrans("", "", "-:.{} ")
_NOTES = {_REPORTED + name for name in chain(_DOUBTS, *ID_COLUMNS.values())}
FROM_REQUEST = "from_request"  # The columns of a VM's row that its reservation has filled in.
MAX_RAM = "max_ram_mb"  # Of a VM with a balloon. Its `ram_mb` is what that leaves it, or the same if it has no driver.
_RAM, _REPORTED_RAM = COLUMNS["vms"].index("ram_mb"), _REPORTED + "ram_mb"
MARKS = frozenset(
    {MADE_UP, CARD, UNNAMED_DISKS, *_NOTES, FROM_REQUEST, _REPORTED + "name", _REPORTED + "project"}
    | {MAX_RAM, _REPORTED_RAM}
)


def digits(text: str) -> str:
    """A MAC or a UUID, however it was spelled."""
    return text.lower().translate(_PUNCTUATION)


def card_id(vm: str, mac: str) -> str:
    return f"{vm}-{digits(mac)}"


def attribute(row: Row, name: str) -> str:
    """One attribute, without the cost of unpacking all."""
    found = (ATTRIBUTE_SEPARATOR + row[-1]).partition(ATTRIBUTE_SEPARATOR + name + VALUE_SEPARATOR)[2]
    return found.partition(ATTRIBUTE_SEPARATOR)[0]


def made_up_columns(row: Row) -> list[str]:
    return attribute(row, MADE_UP).split() if MADE_UP in row[-1] else []


def any_made_up(tables: Tables) -> bool:
    return any(MADE_UP in row[-1] for table in ("vms", "ports", "attachments", "ips") for row in tables.get(table, ()))


def reported_id(table: str, row: Row, column: str) -> str:
    return attribute(row, _REPORTED + column) or row[ID_COLUMNS[table][column]]


def has_true_port(row: Row) -> bool:
    """If not, another id that a registrar has may be that of the very same card."""
    return "port" not in made_up_columns(row) or bool(attribute(row, _REPORTED + "port"))


def renamed(table: str, row: Row, ids: Mapping[str, str]) -> Row:
    """An agent's row with other ids, by column."""
    cells, pairs = list(row), row[-1].split(ATTRIBUTE_SEPARATOR)
    for column, id in ids.items():
        at = ID_COLUMNS[table][column]
        pairs.append(_REPORTED + column + VALUE_SEPARATOR + row[at])
        cells[at] = id
    cells[-1] = ATTRIBUTE_SEPARATOR.join(sorted(pairs))
    return tuple(cells)


def sure_of_disks(row: Row) -> Row:
    """A row of hosts or vms, once each of its `UNNAMED_DISKS` is known."""
    about = unpack_attributes(row[-1])
    about |= {_REPORTED + name: about[name] for name in _DOUBTS if name in about}
    about["unsure"] = " ".join(word for word in about["unsure"].split() if word != "attachments")
    return (*row[:-1], pack_attributes(about if about["unsure"] else about | {"unsure_why": ""}))


def as_requested(vm: Row, values: Mapping[str, str]) -> Row:
    """A VM's row with its reservation's name or project."""
    old = dict(zip(COLUMNS["vms"], vm, strict=False))
    notes = {_REPORTED + name: old[name] for name in values} | {FROM_REQUEST: " ".join(values)}
    return (*{**old, **values}.values(), pack_attributes(unpack_attributes(vm[-1]) | notes))


def as_sold(vm: Row, ram_mb: str) -> Row:
    """Returns a VM's row with the backup's size, if its balloon may have taken the difference."""
    most = attribute(vm, MAX_RAM)
    least = "0" if vm[_RAM] == most else vm[_RAM]
    if not (all(map(str.isdecimal, (least, ram_mb, most))) and int(least) < int(ram_mb) <= int(most)):
        return vm
    return _with_ram(vm, ram_mb, unpack_attributes(vm[-1]) | {_REPORTED_RAM: vm[_RAM]})


def without_balloon(vm: Row) -> Row:
    """Returns a VM's row as it would be with all of its memory."""
    if not (most := attribute(vm, MAX_RAM)):
        return vm
    return _with_ram(vm, most, unpack_attributes(vm[-1]) | {MAX_RAM: "", _REPORTED_RAM: ""})


def _with_ram(vm: Row, ram_mb: str, attributes: dict[str, str]) -> Row:
    return (*vm[:_RAM], ram_mb, *vm[_RAM + 1 : -1], pack_attributes(attributes))


def as_reported(table: str, row: Row) -> Row:
    """The inverse of `renamed`, `sure_of_disks`, `as_requested` and `as_sold`."""
    if MADE_UP not in row[-1] or not (_REPORTED in row[-1] or FROM_REQUEST in row[-1]):
        return row
    cells, about, places = list(row), unpack_attributes(row[-1]), ID_COLUMNS.get(table, {})
    for name in {"name", "project"}.intersection(about.pop(FROM_REQUEST, "").split()) if table == "vms" else ():
        cells[COLUMNS[table].index(name)] = about.pop(_REPORTED + name, "")
    if table == "vms" and _REPORTED_RAM in about:
        cells[_RAM] = about.pop(_REPORTED_RAM)
    for note in _NOTES.intersection(about):
        if (name := note.removeprefix(_REPORTED)) in places:
            cells[places[name]] = about.pop(note)
        elif name in _DOUBTS:
            about[name] = about.pop(note)
    return (*cells[:-1], pack_attributes(about))


def all_as_reported(tables: Tables) -> Tables:
    return {table: [as_reported(table, row) for row in rows] for table, rows in tables.items()}
