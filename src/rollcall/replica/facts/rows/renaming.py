"""Keeps agents' rows under the backup's ids, where their own are made up. No rule then needs to know of two ids.

A report is renamed before it is saved. When the joins change, with the backup or by the operator's word, the rows that
are there already are taken out and put back, each with its own provenance and ending.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace

from rollcall.model import blocks
from rollcall.model.made_up import ID_COLUMNS, MADE_UP, all_as_reported, as_reported, made_up_columns
from rollcall.model.protocol.agent import Report
from rollcall.model.tables import COLUMNS, Tables
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.facts.backup.joins import Joins
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.moves.state import Itinerary
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import FORGOTTEN
from rollcall.replica.facts.rows.state import Ending


def rows_renamed(facts: Facts, report: Report) -> Report:
    """The same object if it is asked again under the same joins, so that threads can start on its blocks early."""
    if not report.made_up or not facts.backup.columns.layout:
        return report
    if (known := facts.renamed_reports.get(id(report))) and known[1] is facts.joins:
        return known[2]

    def renamed(packed: Sequence[bytes]) -> list[bytes]:
        row = facts.joins.row
        return blocks.encode(
            {table: [row(table, each) for each in rows] for table, rows in blocks.decode(packed).items()}
        )

    departures = [replace(each, blocks=renamed(each.blocks)) for each in report.departures]
    result = replace(report, added=renamed(report.added), removed=renamed(report.removed), departures=departures)
    facts.renamed_reports[id(report)] = report, facts.joins, result
    return result


def to_save(facts: Facts, report: Report) -> Report:
    """With its passages renamed as well."""
    if not report.made_up:
        return report
    facts.state.backup.meets_made_up_ids, result = True, rows_renamed(facts, report)
    facts.renamed_reports.pop(id(report), None)
    joined = {each.id: facts.joins.vm(each.id) for each in report.passages if each.table == "vms"}
    if not (joined := {old: new for old, new in joined.items() if old != new}):
        return result
    told = [*report.added, *report.removed, *(block for each in report.departures for block in each.blocks)]
    rows = blocks.decode(told, ("vms",)).get("vms", [])
    rows += [claim.row for vm in joined for claim in facts.claims.find("vms", (vm,))]
    for row in rows:
        if "vm" not in made_up_columns(row):
            joined.pop(row[0], None)
    passages = [
        replace(each, id=joined.get(each.id, each.id)) if each.table == "vms" else each for each in report.passages
    ]
    return replace(result, passages=passages)


def rejoin(facts: Facts, sources: Collection[int] | None = None) -> None:
    """Call when the backup or the operator's matches have changed. `sources` are those concerned, if not all are."""
    state, claims = facts.state, facts.claims
    facts.joins = joins = Joins(facts.backup.columns, state.backup.matches)
    if not state.backup.meets_made_up_ids:
        return
    lots: dict[tuple[int, Ending | None], Tables] = defaultdict(lambda: defaultdict(list))
    vms: dict[str, str] = {}
    for table in ID_COLUMNS:
        numbers, endings, stale = marked(claims, table, sources=sources), claims.notes.endings[table], []
        reports = view(claims.report[table])[numbers].tolist()
        for number, report, row in zip(numbers.tolist(), reports, claims.columns.rows(table, numbers), strict=True):
            if (new := joins.row(table, as_reported(table, row))) != row:
                lots[report, endings.get(number)][table].append(new)
                stale.append(number)
                if table == "vms":
                    vms[row[0]] = new[0]
        claims.withdraw(table, np.array(stale, np.int64))
    for report, ending in sorted(lots, key=lambda lot: (lot[0], lot[1].log_index if lot[1] else 0)):
        claims.add(blocks.encode(lots[report, ending]), origin := claims.notes.reports[report], ending)
        claims.recast_guests(state.fleet.sources[origin.source])
    if any(ending for _, ending in lots):
        claims.sort_endings()
    rowless = (vm for vm in state.moves.itineraries["vms"] if vm not in vms and not claims.find("vms", (vm,)))
    vms |= {vm: joins.vm(vm) for vm in rowless if joins.vm(vm) != vm}
    _rename_vms(facts, vms)
    state.fleet.changed_index = state.index if lots else state.fleet.changed_index


def marked(claims: Claims, table: str, first: int = 0, sources: Collection[int] | None = None) -> Numbers:
    """The rows, from `first` on, that say that an id of theirs is made up."""
    wanted = view(claims.status[table])[first:] != FORGOTTEN
    if sources is not None:
        wanted &= np.isin(view(claims.source[table])[first:], list(sources))
    rows = first + np.flatnonzero(wanted)
    texts, places = claims.columns.values(table, len(COLUMNS[table]), rows)
    return rows[np.array([MADE_UP in text for text in texts], np.bool_)[places]]


def _rename_vms(facts: Facts, ids: dict[str, str]) -> None:
    """In all that is stored by a VM's id, besides rows."""
    state, itineraries = facts.state, facts.state.moves.itineraries["vms"]
    for vm, itinerary in [(vm, itineraries.pop(vm)) for vm in list(itineraries) if vm in ids]:
        other = itineraries.get(ids[vm], Itinerary())
        itineraries[ids[vm]] = Itinerary(other.stays + itinerary.stays, other.marks + itinerary.marks)
        for name in (vm, ids[vm]):
            facts.claims.touch("vms", (name,))

    def traveller(old: tuple[str, str]) -> tuple[str, str]:
        return ("vms", ids[old[1]]) if old[0] == "vms" and old[1] in ids else old

    state.operator.abandoned = {ids.get(vm, vm): index for vm, index in state.operator.abandoned.items()}
    state.moves.bygone = dict.fromkeys(map(traveller, state.moves.bygone))
    for record in (record for records in state.map.displaced.values() for record in records):
        record.travellers = {(kind, ids.get(name, name)): power for (kind, name), power in record.travellers.items()}
        record.stopped = {(kind, ids.get(name, name)): power for (kind, name), power in record.stopped.items()}


def as_agent_has_them(facts: Facts, source: Source) -> list[bytes]:
    """The blocks of its current rows."""
    claims = facts.claims
    if facts.state.backup.meets_made_up_ids:
        return blocks.encode(all_as_reported(claims.rows_of(source)))
    return [block for table in COLUMNS for _, block in claims.columns.packed(table, claims.numbers_of(table, source))]
