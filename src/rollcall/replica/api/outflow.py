"""Sends long answers in pieces, within a budget of bytes, so that slow or many readers cannot fill the memory."""

import asyncio
import time
from dataclasses import dataclass
from typing import cast

from aiohttp import web

from rollcall.replica.api import http

PIECE_BYTES = 256 << 10  # A shorter answer goes at once, and is not counted.
BUDGET_BYTES = 256 << 20  # For each API process. One caller gets half.
YIELDS_AFTER_S = 5.0  # A reader that has taken no piece for this long gives way to one that needs its room.
STALL_S = 60.0


@dataclass(eq=False, slots=True)
class _Sending:
    caller: str
    size: int
    transport: asyncio.Transport
    moved_at: float


class Outflow:
    def __init__(self) -> None:
        self._under_way: list[_Sending] = []

    async def send(
        self, request: web.Request, answer: web.StreamResponse, caller: str, *, may_shed: bool
    ) -> web.StreamResponse:
        """Returns a short answer as it is. A long one is sent before this returns, and nothing of it is kept."""
        body = answer.body if isinstance(answer, web.Response) else None
        if not (isinstance(body, bytes) and len(body) > PIECE_BYTES and request.transport):
            return answer
        sending = _Sending(caller, len(body), request.transport, time.monotonic())
        if may_shed and not self._make_room(sending):
            raise http.Shed("This replica is sending too many long answers. Ask for fewer rows at a time.")
        response = web.StreamResponse(status=answer.status, headers=answer.headers)
        response.content_length = len(body)
        cast(web.Response, answer).body = None
        self._under_way.append(sending)
        try:
            await response.prepare(request)
            for at in range(0, len(body), PIECE_BYTES):
                await asyncio.wait_for(response.write(body[at : at + PIECE_BYTES]), STALL_S)
                sending.moved_at = time.monotonic()
        except OSError:
            sending.transport.abort()  # The stated length shows the caller that it has only a part.
        finally:
            del body  # A broken connection's error keeps this frame until the next collection.
            self._under_way = [each for each in self._under_way if each is not sending]
        return response

    def _make_room(self, new: _Sending) -> bool:
        """Returns whether it fits, after hanging up on stalled readers if it must. A lone answer always fits."""
        for group, budget in ((new.caller, BUDGET_BYTES // 2), (None, BUDGET_BYTES)):
            rivals = sorted((e for e in self._under_way if group in (None, e.caller)), key=lambda each: each.moved_at)
            while rivals and new.size + sum(each.size for each in rivals) > budget:
                if (slowest := rivals.pop(0)).moved_at + YIELDS_AFTER_S > new.moved_at:
                    return False
                self._under_way.remove(slowest)
                slowest.transport.abort()
        return True
