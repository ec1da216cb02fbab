"""The repair's script, and all that its authors need to write SQL."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from rollcall.common.display import one_line
from rollcall.database.mysql.sql import NOW, SESSION, Columns, Raw, condition, literal, name
from rollcall.openstack.repair.sets import NAMING, OWNERS, Sets

__all__ = ["NOW", "SESSION", "Columns", "Raw", "Script", "Writer", "condition", "label", "literal", "name", "one_line"]


def label(text: str) -> str:
    """A name as OpenStack's columns can hold it: 255 characters of three-byte UTF-8."""
    return "".join(c if c <= "\uffff" else "\N{REPLACEMENT CHARACTER}" for c in text[:255])


def _member(path: Sequence[str]) -> str:
    return literal("$" + "".join(f'."{step}"' for step in path))


class _Change(msgspec.Struct, frozen=True, gc=False):
    heading: str
    start: str  # Of its statement, or all of that.
    values: dict[str, str]  # Literals, by column.
    where: dict[str, str] | None = None  # Likewise. An insertion has none.


def _statement(changes: list[_Change]) -> str:
    start, values, where = changes[0].start, changes[0].values, changes[0].where
    if where is None:
        rows = ", ".join(f"({', '.join(each.values.values())})" for each in changes)
        return f"{start} ({', '.join(map(name, values))}) VALUES {rows}" if values else start
    wheres = [each.where or {} for each in changes]
    keys = [column for column in where if any(each[column] != where[column] for each in wheres)]
    owns = [" AND ".join(f"{name(key)} = {each[key]}" for key in keys) for each in wheres]

    def assignment(column: str) -> str:
        if all(each.values[column] == values[column] for each in changes):
            return f"{name(column)} = {values[column]}"
        cases = " ".join(f"WHEN {own} THEN {each.values[column]}" for own, each in zip(owns, changes, strict=True))
        return f"{name(column)} = CASE {cases} END"

    tests = [f"{name(column)} = {value}" for column, value in where.items() if column not in keys]
    if len(keys) == 1:
        tests.append(f"{name(keys[0])} IN ({', '.join(each[keys[0]] for each in wheres)})")
    elif keys:
        tests.append(f"({' OR '.join(owns)})")
    return start + (f" SET {', '.join(map(assignment, values))}" if values else "") + f" WHERE {' AND '.join(tests)}"


class Script:
    def __init__(self, *, is_for_editing: bool = False) -> None:
        """A script that `is_for_editing` has a line for each change. In any other, one statement makes many."""
        self.changes = 0
        self.resources = 0  # Those of neutron's that it adds.
        self._is_for_editing = is_for_editing
        self._sets = Sets[_Change]()
        self._heading = ""

    @property
    def lines(self) -> list[str]:
        lines = []
        for changes in (list(each.values()) for each in self._sets.all):
            if headings := "".join(f"\n-- {one_line(each.heading)}" for each in changes if each.heading):
                lines.append(headings)
            lines.append(f"{_statement(changes)};")
        return lines

    def about(self, heading: str) -> None:
        """Explain the statements that follow, if any do."""
        self._heading = heading

    def add(self, statement: str, *tables: str, row: Columns | None = None) -> None:
        """With no `tables` it keeps its place among all statements. Else it uses only those, and adds only `row`."""
        self._add_alone(statement, tables, _literals(row or {}))

    def add_row(self, verb: str, table: str, owned_by: str, values: Columns, where: Columns | None = None) -> None:
        """For a change that may share its statement. `owned_by` is the table's column in `OWNERS`."""
        self._add_row(verb, table, owned_by, _literals(values), None if where is None else _literals(where))

    def extend(self, draft: "Draft") -> None:
        """Make the draft's changes, as if they had been made here."""
        assert not (draft.resources and self.resources), "those are numbered in order"
        self.resources += draft.resources
        for method, arguments in draft.calls:
            getattr(self, method)(*arguments)

    def _add_alone(self, statement: str, tables: tuple[str, ...], row: dict[str, str]) -> None:
        self._sets.add_alone(self._change(statement, {}), tables, row)
        if not tables:
            self._sets.close()

    def _add_row(
        self, verb: str, table: str, owned_by: str, written: dict[str, str], found: dict[str, str] | None
    ) -> None:
        form: tuple[object, ...] = tuple(written)
        if found is None:
            key, owner = None, written.get(owned_by)
        else:
            key, owner = tuple(found.values()), None if owned_by in written else found.get(owned_by)
            # A CASE would see the new value of a column that tells the rows apart.
            form = tuple(found), form if found.keys().isdisjoint(written) else tuple(written.items())
        self._sets.add(self._change(f"{verb} {table}", written, found), table, form, key, owner, written)
        if self._is_for_editing:
            self._sets.close()

    def _change(self, start: str, values: dict[str, str], where: dict[str, str] | None = None) -> _Change:
        heading, self._heading = self._heading, ""
        self.changes += 1
        return _Change(heading, start, values, where)


