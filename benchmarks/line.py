"""One HTTP connection that costs its caller next to nothing, so that a few processes can overload a replica."""

import asyncio
import contextlib
import re
from collections import deque

from rollcall.client.replies import Reply
from rollcall.common.config import split_address


class Line:
    """Requests may be pipelined. `send` gives None if the connection breaks, or the first in line is not answered."""

    def __init__(self, server, context):
        self._server, self._context, self._writer, self._waiting = server, context, None, deque()
        self._opening, self._asked = asyncio.Lock(), asyncio.Semaphore(0)

    async def send(self, call):
        async with self._opening:
            if not self._writer:
                try:
                    reader, self._writer = await asyncio.open_connection(
                        *split_address(self._server), ssl=self._context
                    )
                except OSError:
                    return None
                self._asked = asyncio.Semaphore(0)
                self._task = asyncio.create_task(self._listen(reader))
        body = call.body or b""
        head = f"{call.method} {call.target} HTTP/1.1\r\nHost: {self._server}\r\n"
        if body:
            head += f"Content-Type: {call.content_type}\r\nContent-Length: {len(body)}\r\n"
        self._writer.write(f"{head}\r\n".encode() + body)
        self._waiting.append((answer := asyncio.get_running_loop().create_future(), call.attempt_s))
        self._asked.release()
        return await answer

    async def _listen(self, reader):
        with contextlib.suppress(OSError, EOFError):
            while await self._asked.acquire():
                async with asyncio.timeout(self._waiting[0][1]):
                    head = await reader.readuntil(b"\r\n\r\n")
                    body = await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
                hint = re.search(rb"Retry-After: (\d+)", head)
                self._waiting.popleft()[0].set_result(Reply(int(head[9:12]), body, hint[1].decode() if hint else ""))
        self._writer.transport.abort()
        self._writer = None
        while self._waiting:
            self._waiting.popleft()[0].set_result(None)
