"""Keeps each traveller's stays on hosts, from the passages that agents tell. `flights` judges them."""

from itertools import takewhile
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from rollcall.model.machine import UNCOUNTED, Why
from rollcall.model.protocol.agent import Passage
from rollcall.model.tables import Tables, unpack_attributes
from rollcall.model.travellers import POWER, Traveller, travellers
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Displaced, SavedReport, Source
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.moves.state import Itinerary, Stay
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.state import Provenance
from rollcall.replica.rules.moves import flights

MOST_STAYS = 32  # Of one traveller. From half of this on, the flights that are over are dropped.
_MOST_MARKS = 128
_NOT_THERE: tuple[None, Why] = None, ""
_reported: WeakKeyDictionary[Topology, tuple[int, set[str]]] = WeakKeyDictionary()


def take_passages(facts: Facts, source: Source, saved: SavedReport) -> set[Traveller]:
    """Returns whom the report has news of. A baseline tells all that its agent knows, and so repeats some."""
    passages = saved.report.passages
    marks = [_mark(saved.boot, passage) for passage in passages]
    names = [f"{passage.id} {mark}" for passage, mark in zip(passages, marks, strict=True)]
    heard = max(names.index(last) + 1 if last in names else 0 for last in (source.last_passage, source.last_numbered))
    news = set()
    for passage, mark in zip(passages[heard:], marks[heard:], strict=True):
        itinerary, mark = facts.state.moves.itineraries[passage.table].get(passage.id), f"{source.host} {mark}"
        if not (itinerary and mark in itinerary.marks):
            if passage.found and (passage.table, passage.id) not in news:
                _infer_arrival(facts, source, saved, passage)
            news.add((passage.table, passage.id))
            _follow(facts, source, saved, passage, mark)
    source.last_passage = names[-1] if names else source.last_passage
    numbered = [name for name, passage in zip(names, passages, strict=True) if passage.serial]
    source.last_numbered = numbered[-1] if numbered else source.last_numbered
    return news


def _infer_arrival(facts: Facts, source: Source, saved: SavedReport, passage: Passage) -> None:
    """A restarted agent found it here, and the host's saved rows lack it. So it came while no agent ran, as
    `take_untold` or `take_returns` would have seen if a report had been saved before this passage."""
    if saved.origin.first or saved.displaces or passage.before is None:
        return
    own = [claim.row for claim in _own_rows(facts, source, passage) if not claim.ending]
    stays = flights.stays_of(facts.state, "vms", passage.id)
    if own:
        take_returns(facts, source, saved, {"vms": own}, {("vms", passage.id): passage.before})
    elif not any(stay.host == source.host and not stay.left for stay in stays):
        _follow(facts, source, saved, Passage("vms", passage.id, None, passage.before), "")


def _mark(boot: str, passage: Passage) -> str:
    """The same whenever this passage is told. With no serial number, only the process that saw it can repeat it."""
    return str(passage.serial or f"{boot}/{passage.version}") + ("-" if passage.after is None else "+")


def take_untold(
    facts: Facts, source: Source, saved: SavedReport, left: list[tuple[Why, Tables]], came: Tables, told: set[Traveller]
) -> None:
    """Passages that only the rows show: they happened while no agent ran, or have dropped out of its journal."""
    before = {thing: (power, why) for why, tables in left for thing, power in travellers(tables).items()}
    after, state = travellers(came), facts.state
    for thing in before | after:
        if thing not in told:
            power, why = before.get(thing, _NOT_THERE)
            if saved.displaces and power is not None and not why and thing not in after:
                why, saved.displaces.travellers[thing] = "migrated", power
            elif saved.displaces and not why and _has_stopped(power, after.get(thing)):
                saved.displaces.stopped[thing] = power or ""
            may_have_left = thing not in after or _has_stopped(power, after[thing])
            cold = state.gaps.cold if state.gaps.rolled_back else state.gaps.cold_before_advance
            is_lost = not why and may_have_left and _spans_a_loss(facts, source, cold)
            _follow_untold(facts, source, saved, Passage(*thing, power, after.get(thing), why, midway=is_lost))
            if not (why or is_lost) and may_have_left and _spans_a_loss(facts, source, state.gaps.cold):
                for stay in flights.stays_of(state, *thing):  # Another agent may yet object.
                    stay.in_a_loss |= (stay.host, stay.left, stay.why) == (source.host, saved.origin.log_index, "")


