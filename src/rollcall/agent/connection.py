"""One TLS connection from an agent to a gateway, and the route that its traffic takes."""

import asyncio
import errno
import os
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal, Protocol

from rollcall.agent.core.effects import Dial
from rollcall.common.net import names, tcp, tls
from rollcall.common.net.link import Link
from rollcall.common.net.revocations import Revocations
from rollcall.common.net.versions import AGENTS, AGENTS_PROTOCOL, EARLIER_AGENTS
from rollcall.model.protocol.agent import MAX_REPORT_BYTES, FromAgentLink, Prolonged, Revoking, ToAgent, ToAgentLink
from rollcall.model.signed import Signed

CONNECT_TIMEOUT_S = 1.5  # For TCP alone. Trying again sooner than the kernel would finds a healed network quickly.
ANSWERED_TIMEOUT_S = 10.0  # More for a handshake that the gateway has begun.
MAX_FRAME_BYTES = MAX_REPORT_BYTES + (1 << 20)
MAX_UNSENT_BYTES = 2 * MAX_FRAME_BYTES
# While a handshake hangs, those that refused are dialled beside it: at the first pace if it has hung before.
BESIDE_EVERY_S, BESIDE_AFTER_S = 0.8, 2.5
_ROLES = "gateway", "replica"

Failures = dict[str, Literal["refused", "stalled"]]  # By address: how its last dial ended, since one last worked.


class Route:
    """The path between an agent and its gateways. This one passes everything at once; a subclass can hold things up."""

    async def dialling(self) -> None:
        """Awaited before each dial, under no timeout."""

    def outbound(self, deliver: Callable[[], None]) -> None:
        """Each message that the agent sends, and its closing of the connection."""
        deliver()

    def inbound(self, deliver: Callable[[], None]) -> None:
        """Each message that the agent receives, and the gateway's closing of the connection."""
        deliver()


class Listener(Protocol):
    revocations: Revocations

    def learn(self, documents: list[Signed]) -> None: ...
    def on_open(self, connection: "Connection") -> None: ...
    def on_message(self, connection: "Connection", message: ToAgent) -> None: ...
    def on_documents(self, connection: "Connection", documents: list[Signed]) -> None: ...
    def on_prolonged(self, connection: "Connection", prolonged: Prolonged) -> None: ...
    def on_part(self, connection: "Connection") -> None: ...
    def on_close(self, connection: "Connection", reason: str, stalled: bool) -> None: ...


def tls_context(credentials: Path) -> ssl.SSLContext:
    """Returns the context for an agent's dials, which asks each gateway for its version."""
    context = tls.context(credentials, server=False)
    context.set_alpn_protocols([AGENTS_PROTOCOL])
    return context


