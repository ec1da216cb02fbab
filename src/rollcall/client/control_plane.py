"""The command's part in a release: it carries the store's duties to the control plane, and its answers back.

The store waits for each answer, so a command that dies costs only time.
"""

import contextlib
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import Executor, Future
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, NamedTuple, Protocol, TypeVar

from rollcall.client import Client
from rollcall.model import requests
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.handback import Attempt, Duties, Proposal

PULSE_S = 1.0
SETTLE_S = 60.0
LOOKS_AT_ONCE = 8  # One for each lane, and for each of the other repeated calls.
_LONGEST_GAP_S = 60.0  # Between two looks at the daemons. In a longer one, anything may have happened.
_FORESEE_EVERY_S, _KEEP_EVERY_S = 5.0, 10.0
_START = "the start"  # No lane's name.
_CLOSED = "the closed hosts"  # Likewise.
Hosts = Mapping[str, list[str]]  # Each with its other names.
_Word = Literal["", "at-work", "done", "lapsed", "steady", "harmful"]
T = TypeVar("T")


@dataclass
class Forecast:
    """What a batch's daemons would do with the records as they are."""

    harms: dict[str, str] = field(default_factory=dict)  # By host, in words.
    occupied: list[str] = field(default_factory=list)  # Those that may have work to do, even with no guest.
    needs_start: bool = False  # They must wait until `unstarted` gives no reason.
    waits: list[str] = field(default_factory=list)  # What else they must wait for.


class Settling:
    """Times the while after a first round, in which its last changes may yet show."""

    def __init__(self) -> None:
        self._since: dict[tuple[str, str], tuple[int, float]] = {}  # By lane and subject: the attempt, and the time.

    def has_lasted(self, attempt: Attempt, is_shown: bool, seconds: float = SETTLE_S, subject: str = "") -> bool:
        """Returns whether the first round was first shown so long ago, in this attempt."""
        key, now = (attempt.lane, subject), time.monotonic()
        if is_shown and self._since.get(key, (0, 0))[0] != attempt.number:
            self._since[key] = attempt.number, now
        number, since = self._since.get(key, (0, 0))
        return number == attempt.number and now >= since + seconds


class ControlPlane(Protocol):
    """Each call may be repeated, and raises `RollcallError` if it cannot answer."""

    kind: Literal["openstack", "script"]

    def begin(self) -> None:
        """Notes whatever tells a later request from what was there before."""

    def close(self, hosts: Hosts) -> None:
        """Keeps its scheduler and its failover from these hosts, with a mark that says who did."""

    def keep_closed(self) -> None:
        """Does whatever must be repeated, lest it take those hosts for dead."""

    def open(self, hosts: Hosts) -> None:
        """Puts back those that have the mark."""

    def open_all(self, hosts: Collection[str]) -> None:
        """Does the same for every host of the store, by whatever name."""

    def unstarted(self) -> list[str]:
        """Returns why a daemon that started now would find no control plane."""

    def unready(self) -> list[str]:
        """Returns why a build would fail on any host, although the control plane runs. It is quick."""

    def foresee(self, duties: Duties, batch: Proposal, store: Client) -> Forecast:
        """Returns what its records would make these daemons do to the guests that the store knows."""

    def idle(self, duties: Duties, attempt: Attempt) -> list[str]:
        """Returns why the batch's daemons are not all at work, in this attempt."""

    def has_done_first_round(self, duties: Duties, attempt: Attempt) -> bool:
        """Returns whether each has done all that `foresee` does not rule out. It is asked while none is idle."""

    def asked_for(self, duties: Duties) -> Collection[str]:
        """Returns the ids of the questions whose change has a harmless cause."""


class _Look(NamedTuple):
    idle: list[str]
    is_done: bool = False
    harms: dict[str, str] | None = None  # None: it has not looked for them.


