"""What stands in for the `guarantors` of a copy from before the rebuild. See journal/witnesses.md.

Such a copy has only the list of hypervisors in common with a history that went on from it. So that history does nothing
that the copy could repeat until half of them have obeyed it, and so remember it. A store that may be such a copy asks
more than half. Those that are attested or retired still count, since that word can be lost too.
"""

from itertools import filterfalse
from typing import NamedTuple

from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.state import State


class Count(NamedTuple):
    lacking: tuple[str, ...] = ()  # Listed hypervisors that have not obeyed in this incident.
    is_told: bool = True  # Enough remember this history.
    is_asked: bool = True  # Enough have said what they remember of another.


def _listed(state: State) -> list[str]:
    rows = (state.map.backup_hosts or state.map.roster_hosts).values()
    return [row.host for row in rows if row.kind == "hypervisor"] or [row.host for row in rows if not row.kind]


class Tally:
    """The listed hypervisors that have yet to obey. It follows the reports, so that a count need not pass over them."""

    def __init__(self, state: State, topology: Topology) -> None:
        self.state, self._topology = state, topology
        self._obeyed: set[str] | None = None  # What it was made for,
        self._relistings = -1  # and when.
        self.listed, self.lacking = 0, dict[str, None]()

    def follow(self, obeyed: set[str]) -> None:
        if obeyed is not self._obeyed or self._relistings != self._topology.relistings:
            self._obeyed, self._relistings, listed = obeyed, self._topology.relistings, _listed(self.state)
            self.listed, self.lacking = len(listed), dict.fromkeys(filterfalse(obeyed.__contains__, listed))


def count(tally: Tally) -> Count:
    """Returns whether enough hypervisors have obeyed, and if not, which have yet to."""
    if (obeyed := tally.state.history.obeyed) is None:
        return Count()
    tally.follow(obeyed)
    spare = tally.listed - 2 * len(tally.lacking)
    is_told, is_asked = spare >= 0, spare > 0 or not tally.state.history.inquiry
    return Count(tuple(tally.lacking), is_told, is_asked) if tally.lacking and not (is_told and is_asked) else Count()


def has_answered(state: State) -> bool:
    """Returns whether a count is under way, and more than half of the listed hypervisors have obeyed."""
    if (obeyed := state.history.obeyed) is None:
        return False
    listed = _listed(state)
    return 2 * len(obeyed.intersection(listed)) > len(listed)


def begin(state: State) -> None:
    """Begins the count, at an incident's first generation."""
    state.history.obeyed = set()


def note_report(tally: Tally, source: Source) -> None:
    if (obeyed := tally.state.history.obeyed) is not None and source.obeys:
        obeyed.add(source.host)
        tally.lacking.pop(source.host, None)


def tick(tally: Tally) -> None:
    """Ends the count once enough hypervisors have obeyed. Until the rebuild settles, a list may be yet to come."""
    state = tally.state
    if state.history.obeyed is not None and (state.map.backup_hosts or state.epoch.has_settled):
        found = count(tally)
        if found.is_told and found.is_asked:
            state.history.obeyed = None
