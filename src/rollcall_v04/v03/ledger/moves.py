"""Whether something that no host reports now is between two hosts, going by the ways in which it has left them.

A departure does not name its destination, and reports of different hosts come in any order. Only roll calls order
them: a departure is known to precede a migration if it was logged before a call that the migration's source answered
while it still had the thing.

A departure that is not known to precede a migration is taken to end it, unless it is that of another copy,
or of another holder of the same address or port.

A retirement is no departure. It says that a host is gone, not where a VM was just then, so it ends no migration.
"""

from itertools import takewhile
from typing import NamedTuple

from rollcall_v04.v03.ledger.columns import PARENT_COLUMN
from rollcall_v04.v03.ledger.reported import Claim, Reported

TRAVELLERS = ("vms", "ports")  # Addresses and attachments only go along with these.
_POWER = 6


class _Departure(NamedTuple):
    claim: Claim
    after: int  # Its host answered this call with it,
    logged: int  # and had lost it by this index.


def _power(table: str, claim: Claim) -> str:
    return claim.row[_POWER] if table == "vms" else ""


def parent_of(table: str, claim: Claim) -> str:
    return claim.row[PARENT_COLUMN[table]] if table in PARENT_COLUMN else ""


def ended_as(history: list[Claim], why: str) -> list[Claim]:
    return [claim for claim in history if claim.ending and claim.ending.why == why]


def _departures(table: str, history: list[Claim]) -> tuple[list[_Departure], list[_Departure]]:
    """The migrations, and the others."""
    migrations: list[_Departure] = []
    stops: list[_Departure] = []
    for claim in history:
        if not (ending := claim.ending) or ending.why == "changed":
            continue
        if ending.why != "retired":
            (migrations if ending.why == "migrated" else stops).append(
                _Departure(claim, ending.after, ending.log_index)
            )
        elif _power(table, claim) == "migrating-out":  # It may have got away before its host was lost.
            migrations.append(_Departure(claim, claim.source.round, ending.log_index))
    return migrations, stops


def in_flight(reported: Reported, table: str, history: list[Claim], abandoned: int = 0) -> list[Claim]:
    """The rows that left in a migration, after the index `abandoned`, which nothing can have ended."""
    migrations, stops = _departures(table, history)
    return [
        migration.claim
        for migration in migrations
        if migration.logged > abandoned
        and not any(_may_end(reported, table, history, stop, migration) for stop in stops)
        and not (table in TRAVELLERS and _had_arrived(reported, table, history, migration))
    ]


def written_off(table: str, history: list[Claim]) -> list[Claim]:
    """The rows of retired hosts, unless the thing has been seen to end since."""
    ended = max((stop.logged for stop in _departures(table, history)[1]), default=0)
    return [claim for claim in ended_as(history, "retired") if claim.ending and claim.ending.log_index > ended]


def _may_end(reported: Reported, table: str, history: list[Claim], stop: _Departure, migration: _Departure) -> bool:
    parent = parent_of(table, migration.claim)
    if parent_of(table, stop.claim) != parent:  # Such as the port that had the address before.
        return not parent and not _precedes(stop, migration)
    return not _precedes(stop, migration) and not _of_a_copy(reported, table, history, stop, migration)


def _precedes(stop: _Departure, migration: _Departure) -> bool:
    return stop.logged < (migration.logged if stop.claim.source is migration.claim.source else migration.after)


def _stay(reported: Reported, table: str, history: list[Claim], departure: _Departure, call: int) -> list[Claim]:
    """The rows that its host had from before this call until the departure. None if it came later, or was away."""
    last = departure.claim
    rows = [c for c in history if c.source is last.source and c.ending and c.ending.log_index > call]
    unbroken = all(c.ending == last.ending for c in rows if c.ending and c.ending.why != "changed")
    return rows if unbroken and any(reported.provenance(table, claim).log_index < call for claim in rows) else []


def _of_a_copy(reported: Reported, table: str, history: list[Claim], stop: _Departure, migration: _Departure) -> bool:
    """Whether what stopped was on its host before the migration, and nothing suggests that it was the destination."""
    why, parent = stop.claim.ending and stop.claim.ending.why, parent_of(table, stop.claim)
    if stop.claim.source is migration.claim.source or why == "detached":
        return False
    # One report can hide a trip there and back. So a deletion counts, unless a roll call found the two in conflict.
    call = min(stop.after, migration.after) if why else migration.after
    stay, other = (_stay(reported, table, history, departure, call) for departure in (stop, migration))
    if not stay or (why and (not other or any(_power(table, c).startswith("migrating") for c in stay + other))):
        return False
    if parent or table not in TRAVELLERS:
        return bool(parent)  # Its parent's verdict decides.
    powers, left_as = {_power(table, claim) for claim in stay}, _power(table, migration.claim)
    if "migrating-in" in powers or left_as == "migrating-out":
        return False
    # One that is still there at the next roll call passes for the arrival, unless it never ran as the other did.
    return stop.after < migration.logged or (powers == {"stopped"} and left_as != "stopped")


def _had_arrived(reported: Reported, table: str, history: list[Claim], migration: _Departure) -> bool:
    """Whether a retired host saw the thing come, and still had it at a roll call that followed the migration.

    Without the roll call, it may have passed through that host earlier. If it was not seen to come, it may be a copy.
    """
    for last in ended_as(history, "retired"):
        if last.source.round <= migration.logged or _power(table, last).startswith("migrating"):
            continue
        earlier = [claim for claim in reversed(history) if claim.source is last.source and claim.number < last.number]
        stay = [last, *takewhile(lambda claim: claim.ending and claim.ending.why == "changed", earlier)][::-1]
        came = reported.provenance(table, next(claim for claim in stay if _power(table, claim) != "migrating-in"))
        # In a live migration, the destination has it before the source lets go.
        paired = (_power(table, migration.claim), _power(table, stay[0])) == ("migrating-out", "migrating-in")
        if came.sequence > 1 and came.log_index > (migration.after if paired else migration.logged):
            return True
    return False


def showing_arrivals(table: str, history: list[Claim], kept: list[Claim]) -> list[Claim]:
    """The superseded rows that tell whether a stay on a host began with a migration that is among those kept."""
    migrations, stops = _departures(table, kept)
    calls = [departure.after for departure in migrations + stops] if migrations else []
    changed = ended_as(history, "changed") if calls else []
    return [claim for claim in changed if claim.ending and claim.ending.log_index > min(calls)]
