"""Threads for the calls that may block: saves, scans and actions."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")
_Inbox = SimpleQueue[Callable[[], None] | None]


def attempt(work: Callable[[], T]) -> T | Exception:
    try:
        return work()
    except Exception as error:  # Handed to the caller, who knows what each failure means.
        return error


class Threads:
    """Every call has a thread to itself, so one that hangs holds up no other. They are daemons, unlike a pool's, so it
    does not keep the process from ending either. One waits between calls: starting it costs more than a save does.
    """

    def __init__(self) -> None:
        self._spare: _Inbox | None = None
        self._keeps_spare = False

    def keep_spare(self) -> None:
        self._keeps_spare = True
        with suppress(RuntimeError):  # The first call will try again.
            self._spare = self._spare or _start(SimpleQueue())

    def drop_spare(self) -> None:
        self._keeps_spare = False
        if self._spare:
            self._spare.put(None)
            self._spare = None

    def run(
        self, loop: asyncio.AbstractEventLoop, work: Callable[[], T], then: Callable[[T | Exception], None]
    ) -> None:
        """`then` runs on the loop."""
        try:
            inbox, self._spare = self._spare or _start(SimpleQueue()), None
        except RuntimeError as error:  # The machine has run out of threads.
            return then(error)

        def finish(result: T | Exception) -> None:
            if self._keeps_spare and not self._spare:
                self._spare = inbox
            else:
                inbox.put(None)
            then(result)

        def in_background() -> None:
            result = attempt(work)
            try:
                loop.call_soon_threadsafe(finish, result)
            except RuntimeError:  # The loop has closed.
                inbox.put(None)

        return inbox.put(in_background)


class Savers:
    """A fixed number of threads for the saves of agents that share a process, and so a disk. Saves wait their turn.

    No scan or action runs here, since one that hung would hold up the other agents.
    """

    def __init__(self, count: int) -> None:
        self._inbox: _Inbox = SimpleQueue()
        for _ in range(count):
            _start(self._inbox)

    def run(
        self, loop: asyncio.AbstractEventLoop, work: Callable[[], T], then: Callable[[T | Exception], None]
    ) -> None:
        """`then` runs on the loop."""

        def in_background() -> None:
            result = attempt(work)
            with suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(then, result)

        self._inbox.put(in_background)


def _start(inbox: _Inbox) -> _Inbox:
    def serve() -> None:
        while call := inbox.get():
            call()
            del call  # Its result may be a whole scan.

    threading.Thread(target=serve, daemon=True).start()
    return inbox
