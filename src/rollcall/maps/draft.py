"""A first map, guessed from the names in a dump, with what its author must know of each table."""

import re
from collections.abc import Iterator
from pathlib import Path

from rollcall.common.display import one_line
from rollcall.database.engines import ENGINES, engine_of
from rollcall.database.session import Counter, Session, Table
from rollcall.maps.mapfile import ID, MARK
from rollcall.maps.staging import TABLES

_VM = "virtual_?machine|vm|server|instance|guest|domain|vps"
_HOST = "hypervisor|host|node|cluster"
_PROJECT = "project|tenant|customer|account|client|owner"
_SUBNET = "subnet|prefixe?|ip_?pool|ip_?block|network"
_PORT = "vm_?interface|nic|port|interface|card"
_VOLUME = "volume|disk"
_NAME = "name|hostname|label"
_OWN_ID = "id|uuid"
# For each read, the likely ends of its table's name, and the likely names of its columns.
_GUESSES = {
    "projects": (_PROJECT, {"project": f"{_NAME}|id"}),
    "hosts": (_HOST, {"host": _NAME, "rack": "rack"}),
    "subnets": (_SUBNET, {"subnet": _OWN_ID, "network": "network|bridge|vlan", "cidr": "cidr|prefix|range"}),
    "vms": (
        _VM,
        {"vm": _OWN_ID, "uuid": "uuid|domain_uuid", "host": _HOST, "name": _NAME, "project": _PROJECT}
        | {
            "vcpus": "vcpus?|cpus?|cores",
            "ram_mb": "ram_mb|memory_mb|ram|memory",
            "power": "power",
            "locked": "locked",
        },
    ),
    "ports": (_PORT, {"port": _OWN_ID, "vm": _VM, "network": "network|bridge|vlan", "mac": "mac|mac_address|hwaddr"}),
    "ips": ("ip_?addresse?|ip|addresse?", {"subnet": _SUBNET, "ip": "ip|address|ip_address", "port": _PORT}),
    "volumes": (_VOLUME, {"volume": _OWN_ID, "size_gb": "size_gb|size", "path": "path|source", "locked": "locked"}),
    "attachments": (f"attachment|{_VOLUME}", {"volume": f"{_VOLUME}|id", "vm": _VM}),
}
_SIMPLE = re.compile(r"[\w.]+", re.ASCII)


def draft(dump: Path, database: str) -> Iterator[str]:
    """Yields the lines of a map that is yet to be finished."""
    engine = engine_of(dump)
    with ENGINES[engine].restored(dump, database, lambda table: False) as scratch, scratch.connect() as session:
        tables, counters = session.tables(), session.counters()
        yield f"{MARK} map 1 {engine}"
        yield "-- A draft, guessed from names. Check each line, replace each TODO, and run `rollcall map check`."
        yield from [one_line(f"{MARK} database {database}")] * bool(database)
        chosen = {
            read: name for read in _GUESSES if (name := _likeliest(_GUESSES[read][0], list(tables), "(?:.*[_.])?"))
        }
        yield f"{MARK} writes {', '.join(dict.fromkeys(chosen.values()))}"
        for read in _GUESSES:
            yield from _read(read, chosen.get(read, ""), tables, session)
        yield from ("", "-- TODO: `read withheld`, or `read pool`, which show what the application will not give out.")
        for read in (*_GUESSES, "withheld"):
            yield from ("", f"-- TODO: `{MARK} repair {read}`, from rc_{read} ({', '.join(TABLES[read])}).")
            yield from _facts(chosen[read], tables, counters) if read in chosen else ()
        yield from ("", "-- The dump's other tables:")
        for name in (name for name in tables if name not in chosen.values()):
            yield from _facts(name, tables, counters)
        yield from (one_line(f"-- No column owns the sequence {each.name}.") for each in counters if not each.table)


def _likeliest(words: str, names: list[str], before: str = "", after: str = "s?") -> str:
    for word in words.split("|"):
        pattern = re.compile(f"{before}(?:{word}){after}", re.IGNORECASE)
        if found := [name for name in names if _SIMPLE.fullmatch(name) and pattern.fullmatch(name)]:
            return min(found, key=len)
    return ""


def _read(read: str, name: str, tables: dict[str, Table], session: Session) -> Iterator[str]:
    columns = _GUESSES[read][1]
    if not name:
        yield from ("", f"-- TODO, if the database has any: `{MARK} read {read}`, with {', '.join(columns)}.")
        return
    table = tables[name]
    found = {column: _likeliest(words, list(table.columns), after="(?:_id)?") for column, words in columns.items()}
    id = found.get(ID.get(read, ""), "")
    yield ""
    yield f"{MARK} read {read}" + f", ids from {name}.{id}" * bool(id and "int" in table.columns[id].type)
    yield "SELECT"
    for at, (column, source) in enumerate(found.items(), 1):
        parent = table.references.get(source, "") if column in ("host", "project", "network") else ""
        remark = (
            f"  -- TODO: join {parent}, for the name that machines know" if parent else "" if source else "  -- TODO"
        )
        yield one_line(f"  {session.name(source) if source else 'NULL'} AS {column}{',' * (at < len(found))}{remark}")
    deleted = _likeliest("deleted|deleted_at|is_deleted|removed|removed_at", list(table.columns))
    yield f"FROM {table.sql};" + f"  -- TODO: leave out the rows that {deleted} marks" * bool(deleted)


def _facts(name: str, tables: dict[str, Table], counters: list[Counter]) -> Iterator[str]:
    table = tables[name]
    facts = {
        "needs": [f"{column} {about.type}" for column, about in table.columns.items() if about.is_required],
        "also has": [column for column, about in table.columns.items() if not about.is_required],
        "unique": [f"({', '.join(key)})" for key in table.keys],
        "refers to": [f"{other} by {column}" for column, other in table.references.items()],
        "counts": [f"{each.column}, now at {each.last}" for each in counters if each.table == name],
        "triggers": table.triggers,
    }
    yield one_line(f"-- The table {name}")
    yield from (one_line(f"--   {what}: {', '.join(each)}") for what, each in facts.items() if each)
