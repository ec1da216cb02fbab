"""The leader's part in a change of members: one configuration at a time, each installed before the next.

A configuration is *installed* once a quorum of its own has saved it in this term, and has committed an entry that was
added after it. No older one can then win an election, and every earlier entry is on a majority of its voters' disks.
"""

import itertools
from collections import deque
from collections.abc import Callable, Collection

from msgspec.structs import replace

from rollcall.model.protocol import notes
from rollcall.model.protocol.log import Change, Opaque
from rollcall.replica.log.core import roll
from rollcall.replica.log.core.configuration import Configuration, Invalid
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import AskChange, Changed, Kind
from rollcall.replica.log.core.rehearsal import Rehearsal
from rollcall.replica.log.core.spares import Spares

_MOST_ASKED = 100


class Changes:
    def __init__(self, member: Member, spares: Spares, stamp: int, add: Callable[[Kind, Opaque], int]) -> None:
        self._member, self._spares, self._stamp, self._add = member, spares, stamp, add
        self.asked: deque[tuple[int, AskChange]] = deque(maxlen=_MOST_ASKED)
        self.answers: list[tuple[int, Changed]] = []
        self.is_contested = False  # Some replica has a higher configuration, which an earlier leader never installed.
        self.rehearsal: Rehearsal | None = None
        self._rehearsals = itertools.count()
        self._marker = self._note_at = 0
        self._noted: notes.Note | None = None  # The last that this leader put in the log.

    def step(self, stalled: Callable[[], Collection[int]]) -> Configuration | None:
        """The next configuration, if one is due. The caller must make it this replica's at once."""
        if (due := self._due(stalled)) is None:
            self.rehearsal = None
            return None
        rehearsal = self.rehearsal = self.rehearsal or Rehearsal(self._member, (self._stamp, next(self._rehearsals)))
        now = self._member.configuration
        if rehearsal.allows(due, urgent=bool(self._spares.is_due or now.outgoing or now.note)):
            self.rehearsal = None
            return self._issue(due)
        rehearsal.ask_the_rest()
        if obstacle := rehearsal.obstacle():
            self._turn_down_requests(obstacle)
            self.rehearsal = None if rehearsal.is_old else rehearsal
        return None

    def _due(self, stalled: Callable[[], Collection[int]]) -> Configuration | None:
        member, now = self._member, self._member.configuration
        if not (self.asked or self.is_contested or now.is_changing or now.note or self._spares.is_due):
            return None
        if now.stamp != self._stamp:  # Or one that an earlier leader left on a few disks could outrank the next.
            return replace(now, stamp=self._stamp)
        self.is_contested = False
        if not self._is_installed():
            return None
        if now.note and now.note != self._noted and not now.outgoing:  # Both sets vote no longer than they must.
            self._noted, self._note_at = now.note, self._add("member", notes.encode(now.note))
        if member.commit < self._note_at:
            return None
        ready, told = roll.ready(member).difference(stalled()), now if now.outgoing else replace(now, note=None)
        if (wished := told.following(ready)) == told:
            wished = self._spares.swap(ready.intersection(self._holders())) or told
        while self.asked and wished == now:
            wished = self._take_request(now, ready)
        if wished == now:
            return None
        note = wished.note and replace(wished.note, at=wished.note.at or member.unix_time)
        return replace(wished, number=now.number + 1, note=note)

    def _take_request(self, now: Configuration, ready: Collection[int]) -> Configuration:
        """It is answered only once it changes nothing, that is, once an installed configuration has it."""
        (asker, ask), refusal = self.asked[0], ""
        try:
            if (wished := now.asked(ask.change, ready)) != now:
                return wished
        except Invalid as error:
            refusal = str(error)
        self.asked.popleft()
        self.answers.append((asker, Changed(ask.token, roll.members(self._member), refusal)))
        return now

    def _turn_down_requests(self, obstacle: str) -> None:
        """One that is in the configuration already gets no answer, since that may not be installed yet."""
        now, members = self._member.configuration, roll.members(self._member)
        members = replace(members, waiting_for=obstacle if now.number else "")
        while self.asked:
            asker, ask = self.asked.popleft()
            if ask.change.only_asks:
                self.answers.append((asker, Changed(ask.token, members, "")))
            elif refusal := _refusal(self._member, ask.change, f"a change of members needs {obstacle}"):
                self.answers.append((asker, Changed(ask.token, members, refusal)))

    def _issue(self, configuration: Configuration) -> Configuration:
        self._marker = self._add("member", f"configuration {configuration.number}".encode())
        return configuration

    def _is_installed(self) -> bool:
        member = self._member
        return member.commit >= self._marker and member.warm(member.standings(self._holders()))

    def _holders(self) -> list[int]:
        member = self._member
        saved = {number: peer.hello.recorded for number, peer in member.peers.items() if peer.hello}
        saved[member.id] = member.recorded
        return [number for number, version in saved.items() if version == member.configuration.version]


def _refusal(member: Member, change: Change, obstacle: str) -> str:
    now = member.configuration
    try:
        return obstacle if now.asked(change, roll.ready(member)) != now else ""
    except Invalid as error:
        return str(error)
