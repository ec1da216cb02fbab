"""Logs, for each second of a storm, what the store waited for. That shows which part of a replica sets the pace."""

import resource
import time
from collections import Counter
from typing import Literal

import structlog

logger = structlog.get_logger()

EVERY_S = 1.0
LEAST_BYTES = 1 << 20  # A second in which less was applied, and nothing waits to be, is no storm.

# No entry has been committed; threads have yet to index the next; the leader has yet to release it.
Wait = Literal["log", "indexing", "release"]


def _faults() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_minflt


class Waits:
    def __init__(self) -> None:
        self._waited, self._bytes = Counter[str](), 0
        self._wait: Wait | None = None
        self._at = self._logged_at = time.monotonic()
        self._cpu_s, self._faults = (time.thread_time(), time.process_time()), _faults()

    def begin(self, wait: Wait | None) -> None:
        """Notes what the store waits for from now on. With None, it has work."""
        now = time.monotonic()
        if self._wait:
            self._waited[self._wait] += round(1000_000 * (now - self._at))
        self._wait, self._at = wait, now

    def note_applied(self, size: int) -> None:
        self._bytes += size

    def keep_up(self, index: int, backlog: int, lag_s: float) -> None:
        """Writes the line if it is due. `backlog` is the number of entries that are committed and not applied, and
        `lag_s` how long the leader has lately taken to release what was offered."""
        if (now := time.monotonic()) < self._logged_at + EVERY_S:
            return
        self.begin(self._wait)
        cpu_s, faults = (time.thread_time(), time.process_time()), _faults()
        if self._bytes >= LEAST_BYTES or self._waited["indexing"] + self._waited["release"] > 500_000:
            rules, every = (round(1000 * (new - old)) for new, old in zip(cpu_s, self._cpu_s, strict=True))
            waits = {f"awaited_{name}_ms": spent // 1000 for name, spent in sorted(self._waited.items())}
            logger.info(
                "applying bulk", index=index, backlog=backlog, kib=self._bytes >> 10,
                ms=round(1000 * (now - self._logged_at)), rules_cpu_ms=rules, other_cpu_ms=every - rules, **waits,
                page_faults=faults - self._faults, offer_lag_ms=round(1000 * lag_s),
            )  # fmt: skip
        self._waited, self._bytes, self._logged_at, self._cpu_s, self._faults = Counter(), 0, now, cpu_s, faults
