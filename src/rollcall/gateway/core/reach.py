"""Which stores' machines can be reached at all, found out only while the gateway is getting nowhere.

A kernel accepts or refuses a connection however busy, stopped or dead the store is. So silence tells a cut in the
network from an election, a restart and overload, which look the same on the gateway's own link.
"""

from math import inf

from rollcall.gateway.core.effects import Effect, Knock

FIRST_KNOCK_AFTER_S, KNOCK_EVERY_S = 0.4, 0.2
SILENT_AFTER_KNOCKS = 5  # Counted and not timed, so that the gateway's own pause makes nobody silent.


class Reach:
    """For one stretch without progress."""

    def __init__(self, stores: list[str], effects: list[Effect]) -> None:
        self.stalled_since = inf
        self._unanswered = list(stores)
        self._effects = effects
        self._knocks, self._knocked_at = 0, -inf

    @property
    def silent(self) -> list[str]:
        return self._unanswered if self._knocks >= SILENT_AFTER_KNOCKS else []

    def tick(self, waiting_since: float, now: float) -> None:
        self.stalled_since = min(self.stalled_since, waiting_since)
        if now >= max(self.stalled_since + FIRST_KNOCK_AFTER_S, self._knocked_at + KNOCK_EVERY_S - 1e-3):
            self._knocks, self._knocked_at = self._knocks + 1, now
            self._effects += map(Knock, self._unanswered)

    def on_answer(self, address: str) -> None:
        self._unanswered = [store for store in self._unanswered if store != address]
