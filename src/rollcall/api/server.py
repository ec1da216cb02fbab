"""The HTTP API over a `Service`. It runs on the store's event loop, so each request does as little as it can."""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from functools import cache, partial
from typing import Any, TypeVar

import structlog
from aiohttp import web

from rollcall.api import http, machine, openapi
from rollcall.api.express import Express
from rollcall.api.listener import Listener
from rollcall.api.monitoring import Monitoring
from rollcall.api.routes import LANE_LIMITS, OUTCOME_STATUS, RANK, ROUTES, Call, Lane, Route
from rollcall.config import ServerConfig
from rollcall.console import pages
from rollcall.model.errors import Forbidden, Revoked, RollcallError, Unavailable
from rollcall.model.requests import Ref
from rollcall.model.service import Service
from rollcall.model.views import Provisioned
from rollcall.net import tls

T = TypeVar("T")

REFUSALS_LOGGED_PER_S = 20
SHED_PER_S = 250
LONGEST_SHED_S = {"read": 2.0, "write": 8.0}  # Within what a client allows for one attempt.
STREAM_STALL_S = 60
_ROLES = {route.path: route.role for route in ROUTES}
_READ = next(route for route in ROUTES if route.path == "/v1/read")
_CALLER = web.RequestKey("caller", tls.Identity)
log = structlog.get_logger()


class Api:
    def __init__(self, service: Service, config: ServerConfig) -> None:
        self._service = service
        self._machine = partial(machine.look, config)
        self.monitoring = Monitoring(service, self._machine)
        self._seconds = {route.path: self.monitoring.seconds.labels(route.path) for route in ROUTES}
        self._under_way = Counter[Lane]()
        self._log_second, self._logged = 0, 0
        self._shed_at = dict.fromkeys(LONGEST_SHED_S, 0.0)

    def application(self) -> web.Application:
        app = web.Application(middlewares=[http.problems, self._admit])
        app.add_routes(web.route(route.method, route.path, self._handler(route)) for route in ROUTES)
        app.add_routes([*self.monitoring.routes(), web.get("/openapi.json", _describe)])
        app.add_routes(pages.routes())  # `_admit` asks the role `read` of every path that is not in `ROUTES`.
        return app

    def turn_away(self, peer: str, reason: str) -> None:
        self.monitoring.turned_away.inc()
        self._service.turned_away(peer, reason)
        second = int(time.monotonic())
        self._log_second, self._logged = second, self._logged + 1 if second == self._log_second else 1
        if self._logged <= REFUSALS_LOGGED_PER_S:
            log.warning("turned a caller away", peer=peer, reason=reason)

    @web.middleware
    async def _admit(self, request: web.Request, handler: http.Handler) -> web.StreamResponse:
        """Checked on every request, so that revoking a certificate also stops connections that are already open."""
        if request.transport is None:
            raise http.Shed("The caller has gone.")
        caller = request[_CALLER] = tls.peer(request.transport)
        kind = "write" if request.method in ("POST", "PUT") else "read"
        return await self._admitted(caller, request.remote, request.path, kind, partial(handler, request))

    async def read(self, caller: tls.Identity, remote: str, query: str) -> http.Answer:
        """A point read that did not come through aiohttp, under the same checks and limits."""

        async def run() -> object:
            call = Call(self._service, self._machine, caller.name, caller.serial, http.parse_query(query, Ref), None)
            return await self._result(_READ, call, caller)

        try:
            counted = partial(self._counted, _READ, run)
            return http.encode(await self._admitted(caller, remote, _READ.path, "read", counted))
        except Exception as error:
            return http.failure(error, _READ.path)

    async def _admitted(
        self, caller: tls.Identity, remote: str | None, path: str, kind: str, work: Callable[[], Awaitable[T]]
    ) -> T:
        try:
            self._check(caller, path)
            return await work()
        except Forbidden as error:
            self.turn_away(f"{caller.role}/{caller.name}", f"{error.message} (from {remote})")
            raise
        except Unavailable as error:
            if error.code == http.Shed.code:
                await self._await_turn_to_shed(kind)
            raise

    async def _await_turn_to_shed(self, kind: str) -> None:
        """Shedding costs nearly as much as a read. A caller that is kept waiting cannot ask again meanwhile."""
        now = time.monotonic()
        at = self._shed_at[kind] = min(max(self._shed_at[kind] + 1 / SHED_PER_S, now), now + LONGEST_SHED_S[kind])
        await asyncio.sleep(at - now)

    def _check(self, caller: tls.Identity, path: str) -> None:
        if self._service.revoked(caller.serial):
            raise Revoked.certificate(caller.serial)
        needed = _ROLES.get(path, "read")
        if RANK.get(caller.role, 0) < RANK[needed]:
            raise Forbidden(f"{path[:100]} needs the role {needed}, not {caller.role or 'none'}", code="wrong-role")

    def _handler(self, route: Route) -> http.Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            return await self._counted(route, partial(self._run, route, request))

        return handle

    async def _counted(self, route: Route, work: Callable[[], Awaitable[T]]) -> T:
        began, limit = time.perf_counter(), LANE_LIMITS[route.lane]
        self._under_way[route.lane] += 1
        try:
            if self._under_way[route.lane] > limit:
                raise http.Shed(f"This replica has {limit} such requests under way. Nothing was changed.")
            result = await work()
        except RollcallError as error:
            self.monitoring.failures.labels(route.path, error.code).inc()
            raise
        finally:
            self._under_way[route.lane] -= 1
        self._seconds[route.path].observe(time.perf_counter() - began)
        return result

    async def _result(self, route: Route, call: Call, caller: tls.Identity) -> Any:
        result = await route.run(call)
        if route.method == "GET":  # A replica that lagged has caught up for this read, and may know of a revocation.
            self._check(caller, route.path)
        return result

    async def _run(self, route: Route, request: web.Request) -> web.StreamResponse:
        query = route.query and http.read_query(request, route.query)
        body = route.body and await http.read_body(request, route.body, route.max_bytes)
        caller = request[_CALLER]
        call = Call(self._service, self._machine, caller.name, caller.serial, query, body)
        result = await self._result(route, call, caller)
        if route.answer is None:
            return web.Response(status=204)
        if route.answer is bytes:
            return await _stream(request, result, lambda: self._check(caller, route.path))
        return http.answer(result, OUTCOME_STATUS[result.outcome] if isinstance(result, Provisioned) else 200)


