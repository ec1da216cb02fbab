"""Mutual-TLS connections between replicas.

A replica sends only on connections that it dialled: one for each `Lane`, to each peer. Both ends of each
say something several times a second, so a link that swallows packets is noticed and redialled.

A replica that is not known here gets a moment to tell of a change of members that this one has missed.

A cold start needs every replica, so a clock that is behind must keep none out: a certificate's start is not checked.
"""

import asyncio
import socket
import ssl
import struct
import time
from collections.abc import Callable
from contextlib import suppress

import structlog

from rollcall.common.config import ServerConfig
from rollcall.common.net import names, pki, tls
from rollcall.common.net.listener import Listener
from rollcall.model.errors import BadInput
from rollcall.model.protocol.log import MAX_ENTRY_BYTES
from rollcall.replica.log import revoked
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.messages import Envelope, Forward, Lane, lane_of
from rollcall.replica.log.rulebook import RULES
from rollcall.replica.log.wire import Ping, Wire

logger = structlog.get_logger()

MAX_FRAME_BYTES = MAX_ENTRY_BYTES + (4 << 20)
_LEAST_ROUND_TRIP = struct.Struct("=148xI")  # `tcpi_min_rtt` in Linux's `tcp_info`, in microseconds.
_PING_SECONDS = 0.2
_MISSED_PINGS = 8  # Counted, not timed, so that a stall of this process condemns no link.
_MISSED_BESIDE_CONTROL = 25  # While the control lane is heard, another is far more likely crowded than dead.
_REDIAL_SECONDS = 0.05
_REFUSED_SECONDS = 1.0
_DIAL_SECONDS = (1.0, 2.0, 1.0, 5.0)  # In turn: short to get past a healed partition, long for a slow path.
_BACKLOG_BYTES = 256 << 20
_MAX_PING_BYTES = 4096
_HANGS_UP = "it hangs up at once, and its log says why"
_ONE_VERSION = "Install one version of Rollcall on every replica"
_OWN_EXPIRY = "this replica's certificate has expired, by its own clock"


def _least_round_trip(wire: Wire) -> float:
    plain = wire.transport.get_extra_info("socket")
    try:
        info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP.size)
    except OSError:  # It has just closed.
        return 0
    return float(_LEAST_ROUND_TRIP.unpack(info.ljust(_LEAST_ROUND_TRIP.size, b"\0"))[0]) / 1e6


class _Refused(Exception):
    """A matter of configuration, which a quick redial will not cure."""


