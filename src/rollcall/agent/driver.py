"""Runs one agent on an event loop. Any number can share a loop, each with its own connections, key and state."""

import asyncio
import secrets
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from math import inf
from random import Random
from typing import TypeVar

import msgspec
import structlog
from msgspec.structs import replace

from rollcall.agent import old_departures, place
from rollcall.agent.connection import Connection, Failures, Route, tls_context
from rollcall.agent.core import lookout
from rollcall.agent.core.core import REST_S, TICK_S, AgentCore
from rollcall.agent.core.effects import Act, Dial, Effect, HangUp, Judged, Look, Now, Save, Send, StopDialling
from rollcall.agent.core.fence import rehearse
from rollcall.agent.core.freshness import Freshness
from rollcall.agent.core.memory import Memory
from rollcall.agent.core.rows import count
from rollcall.agent.kernel_copy import KernelCopy
from rollcall.agent.memory import GenerationFile, NoteFiles, StateFile
from rollcall.agent.record_files import RecordFiles
from rollcall.agent.threads import Savers, Threads, attempt
from rollcall.agent.trust import Trusted
from rollcall.common.config import AgentConfig, split_address
from rollcall.common.net import tls
from rollcall.model.errors import BadInput
from rollcall.model.machine import (
    UNCERTAIN,
    ActionFailed,
    Actuator,
    Blind,
    Change,
    Collector,
    HalfDone,
    Scan,
    StillReading,
)
from rollcall.model.protocol.agent import (
    Command,
    Declined,
    FromAgent,
    Kept,
    Order,
    Ping,
    Pong,
    Prolonged,
    Reset,
    ToAgent,
)
from rollcall.model.signed import Signed

__all__ = ["Agent", "Observer", "Route", "Savers"]

log = structlog.get_logger()

T = TypeVar("T")

HEAVY_ROWS = 100_000  # The state machine takes about half a second to load this many.
_TIMER_SLACK_S = 0.002  # The loop counts in milliseconds, and a tick that came early would find nothing due.


class Observer:
    """Told what an agent does. `link` is 0 for the configured gateways, else what `add_link` returned."""

    def command(self, link: int, sender: tls.Identity, order: Order, accepted: bool, reason: str) -> None:
        """The verdict on a command. A repeat of one that is still waiting or running gets none of its own."""

    def sent(self, link: int, message: FromAgent) -> None:
        """Before the route sees it."""

    def received(self, link: int, message: ToAgent) -> None:
        """After the route has delivered it."""

    def lost(self, link: int, reason: str) -> None:
        """The link's connection has ended."""


def _now() -> Now:
    # Unlike the monotonic clock, this one runs while the machine is suspended, so a lease cannot outlive a sleep.
    return Now(time.clock_gettime(time.CLOCK_BOOTTIME), time.time())


