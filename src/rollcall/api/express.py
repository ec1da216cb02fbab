"""Point reads without aiohttp, whose work on a request costs the store more than the read itself.

A connection stays here for as long as each lot of bytes is exactly one plain `GET /v1/read`. At anything else it goes
to aiohttp for good, so this file needs to know no more of HTTP than that.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import cast

from aiohttp import web

from rollcall.api.http import Answer
from rollcall.net import tls

IDLE_S = 120
# Any other header might announce a body, or the end of the connection.
_READ = re.compile(
    rb"GET /v1/read\?([\w%&=+.~:-]{1,4096}) HTTP/1\.1\r\nHost: [\w.:\[\]-]{1,300}\r\n"
    rb"(?:(?:(?:Accept|Accept-Encoding|User-Agent): [ -~]{0,300}|Connection: keep-alive)\r\n){0,4}\r\n"
)

Read = Callable[[tls.Identity, str, str], Awaitable[Answer]]  # Takes the caller, its address and the query.


def _encode(answer: Answer) -> bytes:
    status = HTTPStatus(answer.status)
    headers = "".join(f"{name}: {value}\r\n" for name, value in answer.headers.items())
    head = f"HTTP/1.1 {answer.status} {status.phrase}\r\n{headers}Content-Length: {len(answer.body)}\r\n\r\n"
    return head.encode() + answer.body


class Express(asyncio.Protocol):
    def __init__(self, read: Read, handler: web.RequestHandler) -> None:
        self._read, self._handler = read, handler
        self._loop = asyncio.get_running_loop()
        self._serving: asyncio.Task[None] | None = None
        self._held = b""  # What came while a read was being served.
        self._tail = b""
        self._handed_over = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._caller, self._remote = tls.peer(transport), (transport.get_extra_info("peername") or ("",))[0]
        self._handler.connection_made(transport)
        self._handler.keep_alive(True)  # Stops its timer, which would take this connection for an idle one.
        self._timer = self._loop.call_later(IDLE_S, self._close_if_idle)
        self._heard_at = self._loop.time()

    def data_received(self, data: bytes) -> None:
        if self._serving:
            self._held += data
            self._transport.pause_reading()
        elif not self._handed_over and (request := _READ.fullmatch(data)):
            self._heard_at = self._loop.time()
            self._serving = self._loop.create_task(self._serve(request[1].decode()))
        else:
            self._hand_over(data)

    def _hand_over(self, data: bytes) -> None:
        self._handed_over = True
        if not self._timer.cancelled():  # Once aiohttp has a request's whole head, it keeps the time itself.
            self._tail = self._tail[-3:] + data
            if b"\r\n\r\n" in self._tail:
                self._timer.cancel()
        self._handler.data_received(data)

    async def _serve(self, query: str) -> None:
        answer = await self._read(self._caller, self._remote, query)
        self._serving = None
        if self._transport.is_closing():
            return
        self._transport.write(_encode(answer))
        if held := self._held:
            self._held = b""
            self._transport.resume_reading()
            self._hand_over(held)

    def _close_if_idle(self) -> None:
        if (left_s := self._heard_at + IDLE_S - self._loop.time()) > 0:
            self._timer = self._loop.call_later(left_s, self._close_if_idle)
        else:
            self._transport.abort()

    def pause_writing(self) -> None:
        self._handed_over = True  # The caller does not read its answers, and aiohttp knows how to wait for that.
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._handler.connection_lost(exc)
