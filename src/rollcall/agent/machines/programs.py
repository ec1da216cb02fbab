"""Runs other programs. One that reads dies with the agent. One that acts runs on, and the next agent waits for it."""

import marshal
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

from rollcall.agent.machines import containers, keeper, processes
from rollcall.model.machine import Blind

MAX_OUTPUT_BYTES = 256 << 20
_PATIENCE_S = 4  # Less than a scan may take, so that the agent can say why it is blind.
_KEEPER = "/machines/keeper.py"  # The earlier agent may have been installed elsewhere.

_acting_on: ContextVar[str | None] = ContextVar("acting_on", default=None)


class ProgramFailed(Blind):
    """`status` is None if the program was cut short, and 127 if it never started."""

    def __init__(self, message: str, status: int | None = None, runs_on: bool = False) -> None:
        super().__init__(message)
        self.runs_on = runs_on  # Something that it started is still running, and may yet act.
        self.started = status != keeper.NEVER_STARTED
        self.status = status if self.started else 127


def run(command: Sequence[str], timeout_s: float, given: bytes = b"") -> bytes:
    """Return the output of a program that ended well."""
    job = (containers.tool(command), timeout_s, given, MAX_OUTPUT_BYTES)
    host = _acting_on.get()
    status, output, trouble, runs_on = keeper.keep(*job) if host is None else _keep_apart(host, marshal.dumps(job))
    if status != 0:
        raise ProgramFailed(trouble, status, runs_on)
    return output


@contextmanager
def acting_on(host: str) -> Iterator[None]:
    """The programs that this thread runs meanwhile may change the machine."""
    token = _acting_on.set(host)
    try:
        yield
    finally:
        _acting_on.reset(token)


def await_actions(host: str) -> None:
    """Return once the programs of earlier agents' actions have ended. It needs no file, which could have been lost."""

    def is_keeper(process: processes.Process) -> bool:
        return process.arguments[-2:-1] == [host] and "".join(process.arguments[-3:-2]).endswith(_KEEPER)

    deadline = time.monotonic() + _PATIENCE_S
    for process in processes.find(is_keeper):
        while processes.arguments_of(process.pid) == process.arguments:
            if time.monotonic() > deadline:
                raise Blind(f"an action that an earlier agent began is still running, under process {process.pid}")
            time.sleep(0.05)


def _keep_apart(host: str, job: bytes) -> keeper.Ending:
    """It answers in a file, since a pipe could hold it up for as long as the agent is paused."""
    command = [sys.executable, "-IS", keeper.__file__, host, str(os.getpid())]
    with keeper.in_memory(job) as stdin, keeper.in_memory() as answer:
        try:
            status = subprocess.call(command, stdin=stdin, stdout=answer, start_new_session=True)
        except OSError as error:
            return keeper.NEVER_STARTED, b"", f"cannot run {command[0]}: {error.strerror}", False
        if status:  # It may have spared what could be a guest.
            return None, b"", f"the process that kept the program ended with status {status}", True
        answer.seek(0)
        ending: keeper.Ending = marshal.load(answer)
        return ending
