"""Migrations away that no store has saved, kept on disk. If a restart lost one, its VM would pass for deleted.

Format 1 is a line that says so, then MessagePack of the changes.
"""

import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec
import structlog
from msgspec.structs import replace

from rollcall.common import disk
from rollcall.model.machine import Change, Scan

DEPARTURES_FILE = "departures"
_FORMAT = b"rollcall-departures/1\n"

log = structlog.get_logger()


class Departures:
    def __init__(self, directory: Path) -> None:
        self._path = directory / DEPARTURES_FILE
        self._inherited: list[Change] = []  # From the last process, until a scan has shown the machine.

    def read(self) -> None:
        try:
            data = self._path.read_bytes()
            if not data.startswith(_FORMAT):
                raise msgspec.DecodeError("it is in no format that this version reads")
            self._inherited = msgspec.msgpack.decode(data.removeprefix(_FORMAT), type=list[Change])
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            log.warning("cannot read the unsaved departures", path=str(self._path), error=str(error))

    def complete(self, scan: Scan) -> Scan:
        """Add those that the machine has forgotten. Each gets a serial number, by which a store knows a repeat."""
        if not (scan.changes or self._inherited):
            return scan
        earlier: list[Change] = []
        if scan.whole and any(scan.whole.values()):
            earlier, self._inherited = self._inherited, []
        changes = []
        for change in reversed(scan.changes):
            if change.why == "migrated":
                known = [at for at, kept in enumerate(earlier) if _is_repeat(change, kept)]
                change = earlier.pop(known[-1]) if known else replace(change, serial=change.serial or _new_serial())
            changes.append(change)
        return replace(scan, changes=earlier + changes[::-1])

    def write(self, unsaved: Sequence[Change]) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        fresh = self._path.with_suffix(".new")
        fresh.write_bytes(_FORMAT + msgspec.msgpack.encode([*self._inherited, *unsaved]))
        disk.sync(fresh)
        fresh.replace(self._path)
        disk.sync(self._path.parent)


def _is_repeat(change: Change, kept: Change) -> bool:
    return replace(change, serial=change.serial or kept.serial) == kept


def _new_serial() -> int:
    return 1 + secrets.randbits(62)
