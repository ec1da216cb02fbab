"""A MariaDB server on a socket in the lab."""

import json
import shutil

from tests.real.lab.nodes import DEADLINE_S, wait_for


class Database:
    def __init__(self, node):
        self.node = node
        self.folder = node.folder / "mariadb"
        self.socket = node.folder / "mariadb.sock"
        self._options = ("--no-defaults", "--user=root", f"--datadir={self.folder}")

    def create(self):
        login = "--auth-root-authentication-method=normal"
        self.node.run("mariadb-install-db", *self._options, login, "--skip-test-db")
        self._start()

    def create_from(self, files):
        shutil.copytree(files, self.folder)
        self._start()

    def move_to(self, files):
        """Shut the server down, and leave its files there for `create_from`."""
        self.execute("SHUTDOWN")
        self.node.services.pop("mariadb").wait(DEADLINE_S)
        shutil.move(self.folder, files)

    def _start(self):
        listen = (f"--socket={self.socket}", "--skip-networking", "--max-connections=1000")
        self.node.start("mariadb", "mariadbd", *self._options, *listen, "--character-set-server=utf8mb3")
        wait_for("MariaDB", lambda: self.execute("SELECT 1"))

    def execute(self, script):
        """Feed a script to the command-line client, as an operator would."""
        return self.node.run("mariadb", "--no-defaults", f"--socket={self.socket}", "-N", "--raw", input=script)

    def rows(self, columns, rest):
        return [json.loads(line) for line in self.execute(f"SELECT JSON_ARRAY({columns}) {rest}").splitlines()]

    def dump(self, path, *databases, options=()):
        arguments = (f"--socket={self.socket}", "--single-transaction", f"--result-file={path}", *options)
        self.node.run("mariadb-dump", "--no-defaults", *arguments, "--databases", *databases)
        return path
