"""Repairs an earlier dump to what a later one reads, and compares every column with what the application wrote.

Reading back cannot see a column that the map never reads. The application's own writing can."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from rollcall.database.session import Cells, Session, Table
from rollcall.maps.checks import counters, sums
from rollcall.maps.checks.side_effects import key_of, selected
from rollcall.maps.cloud import Reading
from rollcall.maps.imagined import as_it_reads
from rollcall.maps.mapfile import MARK, Map
from rollcall.maps.reading import restored
from rollcall.maps.repair import Site, repair
from rollcall.model.errors import RollcallError
from rollcall.model.ids import LEAP

_TIME = re.compile(r"time|date")
_HARMLESS = re.compile(r"[-0-9.]{1,12}|t|f")  # To show. Other values may be secret.
_RARE = 20  # A value that more new rows have says little of which is which.
_PASSES = 3  # So that a row may be told by its parent, which is told by its own.

Twins = dict[str, dict[str | None, str | None]]  # By table, the application's id for each that the repair gave.


class Finding(NamedTuple):
    table: str
    column: str  # If it is about one.
    row: str  # What shows it.
    spoils: bool = False  # The repair has destroyed or outdated what the dump had, which `differs` does not excuse.

    @property
    def name(self) -> str:
        return ".".join(filter(None, self[:2]))


@dataclass(slots=True)
class _Changes:
    """How a table differs from the earlier dump's, by key."""

    changed: dict[Cells, Cells] = field(default_factory=dict)
    added: list[Cells] = field(default_factory=list)
    deleted: set[Cells] = field(default_factory=set)


def check(later: Site, earlier: Path, standings: counters.Standings) -> tuple[int, Reading, set[str]]:
    """Returns how many repaired rows the application bears out, the earlier dump's reading, and the reads whose
    counter it bears out.

    The later dump must be as it was restored."""
    map = later.map
    with restored(map, earlier) as scratch:
        site = Site.of(map, earlier, scratch)
        with scratch.connect() as session:
            tables = session.tables()
            before = {name: dict(_keyed(session, tables[name])) for name in map.changed_tables if name in tables}
            numbers = sums.numbers(session, tables, site.dump)
            counted = counters.check_two_dumps(map, standings, counters.standings(map, site.dump, session))
        if not (done := repair(site, as_it_reads(later.dump, site.dump))).plan.rows["vms"]:
            return 0, site.dump, counted  # Only the counters would differ.
        with scratch.connect() as repaired, later.scratch.connect() as written:
            now = written.tables()
            for name in (name for name in before if name not in now or now[name].columns != tables[name].columns):
                raise map.wrong(f"`{MARK} writes`", f"{name} has other columns in {earlier}. Give a newer --earlier")
            ours, theirs = (
                {name: _changes(each, tables[name], rows) for name, rows in before.items()}
                for each in (repaired, written)
            )
            comparison = _Comparison(map, tables, before, ours, theirs)
            findings = [*comparison.findings(), *comparison.lacking_children(repaired, written, now)]
            totals = sums.infer(numbers, sums.numbers(written, now, later.dump), site.dump, later.dump)
            findings = [each for each in findings if each[:2] not in totals]
            findings += (Finding(*each, True) for each in sums.stale(totals, repaired, site.dump, done.repaired))
    if wrong := [each for each in findings if not _is_accepted(map, each)]:
        raise _refusal(map, [each for each in wrong if each.spoils] or wrong)
    return sum(len(each.changed) + len(each.added) for each in ours.values()), site.dump, counted


def _is_accepted(map: Map, finding: Finding) -> bool:
    is_a_counter = any(section.ids_from == finding[:2] for section in map.reads.values())
    return is_a_counter or not {finding.table, finding.name}.isdisjoint(
        map.ignores + map.differs * (not finding.spoils)
    )


def _refusal(map: Map, wrong: list[Finding]) -> RollcallError:
    first: dict[str, str] = {}
    for each in wrong:
        first.setdefault(each.name, each.row)
    table, column, _, spoils = wrong[0]
    steps = [str(step) for step in map.all("repair") if step.mentions(table) and step.mentions(column or table)]
    excuse = f"{MARK} {'ignores' if spoils else 'differs'} {', '.join(first)}"
    what = (
        "changes what the application left alone, or leaves a sum stale"
        if spoils
        else "does not write what the application wrote"
    )
    return map.wrong(
        " or ".join(steps) or map.steps_with(table), f"it {what}. If that is meant, add `{excuse}`", [*first.values()]
    )


def _keyed(session: Session, table: Table) -> Iterator[tuple[Cells, Cells]]:
    places = [list(table.columns).index(column) for column in (table.keys[0] if table.keys else table.columns)]
    return ((tuple([row[at] for at in places]), row) for row in selected(session, table, table.columns))


def _changes(session: Session, table: Table, before: dict[Cells, Cells]) -> _Changes:
    changes = _Changes(deleted=set(before))
    for key, row in _keyed(session, table):
        changes.deleted.discard(key)
        if key not in before:
            changes.added.append(row)
        elif row != before[key]:
            changes.changed[key] = row
    return changes


def _has_leapt(old: str | None, new: str | None) -> bool:
    """Returns whether it is a counter that a step has raised by `rc_leap.leap`."""
    return bool(old and old.isdecimal() and new == str(int(old) + LEAP))


