"""Lets neutron read an OVSDB server, and has that server refuse its writes, until the gate opens.

While it is shut, no byte of the client's reaches the server. Each message is parsed, and one of our own is sent in its
place. So nothing that two parsers read differently can pass for a read.
"""

import asyncio
import contextlib
import json
import re
import secrets
import socket
import struct
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from rollcall.openstack.early.settings import NORTH, Remote

MAX_BYTES = 16 << 20  # Of one message from a client, while it is shut.
_PORTION, _MOST_PORTIONS = 1 << 20, 1 << 16
_PULSE_S, _CONNECT_S, _HANDSHAKE_S = 1.0, 10.0, 600.0
_MONITORS = {"monitor", "monitor_cond", "monitor_cond_since"}
_READS = {"echo", "get_schema", "get_server_id", "list_dbs", "set_db_change_aware"}
_READS |= {*_MONITORS, "monitor_cancel", "monitor_cond_change"}
_NO_OPERATION = "a write while the gate is shut"  # python-ovs would take the answer to `abort` for a success.
_MARKS = re.compile(rb'[\\"{}]')
_END, _READ = b"", b"(read)"  # In a link's queue: the server has gone, and a whole first read came before this.


class Relays:
    """Every connection from neutron to OVN."""

    def __init__(self, changed: Callable[[], Awaitable[None]], may_read: Callable[[int], bool]) -> None:
        """`changed` is awaited before a read begins, after it has ended, and when a reader has gone.

        `may_read` says whether a process may keep a copy of a database before the gate opens."""
        self.is_open, self.refused, self.changed, self.may_read = False, 0, changed, may_read
        self.links: set[Link] = set()
        self.passes_updates = asyncio.Event()  # Or else the northbound ones wait.
        self.north_read_at = 0.0

    def have_read(self, side: str) -> int:
        return sum(link.side == side and link.begun > 0 and not link.is_reading() for link in self.links)

    async def listen(self, path: str, remote: Remote) -> asyncio.Server:
        async def serve(requests: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
            with contextlib.closing(to_client), contextlib.suppress(OSError, asyncio.CancelledError):
                answers, to_server = await _connect(remote)
                self.links.add(link := Link(self, remote, to_client, to_server))
                try:
                    await link.run(requests, answers)
                finally:
                    self.links.remove(link)
                    to_server.transport.abort()
                if link.begun:
                    await self.changed()

        return await asyncio.start_unix_server(serve, path)


async def _connect(remote: Remote) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """A server's kernel answers at once, but the server shakes hands only when it has no other client to fill."""
    if isinstance(remote.address, str):
        return await asyncio.open_unix_connection(remote.address, limit=_PORTION)
    reader, writer = await asyncio.wait_for(asyncio.open_connection(*remote.address, limit=_PORTION), _CONNECT_S)
    if remote.tls:
        await writer.start_tls(remote.tls, ssl_handshake_timeout=_HANDSHAKE_S)
    return reader, writer


class Link:
    """One connection. To learn when the client has taken in a first read, it asks for an echo right after that."""

    def __init__(
        self, relays: Relays, remote: Remote, to_client: asyncio.StreamWriter, to_server: asyncio.StreamWriter
    ) -> None:
        self.side, self.remote = remote.side, remote
        self._relays, self._to_client, self._to_server = relays, to_client, to_server
        self.begun = self._received = self._ended = 0  # Reads.
        self._mark, self._heard_at = secrets.token_hex(), time.monotonic()
        self._waiting: asyncio.Queue[bytes] = asyncio.Queue(_MOST_PORTIONS)

    def is_reading(self) -> bool:
        return self._ended < self.begun

    def awaits_its_read(self) -> bool:
        return self._received < self.begun

    async def run(self, requests: asyncio.StreamReader, answers: asyncio.StreamReader) -> None:
        """Returns when either end has gone, or the client has sent what is no read."""
        receiving = asyncio.create_task(self._receive(answers))
        tasks = [asyncio.create_task(each) for each in (self._sift(requests), self._deliver(), self._probe())]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in (receiving, *tasks):
                task.cancel()
            await asyncio.gather(receiving, *tasks, return_exceptions=True)

    async def _sift(self, requests: asyncio.StreamReader) -> None:
        """A message that began while the gate was shut is judged as then."""
        async for text, was_open in _messages(requests, lambda: self._relays.is_open):
            if self._mark.encode() in text:
                await self._end_a_read()
            elif was_open:
                self._to_server.write(text)
            elif (message := json.loads(text)).get("method") is not None:  # `_probe` makes up for its answers.
                await self._send_harmless(message["id"], message["method"], message["params"])
            await self._to_server.drain()

    async def _send_harmless(self, id: object, method: str, params: list[Any]) -> None:
        """neutron does not start if a write closes its connection, so the server gets one that must fail."""
        if method == "transact":
            if any(step["op"] not in ("select", "comment") for step in params[1:]):
                self._relays.refused += 1
                params = [params[0], {"op": _NO_OPERATION}]
        elif method not in _READS:
            raise ValueError(f"{method!r} is no read")
        if begins_a_read := method in _MONITORS and params[0] != "_Server":
            peer = self._to_client.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
            if not self._relays.may_read(struct.unpack("3i", peer)[0]):
                raise ValueError("it is no worker of the API's")
            self.begun += 1
            await self._relays.changed()
        self._to_server.write(_request(id, method, params) + _request("echo", "echo", [self._mark]) * begins_a_read)

    async def _end_a_read(self) -> None:
        self._ended += 1
        if self.side == NORTH:
            self._relays.north_read_at = time.monotonic()
        await self._relays.changed()

    async def _receive(self, answers: asyncio.StreamReader) -> None:
        """Takes all that the server has, however busy the client is. The echo of our mark ends at the next brace."""
        mark, tail = self._mark.encode(), b""
        with contextlib.suppress(OSError):
            while data := await answers.read(_PORTION):
                self._heard_at = time.monotonic()
                while self.awaits_its_read() and data:
                    at = (text := tail + data).find(mark)
                    if at < 0 or (end := text.find(b"}", at) + 1 - len(tail)) <= 0:
                        tail = text[at if at >= 0 else -len(mark) :]
                        break
                    self._received += 1
                    await self._waiting.put(data[:end] + _request(self._mark, "echo", []))
                    await self._waiting.put(_READ)
                    data, tail = data[end:], b""
                if data:
                    await self._waiting.put(data)
        await self._waiting.put(_END)

    async def _deliver(self) -> None:
        reads = 0
        while data := await self._waiting.get():
            if data is _READ:
                reads += 1
                continue
            if self.side == NORTH and reads and reads == self.begun:
                await self._relays.passes_updates.wait()
            self._to_client.write(data)
            await self._to_client.drain()

    async def _probe(self) -> None:
        """Keeps the server from dropping a busy client, and returns when it has fallen silent itself.

        A client sends no probes over a unix socket, and passes over the answers to these."""
        while True:
            await asyncio.sleep(_PULSE_S)
            if any(link.remote == self.remote and link.awaits_its_read() for link in self._relays.links):
                self._heard_at = time.monotonic()  # A server answers nobody while it writes out its database.
            if 0 < self.remote.patience_s < time.monotonic() - self._heard_at:
                return
            self._to_server.write(_request("echo", "echo", []))


def _request(id: object, method: str, params: list[Any]) -> bytes:
    return json.dumps({"id": id, "method": method, "params": params}).encode()


async def _messages(reader: asyncio.StreamReader, is_open: Callable[[], bool]) -> AsyncIterator[tuple[bytes, bool]]:
    """Yields each JSON object, and whether the gate was open when it began to come. OVSDB has no other framing."""
    text, depth, is_quoted, skipped, was_open = bytearray(), 0, False, -1, False
    while data := await reader.read(_PORTION):
        at, start, is_open_now = len(text), 0, is_open()
        text += data
        for place in [mark.start() for mark in _MARKS.finditer(text, at)]:
            if place == skipped:
                continue
            if (byte := text[place : place + 1]) == b'"':
                is_quoted = not is_quoted
            elif byte == b"\\":
                skipped = place + 1
            elif not is_quoted:
                was_open = was_open if depth else is_open_now
                depth += 1 if byte == b"{" else -1
                if depth <= 0:
                    yield bytes(text[start : place + 1]), was_open
                    start, depth = place + 1, 0
        text, skipped = text[start:] if start else text, skipped - start
        if len(text) > MAX_BYTES and not was_open:
            raise ValueError("a message is too long")
