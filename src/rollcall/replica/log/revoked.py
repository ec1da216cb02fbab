"""The file of revoked serials, by which a store tells its log whom to refuse.

The list is part of the ledger, but a log must choose its peers before it can replay anything. Format 1 is a header
line, then one serial on each line. The file only grows, as the list does. It is only a copy, so damage stops nothing:
what can be read counts, and the store writes it again when it changes.
"""

from collections.abc import Iterable
from pathlib import Path

from rollcall.replica.log.folder import RealFolder

_NAME = "revoked"
RESTORED = "restored"  # A file that lasts from a restore until the ledger has every revocation again.
_HEADER = b"rollcall-revoked/1"


def _content(data: Path) -> bytes:
    try:
        return (data / _NAME).read_bytes()
    except OSError:
        return b""


def read(data: Path) -> set[str]:
    return {line.decode() for line in _content(data).split(b"\n") if line.isalnum()}


def add(data: Path, serials: Iterable[str]) -> None:
    listed = sorted(read(data) | {serial for serial in serials if serial.isalnum()})
    if listed and (content := b"\n".join([_HEADER, *map(str.encode, listed), b""])) != _content(data):
        folder, fresh = RealFolder(data), f"{_NAME}.new"
        (data / fresh).write_bytes(content)
        folder.sync(fresh)
        folder.take(folder.path(fresh), _NAME)
        folder.sync_names()


def is_restored(data: Path) -> bool:
    return (data / RESTORED).exists()


def version(data: Path) -> tuple[int, ...]:
    """Changes when the file does."""
    try:
        found = (data / _NAME).stat()
    except OSError:
        return ()
    return found.st_ino, found.st_size, found.st_ctime_ns
