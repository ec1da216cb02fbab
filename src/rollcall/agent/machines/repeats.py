"""Which of the changes that a script lists are news.

Entries with the same text are told apart by their number and their times. One that cannot be told from an earlier one
never frees anything, and is no new step in the machine's history. It only keeps a hold going.
"""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

import msgspec

from rollcall.agent.machines.source import Reading
from rollcall.model.machine import FREEING, Change
from rollcall.model.tables import Row, Tables, row_key
from rollcall.model.travellers import travellers

MOST_DOUBTS = 2  # Runs in a row in which an entry may be new. Or one that is listed for ever would be held for ever.
_ROUNDING_S = 1.0  # Of an `age_s`.

_Thing = tuple[str, Row]


@dataclass(slots=True)
class _Entry:
    change: Change  # As it was last listed.
    after: float  # It happened no earlier.
    is_new: bool = True
    is_early: bool = False  # The tables of the run that first listed it still had what it removes.
    doubts: int = 0


def _things(tables: Tables) -> set[_Thing]:
    """An address is another thing on another port."""
    return {(table, row[:3] if table == "ips" else row_key(table, row)) for table in tables for row in tables[table]}


class Repeats:
    def __init__(self) -> None:
        self._listed: dict[bytes, list[_Entry]] = {}  # At the last run: by text, and oldest first.
        self._tables: Tables = {}
        self._began = self._ended = -inf

    def sift(self, reading: Reading, began: float, ended: float) -> None:
        """Leaves only news in the `changes` of a run that took place between these times."""
        texts = [
            msgspec.json.encode(msgspec.structs.replace(each, age_s=0), order="sorted") for each in reading.changes
        ]
        alike = defaultdict[bytes, list[Change]](list)
        for text, change in zip(texts, reading.changes, strict=True):
            alike[text].append(change)
        kept_from = ended - reading.recalls_s
        self._listed = {text: self._match(text, found, began, ended, kept_from) for text, found in alike.items()}
        in_turn = {text: iter(entries) for text, entries in self._listed.items()}
        self._tell(reading, [next(in_turn[text]) for text in texts])
        self._tables, self._began, self._ended = reading.tables, began, ended

    def _match(self, text: bytes, found: list[Change], began: float, ended: float, kept_from: float) -> list[_Entry]:
        """The first few of those `found` are the last few of the previous run's. The rest are new."""
        known = self._listed.get(text, [])
        ages = [entry.change.age_s for entry in known]
        aged_s = min(ages, default=0) + max(began - self._ended - _ROUNDING_S, 0)
        surely_new = sum(each.age_s < aged_s and each.age_s not in ages for each in found)
        by_age = sum(ended - each.age_s < self._began for each in found)
        least = min(max(by_age, sum(entry.after > kept_from for entry in known)), len(known), len(found))
        most = max(least, min(len(known), len(found) - surely_new))
        entries = known[len(known) - most :]
        for place, (entry, change) in enumerate(zip(entries, found, strict=False)):
            entry.change, entry.is_new, entry.doubts = change, False, 0 if place < least else entry.doubts + 1
        return entries + [_Entry(each, min(self._began, began - each.age_s - _ROUNDING_S)) for each in found[most:]]

    def _tell(self, reading: Reading, entries: list[_Entry]) -> None:
        reading.changes, reading.maybe_left = [], []
        gone = self._gone(reading.tables, {"vms"}.union(*(each.change.removed for each in entries))) if entries else {}
        left = _things(gone)
        unexplained = left.difference(*(_things(entry.change.removed) for entry in entries if entry.is_new))
        for entry in entries:
            change, removed = entry.change, _things(entry.change.removed)
            if change.why in FREEING:  # Any other departure of these rows would be in the journal.
                may_be_it = entry.is_early and reading.recalls_s > 0 and not (change.why == "detached" and gone["vms"])
            else:
                may_be_it = entry.is_early or entry.doubts > 0
                removed = {(table, (name,)) for table, name in travellers(change.removed)} or removed
            if entry.is_new or (may_be_it and removed and removed <= unexplained):
                reading.changes.append(change)
                entry.doubts = 0
            elif 0 < entry.doubts <= MOST_DOUBTS:
                reading.maybe_left.append(change)
            entry.is_early = entry.is_new and bool(self._tables) and left.isdisjoint(removed)
        if any(each.doubts and each.change.removed and each.change.why not in FREEING for each in entries):
            reading.recalls_s = 0

    def _gone(self, now: Tables, tables: set[str]) -> Tables:
        """The rows of the previous run that have left or changed."""
        pairs = ((table, self._tables.get(table, []), now.get(table, [])) for table in tables)
        return {table: [] if old == new else list(set(old).difference(new)) for table, old, new in pairs}
