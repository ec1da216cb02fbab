"""Saving an agent's report: a difference against exactly the rows that the ledger holds for it."""

from collections.abc import Collection
from functools import cache

from rollcall.core.ledger import jobs, sessions
from rollcall.core.ledger.reported import Claim
from rollcall.core.ledger.state import Connection, Ending, Provenance, Source
from rollcall.core.ledger.world import World
from rollcall.model import blocks
from rollcall.model.tables import Row, Tables, row_key
from rollcall.model.views import AuditRecord
from rollcall.protocol.agent import Report


def save(world: World, connection: Connection, source: Source, report: Report) -> None:
    state = world.state
    if not source.session or report.session != source.session or report.sequence <= source.sequence:
        return
    if report.sequence != source.sequence + 1 or report.base != source.digest:
        sessions.drop(world, connection, "its report does not build on what the store holds")
        return
    origin = Provenance(source.id, source.session, report.sequence, state.generation, state.term, state.index, state.at)
    if report.added or report.removed or report.departures:
        _change_rows(world, source, report, origin)
        state.changed_index = state.index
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


def _change_rows(world: World, source: Source, report: Report, origin: Provenance) -> None:
    claims, state = world.claims, world.state
    departures = [(departure.why, blocks.decode(departure.blocks)) for departure in report.departures]
    removed = blocks.decode(report.removed)
    # Only a later report can remove rows, or change what earlier rows mean.
    arrivals = blocks.decode(report.added) if source.last_report and (removed or _has_subnets(report.added)) else {}
    subnets = sorted(
        {row[0] for rows in (removed, arrivals) for row in rows.get("subnets", ()) if row[4] == source.host}
    )
    if subnets:
        claims.merge()
    was_registrar = {subnet: world.topology.binds(source.id, subnet) for subnet in subnets}

    ending = cache(lambda why: Ending(state.index, why, source.round, state.at))
    causes = {(table, row): why for why, tables in departures for table, rows in tables.items() for row in rows}
    for table, rows in removed.items():
        stays = {row_key(table, row) for row in arrivals.get(table, ())}
        held: dict[Row, list[Claim]] = {}
        for claim in claims.own(source, table, rows):
            if not claim.ending:
                held.setdefault(claim.row, []).append(claim)
        for row in rows:
            why = "changed" if row_key(table, row) in stays else causes.get((table, row), "")
            for claim in held.pop(row, ()):
                claims.end(table, claim, ending(why))
            if why != "changed" or table == "exports":  # A volume that changes clients has left one.
                state.removed_index = state.index
    for block in report.added:
        claims.add(block, origin)
    for row in (row for tables in (removed, *(left for _, left in departures)) for row in tables.get("ips", ())):
        if causes.get(("ips", row)) != "deleted" and not world.topology.binds(source.id, row[0]):
            state.vanished[row[0]] = state.removed_index = state.index

    gone = {(table, row) for table, rows in removed.items() for row in rows}
    told = _told_before(world, source, causes) if source.last_report and not source.sequence else set()
    for cause, tables in departures:
        passed: Tables = {
            table: [row for row in rows if (table, row) not in gone and _departure(table, row, cause) not in told]
            for table, rows in tables.items()
        }
        if any(passed.values()):
            claims.add(blocks.pack(blocks.build(passed)), origin, ending(cause))
            state.removed_index = state.index

    if subnets:
        claims.merge()
    for subnet in subnets:
        if world.topology.binds(source.id, subnet) != was_registrar[subnet]:
            claims.recast(source, subnet)


def _has_subnets(added: list[bytes]) -> bool:
    return any("subnets" in blocks.unpack(block).tables for block in added)


def _departure(table: str, row: Row, why: str) -> tuple[str, Row, str]:
    """A VM's cause is told for every state that it was in, but was recorded only for the last."""
    return table, row[:1] if table == "vms" else row, why


def _told_before(world: World, source: Source, left: Collection[tuple[str, Row]]) -> set[tuple[str, Row, str]]:
    """A restarted agent repeats what its machine remembers. An old departure must not pass for a new one."""
    return {
        _departure(table, claim.row, claim.ending.why)
        for table in {table for table, _ in left}
        for claim in world.claims.own(source, table, (row for its, row in left if its == table))
        if claim.ending
    }
