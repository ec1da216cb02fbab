"""Serves an aiohttp application. Its limits are tight, because it may share its loop with the store."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import cast

from aiohttp import web

from rollcall.config import split_address
from rollcall.net import listener

ACCEPTS_PER_TURN = 2
MAX_CONNECTIONS = 2048
MAX_HANDSHAKES = 256
HANDSHAKE_TIMEOUT_S = 5
MAX_LINE_BYTES = 64 << 10  # Room for the longest ids, percent-encoded.


class Listener:
    def __init__(
        self,
        app: web.Application,
        tls: ssl.SSLContext | None,
        on_refusal: Callable[[str, str], None] | None = None,
        front: Callable[[web.RequestHandler], asyncio.Protocol] = lambda handler: handler,
    ) -> None:
        self._runner = web.AppRunner(
            app,
            access_log=None,
            auto_decompress=False,
            max_line_size=MAX_LINE_BYTES,
            keepalive_timeout=120,
            shutdown_timeout=0.1,
        )
        self._tls, self._on_refusal, self._front = tls, on_refusal, front

    async def start(self, address: str) -> "Listener":
        await self._runner.setup()
        server = cast(web.Server, self._runner.server)
        policy = listener.Policy(
            accepts_per_turn=ACCEPTS_PER_TURN,
            max_handshakes=MAX_HANDSHAKES,
            handshake_timeout_s=HANDSHAKE_TIMEOUT_S,
            family=socket.AF_INET6 if ":" in split_address(address)[0] else socket.AF_INET,
            shares_port=False,
            has_room=lambda: len(server.connections) < MAX_CONNECTIONS,
            on_refusal=self._refused,
        )
        self._listener = listener.Listener(address, self._tls, lambda: self._front(server()), policy)
        self._listener.open()
        return self

    async def close(self) -> None:
        self._listener.close()
        await self._runner.cleanup()

    def _refused(self, source: str, error: ssl.SSLError) -> None:
        if self._on_refusal:
            self._on_refusal(source, f"TLS handshake: {getattr(error, 'verify_message', '') or error.reason}")