def note_loss(facts: Facts) -> None:
    """A cold start that not every agent has vouched for was a restore, or nobody can now prove that it was. Some
    hosts may have reported before, and one with an old or empty disk would not have objected."""
    for table, itineraries in facts.state.moves.itineraries.items():
        for name, itinerary in itineraries.items():
            for stay in itinerary.stays:
                if stay.in_a_loss and not stay.why and stay.left:
                    stay.why, stay.came_after = flights.MIDWAY, stay.after
                    facts.claims.touch(table, (name,))


def note_no_loss(facts: Facts) -> None:
    """Every agent has vouched for the history so far, so a later loss casts no doubt on what has vanished by now."""
    for itineraries in facts.state.moves.itineraries.values():
        for itinerary in itineraries.values():
            for stay in itinerary.stays:
                stay.in_a_loss &= bool(stay.why)


def _spans_a_loss(facts: Facts, source: Source, cold: int) -> bool:
    """This is its first report since what may have been a restore. An agent forgets a departure once it is saved, so
    only the lost history may have had the cause. If a destination has each VM first, a roll call finds it anyway."""
    last = source.last_report
    if not (last and last.generation and last.log_index < cold):
        return False
    return "overlap" not in _about(facts, source, "migrations")


def _has_stopped(before: str | None, after: str | None) -> bool:
    return after == "stopped" and before not in (None, "stopped", "migrating-in")


def _follow_untold(facts: Facts, source: Source, saved: SavedReport, passage: Passage) -> None:
    if _has_stopped(passage.before, passage.after):
        # It may have moved away unseen, and left its definition behind.
        _follow(facts, source, saved, replace(passage, after=None, why=""), "")
        passage = replace(passage, before=None, midway=False)
    _follow(facts, source, saved, passage, "")


def resume(facts: Facts, host: str, records: list[Displaced]) -> dict[Traveller, tuple[Stay, str]]:
    """A displaced machine is about to report, so these stays did not end after all. Each comes with its last power."""
    resumed = {}
    for record in records:
        for thing, power in record.travellers.items():
            for stay in flights.stays_of(facts.state, *thing):
                if (stay.host, stay.left, stay.why) == (host, record.index, "migrated"):
                    stay.left, stay.after, stay.why = 0, 0, ""
                    _go_on(facts, thing, stay)
                    resumed[thing] = stay, power
    return resumed


def settle(facts: Facts, source: Source, saved: SavedReport, resumed: dict[Traveller, tuple[Stay, str]]) -> None:
    """After that report. Its rows are no arrivals, and what it lacks and has not told of left with no cause."""
    for thing, (stay, power) in resumed.items():
        if not stay.left:
            _go_on(facts, thing, stay)
            own = [claim.row for claim in facts.claims.current(thing[0], thing[1:]) if claim.source is source]
            now = travellers({thing[0]: own}).get(thing)
            _follow_untold(facts, source, saved, Passage(*thing, power, now))


def _go_on(facts: Facts, thing: Traveller, stay: Stay) -> None:
    """Makes it its host's one open stay."""
    itinerary = facts.state.moves.itineraries[thing[0]].setdefault(thing[1], Itinerary())
    itinerary.stays = [*(other for other in itinerary.stays if other.left or other.host != stay.host), stay]
    facts.claims.touch(thing[0], thing[1:])


def _doubt_definition(facts: Facts, host: str, passage: Passage) -> None:
    """A VM that ran on a displaced machine and never on its successor may have been only a definition on a copied
    disk. So its end there opens the flight that it would have had if the successor had lacked it from the start."""
    thing = passage.table, passage.id
    for record in facts.state.map.displaced.get(host, ()):
        if passage.after == "stopped" or not (power := record.stopped.pop(thing, "")):
            continue
        if passage.after is None and passage.why != "migrated":
            record.travellers[thing] = power
            itinerary = facts.state.moves.itineraries[passage.table].setdefault(passage.id, Itinerary())
            first = next((stay for stay in itinerary.stays if (stay.host, stay.left) == (host, record.index)), None)
            if not first:
                itinerary.stays.insert(0, first := Stay(host, landed=True, ran=True, left=record.index))
            first.why = "migrated"


