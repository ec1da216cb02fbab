"""The asyncio client: the same calls and the same failover as `Client`, for many requests at once."""

import asyncio
import time
from collections import deque
from functools import cached_property, partial
from typing import Self, TypeVar

from rollcall.client.base import BaseClient
from rollcall.client.calls import Call
from rollcall.client.failover import Failover, Failure, Reply
from rollcall.client.pool import Attempt, Pool

T = TypeVar("T")

READS_PIPELINED = 32


class AsyncClient(BaseClient):
    """Use it on one event loop."""

    @cached_property
    def _pools(self) -> dict[tuple[str, str], Pool]:
        """Writes take long, and must not hold reads up. And a connection with only point reads is served faster."""
        depths = {"read": READS_PIPELINED, "GET": 1, "POST": 1, "PUT": 1}
        servers = self.config.servers
        return {(server, lane): Pool(server, self._tls, depth) for server in servers for lane, depth in depths.items()}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def connect(self, count: int) -> None:
        """Opens connections to the preferred replica ahead of need: this many for point reads, and for writes."""
        await asyncio.gather(*(self._pools[self.preferred, lane].fill(count) for lane in ("read", "POST")))

    async def close(self) -> None:
        for pool in self._pools.values():
            await pool.close()

    async def call(self, call: Call[T]) -> T:
        failover, loop = Failover(self, call, time.monotonic()), asyncio.get_running_loop()
        lane = "read" if call.target.startswith("/v1/read?") else call.method
        attempts: dict[str, Attempt] = {}
        results: deque[tuple[str, Reply | Failure]] = deque()
        news = asyncio.Event()

        def ended(server: str, result: Reply | Failure) -> None:
            results.append((server, result))
            news.set()

        try:
            while not failover.over(now := time.monotonic()):
                if server := failover.due(now):
                    attempts[server] = Attempt(call, partial(ended, server))
                    self._pools[server, lane].submit(attempts[server])
                if not results:
                    news.clear()
                    timer = loop.call_later(max(failover.wake_at - now, 0.001), news.set)
                    await news.wait()
                    timer.cancel()
                if results:
                    failover.record(*results.popleft(), time.monotonic())
        finally:
            for server, attempt in attempts.items():
                self._pools[server, lane].withdraw(attempt)
        return failover.result()
