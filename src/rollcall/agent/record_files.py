"""The copies on disk of an agent's record of steps.

Each has a *seal* beside it: an empty file whose name has the record's name and the copy's ctime. No program can set
a ctime, so a copy that was put back from a backup no longer fits any seal.
"""

import secrets
from contextlib import suppress
from pathlib import Path

import msgspec
import structlog

from rollcall.agent.core.record import Record, recovered
from rollcall.common import disk
from rollcall.model.pending import Pending

PENDING_FILE, _SEAL = "pending-1.json", "pending-seal-1"

log = structlog.get_logger()


class RecordFiles:
    def __init__(self, state: Path, *others: Path) -> None:
        self._folders, self._name = (state, *others), ""
        self._sealed: dict[Path, tuple[Record, int]] = {}  # What each folder is known to have, with the ctime.

    def recover(self) -> Record:
        """Returns what the copies show together, and mends those that it can."""
        copies = {folder: _read(folder) for folder in self._folders}
        self._sealed = {folder: (copy, _ctime(folder)) for folder, copy in copies.items()}
        found = recovered(list(copies.values()), secrets.token_hex(8))
        self._name = found.name
        with suppress(OSError):  # The next save tries again, and tells of a failure.
            self._folders[0].mkdir(parents=True, exist_ok=True)
            self.write(found.steps, sync=bool(found.steps))
        return found

    def write(self, steps: tuple[Pending, ...], *, sync: bool = True) -> None:
        """Writes each copy that differs, or that another program has touched.

        Raises `OSError` if the state's copy is not saved, or another lacks a step and would still pass for whole.
        """
        record = Record(self._name, steps)
        for folder in [each for each in self._folders if self._sealed.get(each) != (record, _ctime(each))]:
            self._sealed.pop(folder, None)
            try:
                _write(folder, record, sync)
                self._sealed[folder] = record, _ctime(folder)
            except OSError as error:
                if folder == self._folders[0]:
                    raise
                log.warning("cannot save a copy of the pending steps", folder=str(folder), error=str(error))
                if (left := _read(folder)).name and not set(steps) <= set(left.steps):
                    _unseal(folder)
                    disk.sync(folder)


def _ctime(folder: Path) -> int:
    """Returns that of the folder's copy, or 0."""
    with suppress(OSError):
        return (folder / PENDING_FILE).stat().st_ctime_ns
    return 0


def _read(folder: Path) -> Record:
    path = folder / PENDING_FILE
    try:
        steps = msgspec.json.decode(path.read_bytes() or b"[]", type=tuple[Pending, ...])
        seal = next(folder.glob(f"{_SEAL}.*.{_ctime(folder)}"), None)
        return Record(seal.name.split(".")[1] if seal else "", steps)
    except FileNotFoundError:
        pass
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        log.warning("cannot read the pending steps", path=str(path), error=str(error))
    return Record("")


def _write(folder: Path, record: Record, sync: bool) -> None:
    """With no steps the file is empty, so only its folder needs a sync."""
    path = folder / PENDING_FILE
    (fresh := path.with_suffix(".new")).write_bytes(msgspec.json.encode(record.steps) if record.steps else b"")
    if record.steps:
        disk.sync(fresh)
    fresh.replace(path)
    _unseal(folder)
    (folder / f"{_SEAL}.{record.name}.{_ctime(folder)}").touch()
    if sync:
        disk.sync(folder)


def _unseal(folder: Path) -> None:
    for seal in folder.glob(f"{_SEAL}.*"):
        seal.unlink()
