"""Receives the log's messages with no copy of their bulk, and into memory that has been used before.

The rules thread pays for whatever this takes, and a fresh page costs it more than filling one does.
"""

import asyncio
import mmap
import os
import select
import sys
import time
from collections.abc import Callable
from typing import cast

import msgspec

from rollcall.common import heap
from rollcall.common.net.link import HEADER, Link
from rollcall.model.protocol import log
from rollcall.model.protocol.agent import Message
from rollcall.replica.log.core.messages import Kind
from rollcall.replica.store.warm_heap import BLOCK_BYTES, WarmHeap

ARENA_BYTES = 4 << 20
_LARGE_BYTES = 64 << 10  # Only entries make a message this long.
_DRAIN_S, _REST_MS = 0.01, 1  # How long it goes on receiving, and waits for more of a large frame.
_ARENAS_KEPT = 12  # The log has at most 32 MiB in flight.


class Committed(Message, frozen=True):
    """`log.Committed`, with views of the frame for the entries' data."""

    entries: list[tuple[int, int, Kind, memoryview]]


_decode = msgspec.msgpack.Decoder(Committed).decode


class Inlet(asyncio.BufferedProtocol):
    """Stands in front of `link`, which gets every frame but the large ones."""

    def __init__(self, link: Link[log.ToStore], on_large: Callable[[Link[log.ToStore], log.ToStore], None]) -> None:
        self._link, self._on_large = link, on_large
        self._arenas: list[bytearray] = []
        self._heap = WarmHeap()
        self._arena = self._free_arena(ARENA_BYTES)
        self._start = self._end = 0  # Of what has come and is not yet passed on.
        self._socket, self._poll = -1, select.poll()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = transport.get_extra_info("socket").fileno()
        self._poll.register(self._socket, select.POLLIN)
        self._link.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._link.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._arena[self._end :]

    def buffer_updated(self, nbytes: int) -> None:
        """Goes on to take all that the log has for it. The loop would take one socketful between two turns, and
        releases and reads' indexes would wait behind the rest. See journal/the-stores-socket.md."""
        self._take(nbytes)
        until = time.monotonic() + _DRAIN_S
        while self._link.open and ((is_begun := self._frame_size() > _LARGE_BYTES) or nbytes > _LARGE_BYTES):
            if time.monotonic() > until or not self._poll.poll(_REST_MS * is_begun):
                return
            try:
                nbytes = os.readv(self._socket, [self.get_buffer(0)])
            except OSError:  # The loop will find the connection closed.
                return
            if not nbytes:
                return
            self._take(nbytes)

    def _take(self, nbytes: int) -> None:
        self._end += nbytes
        while self._link.open and (size := self._frame_size()) <= self._end - self._start:
            frame = self._arena[self._start : self._start + size]
            self._start += size
            if size <= _LARGE_BYTES:
                self._link.data_received(bytes(frame))
            else:
                self._pass_on(frame[HEADER.size :])
        if self._link.open and self._start + (size := self._frame_size()) > len(self._arena):
            begun, self._arena = self._arena[self._start : self._end], self._free_arena(size)
            self._arena[: len(begun)] = begun
            self._start, self._end = 0, len(begun)

    def rest(self) -> None:
        """Give the spare memory back."""
        had_bulk = len(self._arenas) > 2
        del self._arenas[:-2]
        self._heap.rest()
        if had_bulk:  # The backup's parts and the reports' blocks have been freed too.
            heap.trim()

    def _frame_size(self) -> int:
        """Of a bad header, only that is passed on, for the link to refuse."""
        if self._end - self._start < HEADER.size:
            return HEADER.size
        version, size = HEADER.unpack_from(self._arena, self._start)
        return HEADER.size + (size if version == self._link.version.number and size <= self._link.max_bytes else 0)

    def _pass_on(self, body: memoryview) -> None:
        self._heap.keep_up()
        entries = [
            log.Entry(index, term, kind, cast(bytes, data) if kind == "data" else bytes(data))
            for index, term, kind, data in _decode(body).entries
        ]
        self._on_large(self._link, log.Committed(entries))

    def _free_arena(self, size: int) -> memoryview:
        if size > ARENA_BYTES:
            return memoryview(bytearray(size) if size < BLOCK_BYTES else mmap.mmap(-1, size, mmap.MAP_PRIVATE))
        # Every view holds a reference. Without one, there are only the list's and the argument's.
        free = [at for at in range(len(self._arenas)) if sys.getrefcount(self._arenas[at]) == 2]
        arena = self._arenas.pop(free[0]) if free else bytearray(ARENA_BYTES)
        self._arenas = [*self._arenas[1 - _ARENAS_KEPT :], arena]
        return memoryview(arena)
