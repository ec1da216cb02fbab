"""The asyncio client: the same calls and the same failover as `Client`, for many requests at once."""

import asyncio
import contextlib
import ssl
import time
from collections import deque
from collections.abc import Callable
from functools import cache, cached_property
from typing import Any, Self, TypeVar

import aiohttp
import msgspec
from yarl import URL

from rollcall.client import calls
from rollcall.client.base import CONNECT_TIMEOUT_S, BaseClient, check_replica, dated
from rollcall.client.calls import Call
from rollcall.client.connector import Connector
from rollcall.client.failover import Failover
from rollcall.client.outage import Outage
from rollcall.client.replies import Failure, Reply
from rollcall.client.turns import AT_ONCE
from rollcall.model.requests import Act, Provision
from rollcall.model.views import Decided, Provisioned

T = TypeVar("T")

KEEP_IDLE_S = 100  # Less than a replica does.


class _ToReplica(ssl.SSLObject):
    def do_handshake(self) -> None:
        super().do_handshake()
        check_replica(self)


class AsyncClient(BaseClient):
    """Use it on one event loop."""

    @cached_property
    def _connector(self) -> Connector:
        self._tls.sslobject_class = _ToReplica
        return Connector(self.revocations, ssl=self._tls, keepalive_timeout=KEEP_IDLE_S)

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=self._connector,
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        )

    @cached_property
    def _room(self) -> Callable[[str, str], asyncio.Semaphore]:
        return cache(lambda server, lane: asyncio.Semaphore(AT_ONCE[lane]))

    @cached_property
    def _outages(self) -> dict[str, Outage]:
        return {lane: Outage() for lane in AT_ONCE}

    @cached_property
    def _attempts(self) -> set[asyncio.Task[None]]:
        return set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def connect(self, count: int) -> None:
        """Opens connections to the preferred replica ahead of need: this many for point reads, and for writes."""
        self._connector.ahead = True
        try:
            await asyncio.gather(*(self.send(self.preferred, calls.WORKING) for _ in range(2 * count)))
        finally:
            self._connector.ahead = False

    async def close(self) -> None:
        for attempt in self._attempts:
            attempt.cancel()
        await asyncio.gather(*self._attempts, return_exceptions=True)
        if connector := self.__dict__.pop("_connector", None):
            await connector.stop_opening()
        if session := self.__dict__.pop("_session", None):
            await session.close()

    async def call(self, call: Call[T]) -> T:
        news, outage, loop = asyncio.Event(), self._outages[call.lane], asyncio.get_running_loop()
        failover = Failover(self, call, time.monotonic(), wake=news.set)
        unsent: set[asyncio.Task[Any] | None] = set()
        results: deque[tuple[str, Call[Any], Reply | Failure]] = deque()
        begun, setbacks = False, 0

        async def attempt(server: str, sent: Call[Any]) -> None:
            with self.timing(server, sent):
                async with self._room(server, sent.lane):
                    unsent.discard(asyncio.current_task())  # Breaking it off from here on would cost a handshake.
                    results.append((server, sent, await self.send(server, sent)))
            news.set()

        try:
            while not failover.over(now := time.monotonic()):
                asleep = begun and not (call.one_pass or call.costly) and outage.puts_to_sleep(news)
                if asleep:
                    failover.rest()
                elif due := failover.due(now):
                    self._attempts.add(task := loop.create_task(attempt(*due)))
                    task.add_done_callback(self._attempts.discard)
                    unsent.add(task)
                    begun = True
                if not results:
                    news.clear()
                    timer = loop.call_later(
                        max((failover.deadline if asleep else failover.wake_at) - now, 0.001), news.set
                    )
                    await news.wait()
                    timer.cancel()
                if results:
                    server, sent, result = results.popleft()
                    failover.record(server, sent, result, time.monotonic())
                    setbacks += sent is call and not failover.backs_off
                    if setbacks >= len(self.config.servers) and not call.costly:
                        outage.failed_everywhere(news)
        finally:
            failover.close()
            outage.ended(news, failover.final and not call.one_pass)
            for waiting in filter(None, unsent):
                waiting.cancel()
        return failover.result()

    async def decide(self, what: Act, why: str = "", *, id: str = "", after: int = 0) -> Decided:
        if not (id or after):
            after = (await self.status(allow_stale=False)).index
        return await self.call(calls.decide(what, why, id=id, after=after))

    async def new_request_id(self) -> str:
        """For a caller that saves the id before it sends the request."""
        self._era = await self.call(calls.ERA)
        return calls.request_id(self._era)

    async def reserve(self, request: Provision) -> Provisioned:
        """Like `provision`, but you build the VM, once the outcome is `reserved`."""
        return await self.provision(msgspec.structs.replace(request, reserve=True))

    async def provision(self, request: Provision) -> Provisioned:
        """A request with no id gets a new one, which the result has. See `calls.provision`."""
        if not request.request and self._era:
            with contextlib.suppress(calls.Ignored):
                return await self.call(calls.first_provision(request, self._era))
        id = request.request or await self.new_request_id()
        return await self.call(calls.provision(msgspec.structs.replace(request, request=id)))

    async def send(self, server: str, call: Call[Any]) -> Reply | Failure:
        """One attempt, with no failover."""
        try:
            async with self._session.request(
                call.method,
                URL(f"https://{server}{call.target}", encoded=True),
                data=call.body and memoryview(call.body),
                headers=dated({} if call.body is None else {"Content-Type": call.content_type}),
                timeout=aiohttp.ClientTimeout(total=self.attempt_s(call), sock_connect=CONNECT_TIMEOUT_S),
                allow_redirects=False,
            ) as response:
                reply = Reply(response.status, await response.read(), response.headers.get("Retry-After", ""))
            for fetch, known in self._must_fetch(server, response.headers):
                self._learn(server, fetch, known, await self.send(server, fetch))
            return reply
        except aiohttp.ClientConnectorCertificateError as error:
            return Failure(error.certificate_error, sent=False)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            return Failure(getattr(error, "os_error", error), sent=False)
        except (aiohttp.ClientError, OSError) as error:
            return Failure(error, sent=True)
