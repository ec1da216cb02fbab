"""Each source's actions that may yet take effect. Only its rows end one, since an agent may have lost its disk."""

from collections.abc import Iterable

from rollcall.model import blocks
from rollcall.model.pending import CHANGED, Pending
from rollcall.model.protocol.agent import Report
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import terms


def note(source: Source, pending: Iterable[Pending]) -> None:
    source.pending = sorted({*source.pending, *pending})


def take(facts: Facts, source: Source, report: Report) -> None:
    """Once the report's rows are saved."""
    for action in report.pending.keys() & CHANGED:
        tables = blocks.decode(report.pending[action], CHANGED[action])
        note(source, (Pending(action, table, row) for table, rows in tables.items() for row in rows))
    if source.pending:
        source.pending = [each for each in source.pending if _stands(facts, source, _renamed(facts, each))]
        facts.state.fleet.with_pending[source.id] = None
    if not source.pending:
        facts.state.fleet.with_pending.pop(source.id, None)


def creates(facts: Facts, table: str = "") -> list[Pending]:
    """Of VMs that are not known to be made or abandoned. Their agents never hear of that, and go on telling."""
    state = facts.state
    return [
        each
        for id in state.fleet.with_pending
        if (source := state.fleet.sources.get(id)) and not source.retired
        for each in source.pending
        if each.action == "create" and table in ("", each.table)
        if each.vm not in state.requests.created and not terms.is_spent_vm_id(state, each.vm)
    ]


def of(facts: Facts, source: Source) -> list[Pending]:
    """Under the ids that its rows have in the store."""
    return [_renamed(facts, each) for each in source.pending]


def _renamed(facts: Facts, pending: Pending) -> Pending:
    return pending._replace(row=facts.joins.row(pending.table, pending.row))


def _stands(facts: Facts, source: Source, pending: Pending) -> bool:
    rows = (claim.row for claim in facts.claims.own([source], pending.table, [pending.row]) if not claim.ending)
    return pending.stands(rows, facts.topology.unsure.get(source.host, ()))
