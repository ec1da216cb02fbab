"""Cuts dumps into definitions, portions of rows that can be loaded in any order, and what must follow the rows."""

import os
import re
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

import zstandard

from rollcall.common.display import one_line
from rollcall.database.mysql import sql
from rollcall.database.mysql.statements import SERVERS_OWN, Piece, SeemsLimited, never, read_pieces
from rollcall.database.unpacking import NeedsRows
from rollcall.model.errors import BadInput

PORTION_BYTES = 16 << 20
NOT_FOR_ASIDE = "not-for-aside"
_STRAY_FOLDER = "#mysql50#"  # Such as lost+found. A server lists it as a database, and can make none of that name.
_BEGIN, _END = "DELIMITER ;;\n", "DELIMITER ;\n"

# A dump's opening and closing lines. Those around each table's definition are in lower case.
_OF_SESSION = re.compile(r"/\*M?!(?:40\d{3}|50503|100616) SET (?!@saved_|character_set_client)")
_SETTING = re.compile(r"/\*!\d+ SET |SET (?:@saved_|character_set_client)")
# The old server's place in its log, what would hold up the other connections, and all that could remove data.
_LEFT_OUT = re.compile(
    r"SET @@GLOBAL\.GTID_PURGED|SET GLOBAL gtid_slave_pos|SET @@SESSION\.SQL_LOG_BIN|SET @MYSQLDUMP_TEMP_LOG_BIN"
    r"|(?:CHANGE|STOP|START) "
    r"|(?:UN)?LOCK TABLES|/\*!40000 (?:ALTER TABLE|DROP DATABASE) |DROP (?:TABLE|DATABASE) "
    r"|(?i:SET (?:@OLD_)?AUTOCOMMIT|COMMIT)"
)
_OF_ACCOUNTS = re.compile(  # And of plugins. `mariadb-dump --system` writes these after the last database.
    r"(?:/\*M?!\d+ )?(?:(?:CREATE(?: OR REPLACE)?|ALTER|DROP|SET(?: DEFAULT)?) (?:USER|ROLE|SERVER)|GRANT|REVOKE"
    r"|(?:UN)?INSTALL|FLUSH|EXECUTE IMMEDIATE|SELECT COALESCE)\b"
)
# Of views, routines and events. These keep the dump's order, since a view may call a function.
_STORED = re.compile(r"/\*!50(?:001|003|032|106) |DROP VIEW |ALTER DATABASE ")
_STORED_NAME = re.compile(r"DROP (?:VIEW|FUNCTION|PROCEDURE|PACKAGE) IF EXISTS `((?:[^`]|``)+)`")
_NEW_DATABASE = re.compile(r"CREATE DATABASE [^`]*`((?:[^`]|``)+)`")


@dataclass
class Portion:
    """Some of one table's rows."""

    path: Path
    database: str
    table: str
    session: list[str]
    size: int = 0
    places: list[tuple[int, int]] = field(default_factory=list)  # Each statement's length and offset in the spool.


