"""A streaming reader of mysqldump files.

mysqldump escapes every line break inside a string, so a semicolon at the end of a line always ends a statement. That
lets us cut statements apart, and skip the tables that we do not want, without looking at their values.

A dump holds passwords. Only the columns asked for leave this module, and no message quotes a value.
"""

import io
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

import numpy as np

from rollcall.database.files import NEEDS_A_MAP
from rollcall.database.unpacking import DAMAGE, FORMS, OPENING, NeedsRows, cut_off, texts
from rollcall.model.errors import BadInput

CHUNK = 1 << 20
MAX_STATEMENT = 64 << 20  # mysqldump starts a new INSERT after 16 MiB at most, unless one row is longer.
SERVERS_OWN = ("mysql", "sys")
# Whether an application never has just these tables as its longest. With --skip-comments nothing else shows a LIMIT.
SeemsLimited = Callable[[set[str]], bool]

_NAME = r"`((?:[^`]|``)+)`"
# What the tools print on their error stream, which `2>&1`, a terminal or cron puts in the file.
_TOOL = r"(?:[\w./-]*/)?(?:mysqldump|mariadb-dump)(?:\.exe)?: "
_REMARK = rf"(?:{_TOOL}|(?:Warning|WARNING|Info|nohup): |Defaulted container )[^\n]*+|Enter password: ?"
_COMMENTS = re.compile(rf"(?:\s++|--[^\n]*+|/\*M?!999999[^\n]*+|{_REMARK})*+")
# With --force the tool goes on after an error, and ends as usual. Tablespaces are no part of the data.
_FAILURE = re.compile(rf"^{_TOOL}(?:Error|Got err|Couldn't|\[ERROR)(?![^\n]*tablespaces)", re.MULTILINE)
_OF_SYSTEM = "(?:SELECT|GRANT|REVOKE|INSTALL|UNINSTALL|TRUNCATE) "  # mariadb-dump --system writes these.
_OTHER_SQL = re.compile(
    rf"/\*|{_OF_SYSTEM}|DO SETVAL\(|(?i:SET|DROP|CREATE|ALTER|LOCK|UNLOCK|COMMIT|START|STOP|CHANGE|FLUSH)|\Z"
)
_HAS_OWN_ROWS = re.compile(r"^\) ENGINE=(?:InnoDB|MyISAM|Aria)\b", re.MULTILINE)
_FILLING = re.compile(r"(?:LOCK TABLES|/\*!40000 ALTER TABLE) `(.+)` (?:WRITE|DISABLE KEYS)")
_FILLED = re.compile(r"UNLOCK TABLES|/\*!40000 ALTER TABLE `.+` ENABLE KEYS")
# Older tools write a stand-in table for each view, in a comment for version 5.0.1.
_BURIED = re.compile(r"(?:(?:INSERT|REPLACE)[ A-Z]* INTO|(?<!/\*!50001 )CREATE TABLE|USE) `")
_ANNOUNCED = re.compile(r"^-- Dumping data for table `(.+)`$", re.MULTILINE)
_FILTERED = re.compile(r"^-- Dumping data for table `(.+)`\n--\n-- WHERE: ", re.MULTILINE)
_BANNER = re.compile(r"^-- (?:MySQL|MariaDB) dump ", re.MULTILINE)
_BANNER_DATABASE = re.compile(r"^-- Host: \S* +Database: (.+)$", re.MULTILINE)
_CLOSING = "/*!40101 SET SQL_MODE=@OLD_SQL_MODE"
_USE = re.compile(rf"USE (?:{_NAME}|mysql$)")
_CREATE = re.compile(rf"CREATE TABLE (?:IF NOT EXISTS )?{_NAME} \(")
_COLUMN = re.compile(rf"^\s+{_NAME} ", re.MULTILINE)
_INSERT = re.compile(rf"(?:INSERT|REPLACE) +(?:DELAYED +)?(?:IGNORE +)?INTO +{_NAME} *(?:\(([^()]*)\) *)?VALUES\s*")

_ANY_TEXT = r"[^'\\]*+(?:(?:\\.|'')[^'\\]*+)*+"
_PLAIN_TEXT = r"[^']*+"  # Several times faster, and right for a statement without escapes.
_ESCAPE = re.compile(r"\\(.)|''", re.DOTALL)
_ESCAPES = {"0": "\0", "b": "\b", "n": "\n", "r": "\r", "t": "\t", "Z": "\x1a", None: "'"}
_DOUBLED_QUOTE = re.compile(r"''(?:(?<![,(]'')|(?![,)]))")


@dataclass(frozen=True, slots=True)
class Wanted:
    """Table names repeat between services, so a table is the one meant only if it has the `required` columns."""

    columns: tuple[str, ...]
    required: frozenset[str]


