"""A bundle's stand-in for `rollcall agent`, without the command line's libraries."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rollcall.agent import process
from rollcall.common import logs
from rollcall.common.config import AgentConfig, load
from rollcall.common.display import plain
from rollcall.model.errors import RollcallError


@contextmanager
def plain_failures() -> Iterator[None]:
    try:
        yield
    except RollcallError as error:
        lines = [f"{error.code}: {error.message}", *error.evidence, error.next_step and f"Next: {error.next_step}"]
        sys.exit("\n".join(map(plain, filter(None, lines))))
    except OSError as error:
        sys.exit(plain(f"os-error: {error}"))


def adopt_bundled_python() -> None:
    """If that is what runs, has children start through its launcher."""
    if (program := Path(sys.executable)).name == "python.elf":
        sys.executable = str(program.with_name("python"))


def main() -> None:
    adopt_bundled_python()
    with plain_failures():
        logs.setup("agent")
        process.run(load(Path(sys.argv[1]), AgentConfig))
