"""Point reads without aiohttp, whose work on a request costs the store more than the read itself.

A connection stays here for as long as it brings only plain `GET /v1/read`s. Pipelined ones are served side by side, and
answered in order. At anything else it goes to aiohttp for good, so this file needs to know no more of HTTP than that.
"""

import asyncio
import re
from collections import deque
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import cast

from aiohttp import web

from rollcall.api.http import Answer
from rollcall.api.routes import LANE_LIMITS
from rollcall.net import tls

IDLE_S = 120
MOST_PIPELINED = 64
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
    def __init__(self, read: Read, all_serving: set[object], handler: web.RequestHandler) -> None:
        self._read, self._all_serving, self._handler = read, all_serving, handler
        self._loop = asyncio.get_running_loop()
        self._serving = deque[asyncio.Task[None]]()
        self._answers: dict[object, bytes] = {}  # By task, until those before it have theirs.
        self._held = b""  # What must wait until those are answered.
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
        data, at = self._held + data, 0
        while not self._handed_over and self._has_room() and (request := _READ.match(data, at)):
            self._heard_at, at = self._loop.time(), request.end()
            self._serving.append(task := self._loop.create_task(self._serve(request[1].decode())))
            self._all_serving.add(task)
        self._held = data[at:]
        if self._held and self._serving:
            self._transport.pause_reading()
        elif self._held:
            data, self._held = self._held, b""
            self._hand_over(data)

    def _has_room(self) -> bool:
        """A pipelined read waits rather than be shed, or each connection could ask for many sheds at a time."""
        roomy = len(self._serving) < MOST_PIPELINED and len(self._all_serving) < LANE_LIMITS["read"]
        return roomy or not self._serving

    def _hand_over(self, data: bytes) -> None:
        self._handed_over = True
        if not self._timer.cancelled():  # Once aiohttp has a request's whole head, it keeps the time itself.
            self._tail = self._tail[-3:] + data
            if b"\r\n\r\n" in self._tail:
                self._timer.cancel()
        self._handler.data_received(data)

    async def _serve(self, query: str) -> None:
        task = asyncio.current_task()
        self._answers[task] = _encode(await self._read(self._caller, self._remote, query))
        self._all_serving.remove(task)
        answers = []
        while self._serving and self._serving[0] in self._answers:
            answers.append(self._answers.pop(self._serving.popleft()))
        if not answers or self._transport.is_closing():
            return
        self._transport.write(b"".join(answers))
        if self._held and not self._serving:
            self._transport.resume_reading()
            self.data_received(b"")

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
