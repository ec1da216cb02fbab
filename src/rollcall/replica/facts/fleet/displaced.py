"""An agent has taken over rows that may be another machine's. What its first report lacks may be on that one.

A second machine mostly gets a source of its own (see `stand_ins`). But a perfect clone says just what its original
would after a reboot, so this is for every new run of a kernel.

Each such VM or port is held until it turns up. If it lacks volumes or bindings, the host is unsure of those. Both
end when the first machine reports again, or by the operator's word. The leader narrows the second: see `lost_rows`.
"""

from msgspec.structs import replace

from rollcall.model.places import Place
from rollcall.model.protocol.agent import Hello
from rollcall.model.rows import may_hide_clients
from rollcall.model.tables import Key, row_key
from rollcall.replica.columns.column import view
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Displaced, Source
from rollcall.replica.facts.moves import holds
from rollcall.replica.facts.moves.state import Missing
from rollcall.replica.facts.rows.reported import ENDED

MOST_MACHINES = 8  # For one host. An earlier one can no longer be told from a stranger.
MOST_AWAITED = 10_000


def _is_same(boot: str, place: str, hello: Hello) -> bool | None:
    """The same machine, in the same run of its kernel. None if neither agent names a place."""
    if boot == hello.boot:
        return True
    before, now = Place.parse(place), Place.parse(hello.place)
    return before.kernel == now.kernel and before.is_same_machine(now)


def by(facts: Facts, source: Source, hello: Hello) -> Displaced | None:
    """Returns an empty record, if the source's rows may be those of another machine than this process's."""
    if not source.last_report:
        return None
    boot = source.heard[0] if source.heard else ""
    if (same := _is_same(boot, source.place, hello)) is None:
        same = source.last_report.log_index > source.usurped
    return None if same else Displaced(boot, source.place, facts.state.index)


def returning(facts: Facts, host: str, hello: Hello) -> list[Displaced]:
    """Takes away the records of this process's machine, and returns them."""
    if not (records := facts.state.map.displaced.get(host)):
        return []
    if own := [record for record in records if _is_same(record.boot, record.place, hello)]:
        _set(facts, host, [record for record in records if record not in own])
    others = {thing for record in records if record not in own for thing in record.travellers}
    for thing in (thing for record in own for thing in record.travellers if thing not in others):
        holds.stop_missing(facts, thing)
    return own


def _has_doubts(record: Displaced) -> bool:
    return bool(record.travellers or record.tables)


def keep(facts: Facts, host: str, record: Displaced) -> None:
    """Holds the travellers that the record lacks, and keeps the record if it has any doubt."""
    for thing, power in record.travellers.items():
        has_stopped = any(claim.source.host == host for claim in facts.claims.current(thing[0], thing[1:]))
        holds.miss(facts, thing, Missing(power, "" if has_stopped else host))
    if _has_doubts(record):
        records = [*facts.state.map.displaced.get(host, ()), record]
        if len(records) > MOST_MACHINES:
            first, second, *rest = records
            tables, travellers = sorted({*first.tables, *second.tables}), first.travellers | second.travellers
            records = [
                replace(second, boot="", place="", tables=tables, travellers=travellers, is_interim=False, awaited=[]),
                *rest,
            ]
        _set(facts, host, records)


def note_awaited(facts: Facts, source: Source, record: Displaced) -> None:
    """Notes the volumes, exports and bindings that the source's new report lacked.

    Call it after that report. With too many to keep, their return ends no doubt.
    """
    claims = facts.claims
    for table in ("volumes", "exports", "ips") if record.tables else ():
        endings, rows = claims.notes.endings[table], claims.numbers_of(table, source, ended=True)
        ended = rows[view(claims.status[table])[rows] == ENDED].tolist()
        lacking = [row for row in ended if (endings[row].log_index, endings[row].why) == (record.index, "")]
        if len(record.awaited) + len(lacking) > MOST_AWAITED:
            record.awaited = []
            return
        found = (c for c in claims.at(table, lacking) if table != "ips" or c.role == "binding")
        record.awaited += [(table, claim.row[: 1 if table == "volumes" else 3]) for claim in found]


def note_returns(facts: Facts, source: Source) -> None:
    """Strikes off the awaited rows that the source reports again. Once all are back, its host is sure of them."""
    records = facts.state.map.displaced.get(source.host, [])
    for record in (record for record in records if record.awaited):
        while record.awaited and _is_back(facts, source, *record.awaited[-1]):
            record.awaited.pop()
        if not record.awaited:
            record.volumes, record.tables = [], []
            _set(facts, source.host, list(filter(_has_doubts, records)))


def _is_back(facts: Facts, source: Source, table: str, start: Key) -> bool:
    """An export is not waited for if its volume says that exports prove nothing, as under tgt or Ceph."""
    volumes = facts.claims.current("volumes", start[:1]) if table == "exports" else []
    own = (claim.row for claim in facts.claims.current(table, row_key(table, start)) if claim.source is source)
    return any(row[: len(start)] == start for row in own) or any(may_hide_clients(each.row) for each in volumes)


def note_renamed(facts: Facts) -> None:
    """Ends the doubt of volumes whose machine has given the name back, and reports them under its own."""
    for host, records in list(facts.state.map.displaced.items()):
        for record in records:
            if record.is_interim and record.volumes and all(_is_elsewhere(facts, host, v) for v in record.volumes):
                record.volumes, record.tables = [], [table for table in record.tables if table == "ips"]
                _set(facts, host, list(filter(_has_doubts, records)))


def _is_elsewhere(facts: Facts, host: str, volume: str) -> bool:
    return any(claim.source.host != host for claim in facts.claims.current("volumes", (volume,)))


def narrow(facts: Facts, host: str, index: int, tables: list[str]) -> None:
    """Leaves only these tables in doubt, unless the rows have come back meanwhile."""
    records = facts.state.map.displaced.get(host, [])
    for record in records:
        if record.index == index and record.tables:
            record.tables = list(tables)
            _set(facts, host, list(filter(_has_doubts, records)))


def give_up(facts: Facts, host: str) -> list[Displaced]:
    """Drops the host's records, and returns them."""
    if records := facts.state.map.displaced.get(host, []):
        _set(facts, host, [])
    return records


def _set(facts: Facts, host: str, records: list[Displaced]) -> None:
    state, known = facts.state, facts.state.map.displaced
    known.pop(host, None)
    if records:
        known[host] = records
    state.fleet.changed_index = state.index
    facts.topology.redoubt(host)