@dataclass(frozen=True, slots=True)
class Statement:
    """A wanted table's definition, or an INSERT into it. Parsing is left for `rows`, which any process can do."""

    database: str  # Empty if the dump does not name it.
    table: str
    place: tuple[Path, int]  # The file and line.
    text: str = ""  # Empty for a definition.
    values_at: int = 0
    columns: Sequence[str] = ()
    wanted: Sequence[str] = ()

    @property
    def rows(self) -> list[tuple[str, ...]]:
        """Values are text, in the order of `Wanted.columns`. NULL, and a column that the table lacks, are empty."""
        text, columns, wanted = self.text, self.columns, self.wanted
        if not text:
            return []
        # A line ends only after a row. Any other end belongs to a message, which may have landed inside a value.
        if text.count("\n", self.values_at) != text.count("),\n", self.values_at):
            stray = re.compile(r"(?<!\),)\n").search(text, self.values_at)
            problem = f"a row of {self.table} is damaged: other text, such as a warning, interrupts it"
            raise _bad(*self.place, problem, text[: stray.start() if stray else 0])
        present = [column for column in columns if column in wanted]
        has_escapes = "\\" in text or _DOUBLED_QUOTE.search(text)
        pattern = _row_pattern([column in wanted for column in columns], _ANY_TEXT if has_escapes else _PLAIN_TEXT)
        found = pattern.findall(text, self.values_at)
        if not found or found[-1][-1]:
            end = next((row.start() for row in pattern.finditer(text, self.values_at) if row.groups()[-1]), 0)
            problem = f"a row of {self.table} is damaged, or does not have its {len(columns)} values"
            raise _bad(*self.place, problem, text[:end])
        pick = itemgetter(*(present.index(column) if column in present else -1 for column in wanted))
        rows = list(map(pick, found)) if len(wanted) > 1 else [(pick(row),) for row in found]
        if has_escapes:
            rows = [tuple([_unescape(v) if "\\" in v or "'" in v else v for v in row]) for row in rows]
        if not text.isascii():
            self._check_encoding(rows)
        return rows

    def _check_encoding(self, rows: list[tuple[str, ...]]) -> None:
        try:
            "".join(map("".join, rows)).encode()
        except UnicodeEncodeError:
            problem = f"text in {self.table} is not UTF-8; dump with --default-character-set=utf8mb4"
            raise _bad(*self.place, problem) from None


@dataclass(frozen=True, slots=True)
class Piece:
    """Any statement, or one line-ending part of a routine's."""

    path: Path
    database: str  # Empty if the dump does not name it.
    commented: str
    start: int
    in_routine: bool

    @property
    def text(self) -> str:
        return self.commented[self.start :]

    @property
    def table(self) -> str:
        """That it adds rows to, if any."""
        insert = None if self.in_routine else _INSERT.match(self.commented, self.start)
        return insert[1].replace("``", "`") if insert else ""


def never(longest: set[str]) -> bool:
    return False


def _bad(path: Path, line: int, problem: str, before: str = "") -> BadInput:
    line += before.count("\n")
    return BadInput(f"{path}, line {line}: {problem}")


def read_dump(
    path: Path, wanted: Mapping[str, Wanted], *, unchecked: bool = False, seems_limited: SeemsLimited = never
) -> Iterator[Statement]:
    """Yield the wanted tables. Nothing counts until the end: only there does a dump show that it is whole.

    `unchecked` takes a dump that says that it has only some of the rows."""
    return (each for each in _read(path, wanted, unchecked, seems_limited) if isinstance(each, Statement))


def read_pieces(
    path: Path, *, unchecked: bool = False, seems_limited: SeemsLimited = never, needs_rows: NeedsRows = bool
) -> Iterator[Piece]:
    """Yield every statement. As above, only the end shows that the dump is whole."""
    pieces = _read(path, {}, unchecked, seems_limited, None if unchecked else needs_rows)
    return (each for each in pieces if isinstance(each, Piece))


def _read(
    path: Path,
    wanted: Mapping[str, Wanted],
    unchecked: bool,
    seems_limited: SeemsLimited,
    needs_rows: NeedsRows | None = None,
) -> Iterator[Statement | Piece]:
    try:
        for name, text in texts(path):
            yield from _Reader(name, wanted, unchecked, seems_limited, needs_rows).read(text)
    except EOFError:
        raise _cut_off(path) from None
    except DAMAGE as error:
        raise BadInput(f"cannot read {path}: {error}") from error


def _cut_off(path: Path) -> BadInput:
    return cut_off(path, "mysqldump's closing lines")