def _said(ours: str | None, theirs: str | None) -> str:
    def word(value: str | None, otherwise: str) -> str:
        return "NULL" if value is None else value if _HARMLESS.fullmatch(value) else otherwise

    return f"the repair leaves {word(ours, 'one value')}, and the application {word(theirs, 'another value')}"


@dataclass(slots=True)
class _Comparison:
    map: Map
    tables: dict[str, Table]
    before: dict[str, dict[Cells, Cells]]
    ours: dict[str, _Changes]
    theirs: dict[str, _Changes]
    twins: Twins = field(default_factory=dict)

    def _meanings(self, value: str | None) -> set[str | None]:
        """Returns the value, and the application's id for each new row whose id it may be."""
        return {value, *(ids[value] for ids in self.twins.values() if value in ids)}

    def findings(self) -> Iterator[Finding]:
        partners = {name: self._pair(name) for _ in range(_PASSES) for name in self.before}
        for name, table in self.tables.items():
            if name in self.before:
                yield from self._of_changed(name, table)
                yield from self._of_added(name, table, partners[name])
                for key in self.ours[name].deleted - self.theirs[name].deleted:
                    if key not in self.theirs[name].changed:  # The application may change what the repair replaces.
                        row = f"{name}, {key_of(table, self.before[name][key])}: only the repair deletes it"
                        yield Finding(name, "", row, spoils=True)

    def _pair(self, name: str) -> dict[Cells, Cells]:
        """Returns, for each row that the repair has added, the application's row that is most like it."""
        table, theirs = self.tables[name], [*self.theirs[name].added]
        theirs += [row for key, row in self.theirs[name].changed.items() if key in self.ours[name].deleted]
        having = defaultdict(list)
        for at, row in enumerate(theirs):
            for cell in enumerate(row):
                having[cell].append(at)
        self.twins.pop(name, None)
        scored = []
        for row in self.ours[name].added:
            votes: defaultdict[int, float] = defaultdict(float)
            for place, value in enumerate(row):
                for alike in (having.get((place, each), ()) for each in self._meanings(value)):
                    for at in alike if len(alike) <= _RARE else ():
                        votes[at] += 1 / len(alike)
            scored += [(score, at, row) for at, score in votes.items()]
        partners, taken = dict[Cells, Cells](), set()
        for _, at, row in sorted(scored, key=lambda each: (-each[0], each[1])):
            if row not in partners and at not in taken:
                partners[row] = theirs[at]
                taken.add(at)
        if table.keys and len(table.keys[0]) == 1 and table.keys[0][0] not in table.references:
            place = list(table.columns).index(table.keys[0][0])
            self.twins[name] = {row[place]: other[place] for row, other in partners.items()}
        return partners

    def _unlike(self, table: Table, ours: Cells, theirs: Cells) -> Iterator[tuple[int, str]]:
        for at, (column, about) in enumerate(table.columns.items()):
            if not _TIME.search(about.type) and theirs[at] not in self._meanings(ours[at]):
                yield at, column

    def _of_added(self, name: str, table: Table, partners: dict[Cells, Cells]) -> Iterator[Finding]:
        for row in self.ours[name].added:
            if row not in partners:
                yield Finding(name, "", f"{name}, {key_of(table, row)}: only the repair adds such a row")
                continue
            other = partners[row]
            for at, column in self._unlike(table, row, other):
                yield Finding(name, column, f"{name}.{column}, {key_of(table, other)}: {_said(row[at], other[at])}")

    def _of_changed(self, name: str, table: Table) -> Iterator[Finding]:
        """A column that only the application changes counts if it does so wherever the repair makes one same change."""
        sizes, missed = Counter[tuple[int, ...]](), defaultdict[tuple[tuple[int, ...], str], list[str]](list)
        for key, row in self.ours[name].changed.items():
            if key in self.theirs[name].deleted:
                continue
            old = self.before[name][key]
            other = self.theirs[name].changed.get(key, old)
            sizes[written := tuple(at for at, value in enumerate(row) if value != old[at])] += 1
            for at, column in self._unlike(table, row, other):
                line = f"{name}.{column}, {key_of(table, old)}: {_said(row[at], other[at])}"
                if at in written and _has_leapt(old[at], row[at]):
                    continue
                if at in written:
                    yield Finding(name, column, line, spoils=other[at] == old[at])
                else:
                    missed[written, column].append(line)
        for (kind, column), lines in missed.items():
            yield from [Finding(name, column, lines[0])] * (len(lines) == sizes[kind])

    def lacking_children(self, repaired: Session, written: Session, now: dict[str, Table]) -> Iterator[Finding]:
        """Yields each table in which only the application gives every new row of another table a row."""
        for name, table in self.tables.items():
            for column, parent in table.references.items():
                if (twins := self.twins.get(parent)) and name in now and column in now[name].columns:
                    ours, theirs = ({id for (id,) in selected(each, table, [column])} for each in (repaired, written))
                    if ours.isdisjoint(twins) and theirs.issuperset(twins.values()):
                        row = f"{name}, {column} {next(iter(twins.values()))}: only the application adds it"
                        yield Finding(name, "", row)
