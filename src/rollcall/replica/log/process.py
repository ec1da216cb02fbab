"""The log process: joins one `Node` to its disk, its peers and its store."""

import asyncio
import gc
import itertools
import os
import random
import signal
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import structlog
import uvloop

from rollcall.common.config import ServerConfig
from rollcall.common.net.directory import Directory
from rollcall.model.protocol.log import LogStatus
from rollcall.replica.log import admin, members_file
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import Adopt
from rollcall.replica.log.core.member import Diverged
from rollcall.replica.log.core.node import Node
from rollcall.replica.log.core.overrides import NoOverride, check_clock
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.frames import Damaged
from rollcall.replica.log.local import Locals
from rollcall.replica.log.marker import Marker
from rollcall.replica.log.peers import Peers
from rollcall.replica.log.storage import Storage
from rollcall.replica.log.worker import Worker

logger = structlog.get_logger()

_TICK_SECONDS = 0.02
_TICKS_PER_MEASURE = 10
_OVERRIDE_SECONDS = 30
_ANNOUNCE_AGAIN_SECONDS = 2
_UNKNOWN_REQUEST = f"{admin.OVERRIDE_REFUSED}this log does not know that request."


def _clock() -> float:
    """Leases age by it. The loop's own clock leaves out the time for which the machine was suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def run(config: ServerConfig, tuning: Tuning | None = None) -> None:
    """Serves until SIGTERM or SIGINT."""
    admin.check_place(0, len(config.peers))
    sys.setswitchinterval(0.0005)  # The disk thread needs the interpreter briefly, and every commit waits for it.
    gc.freeze()  # Or a full collection would go through every module, and hold up each commit and read meanwhile.
    with admin.locked(config.data):
        uvloop.run(_serve(config, tuning or Tuning()))


async def _serve(config: ServerConfig, tuning: Tuning) -> None:
    folder, outside = RealFolder(config.data / "log"), RealFolder(config.credentials)
    storage = Storage(folder, config.replica, len(config.peers), tuning, outside)
    while True:
        marker = Marker(config.credentials, config.replica)  # This voids it, in case the disk then fails.
        try:
            return await _Driver(config, storage, outside, marker, tuning).run()
        except (Damaged, Diverged) as error:
            storage.set_aside(str(error))


class _Driver:
    def __init__(
        self, config: ServerConfig, storage: Storage, outside: RealFolder, marker: Marker, tuning: Tuning
    ) -> None:
        self._config, self._storage, self._marker = config, storage, marker
        self._loop = asyncio.get_running_loop()
        self._node = node = Node(storage.open(), random.SystemRandom(), storage.snapshots.path_of, tuning)
        node.member.is_intact = marker.had(node.member.promises)
        while storage.notes:
            logger.warning("log storage", note=storage.notes.pop(0))
        self._ended: asyncio.Future[None] = self._loop.create_future()
        self._peers = Peers(config, self._event(node.from_peer), self._event(node.peer_lost))
        finished, stuck = self._event(node.disk_finished), self._event(node.disk_failed)
        self._worker = Worker(storage.perform, finished, stuck, self._end, storage.check)
        finished, stuck = self._event(node.member.outside.finish), self._event(node.member.outside.fail)
        self._outside_worker = Worker(partial(members_file.perform, outside), finished, stuck, self._end)
        self._locals = Locals(node, self._handle)
        self._flush_due = False
        self._followed: Configuration | None = None
        self._logged: LogStatus | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            self._loop.add_signal_handler(number, self._end, None)
        store_address, admin_address = self._fresh_socket("log.sock"), self._fresh_socket("admin.sock")
        listening = socket.create_server(store_address, family=socket.AF_UNIX)
        listening.setblocking(False)
        server = await asyncio.start_unix_server(self._serve_admin, admin_address)
        for address in (store_address, admin_address):
            os.chmod(address, 0o600)
        self._spawn(self._locals.serve(listening))
        self._spawn(self._peers.run())
        self._spawn(self._keep_ticking())
        try:
            await self._ended
        except Exception:  # After a failed sync, the disk may lack what can still be read from it.
            self._marker.keep(b"")
            raise
        finally:
            server.close()
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            self._worker.stop(finish=not self._ended.cancelled() and not self._ended.exception())
            self._outside_worker.stop()

    def _fresh_socket(self, name: str) -> str:
        (self._config.data / name).unlink(missing_ok=True)
        return admin.socket_address(self._config.data, name)

    def _end(self, error: BaseException | None) -> None:
        if self._ended.done():
            return
        if error:
            self._ended.set_exception(error)
        else:
            self._ended.set_result(None)

    def _spawn(self, work: Any) -> None:
        def done(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and task.exception():
                self._end(task.exception())

        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(done)

    def _event(self, handler: Callable[..., None]) -> Callable[..., None]:
        return partial(self._handle, handler)

    def _handle(self, handler: Callable[..., None], *arguments: Any) -> None:
        """Everything that arrives in one turn of the loop shares one flush: that is the group commit."""
        if not self._flush_due:
            self._flush_due = True
            self._node.member.clock = _clock()  # After a stall, a read may come before the next tick.
            self._loop.call_soon(self._guarded, self._flush)
        self._guarded(handler, *arguments)

    def _guarded(self, handler: Callable[..., None], *arguments: Any) -> None:
        if self._ended.done():
            return
        try:
            handler(*arguments)
        except Exception as error:  # The loop would only log it, and go on with a half-changed node.
            self._end(error)

    def _flush(self) -> None:
        self._flush_due = False
        ready = self._node.ready()
        self._marker.keep(ready.promises)
        if (configuration := self._node.member.configuration) is not self._followed:
            self._follow(configuration)
        if ready.jobs:
            self._worker.submit(ready.jobs)
        if ready.outside_jobs:
            self._outside_worker.submit(ready.outside_jobs)
        for envelope in ready.to_peers:
            self._peers.send(envelope)
        self._locals.send(ready)
        for adoption in ready.adoptions:
            self._spawn(self._adopt(adoption))

    def _follow(self, configuration: Configuration) -> None:
        self._followed = configuration
        self._peers.follow(configuration)
        if configuration.number:
            voters, outgoing = sorted(configuration.voters), sorted(configuration.outgoing)
            logger.info("members", replicas=configuration.numbers, voters=voters, outgoing=outgoing)
            self._spawn(self._announce(configuration))

    async def _announce(self, configuration: Configuration) -> None:
        """The API and the front read only the files, so it goes on until it finds them all there."""
        documents, credentials = list(configuration.announcements()), self._config.credentials
        while await asyncio.to_thread(lambda: Directory(credentials).learn(documents, checked=True)):
            await asyncio.sleep(_ANNOUNCE_AGAIN_SECONDS)
            if configuration is not self._followed:
                return

    async def _keep_ticking(self) -> None:
        ticks = itertools.count()
        while True:
            member = self._node.member
            member.unix_time = time.time()
            member.refusals, member.hours_ahead = self._peers.refusals, self._peers.hours_ahead
            self._handle(self._node.tick, _clock())
            if next(ticks) % _TICKS_PER_MEASURE == 0:
                self._node.raft.spread.round_trips |= self._peers.round_trips()
            if (status := self._node.status()) != self._logged:
                self._logged = status
                others = {"silent": status.presence.silent, "awaits": status.waiting_for}
                logger.info("log", role=status.role, term=status.term, leader=status.leader, **others)
            await asyncio.sleep(_TICK_SECONDS)

    async def _adopt(self, adoption: Adopt) -> None:
        try:
            snapshot = await asyncio.to_thread(self._storage.snapshots.adopt, adoption)
        except (OSError, Damaged) as error:
            logger.warning("cannot take over a snapshot; the log stays as it is", path=adoption.path, error=str(error))
        else:
            self._handle(self._node.adopted, snapshot)

    async def _serve_admin(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        request = await reader.readline()
        known = request in (admin.OVERRIDE_REQUEST, admin.KEEP_REQUEST)
        writer.write((await self._override(request == admin.KEEP_REQUEST) if known else _UNKNOWN_REQUEST).encode())
        writer.close()

    async def _override(self, keep_own: bool) -> str:
        try:
            check_clock(time.time())
            plan = self._node.override(keep_own)
        except NoOverride as refusal:
            return f"{admin.OVERRIDE_REFUSED}{refusal}."
        logger.warning("an operator overrode the quorum rule; acknowledged writes may be lost", plan=plan)
        deadline = self._loop.time() + _OVERRIDE_SECONDS
        while not (status := self._node.status()).serving:
            if self._loop.time() > deadline:
                return f"The override is in force, but this replica still waits for {status.waiting_for}."
            await asyncio.sleep(_TICK_SECONDS)
        return f"{admin.OVERRIDE_DONE}{plan} Replica {status.leader} leads term {status.term}."
