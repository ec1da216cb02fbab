"""How a new VM is built. No machine reports that, so it is no part of the VM's rows."""

from collections.abc import Collection
from typing import Annotated

import msgspec
from msgspec import Meta
from msgspec.structs import asdict

from rollcall.model.tables import Tables, make_row, row_fields

NAME = r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}"  # Of a template or an image. It can be no path.
Name = Annotated[str, Meta(pattern=rf"^({NAME})?$(?!\n)")]
MAX_PAYLOAD = 16_384
_PREFIX = "build_"
_SHARED = _PREFIX + "shared"


class Build(msgspec.Struct, frozen=True, omit_defaults=True):
    template: Name = ""
    image: Name = ""
    root_gb: Annotated[int, Meta(ge=0)] = 0
    payload: str = ""


def attach(rows: Tables, build: Build) -> Tables:
    """An actuator gets it as attributes of the VM that it is to create."""
    given = {_PREFIX + name: str(value) for name, value in asdict(build).items() if value}
    return rows | {"vms": [make_row("vms", row_fields("vms", vm) | given) for vm in rows["vms"]]}


def split(rows: Tables) -> tuple[Tables, Build]:
    """The rows that a create must make, and how."""
    rows = _with_marks(rows, ()) if shared(rows) else rows
    fields = row_fields("vms", rows["vms"][0]) if rows.get("vms") else {}
    given = {name: value for name in Build.__struct_fields__ if (value := fields.pop(_PREFIX + name, ""))}
    return rows | {"vms": [make_row("vms", fields)]} if given else rows, msgspec.convert(given, Build, strict=False)


def mark_shared(rows: Tables, volumes: Collection[str]) -> Tables:
    """These volumes are multi-attach, so the VM must not lock them."""
    return _with_marks(rows, volumes) if volumes else rows


def shared(rows: Tables) -> list[str]:
    """Ask before `split`."""
    return [row[0] for row in rows.get("attachments", ()) if _SHARED in row_fields("attachments", row)]


def _with_marks(rows: Tables, volumes: Collection[str]) -> Tables:
    found = [row_fields("attachments", row) for row in rows.get("attachments", ())]
    marked = [make_row("attachments", each | {_SHARED: "true" * (each["volume"] in volumes)}) for each in found]
    return rows | {"attachments": marked} if marked else rows