class Parts:
    """The rows wait in `spool`, compressed. So a dump is known to be whole before any of it is loaded."""

    def __init__(self, spool: IO[bytes], only: Collection[str] = (), prefix: str = "") -> None:
        self.databases: dict[str, str] = {}  # Each with the statement that creates it.
        self.left_out: set[str] = set()
        self.definitions: dict[Path, list[str]] = {}
        self.portions: list[Portion] = []
        self.routines: dict[Path, list[str]] = {}  # A trigger must not fire for the dump's rows.
        self._spool, self._only, self._prefix = spool, only, prefix

    def add(
        self, dump: Path, *, unchecked: bool = False, seems_limited: SeemsLimited = never, needs_rows: NeedsRows = bool
    ) -> None:
        session: list[str] = []
        used, compressor = None, zstandard.ZstdCompressor(1)
        for piece in read_pieces(dump, unchecked=unchecked, seems_limited=seems_limited, needs_rows=needs_rows):
            text = f"{piece.text};\n"
            scripts = self.definitions.setdefault(piece.path, []), self.routines.setdefault(piece.path, [])
            if not piece.in_routine and (_OF_SESSION.match(text) or _SETTING.match(text)):
                session = [*session, text] if _OF_SESSION.match(text) else session
                for script in scripts:
                    script.append(text)
            elif piece.text and (piece.in_routine or not _LEFT_OUT.match(text)) and (name := self._chosen(piece, text)):
                if used != (piece.path, name):
                    used = piece.path, name
                    for script in scripts:
                        script.append(f"USE {sql.name(self._prefix + name)};\n")
                if piece.table:
                    packed = compressor.compress(text.encode(errors="surrogateescape"))
                    self._add_rows(Portion(piece.path, name, piece.table, session), len(text), packed)
                elif piece.in_routine or not (_NEW_DATABASE.match(text) or text.startswith("USE ")):
                    if self._prefix and (piece.in_routine or not text.startswith("CREATE TABLE ")):
                        problem = f"{name} has a view, sequence, trigger or routine, and only tables can be moved"
                        next_step = "Skip --aside. The later restore will load it."
                        raise BadInput(one_line(problem), code=NOT_FOR_ASIDE, next_step=next_step)
                    _append(scripts[piece.in_routine or bool(_STORED.match(text))], text)
        self._spool.flush()

    def rewrite(self, change: Callable[[str], str]) -> None:
        """Applies a change to every statement but those that add rows."""
        self.databases = {name: change(text) for name, text in self.databases.items()}
        for scripts in (self.definitions, self.routines):
            scripts.update({path: list(map(change, script)) for path, script in scripts.items()})

    def keep_only_triggers(self) -> None:
        """For a server with no system tables, which stores no routine or event. A trigger that names one goes too."""
        texts = (text for script in self.routines.values() for text in script)
        names = "|".join(re.escape(name) for text in texts for name in _STORED_NAME.findall(text))

        def is_kept(text: str) -> bool:
            if not text.startswith(_BEGIN):
                return not _STORED.match(text) or bool(_SETTING.match(text))
            return "/*!50003 TRIGGER" in text and not (names and re.search(rf"(?i)(?<!\w)(?:{names})(?!\w)", text))

        self.routines = {path: list(filter(is_kept, script)) for path, script in self.routines.items()}

    def script(self, portion: Portion) -> Iterator[str]:
        yield from (*portion.session, f"USE {sql.name(self._prefix + portion.database)};\n")
        # Without unique checks, MariaDB locks the whole of an empty table for the first transaction that fills it.
        yield "SET unique_checks = 1;\nSTART TRANSACTION;\n"
        for place in portion.places:
            yield zstandard.decompress(os.pread(self._spool.fileno(), *place)).decode(errors="surrogateescape")
        yield "COMMIT;\n"

    def _chosen(self, piece: Piece, text: str) -> str:
        """Its database, if that is restored. A dump that names none is of the one that its file is named after."""
        made = _NEW_DATABASE.match(text)
        unnamed = piece.path.name.partition(".")[0][:64].strip() or "dump"
        name = (
            made[1].replace("``", "`") if made else "mysql" if _OF_ACCOUNTS.match(text) else piece.database or unnamed
        )
        if name in SERVERS_OWN or name.startswith(_STRAY_FOLDER) or (self._only and name not in self._only):
            self.left_out.add(name)
            return ""
        settings = text[made.end() :] if made else ";\n"
        self.databases.setdefault(name, f"CREATE DATABASE IF NOT EXISTS {sql.name(self._prefix + name)}{settings}")
        return name

    def _add_rows(self, empty: Portion, size: int, packed: bytes) -> None:
        last = self.portions[-1] if self.portions else None
        if not last or (last.database, last.table) != (empty.database, empty.table) or last.size >= PORTION_BYTES:
            self.portions.append(last := empty)
        last.size += size
        last.places.append((len(packed), self._spool.tell()))
        self._spool.write(packed)


def _append(script: list[str], text: str) -> None:
    """All of a routine's parts become one."""
    if script[-1].startswith(_BEGIN) and not script[-1].endswith(_END):
        script[-1] += text
    else:
        script.append(text)
