"""The file of revoked serials, by which a store tells its log whom to refuse.

The list is part of the ledger, but a log must choose its peers before it can replay anything. Format 1 is a header
line, then one serial on each line. The file only grows, as the list does.
"""

from collections.abc import Iterable
from pathlib import Path

from rollcall.model.errors import BadInput
from rollcall.replica.log.folder import RealFolder

_NAME = "revoked"
_HEADER = b"rollcall-revoked/1"


def read(data: Path) -> set[str]:
    try:
        header, *serials = (data / _NAME).read_bytes().split(b"\n")
    except FileNotFoundError:
        return set()
    if header != _HEADER:
        raise BadInput(f"{data / _NAME} is not a list of serials. Delete it, and the store writes it again.")
    return {serial.decode(errors="replace") for serial in serials if serial}


def add(data: Path, serials: Iterable[str]) -> None:
    known, folder, fresh = read(data), RealFolder(data), f"{_NAME}.new"
    if new := {serial for serial in serials if serial.isalnum()} - known:
        (data / fresh).write_bytes(b"\n".join([_HEADER, *map(str.encode, sorted(known | new)), b""]))
        folder.sync(fresh)
        folder.take(folder.path(fresh), _NAME)
        folder.sync_names()


def version(data: Path) -> int:
    """Changes when the list does."""
    path = data / _NAME
    return path.stat().st_size if path.exists() else 0
