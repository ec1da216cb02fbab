"""Refused commands, counted until a trusted store has saved them. A flood costs a bounded amount of memory."""

from math import inf

from msgspec.structs import replace

from rollcall.model.protocol.agent import Rejection

DETAILED = 24  # Beyond this many kinds, resources are left out; beyond twice as many, everything but the count.
MAX_TEXT = 200
REPORT_AFTER_S = 3.0  # They ride with any report, but cause one only this late, so a zombie cannot load the store.


class Audit:
    def __init__(self) -> None:
        self.due_at = inf
        self.extra_s = 0.0  # In a large fleet, each agent waits a different time.
        self._counted: dict[Rejection, Rejection] = {}

    def add(self, rejection: Rejection, now: float) -> None:
        kind = replace(
            rejection, at=0.0, count=0, resource=rejection.resource[:MAX_TEXT], reason=rejection.reason[:MAX_TEXT]
        )
        if kind not in self._counted and len(self._counted) >= DETAILED:
            kind = replace(kind, resource="", reason=kind.reason.partition(":")[0])
        if kind not in self._counted and len(self._counted) >= 2 * DETAILED:
            kind = Rejection(0.0, "", 0, "", "", "various", 0)
        known = self._counted.get(kind) or replace(kind, at=rejection.at)
        self._counted[kind] = replace(known, count=known.count + rejection.count)
        self.due_at = min(self.due_at, now + REPORT_AFTER_S + self.extra_s)

    def take(self) -> list[Rejection]:
        taken = list(self._counted.values())
        self._counted.clear()
        self.due_at = inf
        return taken
