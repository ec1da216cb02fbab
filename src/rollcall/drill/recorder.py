"""Records what one agent is told and what it sends, where a SIGKILL of the agent cannot lose it."""

import time
from collections.abc import Iterable

import msgspec

from rollcall.agent.driver import Observer
from rollcall.common.net.tls import Identity
from rollcall.drill.board import Field
from rollcall.drill.files import AgentFiles, append_line
from rollcall.model import blocks
from rollcall.model.protocol import agent as wire
from rollcall.model.tables import Row

STORE_LINK = 0
PHASES = {
    wire.Welcome: Field.WELCOMED,
    wire.Report: Field.REPORTED,
    wire.Saved: Field.ACKNOWLEDGED,
    wire.Call: Field.CALLED,
}
Traced = wire.Report | wire.Saved | wire.Welcome


class Received(msgspec.Struct, frozen=True):
    clock: float  # Monotonic.
    sender: str
    action: str
    resource: str
    accepted: bool
    reason: str


class Dropped(msgspec.Struct, frozen=True):
    clock: float
    reason: str


class Recorder(Observer):
    def __init__(self, files: AgentFiles, numbers: "memoryview[float]") -> None:
        self._files, self._numbers = files, numbers
        self._latest = (0, 0)

    def command(self, link: int, sender: Identity, order: wire.Order, accepted: bool, reason: str) -> None:
        name = "store" if link == STORE_LINK else "zombie"
        record = Received(time.monotonic(), name, order.action, order.resource, accepted, reason)
        append_line(self._files.commands, record)

    def sent(self, link: int, message: wire.FromAgent) -> None:
        self._note_first(link, message)
        if link == STORE_LINK and isinstance(message, wire.Report | wire.Hello | wire.Offer):
            self._numbers[Field.SAVED] = False
            if isinstance(message, wire.Report):
                self._latest = (message.session, message.sequence)
                append_line(self._files.reports, message)

    def lost(self, link: int, reason: str) -> None:
        if link == STORE_LINK:
            self._numbers[Field.IN_SESSION] = self._numbers[Field.SAVED] = False
            append_line(self._files.drops, Dropped(time.monotonic(), reason))

    def received(self, link: int, message: wire.ToAgent) -> None:
        if link != STORE_LINK:
            return
        self._note_first(link, message)
        self._numbers[Field.CONNECTED] = True
        if isinstance(message, wire.Ping) and message.session:
            suspended_s = time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()  # The agent's clock counts that.
            self._numbers[Field.LEASED_UNTIL] = message.stamp + message.lease_s - suspended_s
        elif isinstance(message, wire.Saved | wire.Welcome):
            if not self._numbers[Field.IN_SESSION]:
                self._numbers[Field.SESSION_SINCE] = time.monotonic()
            self._numbers[Field.SAVED] = message == wire.Saved(*self._latest)
            self._numbers[Field.IN_SESSION] = isinstance(message, wire.Saved)
            append_line(self._files.reports, message)

    def _note_first(self, link: int, message: wire.Message) -> None:
        """Nothing counts that came before the fence, as in a standby."""
        is_fenced = message.generation if isinstance(message, wire.Welcome) else self._numbers[Field.WELCOMED]
        if is_fenced and (field := PHASES.get(type(message))) and link == STORE_LINK and not self._numbers[field]:
            self._numbers[field] = time.monotonic()


def rows_resent(trace: Iterable[Traced]) -> int:
    """Rows that a report added although the store held them.

    A report counts as saved once it is acknowledged, or once a later session names its digest: the acknowledgement
    may have been lost.
    """
    saved: set[tuple[str, Row]] = set()
    unacknowledged: list[wire.Report] = []
    resent = 0
    for message in trace:
        if isinstance(message, wire.Report):
            resent += len(_rows(message.added) & saved) if saved else 0
            unacknowledged.append(message)
        elif report := next((sent for sent in reversed(unacknowledged) if _confirms(message, sent)), None):
            if report.base == wire.EMPTY_DIGEST:
                saved.clear()
            saved -= _rows(report.removed)
            saved |= _rows(report.added)
            unacknowledged.clear()
    return resent


def _confirms(message: wire.Saved | wire.Welcome, report: wire.Report) -> bool:
    if isinstance(message, wire.Saved):
        return (message.session, message.sequence) == (report.session, report.sequence)
    return message.digest == report.digest


def _rows(packed: list[bytes]) -> set[tuple[str, Row]]:
    return {(table, row) for table, rows in blocks.decode(packed).items() for row in rows}
