"""The databases in a set of dumps. They are told apart by their tables, since sites name them as they like."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain, combinations, repeat
from operator import attrgetter
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import zstandard

from rollcall.backup.openstack.dump.workers import map_in_processes
from rollcall.backup.openstack.schema import (
    OF_SERVICE,
    TABLES,
    CellMapping,
    ComputeNode,
    Instance,
    IpAllocation,
    Port,
    Record,
    SoftDeleted,
    Version,
    Volume,
)
from rollcall.database.mysql.statements import Statement, Wanted, read_dump
from rollcall.model.errors import BadInput

R = TypeVar("R", bound=Record)
T = TypeVar("T")
D = TypeVar("D", bound=SoftDeleted)

SIGNATURES = {service: kinds[0].table for service, kinds in OF_SERVICE.items()}
_CURRENT = ("0", "")
_WITHOUT_COPIES = "To leave out a copy, restore the dump into an empty server, and dump the other databases from there."


def is_deleted(record: SoftDeleted) -> bool:
    return record.deleted not in _CURRENT


def seems_limited(longest: set[str]) -> bool:
    """Returns whether a dump whose longest tables are these was made with a LIMIT. OpenStack keeps several rows for
    each VM and port, so in a whole dump those are never among the longest."""
    of_resources = {kind.table for kind in (Instance, Port, IpAllocation, Volume)}
    return bool(longest & of_resources) and len(longest - {kind.table for kind in TABLES}) >= 3


class Batch(NamedTuple):
    """Some of a table's rows. Each table begins with its definition, which has none."""

    origin: Path
    database: str
    table: str
    is_definition: bool
    packed: bytes


def _batch(statement: Statement) -> Batch:
    return Batch(statement.place[0], statement.database, statement.table, not statement.text, pack(statement.rows))


def pack(rows: Sequence[Sequence[str]]) -> bytes:
    # The copy is needed: the result keeps the room that the uncompressed rows took.
    return bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(rows), 1)))


def unpack(batch: bytes, kind: type[R]) -> list[R]:
    return msgspec.msgpack.decode(zstandard.decompress(batch), type=list[kind])  # type: ignore[valid-type]


class Database:
    """Rows rest compressed, and become objects only while they are read: millions of addresses fit in little room."""

    def __init__(self, name: str, is_named: bool = True) -> None:
        self.name = name
        self.is_named = is_named  # By the dump. If not, the name is taken from the file's.
        self.has_rows = False
        self.origins: dict[str, Path] = {}  # The file that each table came from.
        self.batches: dict[str, list[bytes]] = {}

    def rows(self, kind: type[R]) -> Iterator[R]:
        return chain.from_iterable(map(unpack, self.batches.get(kind.table, ()), repeat(kind)))

    def current(self, kind: type[D]) -> Iterator[D]:
        return (record for record in self.rows(kind) if record.deleted in _CURRENT)

    def with_values(self, kind: type[R], column: str, values: Collection[str]) -> Iterator[R]:
        """Yields the rows that have one of these rare values. A batch that mentions none is not made into objects."""
        for batch in self.batches.get(kind.table, ()):
            if any(map(zstandard.decompress(batch).__contains__, map(str.encode, values))):
                yield from (row for row in unpack(batch, kind) if getattr(row, column) in values)

    def column(self, kind: type[Record], name: str) -> Iterator[str]:
        return map(attrgetter(name), self.rows(kind))

    def serves(self, service: str) -> bool:
        # nova keeps empty tables from the time when placement was part of it.
        is_remnant = service == "placement" and (self.serves("nova_api") or self.serves("nova"))
        return SIGNATURES[service] in self.batches and not is_remnant


