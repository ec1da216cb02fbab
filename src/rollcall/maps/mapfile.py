"""A map: one file of SQL, which comments divide into sections."""

import re
from dataclasses import dataclass, field
from pathlib import Path

from rollcall.common.display import one_line
from rollcall.database.engines import ENGINES
from rollcall.database.session import Engine
from rollcall.database.splitting import Splitter
from rollcall.model.errors import BadInput, Refused

MAX_BYTES = 1 << 20
MARK = "-- rollcall:"
# The columns that each read must have.
READS = {
    "projects": ("project",),
    "hosts": ("host",),
    "subnets": ("subnet", "cidr"),
    "vms": ("vm",),
    "ports": ("port", "vm", "mac"),
    "ips": ("subnet", "ip"),
    "volumes": ("volume",),
    "attachments": ("volume", "vm"),
    "withheld": ("subnet",),
    "pool": ("subnet", "ip"),
}
ID = {"subnets": "subnet", "vms": "vm", "ports": "port", "volumes": "volume"}  # Of the rows that may get new ids.
# What a rehearsal plants, but that some applications cannot have.
OPTIONAL_KINDS = (
    "new-host",
    "new-subnet",
    "new-project",
    "second-card",
    "moved-card",
    "reused-mac",
    "second-volume",
    "detach",
)
UNRECORDED = ("ports", "ips", "volumes", "scheduler")  # What some have none of, so that a map may rightly leave it out.
STAMPS = "rollcall_repairs"  # The one table that a repair adds.
VERBS = ("close", "open", "at-work", "first-round", "asked")  # Of a hand-back. The last three are queries.
_MOST_EVIDENCE = 10
_HEADING = re.compile(r"\s*--\s*rollcall:\s*(\S*)\s*(.*?)\s*", re.IGNORECASE | re.DOTALL)
_READ = re.compile(r"(\w+)(?:, *ids from (\S+)\.([^\s.]+))?")
_QUERY = r"SELECT\b|WITH\b|\("
_TEMPORARY = r"CREATE\s+TEMP(?:ORARY)?\s+(?:TABLE|VIEW)\b|SET\s+@\w"
_ALLOWED = {
    "read": (_QUERY, "a query"),
    "check": (_QUERY, "a query"),
    "handback": (rf"{_QUERY}|(?:INSERT|UPDATE|DELETE)\b", "queries, INSERT, UPDATE and DELETE"),
    "prelude": (
        rf"{_TEMPORARY}|CREATE\s+(?:OR\s+REPLACE\s+)?(?:FUNCTION|PROCEDURE)\s+pg_temp\.|SET\s+search_path\b",
        "temporary tables, views and functions, variables and a search_path",
    ),
    "repair": (
        rf"{_QUERY}|{_TEMPORARY}|(?:INSERT|UPDATE|DELETE|MERGE|CALL|SET\s+CONSTRAINTS)\b",
        "INSERT, UPDATE, DELETE, MERGE, SELECT, CALL, temporary tables and variables",
    ),
}
_LOOSENING = re.compile(
    r"\b(?:foreign_key_checks|unique_checks|check_constraint_checks|session_replication_role|sql_mode|autocommit"
    r"|sql_log_bin|(?:INSERT|UPDATE|DELETE)\s+IGNORE|INTO\s+(?:OUT|DUMP)FILE)\b",
    re.IGNORECASE,
)


@dataclass(slots=True)
class Section:
    kind: str
    name: str
    line: int
    statements: list[str] = field(default_factory=list)
    ids_from: tuple[str, str] | None = None  # Of a read: the table and column that count its ids.

    def __str__(self) -> str:
        return f"`{f'{self.kind} {self.name}'.strip()}` (line {self.line})"

    @property
    def query(self) -> str:
        return self.statements[0]

    def mentions(self, table: str) -> bool:
        word = re.compile(rf"(?<!\w){re.escape(table.rpartition('.')[2])}(?!\w)", re.IGNORECASE)
        return any(map(word.search, self.statements))


@dataclass(slots=True)
class Map:
    path: Path
    text: str
    engine_name: str = ""
    database: str = ""
    writes: list[str] = field(default_factory=list)
    deletes: list[str] = field(default_factory=list)
    differs: list[str] = field(default_factory=list)  # Tables and columns whose new values a repair cannot know.
    ignores: list[str] = field(default_factory=list)  # Those that two dumps need not bear out at all.
    never: list[str] = field(default_factory=list)
    sections: list[Section] = field(default_factory=list)

    @property
    def engine(self) -> Engine:
        return ENGINES[self.engine_name]

    @property
    def reads(self) -> dict[str, Section]:
        return {section.name: section for section in self.all("read")}

    @property
    def changed_tables(self) -> list[str]:
        return list(dict.fromkeys([*self.writes, *self.deletes]))

    def all(self, kind: str) -> list[Section]:
        return [section for section in self.sections if section.kind == kind]

    def mentions(self, table: str) -> bool:
        return any(section.mentions(table) for section in self.sections)

    def needs_rows_of(self, table: str) -> bool:
        """Returns whether the scratch server must have a table's rows."""
        return self.mentions(table) or table.rpartition(".")[2] == STAMPS

    def steps_with(self, table: str) -> str:
        """Returns the names of the repair's sections that mention a table, or that there are none."""
        steps = [str(step) for step in self.all("repair") if step.mentions(table)]
        return " or ".join(steps) or f"no `repair` section names {table}"

    def wrong(self, place: object, problem: str, evidence: list[str] | None = None) -> Refused:
        """Returns the refusal of a map that a check has shown to be wrong."""
        shown = [one_line(line[:400]) for line in (evidence or [])[:_MOST_EVIDENCE]]
        return Refused(
            one_line(f"{self.path.name}, {place}: {problem}"),
            code="map-wrong",
            evidence=shown,
            next_step="Mend the map, and run this again. Your own database was not touched.",
        )


