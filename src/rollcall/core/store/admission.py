"""When reports wait in the ledger's lobby, and the leader's pace in admitting what waits there."""

from math import inf

from rollcall.core.ledger import entries
from rollcall.core.ledger.state import State
from rollcall.core.ledger.world import World
from rollcall.core.store.placement import RETRY_S

LOT_BYTES = 8 << 20  # Uncompressed. A read waits for about two lots, and smaller ones merge less efficiently.
AGENTS_PER_LOT = 8000  # Each lot has costs that grow with the fleet, so a larger one gets larger lots.
LATER_REPORT_BYTES = 48 << 10  # What merges in the time that it takes to end and judge a few rows.
READER_S = 5.0  # Whoever has read this lately will read again.
MOST_UNPACED_AGENTS = 8000  # More could hold the gateways' renewals up for longer than a lease.


class Pacing:
    """Reports merge fastest as they come, in large lots. Any replica that has a reason to slow that down says so."""

    def __init__(self) -> None:
        self.read_at = -inf
        self._proposed_at = -inf

    def is_due(self, state: State, now: float) -> bool:
        # Under the first rules, no rebuild is ordered yet or some replica may be unable to apply the entry.
        if state.paced or state.warm or state.first_rules or now < self._proposed_at + RETRY_S:
            return False
        if now > self.read_at + READER_S and not state.jobs and len(state.sources) <= MOST_UNPACED_AGENTS:
            return False
        self._proposed_at = now
        return not all(source.last_report for source in state.sources.values())


class Admission:
    """The next lot is admitted once this store has merged the last."""

    def __init__(self) -> None:
        self._through, self._reports_at, self._backup_at = 0, -inf, -inf

    def plan(self, world: World, now: float) -> list[entries.Planned]:
        state, ahead = world.state, world.backup.ahead
        planned: list[entries.Planned] = []
        whole = state.waiting_parts and len(state.waiting_parts) == len(state.backup_missing)
        if whole and not (ahead and ahead.busy) and now > self._backup_at + RETRY_S:
            self._backup_at = now
            planned.append(entries.AdmitBackup())
        if state.lobby and (next(iter(state.lobby)) > self._through or now > self._reports_at + RETRY_S):
            world.catch_up()
            self._through, self._reports_at = _end_of_lot(state), now
            planned.append(entries.Admit(self._through))
        return planned


def _end_of_lot(state: State) -> int:
    room = LOT_BYTES * (1 + len(state.sources) // AGENTS_PER_LOT)
    for ticket, saved in state.lobby.items():
        if (room := room - saved.size - LATER_REPORT_BYTES * (not saved.first)) <= 0:
            return ticket
    return state.last_ticket
