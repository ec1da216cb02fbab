"""A disk that hangs, made without root and without a hook in the server.

`python -m rollcall.drill.stall GATE ARGUMENTS` is `rollcall ARGUMENTS`, except that a sync waits for as long as
someone holds the gate. The server's children are forks, so they inherit that.
"""

import fcntl
import os
import runpy
import sys
from collections.abc import Callable
from pathlib import Path
from typing import IO


def hold(gate: Path) -> IO[bytes]:
    """Syncs hang until the file that this returns is closed."""
    file = gate.open("ab")
    fcntl.flock(file, fcntl.LOCK_SH)
    return file


def _behind(gate: Path, sync: Callable[[int], None]) -> Callable[[int], None]:
    def gated(descriptor: int) -> None:
        with gate.open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
        sync(descriptor)

    return gated


def _serve() -> None:
    gate = Path(sys.argv.pop(1))
    for name in ("fsync", "fdatasync"):
        setattr(os, name, _behind(gate, getattr(os, name)))
    runpy.run_module("rollcall", run_name="__main__")  # The same program that the drill starts otherwise.


if __name__ == "__main__":
    _serve()
