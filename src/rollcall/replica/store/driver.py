"""Runs the store's state machine on an event loop: its links to the log and the front, its clock and its snapshots."""

import asyncio
import gc
import io
import os
import random
import secrets
import shutil
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, BinaryIO

import structlog

from rollcall.common import heap
from rollcall.common.config import ServerConfig
from rollcall.common.growth import Mark
from rollcall.common.net import lasting_documents
from rollcall.common.net.documents import Documents
from rollcall.common.net.link import Link
from rollcall.common.patience import Patience
from rollcall.model.errors import BadInput, Unavailable, UnknownFormat
from rollcall.model.protocol import log
from rollcall.model.signed import Signed
from rollcall.replica.control import credit
from rollcall.replica.control.credit import Credit
from rollcall.replica.control.inbox import Inbox
from rollcall.replica.control.node import Node
from rollcall.replica.decide.operator import chores
from rollcall.replica.decide.planner import is_settled
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.compaction import Compaction
from rollcall.replica.formats import snapshot
from rollcall.replica.formats.upgrade import Handover, Upgrade
from rollcall.replica.ledger import prefetch
from rollcall.replica.log import revoked
from rollcall.replica.log.admin import socket_address
from rollcall.replica.rules.world import JUDGED_KEYS, World
from rollcall.replica.store import child
from rollcall.replica.store.feeds import Feeds
from rollcall.replica.store.going_back import Kept
from rollcall.replica.store.inlet import Inlet
from rollcall.replica.store.log_watch import LogWatch
from rollcall.replica.store.pages import HugePages, provide_for
from rollcall.replica.store.reserve import Reserve
from rollcall.replica.store.restoring import Restoring
from rollcall.replica.store.steps import StepWatch, lasting
from rollcall.replica.store.waits import Wait, Waits

logger = structlog.get_logger()

TICK_S = 0.02
TURN_S = 0.01
PASSES = 3  # Of the loop, between two turns. A read takes as many to come in, and again to go out.
LONG_SLICE_S = 0.02
JUDGING_REST = 5
JUDGING_CALM_S = 1.0  # A storm whose rows have stood still for this long may not be over soon.
POLL_S = 0.001  # While an entry waits for its rows to be indexed.
CHORES_EVERY_S = 0.25
INDEXES_KEPT_S = 200  # Longer than a connection may idle, and then take over a body.
SNAPSHOT_BYTES = 32 << 20  # Of log since the last snapshot.
SNAPSHOT_CALM_S = 3.0  # A snapshot waits this long after the last bulk of reports, so it stays out of a storm.
SNAPSHOT_POOL_BYTES_PER_S = 80 << 20  # A snapshot of a ledger with so many bytes of text takes about a second.
SNAPSHOT_AGAIN_S = 15.0
PAGES_CALM_S = 2.0
SETTLING_S = 30.0  # For this long after its last bulk, a rebuild that has not settled counts as a storm.
SYNC_BYTES = 4 << 20
MAX_BACKLOG_BYTES = 256 << 20  # Unsent to the log.


def is_gathering(world: World) -> bool:
    """Whether the first reports of a generation, or the answers to its first roll call, are still coming."""
    return not (world.state.epoch.has_settled or is_settled(world))


class _SyncedAsWritten(io.FileIO):
    """The log's syncs wait behind any other on the same disk, so a snapshot must not be left for one long sync."""

    def write(self, data: Any, /) -> int:
        written = super().write(memoryview(data)[:SYNC_BYTES])
        os.fdatasync(self.fileno())
        return written


