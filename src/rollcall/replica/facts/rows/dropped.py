"""Never backwards, once history has dropped every row of a resource and `latest` has nothing to compare with.

The ledger remembers when each such resource was last seen, until every host has answered a call since. A row that is
told later, but is not known to be newer, is outdated: reads give its verdict without its fields.
See journal/closing-limits.md.
"""

from collections.abc import Sequence

from msgspec import msgpack
from xxhash import xxh3_64_intdigest

from rollcall.model.tables import COLUMNS, Key, row_key
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.reported import JUDGED, Reported


def _name(table: str, key: Key) -> int:
    return xxh3_64_intdigest("\0".join((table, *key)).encode(errors="replace"))


def _key(claims: Reported, table: str, claim: Claim) -> Key:
    return claims.names.own(table, row_key(table, claim.row))


def _seen(claims: Reported, table: str, claim: Claim) -> int:
    """It was there after this log position. A session's scans all begin after it was granted."""
    if claim.ending:
        return claim.ending.after
    return max(claim.source.round, claims.provenance(table, claim).session)


def mark(claims: Reported, table: str, claim: Claim) -> int:
    """Returns the hash that names an ended row in the log, since replicas do not share its number.

    Only its exact twins have the same.
    """
    end = claim.ending and (claim.ending.log_index, claim.ending.why, claim.ending.after)
    told = claim.source.id, claims.provenance(table, claim).log_index
    return xxh3_64_intdigest(msgpack.encode((claim.row, claim.role, told, end)))


def remember(claims: Reported, table: str, rows: list[Claim]) -> None:
    """Notes when a resource was last seen, as history drops these last claims on it."""
    notes, key = claims.notes, _key(claims, table, rows[0])
    name, ended = _name(table, key), last_mention(rows)
    notes.dropped[name] = max(ended, notes.dropped.get(name, 0))
    notes.dropped_to = max(ended, notes.dropped_to)
    notes.outdated.get(table, {}).pop(key, None)


def screen(claims: Reported, source: Source, firsts: Sequence[int], has_departures: bool) -> None:
    """Notes which of a report's rows may be older than ones that history has dropped.

    Call it when the report is saved. `firsts` are the tables' lengths before it.
    """
    notes = claims.notes
    is_late = max(source.round, source.session) <= notes.dropped_to
    if not (is_late or has_departures):
        return
    for table, first in zip(COLUMNS, firsts, strict=False):
        rows, endings = range(first, claims.length(table) if table in JUDGED else 0), notes.endings[table]
        for claim in claims.at(table, rows if is_late else filter(endings.__contains__, rows)):
            if claim.role == "claim" and (seen := _seen(claims, table, claim)) <= notes.dropped_to:
                key = _key(claims, table, claim)
                ended = max(notes.dropped.get(_name(table, key), 0), notes.dropped_floor)
                if ended and seen <= ended and _is_new(claims, table, key, first):
                    notes.outdated.setdefault(table, {})[key] = ended


def _is_new(claims: Reported, table: str, key: Key, first: int) -> bool:
    """An earlier claim has been screened already, and `latest` compares the others with it."""
    return all(claim.number >= first for claim in claims.find(table, key) if claim.role == "claim")


def is_outdated(claims: Reported, table: str, claim: Claim) -> bool:
    """Returns whether the claim may be older than a row that reads have shown.

    Its host's next answer clears a current one.
    """
    ended = claims.notes.outdated.get(table, {}).get(_key(claims, table, claim))
    return ended is not None and claim.role == "claim" and _seen(claims, table, claim) <= ended
