"""Finding out where this agent runs."""

import hashlib
import os
from functools import cache
from pathlib import Path

from rollcall.model.places import Place

_BURNT_IN = "0"  # A card's `addr_assign_type`.


def find(credentials: Path) -> Place:
    home = credentials.absolute().parent
    folder = f"{_inode(credentials)}:{_disk(credentials)}"
    return Place(kernel(), folder, hardware(Path("/sys/class")), _inode(home), _disk(home))


def kernel() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _inode(path: Path) -> str:
    """With its device, since containers of one image share inodes."""
    found = path.stat()
    return f"{found.st_dev}:{found.st_ino}"


def _disk(path: Path) -> str:
    """A device's number is used again once it is unmounted."""
    return f"{os.statvfs(path).f_fsid:x}"


@cache
def hardware(devices: Path) -> str:
    """The board's UUID, which some vendors repeat and only root may read, with the lowest MAC of a real card."""
    cards = (card for card in devices.glob("net/*") if (card / "device").exists())
    macs = (_text(card / "address") for card in cards if _text(card / "addr_assign_type") == _BURNT_IN)
    marks = _text(devices / "dmi/id/product_uuid") + min(filter(None, macs), default="")
    return marks and hashlib.sha256(marks.encode()).hexdigest()[:16]


def _text(path: Path) -> str:
    try:
        return path.read_text(errors="replace").strip()
    except OSError:
        return ""
