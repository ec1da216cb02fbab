"""What an advance of the epoch after a cold start puts in doubt. See `facts.gaps`."""

from rollcall.replica.facts import suspension
from rollcall.replica.facts.facts import Facts


def note_advance(facts: Facts) -> None:
    """In a new generation no agent can object to the last cold start, so any doubt of it becomes final."""
    suspension.note_advance(facts)
    gaps = facts.state.gaps
    if gaps.rolled_back:
        facts.state.evidence.proved, facts.state.evidence.lost = 0, facts.state.index
        for source in facts.state.fleet.sources.values():
            source.windows = []
    gaps.rolled_back = ""