class Draft(Script):
    """Notes changes for a script that is to take them later, perhaps in another process."""

    def __init__(self) -> None:
        super().__init__()
        self.calls: list[tuple[str, tuple[Any, ...]]] = []

    def about(self, heading: str) -> None:
        self.calls.append(("about", (heading,)))

    def _add_alone(self, *arguments: Any) -> None:
        self.changes += 1
        self.calls.append(("_add_alone", arguments))

    def _add_row(self, *arguments: Any) -> None:
        self.changes += 1
        self.calls.append(("_add_row", arguments))


def _literals(columns: Columns) -> dict[str, str]:
    return {column: literal(value) for column, value in columns.items()}


def _tables_read(columns: Columns) -> list[str]:
    return [value.reads for value in columns.values() if isinstance(value, Raw) and value.reads]


@dataclass(frozen=True, slots=True)
class Writer:
    """Adds statements on one database to a script."""

    script: Script
    database: str

    def table(self, table: str) -> str:
        return f"{name(self.database)}.{name(table)}"

    def select(self, table: str, column: str, where: Columns) -> Raw:
        return Raw(f"(SELECT {name(column)} FROM {self.table(table)} WHERE {condition(where)})", self.table(table))

    def insert(self, table: str, row: Columns, *, unless: Columns | None = None) -> None:
        """With `unless`, do nothing if a row matches it."""
        target, read = self.table(table), _tables_read(row)
        if unless is None and not read:
            self.script.add_row("INSERT INTO", target, OWNERS.get(table, ""), row)
            return
        values = ", ".join(map(literal, row.values()))
        source = f"VALUES ({values})"
        if unless is not None:
            source = f"SELECT {values} FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM {target} WHERE {condition(unless)})"
        self.script.add(f"INSERT INTO {target} ({', '.join(map(name, row))}) {source}", target, *read, row=row)

    def update(self, table: str, where: Columns, changes: Columns) -> None:
        """If it changes a column of `where`, making the change twice must be as good as once."""
        target, read = self.table(table), _tables_read(where) + _tables_read(changes)
        if _is_plain(where) and not read:
            self.script.add_row("UPDATE", target, OWNERS.get(table, ""), changes, where)
            return
        assignments = ", ".join(f"{name(column)} = {literal(value)}" for column, value in changes.items())
        rows = f" WHERE {condition(where)}" if where else ""
        self.script.add(f"UPDATE {target} SET {assignments}{rows}", target, *read)

    def merge_json(self, table: str, where: Columns, column: str, path: Sequence[str], value: object) -> None:
        """Replace one member of a JSON document."""
        member = _member(path)
        self.update(
            table, where, {column: Raw(f"JSON_SET({name(column)}, {member}, JSON_EXTRACT({literal(value)}, '$'))")}
        )

    def remove_json(self, table: str, where: Columns, column: str, path: Sequence[str]) -> None:
        self.update(table, where, {column: Raw(f"JSON_REMOVE({name(column)}, {_member(path)})")})

    def reorder(self, table: str, where: Columns, column: str, values: list[str]) -> None:
        """The rows with these values exchange their ids, so that those rise in this order. Some may be missing."""
        rows, place = condition({**where, column: values}), f"FIELD({name(column)}, {', '.join(map(literal, values))})"
        wanted, present = (
            f"SELECT id, ROW_NUMBER() OVER (ORDER BY {order}) AS place FROM {self.table(table)} WHERE {rows}"
            for order in (f"{place}, id", "id")
        )
        # By way of negative ids, since no two rows may have the same one meanwhile.
        self.script.add(
            f"UPDATE {self.table(table)} AS moved JOIN ({wanted}) AS wanted ON wanted.id = moved.id "
            f"JOIN ({present}) AS present ON present.place = wanted.place "
            "SET moved.id = -present.id WHERE present.id <> wanted.id",
            self.table(table),
        )
        self.update(table, {**where, column: values}, {"id": Raw("ABS(id)")})

    def delete(self, table: str, where: Columns) -> None:
        """A row that others refer to must be deleted by its name, so that it keeps its place among their changes."""
        if _is_plain(where) and where.keys().isdisjoint(NAMING):
            self.script.add_row("DELETE FROM", self.table(table), OWNERS.get(table, ""), {}, where)
        else:
            self.script.add(f"DELETE FROM {self.table(table)} WHERE {condition(where)}")


def _is_plain(where: Columns) -> bool:
    return bool(where) and not any(isinstance(value, list | Raw) for value in where.values())