class _Reader:
    def __init__(
        self,
        path: Path,
        wanted: Mapping[str, Wanted],
        unchecked: bool,
        seems_limited: SeemsLimited,
        needs_rows: NeedsRows | None,
    ) -> None:
        self.path = path
        self.wanted = wanted
        self.unchecked = unchecked
        self.seems_limited = seems_limited
        self.needs_rows = needs_rows  # Only if every statement is wanted.
        self.database = ""
        self.columns: dict[tuple[str, str], list[str]] = {}
        self.line = 1
        self.is_open = False
        self.awaits_last_comment = False
        self.in_routine = False
        self.filling = ""  # The table whose rows have been announced, and not yet closed.
        self.announces = False  # Whether this dump announces the rows of a table, even of an empty one.
        self.unfilled: set[tuple[str, str]] = set()  # The wanted tables of which only the definition has come.
        self.counts = Counter[tuple[str, str]]()  # Of every table's rows. Text that looks like a row's end counts too.

    def read(self, text: io.TextIOWrapper) -> Iterator[Statement | Piece]:
        rest = text.read(CHUNK)
        if OPENING not in rest:
            raise _cut_off(self.path) if _BANNER.search(rest) else self._not_a_dump()
        while True:
            more = text.read(max(CHUNK, len(rest)))
            *pieces, rest = _split(rest + (more or "\n"))
            for piece in pieces:
                start, was_in_routine, breaks = self._after_comments(piece), self.in_routine, _line_breaks(piece)
                yield from self._statement(piece, start, breaks)
                start = 0 if was_in_routine else start
                yield Piece(self.path, self.database, piece, start, was_in_routine or self.in_routine)
                self.line += breaks + 1
            if not more:
                break
            if len(rest) > MAX_STATEMENT:
                raise self._bad(f"a statement is longer than {MAX_STATEMENT >> 20} MiB")
        if self._after_comments(rest) < len(rest) or self.is_open or self.awaits_last_comment:
            raise _cut_off(self.path)

    def _needs_every_row(self, table: str) -> bool:
        return bool(self.needs_rows and self.needs_rows(table)) and self.database not in SERVERS_OWN

    def _after_comments(self, piece: str) -> int:
        comments = match.group() if (match := _COMMENTS.match(piece)) else ""
        if failure := _FAILURE.search(comments):
            raise self._bad("the dump tool reported an error here, so rows may be missing", piece[: failure.start()])
        if "-- Dump completed" in comments:
            self.awaits_last_comment = False
        if _BANNER.search(comments):
            self.awaits_last_comment = True
        if named := _BANNER_DATABASE.search(comments):
            self.database = named[1]
        filtered = _FILTERED.findall(comments)
        if any(map(self._needs_every_row, filtered)) or (not self.unchecked and self.wanted.keys() & filtered):
            raise self._partial("was made with --where, so it may lack rows")
        for table in _ANNOUNCED.findall(comments):
            self._announce(table)
        return len(comments)

    def _statement(self, piece: str, start: int, breaks: int) -> Iterator[Statement]:
        if piece.endswith(("DELIMITER ;", "DELIMITER ")):
            self.in_routine = piece.endswith(";")
        elif self.in_routine:
            return
        elif insert := _INSERT.match(piece, start):
            yield from self._insert(insert, breaks - piece.count("\n", 0, insert.end()))
        elif create := _CREATE.match(piece, start):
            self._fill("")
            self.columns[self.database, create[1]] = columns = _COLUMN.findall(piece, create.end())
            if self._needs_every_row(create[1]) and _HAS_OWN_ROWS.search(piece):
                self.unfilled.add((self.database, create[1]))
            if self._is_wanted(create[1], columns):
                self.unfilled.add((self.database, create[1]))
                yield Statement(self.database, create[1], (self.path, self.line))
        elif use := _USE.match(piece, start):
            self._fill("")
            self.database = (use[1] or "mysql").replace("``", "`")
        elif piece.startswith(OPENING, start):
            if self.is_open:  # Dumps may be joined in one file, but each must be whole.
                raise _cut_off(self.path)
            self.is_open = True
        elif piece.startswith(_CLOSING, start):
            self._close()
        else:
            self._other(piece, start)

    def _other(self, piece: str, start: int) -> None:
        if piece.startswith(("INSERT", "REPLACE"), start):
            raise self._bad("this INSERT is not in a form that mysqldump writes by default", piece[:start])
        # A message may begin as SQL does, or lack its line end, and would then take the next statement with it.
        if not _OTHER_SQL.match(piece, start) or _BURIED.search(piece):
            raise self._bad("this line is neither SQL nor a known warning; remove it if it is harmless", piece[:start])
        if filling := _FILLING.match(piece, start):
            self._fill(filling[1])
            self._announce(filling[1])
        elif _FILLED.match(piece, start):
            self.filling = ""

    def _fill(self, table: str) -> None:
        """With --force, the tool leaves a table at an error and goes on. Only the missing last lines show it."""
        if self.filling not in ("", table):
            raise BadInput(
                f"{self.path}, line {self.line}: the rows of {self.filling} are cut off, as after an error in the dump",
                code="cut-off",
                next_step="Use a dump that is whole.",
            )
        self.filling = table

    def _announce(self, table: str) -> None:
        self.announces = True
        self.unfilled.discard((self.database, table))

    def _close(self) -> None:
        self._fill("")
        if self.needs_rows and self.unfilled and (self.announces or not self.counts):
            raise self._partial(f"defines the table {min(self.unfilled)[1]}, but leaves out its rows")
        if self.announces and self.unfilled:
            raise BadInput(
                f"{self.path} defines the table {min(self.unfilled)[1]}, but leaves out its rows",
                next_step="Give a dump that was made without --ignore-table-data.",
            )
        self._refuse_ceiling()
        self.is_open = self.announces = False
        self.unfilled.clear()

    def _refuse_ceiling(self) -> None:
        most = max(self.counts.values(), default=0)
        longest = {table for (_, table), count in self.counts.items() if count == most}
        self.counts.clear()
        if not self.unchecked and self.seems_limited(longest):
            raise self._partial(f"seems to have been made with a LIMIT: {len(longest)} tables end after {most:,} rows")

    def _partial(self, problem: str) -> BadInput:
        way = "If you meant that" if self.needs_rows else "As a backup only"
        next_step = f"Give a dump of every row. {way}, this one can be taken with --unchecked."
        return BadInput(f"{self.path} {problem}", next_step=next_step)

    def _is_wanted(self, table: str, columns: Sequence[str]) -> bool:
        return table in self.wanted and self.wanted[table].required.issubset(columns)

    def _insert(self, insert: re.Match[str], breaks: int) -> Iterator[Statement]:
        """`breaks` are the line breaks among its values."""
        table, piece = insert[1], insert.string
        self.counts[self.database, table] += 1 + (breaks or piece.count("),("))
        self.unfilled.discard((self.database, table))
        if table not in self.wanted:
            return
        columns = re.findall(_NAME, insert[2]) if insert[2] else self.columns.get((self.database, table))
        if not columns:
            raise self._bad(f"nothing names the columns of {table}: the dump lacks its CREATE TABLE")
        if self._is_wanted(table, columns):
            place, wanted = (self.path, self.line), self.wanted[table].columns
            yield Statement(self.database, table, place, piece, insert.end(), columns, wanted)

    def _bad(self, problem: str, before: str = "") -> BadInput:
        return _bad(self.path, self.line, problem, before)

    def _not_a_dump(self) -> BadInput:
        return BadInput(
            f"{self.path} does not begin as mysqldump's output does",
            next_step=f"Give a dump in UTF-8: {FORMS}. Make it without --compact, which hides whether it is whole. "
            f"{NEEDS_A_MAP}",
        )


