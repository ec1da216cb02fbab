"""The connections of the store and of this replica's other processes."""

import asyncio
import itertools
import socket
from collections.abc import Callable

import structlog

from rollcall.model.protocol.log import Echo, FromStore, Join, Propose, Subscribe
from rollcall.replica.log.core.messages import Ref
from rollcall.replica.log.core.node import STORE, Node, Ready
from rollcall.replica.log.line import Line

logger = structlog.get_logger()

_RETRY_SECONDS = 0.2


class Locals:
    def __init__(self, node: Node, handle: Callable[..., None]) -> None:
        self._node, self._handle = node, handle
        self._links: dict[int, Line] = {}
        self._numbers: dict[Line, int] = {}
        self._joins = itertools.count(STORE + 1)
        self._lines: set[Line] = set()

    async def serve(self, listening: socket.socket) -> None:
        try:
            while True:
                try:
                    plain, _ = await asyncio.get_running_loop().sock_accept(listening)
                except OSError as error:
                    logger.warning("cannot accept a local link", error=str(error))
                    await asyncio.sleep(_RETRY_SECONDS)
                else:
                    self._lines.add(Line(plain, self._on_message, self._on_close))
        finally:
            listening.close()
            for line in list(self._lines):
                line.close()

    def send(self, ready: Ready) -> None:
        for client, message in ready.to_clients:
            self._links[client].send(message)
        for news in ready.to_store:
            self._links[STORE].send(news)
        for link in self._numbers:
            link.flush()

    def _on_message(self, link: Line, message: FromStore, ref: Ref | None) -> None:
        if link not in self._numbers and isinstance(message, Subscribe | Join):
            number = STORE if isinstance(message, Subscribe) else next(self._joins)
            if earlier := self._links.get(number):
                del self._numbers[earlier]
                earlier.close()
            self._links[number], self._numbers[link] = link, number
        if (client := self._numbers.get(link)) is None:
            return  # A request that overtook the greeting is dropped, and will be repeated.
        if isinstance(message, Echo):
            link.send(message)
            link.flush()
        elif isinstance(message, Propose):
            self._handle(self._node.propose, client, message, ref)
        elif client == STORE:
            self._handle(self._node.from_store, message)
        else:
            self._handle(self._node.from_client, client, message)

    def _on_close(self, link: Line) -> None:
        self._lines.discard(link)
        if link.error:
            logger.warning("dropped a local link", problem=link.error)
        if (client := self._numbers.pop(link, None)) is None:
            return
        del self._links[client]
        if client == STORE:
            self._handle(self._node.store_lost)
        else:
            self._handle(self._node.client_lost, client)
