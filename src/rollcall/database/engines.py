"""The engines by name, and which of them wrote a dump."""

import re
from functools import partial
from pathlib import Path

from rollcall.database import sqlite
from rollcall.database.mysql import confined
from rollcall.database.mysql import session as mysql
from rollcall.database.postgres import dumps as postgres_dumps
from rollcall.database.postgres import scratch as postgres
from rollcall.database.session import Engine
from rollcall.database.unpacking import OPENING, opened
from rollcall.model.errors import BadInput

ENGINES = {
    "postgresql": Engine(postgres_dumps.LEXIS, postgres.restored, "psql -f {script} {database}"),
    "mariadb": Engine(mysql.LEXIS, partial(confined.restored, confined.mariadb), "mariadb {database} < {script}"),
    "mysql": Engine(mysql.LEXIS, partial(confined.restored, confined.mysql), "mysql {database} < {script}"),
    "sqlite": Engine(sqlite.LEXIS, sqlite.restored, "sqlite3 {database} < {script}"),
}


def engine_of(dump: Path) -> str:
    """Returns the name of the engine that wrote a dump, by how that begins."""
    if postgres_dumps.is_archive(dump):
        return "postgresql"
    with opened(dump) as stream:
        head = stream.peek().removeprefix(b"\xef\xbb\xbf")
    if head.startswith(sqlite.SIGNS):
        return "sqlite"
    if postgres_dumps.BANNER.search(head[:4096]):
        return "postgresql"
    if OPENING.encode() in head:
        return "mariadb" if re.search(rb"MariaDB|/\*M!", head[:4096]) else "mysql"
    raise BadInput(
        f"{dump} does not begin as a dump of PostgreSQL, MariaDB, MySQL or SQLite does",
        next_step="Give what pg_dump, mariadb-dump, mysqldump or sqlite3 wrote, in UTF-8. It may be compressed.",
    )
