"""A MariaDB or MySQL server of our own, on which a dump is restored by an account that has only its one database."""

import re
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from rollcall.database.mysql import restoring, scratch, sql
from rollcall.database.mysql.client import Server, find, is_mysql, program
from rollcall.database.mysql.parts import Parts
from rollcall.database.mysql.session import connected, require_driver
from rollcall.database.processes import OWNER, serving, set_up, unprivileged_folder
from rollcall.database.session import Scratch, several_databases
from rollcall.database.unpacking import NeedsRows
from rollcall.model.errors import RollcallError

_DEFINER = re.compile(r"\bDEFINER=`(?:[^`]|``)*`(?:@`(?:[^`]|``)*`)?")
_SETTINGS = ("--character-set-server=utf8mb4", "--skip-log-bin", "--event-scheduler=OFF")


class Make(NamedTuple):
    """The commands of MariaDB, or of MySQL."""

    install: list[str]
    server: list[str]
    client: str


def mariadb() -> Make:
    first = ("--auth-root-authentication-method=normal", "--skip-test-db", "--skip-name-resolve")
    return Make([program("mariadb-install-db"), *first], [program("mariadbd")], program("mariadb"))


def mysql() -> Make:
    if not ((server := find("mysqld")) and is_mysql(server)):
        step = "Put the folder of MySQL's own mysqld and mysql first in PATH. The service need not run."
        raise RollcallError("MySQL's server is not installed", code="no-mysql", next_step=step)
    return Make([server, "--initialize-insecure"], [server, "--mysqlx=OFF"], find("mysql") or program("mariadb"))


@contextmanager
def empty_database(make: Make, name: str, dump_bytes: int = 0) -> Iterator[tuple[Scratch, Server]]:
    """Yields a server on which the account may create this database, and a client that logs in with it."""
    require_driver()
    with unprivileged_folder() as folder:
        settings, socket = [*scratch.settings(folder, dump_bytes), *_SETTINGS], folder / "socket"
        set_up([make.install[0], *settings, *make.install[1:]], folder)
        with serving([make.server[0], *settings, *make.server[1:]], folder, scratch.READY):
            with connected(socket, "root", None) as admin:
                only = re.sub(r"[\\%_]", r"\\\g<0>", name)  # A grant takes a pattern.
                admin.execute(f"CREATE USER {OWNER}@localhost")
                admin.execute(f"GRANT ALL ON {sql.name(only)}.* TO {OWNER}@localhost")
            url = f"mysql://{OWNER}@localhost/{quote(name)}?unix_socket={quote(str(socket))}"
            environment = {"MYSQL_UNIX_PORT": str(socket), "ROLLCALL_DATABASE": name, "ROLLCALL_DATABASE_URL": url}
            client = Server(("--no-defaults", f"--socket={socket}", f"--user={OWNER}"), "a scratch server", make.client)
            yield Scratch(name, partial(connected, socket, OWNER, name), environment), client


@contextmanager
def restored(find_make: Callable[[], Make], dump: Path, database: str, needs_rows: NeedsRows) -> Iterator[Scratch]:
    """Yields the dump's only database, or the one that is named."""
    make = find_make()
    with tempfile.TemporaryFile() as spool:
        parts = Parts(spool, [database] if database else ())
        parts.add(dump, needs_rows=needs_rows)
        if len(parts.databases) != 1:
            raise several_databases(dump, parts.databases or sorted(parts.left_out))
        parts.rewrite(partial(_DEFINER.sub, ""))
        with empty_database(make, next(iter(parts.databases)), dump.stat().st_size) as (made, client):
            restoring.load(parts, client, scratch.connections())
            spool.truncate(0)
            yield made
