"""Python work spread over processes.

They are plain children on pipes. `multiprocessing` would either fork a caller that has threads, or run the caller's
script again, and its workers outlive a parent that is killed.
"""

import fcntl
import os
import pickle
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from itertools import chain, islice
from typing import IO, Any, TypeVar, cast

from rollcall.common.forks import cores
from rollcall.model.errors import RollcallError

ALONE = 24  # So many items are done here first: a small job ends sooner than a process starts.
MAX_PROCESSES = 12  # The parent, which reads the dump, cannot keep more busy.
_START = "import sys; sys.path[:] = sys.argv[1:]; from rollcall.backup.openstack.dump.workers import serve; serve()"

A = TypeVar("A")
T = TypeVar("T")


def map_in_processes(function: Callable[[A], T], items: Iterable[A]) -> Iterator[T]:
    """Results, or the exception, in order. The function and its items must be fit for `pickle`."""
    items = iter(items)
    yield from map(function, islice(items, ALONE))
    if not (following := list(islice(items, 1))):
        return
    with ExitStack() as stack:
        idle = [stack.enter_context(closing(Worker())) for _ in range(min(MAX_PROCESSES, cores()))]
        busy: deque[Worker] = deque()
        for item in chain(following, items):
            if not idle:
                idle.append(busy.popleft())
                yield idle[-1].result()
            busy.append(idle.pop())
            busy[-1].begin(function, item)
        for worker in busy:
            yield worker.result()


class Worker:
    def __init__(self) -> None:
        # In its own process group, so that Ctrl-C reaches only the parent. It ends when its input does.
        command, pipe = [sys.executable, "-c", _START, *sys.path], subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, process_group=0)
        self._input, self._output = cast(IO[bytes], self._process.stdin), cast(IO[bytes], self._process.stdout)
        with suppress(OSError):  # Only for speed: a whole statement then passes without waiting for the reader.
            fcntl.fcntl(self._input, fcntl.F_SETPIPE_SZ, 1 << 20)

    def begin(self, function: Callable[[A], object], item: A) -> None:
        with suppress(BrokenPipeError):  # `result` reports it.
            _send(self._input, (function, item))

    def result(self) -> Any:
        try:
            result, error = pickle.load(self._output)
        except (EOFError, pickle.UnpicklingError) as cause:
            message = f"a process that was reading the dump ended with status {self._process.wait()}"
            raise RollcallError(message, next_step="Check for a shortage of memory, and run it again.") from cause
        if error:
            raise error
        return result

    def close(self) -> None:
        with suppress(BrokenPipeError), self._process:
            self._process.kill()


def _send(pipe: IO[bytes], value: object) -> None:
    pipe.write(pickle.dumps(value, pickle.HIGHEST_PROTOCOL))
    pipe.flush()


def _attempt(function: Callable[[A], T], item: A) -> tuple[T | None, Exception | None]:
    try:
        return function(item), None
    except Exception as error:
        return None, error


def serve() -> None:
    with suppress(EOFError, BrokenPipeError, pickle.UnpicklingError):  # The parent is dead.
        while True:
            _send(sys.stdout.buffer, _attempt(*pickle.load(sys.stdin.buffer)))
    os._exit(0)  # With no complaint about output that could not be flushed.
