"""A copy of the generation that the agent obeys, in the kernel's memory. It outlasts a restore of the agent's files."""

import os
import stat
from contextlib import suppress
from pathlib import Path

import structlog

from rollcall.agent.memory import GenerationFile

PLACES = (Path("/run"), Path("/dev/shm"))

log = structlog.get_logger()


def find(credentials: Path) -> GenerationFile | None:
    for place in PLACES:
        with suppress(OSError):
            (own := place / f"rollcall-agent-{os.geteuid()}").mkdir(mode=0o700, exist_ok=True)
            found = own.lstat()
            if found.st_uid == os.geteuid() and stat.S_ISDIR(found.st_mode):  # Anyone can write in /dev/shm.
                (folder := own / os.path.relpath(credentials, "/")).mkdir(parents=True, exist_ok=True)
                return GenerationFile(credentials, folder)
    log.warning("cannot write in /run or /dev/shm, so a restore of this agent's files would go unnoticed")
    return None
