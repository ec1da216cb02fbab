"""The agent's state file."""

import errno
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import structlog

from rollcall.agent import trust
from rollcall.agent.core.memory import SLOT_BYTES, Memory, decode, encode, is_whole, offset
from rollcall.common import disk
from rollcall.model.errors import Forbidden
from rollcall.model.signed import Generation, Signed, contents

MEMORY_FILE, GENERATION_FILE = "memory", "generation.json"
NOTES_FILE = "reservations-1.json"
Notes = tuple[tuple[str, str], ...]
T = TypeVar("T")

log = structlog.get_logger()


class StateFile:
    """A crash at any point leaves either the old memory or the new one."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / MEMORY_FILE
        self._name = str(self._path)
        self._synced: int | None = None  # The save that is known to be whole on the disk.

    def read(self) -> Memory | None:
        try:
            page = decode(data := self._path.read_bytes())
        except FileNotFoundError:
            return None
        except OSError as error:
            log.warning("cannot read the state file, so starting with no memory", path=self._name, error=str(error))
            return None
        if page is None:
            log.warning("the state file is damaged, so starting with no memory", path=self._name)
            return None
        # The last process may have died between writing and syncing, and this one is about to rely on what it read. If
        # the disk is failing, the memory still beats none, and no command will run until a save works.
        with suppress(OSError):
            disk.sync(self._path)
            disk.sync(self._path.parent)
            self._synced = page.save if is_whole(data, page) else None
        return page.memory

    def write(self, memory: Memory) -> None:
        synced, self._synced = self._synced, None  # After a failure, nobody knows what the disk holds.
        if synced is not None and self._overwrite(synced + 1, memory):
            self._synced = synced + 1
        else:
            write_memory(self._path.parent, memory)
            self._synced = 1

    def _overwrite(self, save: int, memory: Memory) -> bool:
        try:
            file = os.open(self._name, os.O_WRONLY)
        except FileNotFoundError:
            return False
        try:
            if os.pwrite(file, encode(save, memory), offset(save)) < SLOT_BYTES:
                raise OSError(errno.ENOSPC, "only part of the slot was written", self._name)
            os.fdatasync(file)
            return True
        finally:
            os.close(file)


class GenerationFile:
    """A second copy of the signed generation, for when the memory is lost or old.

    It lies with the credentials, so an agent that can connect at all has it.
    """

    def __init__(self, credentials: Path, elsewhere: Path | None = None) -> None:
        self._credentials, self._path = credentials, (elsewhere or credentials) / GENERATION_FILE
        self._saved: Signed | None = None
        self._failed: Signed | None = None

    def read(self) -> Signed | None:
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            self._saved = msgspec.json.decode(self._path.read_bytes(), type=Signed)
        return self._saved

    def _of_this_site(self) -> Generation | None:
        return trust.obeyed(self._credentials, self._saved) if self._saved else None

    def _is_above(self, signed: Signed) -> bool:
        with suppress(Forbidden):
            if self._saved and contents(self._saved, Generation).number > contents(signed, Generation).number:
                return bool((own := self._of_this_site()) and own.number > contents(signed, Generation).number)
        return False

    def write(self, signed: Signed | None) -> None:
        """It only rises. After a failure, each save of the memory tries again."""
        if signed is None or signed == self._saved or self._is_above(signed):
            return
        try:
            _write_json(self._path, signed)
            self._saved = signed
        except OSError as error:
            if signed != self._failed:
                log.warning("cannot note the generation beside the credentials", path=str(self._path), error=str(error))
            self._failed = signed


class NoteFiles:
    """This host's reservations. They have a second copy with the credentials, for when the state folder is lost."""

    def __init__(self, state: Path, credentials: Path) -> None:
        self._first, self._second = state / NOTES_FILE, credentials / NOTES_FILE
        self._held: Notes | None = ()  # None: not known to be the same in both, and synced.

    def read(self) -> Notes:
        """All that either copy has. The store drops those that have ended."""
        found: dict[str, str] = {}
        for copy in _read_copies((self._second, self._first), dict[str, str], "the reservations"):
            found |= copy
        self._held = None if found else ()
        return tuple(found.items())

    def write(self, notes: Notes) -> None:
        if notes == self._held and (not notes or self._first.exists()):
            return
        self._held = None
        if _write_copies(self._first, self._second, dict(notes), "reservations"):
            self._held = notes


def _read_copies(paths: tuple[Path, Path], shape: type[T], what: str) -> Iterator[T]:
    for path in paths:
        try:
            yield msgspec.json.decode(path.read_bytes(), type=shape)
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            log.warning(f"cannot read {what}", path=str(path), error=str(error))


def _write_copies(first: Path, second: Path, value: object, what: str) -> bool:
    """Returns whether the second is saved too. If not, each save of the memory must try again."""
    _write_json(first, value)
    try:
        _write_json(second, value)
    except OSError as error:
        log.warning(f"cannot note {what} beside the credentials", path=str(second), error=str(error))
        return False
    return True


def _write_json(path: Path, value: object) -> None:
    fresh = path.with_suffix(".new")
    fresh.write_bytes(msgspec.json.encode(value))
    disk.sync(fresh)
    fresh.replace(path)
    disk.sync(path.parent)


def write_memory(directory: Path, memory: Memory, *, sync: bool = True) -> None:
    """Replace the file. That is slower, but needs no sound slot to fall back on."""
    path, data = directory / MEMORY_FILE, encode(0, memory) + encode(1, memory)
    path.parent.mkdir(parents=True, exist_ok=True)
    fresh = path.with_suffix(".new")
    fresh.write_bytes(data)
    if sync:
        disk.sync(fresh)
    fresh.replace(path)
    if sync:
        disk.sync(path.parent)
        disk.sync(path.parent.parent)
