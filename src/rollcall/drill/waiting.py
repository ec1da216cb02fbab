"""The drill's clock, and waits that are bounded and say what they are for."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import Future
from pathlib import Path
from typing import TypeVar

from rollcall.model.errors import RollcallError

T = TypeVar("T")
Say = Callable[[str], None]


class DrillFailed(RollcallError):
    code = "drill-failed"


class Clock:
    """Seconds since the order. Every process of a machine reads the same monotonic clock."""

    def __init__(self, origin: float = float("inf")) -> None:
        self.origin = origin
        self.waited_s = 0.0  # By how much an estate's `wait` has put off its later events. Infinite while it lasts.

    def now(self) -> float:
        """Minus infinity until the origin is set."""
        return time.monotonic() - self.origin

    def stamp(self) -> float:
        return round(max(self.now(), 0), 6)

    def in_script(self) -> float:
        """The `at` of the events that are due now."""
        return now if (now := self.now()) < 0 else max(now - self.waited_s, 0)

    async def until(self, at: float) -> None:
        while at > 0 and (left := at + self.waited_s - self.now()) > 0:
            await asyncio.sleep(left + 0.0005)  # The loop's timers count whole milliseconds.


async def wait_for(missing: Callable[[], str], limit_s: float, every_s: float = 0.05) -> str:
    """Wait until `missing` says nothing, or for `limit_s`. Returns what it last said."""
    deadline = time.monotonic() + limit_s
    while (lack := missing()) and time.monotonic() < deadline:
        await asyncio.sleep(every_s)
    return lack


async def in_thread(call: Callable[[], T]) -> T:
    """Unlike `asyncio.to_thread`, a call that hangs does not keep the program from ending."""
    future: Future[T] = Future()

    def run() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(call())
            except BaseException as error:
                future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return await asyncio.wrap_future(future)


def some(names: Collection[str], what: str) -> str:
    """For example "3 agents to connect (a, b, c)"; empty if there are no names."""
    shown = ", ".join(sorted(names)[:4]) + (", ..." if len(names) > 4 else "")
    return f"{len(names)} {what} ({shown})" if names else ""


def last_lines(path: Path) -> list[str]:
    with contextlib.suppress(OSError):
        return path.read_text("utf-8", "replace").splitlines()[-12:]
    return []