def _follow(facts: Facts, source: Source, saved: SavedReport, passage: Passage, mark: str) -> None:
    if facts.state.map.displaced:
        _doubt_definition(facts, source.host, passage)
    itineraries, before, after = facts.state.moves.itineraries[passage.table], passage.before, passage.after
    itinerary = itineraries.get(passage.id) or Itinerary()
    stays = itinerary.stays
    stay = next((stay for stay in stays if stay.host == source.host and not stay.left), None)
    arriving = before in (None, "migrating-in")
    is_aborted = bool(stay and mark and before == "migrating-in" and not (stay.landed or passage.why or passage.midway))
    if stay:
        stays.remove(stay)
    elif after is not None and not arriving:
        return  # What nobody saw begin matters only once it ends.
    if not stay or before is None:
        stay = Stay(source.host, seen=arriving, aliases=tuple(passage.aliases or _about(facts, source, "aliases")))
    powers = {before, after} - {None, "migrating-in"}
    stay.landed |= bool(powers) or passage.why == "migrated"
    stay.dormant |= before == "migrating-in" and not stay.ran
    stay.dormant &= powers <= {"stopped"}
    stay.ran |= bool(powers - {"stopped"}) or before == "migrating-in"
    if after is None:
        stay.left, stay.after = saved.origin.log_index, saved.origin.after
        stay.why = flights.MIDWAY if passage.midway else passage.why
        stay.in_a_loss = passage.midway and not mark
        stay.left_by, stay.destination = passage.migration, passage.destination
        if is_aborted:
            stay.why = flights.ABORTED
    elif arriving:
        stay.came_by = passage.migration or stay.came_by
    _note_beginning(facts, source, saved, passage, stay)
    is_retold = _is_retold(facts, source, saved, passage)
    if not (is_retold or any(_is_same_flight(stay, other) for other in stays)):
        stays.append(stay)
    if stay.why == "migrated" and stay.destination:
        facts.topology.witness(stay.destination)
    if facts.state.map.retired and passage.table == "vms" and flights.is_counted(stay):
        _add_losses(facts, passage.id, stays)
    if mark:
        itinerary.marks = [*itinerary.marks[-_MOST_MARKS:], mark]
    if len(stays) > MOST_STAYS or (len(stays) > MOST_STAYS // 2 and _is_all_told(facts, stays)):
        itinerary.stays = _bounded(_unfinished(flights.stays_of(facts.state, passage.table, passage.id)))
    itineraries[passage.id] = itinerary
    if passage.table == "vms":
        facts.travelled.append(passage.id)
    if any(stay.why in ("migrated", flights.MIDWAY) for stay in stays):
        facts.claims.touch(passage.table, (passage.id,))


def _own_rows(facts: Facts, source: Source, passage: Passage) -> list[Claim]:
    return [claim for claim in facts.claims.find(passage.table, (passage.id,)) if claim.source is source]


def _note_beginning(facts: Facts, source: Source, saved: SavedReport, passage: Passage, stay: Stay) -> None:
    if passage.table != "vms":
        return
    if passage.after and passage.before in (None, "migrating-in", "stopped"):
        stay.came, stay.came_after = saved.origin.log_index, saved.origin.after
    elif not stay.came:
        stay.came = _held_since(facts, source, saved, passage)
    if passage.midway:
        stay.came_after = _call_before_migration(facts, source, saved, passage)


def _earlier_rows(facts: Facts, source: Source, saved: SavedReport, passage: Passage) -> list[tuple[str, Provenance]]:
    """The power and origin of each row in the unbroken line that leads up to this report, newest first."""
    line, since = [], saved.origin.log_index
    for claim in [] if saved.origin.first else _own_rows(facts, source, passage)[::-1]:
        if claim.ending and claim.ending.log_index < since:
            break
        origin = facts.claims.provenance(passage.table, claim)
        if (since := origin.log_index) < saved.origin.log_index:
            line.append((claim.row[POWER], origin))
    return line


def _held_since(facts: Facts, source: Source, saved: SavedReport, passage: Passage) -> int:
    """For a stay that nobody saw begin: the first report that showed it, since it last landed or was started."""
    since, later = saved.origin.log_index, passage.before
    for power, origin in _earlier_rows(facts, source, saved, passage):
        if power in ("stopped", "migrating-in") and power != later:
            break
        since, later = origin.log_index, power
    return since


def _call_before_migration(facts: Facts, source: Source, saved: SavedReport, passage: Passage) -> int:
    """It was not yet `migrating-out` at the call with this index."""
    leaving = takewhile(lambda row: row[0] == "migrating-out", _earlier_rows(facts, source, saved, passage))
    return min([saved.origin.after, *(origin.after for _, origin in leaving)])


def _is_retold(facts: Facts, source: Source, saved: SavedReport, passage: Passage) -> bool:
    """A machine may tell a restarted agent of a departure whose stay is long forgotten, so each id leaves a mark.
    If the host's rows still have what left, the id may have been used again."""
    if passage.after is not None or passage.why != "migrated" or passage.migration in ("", UNCOUNTED):
        return False
    is_known = terms.note_departure(facts.state, f"{source.host} {passage.table} {passage.id} {passage.migration}")
    return is_known and saved.origin.sequence == 1 and all(claim.ending for claim in _own_rows(facts, source, passage))


def _about(facts: Facts, source: Source, attribute: str) -> list[str]:
    row = facts.state.map.reported_hosts.get(source.id)
    return unpack_attributes(row.attributes).get(attribute, "").split() if row else []


def take_returns(facts: Facts, source: Source, saved: SavedReport, removed: Tables, came: dict[Traveller, str]) -> None:
    """A VM that runs in place of the definition which it had left behind has arrived, seen under way or not."""
    leftovers = {row[0] for row in removed.get("vms", ()) if unpack_attributes(row[-1]).get("leftover")}
    for (table, vm), power in came.items() if leftovers else ():
        if table == "vms" and vm in leftovers and power in ("running", "paused"):
            _follow(facts, source, saved, Passage("vms", vm, "migrating-in", power), "")


def has_reported(facts: Facts, retired_host: str) -> bool:
    """If so, its own report had taken the place of what the backup says of it."""
    state, topology = facts.state, facts.topology
    if _reported.get(topology, (-1,))[0] != state.operator.written_off:
        hosts = {source.host for source in state.fleet.sources.values() if source.retired and source.last_report}
        _reported[topology] = state.operator.written_off, hosts
    return retired_host in _reported[topology][1]


def retired_holders(facts: Facts, vm: str) -> dict[str, int]:
    """The retired hosts that had it to the last, as far as anyone knows, and when each was retired."""
    if not (retired := facts.state.map.retired):
        return {}
    hosts = [c.source.host for c in facts.claims.find("vms", (vm,)) if c.ending and c.ending.why == "retired"]
    listed = (row.host for row in facts.backup.find("vms", (vm,)) if row.host in retired)
    hosts += [host for host in listed if not has_reported(facts, host)]
    return {host: retired[host] for host in hosts if host in retired}


def note_retirement(facts: Facts, vms: set[str]) -> None:
    """Of hosts that held these, by their own word or the backup's."""
    itineraries = facts.state.moves.itineraries["vms"]
    for vm in sorted(vms & itineraries.keys()):
        if any(map(flights.is_counted, stays := itineraries[vm].stays)) and _add_losses(facts, vm, stays):
            facts.claims.touch("vms", (vm,))


def _add_losses(facts: Facts, vm: str, stays: list[Stay]) -> bool:
    """A stay that nobody saw begin is noted only when its host tells of its end, which a retired one never does."""
    known = {stay.host for stay in stays if not stay.left}
    stays += (lost := [Stay(host) for host in retired_holders(facts, vm) if host not in known])
    return bool(lost)


def _is_all_told(facts: Facts, stays: list[Stay]) -> bool:
    """Nothing that is still to be told can change which flights are over. It rests on one host, and no stay that has
    ended may be the arrival for a departure that some host has yet to tell."""
    if sum(not stay.left for stay in stays) != 1:
        return False
    heard, served = facts.state.evidence.proved, dict(_order(stays).arrivals)
    return not any(stay.seen and stay.left > heard and place not in served for place, stay in enumerate(stays))


def _order(stays: list[Stay]) -> flights.Order:
    return flights.match(stays, [stay.host for stay in stays], ("migrated",))


def _is_same_flight(stay: Stay, other: Stay) -> bool:
    return stay.left_by not in ("", UNCOUNTED) and (stay.host, stay.why, stay.left_by) == (
        other.host,
        other.why,
        other.left_by,
    )


def _bounded(stays: list[Stay]) -> list[Stay]:
    """Flights that are still too many become one that no arrival ends."""
    flying = [stay for stay in stays if stay.why == "migrated"]
    if len(flying) <= MOST_STAYS:
        return stays
    last = replace(flying[-1], seen=False, came_by="", left_by=UNCOUNTED)
    return [last, *(stay for stay in stays if stay.why != "migrated")]


def _unfinished(stays: list[Stay]) -> list[Stay]:
    """Fewer stays that leave as many flights open. An arrival that has ended does not serve again. One that goes on
    may yet turn out to be a copy, so its departure is kept."""
    order, last = _order(stays), stays[-1]
    served = {place for place, _ in order.arrivals if stays[place].left}
    kept = {*order.flying, *(flight for place, flight in order.arrivals if place not in served)}
    unended = flights.open_flights(stays, [stay.host for stay in stays], flights.MOVES)
    unexplained = [stay for stay in unended if stay.why in ("", flights.MIDWAY)][-1:]
    unexplained += [stay for stay in unended if stay.why == flights.ABORTED][-1:] + flights.last_midway(stays)
    return [
        replace(stay, seen=stay.seen and place not in served)
        for place, stay in enumerate(stays)
        if place in kept or not stay.left or stay in unexplained or (stay is last and stay.why != "migrated")
    ]
