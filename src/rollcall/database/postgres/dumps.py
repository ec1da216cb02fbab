"""Loads what pg_dump wrote. No client sees the dump, so none can run a command that is hidden in it."""

import re
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from rollcall.common.display import one_line
from rollcall.database.postgres.session import Postgres
from rollcall.database.session import SqlError, several_databases
from rollcall.database.splitting import Lexis, Splitter, up_to
from rollcall.database.unpacking import NeedsRows, cut_off, opened
from rollcall.model.errors import BadInput

LEXIS = Lexis(r"""(?<![\w$])[eE]'|['"]|(?<![\w$])\$(?:[^\W\d]\w*)?\$""", {"E'": up_to("'", escapes=True)})
BANNER = re.compile(rb"^-- PostgreSQL database (?:cluster )?dump\r?$", re.MULTILINE)
_COMPLETE = re.compile(rb"-- PostgreSQL database (?:cluster )?dump complete")
_TABLE = re.compile(r'(?:CREATE (?:UNLOGGED )?TABLE|COPY) ((?:"[^"]*"|[^\s"])+)')
_PORTION_BYTES = 1 << 17
# Accounts, rights and places of the old server, and what only a superuser may do. None changes what a repair does.
_LEFT_OUT = re.compile(
    r"(?:GRANT|REVOKE|DROP|COMMENT ON|SECURITY LABEL|ALTER DEFAULT PRIVILEGES|RESET SESSION AUTHORIZATION)\b"
    r"|(?:CREATE|ALTER) (?:DATABASE|ROLE|USER|TABLESPACE|PUBLICATION|SUBSCRIPTION|POLICY|EVENT TRIGGER)\b"
    r"|SET (?:SESSION AUTHORIZATION|ROLE|default_tablespace|default_with_oids|transaction_timeout|row_security)\b"
    r"|ALTER [^\n]* (?:OWNER TO [^\n]*|ROW LEVEL SECURITY|DROP (?:CONSTRAINT [^\n]*|DEFAULT))\Z"
    r"|CREATE SCHEMA public\Z|SELECT pg_catalog\.lo_unlink"
)


def is_archive(dump: Path) -> bool:
    """Returns whether the dump is in pg_dump's custom, tar or directory format."""
    if dump.is_dir():
        return (dump / "toc.dat").exists()
    with opened(dump) as stream:
        return stream.peek().startswith((b"PGDMP", b"toc.dat\0"))


def load(dump: Path, database: str, needs_rows: NeedsRows, session: Postgres, programs: Path) -> tuple[str, str]:
    """Loads the dump's only database, or the one that is named, and returns its name, if given, and its encoding."""
    with _as_sql(dump, programs) if is_archive(dump) else opened(dump) as stream:
        loader = _Loader(dump, database, session, stream)
        loader.load()
    if not loader.is_complete:
        raise cut_off(dump, "pg_dump's closing lines")
    if not loader.has_rows:
        if database and loader.with_tables:
            raise several_databases(dump, loader.with_tables)
        raise BadInput(f"{dump} has no rows", next_step="Give a dump that was made without --schema-only.")
    for table in filter(needs_rows, loader.uncopied if loader.copies else ()):
        next_step = "Give a dump that was made without --exclude-table-data."
        raise BadInput(one_line(f"{dump} defines the table {table}, but leaves out its rows"), next_step=next_step)
    return loader.loaded, loader.encoding


@contextmanager
def _as_sql(archive: Path, programs: Path) -> Iterator[IO[bytes]]:
    with tempfile.NamedTemporaryFile() as unpacked, tempfile.TemporaryFile() as errors:
        if not archive.is_dir():
            with opened(archive) as stream:
                shutil.copyfileobj(stream, unpacked)
            unpacked.flush()
        command = [f"{programs}/pg_restore", "--file=-", "--", str(archive) if archive.is_dir() else unpacked.name]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as process:
            assert process.stdout
            try:
                yield process.stdout
            except BadInput:
                if process.stdout.read(1):  # Otherwise the archive has broken off, which says more.
                    process.kill()
                    raise
                if not process.wait():
                    raise
        if process.returncode:
            errors.seek(0)
            raise BadInput(
                f"{archive} is cut off or damaged, or needs a newer pg_restore",
                evidence=[one_line(errors.read(500).decode(errors="replace").strip())],
            )


class _Loader:
    def __init__(self, dump: Path, wanted: str, session: Postgres, lines: Iterable[bytes]) -> None:
        self.is_complete = self.has_rows = self.copies = False
        self.uncopied: dict[str, None] = {}  # pg_dump writes a COPY even for an empty table.
        self.loaded, self.encoding = "", "utf-8"
        self.with_tables: dict[str, None] = {}
        self._dump, self._wanted, self._session, self._lines = dump, wanted, session, enumerate(lines, 1)
        self._current = ""  # The database, once the dump has named one.
        self._skipped: list[str] = []  # Extensions.

    def load(self) -> None:
        splitter = Splitter(LEXIS)
        for number, line in self._lines:
            text = line.decode("utf-8-sig" if number == 1 else "utf-8", "surrogateescape")
            try:
                if text.startswith("\\") and splitter.is_between_statements:
                    self._command(text)
                    continue
                if text.startswith("-- PostgreSQL") and not splitter.is_in_a_quote:
                    self.is_complete = bool(_COMPLETE.match(line))
                for statement in splitter.feed(text):
                    self._statement(statement)
            except BadInput as error:
                if error.code == "cut-off" or error.next_step:
                    raise
                raise BadInput(f"{self._dump}, line {number}: {error.message}", evidence=self._skipped) from error

    def _command(self, line: str) -> None:
        command, _, rest = line.strip().partition(" ")
        if command == "\\connect":
            name = shlex.split(rest)[-1] if rest and not rest.count('"') % 2 else rest
            self._current = name.removeprefix("dbname='").removesuffix("'")
        elif command not in ("\\restrict", "\\unrestrict", "\\encoding"):
            raise BadInput(one_line(f"{command[:40]} is a command of psql that pg_dump does not write"))

    def _statement(self, text: str) -> None:
        is_wanted = not (self._wanted and self._current) or self._wanted == self._current
        table = found[1].replace('"', "").removeprefix("public.") if (found := _TABLE.match(text)) else ""
        if table and text.startswith("CREATE"):
            self.uncopied |= {table: None} if is_wanted and "\nPARTITION BY " not in text else {}
            self.with_tables[self._current] = None
            if is_wanted:
                self.loaded, self.encoding = self._current, self._session.encoding
            if not self._wanted and len(self.with_tables) > 1:
                raise several_databases(self._dump, self.with_tables)
        if text.startswith("COPY ") and text.endswith(" FROM stdin"):
            data = self._data()
            if is_wanted:
                self.has_rows = self.copies = True
                self.uncopied.pop(table, None)
                self._session.execute(text, data)
            for _ in data:
                pass
        elif is_wanted and not _LEFT_OUT.match(text):
            self.has_rows |= text.startswith("INSERT INTO ")
            try:
                self._session.execute(text)
            except SqlError as error:
                if not text.startswith("CREATE EXTENSION "):  # Most are for monitoring, and no table needs them.
                    raise
                self._skipped.append(f"An extension was left out: {error.message}")

    def _data(self) -> Iterator[bytes]:
        portion = bytearray()
        for _, line in self._lines:
            if line in (b"\\.\n", b"\\.\r\n"):
                yield bytes(portion)
                return
            portion += line
            if len(portion) > _PORTION_BYTES:
                yield bytes(portion)
                portion.clear()
        raise cut_off(self._dump, "pg_dump's closing lines")