def _row_pattern(is_wanted: list[bool], text: str) -> re.Pattern[str]:
    """A group for each wanted value. One more takes over at the first thing that is no row; in a row it is empty."""
    skipped = rf"(?:'{text}'|(?:_binary |b)'{text}'|[^,')]++)"
    wanted = rf"(?:NULL|'?+((?<='){text}|[^,')]++)'?+)"
    values = ",".join(wanted if each else skipped for each in is_wanted)
    return re.compile(rf"\({values}\)(?:,\s*+(?=\()|\Z)|(.).*", re.DOTALL)


def _line_breaks(text: str) -> int:
    """`text.count("\\n")`, several times faster."""
    return int(np.count_nonzero(np.frombuffer(text.encode(errors="surrogateescape"), np.uint8) == ord("\n")))


def _split(text: str) -> list[str]:
    """`text.split(";\\n")`, many times faster: Python finds one character with memchr, and semicolons are rare."""
    pieces, start, end = [], 0, -1
    while (end := text.find(";", end + 1)) >= 0:
        if text.startswith("\n", end + 1):
            pieces.append(text[start:end])
            start = end + 2
    return [*pieces, text[start:]]


def _unescape(text: str) -> str:
    """JSON has an escaped quote every few characters, which is too many for the pattern."""
    parts = (part.replace('\\"', '"') for part in text.split("\\\\"))
    return "\\".join([_ESCAPE.sub(_unescaped, part) if "\\" in part or "'" in part else part for part in parts])


def _unescaped(escape: re.Match[str]) -> str:
    return _ESCAPES.get(escape[1], escape[1])
