"""What a cold start, and an advance of the epoch after one, put in doubt. See `facts.gaps`."""

from rollcall.replica.facts import eras
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.moves import stays
from rollcall.replica.facts.state import State


def _all_have_vouched(state: State) -> bool:
    reports = [each.last_report for each in state.fleet.sources.values() if each.last_report and not each.retired]
    return bool(reports) and all(last.log_index > state.gaps.cold for last in reports)


def start_cold(facts: Facts, nonce: bytes) -> None:
    if not facts.state.gaps.rolled_back and _all_have_vouched(facts.state):
        stays.note_no_loss(facts)
    eras.begin(facts, nonce)


def note_advance(facts: Facts) -> None:
    """In a new generation no agent can object to the last cold start, so any doubt of it becomes final."""
    gaps = facts.state.gaps
    if gaps.rolled_back:
        facts.state.evidence.proved, facts.state.evidence.lost = 0, facts.state.index
        for source in facts.state.fleet.sources.values():
            source.windows = []
    if gaps.rolled_back or not _all_have_vouched(facts.state):
        stays.note_loss(facts)
    gaps.rolled_back, gaps.cold_before_advance = "", gaps.cold
