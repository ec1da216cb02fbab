"""The front process: it ends gateways' TLS, and joins them to this replica's log and store."""

import asyncio
import gc
import sys
import time
from collections.abc import Callable
from itertools import count
from typing import Any, cast

import structlog
import uvloop

from rollcall.common.config import ServerConfig
from rollcall.common.net import tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.link import Link, frame
from rollcall.common.net.listener import Listener
from rollcall.common.net.versions import GATEWAYS
from rollcall.common.patience import Patience
from rollcall.model.protocol import gateway, log
from rollcall.model.protocol.agent import Revoking
from rollcall.model.views import Expiry
from rollcall.replica.front.core import Front
from rollcall.replica.log import revoked
from rollcall.replica.log.admin import socket_address
from rollcall.replica.log.wire import Paced

logger = structlog.get_logger()

MAX_UNSENT_BYTES = 256 << 20  # To one gateway.
REDIAL_S = 0.02
RELOAD_DIRECTORY_S = 0.1


class _Gateway(Link[gateway.FromGateway]):
    number = 0
    peer = tls.Identity("", "")
    feed: "_Feed | None" = None
    told: int | None = None  # How many of the directory's documents it has had, once it has had a renewal answered.


class _Feed(asyncio.Protocol):
    """One gateway's connection to the store. What comes back is already framed for the gateway."""

    def __init__(self, link: _Gateway) -> None:
        self._link, self._early = link, bytearray()
        self._transport: asyncio.Transport | None = None
        self.opening: asyncio.Task[None]

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._early)

    def connection_lost(self, exc: Exception | None) -> None:
        self._link.close()

    def data_received(self, data: bytes) -> None:
        if self._link.open and not self._link.transport.is_closing():
            self._link.transport.write(data)
            if self._link.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
                self._link.close("it does not read its feed")

    def send(self, message: gateway.ToStore) -> None:
        if not self._transport:
            self._early += frame(message, GATEWAYS)
        elif not self._transport.is_closing():
            self._transport.write(frame(message, GATEWAYS))

    def close(self) -> None:
        self.opening.cancel()
        if self._transport:
            self._transport.abort()


class _Driver:
    def __init__(self, config: ServerConfig) -> None:
        self._config, self._loop = config, asyncio.get_running_loop()
        self._front = Front()
        self._stopped: asyncio.Future[str] = self._loop.create_future()
        self._bulk: Link[log.ToClient] = Paced(log.ToClient, 1 << 20, lambda *_: None, on_close=self._log_closed)
        self._lane: Link[log.ToClient] = Link(log.ToClient, 1 << 20, self._from_log, on_close=self._log_closed)
        self._gateways: dict[int, _Gateway] = {}
        self._numbers = count(1)
        self._revoked: frozenset[str] = frozenset(revoked.read(config.data))  # Until the store says.

    async def run(self) -> str:
        """It listens before the log and the store are up, so that its own machine's gateways settle here."""
        listener = Listener(self._config.listen_store, tls.context(self._config.credentials, server=True), self._accept)
        listener.open()
        for link in (self._bulk, self._lane):
            await self._connect(link, "log.sock")
            link.send(log.Join())
        self._tell_directory(Directory(self._config.credentials), Patience())
        serving = self._loop.create_task(self._serve(listener))
        either: list[asyncio.Future[Any]] = [serving, self._stopped]
        (ended, *_), _ = await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        return str(ended.result())

    def _tell_directory(self, directory: Directory, patience: Patience) -> None:
        """On the links for renewals, since a feed is passed on in pieces. It needs neither a store nor a quorum."""
        self._loop.call_later(RELOAD_DIRECTORY_S, self._tell_directory, directory, patience)
        patience.run(directory.load)
        documents = directory.documents
        for link in self._gateways.values() if documents else ():
            if link.told not in (None, len(documents)) and not link.feed:
                link.told = len(documents)
                link.send(Revoking(documents))

    async def _connect(self, link: asyncio.Protocol, name: str) -> None:
        while True:
            try:
                await self._loop.create_unix_connection(lambda: link, socket_address(self._config.data, name))
                return
            except OSError:
                await asyncio.sleep(REDIAL_S)

    async def _serve(self, listener: Listener) -> None:
        """Once the store has failed, gateways are refused until it is back, so that they go elsewhere at once."""
        closed = asyncio.Event()
        while True:
            closed.clear()
            store = Link[gateway.Revoked](
                gateway.Revoked,
                gateway.MAX_FRAME_BYTES,
                self._on_revoked,
                on_close=lambda _: closed.set(),
                version=GATEWAYS,
            )
            await self._connect(store, gateway.STORE_SOCKET)
            store.send(gateway.Watch())
            listener.open()
            await closed.wait()
            listener.close()
            for link in list(self._gateways.values()):
                link.close()
            await asyncio.sleep(REDIAL_S)

    def _stop(self, why: str) -> None:
        if not self._stopped.done():
            self._stopped.set_result(why)

    def _log_closed(self, link: Link[log.ToClient]) -> None:
        self._stop(link.error or "its log process has gone")

    def _on_revoked(self, _: Link[gateway.Revoked], told: gateway.Revoked) -> None:
        self._revoked |= frozenset(told.serials)
        for link in list(self._gateways.values()):
            self._screen(link)

    def _screen(self, link: _Gateway) -> None:
        if link.peer.role not in ("gateway", "replica") or link.peer.serial in self._revoked:
            link.close(f"the certificate of {link.peer.uri} is revoked, or is not a gateway's")

    def _accept(self) -> _Gateway:
        def on_open(_: object) -> None:
            link.number, link.peer = next(self._numbers), tls.peer(link.transport)
            self._gateways[link.number] = link
            self._screen(link)

        def on_message(_: object, message: gateway.FromGateway) -> None:
            if isinstance(message, gateway.Expiring):
                message.certificates.append(Expiry(role="gateway", name=link.peer.name, at=link.expires_at))
            self._step(self._front.on_gateway, link.number, message)

        def on_close(_: object) -> None:
            if link.error:
                logger.warning("closed a gateway's link", why=link.error)
            if link.feed:
                link.feed.close()
            self._gateways.pop(link.number, None)
            self._front.on_gateway_closed(link.number)

        link = _Gateway(gateway.FromGateway, gateway.MAX_FRAME_BYTES, on_message, on_open, on_close, GATEWAYS)
        return link

    def _from_log(self, _: Link[log.ToClient], message: log.ToClient) -> None:
        self._step(self._front.on_log, message)

    def _step(self, handler: Callable[..., None], *arguments: object) -> None:
        front = self._front
        handler(*arguments, time.time())
        for renewal in _taken(front.to_leader):
            self._lane.send(renewal)
        for proposal in _taken(front.to_log):
            self._bulk.send(proposal)
        for number, answer in _taken(front.to_gateways):
            link = self._gateways[number]
            link.send(answer)
            link.told = link.told or 0
        for number, request in _taken(front.to_store):
            self._feed_of(self._gateways[number]).send(request)

    def _feed_of(self, link: _Gateway) -> _Feed:
        if not link.feed:
            link.feed = _Feed(link)
            link.feed.opening = self._loop.create_task(self._connect(link.feed, gateway.STORE_SOCKET))
        return link.feed


def _taken(items: list[Any]) -> list[Any]:
    taken = items.copy()
    items.clear()
    return taken


async def _main(config: ServerConfig) -> str:
    return await _Driver(config).run()


def run(config: ServerConfig) -> None:
    gc.freeze()
    logger.error("the front stops, to start again", why=uvloop.run(_main(config)))
    sys.exit(1)