class Driver:
    def __init__(self, config: ServerConfig) -> None:
        self.node = Node(config.replica, random.Random())
        self.loop = asyncio.get_running_loop()
        self.stopped: asyncio.Future[str] = self.loop.create_future()
        self._config = config
        self._scratch = config.data / "scratch"
        self._log: Link[log.ToStore] = Link(log.ToStore, 1 << 30, self._from_log, on_close=self._log_closed)
        self._inlet = Inlet(self._log, self._from_log)
        self._feeds = Feeds(self.node, self._from_front, config.credentials)
        self._inbox, self._credit, self._waits = Inbox(), Credit(), Waits()
        self._told, self._indexing, self._giving_way = log.Applied(0), False, False
        self.steps, self._log_watch = StepWatch(), LogWatch(self.node)
        self._restoring, self._kept = Restoring(config.data), Kept(config.data)
        self.node.lacks_revocations, self._carried_at = bool(self._kept.entry), 0.0
        self._pages, self._reserve = HugePages(), Reserve()
        self._upgrade, self._converted = Upgrade(), False
        self._scheduled, self._judge_at = False, 0.0
        self._changed_index, self._changed_at = 0, 0.0
        self._chores_at = self._bulk_at = self._busy_at = time.monotonic()
        self._bytes_seen, self._signed_told = 0, Mark()
        self._patience = Patience()  # With the credentials' folder.
        self._revoked_told: tuple[Mark, object] = Mark(), None  # With the version of the file.
        self._documents: tuple[Documents, ...] = ()  # They go on trying to save those that they could not.
        self._snapshot_at = 0.0  # After a failure, not before then.
        self._indexes: deque[tuple[float, int]] = deque([(0.0, 0)])
        self._working_since: float | None = None  # When the last entry was applied, unless the store has waited since.
        self._poll: asyncio.TimerHandle | None = None
        self._snapshot: asyncio.Task[None] | None = None

    async def start(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)
        while not self._log.open:
            try:
                await self.loop.create_unix_connection(lambda: self._inlet, socket_address(self._config.data))
            except OSError:
                self._restoring.guess()
                await asyncio.sleep(0.02)
        self._log.send(log.Subscribe(0))
        await self._feeds.open(self._config.data)
        self._guarded(self._tick)

    def soon(self) -> None:
        """Advance the state machine once everything that has arrived is in."""
        if not self._scheduled:
            self._scheduled = True
            self.loop.call_soon(self._guarded, self._advance)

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
        except UnknownFormat as error:
            self.stopped.set_exception(error)
            self.node.world.spoiled = True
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
        self._waits.begin(None)
        if not self._giving_way:
            with lasting():
                self._take_in(until=time.monotonic() + TURN_S)
        self._respond()
        world = node.world
        self._waits.begin(wait := self._wait())
        if wait:
            self._working_since = None
        if self._giving_way:
            return
        if node.reads_due or world.cover.behind:
            self.soon()  # Only now, so that the reads that were just confirmed are answered first.
        elif (self._inbox.due and prefetch.is_ready(world)) or self._judges_ahead():
            self._give_way(PASSES)
        elif node.compacting and not self._inbox.due:
            if not node.compact():
                heap.trim()
            self._give_way(PASSES)
        elif (self._inbox.due or self._indexing) and not self._poll:
            self._poll = self.loop.call_later(POLL_S, self._polled)

    def _wait(self) -> Wait | None:
        """Returns what keeps the next entry from being applied, if anything."""
        if not self._inbox:
            return "log"
        if not prefetch.is_ready(self.node.world):
            return "indexing"
        return None if self._inbox.due else "release"

    def _give_way(self, passes: int) -> None:
        """Or else each of a read's own passes would wait for a whole turn."""
        self._giving_way = passes > 0
        if passes:
            self.loop.call_soon(self._give_way, passes - 1)
        else:
            self.soon()

    def _judges_ahead(self) -> bool:
        """One slice, in a pause between entries. Returns whether there is more to do now.

        What a storm brings is left until it is over, since most of that would have to be judged again. A key with
        thousands of rows may be touched by every entry, so a long slice is followed by a longer rest."""
        world, began = self.node.world, time.monotonic()
        if world.state.fleet.changed_index != self._changed_index:
            self._changed_index, self._changed_at = world.state.fleet.changed_index, began
        if began < self._judge_at:
            return False
        with lasting():
            if began < self._changed_at + JUDGING_CALM_S and is_gathering(world):
                return (
                    world.state.fleet.round > world.state.fleet.round_wanted
                    and world.state.reports_count
                    and world.judge_ahead()
                )
            if (done := world.judge(JUDGED_KEYS)) and self.node.status.role == "leader" and chores.prepare(world):
                return True
        if done and (spent := time.monotonic() - began) > LONG_SLICE_S:
            self._judge_at = began + JUDGING_REST * spent
        return not done

    def _polled(self) -> None:
        self._poll = None
        self.soon()

    def _respond(self) -> None:
        node = self.node
        if node.world.spoiled:
            return
        for host in node.world.effects.barred:
            logger.warning("refused an agent whose certificate is revoked", host=host)
        node.advance(time.monotonic(), time.time())
        to_log, node.to_log = node.to_log, []
        swamped = self._log.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES
        for message in to_log:
            shed = swamped and isinstance(message, log.Propose) and not message.urgent
            if not (shed or isinstance(message, log.Applied)):
                self._log.send(message)
        self._tell_progress()
        self._feeds.flush(node.world.state.epoch.revoked)

    def _tell_progress(self) -> None:
        world = self.node.world
        ready, self._indexing = self._credit.offer(world) if len(world.expected) == len(self._inbox) else (0, False)
        progress = log.Applied(self._upgrade.index) if self._upgrade.index else log.Applied(world.state.index, ready)
        if progress.index != self._told.index or (ready != self._told.ready and not 0 < ready <= self._inbox.released):
            self._log.send(progress)
            self._told = progress
            if progress.ready > self._inbox.released:
                self._credit.note_offer(progress.ready, time.monotonic())

    def _from_log(self, link: Link[log.ToStore], message: log.ToStore) -> None:
        self._log_watch.hear()
        if isinstance(message, log.Echo):
            return
        if isinstance(message, log.IndexIs | log.LogStatus):  # They need not wait for the entries before them.
            self._guarded(self.node.on_log, message)
        else:
            self._inbox.put(message)
            self._credit.note_release(self._inbox.released, time.monotonic())
        self._guarded(self._expect, [message])
        self.soon()

    def _expect(self, messages: Iterable[log.ToStore]) -> None:
        with lasting():  # Decoded entries hold no cycles.
            for message in messages:
                for entry in message.entries if isinstance(message, log.Committed) else ():
                    prefetch.expect(self.node.world, entry)
        prefetch.pump(self.node.world)

    def _take_in(self, until: float) -> None:
        """Stops in time to answer reads, and to pass on feeds."""
        while self._inbox.due and time.monotonic() < until:
            if self.node.world.cover.behind or not prefetch.is_ready(self.node.world):
                return
            if not self._upgrades(message := self._inbox.take()):
                if isinstance(message, log.Restore):
                    self.node.restore(self._restoring.load(message.path))
                    self._expect(self._inbox)
                else:
                    self._restoring.forget()
                    weight = credit.weight(next(iter(self.node.world.expected), None))
                    began = self._working_since or time.monotonic()
                    self.node.on_log(message)
                    self._working_since = time.monotonic()
                    self._credit.note(weight, self._working_since - began)
                    self._waits.note_applied(len(message.entries[0].data))
            decisions, spoken = self.node.world.decisions_at, self.node.world.state.operator.spoken
            if max(decisions[-1][0] if decisions else 0, next(reversed(spoken.values()), 0)) > self._indexes[-1][1]:
                self._note_index()

    def _upgrades(self, message: log.Committed | log.Restore) -> bool:
        """Whether this belongs to an upgrade, and has been dealt with."""
        was_under_way = self._upgrade.index
        if isinstance(message, log.Restore):
            taken = self._upgrade.takes_snapshot(message.path)
        else:
            handover = self._upgrade.take(message.entries[0])
            taken = handover is not None
            if handover is not None:
                self._take_over(handover)
        if self._upgrade.index and not was_under_way:
            logger.info("converting the data of an earlier version")
        return taken

    def _take_over(self, handover: Handover) -> None:
        if handover.snapshot:
            gc.unfreeze()  # The old ledger was taken for lasting, and is as large as the new one.
            gc.collect()
            heap.trim()
            self.node.restore(snapshot.read(io.BytesIO(handover.snapshot)))
            logger.info("migrated the data of an earlier version", index=self.node.world.state.index)
            self._converted = True
        if handover.entries:
            self.node.on_log(log.Committed(list(handover.entries)))

    def _advance_upgrade(self) -> None:
        node = self.node
        if self._upgrade.replays:
            node.propose(entries.Migrated(), time.time(), urgent=True)
        elif node.status.role == "leader" and node.status.serving:
            node.to_log += map(log.Propose, self._upgrade.proposals(time.monotonic()))

    def _log_closed(self, link: Link[log.ToStore]) -> None:
        self.fail(link.error or "its log process has gone")

    def _from_front(self, step: Callable[..., None], *arguments: Any) -> None:
        self._guarded(step, *arguments)
        self.soon()

    def _tick(self) -> None:
        self.loop.call_later(TICK_S, self._guarded, self._tick)
        self.soon()
        now, node = time.monotonic(), self.node
        self._reserve.keep_up(node.world.state, now)
        if node.lacks_revocations and node.status.serving and not self._upgrade.index:
            self._carry_over(now)
        if now < self._chores_at + CHORES_EVERY_S:
            return
        self._note_index()
        self._waits.keep_up(node.world.state.index, len(self._inbox), self._credit.lag_s)
        self._tell_revoked()
        self._log_watch.ask()
        self._chores_at = now
        with lasting():
            node.world.judge(0)  # Or else a whole storm's keys would be collected in one step.
        if self._upgrade.index:
            self._advance_upgrade()
            return
        if node.status.role == "leader" and node.world.state.epoch.signed and not node.world.state.epoch.secret:
            node.propose(entries.BeginReceipts(secrets.token_bytes(entries.SECRET_BYTES)), time.time(), urgent=True)
        if node.applied_bytes > self._bytes_seen + (2 << 20):
            self._bulk_at = self._busy_at = now
        elif now < self._bulk_at + SETTLING_S and is_gathering(node.world):
            self._busy_at = now
        self._bytes_seen = node.applied_bytes
        claims = node.world.claims
        # Replicas compact at different times, since it takes memory and much of the thread.
        due = claims.notes.forgotten > (1 + self._config.replica / 4) * max(50_000, claims.rows // 20)
        if due and not node.compacting:
            node.compacting = Compaction(claims)
        size = len(claims.columns.pool)
        provide_for(node.world)
        if now > self._busy_at + PAGES_CALM_S:
            claims.rest()
            self._inlet.rest()
            self._pages.keep_up(node.world)
        turn_s = min(max(size / SNAPSHOT_POOL_BYTES_PER_S, 1), SNAPSHOT_CALM_S)
        # In turn, so that a quorum of disks stays free. Until it is taken, a restart would apply the whole storm again.
        calm_s = (turn_s if node.world.state.epoch.has_settled else SNAPSHOT_CALM_S) * (1 + self._config.replica)
        calm = now > self._busy_at + calm_s or node.applied_bytes > 4 * max(size, SNAPSHOT_BYTES)
        is_free = not self._snapshot and now >= self._snapshot_at
        if is_free and (self._converted or (calm and node.applied_bytes > max(SNAPSHOT_BYTES, size // 4))):
            self._converted = False
            self._snapshot = self.loop.create_task(self._take_snapshot())

    def _carry_over(self, now: float) -> None:
        missing = self._kept.missing_from(self.node.world.state.epoch)
        self.node.lacks_revocations = bool(missing)
        if missing and now > self._carried_at + CHORES_EVERY_S:
            self._carried_at = now
            self.node.propose(missing, time.time(), urgent=True)

    def _note_index(self) -> None:
        self._indexes.append((now := time.monotonic(), self.node.world.state.index))
        while self._indexes[0][0] < now - INDEXES_KEPT_S:
            self._indexes.popleft()

    def index_by(self, moment: float) -> int:
        """An index that the log had reached by then."""
        return max(1, next((index for at, index in reversed(self._indexes) if at <= moment), 0))

    def _save_revocations(self, documents: list[Signed], mark: Mark) -> None:
        self._signed_told, self._documents = mark, lasting_documents.save(self._config.credentials, documents)

    def _tell_revoked(self) -> None:
        if (documents := self.node.world.state.epoch.revocations) and not self._signed_told.fits(documents):
            self._patience.run(lambda: self._save_revocations(list(documents), Mark(documents)))
        serials, (mark, version) = self.node.world.state.epoch.revoked, self._revoked_told
        if serials and ((now := revoked.version(self._config.data)) != version or not mark.fits(serials)):
            try:
                revoked.add(self._config.data, serials)
                self._revoked_told = Mark(serials), now
            except (OSError, BadInput) as error:
                logger.warning("cannot tell the log of revoked certificates; trying again", error=str(error))

    async def _take_snapshot(self) -> None:
        world, path = self.node.world, self._scratch / secrets.token_hex(8)
        index, covered, self.node.applied_bytes = world.state.index, self.node.applied_bytes, 0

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
            self.node.applied_bytes += covered
            self._snapshot_at = time.monotonic() + SNAPSHOT_AGAIN_S
            path.unlink(missing_ok=True)
        finally:
            self._snapshot = None
