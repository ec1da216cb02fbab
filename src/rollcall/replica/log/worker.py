"""Does the disk's jobs on a thread, so that a slow sync holds up no heartbeat."""

import asyncio
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, Generic

from rollcall.common import heap
from rollcall.replica.log.core.disk import J
from rollcall.replica.log.storage import can_wait

_RETRY_SECONDS = 0.2
_TRIM_EVERY_SECONDS = 5
_CHECK_EVERY_SECONDS = 0.5


class Worker(Generic[J]):
    def __init__(
        self,
        perform: Callable[[deque[J]], list[Any]],
        finished: Callable[[list[Any]], None],
        stuck: Callable[[str], None],
        failed: Callable[[BaseException], None],
        check: Callable[[], None] = lambda: None,
    ) -> None:
        self._do, self._check_files = perform, check
        self._finished, self._stuck, self._failed = finished, stuck, failed
        self._loop = asyncio.get_running_loop()
        self._queue: SimpleQueue[list[J]] = SimpleQueue()
        self._stopping = self._finishes = False
        self._trimmed_at = self._checked_at = time.monotonic()
        self._thread = threading.Thread(target=self._run, name="disk", daemon=True)
        self._thread.start()

    def submit(self, jobs: list[J]) -> None:
        self._queue.put(jobs)

    def stop(self, *, finish: bool = False) -> None:
        """With `finish`, it first does the jobs that it has been given, as far as the disk lets it."""
        self._finishes, self._stopping = finish, True
        self._queue.put([])
        self._thread.join()

    def _run(self) -> None:
        jobs: deque[J] = deque()
        try:
            while not self._stopping:
                self._check()
                if jobs and self._queue.empty():
                    self._perform(jobs)
                    self._trim_heap()
                else:
                    with suppress(Empty):
                        jobs.extend(self._queue.get(timeout=_CHECK_EVERY_SECONDS))
            while self._finishes and not self._queue.empty():
                jobs.extend(self._queue.get())
            while self._finishes and jobs:
                self._do(jobs)
        except Exception as error:  # After any other failure, nobody knows what is on the disk. Stop and look.
            self._loop.call_soon_threadsafe(self._failed, error)

    def _check(self) -> None:
        """A replica with nothing to write must notice too: it may be waiting on a bare mount point for its disk."""
        if (now := time.monotonic()) >= self._checked_at + _CHECK_EVERY_SECONDS:
            self._checked_at = now
            self._check_files()

    def _trim_heap(self) -> None:
        """The arrays that hold a number for each entry move as they grow, and each move leaves a hole."""
        if (now := time.monotonic()) > self._trimmed_at + _TRIM_EVERY_SECONDS:
            self._trimmed_at = now
            heap.trim()

    def _perform(self, jobs: deque[J]) -> None:
        try:
            self._loop.call_soon_threadsafe(self._finished, self._do(jobs))
        except OSError as error:
            if not can_wait(error):
                raise
            self._loop.call_soon_threadsafe(self._stuck, error.strerror or "no room")
            time.sleep(_RETRY_SECONDS)
