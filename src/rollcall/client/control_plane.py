"""The command's part in a release: it carries the store's duties to the control plane, and its answers back.

The store waits for each answer, so a command that dies costs only time.
"""

import contextlib
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import Executor, Future
from dataclasses import dataclass
from typing import Literal, Protocol

from rollcall.client import Client
from rollcall.model import requests
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.handback import Duties

PULSE_S = 1.0
_LONGEST_GAP_S = 60.0  # Between two looks at the daemons. In a longer one, anything may have happened.
Hosts = Mapping[str, list[str]]  # Each with its other names.
_Word = Literal["", "at-work", "lapsed", "steady"]


class ControlPlane(Protocol):
    """Each call may be repeated, and raises `RollcallError` if it cannot answer."""

    kind: Literal["openstack", "script"]

    def begin(self) -> None:
        """Notes whatever tells a later request from what was there before."""

    def close(self, hosts: Hosts) -> None:
        """Keeps its scheduler and its failover from these hosts, with a mark that says who did."""

    def open(self, hosts: Hosts) -> None:
        """Puts back those that have the mark."""

    def open_all(self, hosts: Collection[str]) -> None:
        """Does the same for every host of the store, by whatever name."""

    def unstarted(self) -> list[str]:
        """Returns why a daemon that started now would find no control plane."""

    def idle(self, duties: Duties) -> list[str]:
        """Returns why the batch's daemons are not all at work, in this attempt."""

    def asked_for(self, duties: Duties) -> Collection[str]:
        """Returns the ids of the questions whose change has a harmless cause."""


@dataclass
class _Attempt:
    """What this command has seen of one run of a batch's daemons."""

    number: int
    is_whole: bool  # It has looked from the start, with no gap.
    began: float
    looked: float
    has_worked: bool = False
    look: Future[list[str]] | None = None


class Liaison:
    def __init__(self, client: Client, plane: ControlPlane, pool: Executor, say: Callable[[str], None]) -> None:
        """`pool` looks at the daemons, so that no question waits for a slow answer about them."""
        self._client, self._plane, self._pool, self._say = client, plane, pool, say
        self._attempt = _Attempt(0, False, 0, 0)
        self._has_begun, self._closed_for, self._next_try = False, 0, 0.0
        self._said = ""

    def serve(self, duties: Duties) -> None:
        """Does what it can of these. Whatever fails is due again at the next call."""
        for step in (self._schedule, self._answer, self._vouch):
            try:
                step(duties)
            except RollcallError as error:
                self._tell(f"Waiting for the control plane: {error.message}")

    def _tell(self, line: str) -> None:
        if line != self._said:
            self._say(line)
        self._said = line

    def _send(self, word: requests.ControlPlaneSays) -> None:
        with contextlib.suppress(Refused):  # That release is over.
            self._client.decide(word)

    def _schedule(self, duties: Duties) -> None:
        if time.monotonic() < self._next_try:
            return
        self._next_try = time.monotonic() + PULSE_S
        to_close, to_open = (_named(duties, hosts) for hosts in (duties.to_close, duties.to_open))
        if to_close and self._closed_for != duties.release:
            self._plane.close(to_close)
            self._closed_for = duties.release
            self._say(f"Hosts that the scheduler leaves out until they pass: {len(to_close):,}.")
        if not self._has_begun:
            self._plane.begin()
            self._has_begun = True
        if duties.needs_start and (why := self._plane.unstarted()):
            self._tell(f"No daemon is released yet: {why[0]}")
        elif to_close or to_open:
            if to_open:
                self._plane.open(to_open)
            self._send(requests.ControlPlaneSays(release=duties.release, closed=bool(to_close), opened=[*to_open]))

    def _answer(self, duties: Duties) -> None:
        if duties.questions and self._has_begun:
            known = self._plane.asked_for(duties)
            yes, no = ({q.id: q.index for q in duties.questions if (q.id in known) == side} for side in (True, False))
            self._send(requests.ControlPlaneSays(release=duties.release, asked_for=yes, denied=no))

    def _vouch(self, duties: Duties) -> None:
        now = time.monotonic()
        if duties.attempt != self._attempt.number:
            self._attempt = _Attempt(duties.attempt, not duties.at_work, now, now - PULSE_S)
        attempt = self._attempt
        if attempt.look and attempt.look.done():
            look, attempt.look = attempt.look, None
            if word := self._judge(duties, attempt, look.result(), now):
                self._send(requests.ControlPlaneSays(release=duties.release, attempt=attempt.number, daemons=word))
        elif attempt.number and not attempt.look and now >= attempt.looked + PULSE_S:
            attempt.look = self._pool.submit(self._idle, duties)

    def _idle(self, duties: Duties) -> list[str]:
        try:
            return self._plane.idle(duties)
        except RollcallError as error:
            return [error.message]

    def _judge(self, duties: Duties, attempt: _Attempt, idle: list[str], now: float) -> _Word:
        """Returns the word that is due. Another command may have been the first to see the daemons at work."""
        has_lapsed = bool(idle) and (attempt.has_worked or now > attempt.began + _LONGEST_GAP_S)
        has_lapsed |= now > attempt.looked + _LONGEST_GAP_S
        attempt.is_whole = not duties.at_work or (attempt.is_whole and not has_lapsed)
        attempt.looked, attempt.has_worked = now, not idle
        if idle:
            self._tell(f"The watch cannot count yet: {idle[0]}" + f", and {len(idle) - 1:,} more" * (len(idle) > 1))
        if not attempt.is_whole:
            return "lapsed"
        return "" if idle else "at-work" if not duties.at_work else "steady" if duties.is_ending else ""


def _named(duties: Duties, hosts: list[str]) -> Hosts:
    return {host: duties.aliases.get(host, []) for host in hosts}