class Connection:
    """Dials at once. After `close`, the listener hears nothing more."""

    def __init__(
        self, dial: Dial, failures: Failures, context: ssl.SSLContext, route: Route, listener: Listener
    ) -> None:
        self.link, self.address = dial.link, dial.address
        self.peer = tls.Identity("", "")
        self._failures, self._context, self._route, self._listener = failures, context, route, listener
        self._closed = False
        self._wire = self._new_wire(self.address)
        loop = asyncio.get_running_loop()
        self._dialling = loop.create_task(self._dial(dial.timeout_s))
        self._beside = loop.create_task(self._dial_beside(dial)) if dial.others and failures else None

    def send(self, message: FromAgentLink) -> None:
        self._route.outbound(partial(self._write, message))

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            if self._wire.open:
                self._route.outbound(self._wire.close)
            else:
                self._dialling.cancel()
                self._stop_dialling_beside()

    def _new_wire(self, address: str) -> Link[ToAgentLink]:
        on_open = partial(self._on_open, address)
        wire = Link[ToAgentLink](ToAgentLink, MAX_FRAME_BYTES, self._on_message, on_open, self._on_close, AGENTS)
        wire.on_part = partial(self._route.inbound, self._deliver_part)
        return wire

    async def _dial(self, timeout_s: float) -> None:
        address = self.address
        try:
            await self._shake_hands(address, self._wire, timeout_s)
        except OSError as error:
            self._fail(str(error) or "timed out", stalled=self._failures.get(address) == "stalled")

    async def _dial_beside(self, dial: Dial) -> None:
        """A hung gateway must not hide one that has opened again. A busy one refuses nobody, so none is added."""
        await asyncio.sleep(BESIDE_EVERY_S if self._failures.get(dial.address) == "stalled" else BESIDE_AFTER_S)
        while refusing := [address for address in dial.others if self._failures.get(address) == "refused"]:
            for address in refusing:
                with suppress(OSError):
                    await self._shake_hands(address, self._new_wire(address), dial.timeout_s)
                if self._wire.open:
                    return
                await asyncio.sleep(BESIDE_EVERY_S)

    async def _shake_hands(self, address: str, wire: Link[ToAgentLink], timeout_s: float) -> None:
        await self._route.dialling()
        loop, plain = asyncio.get_running_loop(), None
        try:
            plain = await _connect(address)
            self._failures.pop(address, None)
            async with _patience(plain, timeout_s):
                await loop.create_connection(lambda: wire, sock=plain, ssl=self._context, server_hostname="")
        except OSError as error:
            wire.close()
            self._failures[address] = "stalled" if plain and isinstance(error, TimeoutError) else "refused"
            raise

    def _stop_dialling_beside(self) -> None:
        if self._beside:
            self._beside.cancel()

    def _write(self, message: FromAgentLink) -> None:
        self._wire.send(message)
        if self._wire.open and self._wire.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self._wire.close("the gateway does not read")

    def _on_open(self, address: str, wire: Link[ToAgentLink]) -> None:
        peer = tls.peer(wire.transport)
        if wire.transport.get_extra_info("ssl_object").selected_alpn_protocol() != AGENTS_PROTOCOL:
            wire.version = EARLIER_AGENTS
        is_fit = peer.role in _ROLES and peer.serial not in self._listener.revocations.serials
        if wire is not self._wire and (self.peer.role or not is_fit):
            return wire.close()
        if wire is self._wire:
            self._stop_dialling_beside()
        else:
            self._dialling.cancel()
        self._wire, self.address, self.peer = wire, address, peer
        self._failures.clear()
        if self._closed:  # The handshake ended in the same turn of the loop that cancelled it.
            wire.close()
        elif self.peer.role not in _ROLES:
            wire.close(f"its certificate is that of {self.peer.uri}, not of a gateway")
        elif not self._hangs_up_if_revoked():
            self._listener.on_open(self)

    def _hangs_up_if_revoked(self) -> bool:
        if is_revoked := self.peer.serial in self._listener.revocations.serials:
            self._wire.close(f"its certificate {self.peer.serial} is revoked")
        return is_revoked

    def _on_message(self, wire: Link[ToAgentLink], message: ToAgentLink) -> None:
        if wire is self._wire:
            self._route.inbound(partial(self._deliver, message))

    def _on_close(self, wire: Link[ToAgentLink]) -> None:
        if wire is self._wire:
            self._route.inbound(partial(self._fail, wire.error or wire.failure or "closed by the gateway"))

    def _deliver(self, message: ToAgentLink) -> None:
        if isinstance(message, Revoking):
            self._listener.learn(message.documents)
            if not self._hangs_up_if_revoked():
                self._listener.on_documents(self, message.documents)
        elif self._closed or self._hangs_up_if_revoked():
            pass
        elif isinstance(message, Prolonged):
            self._listener.on_prolonged(self, message)
        else:
            self._listener.on_message(self, message)

    def _deliver_part(self) -> None:
        if not self._closed:
            self._listener.on_part(self)

    def _fail(self, reason: str, stalled: bool = False) -> None:
        if not self._closed:
            self._closed = True
            self._stop_dialling_beside()
            self._listener.on_close(self, reason, stalled)


@asynccontextmanager
async def _patience(plain: socket.socket, timeout_s: float) -> AsyncIterator[None]:
    """The kernel knows whether the gateway has answered, even if this process has had no time to read that."""
    loop = asyncio.get_running_loop()
    async with asyncio.timeout(None) as deadline:

        def look() -> None:
            deadline.reschedule(loop.time() + (ANSWERED_TIMEOUT_S if tcp.has_received(plain) else 0))

        looking = loop.call_later(timeout_s, look)
        try:
            yield
        finally:
            looking.cancel()


async def _connect(address: str) -> socket.socket:
    """Plain TCP, apart from the handshake: a dead path and a busy gateway deserve different patience."""
    failure = OSError()
    for family, kind, _, _, target in await names.look_up(address):
        with ExitStack() as on_failure:
            try:
                plain = on_failure.enter_context(socket.socket(family, kind))
                await _connect_resolved(plain, target)
            except OSError as error:
                failure = error
                continue
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            on_failure.pop_all()
            return plain
    raise failure


async def _connect_resolved(plain: socket.socket, target: tuple[Any, ...]) -> None:
    """uvloop's `sock_connect` would resolve the address again, and start four threads in every agent to do it."""
    loop = asyncio.get_running_loop()
    plain.setblocking(False)
    code = plain.connect_ex(target)
    if code == errno.EINPROGRESS:
        writable = asyncio.Event()
        loop.add_writer(plain.fileno(), writable.set)
        giving_up = loop.call_later(CONNECT_TIMEOUT_S, writable.set)
        try:
            await writable.wait()
        finally:
            giving_up.cancel()
            loop.remove_writer(plain.fileno())
        code = plain.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) or errno.ETIMEDOUT * tcp.is_connecting(plain)
    if code:
        raise OSError(code, os.strerror(code))
