"""Ending the rows that a report takes back."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np

from rollcall.model import blocks
from rollcall.model.protocol.agent import Report
from rollcall.model.tables import Row, Tables, row_key
from rollcall.replica.columns.column import view
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.intake import Intake
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.state import Ending

BULK_BYTES = 100_000  # Uncompressed. Columns cost about as much to set up as 2,000 rows do to decode.
_WHOLE_ADDRESS = list(range(blocks.width("ips")))


def is_bulk(report: Report) -> bool:
    """Returns whether the report removes very many rows and has no departure, as when a registrar loses its table.

    A departure is of one guest, and has few rows.
    """
    return not report.departures and sum(map(blocks.stated_size, report.removed)) > BULK_BYTES


def end_rows(
    claims: Claims,
    source: Source,
    removed: Tables,
    arrivals: Tables,
    causes: Mapping[tuple[str, Row], str],
    ending: Callable[[str], Ending],
) -> bool:
    """Returns whether anything has left the host, and not just changed."""
    left = False
    for table, rows in removed.items():
        staying = {row_key(table, row) for row in arrivals.get(table, ())}
        held: dict[Row, list[Claim]] = {}
        for claim in claims.own([source], table, rows):
            if not claim.ending:
                held.setdefault(claim.row, []).append(claim)
        for row in rows:
            why = "changed" if row_key(table, row) in staying else causes.get((table, row), "")
            for claim in held.pop(row, ()):
                claims.end(table, claim, ending(why))
            left |= why != "changed" or table == "exports"  # A volume that changes clients has left one.
    return left


def end_addresses(
    claims: Claims, source: Source, report: Report, ending: Callable[[str], Ending]
) -> tuple[bool, list[str]]:
    """Ends the addresses that a bulk report removes. Returns whether any has left the host, and their subnets."""
    removed, added, own = _opened(report.removed), _opened(report.added), claims.numbers_of("ips", source)
    places = Index.of(removed.hashes("ips", _WHOLE_ADDRESS)).newest(claims.columns.hashes("ips", _WHOLE_ADDRESS, own))
    own, places = own[places >= 0], places[places >= 0]
    exact = claims.columns.same("ips", _WHOLE_ADDRESS, own, removed, places)
    successors = added.index["ips"].newest(view(removed.keys["ips"]))
    changed = removed.same("ips", [0, 1], slice(None), added, successors)
    for why, chosen in (("changed", changed[places]), ("", ~changed[places])):
        if len(rows := own[exact & chosen]):
            claims.end_all("ips", source, rows, ending(why))
    return not np.all(changed), removed.values("ips", 0)[0]


def _opened(packed: Sequence[bytes]) -> Columns:
    columns = Columns()
    if packed:
        intake = Intake(columns, ())
        intake.wait(intake.expect(packed))
        columns.reveal_all()
    return columns
