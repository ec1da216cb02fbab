"""The comings and goings that no store has saved, kept on disk. If a restart lost a migration away, its VM would pass
for deleted. If it lost an arrival, or how that stay ended, the VM would stay in flight.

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
from rollcall.model.tables import Row, Tables
from rollcall.model.travellers import POWER, Traveller, travellers

DEPARTURES_FILE = "departures"
_FORMAT = b"rollcall-departures/1\n"
_ACTIVE = ("running", "paused", "migrating-out")  # A stopped VM may be what a further move has left behind.

log = structlog.get_logger()


class Departures:
    def __init__(self, directory: Path) -> None:
        self._path = directory / DEPARTURES_FILE
        self._inherited: list[Change] = []  # From the last process, until a scan has shown the machine.
        self._vms: dict[str, Row] = {}  # Those that are here.
        self._knows_all = False  # A scan has shown the machine.
        self._is_empty = False  # The file is known to be.

    def read(self) -> None:
        try:
            data = self._path.read_bytes()
            if not data.startswith(_FORMAT):
                raise msgspec.DecodeError("it is in no format that this version reads")
            self._inherited = msgspec.msgpack.decode(data.removeprefix(_FORMAT), type=list[Change])
        except FileNotFoundError:
            self._is_empty = True
        except (OSError, msgspec.DecodeError) as error:
            log.warning("cannot read the unsaved departures", path=str(self._path), error=str(error))

    def complete(self, scan: Scan) -> Scan:
        """Add those that the machine has forgotten, and the arrivals that it does not list. Each gets a serial number,
        by which a store knows a repeat."""
        whole = scan.whole if scan.whole and any(scan.whole.values()) else None
        changes = scan.changes
        if whole and self._inherited:
            changes, self._inherited = _with_kept(self._inherited, changes, whole), []
            changes += _returns(changes, whole)
        changes = [self._follow(change) for change in changes]
        if whole:
            changes += [self._follow(change) for change in self._unlisted(whole)]
            self._vms, self._knows_all = _vms_in(whole), True
        return replace(scan, changes=changes) if changes else scan

    def _unlisted(self, whole: Tables) -> list[Change]:
        """The VMs that have come, have finished migrating in, or have vanished while migrating out. One for each,
        since each has its own sequel."""
        gone = sorted(self._vms.keys() - _vms_in(whole)) if self._knows_all else []
        changes = [Change(removed={"vms": [self._vms[vm]]}) for vm in gone if self._vms[vm][POWER] == "migrating-out"]
        for row in whole.get("vms", ()):
            if not (before := self._vms.get(row[0])):
                changes += [Change(added={"vms": [row]})] * self._knows_all
            elif _has_landed(before, row) and (self._knows_all or row[POWER] in _ACTIVE):
                changes.append(Change({"vms": [before]}, {"vms": [row]}))
        return changes

    def _follow(self, change: Change) -> Change:
        """Numbered if something came or went. A change may also add a row of a VM that is here already."""
        removed, added = _vms_in(change.removed), _vms_in(change.added)
        has_come = any(
            _has_landed(self._vms[vm], row) if vm in self._vms else self._knows_all for vm, row in added.items()
        )
        for vm in removed:
            self._vms.pop(vm, None)
        self._vms |= added
        has_gone = removed.keys() - added or (change.why and _leaving(change))
        is_due = not change.serial and (has_come or has_gone or is_migration(change))
        return replace(change, serial=_new_serial()) if is_due else change

    def write(self, unsaved: Sequence[Change]) -> None:
        changes = [*self._inherited, *unsaved]
        # While the VMs that came are all here, their rows tell as much. So a create costs no write.
        changes = changes if any(_leaving(change) or is_migration(change) for change in changes) else []
        if self._is_empty and not changes:
            return
        self._is_empty = False
        self._path.parent.mkdir(parents=True, exist_ok=True)
        fresh = self._path.with_suffix(".new")
        fresh.write_bytes(_FORMAT + msgspec.msgpack.encode(changes))
        disk.sync(fresh)
        fresh.replace(self._path)
        disk.sync(self._path.parent)
        self._is_empty = not changes


def _vms_in(tables: Tables) -> dict[str, Row]:
    return {row[0]: row for row in tables.get("vms", ())}


def _has_landed(before: Row, after: Row) -> bool:
    return before[POWER] == "migrating-in" != after[POWER]


def _leaving(change: Change) -> set[Traveller]:
    """A VM that migrates may leave a row behind."""
    return travellers(change.removed).keys() - (travellers(change.added) if change.why != "migrated" else ())


def _with_kept(kept: list[Change], listed: list[Change], whole: Tables) -> list[Change]:
    """What the machine repeats is told once, under its first number."""
    kept, changes = list(kept), []
    for change in reversed(listed):
        known = [at for at, each in enumerate(kept) if _is_repeat(change, each)]
        changes.append(kept.pop(known[-1]) if known else change)
    changes.reverse()
    return _accounted_for(kept, changes, whole) + changes


def _accounted_for(kept: list[Change], later: list[Change], whole: Tables) -> list[Change]:
    """Without each arrival whose sequel is not known. It would end a flight, and nothing would tell of the next.
    Nor may a deletion that came before such an arrival pass for the last word."""
    here, good, untold = travellers(whole), [], set[Traveller]()
    followed = {thing for change in later for thing in _leaving(change)}
    for change in reversed(kept):
        came = {} if change.why == "migrated" else travellers(change.added)
        is_good = all(thing in followed or here.get(thing) in (power, *_ACTIVE) for thing, power in came.items())
        left = travellers(change.removed).keys()
        is_good &= change.why == "migrated" or untold.isdisjoint(left)
        for thing in (*came, *left):  # An earlier arrival needs a sequel of its own.
            followed.discard(thing)
            here.pop(thing, None)
        if is_good:
            good.append(change)
            followed |= left
            untold -= left
        else:
            untold |= came.keys()
    return good[::-1]


def _returns(changes: list[Change], whole: Tables) -> list[Change]:
    """The VMs that the last process saw migrate away, and that run here again. A store's rows may not show it.
    Only the machine could give an arrival its migration's id, so those with one are left to it."""
    last = {vm: change for change in changes for vm in _vms_in(change.removed) | _vms_in(change.added)}
    return [
        Change(added={"vms": [row]}, serial=_new_serial())
        for vm, row in _vms_in(whole).items()
        if (left := last.get(vm)) and left.serial and left.why == "migrated" and not left.migration
        if vm not in _vms_in(left.added) and row[POWER] in ("running", "paused")
    ]


def _is_repeat(change: Change, kept: Change) -> bool:
    return replace(change, serial=change.serial or kept.serial, found=kept.found) == kept


def _new_serial() -> int:
    return 1 + secrets.randbits(62)