class Databases:
    def __init__(
        self,
        files: Iterable[Path],
        kinds: Collection[type[Record]],
        *,
        unchecked: bool = False,
        selected: Iterable[Batch] = (),
    ) -> None:
        """`selected` are rows from a server, in place of any file's."""
        self.notes: list[str] = []
        self.ahead: dict[object, Any] = {}  # What was built while there was time, by the function that builds it.
        self._all: list[Database] = []
        self._latest: dict[str | Path, Database] = {}  # By name, or by file for one that has none.
        wanted = wanted_of(kinds)
        for path in dict.fromkeys(files):
            statements = read_dump(path, wanted, unchecked=unchecked, seems_limited=seems_limited)
            self._add(map_in_processes(_batch, statements))
        self._add(selected)
        self._refuse_repeats()
        self._leave_out_copies()
        self._refuse_bare_schemas()
        for database in self._all:
            _refuse_gaps(database, wanted.keys())

    @cached_property
    def size(self) -> int:
        """Return the bytes that the rows take at rest."""
        return sum(len(batch) for each in self._all for batches in each.batches.values() for batch in batches)

    def take(self, build: Callable[["Databases"], T]) -> T:
        """Return what the function makes of these databases. It may have been made ahead, and is the caller's own."""
        return self.ahead.pop(build, None) or build(self)

    def _add(self, batches: Iterable[Batch]) -> None:
        for path, name, table, is_definition, packed in batches:
            database = self._latest.get(name or path)
            # A table that comes again is another database's: cells on different servers are often all called nova.
            if database is None or (table in database.origins and (is_definition or database.origins[table] != path)):
                database = self._latest[name or path] = Database(name or path.name.partition(".")[0], bool(name))
                self._all.append(database)
            database.origins[table] = path
            database.batches.setdefault(table, []).append(packed)
            database.has_rows |= not is_definition

    def _refuse_repeats(self) -> None:
        """Only cells may share a name, and no two cells have a VM or a hypervisor in common."""
        for first, second in combinations(self._all, 2):
            if first.serves("nova") and second.serves("nova"):
                is_repeat = first.name == second.name and not _members(first).isdisjoint(_members(second))
            else:
                is_repeat = first.name == second.name and first.is_named and second.is_named
            if is_repeat and (tables := sorted(first.origins.keys() & second.origins.keys())):
                table = tables[0]
                raise BadInput(
                    f"table {table} of {first.name} is both in {first.origins[table]} and again in "
                    f"{second.origins[table]}",
                    next_step="Give one dump of each database.",
                )

    def _leave_out_copies(self) -> None:
        """A dump of all databases also has the copy made before an upgrade. nova_api names the true one."""
        used = {cell.database for api in self.all("nova_api") for cell in api.rows(CellMapping)}
        cells = sorted(self.all("nova"), key=lambda cell: cell.name not in used)
        unnamed = [cell for cell in cells[1:] if cell.name not in used]
        members = {cell: _members(cell) for cell in cells} if unnamed else {}
        for copy in unnamed:
            twin = next((cell for cell in cells[: cells.index(copy)] if members[cell] & members[copy]), None)
            if twin and twin.name not in used:
                raise BadInput(
                    f"{twin.name} and {copy.name} share VMs or hypervisors, and nothing says which one nova uses",
                    next_step=f"Give the dump of nova_api too. {_WITHOUT_COPIES}",
                )
            if twin:
                self._all.remove(copy)
                self.notes.append(f"{copy.name} is left out: it is a copy of {twin.name}, and no cell uses it.")

    def _refuse_bare_schemas(self) -> None:
        """Even a database that was never used has one row: its schema's version."""
        ours = [database for database in self._all if any(map(database.serves, SIGNATURES))]
        for database in ours:
            if not database.has_rows and (Version.table in database.batches or not any(d.has_rows for d in ours)):
                raise BadInput(
                    f"{next(iter(database.origins.values()))} has the tables of {database.name}, but no rows",
                    next_step="Give a dump that was made without --no-data or --tab.",
                )

    def all(self, service: str) -> list[Database]:
        return [database for database in self._all if database.serves(service)]

    def having(self, table: str) -> list[Database]:
        """Return the databases that have this table, of whichever service."""
        return [database for database in self._all if table in database.batches]

    def one(self, service: str) -> Database:
        """The service's database, or an empty one with no name if the dumps lack it."""
        found = self.all(service)
        if len(found) > 1:
            names = " and ".join(database.name for database in found)
            raise BadInput(
                f"{names} are each a {service} database",
                next_step=f"Give the dumps of one cloud only. {_WITHOUT_COPIES}",
            )
        return found[0] if found else Database("")


def _refuse_gaps(database: Database, wanted: Collection[str]) -> None:
    """With --force or --ignore-table, a dump lacks a table and still ends as usual."""
    for service, (first, second, *rest) in OF_SERVICE.items():
        sign = [first] if second.table in database.batches else []  # No other service has the second table either.
        needed = [second, *rest] if database.serves(service) else sign
        if lacking := [kind.table for kind in needed if kind.table in wanted and kind.table not in database.batches]:
            raise BadInput(
                f"{next(iter(database.origins.values()))} lacks {service}'s table {lacking[0]} in {database.name}, "
                "or the columns that it should have",
                next_step="Give a dump of every table, made without --force.",
            )


def _members(cell: Database) -> set[str]:
    return {row.uuid for row in cell.current(Instance)} | {row.host for row in cell.current(ComputeNode)}


def wanted_of(kinds: Iterable[type[Record]]) -> dict[str, Wanted]:
    """Return the columns to read of each table. Of two kinds for one table, the later one counts."""
    return {kind.table: _wanted(kind) for kind in kinds}


def _wanted(kind: type[Record]) -> Wanted:
    fields = msgspec.structs.fields(kind)
    return Wanted(
        columns=tuple(field.encode_name for field in fields),
        required=frozenset(field.encode_name for field in fields if field.required),
    )
