"""Whether something was logged between a ruling's judgement and its entry that may contradict it.

This compares names and numbers, and weighs no evidence. An address is bare, so a claim on it counts under any
subnet's id. A silence contradicts nothing, so it voids only a ruling that names the host. See journal/effects.md.
"""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import takewhile

import numpy as np

from rollcall.model.tables import COLUMNS, Row, Tables
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.columns.hashing import among, hash_text
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.rows.reported import FORGOTTEN

_NAMING = {
    table: places
    for table, columns in COLUMNS.items()
    if (places := [place for place, column in enumerate(columns) if column in ("vm", "port", "ip", "volume")])
}


def names_in(tables: Tables) -> set[str]:
    cells = (row[place : place + 1] for table in tables for row in tables[table] for place in _NAMING.get(table, ()))
    return {name for cell in cells for name in cell if name}


def presence(facts: Facts, hosts: Iterable[str]) -> dict[str, list[list[int]]]:
    """Returns a fingerprint of each host's connections.

    It differs once an agent has come, gone, paused or begun another session.
    """
    sources = facts.topology.sources
    return {
        host: [[s.id, s.connection, s.session, s.resumed, int(s.stage == "silent")] for s in sources.get(host, ())]
        for host in hosts
    }


def standing(facts: Facts, judged_at: int, rulings: list[Ruling]) -> list[Ruling]:
    """Returns the rulings whose guards nothing has broken since they were judged."""
    names = {name for ruling in rulings for name in (*ruling.names, *ruling.addresses) if name}
    named = _named_since(facts, judged_at, names)
    return [
        ruling
        for ruling in rulings
        if named.keys().isdisjoint(ruling.names)
        and ruling.hosts == presence(facts, ruling.hosts)
        and not any(
            may_meet(ruling.networks, _networks(facts, row)) for ip in ruling.addresses for row in named.get(ip, ())
        )
        and not (_is_overlapped(facts, judged_at, ruling) or _is_doubted(facts, judged_at, ruling))
    ]


def may_meet(ours: list[str], theirs: list[str]) -> bool:
    """Returns whether these two lists of networks may have one in common. A blank, or an empty list, may be any."""
    return not (ours and theirs and all(ours + theirs)) or not set(ours).isdisjoint(theirs)


def _networks(facts: Facts, address: Row) -> list[str]:
    """Its subnet's, and its port's."""
    described = facts.topology.subnet(address[0])
    if not described or described.contradicted:
        return []
    return [
        described.row.network,
        *filter(None, (port.row.network for port in facts.claims.find("ports", address[2:3]))),
    ]


def _named_since(facts: Facts, index: int, names: set[str]) -> dict[str, list[Row]]:
    found: dict[str, list[Row]] = {}
    if names and facts.state.fleet.changed_index > index:
        columns, hashes = facts.claims.columns, set(map(hash_text, names))
        for table, places in _NAMING.items():
            rows = changed_since(facts, table, index)
            for place in places if len(rows) else ():
                hits = rows[among(columns.hashes(table, place, rows), hashes)]
                for row in columns.rows(table, hits) if len(hits) else ():
                    found.setdefault(row[place], []).append(row)
    return found


def first_after(facts: Facts, table: str, index: int) -> int:
    """Returns the number of the first row that came after this log position."""
    claims = facts.claims
    return bisect_right(claims.report[table].cells, claims.notes.reports.last_by(index), hi=claims.length(table))


def changed_since(facts: Facts, table: str, index: int) -> Numbers:
    """Returns the numbers of the rows that have come or ended after this log position.

    Both are kept in the log's order, so a storm pays nothing for this.
    """
    claims, length = facts.claims, facts.claims.length(table)
    first = first_after(facts, table, index)
    ended = takewhile(lambda each: each[1].log_index > index, reversed(claims.notes.endings[table].items()))
    rows = np.concatenate([np.arange(first, length), np.fromiter((number for number, _ in ended), np.int64)])
    return np.asarray(rows[view(claims.status[table])[rows] != FORGOTTEN])


def _is_overlapped(facts: Facts, index: int, ruling: Ruling) -> bool:
    return bool(ruling.addresses) and any(
        at > index
        and may_meet(ruling.networks, [row.network])
        and any(ranges.common(ranges.extent(row), [ranges.span(each)]) for each in ruling.addresses)
        for row, at in facts.state.news.subnets.items()
    )


def _is_doubted(facts: Facts, index: int, ruling: Ruling) -> bool:
    doubts = facts.state.news.doubts
    racks = doubts if ruling.racks is None else ruling.racks and [*ruling.racks, ""]
    return any(doubts.get(rack, 0) > index for rack in racks)
