"""Migrations that no store has saved, kept on disk. If a restart lost a departure, its VM would pass for deleted. If it
lost an arrival, the VM would stay in flight.

Format 1 is a line that says so, then MessagePack of the changes.
"""

import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec
import structlog
from msgspec.structs import replace

from rollcall.agent.core.passages import is_migration
from rollcall.common import disk
from rollcall.model.machine import Change, Scan
from rollcall.model.tables import Tables
from rollcall.model.travellers import travellers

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
            if is_migration(change):
                known = [at for at, kept in enumerate(earlier) if _is_repeat(change, kept)]
                change = earlier.pop(known[-1]) if known else replace(change, serial=change.serial or _new_serial())
            changes.append(change)
        changes.reverse()
        return replace(scan, changes=_accounted_for(earlier, changes, scan.whole or {}) + changes)

    def write(self, unsaved: Sequence[Change]) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        fresh = self._path.with_suffix(".new")
        fresh.write_bytes(_FORMAT + msgspec.msgpack.encode([*self._inherited, *unsaved]))
        disk.sync(fresh)
        fresh.replace(self._path)
        disk.sync(self._path.parent)


def _accounted_for(kept: list[Change], later: list[Change], whole: Tables) -> list[Change]:
    """Without each arrival whose sequel is not known. It would end a flight, and nothing would tell of the next."""
    if not kept:
        return []
    here, good = travellers(whole), []
    leaving = {thing for change in later for thing in travellers(change.removed)}
    for change in reversed(kept):
        came = {} if change.why == "migrated" else travellers(change.added)
        if all(thing in leaving or here.get(thing) in (power, "running") for thing, power in came.items()):
            good.append(change)
        leaving |= travellers(change.removed).keys()
        for thing in came:  # An earlier arrival needs a departure of its own.
            leaving.discard(thing)
            here.pop(thing, None)
    return good[::-1]


def _is_repeat(change: Change, kept: Change) -> bool:
    return replace(change, serial=change.serial or kept.serial) == kept


def _new_serial() -> int:
    return 1 + secrets.randbits(62)
