"""Saving an agent's report: a difference against exactly the rows that the ledger holds for it."""

from rollcall_v04.v03.ledger import jobs, lobby, sessions
from rollcall_v04.v03.ledger.state import Connection, Provenance, SavedReport, Source
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.views import AuditRecord
from rollcall_v04.v03.protocol.agent import Report


def save(world: World, connection: Connection, source: Source, report: Report) -> None:
    state = world.state
    if not source.session or report.session != source.session or report.sequence <= source.sequence:
        return
    if report.sequence != source.sequence + 1 or report.base != source.digest:
        sessions.drop(world, connection, "its report does not build on what the store holds")
        return
    origin = Provenance(source.id, source.session, report.sequence, state.generation, state.term, state.index, state.at)
    if report.added or report.removed or report.departures:
        saved = SavedReport(report, origin, source.round, first=not source.last_report, heard=source.heard_version)
        lobby.take_report(world, source, saved)
    if not state.first_rules:
        source.heard = source.boot, report.version
    source.sequence, source.digest, source.last_report = report.sequence, report.digest, origin
    source.obeys, source.legacy = report.obeys, report.legacy
    if report.sequence == 1:
        source.baseline = state.round_wanted = state.index
        state.unvouched.discard(source.id)
    sessions.answer(world, source, report.round)
    world.changed(source)
    for refusal in report.rejections:
        who = f"{refusal.sender[:100]} (generation {refusal.generation})"
        what = f"{refusal.action[:20]} {refusal.resource[:100]} on {source.host}"
        why, count = refusal.reason[:200], refusal.count
        world.audit(
            AuditRecord(
                index=state.index, at=state.at, kind="refused-command", who=who, what=what, why=why, count=count
            )
        )
    jobs.settle(world, source, report.outcomes)
