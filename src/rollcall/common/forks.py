"""Work on what this process has in memory, done by copies of it while it goes on.

A copy shares every page that neither side touches, and sees the data as it was at the fork. It has only the calling
thread and no open file, so its work must take no lock that another thread may hold. Only its result comes back.
"""

import gc
import io
import mmap
import os
import pickle
import signal
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Generic, NoReturn, TypeVar

from rollcall.model.errors import RollcallError

T = TypeVar("T")


def cores() -> int:
    """Return how many cores this process may use."""
    return len(os.sched_getaffinity(0))


class Fork(Generic[T]):
    """A copy of this process that calls one function and ends."""

    def __init__(self, function: Callable[[], T]) -> None:
        # In memory, and not a pipe: the copy can then end, and give back its pages, before anyone asks for its result.
        self._outcome = io.FileIO(os.memfd_create("rollcall-fork"), "r+")
        parent, self._pid = os.getpid(), os.fork()
        if not self._pid:
            self._live(function, parent)

    def _live(self, function: Callable[[], T], parent: int) -> NoReturn:
        status = 1
        try:
            gc.disable()  # A collection would write to every page.
            own = self._outcome.fileno()
            for number in set(map(int, os.listdir("/proc/self/fd"))) - {0, 1, 2, own}:
                with suppress(OSError):  # One was the listing's.
                    os.close(number)  # Or the reader of a pipe would not see its end.
            threading.Thread(target=_end_with, args=[parent], daemon=True).start()
            outcome: tuple[T | None, Exception | None]
            try:
                outcome = function(), None
            except Exception as error:
                error.add_note("".join(traceback.format_tb(error.__traceback__)))
                outcome = None, error
            with io.BufferedWriter(self._outcome) as file:
                pickle.dump(outcome, file, pickle.HIGHEST_PROTOCOL)
            status = 0
        finally:
            os._exit(status)

    def result(self) -> T:
        """Wait for the function, and return its result or raise its error. This can be called once."""
        with closing(self):
            if status := self._wait():
                message = f"a process that was doing part of the work ended with status {status}"
                raise RollcallError(message, next_step="Check for a shortage of memory, and run it again.")
            value: T
            with mmap.mmap(self._outcome.fileno(), 0) as outcome:
                value, error = pickle.loads(outcome)
        if error:
            raise error
        return value

    def close(self) -> None:
        """End the copy, if it still runs."""
        if self._pid:
            os.kill(self._pid, signal.SIGKILL)
            self._wait()
        self._outcome.close()

    def _wait(self) -> int:
        status, self._pid = os.waitpid(self._pid, 0)[1], 0
        return os.waitstatus_to_exitcode(status)


def _end_with(parent: int) -> None:
    while os.getppid() == parent:
        time.sleep(0.5)
    os._exit(1)
