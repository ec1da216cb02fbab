"""The one interface behind which every engine restores a dump on a scratch server, and speaks to a database."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from typing import ClassVar, NamedTuple

from rollcall.common.display import one_line
from rollcall.database.splitting import Lexis
from rollcall.database.unpacking import NeedsRows
from rollcall.model.errors import BadInput

Value = str | int | None
Cells = tuple[str | None, ...]
_PLAIN = re.compile(r"[A-Za-z0-9 _.:/-]*")
_ROWS_IN_AN_INSERT = 500


class SqlError(BadInput):
    """The server has refused a statement."""

    code = "sql-failed"

    def __init__(self, said: object) -> None:
        super().__init__(one_line(str(said).strip().partition("\n")[0][:500]))


class Statement(NamedTuple):
    text: str
    data: str | None = None  # The rows of a COPY.

    def __str__(self) -> str:
        return f"{self.text};\n" if self.data is None else f"{self.text};\n{self.data}\\.\n"


class Column(NamedTuple):
    type: str
    is_required: bool  # It may not be NULL, and has no default.


@dataclass(slots=True)
class Table:
    sql: str  # Its quoted name.
    columns: dict[str, Column] = field(default_factory=dict)
    keys: list[tuple[str, ...]] = field(default_factory=list)  # Those that are unique, the primary one first.
    references: dict[str, str] = field(default_factory=dict)  # By column, the table that a foreign key names.
    triggers: list[str] = field(default_factory=list)


class Counter(NamedTuple):
    """A sequence, or a table's auto-increment."""

    name: str
    table: str  # Empty if no column owns it.
    column: str
    last: int
    limit: int


class Session(ABC):
    """A connection, with the SQL that differs between engines. It commits each statement, until one begins more."""

    text_type: ClassVar[str] = "text"  # For ids and other short text.
    long_text_type: ClassVar[str] = "text"
    # What a script begins with, so that the usual client stops at an error, and the server acts as in this session.
    client_opening: ClassVar[str] = ""
    opening: ClassVar[tuple[str, ...]] = ()
    # Just inside the ends of a repair's transaction, so that its steps see every row.
    unhiding: ClassVar[tuple[str, ...]] = ()
    hiding: ClassVar[tuple[str, ...]] = ()
    rolls_back_definitions: ClassVar[bool] = True

    @abstractmethod
    def execute(self, statement: str, data: str | None = None) -> None: ...

    @abstractmethod
    def rows(self, query: str) -> Iterator[Cells]:
        """Yields each row, with its values as text. All must be read before the session is used again."""

    @abstractmethod
    def columns(self, query: str) -> list[str]:
        """Returns the names of a query's columns, without running it."""

    @abstractmethod
    def tables(self) -> dict[str, Table]: ...

    @abstractmethod
    def counters(self) -> list[Counter]: ...

    @abstractmethod
    def advancing(self, counter: Counter, last: int) -> list[str]:
        """Returns the statements after which the counter gives out only numbers above `last`."""

    @abstractmethod
    def fingerprint(self, source: str, columns: Iterable[str]) -> str:
        """Returns a query for one text that depends on these columns of all of the source's rows, in any order."""

    @abstractmethod
    def type_of(self, query: str, column: str) -> str:
        """Returns a type for values that are to be compared with this column."""

    @abstractmethod
    def _encoded(self, text: str) -> str:
        """Returns a literal in which none of the text's own characters appears."""

    def name(self, identifier: str) -> str:
        return '"' + identifier.replace('"', '""') + '"'

    def literal(self, value: Value) -> str:
        if value is None or isinstance(value, int):
            return "NULL" if value is None else str(int(value))
        return f"'{value}'" if _PLAIN.fullmatch(value) else self._encoded(value)

    def cast(self, expression: str, type: str) -> str:
        """Returns the expression as one that compares as a column does whose `type_of` this is."""
        return expression

    def analyzing(self, tables: Iterable[str]) -> list[str]:
        """Returns what the planner needs, inside a transaction, once these tables have changed."""
        return []

    def creating(self, table: str, types: Mapping[str, str]) -> str:
        """Returns the statement that makes a temporary table."""
        return f"CREATE TEMPORARY TABLE {table} ({', '.join(map(' '.join, types.items()))})"

    def filling(self, table: str, columns: Iterable[str], rows: Iterable[Sequence[Value]]) -> Iterator[Statement]:
        """Yields statements that add these rows, in which their text can be nothing but data."""
        start, rest = f"INSERT INTO {table} ({', '.join(columns)}) VALUES\n", iter(rows)
        while batch := list(islice(rest, _ROWS_IN_AN_INSERT)):
            yield Statement(start + ",\n".join(f"({', '.join(map(self.literal, row))})" for row in batch))

    def value(self, query: str) -> str:
        """Returns the only value of a query's only row. NULL is empty."""
        ((value,),) = self.rows(query)
        return value or ""

    def texts(self, query: str) -> list[tuple[str, ...]]:
        """Returns all rows. NULL is empty."""
        return [tuple(cell or "" for cell in row) for row in self.rows(query)]


def as_text(value: object) -> str | None:
    """Returns a driver's value as text. Bytes that are not UTF-8 come in hexadecimal."""
    if isinstance(value, bytes):
        try:
            return value.decode()
        except UnicodeDecodeError:
            return value.hex()
    return None if value is None else str(value)


class Scratch(NamedTuple):
    """A restored dump, on a server that has no network, for an account that can reach nothing else."""

    database: str
    connect: Callable[[], AbstractContextManager[Session]]
    environment: dict[str, str]  # How another program reaches it.
    encoding: str = "utf-8"  # Python's name for that of the dumped database. The scratch server's holds all text.


class Engine(NamedTuple):
    lexis: Lexis
    # Takes a dump, and the name of the database if it has several.
    restored: Callable[[Path, str, NeedsRows], AbstractContextManager[Scratch]]
    applying: str  # The command that runs `{script}` on `{database}`.


def several_databases(dump: Path, names: Iterable[str]) -> BadInput:
    """Returns the refusal of a dump in which no database, or more than one, could be meant."""
    return BadInput(
        one_line(f"which database of {dump} is meant? It has {', '.join(names) or 'none with a table'}"),
        next_step="Name it in the map, with a line such as `-- rollcall: database panel`.",
    )
