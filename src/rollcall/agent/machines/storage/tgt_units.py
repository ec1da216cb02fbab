"""Which device each of tgtd's units really serves. See journal/bugs/renamed-volume-loses-its-export.md.

tgtadm shows the path under which a unit's device was opened, and /proc shows the open devices. Only tgtd's memory joins
the two. Its record of a unit has the descriptor, the size, the unit's number, the path, and its place in a list.
"""

import contextlib
import os
import re
import struct
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from rollcall.agent.machines import processes
from rollcall.agent.machines.memories import Memory

_MB = 10**6
_RECORD, _WORD = struct.Struct("=i12xQQQ8xQ"), struct.Struct("=Q")
_NUMBER_AT, _LINKS_AT = 24, 48
_MAX_BYTES, _PATH_BYTES = 1 << 30, 4096


class Unit(NamedTuple):
    """As tgtadm shows it."""

    number: int
    path: str
    megabytes: int


class Units:
    def __init__(self) -> None:
        self._addresses: dict[int, list[int]] = {}  # Of the records, by process.
        self._missing = Counter[Unit]()  # Those that the last search did not find.

    def devices(self, units: Iterable[Unit]) -> dict[Unit, set[str]]:
        """Returns the present paths of what each unit has open. One is left out unless all that tgtadm shows of it
        matches a record, so a tgtd of another layout gives no answer rather than a wrong one."""
        wanted = Counter(units)
        found = self._read(wanted, search=False)
        if wanted - Counter(unit for unit, _ in found) - self._missing:
            found = self._read(wanted, search=True)
        self._missing, devices = wanted - Counter(unit for unit, _ in found), dict[Unit, set[str]]()
        for unit, device in (each for each in found if each[0] not in self._missing):
            devices.setdefault(unit, set()).add(device)
        return devices

    def _read(self, wanted: Counter[Unit], *, search: bool) -> list[tuple[Unit, str]]:
        found, known, self._addresses = [], self._addresses, {}
        for pid in [each.pid for each in processes.find(lambda each: each.program == "tgtd")] if search else known:
            with contextlib.suppress(OSError), contextlib.closing(Memory(pid)) as memory:
                for address in _candidates(memory, wanted) if search else known[pid]:
                    with contextlib.suppress(OSError, struct.error):
                        if (record := _record_at(memory, address)) and record[0] in wanted:
                            found.append((record[0], os.readlink(f"/proc/{pid}/fd/{record[1]}")))
                            self._addresses.setdefault(pid, []).append(address)
        return found


def _candidates(memory: Memory, units: Iterable[Unit]) -> Iterator[int]:
    for number in {each.number for each in units} - {0}:
        found = memory.find(re.compile(re.escape(_WORD.pack(number))), _MAX_BYTES, only_heap=True)
        yield from (address - _NUMBER_AT for address, _ in found if (address - _NUMBER_AT) % 16 == 0)


def _record_at(memory: Memory, address: int) -> tuple[Unit, int] | None:
    """Returns the unit and its descriptor. The next in its list must point back at it, as none does at a freed one."""
    descriptor, size, number, path, following = _RECORD.unpack(memory.read(address, _RECORD.size))
    if descriptor <= 0 or memory.read(following + _WORD.size, _WORD.size) != _WORD.pack(address + _LINKS_AT):
        return None
    name = os.fsdecode(memory.read(path, _PATH_BYTES).partition(b"\0")[0])
    return Unit(number, name, (size + _MB // 2) // _MB), descriptor
