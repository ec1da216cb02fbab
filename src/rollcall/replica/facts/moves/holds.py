"""Keeps the holds that agents report. Each report has all of its agent's, so repeats and order do not matter."""

from collections.abc import Iterator
from math import inf

from msgspec.structs import replace

from rollcall.model import blocks
from rollcall.model.protocol.agent import Hold, Holding, Report
from rollcall.model.tables import Key, row_key
from rollcall.model.travellers import Traveller, Travels, travellers
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.moves.state import Held, Missing
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.switches import Switch


def take(facts: Facts, source: Source, told: Holding, restarted: bool) -> None:
    """Begins and ends the source's holds as its report has them.

    Call it once the report's rows are in. A new process may hold again what an earlier one told of long ago.
    """
    before, source.holding, held = source.holding, told, facts.state.moves.holds
    (facts.with_holds.add if told.holds or told.arrivals else facts.with_holds.discard)(source.id)
    if told.gap_s != before.gap_s:
        _count_gap(facts, before.gap_s, -1)
        _count_gap(facts, told.gap_s, 1)
    if told.is_unsure != before.is_unsure:
        facts.topology.redoubt(source.host)
        source.sure_round = source.round if told.is_unsure and facts.since(Switch.LAPSES_ARE_DATED) else 0
    if told.is_unsure > before.is_unsure or (restarted and told.holds):  # No row need show either.
        facts.topology.note_doubt(source)
    if not (before.holds or told.holds or told.landings or told.earlier):
        return
    going_on = set[Hold]() if restarted else set(before.holds).intersection(told.holds)
    for hold in before.holds:
        if hold not in going_on:
            _end(facts, source.id, hold)
    for hold in told.holds:
        if hold in going_on:
            continue
        _note_migration(facts, source.id, hold)
        if _has_landed(facts, source.id, hold):
            _note_landing(facts, source.id, hold)
        else:
            after = 0 if restarted else source.round
            held.setdefault((hold.table, hold.id), []).append(Held(source.id, hold, after, facts.state.index))
            _touch(facts, (hold.table, hold.id))
    for landing in told.landings:
        for each in held.get((landing.table, landing.id), ()):
            if _has_landed(facts, each.source, each.hold):
                _note_landing(facts, each.source, each.hold)
                _end(facts, each.source, each.hold)
    for landing in sorted(set(told.arrivals).difference(() if restarted else before.arrivals)):
        _match_departures(facts, landing[:3])


def drop(facts: Facts, source: Source) -> None:
    """Ends the holds of a retired source. A wait takes the place of its holds."""
    take(facts, source, Holding(source.holding.gap_s, source.holding.is_unsure), restarted=True)
    _count_gap(facts, source.holding.gap_s, -1)


def _count_gap(facts: Facts, gap_s: float, change: int) -> None:
    facts.gaps_s[gap_s] += change
    if not (gap_s and facts.gaps_s[gap_s]):
        del facts.gaps_s[gap_s]


def _destination(facts: Facts, source: int, hold: Hold) -> int:
    """The source that tells of its arrival, or 0."""
    others = (claim.source for claim in facts.claims.find(hold.table, (hold.id,)) if claim.source.id != source)
    return next((other.id for other in others for came in other.holding.landings if came[:3] == hold[:3]), 0)


def _has_landed(facts: Facts, source: int, hold: Hold) -> bool:
    return _destination(facts, source, hold) > 0


def _left_by(facts: Facts, source: int, hold: Hold) -> list[Claim]:
    """The source's rows of the thing, if this was its last departure."""
    departures = [each for each in facts.state.fleet.sources[source].holding.holds if each[:2] == hold[:2]]
    found = facts.claims.find(hold.table, (hold.id,)) if departures[-1:] == [hold] else []
    return [claim for claim in found if claim.source.id == source]


def _note_migration(facts: Facts, source: int, hold: Hold) -> None:
    """A hold runs out, so the row that left keeps its id. A later row is the definition that it left behind."""
    ended = [(claim.number, claim.ending) for claim in _left_by(facts, source, hold) if claim.ending]
    if ended and facts.since(Switch.ENDING_KEEPS_MIGRATION):
        number, ending = ended[-1]
        if ending.log_index == facts.state.index and ending.why != "deleted":
            unbounded = facts.state.fleet.sources[source].holding.gap_is_assumed
            noted = replace(ending, migration=hold.migration, unbounded=unbounded)
            facts.claims.notes.endings[hold.table][number] = noted
            _match_departures(facts, hold[:3])


def note_destinations(facts: Facts, source: Source, report: Report) -> None:
    """Notes on each row that migrated where it was bound for.

    Call it once the report's rows are in. Where a destination has the VM first, none need be awaited.
    """
    if not facts.since(Switch.DESTINATION_AWAITED) or not report.holding.gap_s:
        return
    unbounded = report.holding.gap_is_assumed
    for departure in (each for each in report.departures if each.why == "migrated"):
        if (host := _hypervisor_named(facts, departure.destination)) or unbounded:
            for table, name in travellers(blocks.decode(departure.blocks, ("vms", "ports"))):
                for claim in [each for each in facts.claims.find(table, (name,)) if each.source is source][-1:]:
                    if (ending := claim.ending) and (ending.log_index, ending.why) == (facts.state.index, "migrated"):
                        noted = replace(ending, destination=host, unbounded=unbounded)
                        facts.claims.notes.endings[table][claim.number] = noted


