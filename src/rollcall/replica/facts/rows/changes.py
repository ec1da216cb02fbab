"""What a saved report does to its source's rows."""

from collections.abc import Collection
from operator import itemgetter

from msgspec.structs import replace

from rollcall.model import blocks
from rollcall.model.machine import Why
from rollcall.model.protocol.agent import Report
from rollcall.model.tables import COLUMNS, Row, Tables, row_key
from rollcall.model.travellers import POWER, Traveller, travellers
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import SavedReport, Source
from rollcall.replica.facts.moves import holds
from rollcall.replica.facts.rows import cards, ordered, removals, second_hand
from rollcall.replica.facts.rows.state import Ending

_Told = tuple[str, Row, str]  # A table, a row, and the cause of its end.


class _Endings(dict[str, Ending]):
    """One for each cause."""

    def __init__(self, causeless: Ending) -> None:
        self[""] = causeless

    def __missing__(self, why: str) -> Ending:
        ending = self[why] = replace(self[""], why=why)
        return ending


def change_rows(facts: Facts, saved: SavedReport) -> None:
    """Ends the rows that the report removes, adds its new ones, and keeps as history those that came and went."""
    source, report = facts.state.fleet.sources[saved.origin.source], saved.report
    known = facts.claims.length("ips")
    with second_hand.following(facts, source):
        _change_rows(facts, saved)
    holds.note_destinations(facts, source, report)
    if facts.topology.registrars and not saved.origin.first:
        ports = blocks.decode([*report.removed, *report.added], ("ports",)).get("ports", ())
        cards.changed(facts.claims, source, {row[0] for row in ports}, known)
    if source.tasks or (facts.state.moves.own_exports and report.removed):
        _note_own_exports(facts, source, saved)
    facts.claims.recast_guests(source)
    if source.id in facts.claims.notes.tell_orders:
        ordered.yield_to_the_backup(facts, source.id)
    if facts.claims.may_bind(source):
        _end_guests_claims(facts, source, saved)


def _note_own_exports(facts: Facts, source: Source, saved: SavedReport) -> None:
    """Those that a provision has just made, if another VM once had the volume. See `traces.is_made_later`."""
    state, claims, report = facts.state, facts.claims, saved.report
    gone, new = (
        dict.fromkeys((row[0], row[2]) for row in blocks.decode(packed, ("exports",)).get("exports", ()))
        for packed in (report.removed, report.added)
    )
    for key in gone.keys() - new.keys():
        state.moves.own_exports.pop(key, None)
    for task in source.tasks:
        if task.vm and task.order.action == "export":
            job = state.requests.jobs[task.vm]
            for volume, client in (key for key in new if key not in gone and key[0] in job.volume_ids):
                own = claims.names.own("attachments", (volume,))
                was_used = claims.find("attachments", own) or facts.backup.columns.find("attachments", own)
                if was_used and facts.topology.hosts_named(client) == [job.host]:
                    state.moves.own_exports[volume, client] = job.asked


def _end_guests_claims(facts: Facts, source: Source, saved: SavedReport) -> None:
    """A registrar's row outlasts its own VM's port, as a binding. The claim that it also was ends with that port, and
    a hold keeps it like any other."""
    claims, report, index = facts.claims, saved.report, saved.origin.log_index
    left = [*report.removed, *(block for departure in report.departures for block in departure.blocks)]
    ended: dict[Ending, list[Row]] = {}
    for port in dict.fromkeys(row[0] for row in blocks.decode(left, ("ports",)).get("ports", ())):
        own = [claim for claim in claims.find("ports", (port,)) if claim.source is source]
        endings = [c.ending for c in own if c.row.vm and c.ending and c.ending.log_index == index]
        if endings and all(claim.ending for claim in own):
            rows = dict.fromkeys(c.row for c in claims.bindings_to(port, since=index - 1) if c.source is source)
            ended.setdefault(endings[-1], []).extend(rows)
    for ending, addresses in ended.items():
        if addresses:
            claims.add_history(blocks.encode({"ips": addresses}), saved.origin, ending, as_claims=True)