def read_map(path: Path) -> Map:
    """Returns the map in a file, once each statement is of a kind that its section may hold."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_BYTES + 1)
        if len(content) > MAX_BYTES:
            raise BadInput(f"{path} is over {MAX_BYTES >> 20} MiB, so it is no map")
        map = Map(path, content.decode("utf-8-sig").replace("\r\n", "\n"))
    except (OSError, UnicodeDecodeError) as error:
        raise BadInput(f"cannot read {path} as UTF-8 text: {error}") from error
    parser = _Parser(map)
    try:
        parser.parse()
    except BadInput as error:
        raise BadInput(one_line(f"{path}, line {parser.line}: {error.message}"), code="bad-map") from None
    if "vms" not in map.reads:
        raise BadInput(f"{path} has no section `{MARK} read vms`", code="bad-map")
    return map


class _Parser:
    def __init__(self, map: Map) -> None:
        self.line = 0
        self._map = map
        self._splitter: Splitter | None = None

    def parse(self) -> None:
        for line in self._map.text.split("\n"):
            self.line += 1
            if heading := _HEADING.fullmatch(line):
                self._heading(heading[1].lower(), heading[2])
            elif self._splitter:
                self._feed(f"{line}\n")
            elif line.strip() and not line.lstrip().startswith("--"):
                break
        if not self._splitter:
            raise self._no_opening()
        self._end_section()

    def _no_opening(self) -> BadInput:
        return BadInput(f"a map begins with `{MARK} map 1 ENGINE`, where ENGINE is one of {', '.join(ENGINES)}")

    def _heading(self, word: str, rest: str) -> None:
        map = self._map
        if not self._splitter:
            version, _, map.engine_name = rest.partition(" ")
            if word == "map" and version.isdigit() and version != "1":
                raise BadInput(f"this release reads maps of format 1, and not {version[:9]}")
            if (word, version) != ("map", "1") or map.engine_name not in ENGINES:
                raise self._no_opening()
            self._splitter = Splitter(map.engine.lexis)
        elif word in _ALLOWED:
            self._end_section()
            if word == "handback" and (rest not in VERBS or any(each.name == rest for each in map.all(word))):
                raise BadInput(f"`handback` takes each of {', '.join(VERBS)} once")
            map.sections.append(self._read(rest) if word == "read" else Section(word, rest, self.line))
        elif word == "database":
            map.database = rest
        elif word in ("writes", "deletes", "differs", "ignores", "never"):
            getattr(map, word).extend(filter(None, (each.strip() for each in rest.split(","))))
            if strange := set(map.never) - {*OPTIONAL_KINDS, *UNRECORDED}:
                raise BadInput(f"{min(strange)} is none of {', '.join((*OPTIONAL_KINDS, *UNRECORDED))}")
        else:
            known = ", ".join((*_ALLOWED, "database", "writes", "deletes", "differs", "ignores", "never"))
            raise BadInput(f"`{word[:40]}` is none of {known}")

    def _read(self, rest: str) -> Section:
        if not (found := _READ.fullmatch(rest)) or found[1] not in READS or (found[2] and found[1] not in ID):
            raise BadInput(
                f"read one of {', '.join(READS)}. Of those, {', '.join(ID)} may add `, ids from TABLE.COLUMN`"
            )
        if found[1] in self._map.reads:
            raise BadInput(f"{found[1]} is read twice. Join the queries with UNION ALL")
        return Section("read", found[1], self.line, ids_from=(found[2], found[3]) if found[2] else None)

    def _feed(self, line: str) -> None:
        assert self._splitter
        for statement in self._splitter.feed(line):
            if not self._map.sections:
                raise BadInput(f"this statement is in no section, such as `{MARK} read vms`")
            section = self._map.sections[-1]
            pattern, allowed = _ALLOWED[section.kind]
            if not re.match(pattern, statement, re.IGNORECASE):
                raise BadInput(f"{section} may hold only {allowed}, and not `{' '.join(statement.split()[:2])[:40]}`")
            if loosening := _LOOSENING.search(statement):
                raise BadInput(f"{section} has `{loosening[0]}`, which would switch off the database's own checks")
            section.statements.append(statement)

    def _end_section(self) -> None:
        assert self._splitter
        if self._splitter.is_in_a_quote:
            raise BadInput("a quote or comment before this line is not closed")
        if not self._splitter.is_between_statements:
            raise BadInput("the statement before this line lacks its semicolon, or a closing parenthesis")
        last = self._map.sections[-1] if self._map.sections else None
        is_query = last and (last.kind in ("read", "check") or (last.kind == "handback" and last.name in VERBS[2:]))
        if last and is_query and len(last.statements) != 1:
            raise BadInput(f"{last} must hold exactly one query")
