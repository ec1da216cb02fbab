"""A gateway's connections to its agents."""

import ssl
import time
from collections.abc import Callable
from itertools import count
from operator import attrgetter
from typing import cast

import structlog

from rollcall.common.net import tcp, tls
from rollcall.common.net.hub import Hub
from rollcall.common.net.link import Link, frame
from rollcall.common.net.listener import Policy
from rollcall.common.net.versions import AGENTS
from rollcall.gateway.core.core import GatewayCore
from rollcall.gateway.core.effects import Accept, Drop, Effect, Limit, Tell
from rollcall.gateway.outlet import Outlet
from rollcall.model.protocol.agent import (
    SLOT_BYTES,
    Command,
    FromAgentLink,
    Kept,
    Ping,
    Pong,
    Reset,
    Revoking,
    ToAgent,
    Waiting,
)
from rollcall.model.protocol.gateway import Certified, Certify
from rollcall.model.signed import Signed
from rollcall.model.views import Expiry

MAX_UNSENT_BYTES = 256 << 20  # To all agents together. Beyond it, those with the most unread are dropped.
CALM_AFTER_S = 0.05  # With no message but heartbeats, either way. Only then does it nap.
NAP_S = 0.002
RENEW_WITHIN_S = 365 * 86_400  # Of a certificate's end. So a host may be off for that long.
RENEW_AGAIN_AFTER_S, LONGEST_RENEW_AGAIN_AFTER_S = 10.0, 86_400.0
BACKLOG = 1024  # Some two seconds of handshakes. Agents beyond it find their way to other gateways.

log = structlog.get_logger()


def now() -> float:
    # Unlike the monotonic clock, this one runs while the machine is suspended, so a lease cannot outlive a sleep.
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class _AgentLink(Link[FromAgentLink]):
    peer = 0
    host = ""
    has_news = False  # Which waits for a `Saved`.
    renew_at, renew_pause_s = 0.0, RENEW_AGAIN_AFTER_S
    renewed_until = 0.0  # The end of the certificate that it was last handed.


