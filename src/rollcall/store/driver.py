"""Runs the store's state machine on an event loop: its link to the log, its gateways, its clock and its snapshots."""

import asyncio
import io
import os
import random
import secrets
import shutil
import time
from collections import deque
from collections.abc import Callable
from typing import Any, BinaryIO

import structlog

from rollcall.config import ServerConfig
from rollcall.core.ledger import snapshot
from rollcall.core.store.node import Node
from rollcall.log import heap, revoked
from rollcall.log.admin import socket_address
from rollcall.model.errors import BadInput, Unavailable
from rollcall.net import tls
from rollcall.net.link import Link
from rollcall.net.listener import Listener
from rollcall.protocol import gateway, log
from rollcall.store import child
from rollcall.store.loader import Loader

logger = structlog.get_logger()

TICK_S = 0.02
TURN_S = 0.02
CHORES_EVERY_S = 0.25
SNAPSHOT_BYTES = 32 << 20  # Of log since the last snapshot.
SNAPSHOT_CALM_S = 3.0  # A snapshot waits this long after the last bulk of reports, so it stays out of a storm.
SYNC_BYTES = 4 << 20
MAX_BACKLOG_BYTES = 256 << 20  # Unsent to one gateway, or to the log.


class _SyncedAsWritten(io.FileIO):
    """The log's syncs wait behind any other on the same disk, so a snapshot must not be left for one long sync."""

    def write(self, data: Any, /) -> int:
        written = super().write(memoryview(data)[:SYNC_BYTES])
        os.fdatasync(self.fileno())
        return written


