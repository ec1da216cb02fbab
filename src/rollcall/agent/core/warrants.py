"""Keeping the daemons held on a host that a hold or a hand-back has left for later. See journal/warrants.md.

A warrant needs no session, lease or fresh generation: the host may be blind or just booted, and the store may stand by.
So the agent judges it alone, and all that it can ever bring about is a hold.
"""

from math import inf

from rollcall.agent.core.effects import Effect, Judged
from rollcall.agent.core.fence import Fence
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import RELEASING, Action, Signed, Warrant, verify

HOLD_AGAIN_S = 5.0  # After a hold that has left a daemon running, or whose result no scan shows.


class Warrants:
    def __init__(self, host: str, fence: Fence, effects: list[Effect]) -> None:
        self._host, self._fence, self._effects = host, fence, effects
        self._heard: dict[int, Signed] = {}  # By link: the last one.
        self.in_force: dict[int, Signed] = {}  # Those that it has accepted. They outlast their connections.
        self._may_run = False  # A daemon, by a scan since the last hold.
        self._hold_at = -inf
        self._holding: tuple[int, Signed] | None = None  # The link and the warrant of the hold under way.
        self._last_error = ""

    def hear(self, link: int, signed: Signed | None) -> bool:
        """Takes the link's present warrant, or its lack of one. Returns whether one is in force."""
        if signed is None:
            self._heard.pop(link, None)
            self.in_force.pop(link, None)
        elif signed != self._heard.get(link):
            self._heard[link] = signed
            self.in_force.pop(link, None)
            try:
                self._check(verify(signed, Warrant, self._fence.operator))
                self.in_force[link] = signed
            except RollcallError as error:
                self._tell(link, signed, False, error.code)
        return bool(self.in_force)

    def judge_anew(self) -> None:
        """Has each link's next warrant checked again, as after a change of the signing key."""
        self._heard.clear()

    def _check(self, warrant: Warrant) -> None:
        """Refuses one that a restored or replaced store may be showing again."""
        fence = self._fence
        if self._host not in warrant.hosts:
            raise Refused("the warrant is for other hosts", code="wrong-host")
        if warrant.generation <= fence.generation and fence.signed_for not in ("", warrant.store):
            raise Refused("this host has obeyed another store", code="other-store")
        if fence.released_at > (warrant.generation, warrant.index):
            raise Refused("this host has been released since", code="approval-used")

    def note_scan(self, *, may_run: bool) -> None:
        """Takes in whether a daemon may run. A scan that has failed cannot rule that out."""
        self._may_run, self._hold_at = may_run, self._hold_at if may_run else -inf

    def note_action(self, action: Action) -> None:
        """Ends every warrant once the operator has had the daemons released."""
        if action in RELEASING:
            self.in_force.clear()

    def begin_hold(self, now: float) -> bool:
        """Returns whether a hold is due. If so, the caller must carry it out, and then call `end_hold`."""
        if not (self.in_force and self._may_run and now >= self._hold_at):
            return False
        self._may_run, self._hold_at, self._holding = False, now + HOLD_AGAIN_S, next(iter(self.in_force.items()))
        return True

    def end_hold(self, error: str) -> bool:
        """Returns whether the action that has just ended was such a hold, and logs it unless it failed as before."""
        holding, self._holding = self._holding, None
        if holding and not (error and error == self._last_error):
            self._last_error = error
            self._tell(*holding, True, error and f"failed: {error}")
        return bool(holding)

    def _tell(self, link: int, signed: Signed, is_accepted: bool, reason: str) -> None:
        self._effects.append(Judged(link, Order("warrant", "hold", self._host, {}, signed), is_accepted, reason))
