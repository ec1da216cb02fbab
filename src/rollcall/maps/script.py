"""The script that repairs a database. The scratch server runs the very statements that the operator is given."""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

from rollcall.common.display import one_line
from rollcall.database.applied import Stamp
from rollcall.database.mysql.restoring import UNFINISHED
from rollcall.database.session import Scratch, Session, Statement
from rollcall.maps.cloud import Reading
from rollcall.maps.mapfile import MARK, STAMPS, Map, Section
from rollcall.maps.numbering import Numbering
from rollcall.maps.reading import blaming

TITLE = "-- Rollcall's repair through a map, format 1"


class Part(NamedTuple):
    about: Section | str
    statements: list[Statement]


@dataclass(frozen=True, slots=True)
class Script:
    map: Map
    parts: list[Part]
    stamp: Stamp
    client_opening: str

    def run(self, scratch: Scratch, after_step: Callable[[Section, Session], None] = lambda *_: None) -> None:
        with scratch.connect() as session:
            for about, statements in self.parts:
                with blaming(self.map, about if isinstance(about, Section) else f"at the step `{about}`"):
                    for statement in statements:
                        session.execute(*statement)
                if isinstance(about, Section) and about.kind == "repair":
                    after_step(about, session)

    def end_with(self, about: str, statements: Iterable[str], scratch: Scratch) -> None:
        """Adds a last part to the transaction of a script that has run, and runs that too."""
        self.parts.insert(-1, part := _part(about, statements))
        replace(self, parts=[part]).run(scratch)

    def text(self) -> Iterator[str]:
        yield f"{TITLE}. It has been verified: apply it unchanged.\n{self.client_opening}"
        for about, statements in self.parts:
            heading = f"The map's {about}" if isinstance(about, Section) else about
            yield from (f"\n-- {one_line(heading)}\n", *map(str, statements))


def write_script(
    map: Map, staged: dict[str, list[Statement]], numbering: Numbering, dump: Reading, session: Session, database: str
) -> Script:
    """Returns the script. The session must be on the dump as it was restored."""
    leaps = [each for counter, last in numbering.leaps.items() for each in session.advancing(counter, last)]
    # The owner of the tables may have no right to any schema but theirs.
    schema = min((name.rpartition(".")[0] for name in map.changed_tables), default="") or "public"
    stamps = f"{session.name(schema)}.{STAMPS}" if map.engine_name == "postgresql" else STAMPS
    begin = [_part("All of the rest, or none", ["BEGIN"])]
    is_early = session.rolls_back_definitions  # Otherwise a definition would end the transaction.
    parts = [
        _part("The session", session.opening),
        *begin * is_early,
        *[_part("Let the steps see every row", session.unhiding)] * bool(session.unhiding),
        *(_part(section, section.statements) for section in map.all("prelude")),
        _part("Stop unless this is the database in the dump", _guard(map, dump, session)),
        *(Part(f"Stage {table}", statements) for table, statements in staged.items()),
        _part("Skip the ids that the lost database may have given out", leaps),
        _part(
            "A table for the stamp",
            [f"CREATE TABLE IF NOT EXISTS {stamps} (stamp varchar(100) PRIMARY KEY, holds text)"],
        ),
        *begin * (not is_early),
        *_steps(map, session),
    ]
    digest = hashlib.sha256(map.text.encode())
    for part in parts:
        digest.update("".join(str(statement) for statement in part.statements).encode())
    stamp = Stamp(database, f"rollcall-repair-{digest.hexdigest()}", map.engine_name, stamps, "stamp")
    stamping = f"INSERT INTO {stamps} (stamp) VALUES ('{stamp.name}')"
    parts += [_part("Hide rows as before", session.hiding)] * bool(session.hiding)
    parts += [_part("By this the hand-back knows of the repair", [stamping]), _part("The end", ["COMMIT"])]
    return Script(map, parts, stamp, session.client_opening)


def _part(about: Section | str, statements: Iterable[str]) -> Part:
    return Part(about, list(map(Statement, statements)))


def _guard(map: Map, dump: Reading, session: Session) -> Iterator[str]:
    """The script is a difference from the dump. It must stop at a database that has been used or repaired since."""
    column, tests = "the_database_is_not_the_one_in_the_dump", []
    for table, section in map.reads.items():
        query = session.fingerprint(f"({section.query})", dump.columns[table])
        with blaming(map, section):
            tests.append(f"({query}) = {session.literal(session.value(query))}")
    if not session.rolls_back_definitions:
        marks = f"information_schema.tables WHERE table_schema = DATABASE() AND table_name = '{UNFINISHED}'"
        tests.append(f"NOT EXISTS (SELECT 1 FROM {marks})")
    yield session.creating("rc_guard", {column: "int NOT NULL"})
    yield from (f"INSERT INTO rc_guard ({column}) SELECT CASE WHEN {test} THEN 1 END" for test in tests)


def _steps(map: Map, session: Session) -> Iterator[Part]:
    tables = session.tables()
    for name in (name for name in map.changed_tables if name not in tables):
        raise map.wrong(f"`{MARK} {'writes' if name in map.writes else 'deletes'}`", f"the dump has no table {name}")
    for step in map.all("repair"):
        analyzing = session.analyzing(tables[name].sql for name in map.changed_tables if step.mentions(name))
        # The release fails if a procedure has ended the transaction.
        yield _part(step, ["SAVEPOINT no_commit", *step.statements, "RELEASE SAVEPOINT no_commit", *analyzing])
