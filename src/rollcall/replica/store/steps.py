"""How long the store's thread goes without a pause. Reads, feeds and provisions all wait for it."""

import asyncio
import gc
import time
from collections.abc import Iterator
from contextlib import contextmanager

import structlog

logger = structlog.get_logger()

BEAT_S = 0.005  # A step is measured to within this.
LONG_S = 0.05
_LOGGED_S = 0.25
_BULK_OBJECTS = 300


@contextmanager
def lasting() -> Iterator[None]:
    """What the ledger gains in bulk is here to stay, so the garbage collector need never look at it."""
    before = gc.get_count()[0]
    gc.disable()
    try:
        yield
    finally:
        if gc.get_count()[0] > before + _BULK_OBJECTS:
            gc.freeze()
        gc.enable()


class StepWatch:
    """A timer's lateness shows every step, whichever code took it."""

    def __init__(self) -> None:
        self.longest_s, self.long_steps = 0.0, 0
        self._loop, self._at, self._cpu_s = asyncio.get_running_loop(), time.monotonic(), time.thread_time()
        self._loop.call_later(BEAT_S, self._beat)

    def _beat(self) -> None:
        now, cpu_s = time.monotonic(), time.thread_time()
        late_s = now - self._at - BEAT_S
        self.longest_s, self.long_steps = max(self.longest_s, late_s), self.long_steps + (late_s > LONG_S)
        if late_s > _LOGGED_S:  # With little CPU time, the thread was waiting for a core or for a lock.
            logger.info("a long step", seconds=round(late_s, 3), cpu_seconds=round(cpu_s - self._cpu_s, 3))
        self._at, self._cpu_s = now, cpu_s
        self._loop.call_later(BEAT_S, self._beat)