def _change_rows(facts: Facts, saved: SavedReport) -> None:
    claims, state, report, origin = facts.claims, facts.state, saved.report, saved.origin
    source, index = state.fleet.sources[origin.source], origin.log_index
    state.fleet.changed_index = state.index
    if origin.first and not report.departures:  # Nearly every report of a rebuild.
        return claims.add(report.added, origin)
    departures = [(departure.why, blocks.decode(departure.blocks)) for departure in report.departures]
    bulk = removals.is_bulk(report)
    removed = blocks.decode(report.removed, COLUMNS.keys() - {"ips"} if bulk else COLUMNS)
    # Only a later report can remove rows, or change what earlier rows mean.
    wanted = () if origin.first else {*removed, "subnets"} if report.removed or _alters(report) else ()
    arrivals = blocks.decode(report.added, wanted) if wanted else {}
    subnets = sorted(
        {row[0] for rows in (removed, arrivals) for row in rows.get("subnets", ()) if row[4] == source.host}
    )
    was_registrar = {subnet: facts.topology.binds(source.id, subnet) for subnet in subnets}

    ending = _Endings(Ending(index, "", origin.after, origin.at, state.evidence.proved)).__getitem__
    causes = {(table, row): why for why, tables in departures for table, rows in tables.items() for row in rows}
    any_left = removals.end_rows(claims, source, removed, arrivals, causes, ending)
    thinned = [row[0] for tables in (removed, *(left for _, left in departures)) for row in tables.get("ips", ())]
    unbound = _subnets_lacking(removed, arrivals, causes) if saved.displaces else set()
    if bulk:
        addresses_left, thinned = removals.end_addresses(claims, source, report, ending)
        unbound = set(thinned if addresses_left else ())
        any_left |= addresses_left
    claims.add(report.added, origin)
    for subnet in dict.fromkeys(thinned):
        if not facts.topology.binds(source.id, subnet):
            state.moves.vanished[subnet], any_left = max(state.moves.vanished.get(subnet, 0), index), True
    if any_left:
        state.fleet.removed_index = max(state.fleet.removed_index, index)
    if saved.displaces:
        saved.displaces.travellers = _travellers_lacking(facts, removed, causes)
        if lacking := _volumes_lacking(removed, arrivals, causes):
            saved.displaces.volumes = sorted(lacking)
            saved.displaces.tables += ["volumes", "attachments"]
        if any(was_registrar.get(name, facts.topology.binds(source.id, name)) for name in unbound):
            saved.displaces.tables.append("ips")

    gone = {(table, row) for table, rows in removed.items() for row in rows}
    may_repeat = origin.sequence == 1 and (not origin.first or source.id in state.map.stand_ins)
    told = _told_before(facts, source, causes) if may_repeat else set()
    told.update(_earlier_states(told, departures))
    for departure, (cause, tables) in zip(report.departures, departures, strict=True):
        if 0 < departure.version <= (saved.heard or 0):
            continue  # It was in a saved report, whether or not its rows are still remembered.
        facts.topology.witness(departure.destination if cause == "migrated" else "")
        old = () if departure.version else told
        passed = {
            table: [row for row in rows if (table, row) not in gone and (table, row, cause) not in old]
            for table, rows in tables.items()
        }
        if any(passed.values()):
            # What only the machine remembers may be older than any call, and than rows that history has dropped.
            ended = ending(cause) if departure.version else replace(ending(cause), after=0)
            claims.add_history(departure.blocks, origin, ended, only=passed)
            state.fleet.removed_index = max(state.fleet.removed_index, index)

    for subnet in subnets:
        if facts.topology.binds(source.id, subnet) != was_registrar[subnet]:
            claims.recast(source, subnet)


def _travellers_lacking(facts: Facts, removed: Tables, causes: dict[tuple[str, Row], Why]) -> dict[Traveller, str]:
    """Those that have left or stopped with no cause, unless a host has seen them come."""
    claims, lacking = facts.claims, {}
    left = {table: [row for row in rows if not causes.get((table, row))] for table, rows in removed.items()}
    for (table, name), power in travellers(left).items():
        came = (claim.row for claim in claims.current(table, (name,)) if not claims.provenance(table, claim).first)
        if not any(table == "ports" or holds.is_itself(row[POWER], power) for row in came):
            lacking[table, name] = power
    return lacking


def _volumes_lacking(removed: Tables, arrivals: Tables, causes: dict[tuple[str, Row], Why]) -> set[str]:
    """Those that have left with no cause, or of which an export has."""
    lacking: set[str] = set()
    for table, key in (("volumes", itemgetter(0)), ("exports", itemgetter(0, 2))):
        staying = set(map(key, arrivals.get(table, ())))
        lacking.update(r[0] for r in removed.get(table, ()) if key(r) not in staying and not causes.get((table, r)))
    return lacking


def _subnets_lacking(removed: Tables, arrivals: Tables, causes: dict[tuple[str, Row], Why]) -> set[str]:
    """Those of which an address has left with no cause."""
    staying = {row[:2] for row in arrivals.get("ips", ())}
    return {row[0] for row in removed.get("ips", ()) if row[:2] not in staying and not causes.get(("ips", row))}


def _alters(report: Report) -> bool:
    """Whether its new rows may do more than add claims."""
    return any("subnets" in blocks.unpack(block).tables for block in report.added)


def _earlier_states(told: set[_Told], departures: list[tuple[Why, Tables]]) -> list[_Told]:
    """A VM's cause is told for every state that it was in, but history need not have more than the last."""
    states = [("vms", row, why) for why, tables in departures for row in tables.get("vms", ())]
    last = {state[1][0]: place for place, state in enumerate(states) if state in told}
    return [state for place, state in enumerate(states) if place < last.get(state[1][0], 0)]


def _told_before(facts: Facts, source: Source, left: Collection[tuple[str, Row]]) -> set[_Told]:
    """Rows that history has already, with the cause that each thing last left with. A restarted agent repeats what
    its machine remembers. If such a departure is in truth a new one, its hold says so."""
    tellers = facts.topology.sources[source.host]  # It may have taken over the rows of a clone.
    ended = [
        (table, claim.row, claim.ending.why)
        for table in {table for table, _ in left}
        for claim in facts.claims.own(tellers, table, (row for its, row in left if its == table))
        if claim.ending
    ]
    causes = {_thing(table, row): why for table, row, why in ended}
    return {(table, row, causes[_thing(table, row)]) for table, row, _ in ended}


def _thing(table: str, row: Row) -> tuple[str, Row]:
    return table, row[:3] if table in ("ips", "exports") else row_key(table, row)