class Agents:
    def __init__(
        self,
        address: str,
        context: ssl.SSLContext,
        documents: Callable[[], list[Signed]],
        core: GatewayCore,
        enter: Callable[..., None],
    ) -> None:
        """`enter(step, *arguments)` makes each call into the state machine."""
        self._documents, self._core, self._enter = documents, core, enter
        self._numbers = count(1)
        self._links: dict[int, _AgentLink] = {}
        self._backed_up: set[int] = set()
        self._outlet, self._urgent = Outlet(self._resent, self._is_held_up, now()), list[int]()
        self._busy_at = self._pong_at = 0.0
        self._hub = Hub(address, context, self._new_link, Policy(backlog=BACKLOG))
        try:
            self._hub.open()
        except OSError:
            self._hub.end()
            raise

    def close(self) -> None:
        self._links.clear()
        self._hub.end()

    def perform(self, effects: list[Effect]) -> list[Effect]:
        """Returns the effects that do not concern agents. Call `write` afterwards."""
        others: list[Effect] = []
        for effect in effects:
            if type(effect) is Tell:
                self._outlet.add(effect.peer, frame(effect.message, AGENTS))
                if type(effect.message) is Ping:
                    self._urgent.append(effect.peer)
                else:
                    self._told(effect.peer, effect.message)
            elif isinstance(effect, Limit | Drop | Accept):
                self._perform(effect)
            else:
                others.append(effect)
        return others

    def write(self) -> None:
        """Once to each socket whose turn it is."""
        if not self._outlet.waiting:
            return
        urgent, self._urgent = self._urgent, []
        for peer, data in (due := self._outlet.take(urgent, at := now())):
            if link := self._links.get(peer):
                link.transport.write(data)
                if link.transport.get_write_buffer_size():
                    self._backed_up.add(peer)
        per_s = self._outlet.per_s
        self._outlet.watch([peer for peer, _ in due], at)
        if self._outlet.per_s < per_s:
            log.info("the link loses packets, so writes to agents slow down", per_s=round(self._outlet.per_s))
        if self._backed_up:
            self._shed_slow_readers()

    def first_to_expire(self) -> list[Expiry]:
        first = min(self._links.values(), key=attrgetter("expires_at"), default=None)
        return [Expiry(role="agent", name=first.host, at=first.expires_at)] if first else []

    def next_to_renew(self) -> Certify | None:
        """One at a time, since a fleet that was enrolled together falls due together."""
        at, due_by = now(), time.time() + RENEW_WITHIN_S
        due = (link for link in self._links.values() if link.expires_at < due_by and link.renew_at <= at)
        if (link := min(due, key=attrgetter("renew_at", "expires_at"), default=None)) is None or not link.open:
            return None
        link.renew_at, link.renew_pause_s = (
            at + link.renew_pause_s,
            min(2 * link.renew_pause_s, LONGEST_RENEW_AGAIN_AFTER_S),
        )
        try:
            return Certify(link.peer, link.transport.get_extra_info("socket").getpeercert(binary_form=True))
        except OSError:  # The agent has just gone.
            return None

    def hand_over(self, certified: Certified) -> None:
        if link := self._links.get(certified.peer):
            link.renewed_until = certified.prolonged.expires_at
            link.send(certified.prolonged)

    def tell_documents(self) -> None:
        message = Revoking(self._documents())
        for link in list(self._links.values()):
            link.send(message)

    def end_turn(self) -> None:
        """While only heartbeats come, let a few gather: waking for each costs more than reading it."""
        if self._pong_at > self._busy_at + CALM_AFTER_S and not self._outlet.waiting:
            self._pong_at = 0.0
            time.sleep(NAP_S)

    def _told(self, peer: int, message: ToAgent) -> None:
        self._busy_at = now()
        if not (link := self._links.get(peer)):
            return
        if isinstance(message, Command) or link.has_news:
            self._urgent.append(peer)
        if isinstance(message, Reset) and message.error:
            log.warning("turned an agent away", host=link.host, reason=message.error)

    def _is_held_up(self, peer: int) -> bool:
        return peer in self._links and tcp.is_held_up(self._links[peer].transport.get_extra_info("socket"))

    def _resent(self, peer: int) -> int:
        link = self._links.get(peer)
        return tcp.packets_resent(link.transport.get_extra_info("socket")) if link else 0

    def _perform(self, effect: Limit | Drop | Accept) -> None:
        match effect:
            case Limit(peer, max_bytes) if peer in self._links:
                self._links[peer].max_bytes = max_bytes
            case Drop(peer, reason) if peer in self._links:
                if reason:
                    log.warning("dropped an agent", host=self._links[peer].host, reason=reason)
                    if last_words := self._outlet.waiting.pop(peer, None):
                        self._links[peer].transport.write(last_words)
                self._links.pop(peer).close()
            case Accept(True):
                self._hub.open()
            case Accept(False):
                log.warning("no lease: dropping agents, and refusing new ones until a store answers")
                self._hub.close()

    def _shed_slow_readers(self) -> None:
        links = [link for peer in self._backed_up if (link := self._links.get(peer))]
        unsent = {link.peer: size for link in links if (size := link.transport.get_write_buffer_size())}
        self._backed_up = set(unsent)
        while sum(unsent.values()) > MAX_UNSENT_BYTES:
            worst = max(unsent, key=unsent.__getitem__)
            del unsent[worst]
            self._links[worst].close("it does not read what it is sent")

    def _new_link(self) -> _AgentLink:
        link = _AgentLink(FromAgentLink, SLOT_BYTES, self._on_message, self._on_open, self._on_close, AGENTS)
        link.peer = next(self._numbers)
        return link

    def _on_open(self, opened: Link[FromAgentLink]) -> None:
        link, who = cast(_AgentLink, opened), tls.peer(opened.transport)
        self._links[link.peer], link.host = link, who.name
        if documents := self._documents():
            self._outlet.add(link.peer, frame(Revoking(documents), AGENTS))
        self._enter(self._core.agent_connected, link.peer, *who, now())

    def _on_message(self, source: Link[FromAgentLink], message: FromAgentLink) -> None:
        at, link = now(), cast(_AgentLink, source)
        self._outlet.heard()
        if type(message) is Pong:
            self._pong_at = at
        elif isinstance(message, Kept):  # The key is the same, so a new handshake would prove nothing more.
            link.expires_at = max(link.expires_at, link.renewed_until)
            return
        else:
            self._busy_at, link.has_news = at, type(message) is Waiting
            self._urgent += [link.peer] * link.has_news
        self._enter(self._core.from_agent, link.peer, message, at)

    def _on_close(self, closed: Link[FromAgentLink]) -> None:
        link = cast(_AgentLink, closed)
        if self._links.pop(link.peer, None):
            if link.error:
                log.warning("dropped an agent", host=link.host, reason=link.error)
            self._enter(self._core.agent_lost, link.peer, link.error)