class Driver:
    def __init__(self, config: ServerConfig) -> None:
        self.node = Node(config.replica, len(config.peers), random.Random())
        self.loop = asyncio.get_running_loop()
        self.stopped: asyncio.Future[str] = self.loop.create_future()
        self._config = config
        self._scratch = config.data / "scratch"
        self._log: Link[log.ToStore] = Link(log.ToStore, 1 << 30, self._from_log, on_close=self._log_closed)
        self._gateways: dict[int, Link[gateway.FromGateway]] = {}
        self._inbox: deque[log.ToStore] = deque()
        self._loader = Loader()
        self._scheduled = False
        self._chores_at = self._busy_at = self._applied_at = time.monotonic()
        self._bytes_seen = self._revoked_told = 0
        self._turn: asyncio.Task[None] | None = None
        self._snapshot: asyncio.Task[None] | None = None

    async def start(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)
        while not self._log.open:
            try:
                await self.loop.create_unix_connection(lambda: self._log, socket_address(self._config.data))
            except OSError:
                await asyncio.sleep(0.02)
        self._log.send(log.Subscribe(0))
        Listener(self._config.listen_store, tls.context(self._config.credentials, server=True), self._accept).open()
        self._guarded(self._tick)

    def soon(self) -> None:
        """Advance the state machine once everything that has arrived is in."""
        if self._scheduled:
            return
        self._scheduled = True
        if self.node.world.state.lobby:
            self._turn = self.loop.create_task(self._advance_after_reads())
        else:
            self.loop.call_soon(self._guarded, self._advance)

    async def _advance_after_reads(self) -> None:
        """This turn may merge a lot, and the loop sends nothing until the end of the pass that wrote it."""
        await asyncio.sleep(0)  # The reads that came during the last merge begin.
        if self.node.reads_waiting:
            self._guarded(self._respond)
            await asyncio.sleep(0)  # Those that were confirmed write their answers.
            await asyncio.sleep(0)
        self._guarded(self._advance)

    def fail(self, why: str) -> None:
        """The ledger is only a function of the log, so the cure for any doubt is to start again from the log."""
        if not self.stopped.done():
            self.stopped.set_result(why)

    def _guarded(self, step: Callable[..., None], *arguments: Any) -> None:
        """The loop would only log an error, and go on with a half-changed ledger."""
        if self.stopped.done():
            return
        try:
            step(*arguments)
        except Exception:
            logger.exception("the ledger failed", index=self.node.world.state.index)
            self.node.world.spoiled = True
        if self.node.world.spoiled:
            self.fail("an entry or snapshot could not be applied")
            self._log.close()

    def _advance(self) -> None:
        self._scheduled = False
        node = self.node
        if node.world.spoiled:
            return
        self._take_in(until=time.monotonic() + TURN_S)
        self._loader.top_up(node.world)
        self._respond()
        if self._inbox:
            self.soon()  # Only now, so that the reads that were just confirmed are answered first.
        elif node.world.state.lobby:
            node.world.catch_up()  # The next lot is on its way. A store that lags merges several at once, and gains.

    def _respond(self) -> None:
        node = self.node
        if node.world.spoiled:
            return
        for host in node.world.effects.barred:
            logger.warning("refused an agent whose certificate is revoked", host=host)
        node.advance(time.monotonic(), time.time())
        to_log, to_gateways, node.to_log, node.to_gateways = node.to_log, node.to_gateways, [], []
        swamped = self._log.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES
        for message in to_log:
            if not (swamped and isinstance(message, log.Propose) and not message.urgent):
                self._log.send(message)
        for number, feed in to_gateways:
            if link := self._gateways.get(number):
                link.send(feed)
                if link.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES:
                    link.close("it does not read its feed")

    def _from_log(self, link: Link[log.ToStore], message: log.ToStore) -> None:
        if isinstance(message, log.IndexIs):  # It names an index, so it need not wait for the entries before it.
            self._guarded(self.node.on_log, message)
        elif isinstance(message, log.Committed) and len(message.entries) > 1:
            self._inbox += (log.Committed([entry]) for entry in message.entries)
        else:
            self._inbox.append(message)
        self.soon()

    def _take_in(self, until: float) -> None:
        """Stops in time to pass on renewals and feeds, or a busy store would cost its gateways their leases."""
        while self._inbox and time.monotonic() < until:
            if isinstance(message := self._inbox.popleft(), log.Restore):
                with open(message.path, "rb") as file:
                    self.node.restore(snapshot.read(file))
            else:
                self.node.on_log(message)
            self._applied_at = time.monotonic()

    def _log_closed(self, link: Link[log.ToStore]) -> None:
        self.fail(link.error or "its log process has gone")

    def _accept(self) -> Link[gateway.FromGateway]:
        return Link(gateway.FromGateway, gateway.MAX_FRAME_BYTES, self._from_gateway, self._opened, self._closed)

    def _opened(self, link: Link[gateway.FromGateway]) -> None:
        if self._admits(link):
            self._gateways[id(link)] = link

    def _admits(self, link: Link[gateway.FromGateway]) -> bool:
        peer = tls.peer(link.transport)
        if peer.role not in ("gateway", "replica") or peer.serial in self.node.world.state.revoked:
            link.close(f"the certificate of {peer.uri} is revoked, or is not a gateway's")
        return link.open

    def _closed(self, link: Link[gateway.FromGateway]) -> None:
        if link.error:
            logger.warning("closed a gateway's link", why=link.error)
        self._gateways.pop(id(link), None)
        self.node.on_gateway_closed(id(link))

    def _from_gateway(self, link: Link[gateway.FromGateway], message: gateway.FromGateway) -> None:
        if self._admits(link):
            self._guarded(self.node.on_gateway, id(link), message, time.time())
            self.soon()

    def _tick(self) -> None:
        self.loop.call_later(TICK_S, self._guarded, self._tick)
        self.soon()
        now, node = time.monotonic(), self.node
        if now > self._applied_at + TICK_S or now >= self._chores_at + CHORES_EVERY_S:  # Large lots merge faster.
            node.world.catch_up()
        if now < self._chores_at + CHORES_EVERY_S:
            return
        self._tell_revoked()
        self._chores_at = now
        if node.world.state.warm:
            node.world.cover.prepare()
        if node.applied_bytes > self._bytes_seen + (2 << 20):
            self._busy_at = now
        self._bytes_seen = node.applied_bytes
        claims = node.world.claims
        # Replicas compact at different times, so that they do not all pause together.
        if claims.notes.forgotten > (1 + self._config.replica / 4) * max(50_000, claims.rows // 20):
            claims.compact()
            heap.trim()
        size = len(claims.columns.pool)
        calm_s = SNAPSHOT_CALM_S * (1 + self._config.replica)  # In turn, so that a quorum of disks stays free.
        calm = now > self._busy_at + calm_s or node.applied_bytes > 4 * max(size, SNAPSHOT_BYTES)
        if not self._snapshot and calm and node.applied_bytes > max(SNAPSHOT_BYTES, size // 4):
            self._snapshot = self.loop.create_task(self._take_snapshot())

    def _tell_revoked(self) -> None:
        if len(serials := self.node.world.state.revoked) != self._revoked_told:
            try:
                revoked.add(self._config.data, serials)
                self._revoked_told = len(serials)
            except (OSError, BadInput) as error:
                logger.warning("cannot tell the log of revoked certificates; trying again", error=str(error))

    async def _take_snapshot(self) -> None:
        world, path = self.node.world, self._scratch / secrets.token_hex(8)
        index, self.node.applied_bytes = world.state.index, 0

        def write(_: BinaryIO) -> None:
            path.parent.mkdir(parents=True, exist_ok=True)
            with io.BufferedWriter(_SyncedAsWritten(path, "wb"), SYNC_BYTES) as file:
                snapshot.write(world, file)
                file.flush()
                os.fsync(file.fileno())

        try:
            await child.collect(write)
            self._log.send(log.Compact(index, str(path.absolute())))
        except (Unavailable, OSError):
            logger.warning("could not write a snapshot; the log keeps growing until one succeeds")
            path.unlink(missing_ok=True)
        finally:
            self._snapshot = None
