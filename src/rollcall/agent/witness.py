"""A copy of the agent's latest generation, in the kernel's memory. It outlasts a restore of the agent's files."""

import os
import stat
import time
from contextlib import suppress
from pathlib import Path

import structlog

from rollcall.agent.memory import GenerationFile
from rollcall.model.errors import Forbidden
from rollcall.model.signed import Generation, Signed, contents

PLACES = (Path("/run"), Path("/dev/shm"))
BEGUN_LINK = ".begun-1"  # Its target is a Unix time. Making a link is atomic, and the first agent's stays.

log = structlog.get_logger()


class Witness(GenerationFile):
    def __init__(self, credentials: Path, folder: Path, begun_at: float) -> None:
        super().__init__(credentials, folder)
        self.begun_at = begun_at  # It knows nothing of earlier times. A container's restart may empty /run.

    def note(self, signed: Signed | None, *, is_fresh: bool) -> None:
        """One that the agent may not act on yet counts too, unless it is what a restore has brought back."""
        if signed and (is_fresh or not self._is_later(signed)):
            self.write(signed)

    def _is_later(self, signed: Signed) -> bool:
        with suppress(Forbidden):
            offered = contents(signed, Generation)
            if self._saved and contents(self._saved, Generation).signed_at > offered.signed_at:
                return not (own := self._of_this_key()) or own.number >= offered.number
        return False


def folder_for(path: Path, place: Path) -> Path:
    return place / f"rollcall-agent-{os.geteuid()}" / os.path.relpath(path, "/")


def find(credentials: Path) -> Witness | None:
    for place in PLACES:
        with suppress(OSError, ValueError):
            (own := folder_for(Path("/"), place)).mkdir(mode=0o700, exist_ok=True)
            found = own.lstat()
            if found.st_uid == os.geteuid() and stat.S_ISDIR(found.st_mode):  # Anyone can write in /dev/shm.
                with suppress(FileExistsError):
                    (own / BEGUN_LINK).symlink_to(f"{time.time():.3f}")
                (folder := folder_for(credentials, place)).mkdir(parents=True, exist_ok=True)
                return Witness(credentials, folder, float(os.readlink(own / BEGUN_LINK)))
    log.warning("cannot write in /run or /dev/shm, so a restore of this agent's files would go unnoticed")
    return None
