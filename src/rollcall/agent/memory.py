"""The agent's state file."""

import errno
import os
from contextlib import suppress
from pathlib import Path

import structlog

from rollcall import disk
from rollcall.core.agent.memory import PAGE_BYTES, Memory, decode, encode, is_doubled

MEMORY_FILE = "memory"

log = structlog.get_logger()


def read_memory(directory: Path) -> Memory | None:
    path = directory / MEMORY_FILE
    try:
        memory = decode(path.read_bytes())
    except FileNotFoundError:
        return None
    except OSError as error:
        log.warning("cannot read the state file, so starting with no memory", path=str(path), error=str(error))
        return None
    if memory is None:
        log.warning("the state file is damaged, so starting with no memory", path=str(path))
    # The last process may have died between writing and syncing, and this one is about to rely on what it read. If
    # the disk is failing, the memory still beats none, and no command will run until a save works.
    with suppress(OSError):
        disk.sync(path)
        disk.sync(directory)
    return memory


def write_memory(directory: Path, memory: Memory, *, sync: bool = True) -> None:
    """A crash at any point leaves either the old memory or the new one."""
    page = encode(memory)
    if not _overwrite(f"{directory}/{MEMORY_FILE}", page, sync):
        _create(directory / MEMORY_FILE, 2 * page, sync)


def _overwrite(path: str, page: bytes, sync: bool) -> bool:
    """Only if each copy can stand in for the other."""
    try:
        file = os.open(path, os.O_RDWR)
    except FileNotFoundError:
        return False
    try:
        if not is_doubled(os.read(file, 2 * PAGE_BYTES)):
            return False
        for offset in (0, PAGE_BYTES):
            if os.pwrite(file, page, offset) < PAGE_BYTES:
                raise OSError(errno.ENOSPC, "only part of the page was written", path)
            if sync:
                os.fdatasync(file)
        return True
    finally:
        os.close(file)


def _create(path: Path, data: bytes, sync: bool) -> None:
    """Slower, but it needs no sound copy to fall back on."""
    path.parent.mkdir(parents=True, exist_ok=True)
    fresh = path.with_suffix(".new")
    fresh.write_bytes(data)
    if sync:
        disk.sync(fresh)
    fresh.replace(path)
    if sync:
        disk.sync(path.parent)
        disk.sync(path.parent.parent)
