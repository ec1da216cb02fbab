"""The facts, with the rules' caches beside them. Every rule takes one."""

from collections.abc import Callable
from math import inf

from rollcall.model.errors import Unavailable
from rollcall.model.tables import Key
from rollcall.replica.facts.backup.lookalikes import Lookalikes
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.missing import Missing
from rollcall.replica.facts.proofs import Proofs
from rollcall.replica.facts.rows.reported import Notes
from rollcall.replica.facts.state import State
from rollcall.replica.rules.addresses.held_astray import HeldAstray
from rollcall.replica.rules.addresses.spaces import Spaces
from rollcall.replica.rules.conflicts.judging import Judging
from rollcall.replica.rules.conflicts.troubles import Troubles
from rollcall.replica.rules.cover.claimants import Claimants
from rollcall.replica.rules.cover.cover import Cover

JUDGED_KEYS = 300  # In one step: about 8 ms.


class World(Facts):
    def __init__(self, state: State | None = None, notes: Notes | None = None) -> None:
        super().__init__(state, notes)
        state = self.state
        self.claimants = Claimants(state, self.topology, self.claims)
        self.cover = Cover(state, self.topology, self.claimants)
        self.held_astray = HeldAstray(self.topology, self.claims)
        self._spaces = Spaces(state, self.topology, self.claims, self.backup, self.held_astray)
        self._troubles = Troubles(state, self.topology, self.claims, self.backup, self._spaces)
        self._judging = Judging(state, self.topology, self.claims, self._spaces, self._troubles)
        self._lookalikes = Lookalikes(self)
        self.proofs = Proofs()
        self.missing = Missing()
        self._judged = False
        self.spoiled = False  # A change failed half-way. Only the log can put that right.

    @property
    def troubles(self) -> Troubles:
        """Returns the troubles, once every key is judged.

        That can be a long wait, so whoever asks about a few uses `troubles_of`.
        """
        if self.claims.changed or not self._judged:
            self.judge()
        return self._troubles

    @property
    def troubles_so_far(self) -> Troubles:
        """Returns the troubles without judging more.

        They differ between replicas, so use them only to show progress.
        """
        return self._troubles

    def troubles_of(self, table: str, key: Key) -> Troubles:
        """Returns the troubles, which are right for this key and for those that it belongs to.

        Any other may be out of date.
        """
        if not self.judge(0):
            self._judging_step(self._judging.catch_up, table, key)
        return self._troubles

    def has_unbound(self, subnet: str) -> bool:
        """Returns whether a port has an address there that the registrar never held."""
        if not self.judge(0):
            self._judging_step(self._judging.check_registrar, subnet)
        return subnet in self._troubles.unbound

    @property
    def spaces(self) -> Spaces:
        self.judge(0)
        return self._spaces

    @property
    def lookalikes(self) -> Lookalikes:
        return self._lookalikes.follow(self.joins)

    @property
    def unjudged(self) -> int:
        """Returns about how many keys wait to be judged."""
        return 0 if self.judge(0) else self._judging.backlog

    def judge(self, most: float = inf) -> bool:
        """Does now, for so many keys, what asking for `troubles` would have to wait for.

        It returns whether that was all. When it is called changes no answer.
        """
        self.check_sound()
        if self.claims.changed:
            self._judging_step(self._judging.collect)
            self.claims.changed, self._judged = False, not self._judging.backlog
        if most and not self._judged:
            self._judging_step(self._judging.advance, most)
            self._judged = not self._judging.backlog
        return self._judged

    def judge_ahead(self) -> bool:
        """Does one step of `Judging.look_ahead`. Returns whether there is more."""
        if not self.judge(0):
            self._judging_step(self._judging.look_ahead, JUDGED_KEYS)
        return self._judging.can_look_ahead

    def _judging_step(self, step: Callable[..., None], *arguments: object) -> None:
        self.spoiled = True
        step(*arguments)
        self.spoiled = False

    def check_sound(self) -> None:
        """Raises `Unavailable` if a change has failed half-way."""
        if self.spoiled:
            raise Unavailable("This replica's store has failed, and is starting again.")
