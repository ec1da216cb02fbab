"""Keeps agents' rows under the backup's ids, where their own are made up. No rule then needs to know of two ids.

A report is renamed before it is saved. When the joins change, with the backup or by the operator's word, the rows that
are there already are taken out and put back, each with its own provenance and ending. That is done a few sources at a
time, and until the last is done nothing reads as known.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, nullcontext
from itertools import chain
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from rollcall.model import blocks
from rollcall.model.made_up import ID_COLUMNS, MADE_UP, all_as_reported, as_reported, made_up_columns
from rollcall.model.protocol.agent import Hold, Holding, Report
from rollcall.model.tables import ANY_SUBNET, COLUMNS, Tables
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.facts.facts import Facts, Renamed
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import FORGOTTEN
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.facts.switches import Switch

K = TypeVar("K")
_MARK = MADE_UP.encode()


def rows_renamed(facts: Facts, report: Report) -> Report:
    """Returns the report under the backup's ids. Threads start on its lists of blocks early, so each stays the same
    object if nothing in it is renamed, or if it is asked again under the same joins."""
    state = facts.state
    has_subnets = state.map.added_subnets or facts.described.subnets
    if not report.made_up or not (facts.backup.columns.layout or state.requests.given or has_subnets):
        return report
    if (known := facts.renamed_reports.get(id(report))) and known.joins is facts.joins:
        return known.result
    subnets = set[str]()

    def renamed(packed: list[bytes]) -> list[bytes]:
        if not any(_MARK in blocks.unpack(block).pool for block in packed):
            return packed
        told, row = blocks.decode(packed), facts.joins.row
        subnets.update(each[0] for each in told.get("ips", ()))
        new = {table: [row(table, each) if MADE_UP in each[-1] else each for each in told[table]] for table in told}
        return packed if new == told else blocks.encode(new)

    departures = [replace(each, blocks=renamed(each.blocks)) for each in report.departures]
    result = replace(report, added=renamed(report.added), removed=renamed(report.removed), departures=departures)
    facts.renamed_reports[id(report)] = Renamed(report, facts.joins, result, subnets)
    return result


def to_save(facts: Facts, source: Source, report: Report) -> Report:
    """Returns the report with its rows and holds under the backup's ids.

    It first renames the rows that the report builds on.
    """
    if source.id in facts.state.backup.unrenamed:
        rename_some(facts, [str(source.id)])
    if not report.made_up:
        return report
    facts.state.backup.meets_made_up_ids, result = True, rows_renamed(facts, report)
    facts.renamed_reports.pop(id(report), None)
    joined = {each.id: facts.joins.vm(each.id) for each in (*report.holding.holds, *report.holding.arrivals)}
    if not (joined := {old: new for old, new in joined.items() if old != new}):
        return result
    told = [*report.added, *report.removed, *(block for each in report.departures for block in each.blocks)]
    rows = blocks.decode(told, ("vms",)).get("vms", [])
    rows += [claim.row for vm in joined for claim in facts.claims.find("vms", (vm,))]
    for row in rows:
        if "vm" not in made_up_columns(row):
            joined.pop(row[0], None)
    return replace(result, holding=_with_ids(report.holding, joined))


def _with_id(hold: Hold, ids: dict[str, str]) -> Hold:
    return hold._replace(id=ids.get(hold.id, hold.id)) if hold.table == "vms" else hold


def _with_ids(told: Holding, ids: dict[str, str]) -> Holding:
    lists = {"holds": told.holds, "landings": told.landings, "earlier": told.earlier}
    return replace(told, **{name: [_with_id(hold, ids) for hold in each] for name, each in lists.items()})


def rejoin(facts: Facts, sources: Iterable[int]) -> list[str]:
    """Makes new joins, and marks these sources' rows as due to be renamed.

    Call it when the backup or the operator's matches have changed. Returns the items of a chore for `rename_some`.
    """
    backup = facts.state.backup
    facts.joins = facts.new_joins()
    due = sorted(set(sources) - backup.unrenamed) if backup.meets_made_up_ids else []
    backup.unrenamed.update(due)
    return list(map(str, due))


def rejoin_vms(facts: Facts, vms: list[str]) -> None:
    """Renames these VMs' rows where needed.

    Call it when what reservations say of them has changed. Their rows mostly come later, so few need renaming.
    """
    claims, joins = facts.claims, facts.joins
    joins.port.cache_clear()
    facts.renamed_reports.clear()
    if not facts.state.backup.meets_made_up_ids:
        return
    found: list[tuple[str, Claim]] = [("vms", each) for vm in vms for each in claims.find("vms", (vm,))]
    found += [("ports", each) for vm in vms for each in claims.children_of("ports", joins.vm(vm))]
    _rename_stale(facts, found)


def rejoin_subnets(facts: Facts) -> None:
    """Makes new joins, and renames the addresses that they move. Call it when the added subnets have changed."""
    before, facts.joins = facts.joins, facts.new_joins()
    _rename_addresses(facts, before.shared_ids() | facts.joins.shared_ids())


def rejoin_described(facts: Facts) -> None:
    """Renames the addresses that a new description of a subnet moves.

    Call it after each entry, since it may have changed what agents say of a subnet.
    """
    names, facts.topology.unjoined = facts.topology.unjoined, set()
    if changed := facts.described.follow(facts.state.map, sorted(names)):
        known = facts.renamed_reports.items()
        facts.renamed_reports = {key: each for key, each in known if changed.isdisjoint(each.subnets)}
        with nullcontext() if facts.since(Switch.REJOINING_IS_NEWS) else _as_no_news(facts):
            _rename_addresses(facts, changed)


def _rename_addresses(facts: Facts, subnets: set[str]) -> None:
    claims = facts.claims
    if subnets and facts.state.backup.meets_made_up_ids:
        rows = marked(claims, "ips", claims.addresses_in(subnets | {ANY_SUBNET}))
        _rename_stale(facts, [("ips", each) for each in claims.at("ips", rows.tolist())])


def rejoin_old_snapshot(facts: Facts) -> None:
    """Moves an old snapshot's addresses to their own subnets.

    0.5.0 kept addresses under their network's first subnet.
    """
    with _as_no_news(facts):
        _rename_addresses(facts, facts.joins.shared_ids() | facts.described.shared_ids())


@contextmanager
def _as_no_news(facts: Facts) -> Iterator[None]:
    """For what 0.5.0 did not rename. Or else its next rulings would be void."""
    state = facts.state
    news, renamed = state.news, state.backup.renamed
    yield
    state.news, state.backup.renamed = news, renamed


def _rename_stale(facts: Facts, found: list[tuple[str, Claim]]) -> None:
    joins = facts.joins
    stale = {each.source.id for table, each in found if joins.row(table, as_reported(table, each.row)) != each.row}
    facts.state.backup.unrenamed.update(stale)
    rename_some(facts, list(map(str, stale)))


def rename_some(facts: Facts, items: list[str]) -> None:
    """Puts these sources' rows under the ids that the present joins give.

    Other rows of the same things go with them, since their order counts.
    """
    state, claims = facts.state, facts.claims
    if not (due := sorted(state.backup.unrenamed.intersection(map(int, items)))):
        return
    state.raise_barrier()
    state.backup.renamed = state.index
    lots: dict[tuple[int, Ending | None], Tables] = defaultdict(lambda: defaultdict(list))
    vms: dict[str, str] = {}
    for table in ID_COLUMNS:
        own = np.concatenate([claims.numbers_of(table, state.fleet.sources[source], ended=True) for source in due])
        if not len(own) or not len(keys := view(claims.columns.keys[table])[marked(claims, table, own)]):
            continue
        numbers = marked(claims, table, np.unique(claims.columns.index[table].find_all(keys)))
        reports, endings, stale = view(claims.report[table])[numbers].tolist(), claims.notes.endings[table], []
        for number, report, row in zip(numbers.tolist(), reports, claims.columns.rows(table, numbers), strict=True):
            if (new := facts.joins.row(table, as_reported(table, row))) != row:
                lots[report, endings.get(number)][table].append(new)
                stale.append(number)
                if table == "vms":
                    vms[row[0]] = new[0]
        claims.withdraw(table, np.array(stale, np.int64))
    _put_back(facts, lots)
    state.backup.unrenamed.difference_update(due)
    if not state.backup.unrenamed:
        claims.sort_endings()
    _rename_vms(facts, vms)


def marked(claims: Claims, table: str, rows: Numbers) -> Numbers:
    """Returns those of these rows that say that an id of theirs is made up, and are not forgotten."""
    rows = rows[view(claims.status[table])[rows] != FORGOTTEN]
    texts, places = claims.columns.values(table, len(COLUMNS[table]), rows)
    return np.asarray(rows[np.array([MADE_UP in text for text in texts], np.bool_)[places]])


def _put_back(facts: Facts, lots: dict[tuple[int, Ending | None], Tables]) -> None:
    """In the order in which they were told. Each lot is of one report, and has one ending or none."""
    claims, origins = facts.claims, {report: facts.claims.notes.reports[report] for report, _ in lots}

    def told(lot: tuple[int, Ending | None]) -> tuple[int, int, int]:
        return origins[lot[0]].log_index, lot[0], lot[1].log_index if lot[1] else 0

    for report, ending in sorted(lots, key=told):
        claims.add(blocks.encode(lots[report, ending]), origins[report], ending)
        claims.recast_guests(facts.state.fleet.sources[origins[report].source])
        facts.state.fleet.changed_index = facts.state.index


def _rename_vms(facts: Facts, ids: dict[str, str]) -> None:
    """In all that is stored by a VM's id, besides rows."""
    state, holds = facts.state, facts.state.moves.holds
    for vm, own in [(vm, holds.pop(("vms", vm))) for vm in ids if ("vms", vm) in holds]:
        holds.setdefault(("vms", ids[vm]), []).extend(replace(each, hold=_with_id(each.hold, ids)) for each in own)
    for source in filter(None, map(state.fleet.sources.get, facts.with_holds if ids else ())):
        if source.holding.holds or source.holding.arrivals:
            source.holding = _with_ids(source.holding, ids)
    for name in (*ids, *ids.values()):
        facts.claims.touch("vms", (name,))
    travellers: dict[Any, Any] = {("vms", old): ("vms", new) for old, new in ids.items()}
    _rekey(state.operator.abandoned, ids)
    _rekey(state.moves.traced, ids)
    _rekey(state.moves.missing, travellers)
    for record in chain.from_iterable(state.map.displaced.values()):
        _rekey(record.travellers, travellers)


def _rekey(values: dict[K, Any], keys: dict[K, K]) -> None:
    values |= {new: values.pop(old) for old, new in keys.items() if old in values}


def as_agent_has_them(facts: Facts, source: Source) -> list[bytes]:
    """Returns the blocks of the source's current rows, under the ids that its agent gave them."""
    claims = facts.claims
    if facts.state.backup.meets_made_up_ids:
        return blocks.encode(all_as_reported(claims.rows_of(source)))
    return [block for table in COLUMNS for _, block in claims.columns.packed(table, claims.numbers_of(table, source))]