class Agent:
    def __init__(
        self,
        config: AgentConfig,
        collector: Collector,
        actuator: Actuator,
        *,
        observer: Observer | None = None,
        route: Route | None = None,
        savers: Savers | None = None,
        kernel_copy: KernelCopy | None = None,
    ) -> None:
        _check_addresses(config.gateways)
        self._config, self._collector, self._actuator = config, collector, actuator
        self._observer = observer or Observer()
        self._first_route = route
        self._threads = Threads()
        self._savers = savers or self._threads
        self._probes = self._threads if collector.blocking else None
        self._context = tls_context(config.credentials)
        self._trusted = Trusted(config.credentials)
        self.revocations, self._directory = self._trusted.revocations, self._trusted.directory
        self._routes: dict[int, Route] = {}
        self._connections: dict[int, Connection] = {}
        self._dials: dict[int, Connection] = {}
        self._failures: Failures = {}
        self._peers: dict[int, tls.Identity] = {}
        self._troubles: dict[object, str] = {}
        self._effects: deque[Effect] = deque()
        self._performing = self._is_renewing = False
        self._deferred: list[Callable[[], None]] | None = None  # Inputs, while another thread has the state machine.
        self._ages_s: dict[int, float] = {}  # By link: of its date, when that thread took it.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = inf
        self._polled_at = -inf
        self._state = StateFile(config.state)
        self._generation, self._kernel_copy = GenerationFile(config.credentials), kernel_copy
        self._of_namesakes = kernel_copy.of_namesakes() if kernel_copy else []
        self._succession: Signed | None = None
        self._notes = NoteFiles(config.state, config.credentials)
        self._record = RecordFiles(config.state, config.credentials, *([kernel_copy.folder] if kernel_copy else []))
        self._inherited: list[Change] = []  # From an agent of 0.4.0, until a store has saved them.
        self._disk = threading.Lock()
        self._killed = asyncio.Event()

    def start(self) -> None:
        config = self._config
        self._loop = asyncio.get_running_loop()
        memory = self._state.read()
        self._inherited = old_departures.read(config.state)
        self._core = AgentCore(config.host, secrets.token_hex(16), memory, self._trusted.key, Random(), _now())
        self._core.place = str(place.find(config.credentials))
        self._core.keyed_at = (config.credentials / "key.pem").stat().st_ctime_ns
        copied_from, lasts_from = (
            (self._kernel_copy.begun_at, self._kernel_copy.lasts_from) if self._kernel_copy else (0.0, 0.0)
        )
        since = max(tls.enrolled_at(config.credentials), lasts_from)
        self._core.fence.freshness = Freshness(place.kernel(), since, copied_from)
        self._core.fence.trust(self._trusted.key, self._trusted.ended)
        self._note_succession()
        self._core.fence.later_keys = self._trusted.later_keys(self._succession)
        self._core.fence.recall(self._generation.read())
        self._core.fence.recall_from_kernel(self._kernel_copy.read() if self._kernel_copy else None)
        for signed in self._of_namesakes:
            self._core.fence.recall_from_kernel(signed)
        self._core.fence.recall_notes(self._notes.read())
        self._core.pending.recover(self._record.recover())
        self._set_deadline()
        if self._threads in (self._savers, self._probes):
            self._threads.keep_spare()
        rehearse()
        self._core.lines[self.add_link(self._gateways(), self._first_route)].former = self._former_gateways()
        self._routes[lookout.LINK] = self._routes[0]

    def _gateways(self) -> list[str]:
        return self._directory.follow(self._config.gateways, "agents")

    def _former_gateways(self) -> list[str]:
        return self._directory.former(self._config.gateways, "agents")

    def learn(self, documents: list[Signed]) -> None:
        ended = self._trusted.ended
        self._trusted.follow(documents)
        self.revocations.learn(documents)
        if self._trusted.ended != ended:
            log.warning("the signing key was replaced", host=self._config.host)
            self._note_succession()
            self._change_key()

    def _note_succession(self) -> None:
        """A store whose files went back needs the root's word to believe a generation of a later key."""
        own = self._trusted.succession
        self._succession = self._kernel_copy.latest_succession(own) if self._kernel_copy else own

    def _change_key(self) -> None:
        if not self._defers(self._change_key):
            self._core.key_replaced(self._trusted.key, self._trusted.ended, _now())
            self._perform()

    def on_documents(self, connection: Connection, documents: list[Signed]) -> None:
        """An agent whose gateways have machines of their own has no use for the replicas' addresses."""
        if connection.link == lookout.LINK or self._defers(partial(self.on_documents, connection, documents)):
            return
        if connection.peer.role == "replica" and self._directory.learn(documents) and (line := self._core.lines.get(0)):
            line.follow(self._gateways(), self._former_gateways())

    def on_prolonged(self, connection: Connection, prolonged: Prolonged) -> None:
        def keep() -> ssl.SSLContext:
            from rollcall.common.net import prolonging  # Large, and needed once in four years.

            with self._disk:
                if not self._killed.is_set():
                    prolonging.keep(self._config.credentials, prolonged.certificate, prolonged.issuer)
            return tls_context(self._config.credentials)

        def kept(result: ssl.SSLContext | Exception) -> None:
            self._is_renewing = False
            if isinstance(result, Exception):
                log.error("cannot keep a renewed certificate", host=self._config.host, error=str(result))
            else:
                self._context = result
                connection.send(Kept())

        if not self._is_renewing:
            self._is_renewing = True
            self._run(keep, kept, on=self._savers)

    def add_link(self, addresses: list[str], route: Route | None = None) -> int:
        _check_addresses(addresses)
        link = self._core.add_link(addresses, _now())
        self._routes[link] = route or Route()
        self._perform()
        return link

    def remove_link(self, link: int) -> None:
        self._core.remove_link(link, _now())
        self._perform()
        self._routes.pop(link, None)

    def kill(self) -> None:
        """Stop as a crash would: nothing more is sent, saved or done."""
        with self._disk:  # A write under way must not land on top of a successor's.
            self._killed.set()
        self._threads.drop_spare()
        if self._kernel_copy:
            self._kernel_copy.leave()
        if self._timer:
            self._timer.cancel()
        for connections in (self._connections, self._dials):
            while connections:
                connections.popitem()[1].close()

    async def wait(self) -> None:
        await self._killed.wait()

    @property
    def connected(self) -> bool:
        return 0 in self._connections and self._core.lines[0].spoke

    def on_open(self, connection: Connection) -> None:
        if self._defers(partial(self.on_open, connection), connection):
            return
        self._hang_up(connection.link, "the gateway is silent")
        self._connections[connection.link] = self._dials.pop(connection.link)
        self._peers[connection.link] = connection.peer
        self._core.connected(connection.link, connection.peer.uri, _now(), connection.address)
        self._perform()

    def on_message(self, connection: Connection, message: ToAgent) -> None:
        if self._deferred is not None:
            self._defers(partial(self.on_message, connection, message), connection)
            if isinstance(message, Ping):
                as_of = message.sent and message.sent - self._ages_s.get(connection.link, inf)
                self._observer.sent(connection.link, pong := Pong(_now().steady, as_of))
                connection.send(pong)
            return
        self._observer.received(connection.link, message)
        if self._troubles and self._troubles.pop(connection.link, ""):
            log.info("connected", host=self._config.host, gateway=connection.address)
        if isinstance(message, Ping) and self._rests(connection, message):
            return
        if isinstance(message, Reset) and message.error:
            log.error("the gateway turned this agent away", host=self._config.host, reason=message.error)
        if self._connections.get(connection.link) is connection:
            if isinstance(message, Command):
                self._hear_namesakes()
            self._core.received(connection.link, message, _now())
            # It is awake anyway, and waking up is most of what an idle agent does. Another link's ping will not do: a
            # starved agent would call its own gateway silent without having looked at that socket.
            if isinstance(message, Ping) and connection.link == 0:
                self._tick()
            else:
                self._perform()

    def _hear_namesakes(self) -> bool:
        """Whether one has obeyed a later store since this agent last looked."""
        if not self._kernel_copy or (told := self._kernel_copy.of_namesakes()) == self._of_namesakes:
            return False
        self._of_namesakes = told
        return sum(self._core.namesake_obeyed(each, _now()) for each in told) > 0

    def _rests(self, connection: Connection, ping: Ping) -> bool:
        """All that an idle agent does. It wakes to cold caches, so each line that it runs is slow."""
        if self._poll(_now()):  # First, so that the answer's date is the latest.
            self._perform()
        now = _now()
        if self._connections.get(connection.link) is not connection or not self._core.rest(connection.link, ping, now):
            return False
        self._observer.sent(connection.link, pong := self._core.pong(connection.link, now))
        connection.send(pong)
        if self._timer:
            self._timer.cancel()
        self._timer_at, self._timer = now.steady + REST_S, self._loop.call_later(REST_S + _TIMER_SLACK_S, self._tick)
        return True

    def on_part(self, connection: Connection) -> None:
        if self._deferred is None:
            self._core.receiving(connection.link, _now())
            self._perform()

    def on_close(self, connection: Connection, reason: str, stalled: bool) -> None:
        if self._defers(partial(self.on_close, connection, reason, stalled), connection):
            return
        if self._dials.get(connection.link) is connection:
            del self._dials[connection.link]
            if connection.link not in self._connections:
                self._log_outage(connection, reason)
            self._core.dial_failed(connection.link, _now(), stalled=stalled)
        else:
            self._hang_up(connection.link, reason)
            self._core.disconnected(connection.link, _now())
        self._perform()

    def _defers(self, call: Callable[[], None], connection: Connection | None = None) -> bool:
        def if_still_open() -> None:
            if not connection or connection in (*self._connections.values(), *self._dials.values()):
                call()

        if self._deferred is not None:
            self._deferred.append(if_still_open)
        return self._deferred is not None

    def _tick(self) -> None:
        if self._defers(self._tick):
            return
        if self._timer:
            self._timer.cancel()
        self._timer, self._timer_at = None, inf
        now = _now()
        self._core.tick(now)
        self._poll(now)
        self._perform()

    def _poll(self, now: Now) -> bool:
        if now.steady - self._polled_at < TICK_S / 4:
            return False
        self._polled_at = now.steady
        try:
            stale = self._collector.stale()
        except Exception:  # Whatever is wrong with the collector, the scan will say.
            stale = True
        if stale:
            self._core.machine_changed(now)
        else:
            self._core.machine_unchanged(getattr(self._collector, "unnoticed_s", 0.0), now)
        return stale

    def _perform(self) -> None:
        """An effect may feed the state machine at once, so effects queue here to keep their order."""
        if self._deferred is not None:
            return
        self._effects += self._core.take_effects()
        if self._inherited and self._core.acknowledged >= len(self._inherited):
            self._inherited = []
            self._savers.run(self._loop, (self._config.state / old_departures.FILE).unlink, lambda _: None)
        if self._performing:
            return
        self._performing = True
        try:
            while self._effects and not self._killed.is_set():
                self._perform_one(self._effects.popleft())
        finally:
            self._performing = False
            self._set_timer()

    def _set_timer(self) -> None:
        if (wake_at := self._core.wake_at) < self._timer_at and not self._killed.is_set():
            if self._timer:
                self._timer.cancel()
            self._timer_at = wake_at
            self._timer = self._loop.call_later(max(wake_at - _now().steady, 0) + _TIMER_SLACK_S, self._tick)

    def _perform_one(self, effect: Effect) -> None:
        match effect:
            case Send(link, message):
                self._send(link, message)
            case Look(rereads):
                if rereads and (reread := getattr(self._collector, "reread", None)):
                    reread()
                self._run(self._collector.scan, self._scanned, on=self._probes)
            case Act() if self._hear_namesakes():
                self._core.called_off("older-generation", _now())
                self._perform()
            case Act(action, rows):
                self._run(partial(self._actuator.act, action, rows), self._acted, on=self._probes)
            case Save(memory, creating):
                self._run(partial(self._write, memory, creating), self._saved, on=self._savers)
            case Judged(link, order, accepted, reason):
                self._judged(link, order, accepted, reason)
            case Dial(link):
                self._dials[link] = Connection(effect, self._failures, self._context, self._routes[link], self)
            case StopDialling(link):
                self._dials.pop(link).close()
            case HangUp(link, reason):
                self._hang_up(link, reason)

    def _hang_up(self, link: int, reason: str) -> None:
        if connection := self._connections.pop(link, None):
            self._log_outage(connection, reason)
            self._observer.lost(link, reason)
            connection.close()

    def _send(self, link: int, message: FromAgent) -> None:
        if connection := self._connections.get(link):
            if isinstance(message, Declined):
                log.warning("declined a store", host=self._config.host, gateway=connection.address, code=message.code)
                message = msgspec.structs.replace(message, succession=self._succession)
            self._observer.sent(link, message)
            connection.send(message)

    def _judged(self, link: int, order: Order, accepted: bool, reason: str) -> None:
        sender = self._peers[link]
        (log.info if accepted else log.warning)(
            "accepted a command" if accepted else "refused a command",
            host=self._config.host,
            sender=sender.uri,
            action=order.action,
            resource=order.resource[:200],
            reason=reason,
        )
        self._observer.command(link, sender, order, accepted, reason)

    def _run(self, work: Callable[[], T], then: Callable[[T | Exception], None], on: Threads | Savers | None) -> None:
        def finish(result: T | Exception) -> None:
            if not (self._killed.is_set() or self._defers(partial(finish, result))):
                then(result)
                self._perform()

        if on:
            on.run(self._loop, work, finish)
        else:
            finish(attempt(work))

    def _set_deadline(self) -> None:
        """A collector whose scans are known to be slow, such as that of a large storage pool, may say so."""
        self._core.scan_deadline_s = max(self._core.scan_deadline_s, getattr(self._collector, "deadline_s", 0.0))

    def _scanned(self, result: Scan | Exception) -> None:
        self._set_deadline()
        if self._inherited and isinstance(result, Scan) and not self._core.inventory.version:
            result = replace(result, changes=self._inherited + result.changes)
        if isinstance(result, Exception):
            self._scan_failed(result)
        elif self._probes and count(result.whole or {}) >= HEAVY_ROWS:
            # On the loop this would take seconds, and a host that is merely busy would read as silent.
            self._deferred = []
            now = _now()
            self._ages_s = {link: now.steady - self._core.as_of(line, now) for link, line in self._core.lines.items()}
            self._probes.run(self._loop, partial(self._core.scanned, result, now), self._loaded)
            return
        else:
            self._core.scanned(result, _now())
        self._log_sight()

    def _loaded(self, failure: Exception | None) -> None:
        deferred, self._deferred = self._deferred or [], None
        if self._killed.is_set():
            return
        if failure:
            self._scan_failed(failure)
        self._log_sight()
        self._perform()
        for call in deferred:
            call()

    def _scan_failed(self, error: Exception) -> None:
        # Its next scan must be whole, and it may not know of the failure, as when no thread could be started.
        getattr(self._collector, "start_over", lambda: None)()
        reason = str(error) if isinstance(error, Blind) else repr(error)
        self._core.scan_failed(reason, _now(), goes_on=isinstance(error, StillReading))

    def _log_sight(self) -> None:
        if self._core.blind != self._troubles.get("scan", ""):
            self._troubles["scan"] = self._core.blind
            log.warning("blind" if self._core.blind else "sees again", host=self._config.host, reason=self._core.blind)

    def _acted(self, result: Exception | None) -> None:
        certain = result is None or isinstance(result, ActionFailed | HalfDone)
        error = "" if result is None else str(result) or repr(result)
        self._core.acted(_now(), UNCERTAIN * isinstance(result, TimeoutError | HalfDone) + error, certain=certain)

    def _write(self, memory: Memory, creating: str) -> None:
        with self._disk:
            if not self._killed.is_set():
                if creating and (expect := getattr(self._actuator, "expect", None)):
                    expect(creating)
                self._generation.write(memory.signed)
                if self._kernel_copy:
                    self._kernel_copy.note(memory.signed, is_fresh=memory.kernel == self._core.fence.freshness.kernel)
                self._state.write(memory)
                self._notes.write(memory.notes)
                self._record.write(memory.pending)

    def _saved(self, result: Exception | None) -> None:
        if result is not None:
            log.error("cannot save the state file", host=self._config.host, error=str(result))
        self._core.saved(_now(), "" if result is None else str(result) or repr(result))

    def _log_outage(self, connection: Connection, reason: str) -> None:
        """Once for each outage, not for each dial. A gateway tells of an expired certificate only at a later one."""
        told = self._troubles.get(connection.link)
        if told is None or ("expired" in reason and "expired" not in told):
            self._troubles[connection.link] = reason
            log.info("no gateway", host=self._config.host, gateway=connection.address, reason=reason)


def _check_addresses(addresses: list[str]) -> None:
    if not addresses:
        raise BadInput("an agent needs the address of at least one gateway")
    for address in addresses:
        split_address(address)
