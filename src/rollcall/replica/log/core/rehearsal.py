"""Before a leader issues a configuration, it asks every replica to try the folder in which that would be saved.

A replica that cannot save a configuration cannot rejoin after a restart, and a configuration cannot be called back. A
rehearsal only ever holds one up, so nothing that is committed depends on it.
"""

from collections.abc import Callable

from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import NO_ROOM, TryOutside
from rollcall.replica.log.core.member import NEVER, Member
from rollcall.replica.log.core.messages import Rehearse, Rehearsed


def take_part(member: Member, ask: Rehearse, answer: Callable[[Rehearsed], None]) -> None:
    if member.outside.trouble:
        answer(Rehearsed(ask.token, member.outside.trouble))
    elif not member.disk_trouble:
        member.outside.submit(TryOutside(), lambda trouble: answer(Rehearsed(ask.token, trouble)))


class Rehearsal:
    def __init__(self, member: Member, token: tuple[int, int]) -> None:
        self._member, self._token, self._began_at, self._asked_at = member, token, member.now, NEVER
        self._troubles: dict[int, str] = {}  # By those that have answered. Empty if it can write.
        take_part(member, Rehearse(token), lambda answer: self.note(member.id, answer))

    @property
    def is_old(self) -> bool:
        return self._member.now > self._began_at + self._member.tuning.silence

    def note(self, number: int, answer: Rehearsed) -> None:
        if answer.token == self._token:
            self._troubles[number] = answer.trouble

    def ask_the_rest(self) -> None:
        member = self._member
        if member.now >= self._asked_at + member.tuning.heartbeat:
            self._asked_at = member.now
            for number in self._awaited():
                if number != member.id:
                    member.send(number, Rehearse(self._token))

    def allows(self, configuration: Configuration, urgent: bool) -> bool:
        """A quorum must be able to save it. A full disk is borne beyond that, as at any other time. Any other trouble
        would not pass, so it holds up all but an `urgent` step: a swap, or the end of one begun."""
        able = [number for number, trouble in self._troubles.items() if not trouble]
        lasting = not urgent and any(trouble not in ("", NO_ROOM) for trouble in self._troubles.values())
        return self._has_ended() and not lasting and configuration.is_majority(able)

    def obstacle(self) -> str:
        """If it does not allow a configuration: what that waits for, or nothing if no replica has named a trouble."""
        failed = sorted((number, trouble) for number, trouble in self._troubles.items() if trouble)
        told = [f"replica {number} to be able to write in its credentials folder ({why})" for number, why in failed]
        return ", and ".join(told) if self._has_ended() else ""

    def _has_ended(self) -> bool:
        return self.is_old or not self._awaited()

    def _awaited(self) -> list[int]:
        """One that is silent, or cannot write already, has nothing to lose by a change."""
        member = self._member
        heard = {n: peer.hello for n, peer in member.peers.items() if member.hears(n) and peer.hello}
        sound = [n for n, hello in heard.items() if not hello.disk_trouble] + [member.id] * (not member.disk_trouble)
        return [number for number in sound if number not in self._troubles]