@dataclass
class _Seen:
    """What this command has seen of one attempt."""

    number: int
    is_whole: bool  # It has looked from the start, with no gap.
    began: float
    looked: float
    has_worked: bool = False
    half_at_work: float | None = None  # Since when.
    foreseen: float = 0
    harms: dict[str, str] = field(default_factory=dict)  # As they were then.


class _Call(NamedTuple):
    number: int  # Of the proposal or attempt.
    made: float
    answer: Future[Any] | None  # None once it has been taken.


class Liaison:
    def __init__(
        self,
        client: Client,
        plane: ControlPlane,
        pool: Executor,
        say: Callable[[str], None],
        require_stamps: Callable[[], None],
    ) -> None:
        """`pool` looks at the daemons, so that no question waits for a slow answer about them.

        `require_stamps` raises unless the database is the one that the release began with."""
        self._require_stamps = require_stamps
        self._client, self._plane, self._pool, self._say = client, plane, pool, say
        self._seen: dict[str, _Seen] = {}  # By lane.
        self._calls: dict[str, _Call] = {}  # Likewise.
        self._has_begun, self._closed_for, self._next_try = False, 0, 0.0
        self._unstarted = ["nothing has been heard of the control plane"]
        self._said: dict[str, str] = {}

    def serve(self, duties: Duties) -> None:
        """Does what it can of these. Whatever fails is due again at the next call."""
        steps: list[Callable[[Duties], None]] = [self._keep_closed, self._await_start, self._schedule, self._answer]
        steps += [partial(self._clear, each) for each in duties.proposals if self._has_begun]
        for step in steps + [partial(self._vouch, each) for each in duties.attempts]:
            try:
                step(duties)
            except RollcallError as error:
                self._tell("", f"Waiting for the control plane: {error.message}")

    def _poll(self, lane: str, number: int, call: Callable[[], T], every_s: float = PULSE_S) -> T | None:
        """Returns the answer of the last such call once it has come, and makes one in the pool so often."""
        last, now = self._calls.get(lane), time.monotonic()
        if last and last.answer and not last.answer.done():
            return None
        if last and last.answer and last.number == number:
            self._calls[lane] = last._replace(answer=None)
            found: T = last.answer.result()
            return found
        if not last or last.number != number or now >= last.made + every_s:
            self._calls[lane] = _Call(number, now, self._pool.submit(call))
        return None

    def _tell(self, lane: str, line: str) -> None:
        if line != self._said.get(lane):
            self._say(line)
        self._said[lane] = line

    def _send(self, word: requests.ControlPlaneSays) -> None:
        if word.daemons not in ("harmful", "lapsed"):  # Any other word may let a batch begin or pass.
            self._require_stamps()
        with contextlib.suppress(Refused):  # That release is over.
            self._client.decide(word)

    def _keep_closed(self, duties: Duties) -> None:
        self._poll(_CLOSED, 0, self._plane.keep_closed, _KEEP_EVERY_S)

    def _await_start(self, duties: Duties) -> None:
        if duties.by_evidence or duties.needs_start:
            why = self._poll(_START, 0, self._plane.unstarted)
            self._unstarted = self._unstarted if why is None else why
            if why:
                waits = "No host is put in service" if duties.by_evidence else "No daemon is released"
                self._tell(_START, f"{waits} yet: {why[0]}")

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
        to_open = {} if duties.by_evidence and self._unstarted else to_open
        if to_open and (why := self._plane.unready()):
            self._tell("", f"No host is put in service yet: {why[0]}")
            to_open = {}
        if (to_close or to_open) and not (duties.needs_start and self._unstarted):
            if to_open:
                self._require_stamps()
                self._plane.open(to_open)
            self._send(requests.ControlPlaneSays(release=duties.release, closed=bool(to_close), opened=[*to_open]))

    def _answer(self, duties: Duties) -> None:
        if duties.questions and self._has_begun:
            known = self._plane.asked_for(duties)
            yes, no = ({q.id: q.index for q in duties.questions if (q.id in known) == side} for side in (True, False))
            self._send(requests.ControlPlaneSays(release=duties.release, asked_for=yes, denied=no))

    def _clear(self, proposal: Proposal, duties: Duties) -> None:
        lane, number = proposal.lane, proposal.number
        found = self._poll(lane, number, partial(self._plane.foresee, duties, proposal, self._client))
        if found and found.waits:
            self._tell(lane, f"No {lane} is released yet: {found.waits[0]}")
        if found and (found.harms or not (found.waits or (found.needs_start and self._unstarted))):
            for host, harm in found.harms.items():
                self._say(f"{host} stays held, as {harm}.")
            about = partial(requests.ControlPlaneSays, release=duties.release, lane=lane, number=number)
            self._send(about(daemons="cleared", harms=found.harms, occupied=found.occupied))

    def _vouch(self, attempt: Attempt, duties: Duties) -> None:
        now, lane, number = time.monotonic(), attempt.lane, attempt.number
        if not (seen := self._seen.get(lane)) or seen.number != number:
            seen = self._seen[lane] = _Seen(number, not attempt.at_work, now, now)
        is_due = attempt.is_ending or now >= seen.foreseen + _FORESEE_EVERY_S
        look = self._poll(lane, number, partial(self._look, duties, attempt, duties.by_evidence and is_due))
        if look and (word := self._judge(duties, attempt, seen, look, now)):
            about = partial(requests.ControlPlaneSays, release=duties.release, lane=lane, number=number)
            lead_s = now - (seen.half_at_work or now)
            self._send(about(daemons=word, harms=seen.harms if word == "harmful" else {}, lead_s=lead_s))

    def _look(self, duties: Duties, attempt: Attempt, foresees: bool) -> _Look:
        try:
            idle = self._plane.idle(duties, attempt)
            is_done = duties.by_evidence and not idle and self._plane.has_done_first_round(duties, attempt)
            return _Look(idle, is_done, self._plane.foresee(duties, attempt, self._client).harms if foresees else None)
        except RollcallError as error:
            return _Look([error.message])

    def _judge(self, duties: Duties, attempt: Attempt, seen: _Seen, look: _Look, now: float) -> _Word:
        """Returns the word that is due. Another command may have been the first to see the daemons at work."""
        idle = look.idle
        has_lapsed = bool(idle) and (seen.has_worked or now > seen.began + _LONGEST_GAP_S)
        has_lapsed |= now > seen.looked + _LONGEST_GAP_S
        seen.is_whole = not attempt.at_work or (seen.is_whole and not has_lapsed)
        seen.looked, seen.has_worked = now, not idle
        seen.half_at_work = (seen.half_at_work or now) if 2 * len(idle) <= len(attempt.daemons) else None
        if idle and not (duties.by_evidence and now < seen.began + 2 * _LONGEST_GAP_S and not attempt.at_work):
            others = f", and {len(idle) - 1:,} more" * (len(idle) > 1)
            self._tell(attempt.lane, f"The watch cannot count yet: {idle[0]}{others}")
        if _has_lasted(seen, look.harms, now):
            return "harmful"
        if not seen.is_whole:
            return "lapsed"
        if idle or not attempt.at_work:
            return "" if idle else "at-work"
        if attempt.is_ending:
            return "steady" if look.harms == {} or not duties.by_evidence else ""
        return "done" if look.is_done and not attempt.is_done else ""


def _has_lasted(seen: _Seen, harms: dict[str, str] | None, now: float) -> bool:
    """Takes in a forecast, and returns whether a harm has stayed in it. The store may trail a guest by seconds."""
    if harms is None or (harms and seen.harms and now < seen.foreseen + _FORESEE_EVERY_S):
        return False
    lasting = dict(harms.items() & seen.harms.items())
    seen.foreseen, seen.harms = now, lasting or harms
    return bool(lasting)


def _named(duties: Duties, hosts: list[str]) -> Hosts:
    return {host: duties.aliases.get(host, []) for host in hosts}
