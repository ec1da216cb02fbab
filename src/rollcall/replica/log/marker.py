"""Keeps a replica's `promises` in the kernel's memory, which outlasts its process and is in no copy of its disk.

A restarted replica that finds the very same on its disk has lost nothing. See journal/resuming.md.
"""

import hashlib
import mmap
import os
from pathlib import Path

import structlog

PLACE = Path("/dev/shm")
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_DIGEST_BYTES = 32

logger = structlog.get_logger()


class Marker:
    """One for each site and replica number, so that any later process of that replica overwrites it."""

    def __init__(self, credentials: Path, replica: int) -> None:
        self._memory: mmap.mmap | bytearray = bytearray(_DIGEST_BYTES)
        self._boot = b""
        try:
            site = hashlib.sha256((credentials / "ca.pem").read_bytes()).hexdigest()[:32]
            self._boot = _BOOT_ID.read_bytes()
            self._memory = _map_own(PLACE / f"rollcall-replica-1-{os.geteuid()}-{site}-{replica}")
        except OSError as error:
            logger.warning("cannot keep a marker, so this replica needs a quorum after a restart", error=str(error))
        self._found = bytes(self._memory)
        self.keep(b"")

    def had(self, promises: bytes) -> bool:
        """Returns whether the last process left exactly these."""
        return self._found == self._digest(promises)

    def keep(self, promises: bytes) -> None:
        """Call before anything that rests on them is sent. Empty ones void the marker."""
        self._memory[:] = self._digest(promises)

    def _digest(self, promises: bytes) -> bytes:
        return hashlib.sha256(self._boot + promises).digest()


def _map_own(path: Path) -> mmap.mmap:
    """A write to mapped memory cannot fail or be cut short. Anyone can write in that folder, hence the check."""
    with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600), "r+b", 0) as file:
        if (found := os.fstat(file.fileno())).st_uid != os.geteuid() or found.st_nlink != 1:
            raise PermissionError(f"{path} is not this user's own")
        if found.st_size < _DIGEST_BYTES:
            os.posix_fallocate(file.fileno(), 0, _DIGEST_BYTES)
        return mmap.mmap(file.fileno(), _DIGEST_BYTES)
