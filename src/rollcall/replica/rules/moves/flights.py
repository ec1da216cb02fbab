"""Whether something has left a host and not arrived. Each departure needs an arrival of its own.

Reports of different hosts come in any order. So a flight is over only if the stays can be put in an order, true to
each host's own and to the roll calls, in which every departure is followed by a stay that another host saw begin.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

from msgspec.structs import replace

from rollcall.model.travellers import POWER
from rollcall.replica.facts.moves.state import Stay
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.state import State

_MOST_TRIES = 2000  # Past this the best order so far stands, which leaves too many flights open but never too few.
MIDWAY = "midway"  # In place of a cause, for a stay that had none, but ended while it was migrating out.
ABORTED = "aborted"  # Likewise, for one that was seen to begin, and was never more than `migrating-in`.
NO_CAUSE = ("", "detached", MIDWAY, ABORTED)
MOVES = ("migrated", *NO_CAUSE)  # The ends after which something may live on.
_UNTOLD = 1 << 62  # When a stay on a retired host ended.


def stays_of(state: State, table: str, name: str) -> list[Stay]:
    """Without those that had ended when an operator abandoned it."""
    itinerary = state.moves.itineraries[table].get(name)
    abandoned = (state.operator.abandoned if table == "vms" else state.operator.abandoned_ports).get(name, 0)
    return [stay for stay in itinerary.stays if not 0 < stay.left <= abandoned] if itinerary else []


def is_open(state: State, table: str, name: str, rows: list[Claim]) -> bool:
    """Whether a VM, or a port with no VM, has a flight open. `rows` are all of its own."""
    stays = stays_of(state, table, name)
    for claim in rows if table == "vms" else ():
        ending = claim.ending
        lost = ending and ending.why == "retired" and ending.log_index > state.operator.abandoned.get(name, 0)
        told = ending and any(stay.host == claim.source.host and stay.left > ending.log_index for stay in stays)
        # It may have got away before its host was lost. A host that has come back says so itself.
        if ending and lost and not told and claim.row[POWER] == "migrating-out":
            last = next((s for s in stays if s.host == claim.source.host and not s.left), Stay(claim.source.host))
            stays = [stay for stay in stays if stay is not last]
            stays.append(replace(last, left=ending.log_index, after=ending.after, why="migrated"))
    holders = [claim.source.host for claim in rows if not claim.ending]
    return bool(stays and (open_flights(stays, holders) or (not holders and (rival_flights(stays) or midway(stays)))))


def midway(stays: list[Stay]) -> list[Stay]:
    """For something that no host has: the stays that ended midway, unless another has followed them. That one needs
    no cause, since a machine that gives none for a migration gives none for a deletion either. But it may be where
    they came from, so a roll call or the same host must show that it is the later one."""
    if not (found := [stay for stay in stays if stay.why == MIDWAY]):
        return []
    others = (stay for stay in stays if stay.why == "deleted" or (stay.landed and stay.why not in (MIDWAY, "migrated")))
    last_call, last = max(stay.after for stay in found), max(found, key=lambda stay: stay.left)

    def may_follow(stay: Stay) -> bool:
        if stay.seen:
            return (stay.left or _UNTOLD) > last_call
        return (stay.left if stay.host == last.host else stay.after) > last.left

    timed = [stay for stay in found if stay.came]
    is_over = any(may_follow(stay) and all(_follows(stays, stay, flight) for flight in timed) for stay in others)
    return [] if is_over else found


def _follows(stays: list[Stay], stay: Stay, flight: Stay) -> bool:
    """It surely outlasted the stay that ended midway, and is not known to have been there before the migration. One
    that only began later may be an aborted copy, or a visit from which the VM came back unseen. One that never
    ran may be what an aborted migration has left, however late it goes."""
    if 0 < stay.came <= flight.came_after or stay.dormant or not (stay.landed and stay.ran):
        return False
    return stay.came_after > flight.left or _ends_later(stays, stay, flight)


def _ends_later(stays: list[Stay], stay: Stay, other: Stay) -> bool:
    if stay.host != other.host:
        return stay.after > other.left
    return next(each for each in stays if each is stay or each is other) is not stay


def last_midway(stays: list[Stay]) -> list[Stay]:
    """Of the `midway` stays, those that may be the last. They are one for each host at most."""
    found = [stay for stay in midway(stays) if stay.came]
    return [stay for stay in found if not any(_ends_later(stays, other, stay) for other in found)]


def unexplained(state: State, vm: str, holders: Collection[str]) -> list[Stay]:
    """If it has left a host with no cause: the stays that have no arrival, once such an end needs one too."""
    stays = stays_of(state, "vms", vm)
    return open_flights(stays, holders, MOVES) if any(stay.left and stay.why in NO_CAUSE for stay in stays) else []


def is_counted(stay: Stay) -> bool:
    """Whether it ended in a migration with no id, so that only a count can find its arrival."""
    return stay.why == "migrated" and not stay.left_by


def rival_flights(stays: list[Stay]) -> list[Stay]:
    """For something that no host has. A stay that ended with no cause, or on a retired host, may have ended in a
    migration too, and the arrival that the count has used may be its own. These are left over if all of them did.
    An aborted one is no rival: whatever passed through it came from another stay, which is."""
    stays = [stay for stay in stays if stay.why != ABORTED]
    if not any(map(is_counted, stays)) or all(stay.why in ("migrated", "deleted") for stay in stays):
        return []
    worst = [s if s.why == "deleted" else replace(s, left=s.left or _UNTOLD, why="migrated") for s in stays]
    return [stays[place] for place in match(worst, (), ("migrated",)).flying]


def unended(state: State, table: str, name: str, rows: list[Claim]) -> list[Stay]:
    """A traveller's departures, with any cause or none, that have no arrival. `rows` are all of its own."""
    return open_flights(stays_of(state, table, name), [claim.source.host for claim in rows if not claim.ending], MOVES)


