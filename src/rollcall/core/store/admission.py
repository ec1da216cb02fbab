"""The leader's pace in admitting what waits in the ledger's lobby: the next lot once it has merged the last."""

from math import inf

from rollcall.core.ledger import entries
from rollcall.core.ledger.state import State
from rollcall.core.store.placement import RETRY_S

LOT_BYTES = 8 << 20  # Uncompressed. A read waits for about two lots, and smaller ones merge less efficiently.


class Admission:
    def __init__(self) -> None:
        self._through, self._proposed_at = 0, -inf

    def plan(self, state: State, now: float) -> list[entries.Planned]:
        # Earlier versions cannot apply `Admit`, so a store that they have rebuilt is spared it while it is upgraded.
        if not state.lobby and (state.paced or state.warm or not state.ordered):
            return []
        if next(iter(state.lobby), 0) <= self._through and now < self._proposed_at + RETRY_S:
            return []
        room, self._proposed_at = LOT_BYTES, now
        for ticket, saved in state.lobby.items():
            self._through, room = ticket, room - saved.size
            if room <= 0:
                break
        return [entries.Admit(self._through)]
