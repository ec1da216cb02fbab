"""How much one host may put into the store, so that a liar cannot fill it. See journal/bugs/lying-agent.md.

It counts what was sent and not what is left of that, since a liar's removals may be lies too.
"""

from itertools import chain

from rollcall.model import blocks
from rollcall.model.protocol.agent import Blinded, Report
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.fleet.state import Source

MAX_BYTES = 1 << 30  # Two of the largest reports, unpacked.
_AUDIT_RECORD_BYTES = 500
# It is stored, and compared as a code, so it may not be reworded.
SPENT = "it has reported over 1 GiB. If you trust it, run `rollcall epoch renew` or load a standby's next backup"


def admits(facts: Facts, source: Source, report: Report) -> bool:
    """Charges the report to its host, and returns whether the allowance covers it. Otherwise the host becomes blind."""
    size = sum(map(blocks.stated_size, report.added)) + _AUDIT_RECORD_BYTES * len(report.rejections)
    for departure in report.departures:
        size += sum(map(blocks.stated_size, departure.blocks)) + len(departure.destination)
    if report.pending or report.notes:
        size += sum(map(blocks.stated_size, chain(*report.pending.values()))) + sum(map(len, report.notes.values()))
    spent = facts.state.fleet.spent
    if (total := spent.get(source.host, 0) + size) > MAX_BYTES:
        sessions.end_session(facts, source, Blinded(SPENT))
    elif size:
        spent[source.host] = total
    return total <= MAX_BYTES


def refill(facts: Facts) -> None:
    """Renews every host's allowance, and has those that had spent it connect again."""
    facts.state.fleet.spent = {}
    for source in [each for each in facts.state.fleet.sources.values() if each.lapse and each.lapse.why == SPENT]:
        if connection := sessions.connection_of(facts.state, source):
            sessions.drop(facts, connection, "it may report again")
