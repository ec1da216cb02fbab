"""From the released ledger to today's. Rows go in as reports do, so whatever is derived from them is derived anew."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import asdict, astuple

from rollcall_v04.from_v03 import itineraries, words
from rollcall_v04.ledger import terms
from rollcall_v04.ledger.apply import start_cold
from rollcall_v04.ledger.state import Ending, Provenance, State
from rollcall_v04.ledger.world import World
from rollcall_v04.model import blocks
from rollcall_v04.model.addresses import canonical_ip
from rollcall_v04.model.tables import COLUMNS, Row
from rollcall_v04.v03.ledger import lobby, sessions
from rollcall_v04.v03.ledger.column import Numbers, view
from rollcall_v04.v03.ledger.reported import CURRENT
from rollcall_v04.v03.ledger.world import World as OldWorld

_FROM_REPORTS = {"reported_hosts", "reported_subnets", "claimers", "usage"}
_DERIVED = _FROM_REPORTS | {"backup_hosts", "backup_subnets", "backup_holders"}


def convert(old: OldWorld) -> World:
    lobby.admit_all(old)
    for name in list(old.state.gateways):  # Their protocol has changed, so none of them is coming back.
        sessions.expire(old, name)
    old.catch_up()
    state = msgspec.convert(_state(old), State)
    for job in state.jobs.values():
        state.open_terms |= dict.fromkeys(job.ids, terms.digest(job.request))
    world = World(state)
    for number, part in enumerate(_parts(old), 1):  # They have lost their own numbers, so take none that is to come.
        world.backup.add(-number, part)
    if not state.backup_missing:
        world.backup.finish()
        world.backup_changed()
    origins = _origins(old)
    for table in COLUMNS:  # Subnets come before addresses, whose role depends on them.
        for numbers, report, ending in _lots(old, table):
            world.claims.add(_encode(table, old.claims.columns.rows(table, numbers)), origins[report], ending)
    for source in state.sources.values():
        world.claims.recast_guests(source)
    notes = world.claims.notes
    notes.dropped_floor = notes.dropped_to = old.claims.notes.horizon
    itineraries.derive(world)
    words.derive(world)
    start_cold(world)  # An upgrade is one, but its entry went to the released ledger.
    return world


def _parts(old: OldWorld) -> Iterator[bytes]:
    columns = old.backup.columns
    for table in COLUMNS:
        for first in range(0, len(columns.keys[table]), blocks.BLOCK_ROWS):
            yield from _encode(table, columns.rows(table, slice(first, first + blocks.BLOCK_ROWS)))


def _encode(table: str, rows: list[Row]) -> list[bytes]:
    """Released versions kept an IPv4 address in its IPv6 spelling."""
    if table == "ips":
        rows = [(row[0], canonical_ip(row[1]), *row[2:]) if row[1].startswith("::") else row for row in rows]
    return blocks.encode({table: rows})


def _state(old: OldWorld) -> dict[str, Any]:
    state = asdict(old.state) | {"has_settled": old.state.warm}
    state["map"] = {name: value for name, value in asdict(old.state.map).items() if name not in _DERIVED}
    state["releases"] = words.releases(old)
    state["once_attested"] = words.once_attested(old)
    state["revoked"] = words.revoked(old)
    state["sources"] = {
        id: asdict(source) | {"lapse": (source.trouble_kind, source.trouble) if source.trouble_kind else None}
        for id, source in old.state.sources.items()
    }
    plain: dict[str, Any] = msgspec.msgpack.decode(msgspec.msgpack.encode(state))
    return plain


def _origins(old: OldWorld) -> dict[int, Provenance]:
    """By report. A released version did not note which was its source's first."""
    origins, heard = {}, set()
    for number, report in sorted(old.claims.notes.reports.items(), key=lambda each: each[1].log_index):
        origins[number] = Provenance(**asdict(report), first=report.sequence == 1 and report.source not in heard)
        heard.add(report.source)
    return origins


def _lots(old: OldWorld, table: str) -> Iterator[tuple[Numbers, int, Ending | None]]:
    """Runs of rows that came in one report, and ended together if at all. Oldest first."""
    notes, reports = old.claims.notes, view(old.claims.report[table])
    endings: dict[object, int] = {None: 0}
    fates = np.where(view(old.claims.status[table]) == CURRENT, 0, -1)
    for number, ending in notes.endings[table].items():
        fates[number] = endings.setdefault(ending, len(endings))
    ended = [None, *(Ending(*astuple(ending)) for ending in list(endings)[1:])]  # type: ignore[arg-type]
    kept = np.flatnonzero(fates >= 0)
    changes = np.flatnonzero((np.diff(reports[kept]) != 0) | (np.diff(fates[kept]) != 0)) + 1
    for numbers in np.split(kept, changes) if len(kept) else ():
        yield numbers, int(reports[numbers[0]]), ended[fates[numbers[0]]]
