"""Only the tables that a map declares may change, by its own statements, triggers or cascades."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass

from rollcall.database.session import Cells, Scratch, Session, Table
from rollcall.maps.mapfile import MARK, STAMPS, Map, Section
from rollcall.maps.reading import shown
from rollcall.maps.script import Script

RestoreAgain = Callable[[], AbstractContextManager[Scratch]] | None  # None if no dump has the same state.


def selected(session: Session, table: Table, columns: Iterable[str]) -> Iterable[Cells]:
    return session.rows(f"SELECT {', '.join(map(session.name, columns))} FROM {table.sql}")


def key_of(table: Table, cells: Cells) -> str:
    """Returns a row's key, for a message. Its other columns may be secret."""
    row = dict(zip(table.columns, cells, strict=True))
    return shown({column: row[column] for column in table.keys[0]}) if table.keys else "a row with no key"


@dataclass(frozen=True, slots=True)
class Snapshot:
    """What must stay as it is: some tables whole, and the keys of others."""

    fingerprints: dict[str, str]
    keys: dict[str, set[Cells] | int]  # Or, of a table with no key, the number of its rows.

    @classmethod
    def of(cls, session: Session, may_change: Collection[str], may_shrink: Collection[str]) -> "Snapshot":
        snapshot = cls({}, {})
        for name, table in session.tables().items():
            if name.rpartition(".")[2] == STAMPS or name in may_shrink or not table.columns:
                continue
            if name not in may_change:
                snapshot.fingerprints[name] = session.value(session.fingerprint(table.sql, table.columns))
            elif table.keys:
                snapshot.keys[name] = set(selected(session, table, table.keys[0]))
            else:
                snapshot.keys[name] = int(session.value(f"SELECT count(*) FROM {table.sql}"))
        return snapshot

    def changed_in(self, later: "Snapshot") -> list[str]:
        return [name for name, fingerprint in self.fingerprints.items() if later.fingerprints.get(name) != fingerprint]

    def shrunk_in(self, later: "Snapshot") -> list[str]:
        return [name for name, keys in self.keys.items() if not keys <= later.keys[name]]  # type: ignore[operator]


def check(map: Map, script: Script, before: Snapshot, after: Snapshot, again: RestoreAgain) -> None:
    if changed := before.changed_in(after):
        step, rows = blame(script, changed[0], again)
        raise map.wrong(step, f"it changes {changed[0]}, which `{MARK} writes` does not list", rows)
    if shrunk := before.shrunk_in(after):
        step, rows = blame(script, shrunk[0], again, only_deletions=True)
        raise map.wrong(step, f"it deletes from {shrunk[0]}, which `{MARK} deletes` does not list", rows)


def blame(script: Script, name: str, again: RestoreAgain, *, only_deletions: bool = False) -> tuple[str, list[str]]:
    """Runs the script once more, and returns the first step that changes a table, with the rows that it changes."""
    if not again:
        return script.map.steps_with(name), []
    found: list[tuple[str, list[str]]] = []
    with again() as scratch:
        with scratch.connect() as session:
            table = session.tables()[name]
            before = Counter(selected(session, table, table.columns))

        def look(step: Section | str, session: Session) -> None:
            now = before if found else Counter(selected(session, table, table.columns))
            lost, gained = ({key_of(table, row) for row in rows} for rows in (before - now, now - before))
            lines = [f"{name}: {key} is deleted" for key in sorted(lost - gained)]
            if not only_deletions:
                lines += [f"{name}: {key} is {'changed' if key in lost else 'added'}" for key in sorted(gained)]
            found.extend([(str(step), lines)] * bool(lines))

        script.run(scratch, look)
        with scratch.connect() as session:
            look("a trigger that waits for the commit", session)
    return found[0] if found else (script.map.steps_with(name), [])
