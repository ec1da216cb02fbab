"""The HTTP API of one process: who may ask what, how much at once, and how answers are sent."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from typing import cast

import structlog
from aiohttp import web

from rollcall.common.config import ServerConfig
from rollcall.common.net import revocations, tls
from rollcall.common.net.directory import Directory
from rollcall.common.patience import Patience
from rollcall.model.errors import Forbidden, Revoked, RollcallError, Unavailable
from rollcall.model.protocol.api import CATCH_UP_S
from rollcall.model.requests import Request
from rollcall.model.service import Service
from rollcall.model.signed import Signed
from rollcall.model.views import Provisioned
from rollcall.replica.api import http, machine, openapi
from rollcall.replica.api.board import Board
from rollcall.replica.api.listener import Connection, Listener
from rollcall.replica.api.monitoring import Monitoring
from rollcall.replica.api.outflow import Outflow
from rollcall.replica.api.proxy import Proxy, StoreLink
from rollcall.replica.api.routes import LANE_LIMITS, OUTCOME_STATUS, RANK, ROUTES, Call, Route
from rollcall.replica.api.standing import Standing
from rollcall.replica.api.thaw import Thaw
from rollcall.replica.console import pages

REFUSALS_LOGGED_PER_S = 20
SHED_PER_S = 250
LONGEST_SHED_S = {"read": 2.0, "write": 8.0}  # Within what a client allows for one attempt.
STREAM_STALL_S = 60
RELOAD_DOCUMENTS_S = 0.2
DECISIONS_BYTES = 128 << 20  # Under way at one API process.
_ROLES = {route.path: route.role for route in ROUTES}
_OF_HOSTS = ("read", "survey", "export", "provision")  # The lanes whose answers rest on who is reachable.
_CALLER = web.RequestKey("caller", tls.Identity)
log = structlog.get_logger()


class Api:
    def __init__(self, service: Service, link: StoreLink, board: Board, config: ServerConfig, first: bytes) -> None:
        self._service, self._board = service, board
        self._machine = machine.watcher(config, first)
        self.standing = Standing(link, board)
        self._revocations, self._reload_at = revocations.Revocations(config.credentials), 0.0
        self._directory, self._patience = Directory(config.credentials), Patience()
        relay = cast(Service, Proxy(link, undecoded=True))
        signed = self._signed_revocations, self._signed_changes
        self._call = partial(Call, service, relay, self.standing, self._machine, *signed)
        self.monitoring = Monitoring(service, self.standing, board, self._machine)
        self._thaw = Thaw()
        self._outflow, self._decisions_bytes = Outflow(), 0
        self._log_second, self._logged = 0, 0
        self._shed_at = dict.fromkeys(LONGEST_SHED_S, 0.0)

    def application(self) -> web.Application:
        app = web.Application(middlewares=[http.problems, self._admit])
        app.add_routes(web.route(route.method, route.path, partial(self._counted, route)) for route in ROUTES)
        app.add_routes([*self.monitoring.routes(), web.get("/openapi.json", _describe)])
        app.add_routes(pages.routes())  # `_admit` asks the role `read` of every path that is not in `ROUTES`.
        app.on_response_prepare.append(self._point_to_the_directory)
        return app

    def _reload(self) -> None:
        if (now := time.monotonic()) >= self._reload_at:
            self._reload_at = now + RELOAD_DOCUMENTS_S
            self._patience.run(self._revocations.load)
            self._patience.run(self._directory.load)

    def _signed_revocations(self) -> list[Signed]:
        self._reload()
        return self._revocations.documents

    def _signed_changes(self) -> list[Signed]:
        self._reload()
        return self._directory.documents

    async def _point_to_the_directory(self, _: web.Request, response: web.StreamResponse) -> None:
        """Also when the answer is a refusal: a replica that was removed can give no other."""
        if self._signed_changes():
            response.headers[Directory.digest_header] = self._directory.digest

    async def catch_up(self) -> None:
        """So that what a caller decided at another replica before it dialled counts as older than this connection."""
        if self.standing.replica().serving:
            with suppress(TimeoutError, RollcallError):
                await asyncio.wait_for(self._service.catch_up(), CATCH_UP_S)

    def turn_away(self, peer: str, reason: str) -> None:
        self.monitoring.turned_away()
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
        if tls.expires_at(request.transport) < time.time() + tls.EXPIRY_WARNING_S:
            self.monitoring.expiring(caller.uri)
        try:
            self._check(request)
            return await handler(request)
        except Forbidden as error:
            self.turn_away(f"{caller.role}/{caller.name}", f"{error.message} (from {request.remote})")
            raise
        except Unavailable as error:
            if error.code in http.SHED_CODES:
                await self._await_turn_to_shed("write" if request.method in ("POST", "PUT") else "read")
            raise
        finally:
            cast(Connection, request.protocol).quiet_since = time.monotonic()

    async def _await_turn_to_shed(self, kind: str) -> None:
        """Shedding costs nearly as much as a read. A caller that is kept waiting cannot ask again meanwhile."""
        now, gap_s = time.monotonic(), self._board.processes / SHED_PER_S
        at = self._shed_at[kind] = min(max(self._shed_at[kind] + gap_s, now), now + LONGEST_SHED_S[kind])
        await asyncio.sleep(at - now)

    def _check(self, request: web.Request) -> None:
        caller, path = request[_CALLER], request.path
        if request.transport and tls.has_expired(request.transport):
            next_step = "Get a new one with `rollcall enroll client`."
            raise Forbidden(f"certificate {caller.serial} has expired", code="expired", next_step=next_step)
        if self._service.revoked(caller.serial):
            raise Revoked.certificate(caller.serial)
        needed = _ROLES.get(path, "read")
        if RANK.get(caller.role, 0) < RANK[needed]:
            raise Forbidden(f"{path[:100]} needs the role {needed}, not {caller.role or 'none'}", code="wrong-role")

    async def _counted(self, route: Route, request: web.Request) -> web.StreamResponse:
        began, only_reads = time.perf_counter(), route.method == "GET" or route.lane == "survey"
        try:
            response = await self._in_lane(route, request)
            if count := len(self._signed_revocations()):
                response.headers[revocations.HEADER] = str(count)
                response.headers[revocations.DIGEST_HEADER] = self._revocations.digest
            took_s = time.perf_counter() - began
            response = await self._outflow.send(request, response, request[_CALLER].serial, may_shed=only_reads)
        except RollcallError as error:
            self.monitoring.failed(route.path, error.code)
            raise
        self.monitoring.answered(route.path, took_s)
        return response

    async def _in_lane(self, route: Route, request: web.Request) -> web.StreamResponse:
        limit = LANE_LIMITS[route.lane]
        size = min(request.content_length or route.max_bytes, route.max_bytes) if route.lane == "decide" else 0
        self._decisions_bytes += size
        try:
            if self._board.enter(route.lane) > limit:
                raise http.Shed(f"This replica has {limit} such requests under way. Nothing was changed.")
            if size and self._decisions_bytes > DECISIONS_BYTES:
                raise http.Shed("This replica has too many large decisions under way. Nothing was changed.")
            return await self._run(route, request)
        finally:
            self._board.leave(route.lane)
            self._decisions_bytes -= size

    async def _run(self, route: Route, request: web.Request) -> web.StreamResponse:
        if route.lane in _OF_HOSTS or route.path == "/v1/status":
            self._thaw.admit(request.headers.get("Date", ""))
        query = http.read_query(request, route.query or Request)
        body = route.body and await http.read_body(request, route.body, route.max_bytes)
        caller, since = request[_CALLER], cast(Connection, request.protocol).quiet_since
        result = await route.run(self._call(caller.name, caller.serial, query, body, since))
        # A replica that lagged has caught up for this read, and may know of a revocation.
        if route.method == "GET" or route.lane == "survey":
            self._check(request)
        if route.answer is None:
            return web.Response(status=204)
        if route.answer is bytes:
            return await _stream(request, result, lambda: self._check(request))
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
    api: Api
    listeners: list[Listener]

    async def close(self) -> None:
        self.api.standing.close()
        for listener in self.listeners:
            await listener.close()


async def serve(service: Service, link: StoreLink, board: Board, config: ServerConfig, first: bytes) -> Serving:
    """Listen on `listen_api`, and on `listen_health` if it is set. Returns once listening.

    `first` is the certificate that the server started with, in PEM.
    """
    api = Api(service, link, board, config, first)
    context = tls.context(config.credentials, server=True)
    secure = Listener(api.application(), context, api.turn_away, shares_port=True, before_handshake=api.catch_up)
    listeners = [await secure.start(config.listen_api)]
    if config.listen_health:
        health = web.Application(middlewares=[http.problems])
        health.add_routes(api.monitoring.routes())
        listeners.append(await Listener(health, None, shares_port=True).start(config.listen_health))
    return Serving(api, listeners)
