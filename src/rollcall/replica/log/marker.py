"""Keeps a replica's `promises` in the kernel's memory, which outlasts its process and is in no copy of its disk.

A restarted replica that finds the very same on its disk has lost nothing. See journal/resuming.md.
"""

import hashlib
import os
import weakref
from pathlib import Path

import structlog

PLACE = Path("/dev/shm")
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_DIGEST_BYTES = 32

logger = structlog.get_logger()


class Marker:
    """One for each site and replica number, so that any later process of that replica overwrites it."""

    def __init__(self, credentials: Path, replica: int) -> None:
        self._file, self._boot, self._kept = -1, b"", b""
        try:
            site = hashlib.sha256((credentials / "ca.pem").read_bytes()).hexdigest()[:32]
            self._boot = _BOOT_ID.read_bytes()
            self._file = _open_own(PLACE / f"rollcall-replica-1-{os.geteuid()}-{site}-{replica}")
            weakref.finalize(self, os.close, self._file)
            self._found = os.pread(self._file, _DIGEST_BYTES, 0)
            self.keep(b"")
        except OSError as error:
            logger.warning("cannot keep a marker, so this replica needs a quorum after a restart", error=str(error))
            self._file, self._found = -1, b""

    def had(self, promises: bytes) -> bool:
        """Returns whether the last process left exactly these."""
        return self._found == self._digest(promises)

    def keep(self, promises: bytes) -> None:
        """Call before anything that rests on them is sent. Empty ones void the marker."""
        if self._file >= 0 and (digest := self._digest(promises)) != self._kept:
            os.pwrite(self._file, digest, 0)
            self._kept = digest

    def _digest(self, promises: bytes) -> bytes:
        return hashlib.sha256(self._boot + promises).digest()


def _open_own(path: Path) -> int:
    """Anyone can write in that folder, so it refuses a file that another user may have made."""
    file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    if (found := os.fstat(file)).st_uid != os.geteuid() or found.st_nlink != 1:
        os.close(file)
        raise PermissionError(f"{path} is not this user's own")
    return file
