"""Serves an aiohttp application. It takes connections slowly, so that handshakes cannot crowd out requests."""

import asyncio
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from typing import cast

from aiohttp import web

from rollcall.common.config import split_address
from rollcall.common.net import listener

ACCEPTS_PER_TURN = 2
MAX_CONNECTIONS = 2048
MAX_HANDSHAKES = 256
IDLE_S = 120
HANDSHAKE_TIMEOUT_S = 5
MAX_LINE_BYTES = 256 << 10  # Room for an id of 64 KiB, percent-encoded.


class Connection(web.RequestHandler):
    __slots__ = ("quiet_since",)

    def __init__(self, server: web.Server) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_line_size=MAX_LINE_BYTES,
            keepalive_timeout=IDLE_S,
        )
        self.quiet_since = time.monotonic()  # Its handshake's start, or its last answer. A request is sent after that.


class Listener:
    def __init__(
        self,
        app: web.Application,
        tls: ssl.SSLContext | None,
        on_refusal: Callable[[str, str], None] | None = None,
        shares_port: bool = False,
        before_handshake: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self._before_handshake = before_handshake
        self._runner = web.AppRunner(app, shutdown_timeout=0.1)
        self._tls, self._on_refusal, self._shares_port = tls, on_refusal, shares_port

    async def start(self, address: str) -> "Listener":
        await self._runner.setup()
        server = cast(web.Server, self._runner.server)
        policy = listener.Policy(
            accepts_per_turn=ACCEPTS_PER_TURN,
            max_handshakes=MAX_HANDSHAKES,
            handshake_timeout_s=HANDSHAKE_TIMEOUT_S,
            family=socket.AF_INET6 if ":" in split_address(address)[0] else socket.AF_INET,
            shares_port=self._shares_port,
            has_room=lambda: len(server.connections) < MAX_CONNECTIONS,
            on_refusal=self._refused,
            before_handshake=self._before_handshake,
        )
        self._listener = listener.Listener(address, self._tls, lambda: Connection(server), policy)
        self._listener.open()
        return self

    async def close(self) -> None:
        self._listener.close()
        await self._runner.cleanup()

    def _refused(self, source: str, error: ssl.SSLError) -> None:
        if self._on_refusal:
            self._on_refusal(source, f"TLS handshake: {getattr(error, 'verify_message', '') or error.reason}")
