"""Runs one gateway on an event loop."""

import asyncio
import ssl
import time
from collections.abc import Callable
from itertools import count
from random import Random

import structlog

from rollcall.config import GatewayConfig, split_address
from rollcall.core.gateway.core import TICK_S, GatewayCore
from rollcall.core.gateway.effects import Accept, DialStore, Drop, Effect, Knock, Limit, ProbeStore, Submit, Tell
from rollcall.model.errors import BadInput
from rollcall.net import tls
from rollcall.net.link import Link, frame
from rollcall.net.listener import Listener
from rollcall.protocol.agent import SLOT_BYTES, FromAgent, Reset
from rollcall.protocol.gateway import MAX_FRAME_BYTES, ToGateway

PROBE_TIMEOUT_S = 1.0
MAX_UNSENT_BYTES = 256 << 20  # To all agents together. Beyond it, those with the most unread are dropped.
MAX_UNSENT_TO_STORE_BYTES = 2 * MAX_FRAME_BYTES

log = structlog.get_logger()


def _now() -> float:
    # Unlike the monotonic clock, this one runs while the machine is suspended, so a lease cannot outlive a sleep.
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class _AgentLink(Link[FromAgent]):
    peer = 0


class Gateway:
    def __init__(self, config: GatewayConfig) -> None:
        if not config.stores:
            raise BadInput("a gateway needs the address of at least one store")
        for address in config.stores:
            split_address(address)
        self._config = config
        self._server_context = tls.context(config.credentials, server=True)
        self._client_context = tls.context(config.credentials, server=False)
        self._numbers = count(1)
        self._agents: dict[int, _AgentLink] = {}
        self._backed_up: set[int] = set()
        self._store: Link[ToGateway] | None = None
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._knocks: set[asyncio.Task[None]] = set()  # They overlap, or a slow link would never answer one.
        self._turn_due = False
        self._attached = False
        self._stopped = asyncio.Event()
        self._failure: Exception | None = None

    def start(self) -> None:
        """Returns once it listens."""
        self._loop = asyncio.get_running_loop()
        try:
            self._listener = Listener(self._config.listen_agents, self._server_context, self._new_agent)
            self._listener.open()
        except OSError as error:
            raise BadInput(f"cannot listen on {self._config.listen_agents}: {error}") from error
        self.core = GatewayCore(self._config.stores, Random(), _now())
        self._tick()

    def stop(self) -> None:
        self._stopped.set()
        self._timer.cancel()
        self._listener.close()
        self._leave_store()
        for task in (*self._tasks.values(), *self._knocks):
            task.cancel()
        while self._agents:
            self._agents.popitem()[1].close()

    async def wait(self) -> None:
        """Until it is stopped. A gateway that hits a bug stops and raises it: its supervisor starts a sound one."""
        await self._stopped.wait()
        if self._failure:
            raise self._failure

    def _input(self, step: Callable[..., None], *arguments: object) -> None:
        """Effects wait for the next turn of the loop, so that each socket is written once for all that has arrived."""
        if self._stopped.is_set():
            return
        try:
            step(*arguments)
        except Exception as error:
            self._failure = error
            self.stop()
        if not self._turn_due:
            self._turn_due = True
            self._loop.call_soon(self._turn)

    def _tick(self) -> None:
        self._timer = self._loop.call_later(TICK_S, self._tick)
        self._input(self.core.tick, _now())

    def _turn(self) -> None:
        self._input(self._work)
        self._turn_due = False
        if self.core.has_work:
            self._input(lambda: None)

    def _work(self) -> None:
        self.core.work(_now())
        while effects := self.core.take_effects():
            frames: dict[int, bytearray] = {}
            for effect in effects:
                if not isinstance(effect, Tell):
                    self._perform(effect)
                    continue
                frames.setdefault(effect.peer, bytearray()).extend(frame(effect.message))
                if isinstance(effect.message, Reset) and effect.message.error:
                    log.warning("turned an agent away", host=self._name(effect.peer), reason=effect.message.error)
            for peer, data in frames.items():
                self._write(peer, data)
            self._shed_slow_readers()

    def _perform(self, effect: Effect) -> None:
        match effect:
            case Submit(message) if self._store:
                self._store.send(message)
                if self._store.open and self._store.transport.get_write_buffer_size() > MAX_UNSENT_TO_STORE_BYTES:
                    self._store.close("the store does not read")
            case Limit(peer, max_bytes) if peer in self._agents:
                self._agents[peer].max_bytes = max_bytes
            case Drop(peer, reason) if peer in self._agents:
                if reason:
                    log.warning("dropped an agent", host=self._name(peer), reason=reason)
                self._agents.pop(peer).close()
            case Accept(True):
                self._listener.open()
            case Accept(False):
                log.warning("no lease: dropping agents, and refusing new ones until a store answers")
                self._listener.close()
            case DialStore(address, reason):
                if self._attached:
                    log.info("changing store", store=address, reason=reason)
                self._leave_store()
                self._attached = False
                self._spawn("dial", self._loop.create_task(self._dial(address)))
            case ProbeStore(address):
                self._spawn("probe", self._loop.create_task(self._probe(address)))
            case Knock(address):
                self._knocks.add(knock := self._loop.create_task(self._knock(address)))
                knock.add_done_callback(self._knocks.remove)

    def _write(self, peer: int, data: bytearray) -> None:
        link = self._agents.get(peer)
        if link and link.open and not link.transport.is_closing():
            link.transport.write(data)
            if len(data) > SLOT_BYTES or link.transport.get_write_buffer_size():
                self._backed_up.add(peer)

    def _shed_slow_readers(self) -> None:
        links = [link for peer in self._backed_up if (link := self._agents.get(peer)) and link.open]
        unsent = {link.peer: size for link in links if (size := link.transport.get_write_buffer_size())}
        self._backed_up = set(unsent)
        while sum(unsent.values()) > MAX_UNSENT_BYTES:
            worst = max(unsent, key=unsent.__getitem__)
            del unsent[worst]
            self._agents[worst].close("it does not read what it is sent")

    def _name(self, peer: int) -> str:
        link = self._agents.get(peer)
        return tls.peer(link.transport).name if link and link.open else ""

    def _new_agent(self) -> _AgentLink:
        peer = next(self._numbers)

        def on_open(_: Link[FromAgent]) -> None:
            self._agents[peer] = link
            self._input(self.core.agent_connected, peer, *tls.peer(link.transport), _now())

        def on_message(_: Link[FromAgent], message: FromAgent) -> None:
            self._input(self.core.from_agent, peer, message, _now())

        def on_close(_: Link[FromAgent]) -> None:
            if self._agents.pop(peer, None):
                if link.error:
                    known = self.core.peers.get(peer)
                    log.warning("dropped an agent", host=known.host if known else "", reason=link.error)
                self._input(self.core.agent_lost, peer, link.error)

        link = _AgentLink(FromAgent, SLOT_BYTES, on_message, on_open, on_close)
        link.peer = peer
        return link

    def _spawn(self, name: str, task: asyncio.Task[None]) -> None:
        if earlier := self._tasks.get(name):
            earlier.cancel()
        self._tasks[name] = task

    def _leave_store(self) -> None:
        store, self._store = self._store, None
        if store:
            store.close()

    async def _dial(self, address: str) -> None:
        link = self._store = Link[ToGateway](
            ToGateway, MAX_FRAME_BYTES, self._on_store_message, self._on_store_open, self._on_store_close
        )
        try:
            await self._loop.create_connection(lambda: link, *split_address(address), ssl=self._client_context)
        except OSError as error:
            if isinstance(error, ssl.SSLError):
                log.warning("cannot trust a store", store=address, reason=str(error))
            self._on_store_close(link)

    async def _probe(self, address: str) -> None:
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                transport, _ = await self._loop.create_connection(
                    asyncio.Protocol, *split_address(address), ssl=self._client_context
                )
        except OSError:
            return
        transport.close()
        self._input(self.core.probed, _now())

    async def _knock(self, address: str) -> None:
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                transport, _ = await self._loop.create_connection(asyncio.Protocol, *split_address(address))
            transport.close()
        except ConnectionRefusedError:
            pass
        except OSError:
            return
        self._input(self.core.knock_answered, address)

    def _on_store_open(self, link: Link[ToGateway]) -> None:
        if link is not self._store:
            link.close()
        elif (peer := tls.peer(link.transport)).role != "replica":
            link.close(f"its certificate is that of {peer.uri}, not of a replica")
        else:
            self._input(self.core.store_connected, _now())

    def _on_store_message(self, link: Link[ToGateway], message: ToGateway) -> None:
        if link is self._store:
            self._attached = True
            self._input(self.core.from_store, message, _now())

    def _on_store_close(self, link: Link[ToGateway]) -> None:
        if link is self._store:
            if link.error:
                log.warning("left a store", reason=link.error)
            self._store = None
            self._input(self.core.store_lost, _now())
