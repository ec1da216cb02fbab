"""What a saved report does to its source's rows. It is the same whether or not the report has waited in the lobby."""

from collections.abc import Collection
from functools import cache

from rollcall_v04.v03.ledger.reported import Claim
from rollcall_v04.v03.ledger.state import Ending, SavedReport, Source
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model import blocks
from rollcall_v04.v03.model.tables import Row, Tables, row_key


def change_rows(world: World, saved: SavedReport) -> None:
    claims, state, report, origin = world.claims, world.state, saved.report, saved.origin
    source, index = state.sources[origin.source], origin.log_index
    state.changed_index = state.index
    if saved.first and not report.departures:  # Nearly every report of a rebuild.
        for block in report.added:
            claims.add(block, origin)
        return
    departures = [(departure.why, blocks.decode(departure.blocks)) for departure in report.departures]
    if any("ips" in tables for _, tables in departures):
        claims.merge_own(source)  # Only merged rows show whether it is their subnet's registrar.
    removed = blocks.decode(report.removed)
    # Only a later report can remove rows, or change what earlier rows mean.
    arrivals = blocks.decode(report.added) if not saved.first and (removed or _has_subnets(report.added)) else {}
    subnets = sorted(
        {row[0] for rows in (removed, arrivals) for row in rows.get("subnets", ()) if row[4] == source.host}
    )
    if subnets:
        claims.merge()
    was_registrar = {subnet: world.topology.binds(source.id, subnet) for subnet in subnets}

    ending = cache(lambda why: Ending(index, why, saved.after, origin.at))
    causes = {(table, row): why for why, tables in departures for table, rows in tables.items() for row in rows}
    for table, rows in removed.items():
        stays = {row_key(table, row) for row in arrivals.get(table, ())}
        held: dict[Row, list[Claim]] = {}
        for claim in claims.own([source], table, rows):
            if not claim.ending:
                held.setdefault(claim.row, []).append(claim)
        for row in rows:
            why = "changed" if row_key(table, row) in stays else causes.get((table, row), "")
            for claim in held.pop(row, ()):
                claims.end(table, claim, ending(why))
            if why != "changed" or table == "exports":  # A volume that changes clients has left one.
                state.removed_index = max(state.removed_index, index)
    for block in report.added:
        claims.add(block, origin)
    for row in (row for tables in (removed, *(left for _, left in departures)) for row in tables.get("ips", ())):
        if causes.get(("ips", row)) != "deleted" and not world.topology.binds(source.id, row[0]):
            state.vanished[row[0]] = max(state.vanished.get(row[0], 0), index)
            state.removed_index = max(state.removed_index, index)

    gone = {(table, row) for table, rows in removed.items() for row in rows}
    told = _told_before(world, source, saved, causes) if origin.sequence == 1 and not saved.first else set()
    for departure, (cause, tables) in zip(report.departures, departures, strict=True):
        if 0 < departure.version <= (saved.heard or 0):
            continue  # It was in a saved report, whether or not its rows are still remembered.
        repeats = () if saved.heard is not None and departure.version > saved.heard else told
        passed: Tables = {
            table: [row for row in rows if (table, row) not in gone and _departure(table, row, cause) not in repeats]
            for table, rows in tables.items()
        }
        if any(passed.values()):
            claims.add(blocks.pack(blocks.build(passed)), origin, ending(cause))
            state.removed_index = max(state.removed_index, index)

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


def _told_before(
    world: World, source: Source, saved: SavedReport, left: Collection[tuple[str, Row]]
) -> set[tuple[str, Row, str]]:
    """What is taken for a repeat, unless its version shows that it is new.

    A restarted agent repeats what its machine remembers. An old departure must not pass for a new one.
    Without versions, one is taken for new if its process has answered a call since it told it, in this generation:
    such a process knows that it was saved, and seldom repeats it.
    """
    versioned = saved.heard is not None and saved.report.version is not None
    heard = range(source.remembers[2], saved.after) if source.remembers and not versioned else ()
    # Where a host has clones, a restarted agent may take over the rows of the other machine.
    tellers = [source] if world.state.first_rules else world.topology.sources[source.host]
    return {
        _departure(table, claim.row, claim.ending.why)
        for table in {table for table, _ in left}
        for claim in world.claims.own(tellers, table, (row for its, row in left if its == table))
        if claim.ending and claim.ending.log_index not in heard
    }
