"""Real servers of each engine, with their own programs for dumping, restoring and applying a script."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path
from unittest import mock

import pytest

from rollcall.database.mysql import confined
from rollcall.database.mysql.client import find
from rollcall.database.postgres import scratch as postgres
from rollcall.model.errors import RollcallError

ENGINES = ("sqlite", "postgresql", "mariadb", "mysql")


@contextlib.contextmanager
def installed(engine):
    """Skips the test if the engine is not. ROLLCALL_MYSQL names the folder of MySQL's programs."""
    first = [os.environ.get("ROLLCALL_MYSQL", "")] * (engine == "mysql")
    with mock.patch.dict(os.environ, PATH=os.pathsep.join(filter(None, [*first, os.environ["PATH"]]))):
        try:
            {"postgresql": postgres.programs, "mariadb": confined.mariadb, "mysql": confined.mysql}.get(engine, str)()
        except RollcallError as error:
            pytest.skip(error.message)
        if engine == "sqlite" and not shutil.which("sqlite3"):
            pytest.skip("sqlite3 is not installed")
        yield


class Server:
    """`client` takes a script on its standard input, and `dumper` prints a dump."""

    def __init__(self, url, client, dumper, options, environment=None):
        self.environment = environment
        self.url, self.client, self.dumper, self.options = url, client, dumper, options

    def dump(self, path, *options):
        Path(path).write_bytes(subprocess.run([*self.dumper, *options], capture_output=True, check=True).stdout)
        return path

    def apply(self, script):
        content = script.read_bytes() if isinstance(script, Path) else script.encode()
        return subprocess.run(self.client, input=content, capture_output=True)

    def must(self, script):
        done = self.apply(script)
        assert done.returncode == 0, done.stderr
        return done.stdout.decode()


@contextlib.contextmanager
def server(engine, path):
    """Yields an empty database, with the `options` by which `handback` reaches it. `path` is for its files."""
    if engine == "sqlite":
        yield Server(f"sqlite:///{path}", ["sqlite3", path], ["sqlite3", path, ".dump"], ["--database", path])
    elif engine == "postgresql":
        with postgres.empty_database() as made:
            url, programs = made.environment["ROLLCALL_DATABASE_URL"], postgres.programs()
            yield Server(
                url,
                [programs / "psql", "-XAt", url],
                [programs / "pg_dump", url],
                ["--database", url],
                made.environment,
            )
    else:
        with confined.empty_database(getattr(confined, engine)(), "panel") as (made, client):
            client.execute(["CREATE DATABASE panel;"], "creating it")
            path.write_text(f"[client]\nsocket={made.environment['MYSQL_UNIX_PORT']}\nuser=root\n")
            login = f"--defaults-file={path}", "--default-character-set=utf8mb4"
            dumper = [find("mysqldump" if engine == "mysql" else "mariadb-dump"), *login, "--routines", "panel"]
            url = made.environment["ROLLCALL_DATABASE_URL"]
            yield Server(url, [find(engine), *login, "-N", "panel"], dumper, ["--defaults-file", path])