async def _stream(request: web.Request, chunks: AsyncIterator[bytes], check: Callable[[], None]) -> web.StreamResponse:
    chunk = await anext(chunks, None)  # Until the first one, a failure can still be a proper answer.
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    try:
        await response.prepare(request)
        while chunk is not None:
            check()
            await asyncio.wait_for(response.write(chunk), STREAM_STALL_S)
            chunk = await anext(chunks, None)
    except Exception as error:
        log.warning("a stream broke off", path=request.path, error=repr(error))
        if request.transport:
            request.transport.abort()  # With no last chunk, the caller cannot take part of it for the whole.
    finally:
        if isinstance(chunks, AsyncGenerator):
            await chunks.aclose()
    return response


_document = cache(openapi.document)


async def _describe(_: web.Request) -> web.Response:
    return http.answer(_document())


@dataclass(frozen=True)
class Serving:
    listeners: list[Listener]

    async def close(self) -> None:
        for listener in self.listeners:
            await listener.close()


async def serve(service: Service, config: ServerConfig) -> Serving:
    """Listen on `listen_api`, and on `listen_health` if it is set. Returns once listening."""
    api = Api(service, config)
    context = tls.context(config.credentials, server=True)
    secure = Listener(api.application(), context, api.turn_away, partial(Express, api.read, set()))
    listeners = [await secure.start(config.listen_api)]
    if config.listen_health:
        health = web.Application(middlewares=[http.problems])
        health.add_routes(api.monitoring.routes())
        listeners.append(await Listener(health, None).start(config.listen_health))
    return Serving(listeners)
