"""Nautobot itself, from the environment that NAUTOBOT_VENV names, with a Redis of its own."""

import contextlib
import os
import subprocess
from pathlib import Path
from unittest import mock

from tests.maps import servers
from tests.outsider.cloud import until

EXAMPLE = Path(__file__).parents[2] / "examples/nautobot"


def program(name):
    return Path(os.environ["NAUTOBOT_VENV"], "bin", name).absolute()


@contextlib.contextmanager
def settings(folder):
    """Sets the variables with which Nautobot finds its settings and its Redis."""
    socket = folder / "redis"
    command = ["redis-server", "--port", "0", "--unixsocket", socket, "--save", ""]
    variables = {"NAUTOBOT_CONFIG": EXAMPLE / "scratch_config.py", "NAUTOBOT_ROOT": folder, "SCRATCH_REDIS": socket}
    with (
        subprocess.Popen(command, stdout=subprocess.DEVNULL) as redis,
        mock.patch.dict(os.environ, {name: str(value) for name, value in variables.items()}),
    ):
        try:
            until(socket.exists)
            yield
        finally:
            redis.kill()


def run(server, *command):
    """Returns what one of Nautobot's programs prints, on this database."""
    command = [program(command[0]), *command[1:]]
    return subprocess.run(command, env=os.environ | server.environment, check=True, stdout=subprocess.PIPE).stdout


def migrated(folder):
    """Returns a dump of a new installation. It is kept beside the programs, since migrating takes minutes."""
    if not (dump := program("migrated.sql")).exists():
        with servers.server("postgresql", folder / "migrating") as server:
            run(server, "nautobot-server", "migrate")
            server.dump(dump)
    return dump
