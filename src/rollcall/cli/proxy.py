"""Lends a client's certificate to a browser on the same machine, for reading only.

The certificate may be an operator's, and every user and web page on the machine can reach loopback. So each request
needs a random token, and only the API's reads have a route. The token is in the path: a browser would send a cookie to
every other port of 127.0.0.1 as well.
"""

import asyncio
import secrets
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any
from urllib.parse import urlsplit

from aiohttp import web
from msgspec.structs import asdict

from rollcall.client import calls
from rollcall.client.aio import AsyncClient
from rollcall.common.config import ClientConfig
from rollcall.model.errors import Forbidden
from rollcall.replica.api import http
from rollcall.replica.api.routes import ROUTES, Route
from rollcall.replica.console import pages

LOOPBACK = "127.0.0.1"
TIMEOUT_S = 30
_OUR_NAMES = (LOOPBACK, "localhost", "::1")  # With any port, since `ssh -L` may choose another.
_READS = [route for route in ROUTES if (route.method, route.role) == ("GET", "read") and route.answer is not bytes]


def _call(route: Route, request: web.Request) -> calls.Call[Any]:
    """The request is built anew from checked parameters. Nothing else that the browser sent goes on."""
    name = route.path.removeprefix("/v1/")
    if name == "status":
        return calls.status()
    query = asdict(http.read_query(request, route.query)) if route.query else {}
    return (calls.survey if route.lane == "survey" else calls.lookup)(name, route.answer, **query)


def _application(client: AsyncClient, token: str) -> web.Application:
    @web.middleware
    async def admit(request: web.Request, handler: http.Handler) -> web.StreamResponse:
        if _host_name(request.headers.get("Host", "")) not in _OUR_NAMES:  # Such as a site that resolves to loopback.
            raise Forbidden(f"The console answers only as {LOOPBACK} or localhost.", code="wrong-host")
        offered = request.rel_url.raw_path.removeprefix("/").partition("/")[0]
        if not (offered.isascii() and secrets.compare_digest(offered, token)):
            raise Forbidden("Use the whole address that `rollcall console` printed.", code="wrong-token")
        return await handler(request)

    def forward(route: Route) -> web.RouteDef:
        async def handle(request: web.Request) -> web.Response:
            response = http.answer(await client.call(_call(route, request)))
            response.headers.update({"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"})
            return response

        return web.get(f"/{token}{route.path}", handle, allow_head=False)

    app = web.Application(middlewares=[http.problems, admit])
    app.add_routes([*pages.routes(f"/{token}"), *map(forward, _READS)])
    return app


def _host_name(header: str) -> str | None:
    try:
        return urlsplit(f"//{header}").hostname
    except ValueError:
        return None


@asynccontextmanager
async def serving(config: ClientConfig, port: int = 0) -> AsyncIterator[str]:
    """Yields the console's address."""
    token = secrets.token_urlsafe(18)
    with socket.create_server((LOOPBACK, port)) as listener:
        async with AsyncClient(config, TIMEOUT_S) as client:
            # A closed tab cancels its requests, so nobody goes on retrying for it.
            runner = web.AppRunner(
                _application(client, token), access_log=None, handler_cancellation=True, shutdown_timeout=0.1
            )
            await runner.setup()
            try:
                await web.SockSite(runner, listener).start()
                yield f"http://{LOOPBACK}:{listener.getsockname()[1]}/{token}/console/"
            finally:
                await asyncio.shield(runner.cleanup())
