"""A shared address has a row for each holder, on both sides. The census pairs them by the address alone."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from rollcall.model.tables import Key, Row
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import census, readings
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


class _Address(NamedTuple):
    entries: list[tuple[int, Row]]  # Places in `Shared.entries`, with the rows that they show.
    listed: dict[Row, int]  # The backup's rows, sorted, with their numbers.


class Shared:
    """The addresses that the backup calls shared."""

    def __init__(self, world: World, found: census.Survey) -> None:
        self._world, self._found, listed = world, found, world.backup.columns
        keys = view(listed.keys["ips"])
        numbers = np.flatnonzero(within(keys, np.unique(keys[listed.scan("ips", 4, "true")])))
        flags = np.zeros(len(keys), np.bool_)
        flags[numbers] = True
        self._rows = np.flatnonzero(census.at_rows(flags, found.backup) & (found.label != census.NO_ENTRY))
        self._rest = census.at_rows(flags, found.rest.backup)
        self.entries = found.census(self._rows, self._rest)
        self._addresses: dict[Key, _Address] = defaultdict(lambda: _Address([], {}))
        for row, number in sorted(zip(listed.rows("ips", numbers), numbers.tolist(), strict=True)):
            self._addresses[row[:2]].listed[row] = number
        for at, (claim, old) in enumerate(zip(self.entries.claim.tolist(), self.entries.backup.tolist(), strict=True)):
            row = world.claims.columns.row("ips", claim) if claim >= 0 else listed.row("ips", old)
            self._addresses[row[:2]].entries.append((at, row))

    def _unmet(self) -> Iterator[tuple[_Address, dict[str, int]]]:
        """Each address, with the backup's row for each port that no entry shows."""
        for address in (each for each in self._addresses.values() if each.entries):
            shown = {row[2] for _, row in address.entries}
            yield address, {row[2]: at for row, at in reversed(address.listed.items()) if row[2] not in shown}

    def _may_hold(self, port: str) -> bool:
        verdict = verdicts.judge(self._world, "ports", (port,))
        return bool(port) and verdict.reason == "unconfirmed" and not verdict.proven

    def _add(self, added: list[tuple[int, int]]) -> None:
        rows, labels = np.array(added, np.int64).reshape(-1, 2).T
        more = census.Census("ips", np.full(len(rows), -1), rows, labels.astype(np.uint8))
        self._found.rest = census.joined([self._found.rest, more])

    def show_each(self) -> None:
        """For an export: each holder gets its own row of the backup, and one that nobody has heard of gets an entry."""
        entries, added = self.entries, []
        for address, unmet in self._unmet():
            for at, row in address.entries:
                if entries.claim[at] >= 0:
                    old = readings.counterpart(self._world, "ips", row, list(address.listed))
                    entries.backup[at] = address.listed[old] if old else -1
            first = address.entries[0][0]
            if entries.claim[first] < 0:
                added += [(number, int(entries.label[first])) for number in unmet.values()]
            else:
                added += [(number, census.UNCONFIRMED) for port, number in unmet.items() if self._may_hold(port)]
        self._found.backup[self._rows], self._found.rest.backup[self._rest] = np.split(
            entries.backup, [len(self._rows)]
        )
        self._add(added)

    def add_missing(self) -> None:
        """For a diff: the holders that a live address lacks. A new holder stands for one, since it reads as changed."""
        added = []
        for address, unmet in self._unmet():
            if self.entries.label[address.entries[0][0]] == census.LIVE:
                new = {row[2] for _, row in address.entries} - {row[2] for row in address.listed}
                for port in sorted(unmet)[len(new) :]:
                    added.append((unmet[port], census.UNCONFIRMED if self._may_hold(port) else census.ABSENT))
        self._add(added)
