"""Saving an agent's report: a difference against exactly the rows that the ledger holds for it."""

from msgspec.structs import replace

from rollcall.model.places import Place
from rollcall.model.protocol.agent import Report
from rollcall.model.views import AuditRecord
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import allowance, displaced, pending, sessions
from rollcall.replica.facts.fleet.state import Connection, SavedReport, Source
from rollcall.replica.facts.history import losses, majority
from rollcall.replica.facts.moves import holds, waits
from rollcall.replica.facts.requests import reservations
from rollcall.replica.facts.rows import dropped, renaming
from rollcall.replica.facts.rows.changes import change_rows
from rollcall.replica.facts.rows.state import Provenance
from rollcall.replica.facts.switches import Switch
from rollcall.replica.ledger import tasks


def save(facts: Facts, connection: Connection, source: Source, report: Report) -> None:
    """Saves a report, if it is the next of its source's session and within its host's allowance.

    A repeat is ignored, and one that does not build on the store's rows ends the connection.
    """
    state = facts.state
    if not source.session or report.session != source.session or report.sequence <= source.sequence:
        return
    if report.sequence != source.sequence + 1 or report.base != source.digest:
        sessions.drop(facts, connection, "its report does not build on what the store holds")
        return
    if facts.since(Switch.ALLOWANCE) and not allowance.admits(facts, source, report):
        return
    report = renaming.to_save(facts, source, report)
    when = state.epoch.generation, state.term, state.index, state.at
    origin = Provenance(source.id, source.session, report.sequence, *when, source.round, not source.last_report)
    firsts = facts.claims.columns.seen[:] if facts.claims.notes.dropped_to else None
    alters = report.added or report.removed or report.departures
    standing = report.obeys and not report.unfit, report.unfit[:300], report.legacy
    is_news = alters or report.sequence == 1 or (source.obeys, source.unfit, source.legacy) != standing
    hello, is_baseline = connection.hello, report.sequence == 1
    former = displaced.by(facts, source, hello) if is_baseline else None
    saved = SavedReport(report, origin, source.heard_version, former)
    own = displaced.returning(facts, source.host, hello) if is_baseline else []
    doubts = facts.topology.unsure.get(source.host, ())
    if alters:
        change_rows(facts, saved)
    if alters and state.moves.missing:
        holds.note_arrivals(facts, source.host, report)
    if former:
        displaced.note_awaited(facts, source, former)
        displaced.keep(facts, source.host, replace(former, is_interim=bool(own)))
    if state.map.displaced and (alters or former):
        displaced.note_returns(facts, source)
        if own or len(facts.claims.numbers_of("volumes", source)):
            displaced.note_renamed(facts)
    is_another_machine = bool(former) and not Place.parse(source.place).is_same_machine(Place.parse(hello.place))
    source.place, source.serial, source.keyed_at = hello.place, connection.serial, hello.keyed_at
    restarted = not source.heard or source.heard[0] != source.boot
    if report.holding != source.holding or restarted:
        holds.take(facts, source, report.holding, restarted)
    if "vms" in doubts and "vms" not in facts.topology.unsure.get(source.host, ()):
        source.windows = []
        waits.note_end(state)
    if is_baseline:
        losses.note_baseline(facts, source, hello, report, is_another_machine=is_another_machine)
        source.record, source.watched_s, source.watched_by = hello.record, report.watched_s or 0.0, 0
    elif report.watched_s is not None:
        source.watched_s, source.watched_by = report.watched_s, state.index
    source.queue_listed_by = report.queue_listed_by[:32]
    source.heard = source.boot, report.version
    source.sequence, source.digest, source.last_report = report.sequence, report.digest, origin
    source.obeys, source.unfit, source.legacy = standing
    majority.note_report(facts.tally, source)
    if report.sequence == 1:
        source.baseline = state.fleet.round_wanted = state.index
        losses.note_acceptance(facts, source)
    if report.round:
        sessions.answer(facts, (source,), report.round)
    if firsts:
        dropped.screen(facts.claims, source, firsts, bool(report.departures))
    if is_news:
        facts.changed(source)
    else:  # As when a whole fleet tells of commands that it refused.
        facts.notify(source.gateway, source.connection)
    for refusal in report.rejections:
        who = f"{refusal.sender[:100]} (generation {refusal.generation})"
        what = f"{refusal.action[:20]} {refusal.resource[:100]} on {source.host}"
        why, count = refusal.reason[:200], refusal.count
        facts.audit(
            AuditRecord(
                index=state.index, at=state.at, kind="refused-command", who=who, what=what, why=why, count=count
            )
        )
    reservations.take_notes(facts, source, report)
    if source.tasks or source.unheard:
        tasks.settle(facts, source, report, restarted)
    pending.take(facts, source, report)
    if state.map.stand_ins and (alters or is_baseline):
        for other in [state.fleet.sources[id] for id in state.map.stand_ins]:
            if other.retired or facts.topology.sources[other.host][0] is other:
                del state.map.stand_ins[other.id]
