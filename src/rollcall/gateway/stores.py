"""A gateway's connections to replicas: two to the one in use, so that a renewal never waits behind a batch."""

import asyncio
import ssl
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

import structlog

from rollcall.common.net import names, tls
from rollcall.common.net.link import Link
from rollcall.common.net.revocations import Revocations
from rollcall.common.net.versions import GATEWAYS
from rollcall.gateway.core.effects import DialStore, Effect, Knock, ProbeStore, Submit
from rollcall.model.protocol.agent import Revoking
from rollcall.model.protocol.gateway import MAX_FRAME_BYTES, Certified, Renew, Renewed, ToGateway
from rollcall.model.signed import Signed

PROBE_TIMEOUT_S = 1.0
MAX_UNSENT_BYTES = 2 * MAX_FRAME_BYTES

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Events:
    connected: Callable[[], None]
    lost: Callable[[], None]
    message: Callable[[ToGateway], None]
    probed: Callable[[], None]
    knock_answered: Callable[[str], None]
    told: Callable[[list[Signed]], None]
    certified: Callable[[Certified], None]


class Stores:
    def __init__(self, context: ssl.SSLContext, revocations: Revocations, events: Events) -> None:
        self._context, self._revocations, self._events = context, revocations, events
        self._links: list[Link[ToGateway]] = []  # For batches and feeds, and for renewals.
        self._dialling: list[asyncio.Task[None]] = []
        self._tasks: set[asyncio.Task[None]] = set()  # Knocks overlap, or a slow link would never answer one.
        self._attached = False

    def perform(self, effect: Effect) -> None:
        match effect:
            case Submit(message) if self._links:
                link = self._links[isinstance(message, Renew)]
                link.send(message)
                if link.open and link.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
                    link.close("the store does not read")
            case DialStore(address, reason):
                if self._attached:
                    log.info("changing store", store=address, reason=reason)
                self._leave()
                self._attached = False
                self._links = [
                    Link(ToGateway, MAX_FRAME_BYTES, self._on_message, self._on_open, self._on_close, GATEWAYS)
                    for _ in range(2)
                ]
                self._dialling = [self._spawn(self._dial(address, link)) for link in self._links]
            case ProbeStore(address, renew):
                self._spawn(self._probe(address, renew))
            case Knock(address):
                self._spawn(self._knock(address))

    def close(self) -> None:
        self._leave()
        for task in self._tasks:
            task.cancel()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    def _leave(self) -> None:
        links, self._links = self._links, []
        for task in self._dialling:
            task.cancel()
        for link in links:
            link.close()

    async def _connect(self, address: str, link: Link[ToGateway]) -> None:
        await names.connect(lambda: link, address, self._context)

    async def _dial(self, address: str, link: Link[ToGateway]) -> None:
        try:
            await self._connect(address, link)
        except OSError as error:
            if isinstance(error, ssl.SSLError):
                log.warning("cannot trust a store", store=address, reason=str(error))
            self._on_close(link)

    async def _probe(self, address: str, renew: Renew) -> None:
        answers: asyncio.Queue[ToGateway] = asyncio.Queue()
        link = Link[ToGateway](
            ToGateway, MAX_FRAME_BYTES, lambda _, answer: answers.put_nowait(answer), self._screen, version=GATEWAYS
        )
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                await self._connect(address, link)
                link.send(renew)
                answer = await answers.get()
        except OSError:
            return
        finally:
            link.close()
        if isinstance(answer, Renewed) and not answer.slow:
            self._events.probed()

    async def _knock(self, address: str) -> None:
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                transport = await names.connect(asyncio.Protocol, address)
            transport.close()
        except ConnectionRefusedError:
            pass
        except OSError:
            return
        self._events.knock_answered(address)

    def _on_open(self, link: Link[ToGateway]) -> None:
        if link not in self._links:
            link.close()
        self._screen(link)
        if link.open and all(each.open for each in self._links):
            self._events.connected()

    def _on_message(self, link: Link[ToGateway], message: ToGateway) -> None:
        if isinstance(message, Revoking):
            self._events.told(message.documents)
            self._screen(link)
        elif isinstance(message, Certified):
            self._events.certified(message)
        elif link in self._links:
            self._attached = True
            self._events.message(message)

    def _on_close(self, link: Link[ToGateway]) -> None:
        if link in self._links:
            if link.error:
                log.warning("left a store", reason=link.error)
            self._leave()
            self._events.lost()

    def _screen(self, link: Link[ToGateway]) -> None:
        if link.open and (peer := tls.peer(link.transport)).role != "replica":
            link.close(f"its certificate is that of {peer.uri}, not of a replica")
        elif link.open and peer.serial in self._revocations.serials:
            link.close(f"its certificate {peer.serial} is revoked")