def went_along(rows: list[Claim], departures: Callable[[Claim], list[Stay]] = lambda _: []) -> list[Claim]:
    """Of a port's, address's or attachment's rows, those that may have left with their parent.

    One that was detached since did not. But while the parent has not arrived, another host can have detached it only
    from a copy. `departures` gives the `unended` ones of a row's traveller.
    """
    ended = [(claim, claim.ending) for claim in rows if claim.ending and claim.ending.why != "changed"]
    detached = [(claim.source, ending) for claim, ending in ended if ending.why == "detached"]

    def is_along(claim: Claim, index: int) -> bool:
        if any(index <= off.log_index for by, off in detached if by is claim.source):
            return False
        if all(index > off.after for _, off in detached):
            return True
        return any(stay.host == claim.source.host and stay.after <= index for stay in departures(claim))

    return [claim for claim, ending in ended if is_along(claim, ending.log_index)]


def open_flights(stays: list[Stay], holders: Collection[str], causes: Collection[str] = ("migrated",)) -> list[Stay]:
    """The stays that ended with one of these causes and have no arrival. `holders` are the hosts that have it now."""
    return [stays[place] for place in match(stays, holders, causes).flying]


class Order(NamedTuple):
    """One way of ordering stays, part of the way or all of it. Each is named by its place in their list."""

    rest: tuple[int, ...]
    flying: tuple[int, ...] = ()  # Departures that have no arrival so far.
    arrivals: tuple[tuple[int, int], ...] = ()  # Each with the departure that it ends.


def match(stays: list[Stay], holders: Collection[str], causes: Collection[str]) -> Order:
    """The whole order that leaves the fewest flights open."""
    departures = tuple(place for place, stay in enumerate(stays) if stay.left and stay.why in causes)
    named = {stays[place].left_by for place in departures} - {""}
    arrivals = {
        place
        for place, stay in enumerate(stays)
        if stay.seen and stay.landed and (stay.came_by in named or _counts(stay, holders))
    }
    fewest = int(arrivals.issubset(departures))  # Unless something stayed or was deleted, the last one is open.
    best, orders, tried = Order((), departures), [Order(tuple(sorted({*departures, *arrivals})))], set[object]()
    while orders and len(best.flying) > fewest and len(tried) < _MOST_TRIES:
        order = orders.pop()
        least = len(order.flying) + sum((place in departures) - (place in arrivals) for place in order.rest)
        key = order.rest, tuple(sorted(_terms(stays[flight]) for flight in order.flying))
        if least >= len(best.flying) or key in tried:
            continue
        tried.add(key)
        if not order.rest:
            best = order
        steps = []
        for place in _may_end_next(stays, order.rest):
            stay, rest, leaves = stays[place], _without(order.rest, place), (place,) * (place in departures)
            ended = [flight for flight in order.flying if place in arrivals and _ends(stay, stays[flight], named)]
            steps += [
                (0, not leaves, Order(rest, _without(order.flying, each) + leaves, (*order.arrivals, (place, each))))
                for each in ended
            ] or [(1 + stay.seen, not leaves, Order(rest, order.flying + leaves, order.arrivals))]
        # The likeliest is tried first: from a stay that nobody saw begin, along arrivals, to one that is the last.
        orders += [step[2] for step in sorted(steps, key=lambda step: step[:2])][::-1]
    return best


def _without(places: tuple[int, ...], place: int) -> tuple[int, ...]:
    return tuple(each for each in places if each != place)


def _may_end_next(stays: list[Stay], rest: tuple[int, ...]) -> Collection[int]:
    """Each host's first, unless a roll call shows that another had ended before. Those that go on come last."""
    if not (ended := [place for place in rest if stays[place].left]):
        return rest
    earliest, firsts = min(stays[place].left for place in ended), {stays[place].host: place for place in ended[::-1]}
    return sorted(place for place in firsts.values() if stays[place].after <= earliest)


def _terms(flight: Stay) -> tuple[str, str, str]:
    """Flights that agree in these are ended by the same arrivals."""
    return flight.host, flight.left_by, flight.destination


def _counts(stay: Stay, holders: Collection[str]) -> bool:
    """As an arrival, with no id to show it. What never ran, or vanished with no cause or with a retired host, may
    be a copy."""
    return stay.ran and (stay.why in ("migrated", "deleted") if stay.left else stay.host in holders)


def _ends(stay: Stay, flight: Stay, named: set[str]) -> bool:
    if flight.left_by:
        return stay.came_by == flight.left_by
    aimed = flight.destination in ("", stay.host, *stay.aliases)
    return aimed and stay.host != flight.host and stay.came_by not in named