class Peers:
    def __init__(self, config: ServerConfig, deliver: Callable[[Envelope], None], lost: Callable[[int], None]) -> None:
        self._config, self._deliver, self._lost = config, deliver, lost
        self._addresses: dict[int, str] = {}  # Of every replica that there has been.
        self._members: set[int] = set()
        self._dialling: dict[int, list[asyncio.Task[None]]] = {}
        self._changed = asyncio.Event()
        self._client = tls.undated_context(config.credentials, server=False)
        self._server = tls.undated_context(config.credentials, server=True)
        self._not_before = pki.certificate_start(config.credentials)
        self._not_after = pki.certificate_expiry(config.credentials)
        self.refusals: dict[int, str] = {}  # Why there is no link to a replica that is up.
        self.hours_ahead: dict[int, int] = {}  # Each linked replica's clock, against this one's.
        self._dialled: dict[tuple[int, Lane], Wire] = {}
        self._accepted: dict[Wire, int] = {}  # With the pings for which its replica has been unknown.
        self._complaints: dict[str, None] = {}
        self._revoked_version, self._revoked = revoked.version(config.data), revoked.read(config.data)
        self._is_restored = revoked.is_restored(config.data)

    def follow(self, configuration: Configuration) -> None:
        added = {r.number: r.addresses.log for r in (*configuration.replicas, *configuration.former) if r.addresses}
        self._addresses = added | {number: peer.log for number, peer in enumerate(self._config.peers)}
        self._members = set(configuration.numbers) - {self._config.replica}
        self._changed.set()

    async def run(self) -> None:
        listener = Listener(self._config.listen_log, self._server, self._accept)
        listener.open()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_dialling(tasks))
                await self._keep_pinging()
        finally:
            listener.close()
            for wire in [*self._dialled.values(), *self._accepted]:
                wire.close()

    def send(self, envelope: Envelope) -> None:
        body = envelope.body
        wire = self._dialled.get((envelope.to, lane_of(body)))
        if wire is None or not wire.open:
            return
        if isinstance(body, Forward) and wire.forwarded_bytes > _BACKLOG_BYTES * (2 if body.urgent else 1):
            return
        wire.send(envelope)

    def round_trips(self) -> dict[int, float]:
        """To each replica, when nothing is queued on the way."""
        wires = [wire for wire in self._dialled.values() if wire.open and wire.lane is Lane.CONTROL]
        return {wire.peer: _least_round_trip(wire) for wire in wires if not wire.transport.is_closing()}

    async def _keep_dialling(self, tasks: asyncio.TaskGroup) -> None:
        """A removed replica is dialled only while it dials in, so that it can be told."""
        while await self._changed.wait():
            self._changed.clear()
            wanted = self._members | ({wire.peer for wire in self._accepted} & self._addresses.keys())
            for number in self._dialling.keys() - wanted:
                for task in self._dialling.pop(number):
                    task.cancel()
                self.refusals.pop(number, None)
            for number in wanted - self._dialling.keys():
                self._dialling[number] = [tasks.create_task(self._keep_dialled(number, lane)) for lane in Lane]

    async def _keep_pinging(self) -> None:
        while True:
            await asyncio.sleep(_PING_SECONDS)
            self._drop_revoked()
            self._drop_strangers()
            wires = [*self._dialled.values(), *self._accepted]
            silent = {wire.peer for wire in wires if wire.lane is Lane.CONTROL and wire.missed >= _MISSED_PINGS}
            for wire in wires:
                beside = _MISSED_PINGS // 2 if wire.peer in silent else _MISSED_BESIDE_CONTROL
                if wire.missed >= (_MISSED_PINGS if wire.lane is Lane.CONTROL else beside):
                    wire.close("it fell silent")
                wire.missed += 1
                wire.send(Ping(wire.lane, time.time()))

    def _greet(self, wire: Wire) -> None:
        """A restore may have left a revocation on this disk alone, and the others must have it before they serve."""
        told = sorted(self._revoked) if self._is_restored else []
        wire.send(Ping(wire.lane, time.time(), revoked=told))

    def _hear_of_revoked(self, wire: Wire, serials: list[str]) -> None:
        if self._is_restored and not self._revoked.issuperset(serials) and revoked.is_restored(self._config.data):
            try:
                revoked.add(self._config.data, serials)
            except (OSError, BadInput) as error:
                wire.close(f"cannot save its revocations: {error}")
                return
            self._revoked.update(serials)
            for dialled in self._dialled.values():
                self._greet(dialled)

    def _drop_revoked(self) -> None:
        if (version := revoked.version(self._config.data)) != self._revoked_version:
            self._revoked_version, self._revoked = version, self._revoked | revoked.read(self._config.data)
            for wire in [*self._dialled.values(), *self._accepted]:
                if wire.open and tls.peer(wire.transport).serial in self._revoked:
                    wire.close("its certificate is revoked")

    def _drop_strangers(self) -> None:
        for wire in [wire for wire in self._accepted if wire.open and wire.peer not in self._addresses]:
            self._accepted[wire] += 1
            if self._accepted[wire] > _MISSED_PINGS:
                self._complain(
                    f"refused {tls.peer(wire.transport).uri}, which is not known as a replica of this cluster"
                )
                wire.close()

    async def _keep_dialled(self, number: int, lane: Lane) -> None:
        failures = 0
        while True:
            try:
                await self._dial(number, lane, _DIAL_SECONDS[failures % len(_DIAL_SECONDS)])
                failures = 0
            except (ssl.SSLError, _Refused) as error:
                self.refusals[number] = getattr(error, "verify_message", None) or str(error)
                self._complain(f"cannot use replica {number}: {error}")
                await asyncio.sleep(_REFUSED_SECONDS)
            except OSError as error:
                self.refusals.pop(number, None)
                failures += isinstance(error, TimeoutError)
                self._complain(f"cannot reach replica {number}: {str(error) or 'no answer'}")
            await asyncio.sleep(_REDIAL_SECONDS)

    async def _dial(self, number: int, lane: Lane, patience: float) -> None:
        """Returns when the connection has ended."""
        closed, last = asyncio.Event(), None

        def on_ping(_: object, ping: Ping) -> None:
            nonlocal last
            last = ping
            if not ping.refusal and self._dialled.get((number, lane)) is wire:
                self.refusals.pop(number, None)
                self.hours_ahead[number] = round((ping.unix_time - time.time()) / 3600)

        wire: Wire = Wire(Ping, _MAX_PING_BYTES, on_ping, on_close=lambda _: closed.set())
        address = self._addresses[number]
        async with asyncio.timeout(patience):
            await names.connect(lambda: wire, address, self._client)
        if (found := tls.peer(wire.transport))[:2] != ("replica", str(number)):
            wire.close()
            raise _Refused(f"{address} answers as {found.uri}")
        if objection := self._objection(wire):
            wire.close()
            raise _Refused(objection)
        wire.peer, wire.lane = number, lane
        self._greet(wire)
        self._dialled[number, lane] = wire
        try:
            await closed.wait()
        finally:
            wire.close()
            if self._dialled.get((number, lane)) is wire:
                del self._dialled[number, lane]
            self.hours_ahead.pop(number, None)
        if wire.error:
            self._complain(f"dropped a link to replica {number}: {wire.error}")
        if last and last.refusal:
            raise _Refused(f"it says that {last.refusal}")
        if not last and wire.missed < _MISSED_PINGS // 2:
            self.refusals[number] = wire.error or (_OWN_EXPIRY if self._not_after < time.time() else _HANGS_UP)

    def _objection(self, wire: Wire) -> str:
        found = tls.peer(wire.transport)
        if found.serial in self._revoked:
            return f"{found.uri}'s certificate {found.serial} is revoked"
        if wire.expires_at < max(time.time(), self._not_before):
            return tls.expiry_reason(wire.transport)
        return ""

    def _accept(self) -> Wire:
        wire: Wire = Wire(
            Envelope | Ping,
            MAX_FRAME_BYTES,
            lambda _, message: self._on_message(wire, message),
            lambda _: self._on_open(wire),
            lambda _: self._on_close(wire),
        )
        return wire

    def _on_open(self, wire: Wire) -> None:
        found = tls.peer(wire.transport)
        with suppress(ValueError):
            wire.peer = int(found.name)
        if objection := self._objection(wire):
            self._complain(f"refused a link: {objection}")
            if self._not_after < time.time():  # The fault may well be this clock's, so the peer is told.
                wire.refuse(objection)
            wire.close()
        elif found.role == "replica" and 0 <= wire.peer != self._config.replica:
            self._accepted[wire] = 0
            self._changed.set()
        else:
            self._complain(f"refused {found.uri}, which is not another replica of this cluster")
            wire.close()

    def _on_message(self, wire: Wire, message: Envelope | Ping) -> None:
        if isinstance(message, Ping) and message.rules != RULES:
            why = f"replica {wire.peer} has other rules ({message.rules}) than replica {self._config.replica} ({RULES})"
            self._complain(f"refused a link: {why}. {_ONE_VERSION}")
            wire.refuse(f"{why}. {_ONE_VERSION}")
        elif isinstance(message, Ping):
            wire.lane = message.lane
            self._hear_of_revoked(wire, message.revoked)
        elif message.sender == wire.peer:
            self._deliver(message)
        else:
            wire.close(f"it spoke as replica {message.sender}")

    def _on_close(self, wire: Wire) -> None:
        if wire not in self._accepted:
            return
        del self._accepted[wire]
        self._changed.set()
        if wire.error:
            self._complain(f"dropped a link from replica {wire.peer}: {wire.error}")
        if wire.lane is Lane.CONTROL and (wire.peer, wire.lane) not in [(w.peer, w.lane) for w in self._accepted]:
            self._lost(wire.peer)

    def _complain(self, problem: str) -> None:
        """Redialling is quick, so a problem is logged again only once others have displaced it."""
        if problem not in self._complaints:
            logger.warning("replica link", problem=problem)
            self._complaints = dict.fromkeys([*self._complaints, problem][-16:])
