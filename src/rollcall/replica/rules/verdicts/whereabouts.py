"""Where the backup puts a thing. A row that names no host is where its port or its VM is.

`Likeness` must know of all that is read here.
"""

from collections.abc import Sequence

from rollcall.model.rows import AttachmentRow
from rollcall.model.tables import COLUMNS, Row
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.rules.world import World

HOST_COLUMN = {table: columns.index("host") for table, columns in COLUMNS.items() if "host" in columns}
PARENT_TABLE = {"ips": "ports", "ports": "vms", "attachments": "vms"}


def hosts(world: World, table: str, backup: Sequence[Row]) -> list[str]:
    """Returns the hosts on which the backup puts these rows."""
    return [host for row in backup for host in _of_row(world, table, row) if host]


def _of_row(world: World, table: str, row: Row) -> list[str]:
    own = [row[HOST_COLUMN[table]]]
    if table == "ips":  # Its port outranks its own word, which may only say who saw it.
        return _of_parent(world, table, row) or own
    return _of_parent(world, table, row) if own == [""] and table in PARENT_TABLE else own


def _of_parent(world: World, table: str, row: Row) -> list[str]:
    parent, name = PARENT_TABLE[table], row[PARENT_COLUMN[table]]
    return hosts(world, parent, world.backup.find(parent, (name,))) if name else []


def may_be_anywhere(world: World, attachment: AttachmentRow) -> bool:
    """Returns whether neither the backup nor any report has said where the attachment's VM is."""
    if hosts(world, "attachments", [attachment]):
        return False
    return not world.claims.find("vms", (attachment.vm,))
