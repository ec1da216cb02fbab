"""A PostgreSQL server of our own, on which a dump is restored by a role that is no superuser."""

import shutil
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from urllib.parse import quote

from rollcall.database.postgres import dumps
from rollcall.database.postgres.session import connected, require_driver
from rollcall.database.processes import OWNER, serving, set_up, unprivileged_folder
from rollcall.database.session import Scratch
from rollcall.database.unpacking import NeedsRows
from rollcall.model.errors import RollcallError

_SETTINGS = (
    *("listen_addresses=", "port=5432", "fsync=off", "full_page_writes=off", "wal_level=minimal", "max_wal_senders=0"),
    *("max_wal_size=4GB", "shared_buffers=512MB", "maintenance_work_mem=256MB", "work_mem=64MB", "jit=off"),
    *("max_locks_per_transaction=1024", "max_connections=20", "dynamic_shared_memory_type=mmap", "autovacuum=off"),
)


def programs() -> Path:
    """Returns the folder of the server on the PATH, or else of the newest that Debian's or Red Hat's packages hold."""
    packaged = [*Path("/usr/lib/postgresql").glob("*/bin/initdb"), *Path("/usr").glob("pgsql-*/bin/initdb")]
    packaged.sort(key=lambda path: float(path.parts[-3].removeprefix("pgsql-")))
    if not (initdb := shutil.which("initdb") or (packaged and packaged[-1])):
        step = "Install PostgreSQL's server on this machine, in the database's version. The service need not run."
        raise RollcallError("initdb is not installed", code="no-postgres", next_step=step)
    return Path(initdb).resolve().parent


@contextmanager
def empty_database() -> Iterator[Scratch]:
    """Yields a new database."""
    require_driver()
    folder_of_programs = programs()
    with unprivileged_folder() as folder:
        first = ("--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--locale=C.UTF-8")
        set_up([f"{folder_of_programs}/initdb", f"--pgdata={folder}/data", *first], folder)
        command = [f"{folder_of_programs}/postgres", "-D", f"{folder}/data", "-k", str(folder)]
        with serving([*command, *(f"--{each}" for each in _SETTINGS)], folder, "ready to accept", signal.SIGQUIT):
            socket = f"host={quote(str(folder))}&port=5432"
            with connected(f"postgresql://postgres@/postgres?{socket}") as admin:
                admin.execute(f"CREATE ROLE {OWNER} LOGIN")
                admin.execute(f"CREATE DATABASE scratch OWNER {OWNER}")
            url = f"postgresql://{OWNER}@/scratch?{socket}"
            environment = {"PGHOST": str(folder), "PGPORT": "5432", "PGUSER": OWNER, "PGDATABASE": "scratch"}
            yield Scratch("", partial(connected, url), environment | {"ROLLCALL_DATABASE_URL": url})


@contextmanager
def restored(dump: Path, database: str, needs_rows: NeedsRows) -> Iterator[Scratch]:
    """Yields the dump's database."""
    with empty_database() as scratch:
        with connected(scratch.environment["ROLLCALL_DATABASE_URL"]) as session:
            name, encoding = dumps.load(dump, database, needs_rows, session, programs())
            session.execute("ANALYZE")
        yield scratch._replace(database=name or database, encoding=encoding)
