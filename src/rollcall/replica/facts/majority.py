"""What stands in for the `witnesses` of a copy from before the rebuild. See journal/witnesses.md.

Such a copy has only the list of hypervisors in common with a history that went on from it. So that history does nothing
that the copy could repeat until half of them have obeyed it, and so remember it. A store that may be such a copy asks
more than half. Those that are attested or retired still count, since that word can be lost too.
"""

from typing import NamedTuple

from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.state import State


class Count(NamedTuple):
    lacking: tuple[str, ...] = ()  # Listed hypervisors that have not obeyed in this incident.
    is_told: bool = True  # Enough remember this history.
    is_asked: bool = True  # Enough have said what they remember of another.


def _listed(state: State) -> list[str]:
    rows = (state.map.backup_hosts or state.map.roster_hosts).values()
    return [row.host for row in rows if row.kind == "hypervisor"] or [row.host for row in rows if not row.kind]


def count(state: State) -> Count:
    if (obeyed := state.gaps.obeyed) is None:
        return Count()
    listed = _listed(state)
    if not (lacking := tuple(host for host in listed if host not in obeyed)):
        return Count()
    spare = len(listed) - 2 * len(lacking)
    return Count(lacking, spare >= 0, spare > 0 or not state.gaps.inquiry)


def has_answered(state: State) -> bool:
    """More than half of a list, in a count that has not ended."""
    if (obeyed := state.gaps.obeyed) is None:
        return False
    listed = _listed(state)
    return 2 * len(obeyed.intersection(listed)) > len(listed)


def begin(state: State) -> None:
    """At an incident's first generation."""
    state.gaps.obeyed = set()


def note_report(state: State, source: Source) -> None:
    if state.gaps.obeyed is not None and source.obeys:
        state.gaps.obeyed.add(source.host)


def tick(state: State) -> None:
    """Once they are enough, the count ends. Until the rebuild settles, a list may be yet to come."""
    if state.gaps.obeyed is not None and (state.map.backup_hosts or state.epoch.has_settled):
        found = count(state)
        if found.is_told and found.is_asked:
            state.gaps.obeyed = None