def _hypervisor_named(facts: Facts, name: str) -> str:
    """Empty unless exactly one is known by that name."""
    if not name or name in facts.state.map.retired:
        return name
    found = facts.topology.hosts_named(name)
    return found[0] if len(found) == 1 and facts.topology.hosts[found[0]].kind == "hypervisor" else ""


def _match_departures(facts: Facts, flight: tuple[Travels, str, str]) -> None:
    """With this migration's arrival, if a host tells of that. It may come long after the hold, or where it began."""
    table, name, migration = flight
    rows = facts.claims.find(table, (name,))
    there = [claim for claim in rows if any(came[:3] == flight for came in claim.source.holding.arrivals)]
    for claim in rows:
        if (ending := claim.ending) and ending.migration == migration and not ending.landed:
            back_from = inf if ending.why == "changed" else claim.number  # Not the definition that it left behind.
            later = (each for each in there if each.source is not claim.source or each.number > back_from)
            if arrival := next(later, None):
                facts.claims.notes.endings[table][claim.number] = replace(ending, landed=arrival.source.id)
                _touch(facts, (table, name))


def _note_landing(facts: Facts, source: int, hold: Hold) -> None:
    """Agents soon forget it, so the row that left keeps it. An earlier departure's arrival says nothing of the last."""
    if (own := _left_by(facts, source, hold)) and (ending := own[-1].ending):
        landed = replace(ending, landed=_destination(facts, source, hold))
        facts.claims.notes.endings[hold.table][own[-1].number] = landed
        _touch(facts, (hold.table, hold.id))


def _end(facts: Facts, source: int, hold: Hold) -> None:
    held, thing = facts.state.moves.holds, (hold.table, hold.id)
    if (own := held.pop(thing, None)) is not None:
        if others := [each for each in own if (each.source, each.hold) != (source, hold)]:
            held[thing] = others
        _let_go(facts, thing)


def miss(facts: Facts, thing: Traveller, missing: Missing) -> None:
    """Holds something that no agent can answer for, until it turns up or the operator abandons it."""
    facts.state.moves.missing[thing] = missing
    _touch(facts, thing)


def stop_missing(facts: Facts, thing: Traveller) -> None:
    if facts.state.moves.missing.pop(thing, None) is not None:
        _let_go(facts, thing)


def is_itself(power: str, last_power: str) -> bool:
    """Returns whether a copy with this power is the VM itself, and no mere definition or incoming migration."""
    return power == last_power or power not in ("stopped", "migrating-in")


def note_arrivals(facts: Facts, host: str, report: Report) -> None:
    """Stops holding the missing travellers that this report shows on another host.

    What only the machine remembers may be of any age.
    """
    seen = [*report.added, *(block for each in report.departures if each.version for block in each.blocks)]
    left, came = (blocks.decode(packed, ("vms", "ports")) for packed in (report.removed, seen))
    for table, rows in came.items():
        for row in sorted(set(rows).difference(left.get(table, ()))):
            for thing, power in travellers({table: [row]}).items():
                missing = facts.state.moves.missing.get(thing)
                if missing and missing.host != host and is_itself(power, missing.power):
                    stop_missing(facts, thing)


def give_up(facts: Facts, thing: Traveller, until: int) -> None:
    """Ends a traveller's holds up to this index, on the operator's word that it will not arrive.

    That needs no roll call.
    """
    moves = facts.state.moves
    if later := [each for each in moves.holds.pop(thing, ()) if each.told > until]:
        moves.holds[thing] = later
    moves.missing.pop(thing, None)
    moves.traced.pop(thing[1], None)
    _touch(facts, thing)


def _touch(facts: Facts, thing: Traveller) -> None:
    facts.claims.touch(thing[0], thing[1:])
    facts.state.fleet.changed_index = facts.state.index


def _let_go(facts: Facts, thing: Traveller) -> None:
    """It may have arrived only just now, so what no host claims needs a roll call that begins later."""
    state, claims = facts.state, facts.claims
    _touch(facts, thing)
    for table, key in dict.fromkeys(_parts(facts, thing)):
        rows = [claim for claim in claims.find(table, claims.names.own(table, key)) if claim.role != "binding"]
        if all(claim.ending or claim.role != "claim" for claim in rows):
            for claim in rows:
                if claim.ending and claim.ending.why not in ("changed", "detached"):
                    claims.notes.endings[table][claim.number] = replace(claim.ending, held=state.index)
                    state.fleet.removed_index = state.index
                    if table == "ips":
                        state.moves.vanished[key[0]] = state.index


def _parts(facts: Facts, thing: Traveller) -> Iterator[tuple[str, Key]]:
    """Itself, and all that it has had, but for addresses that it has again."""
    (kind, name), claims = thing, facts.claims
    yield kind, (name,)
    if kind == "ports":
        addresses = claims.claimed_or_held_for(name)
        in_use = {claim.row[:2] for claim in addresses if claim.role == "claim" and not claim.ending}
        yield from (("ips", claim.row[:2]) for claim in addresses if claim.row[:2] not in in_use)
        return
    yield from (("attachments", row_key("attachments", c.row)) for c in claims.children_of("attachments", name))
    for port in dict.fromkeys(claim.row.port for claim in claims.children_of("ports", name)):
        yield from _parts(facts, ("ports", port))
